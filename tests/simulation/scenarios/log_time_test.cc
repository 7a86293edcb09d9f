// Log time under wrong wall clocks, restarts and reboots.
#include "raft/clock/clock_anchor_math.h"
#include "simulation/raw_client.h"
#include "simulation/recording_state_machine.h"
#include "simulation/scenarios/scenario.h"
#include "support/known_issue.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kHour = 3600 * kSecond;
constexpr Nanoseconds kYear = kHour * 24 * 365;
// Version 0.2 writes nothing in the marker from the first offset on, and version 0.3 nothing from the second.
constexpr std::size_t kNamespaceRecordOffset = 2304;
constexpr std::size_t kAnchorsRecordOffset = 2560;
// Covers the delay of a command and of a notice, and the correction of drift during a scenario.
constexpr double kToleranceNs = 100 * kMillisecond;

class LogTimeScenario : public Scenario {
 protected:
  void SetUp() override {
    start_cluster();
    get_history().allow_log_time_jumps();
    start_offset_ns_ = get_history().get_log_time_ns() - get_now_ns();
  }

  // Commits a command, and returns how far its timestamp is ahead of the true time.
  double measure_error_ns() {
    wait_for_leader();
    commit_commands(1);
    return static_cast<double>(get_history().get_log_time_ns() - get_now_ns() - start_offset_ns_);
  }

  void jump_wall_clocks(const ReplicaIds& ids, Nanoseconds delta_ns) {
    for (const ReplicaId id : ids) get_node(id).get_clock().jump_wall_clock(delta_ns);
    advance_time(3 * get_cluster().get_config().election_timeout_ns);
  }

  // Returns once the cluster serves again. The wall clocks of `wrong_ids` gain `delta_ns` meanwhile.
  void reboot_all_hosts(Nanoseconds outage_ns, const ReplicaIds& wrong_ids = {}, Nanoseconds delta_ns = 0) {
    power_off_nodes(all_ids_);
    jump_wall_clocks(wrong_ids, delta_ns);
    advance_time(outage_ns);
    start_nodes(all_ids_);
    wait_for_leader();
    advance_time(kSecond);
  }

  void drop_notices_of_replica_1() {
    set_drop_rule(
        [](const PeerFrame& frame) { return frame.type == PeerMessageType::kClockNotice && frame.source == 1; });
  }

  // Replica 1 leads afterwards, and the others have had only notices that were 1 s late.
  void reboot_with_delayed_notices() {
    power_off_nodes(all_ids_);
    drop_notices_of_replica_1();
    start_nodes(all_ids_);
    elect_leader(1);
    advance_time(10 * kMillisecond);
    const std::vector<PeerFrame> notices = get_dropped_frames();
    advance_time(kSecond);
    deliver_frames(notices);
    ASSERT_EQ(wait_for_leader(), 1);
    advance_time(2 * kSecond);  // So that the last entry does not show the delay.
  }

  // Erases the marker's records from `offset_bytes` on.
  void erase_marker_records(const ReplicaIds& ids, std::size_t offset_bytes) {
    for (const ReplicaId id : ids)
      std::ranges::fill(get_node(id).get_marker().get_bytes().subspan(offset_bytes), std::byte{0});
  }

  void restart_in_namespace(Nanoseconds offset_ns) {
    crash_nodes(all_ids_);
    for (const ReplicaId id : all_ids_) get_node(id).get_clock().set_namespace_offset(offset_ns);
    start_nodes(all_ids_);
    converge_cluster();
  }

  // Replica 5 stays stopped.
  void run_slowdown_without_replica_5(Nanoseconds slowdown_ns) {
    crash_nodes({5});
    jump_wall_clocks(all_ids_, -slowdown_ns);
    EXPECT_EQ(adopt_wall_clocks().status, Status::kOk);
    advance_time((2 * slowdown_ns) + kSecond);
  }

  void set_host_delays(Nanoseconds delay_ns) {
    for (const ReplicaId id : all_ids_) get_network().set_host_delay(id, delay_ns);
  }

