#include "raft_fixture.h"

namespace flatlog {
namespace {

using LeadershipPolicyTest = RaftTest;

TEST_F(LeadershipPolicyTest, DivergedVoterIsNotAskedToCampaign) {
  start_serving_leader();
  const Index delivered_index = get_log().get_last_index();
  get_peer(2).result_state = ResultState::kDiverged;
  get_raft().append_entry(EntryType::kNoOp);
  advance_time(kSecond, [&] { acknowledge_log({2, 3}, delivered_index); });
  EXPECT_FALSE(get_raft().is_leader());
  EXPECT_FALSE(has_sent(2, PeerMessageType::kTimeoutNow));
  EXPECT_TRUE(has_sent(3, PeerMessageType::kTimeoutNow));
}

TEST_F(LeadershipPolicyTest, OnlyAnOverloadThatPrecedesALateDeliveryDelaysTheStepDown) {
  for (const bool is_overload_first : {false, true}) {
    start_serving_leader();
    const Index delivered_index = get_log().get_last_index();
    if (is_overload_first) get_raft().record_overload();
    get_raft().append_entry(EntryType::kNoOp);
    const auto acknowledge_heartbeats = [&] { acknowledge_log({2, 3}, delivered_index); };
    advance_time(200 * kMillisecond, acknowledge_heartbeats);
    get_raft().record_overload();
    advance_time(2 * kSecond, acknowledge_heartbeats);
    EXPECT_EQ(get_raft().is_leader(), is_overload_first);
    advance_time(kSecond, acknowledge_heartbeats);
    EXPECT_FALSE(get_raft().is_leader());
  }
}

TEST_F(LeadershipPolicyTest, VoterThatHasJustExitedIsNoTarget) {
  start_serving_leader();
  get_raft().handle_peer_exit(2);
  EXPECT_EQ(get_raft().start_transfer(2), Reason::kReplicaNotCaughtUp);
  get_raft().stop_campaigning();
  advance_time(kHeartbeatIntervalNs, [&] {
    sync_log();
    acknowledge_log({3});
  });
  EXPECT_FALSE(has_sent(2, PeerMessageType::kTimeoutNow));
  EXPECT_TRUE(has_sent(3, PeerMessageType::kTimeoutNow));
}

TEST_F(LeadershipPolicyTest, RestartOfANeededVoterCausesNoElection) {
  start_serving_leader();
  get_raft().handle_peer_exit(3);
  advance_time(2 * kElectionTimeoutNs, [&] { acknowledge_log({2}); });
  get_raft().handle_peer_exit(2);
  advance_time(kElectionTimeoutNs / 2);
  acknowledge_log({2});
  EXPECT_TRUE(get_raft().can_serve());
}

}  // namespace
}  // namespace flatlog
