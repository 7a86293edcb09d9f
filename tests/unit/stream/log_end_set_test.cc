#include "stream/log_end_set.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "entry_encoding.h"

namespace flatlog {
namespace {

using ::testing::HasSubstr;

struct LogEndSetTest : ::testing::Test {
  LogEndSetTest() {
    for (const ReplicaId id : {1, 2, 3}) add_voter(id);
  }

  void add_voter(ReplicaId id) {
    config.nodes.push_back({.id = id});
    membership.add_member({.id = id, .is_voter = 1});
  }

  LogEnd& add_log(ReplicaId id, ReplicaId leader_id, RecoveryState state = RecoveryState::kVerified) {
    return logs.log_ends.emplace_back(
        LogEnd{.node_id = id,
               .commit_index = 10,
               .term = 1,
               .state = LogEndState{.leader_id = leader_id, .recovery_state = state, .membership = membership}});
  }

  [[nodiscard]] std::string describe_missing_logs(const std::vector<ReplicaId>& lost_ids = {}) const {
    return logs.describe_missing_logs(config, lost_ids);
  }

  Config config;
  Membership membership;
  LogEndSet logs;
};

TEST_F(LogEndSetTest, LeaderAloneIsNoMajority) {
  add_log(1, 1);
  EXPECT_THAT(describe_missing_logs(), HasSubstr("replicas 2,3 may hold"));
  EXPECT_EQ(describe_missing_logs({2, 3}), "");
  add_log(2, 1);
  EXPECT_EQ(describe_missing_logs(), "");
}

TEST_F(LogEndSetTest, UnverifiedVoterDoesNotCountInMajority) {
  add_log(1, 3);
  add_log(2, 3, RecoveryState::kUnverified);
  EXPECT_THAT(describe_missing_logs(), HasSubstr("replicas 3 may hold"));
}

TEST_F(LogEndSetTest, StaleVoterCountsOnlyBesideTheLeader) {
  add_log(1, 3).staleness_ns = 10 * kSecond;
  add_log(2, 3);
  EXPECT_FALSE(logs.has_majority(config));
  logs.log_ends.pop_back();
  add_log(3, 3);
  EXPECT_TRUE(logs.has_majority(config));
}

TEST_F(LogEndSetTest, DamagedReplicaNeedsConsent) {
  add_log(1, 0);
  add_log(2, 0, RecoveryState::kDamaged);
  add_log(3, 0, RecoveryState::kUnverified);
  EXPECT_THAT(describe_missing_logs(), HasSubstr("node 2 is damaged, and its log is intact only up to index 10"));
  EXPECT_EQ(describe_missing_logs({2}), "");
}

TEST_F(LogEndSetTest, MajorityIsOfTheNewestMembership) {
  add_log(1, 1);
  for (const ReplicaId id : {4, 5}) add_voter(id);
  add_log(2, 1).commit_index = 20;
  EXPECT_FALSE(logs.has_majority(config));
  add_log(5, 1);
  EXPECT_TRUE(logs.has_majority(config));
}

TEST_F(LogEndSetTest, NodesOfEarlierReleaseCountOnlyWithLeader) {
  logs.log_ends = {{.node_id = 1, .commit_index = 10}, {.node_id = 2, .commit_index = 10}};
  EXPECT_EQ(describe_missing_logs(), "");
  logs.log_ends[0].staleness_ns = kSecond;
  EXPECT_THAT(describe_missing_logs({3}), HasSubstr("node 1 does not report whether it is damaged"));
}

TEST_F(LogEndSetTest, UncommittedCommandMayBeAcknowledgedUnlessLaterLeaderLacksIt) {
  add_log(1, 0).entries = encode_entry({.sequence = 1, .type = EntryType::kCommand}, ByteVector(8), {10, 1, 0});
  LogEnd& leader = add_log(2, 2);
  EXPECT_EQ(logs.get_max_acknowledged_index(), 11);
  leader.term = 2;
  EXPECT_EQ(logs.get_max_acknowledged_index(), 10);
}

TEST_F(LogEndSetTest, ConsentDoesNotCoverARunningNodeOfEarlierRelease) {
  add_log(1, 0);
  config.nodes.push_back({.id = 4, .is_observer = true});
  EXPECT_EQ(describe_missing_logs({2, 3}), "");
  for (const ReplicaId id : {2, 4}) {
    logs.log_ends.push_back({.node_id = id, .staleness_ns = kSecond});
    EXPECT_THAT(describe_missing_logs({2, 3}), HasSubstr(fmt::format("node {} does not report whether", id)));
  }
}

}  // namespace
}  // namespace flatlog