  void check_known_lag() {
    const double error_ns = measure_error_ns();
    ASSERT_LT(error_ns, kToleranceNs);
    check_known_issue(error_ns >= -kToleranceNs, "log time is behind by the delay of a frame");
  }

  LeaderReply adopt_wall_clocks(const WallClockRequest& request = {}) {
    return get_cluster().create_admin_client().send_to_leader(RequestType::kAdoptWallClocks, view_bytes(request),
                                                              5 * kSecond);
  }

  void replace_leader() {
    const ReplicaId id = wait_for_leader();
    crash_nodes({id});
    wait_for_leader(id);
    start_nodes({id});
    advance_time(kSecond);
  }

  ReplicaIds list_disagreeing_nodes() {
    advance_time(3 * get_cluster().get_config().election_timeout_ns);
    ReplicaIds ids = all_ids_;
    std::erase_if(ids, [&](ReplicaId id) { return !get_node(id).get_details().has_clock_disagreement(); });
    return ids;
  }

  const ReplicaIds all_ids_{1, 2, 3, 4, 5};

 private:
  Nanoseconds start_offset_ns_ = 0;
};

TEST_F(LogTimeScenario, WrongMajorityAtAnElectionDoesNotMoveLogTime) {
  for (const Nanoseconds delta_ns : {3 * kHour, -3 * kHour}) {
    jump_wall_clocks({2, 3, 4}, delta_ns);
    replace_leader();
    advance_time(20 * kSecond);
    EXPECT_NEAR(measure_error_ns(), 0, kToleranceNs);
    EXPECT_EQ(list_disagreeing_nodes(), ReplicaIds({2, 3, 4}));
    jump_wall_clocks({2, 3, 4}, -delta_ns);
    EXPECT_EQ(list_disagreeing_nodes(), ReplicaIds());
  }
}

TEST_F(LogTimeScenario, RestartOfAllProcessesIgnoresTheWallClocks) {
  crash_nodes(all_ids_);
  jump_wall_clocks(all_ids_, kYear);
  advance_time(2 * kHour);
  start_nodes(all_ids_);
  EXPECT_NEAR(measure_error_ns(), 0, kToleranceNs);
}

TEST_F(LogTimeScenario, RestartInAnotherTimeNamespaceDoesNotMoveLogTime) {
  for (const Nanoseconds offset_ns : {240 * kHour, kHour, Nanoseconds{0}}) {
    crash_nodes(all_ids_);
    jump_wall_clocks(all_ids_, kYear);
    for (const ReplicaId id : all_ids_) get_node(id).get_clock().set_namespace_offset(offset_ns);
    start_nodes(all_ids_);
    EXPECT_NEAR(measure_error_ns(), 0, kToleranceNs);
  }
}

TEST_F(LogTimeScenario, UpgradeFromVersion03KeepsTheAnchorInAnyTimeNamespace) {
  for (const Nanoseconds offset_ns : {3 * kSecond, 240 * kHour, 240 * kHour, Nanoseconds{0}}) {
    crash_nodes(all_ids_);
    jump_wall_clocks(all_ids_, kHour);
    erase_marker_records(all_ids_, kAnchorsRecordOffset);
    advance_time(10 * kSecond);
    restart_in_namespace(offset_ns);
    EXPECT_NEAR(measure_error_ns(), 0, kToleranceNs);
  }
}

TEST_F(LogTimeScenario, AnchorsFromBeforeAReturnToVersion03AreIgnored) {
  std::map<ReplicaId, std::vector<std::byte>> records;
  const auto get_record = [&](ReplicaId id) {
    return get_node(id).get_marker().get_bytes().subspan(kAnchorsRecordOffset);
  };
  for (const ReplicaId id : all_ids_) std::ranges::copy(get_record(id), std::back_inserter(records[id]));
  jump_wall_clocks(all_ids_, kHour);
  ASSERT_EQ(adopt_wall_clocks().status, Status::kOk);
  crash_nodes(all_ids_);
  for (const ReplicaId id : all_ids_) std::ranges::copy(records[id], get_record(id).begin());
  advance_time(10 * kSecond);
  start_nodes(all_ids_);
  EXPECT_NEAR(measure_error_ns(), kHour, kToleranceNs);
}

