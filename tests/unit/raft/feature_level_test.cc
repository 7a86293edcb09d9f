#include <gmock/gmock.h>

#include "raft_fixture.h"

namespace flatlog {
namespace {

using FeatureLevelTest = RaftTest;

TEST_F(FeatureLevelTest, MemberThatIsStoppedForARollbackHoldsTheClusterLevelBack) {
  start_serving_leader({.peer_feature_level = kMinPeerFeatureLevel});
  get_peer(2).feature_level = kFeatureLevel;
  acknowledge_log({2});
  advance_time(kMillisecond);
  get_peer(3).feature_level = kFeatureLevel;
  for (const Nanoseconds duration_ns : {kElectionTimeoutNs / 2, kSecond}) {
    advance_time(duration_ns, [&] { acknowledge_log({3}); });
    EXPECT_FALSE(get_raft().has_cluster_feature_level(kFeatureLevel));
  }
  acknowledge_log({2});
  EXPECT_TRUE(get_raft().has_cluster_feature_level(kFeatureLevel));
}

TEST_F(FeatureLevelTest, EarlierVersionsAreRefusedAndEachIsNamedOnce) {
  static std::vector<std::string> messages;
  start_leader();
  sync_log();
  messages.clear();
  set_log_sink([](LogLevel /*level*/, std::string_view message) { messages.emplace_back(message); });
  get_peer(2).feature_level = 0;
  get_peer(3).feature_level = 1;
  acknowledge_log({2, 3, 2, 3});
  EXPECT_FALSE(request_vote(3, 9, get_log().get_last_id(), CandidacyCause::kTransfer));
  EXPECT_EQ(get_log().get_commit_index(), 0);
  EXPECT_THAT(messages, testing::ElementsAre(testing::HasSubstr("refuses replica 2, which runs version 0.1"),
                                             testing::HasSubstr("refuses replica 3, which runs version 0.2")));
  get_peer(3).feature_level = kMinPeerFeatureLevel;
  acknowledge_log({3});
  EXPECT_TRUE(get_raft().can_serve());
}

class FullLogLevelTest : public RaftTest {
 protected:
  // Returns whether replica 1, whose snapshot awaits a confirmation, campaigns against leader 2 within 2 s.
  bool run_full_follower(std::uint8_t feature_level, const std::function<Index()>& get_commit_index) {
    start_replica({.peer_feature_level = feature_level, .entry_count = 20});
    get_disk().awaits_confirmation = true;
    advance_time(2 * kSecond, [&] {
      if (get_term() == 1)
        send_entries(2, 1, {.previous_id = get_log().get_last_id(), .commit_index = get_commit_index()});
    });
    return has_sent(2, PeerMessageType::kVoteRequest);
  }
};

TEST_F(FullLogLevelTest, FollowerCampaignsOnlyIfALeaderOfVersion03CannotCommit) {
  EXPECT_TRUE(run_full_follower(kMinPeerFeatureLevel, [] { return 19; }));
  EXPECT_FALSE(run_full_follower(kFeatureLevel, [] { return 19; }));
  EXPECT_FALSE(run_full_follower(kMinPeerFeatureLevel, [] { return 20; }));
  Index call_count = 0;
  EXPECT_FALSE(run_full_follower(kMinPeerFeatureLevel, [&] { return ++call_count / 500; }));
}

using RelayLevelTest = RaftTest;

TEST_F(RelayLevelTest, PeerOfAnEarlierLevelNeitherRelaysNorIsRelayed) {
  for (const ReplicaId earlier_id : {0, 2, 3}) {
    start_serving_leader({.replication_mode = ReplicationMode::kRelayed});
    get_peer(earlier_id).feature_level = kMinPeerFeatureLevel;
    advance_time(2 * kHeartbeatIntervalNs, [&] { acknowledge_log({2, 3}); });
    forget_sent_frames();
    get_raft().append_entry(EntryType::kNoOp);
    run_cycle();
    EXPECT_EQ(has_sent(2, PeerMessageType::kRelayRequest) || has_sent(3, PeerMessageType::kRelayRequest),
              earlier_id == 0);
  }
}

}  // namespace
}  // namespace flatlog
