// Leader priorities, in a cluster with the voters 1 and 2 in one site, 3 and 4 in another, and 5 in a third.
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kReturnDelayNs = 2 * kSecond;

class SiteScenario : public Scenario {
 protected:
  // Replica 1 leads at first, whatever its priority.
  void start_sites(const std::vector<std::uint32_t>& priorities, Nanoseconds return_delay_ns = kReturnDelayNs) {
    ClusterOptions options{.sites = {"a", "a", "b", "b", "c"}, .leader_priorities = priorities};
    options.config.leader_return_delay_ns = return_delay_ns;
    start_cluster(options);
    take_new_leader_count();
  }

  std::size_t take_new_leader_count() {
    const std::size_t previous_count = std::exchange(leader_count_, get_history().get_leader_count());
    return leader_count_ - previous_count;
  }

  void advance_time_under_load(Nanoseconds duration_ns) {
    for (const Nanoseconds end_ns = get_now_ns() + duration_ns; get_now_ns() < end_ns; advance_time(50 * kMillisecond))
      get_client().submit_command();
  }

  ReplicaId get_leader_id() { return get_cluster().find_leader(); }

 private:
  std::size_t leader_count_ = 0;
};

TEST_F(SiteScenario, LostSiteCostsOneElectionAndOneTransferBack) {
  start_sites({9, 9, 1, 1, 1});
  advance_time_under_load(2 * kSecond);
  set_partition({1, 2});
  advance_time_under_load(5 * kSecond);
  EXPECT_EQ(take_new_leader_count(), 1);
  heal_network();
  advance_time_under_load(kReturnDelayNs * 3 / 4);
  EXPECT_GT(get_leader_id(), 2);
  advance_time_under_load(10 * kReturnDelayNs);
  EXPECT_EQ(take_new_leader_count(), 1);
  EXPECT_LE(get_leader_id(), 2);
  converge_cluster();
}

TEST_F(SiteScenario, EqualPrioritiesOrADelayOfZeroCauseNoTransfer) {
  for (const bool has_equal_priorities : {true, false}) {
    start_sites({1, 1, has_equal_priorities ? 1U : 9U}, has_equal_priorities ? kReturnDelayNs : 0);
    advance_time_under_load(3 * kReturnDelayNs);
    EXPECT_EQ(take_new_leader_count(), 0);
  }
}

TEST_F(SiteScenario, PreferredVoterSucceedsAFailedOrStoppingLeader) {
  for (const auto stop : {&SimulatedNode::crash_process, &SimulatedNode::request_shutdown}) {
    start_sites({9, 1, 1, 1, 9});
    advance_time(kSecond);
    (get_node(1).*stop)();
    EXPECT_EQ(wait_for_leader(1), 5);
  }
}

TEST_F(SiteScenario, PreferredVoterSucceedsAnUnreachableLeaderWithEitherElectionTimer) {
  for (const Nanoseconds heartbeat_duration_ns : {200 * kMillisecond, 2 * kSecond}) {
    start_sites({9, 1, 1, 1, 9});
    advance_time(heartbeat_duration_ns);
    set_partition({1});
    EXPECT_EQ(wait_for_leader(1), 5);
  }
}

TEST_F(SiteScenario, FollowersLearnAPriorityThatTheirFilesLack) {
  start_sites({9, 1, 1, 1, 1});
  get_cluster().get_config().nodes[4].leader_priority = 9;
  crash_nodes({5});
  start_nodes({5});
  converge_cluster();
  advance_time(kSecond);
  EXPECT_EQ(find_placement(get_node(2).get_details().placements, 5).leader_priority, 9);
  crash_nodes({1});
  EXPECT_EQ(wait_for_leader(1), 5);
}

TEST_F(SiteScenario, FilesThatPreferEachOtherCauseNoTransfer) {
  start_sites({1, 1, 9, 1, 1});
  std::swap(get_cluster().get_config().nodes[0].leader_priority, get_cluster().get_config().nodes[2].leader_priority);
  crash_nodes({3});
  start_nodes({3});
  advance_time_under_load(5 * kReturnDelayNs);
  EXPECT_EQ(take_new_leader_count(), 0);
}

TEST_F(SiteScenario, PreferredVoterThatReachesOnlyTheLeaderIsNotAsked) {
  start_sites({1, 1, 1, 1, 9});
  set_drop_rule([](const PeerFrame& frame) {
    return std::max(frame.source, frame.destination) == 5 && std::min(frame.source, frame.destination) != 1;
  });
  const Term term = get_status(1).term;
  advance_time_under_load(3 * kReturnDelayNs);
  EXPECT_EQ(get_status(1).term, term);
  heal_network();
  advance_time_under_load(2 * kReturnDelayNs);
  EXPECT_EQ(get_leader_id(), 5);
}

TEST_F(SiteScenario, LeadershipSkipsAnIntermediatePriority) {
  start_sites({1, 1, 5, 1, 9});
  crash_nodes({5});
  advance_time_under_load(kReturnDelayNs / 2);
  start_nodes({5});
  advance_time_under_load(3 * kReturnDelayNs);
  EXPECT_EQ(take_new_leader_count(), 1);
  EXPECT_EQ(get_leader_id(), 5);
}

TEST_F(SiteScenario, VoterThatKeepsFailingGetsLeadershipEverLessOften) {
  constexpr Nanoseconds kShortDelayNs = 500 * kMillisecond;
  start_sites({2, 1, 1, 1, 9}, kShortDelayNs);
  int transfer_count = 0;
  for (const Nanoseconds end_ns = get_now_ns() + (40 * kShortDelayNs); get_now_ns() < end_ns;) {
    advance_time(100 * kMillisecond);
    if (get_leader_id() != 5) continue;
    ++transfer_count;
    crash_nodes({5});
    wait_for_leader(5);
    start_nodes({5});
  }
  EXPECT_EQ(transfer_count, 5);  // After 1, 2, 4, 8 and 16 delays.
}

TEST_F(SiteScenario, VoterWithTheLowestPriorityWinsIfOnlyItHasTheLog) {
  start_sites({9, 9, 9, 0, 0});
  crash_nodes({2, 3});
  commit_commands(3);
  crash_nodes({1, 4});
  start_nodes({2, 3});
  EXPECT_EQ(wait_for_leader(1), 5);
  advance_time_under_load(2 * kReturnDelayNs);
  EXPECT_LE(get_leader_id(), 3);
}

}  // namespace
}  // namespace flatlog