TEST_F(LogTimeScenario, AnchorOfVersion02CountsAsLostInAReboot) {
  advance_time(20 * kSecond);
  for (const Nanoseconds offset_ns : {-20 * kSecond, -17 * kSecond, Nanoseconds{0}, kHour}) {
    // The saved lags show that the wall clocks are ahead.
    jump_wall_clocks(all_ids_, 2 * kHour);
    crash_nodes(all_ids_);
    erase_marker_records(all_ids_, kNamespaceRecordOffset);
    advance_time(10 * kSecond);
    restart_in_namespace(offset_ns);
    EXPECT_NEAR(measure_error_ns(), 0, kToleranceNs);
  }
}

TEST_F(LogTimeScenario, AdoptionIsRefusedIfItDependsOnAMissingReport) {
  jump_wall_clocks({1, 2, 3}, -20 * kSecond);
  crash_nodes({3});
  advance_time(kSecond);
  EXPECT_EQ(adopt_wall_clocks().reason, Reason::kReplicaNotCaughtUp);
  start_nodes({3});
  advance_time(kSecond);
  ASSERT_EQ(adopt_wall_clocks().status, Status::kOk);
  crash_nodes({3});
  advance_time(kSecond);
  EXPECT_EQ(adopt_wall_clocks().reason, Reason::kReplicaNotCaughtUp);
  advance_time(45 * kSecond);
  EXPECT_NEAR(measure_error_ns(), -20 * kSecond, kToleranceNs);
}

TEST_F(LogTimeScenario, QueryInASlowdownAppendsOneNoOp) {
  ClusterOptions options;
  options.config.heartbeat_interval_ns = 30 * kMillisecond;  // Longer than a commit takes.
  options.config.election_timeout_ns = 300 * kMillisecond;
  start_cluster(options);
  get_history().allow_log_time_jumps();
  jump_wall_clocks({1, 2, 3, 4, 5}, -kHour);
  ASSERT_EQ(adopt_wall_clocks().status, Status::kOk);
  RawClient client(get_cluster(), 1, 310);
  const SessionId session_id = client.register_session();
  for (const ReplicaId id : {2, 3, 4, 5}) get_network().set_host_delay(id, 4 * kMillisecond);
  for (Sequence sequence = 1; sequence <= 200; ++sequence) {
    const Index last_index = get_status(1).last_index;
    const TimerQuery query{get_history().get_applied_commands().size() + 1};
    client.send_command(session_id, sequence, get_history().create_command(64), sequence);
    advance_time(kMillisecond);
    // Each further query wakes the sequencer, which polls on a real host.
    for (int count = 0; count < 40; ++count) {
      client.send_request(RequestType::kQuery, {}, count == 0 ? view_bytes(query) : Bytes());
      advance_time(100 * kMicrosecond);
    }
    for (int reply = 0; reply <= 40; ++reply) ASSERT_EQ(client.receive_reply().header.status, Status::kOk);
    advance_time(11 * kMillisecond);
    // The status changes once per heartbeat interval: at most three commands, their no-ops and two periodic entries.
    ASSERT_LE(get_status(1).last_index - last_index, 8) << "sequence=" << sequence;
  }
}

TEST_F(LogTimeScenario, MissingReportDoesNotShortenASlowdown) {
  jump_wall_clocks({1, 2, 3}, -6 * kSecond);
  jump_wall_clocks({4}, -2 * kSecond);
  ASSERT_EQ(adopt_wall_clocks().status, Status::kOk);
  crash_nodes({2});
  advance_time(kSecond);
  crash_nodes({3});
  advance_time(kSecond);
  start_nodes({2, 3});
  advance_time(15 * kSecond);
  EXPECT_NEAR(measure_error_ns(), -6 * kSecond, kToleranceNs);
}

