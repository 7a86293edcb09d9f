// Reboots beside voters whose writes exceed the disk stall timeout. See
// journal/bugs/consensus/slow-disks-replace-rounds.md.
#include "simulation/scenarios/scenario.h"
#include "support/known_issue.h"

namespace flatlog {
namespace {

class SlowDiskRejoinScenario : public Scenario {
 protected:
  // Delays each write of replica 1, which leads, and of replica 2.
  void start_with_slow_disks(std::size_t replica_count, int leader_latency_ms, int follower_latency_ms) {
    ClusterOptions options{.replica_count = replica_count};
    options.config.election_timeout_ns = 300 * kMillisecond;
    options.config.recovery_timeout_ns = 2 * kSecond;
    options.config.disk_stall_timeout_ns = 500 * kMillisecond;
    start_cluster(options);
    advance_time(options.config.recovery_timeout_ns);
    get_node(1).get_disk().set_extra_latency(leader_latency_ms * kMillisecond);
    get_node(2).get_disk().set_extra_latency(follower_latency_ms * kMillisecond);
  }

  // Returns whether all of `ids` are verified within `timeout_ns`.
  bool reboot_and_await_rejoin(const ReplicaIds& ids, Nanoseconds timeout_ns) {
    power_off_nodes(ids);
    start_nodes(ids);
    const auto is_verified = [&](ReplicaId id) {
      return get_status(id).id == id && get_status(id).recovery_state == RecoveryState::kVerified;
    };
    return get_cluster().wait_until([&] { return std::ranges::all_of(ids, is_verified); }, timeout_ns);
  }
};

TEST_F(SlowDiskRejoinScenario, RoundCompletesAlthoughEachWriteChangesTheRecoverySet) {
  for (const auto& [leader_latency_ms, follower_latency_ms] :
       {std::pair{1200, 800}, {800, 1200}, {700, 3000}, {3500, 2500}}) {
    start_with_slow_disks(5, leader_latency_ms, follower_latency_ms);
    EXPECT_TRUE(reboot_and_await_rejoin({3, 4, 5}, 60 * kSecond)) << "leader_latency_ms=" << leader_latency_ms;
  }
}

// Replica 2 counts as unreachable at the end of each write, and then completes the round in a normal quorum.
TEST_F(SlowDiskRejoinScenario, PostponedReplacementDoesNotReplaceACompleteRound) {
  start_with_slow_disks(3, 700, 3000);
  EXPECT_TRUE(reboot_and_await_rejoin({3}, 15 * kSecond));
}

TEST_F(SlowDiskRejoinScenario, LeaderWaitsForARequiredVoterThatWritesSlowerThanTheRecoveryTimeout) {
  for (const auto& [leader_latency_ms, follower_latency_ms] : {std::pair{2500, 3500}, {0, 2500}, {0, 6000}}) {
    start_with_slow_disks(4, leader_latency_ms, follower_latency_ms);
    EXPECT_TRUE(reboot_and_await_rejoin({3, 4}, 30 * kSecond)) << "follower_latency_ms=" << follower_latency_ms;
    EXPECT_EQ(get_history().get_leader_count(), 1);
  }
}

TEST_F(SlowDiskRejoinScenario, KnownIssueElectionsRepeatIfTheLeaderRebootsBesideASlowRequiredVoter) {
  bool has_one_election = true;
  for (const int follower_latency_ms : {2500, 3000, 3500, 4000}) {
    start_with_slow_disks(4, 0, follower_latency_ms);
    const Term term = get_status(1).term;
    has_one_election &= reboot_and_await_rejoin({1, 3, 4}, 25 * kSecond) && get_status(3).term == term + 1;
  }
  check_known_issue(has_one_election, "candidacies time out before the slow voter has answered for long enough");
}

}  // namespace
}  // namespace flatlog