TEST_F(LogTimeScenario, UpgradeFromVersion03ContinuesASlowdown) {
  jump_wall_clocks(all_ids_, -10 * kSecond);
  ASSERT_EQ(adopt_wall_clocks().status, Status::kOk);
  advance_time(kSecond);
  crash_nodes(all_ids_);
  erase_marker_records(all_ids_, kAnchorsRecordOffset);
  advance_time(kSecond);
  start_nodes(all_ids_);
  advance_time(25 * kSecond);
  EXPECT_NEAR(measure_error_ns(), -10 * kSecond, kToleranceNs);
}

TEST_F(LogTimeScenario, SlowdownCostsOneElectionThatTheLeaderWins) {
  const Term term = get_status(1).term;
  jump_wall_clocks(all_ids_, -kHour);
  const CommandId id = get_client().submit_command();
  const Nanoseconds start_ns = get_now_ns();
  for (int count = 0; count < 3; ++count) ASSERT_EQ(adopt_wall_clocks().status, Status::kOk);
  EXPECT_EQ(wait_for_outcome(id), Status::kOk);
  EXPECT_LT(get_now_ns() - start_ns, get_cluster().get_config().election_timeout_ns);
  EXPECT_EQ(wait_for_leader(), 1);
  EXPECT_EQ(get_status(1).term, term + 1);
}

TEST_F(LogTimeScenario, OnlyAnchorDoesNotUndoTheSlowdownThatItMissed) {
  run_slowdown_without_replica_5(6 * kSecond);
  const double error_ns = measure_error_ns();
  power_off_nodes({1, 2, 3, 4});
  start_nodes(all_ids_);
  EXPECT_NEAR(measure_error_ns(), error_ns, kToleranceNs);
}

TEST_F(LogTimeScenario, OnlyAnchorDoesNotUndoTheSlowdownOfAnIdleCluster) {
  run_slowdown_without_replica_5(6 * kSecond);
  power_off_nodes({1, 2, 3, 4});
  start_nodes(all_ids_);
  EXPECT_NEAR(measure_error_ns(), -6 * kSecond, kToleranceNs);
}

TEST_F(LogTimeScenario, FollowerOnASlowLinkDoesNotTakeAMissedSlowdownForDelay) {
  run_slowdown_without_replica_5(300 * kMillisecond);
  get_network().set_host_delay(5, 400 * kMillisecond);
  start_nodes({5});
  advance_time(10 * kSecond);
  ASSERT_EQ(get_status(5).term, get_status(1).term);
  EXPECT_LE(get_node(1).get_details().wall_clock_offset_ns, get_node(5).get_details().wall_clock_offset_ns);
}

TEST_F(LogTimeScenario, LagOfALongOutageIsNotTakenForTheNextOne) {
  reboot_all_hosts(kHour);
  const double error_ns = measure_error_ns();
  ASSERT_LT(error_ns, -kHour / 2);
  reboot_all_hosts(3 * kSecond);
  EXPECT_NEAR(measure_error_ns(), error_ns, kToleranceNs);
}

TEST_F(LogTimeScenario, LagIsDurableBeforeTheFirstCommandOfItsTerm) {
  power_off_nodes(all_ids_);
  advance_time(kHour);
  start_nodes(all_ids_);
  const double error_ns = measure_error_ns();
  reboot_all_hosts(0);
  EXPECT_NEAR(measure_error_ns(), error_ns, kToleranceNs);
}

TEST_F(LogTimeScenario, WallClocksThatAreAheadByConstantsMeasureAnOutage) {
  jump_wall_clocks({1, 2, 3}, kYear);
  jump_wall_clocks({4}, kHour);
  reboot_all_hosts(20 * kSecond);
  EXPECT_NEAR(measure_error_ns(), 0, kToleranceNs);
}

TEST_F(LogTimeScenario, MinorityOfClocksThatAreBehindDoesNotShortenAnOutage) {
  reboot_all_hosts(20 * kSecond, {2}, -kYear);
  EXPECT_NEAR(measure_error_ns(), 0, kToleranceNs);
}

TEST_F(LogTimeScenario, DelayedNoticeDoesNotMoveLogTime) {
  drop_notices_of_replica_1();
  advance_time(kSecond);
  const std::vector<PeerFrame> notices = get_dropped_frames();
  ASSERT_FALSE(notices.empty());
  advance_time(8 * kSecond);
  deliver_frames(notices);
  EXPECT_EQ(list_disagreeing_nodes(), ReplicaIds());
  crash_nodes({1});
  EXPECT_NEAR(measure_error_ns(), 0, kToleranceNs);
}

TEST_F(LogTimeScenario, KnownIssueLogTimeLosesTheDelayOfVotesAfterAReboot) {
  power_off_nodes(all_ids_);
  set_host_delays(150 * kMillisecond);
  start_nodes(all_ids_);
  wait_until("a replica wins", [&] {
    return std::ranges::any_of(all_ids_, [&](ReplicaId id) { return get_status(id).role == Role::kLeader; });
  });
  set_host_delays(0);
  check_known_lag();
}

TEST_F(LogTimeScenario, KnownIssueLogTimeLosesTheDelayOfTheFirstNoticeAfterAReboot) {
  reboot_with_delayed_notices();
  crash_nodes({1});
  check_known_lag();
}

TEST_F(LogTimeScenario, SecondElectionAfterARebootIgnoresTheWallClocks) {
  reboot_with_delayed_notices();
  for (const ReplicaId id : all_ids_) get_node(id).get_clock().jump_wall_clock(3 * kSecond);
  crash_nodes({1});
  EXPECT_LT(measure_error_ns(), kToleranceNs);
}

TEST_F(LogTimeScenario, ElectionOnSlowLinksDoesNotUndoASlowdown) {
  jump_wall_clocks(all_ids_, -10 * kSecond);
  ASSERT_EQ(adopt_wall_clocks().status, Status::kOk);
  // In steps, so that the leader stays.
  for (const int percent : {15, 30, 45, 55}) {
    set_host_delays(get_cluster().get_config().election_timeout_ns * percent / 100);
    advance_time(kSecond);
  }
  advance_time(20 * kSecond);
  ASSERT_EQ(wait_for_leader(), 1);
  crash_nodes({1});
  set_host_delays(0);
  EXPECT_NEAR(measure_error_ns(), -10 * kSecond, kToleranceNs);
}

TEST_F(LogTimeScenario, OneHostThatDidNotRebootKeepsLogTime) {
  power_off_nodes({1, 2, 3, 4});
  crash_nodes({5});
  jump_wall_clocks(all_ids_, kYear);
  advance_time(2 * kHour);
  start_nodes(all_ids_);
  elect_leader(1);
  EXPECT_NEAR(measure_error_ns(), 0, kToleranceNs);
}

TEST_F(LogTimeScenario, RollingRebootIgnoresTheWallClocks) {
  jump_wall_clocks(all_ids_, kYear);
  for (const ReplicaId id : all_ids_) {
    power_off_nodes({id});
    advance_time(kSecond);
    start_nodes({id});
    converge_cluster();
  }
  replace_leader();
  EXPECT_NEAR(measure_error_ns(), 0, kToleranceNs);
}

TEST_F(LogTimeScenario, ShortOutageOfAnIdleClusterIsTakenFromAMajorityOfWallClocks) {
  advance_time(kMaxOutageStepNs / 2);
  reboot_all_hosts(kMaxOutageStepNs * 3 / 4, {1, 2}, kYear);
  EXPECT_NEAR(measure_error_ns(), 0, kToleranceNs);
}

TEST_F(LogTimeScenario, WrongClocksAfterAnOutageAddAtMostTheBound) {
  reboot_all_hosts(0, all_ids_, kYear);
  EXPECT_NEAR(measure_error_ns(), kMaxOutageStepNs, kSecond);
  replace_leader();
  EXPECT_NEAR(measure_error_ns(), kMaxOutageStepNs, kSecond);
}

TEST_F(LogTimeScenario, KnownIssueWrongClocksAfterAnOutageAdvanceLogTime) {
  reboot_all_hosts(0, all_ids_, kYear);
  check_known_issue(measure_error_ns() < kSecond, "log time is ahead, so holds expire early");
}

TEST_F(LogTimeScenario, ClocksThatAreBehindAfterAnOutageDoNotStopLogTime) {
  reboot_all_hosts(0, all_ids_, -kYear);
  const double error_ns = measure_error_ns();
  advance_time(10 * kSecond);
  EXPECT_NEAR(measure_error_ns(), error_ns, kToleranceNs);
  EXPECT_EQ(list_disagreeing_nodes(), all_ids_);
}

TEST_F(LogTimeScenario, LongOutageIsTakenOnAnOperatorsCommand) {
  reboot_all_hosts(5 * kHour);
  EXPECT_NEAR(measure_error_ns(), kMaxOutageStepNs - 5 * kHour, kSecond);
  EXPECT_EQ(list_disagreeing_nodes(), all_ids_);
  const ReplicaId leader_id = wait_for_leader();
  jump_wall_clocks({leader_id}, kYear);
  for (int count = 0; count < 2; ++count) {
    ASSERT_EQ(adopt_wall_clocks().status, Status::kOk);
    EXPECT_NEAR(measure_error_ns(), 0, kToleranceNs);
  }
  replace_leader();
  EXPECT_NEAR(measure_error_ns(), 0, kToleranceNs);
  EXPECT_EQ(list_disagreeing_nodes(), ReplicaIds({leader_id}));
}

TEST_F(LogTimeScenario, CommandIsRefusedWithoutTheClocksOfAMajority) {
  set_drop_rule([](const PeerFrame& frame) { return frame.type == PeerMessageType::kSettingsReport; });
  jump_wall_clocks({1}, kYear);
  advance_time(kSecond);
  EXPECT_EQ(adopt_wall_clocks().reason, Reason::kReplicaNotCaughtUp);
  EXPECT_NEAR(measure_error_ns(), 0, kToleranceNs);
}

TEST_F(LogTimeScenario, LogTimeThatIsAheadComesBackAtHalfSpeed) {
  constexpr Nanoseconds kErrorNs = 20 * kSecond;
  reboot_all_hosts(0, all_ids_, kErrorNs);
  jump_wall_clocks(all_ids_, -kErrorNs);
  ASSERT_EQ(adopt_wall_clocks().status, Status::kOk);
  // This replica extrapolates at full speed, and must not undo the slowdown when it votes.
  const ReplicaId stopped_id = wait_for_leader() % 5 + 1;
  crash_nodes({stopped_id});
  advance_time(kErrorNs);
  crash_nodes({wait_for_leader()});
  start_nodes({stopped_id});
  crash_nodes({stopped_id % 5 + 1});
  EXPECT_NEAR(measure_error_ns(), kErrorNs / 2.0, kSecond);
  advance_time(2 * kErrorNs);
  EXPECT_NEAR(measure_error_ns(), 0, kToleranceNs);
}

TEST_F(LogTimeScenario, SlowdownCanBeCanceled) {
  jump_wall_clocks(all_ids_, -kHour);
  ASSERT_EQ(adopt_wall_clocks().status, Status::kOk);
  advance_time(4 * kSecond);
  ASSERT_EQ(adopt_wall_clocks({.is_cancellation = 1}).status, Status::kOk);
  advance_time(4 * kSecond);
  EXPECT_NEAR(measure_error_ns(), -2 * kSecond, kToleranceNs);
}

TEST_F(LogTimeScenario, DriftIsCorrectedInBothDirections) {
  for (const Nanoseconds delta_ns : {20 * kMillisecond, -20 * kMillisecond}) {
    jump_wall_clocks(all_ids_, delta_ns);
    EXPECT_GT(std::abs(get_node(1).get_details().wall_clock_offset_ns), 19 * kMillisecond);
    advance_time(45 * kSecond);
    EXPECT_LT(std::abs(get_node(1).get_details().wall_clock_offset_ns), kMillisecond);
  }
}

}  // namespace
}  // namespace flatlog
