// State machine versions, and replicas whose results differ.
#include <gmock/gmock.h>

#include "simulation/raw_client.h"
#include "simulation/scenarios/payment_scenario.h"
#include "support/known_issue.h"
#include "support/payment_state_machine.h"

namespace flatlog {
namespace {

using testing::HasSubstr;

constexpr PaymentBuild kOnlyVersion2{.min_version = 2, .max_version = 2};
constexpr PaymentBuild kUnversionedChange{.version_1_limit = 1000};
constexpr PaymentBuild kChangedExecutable{.version_1_limit = 1000, .executable_id = 2};

using VersionScenario = PaymentScenario;
using DivergenceScenario = PaymentScenario;

TEST_F(VersionScenario, NewClusterStartsAtTheHighestVersion) {
  start_cluster(kOnlyVersion2);
  EXPECT_EQ(pay_amount(800).version, 2);
  EXPECT_EQ(pay_amount(800).total, 800);
}

TEST_F(VersionScenario, NewClusterStartsAtTheHighestCommonVersion) {
  start_cluster({.max_version = 5});
  restart_node(2, {.max_version = 3});
  EXPECT_EQ(pay_amount(800).version, 3);
}

TEST_F(VersionScenario, RollingUpgradeKeepsHistoryAndChangesRulesOnlyAfterTheLastMember) {
  start_cluster(kVersion1);
  pay_2400();
  restart_nodes({1, 2}, kVersion2);
  std::uint64_t total = 2400;
  for (const ReplicaId id : {1, 2, 3}) {
    ASSERT_TRUE(transfer_leadership(id));
    EXPECT_EQ(pay_amount(100).total, total += 100);
    EXPECT_EQ(get_version(id), 1);
  }
  restart_node(3, kVersion2);
  EXPECT_EQ(pay_amount(100).total, total);
  restart_nodes({1, 2, 3}, kVersion2);
  for (const ReplicaId id : {1, 2, 3}) {
    ASSERT_TRUE(transfer_leadership(id));
    EXPECT_EQ(read_total(), total);
    EXPECT_EQ(get_version(id), 2);
  }
}

TEST_F(VersionScenario, SnapshotsAreLoadedUnderTheirOwnVersion) {
  start_cluster(kVersion1, {.replica_count = 3, .observer_count = 1});
  pay_2400();
  save_snapshots();
  restart_nodes({4, 1, 2, 3}, kVersion2);
  restart_nodes({4, 1, 2, 3}, kVersion2);
  EXPECT_EQ(pay_amount(100).total, 2400);
  save_snapshots();
  restart_nodes({4, 1, 2, 3}, kOnlyVersion2);
  EXPECT_EQ(pay_amount(100).total, 2400);
  EXPECT_EQ(get_version(4), 2);
}

TEST_F(VersionScenario, EmptyReplicaInstallsASnapshotOfALaterVersion) {
  start_cluster(kVersion2);
  while (get_node(1).get_status().first_retained_index <= 1 || get_node(2).get_status().first_retained_index <= 1) {
    pay_amount(500);
  }
  get_node(3).replace_disk({});
  restart_nodes({3}, kVersion2);
  ASSERT_TRUE(transfer_leadership(3));
  EXPECT_GT(get_node(3).get_status().snapshot_index, 0);
  EXPECT_EQ(pay_amount(500).total, 1000);
}

TEST_F(VersionScenario, ReplicaWithoutTheFirstVersionIsRebuilt) {
  for (const ReplicaIds& restarted_ids : {ReplicaIds{1, 2}, ReplicaIds{}}) {
    start_cluster(kVersion2);
    restart_node(3, kVersion1);
    ASSERT_EQ(pay_amount(2400).total, 2400);
    restart_node(3, kVersion2);
    save_snapshots();
    restart_nodes(restarted_ids, kOnlyVersion2);
    get_node(3).replace_disk({});
    restart_node(3, kOnlyVersion2);
    ASSERT_TRUE(transfer_leadership(3));
    EXPECT_EQ(read_total(), 2400);
  }
}

TEST_F(VersionScenario, StoppedMemberOrLearnerHoldsTheVersionBack) {
  start_cluster(kVersion1, {.replica_count = 3, .spare_count = 1});
  const MemberRequest learner{4, get_cluster().get_config().get_node(4).address};
  ASSERT_TRUE(send_request(RequestType::kAddLearner, learner).is_ok());
  restart_nodes({1, 2, 3}, kVersion2);
  EXPECT_EQ(pay_amount(1).version, 1);
  restart_node(4, kVersion1);
  EXPECT_EQ(pay_amount(1).version, 1);
  ASSERT_TRUE(send_request(RequestType::kRemoveMember, learner).is_ok());
  get_cluster().advance_time(2 * get_cluster().get_config().heartbeat_interval_ns);  // The leader's timer decides.
  EXPECT_EQ(pay_amount(1).version, 2);
}

TEST_F(VersionScenario, MemberThatIsStoppedForARollbackHoldsTheVersionBack) {
  start_cluster(kVersion1, {.replica_count = 5});
  restart_nodes({1, 2, 3, 4}, kVersion2);
  ASSERT_TRUE(transfer_leadership(1));
  get_node(4).crash_process();
  get_cluster().advance_time(kSecond);
  restart_node(5, kVersion2);
  restart_node(4, kVersion1);
  EXPECT_EQ(pay_amount(1).version, 1);
}

TEST_F(VersionScenario, MemberThatIsStoppedForARollbackHoldsACapacityBack) {
  constexpr PaymentBuild kLarger{.settings = {.capacities = {5}}};
  for (const Nanoseconds downtime_ns : {kMillisecond, kSecond}) {
    start_cluster(kVersion1, {.replica_count = 5});
    restart_nodes({1, 2, 3, 4}, kLarger);
    ASSERT_TRUE(transfer_leadership(1));
    get_node(4).crash_process();
    get_cluster().advance_time(downtime_ns);
    restart_node(5, kLarger);
    EXPECT_EQ(get_settings(1).capacities[0], 0);
    restart_node(4, kLarger);
    EXPECT_EQ(get_settings(1).capacities[0], 5);
  }
}

TEST_F(VersionScenario, ParameterTakesEffectWhileAnotherOneDiffers) {
  start_cluster(kVersion1);
  pay_amount(1);
  for (const ReplicaId id : {1, 2, 3}) restart_node(id, {.settings = {.parameters = {7, id}}});
  EXPECT_THAT(get_settings(1).parameters, testing::ElementsAre(7, 0, 0, 0, 0, 0));
}

TEST_F(VersionScenario, ExtraCapacityIsTheLowestOfMembersAndObservers) {
  const auto make_build = [](std::uint64_t capacity) {
    return PaymentBuild{.settings = {.parameters = {0, 0, 0, 0, 0, capacity}}, .has_extra_capacity = true};
  };
  start_cluster(make_build(2), {.replica_count = 3, .observer_count = 1});
  pay_amount(1);
  for (const ReplicaId id : {1, 2, 3}) restart_node(id, make_build(10 + id));
  EXPECT_EQ(get_settings(1).get_extra_capacity(), 2);
  restart_node(4, make_build(20));
  EXPECT_EQ(get_settings(4).get_extra_capacity(), 11);
}

TEST_F(VersionScenario, RunningObserverHoldsTheVersionAndCapacitiesBack) {
  constexpr PaymentBuild kUpgrade{.max_version = 2, .settings = {.capacities = {5}, .parameters = {7}}};
  start_cluster(kVersion1, {.replica_count = 3, .observer_count = 1});
  pay_amount(1);
  restart_nodes({1, 2, 3}, kUpgrade);
  EXPECT_EQ(pay_amount(1).version, 1);
  EXPECT_EQ(get_settings(4), StateMachineSettings{.parameters = {7}});
  restart_node(4, {.max_version = 2, .settings = {.capacities = {3}}});
  EXPECT_EQ(pay_amount(1).version, 2);
  EXPECT_EQ(get_settings(4).capacities[0], 3);
  restart_node(4, kUpgrade);
  EXPECT_EQ(get_settings(4), kUpgrade.settings);
}

TEST_F(VersionScenario, ExecutableThatLacksTheVersionExits) {
  start_cluster(kVersion1, {.replica_count = 3, .observer_count = 1});
  pay_2400();
  get_node(4).crash_process();
  upgrade_members_without_observer();
  expect_refusal(4, kVersion1, "has version 2");
  expect_refusal(1, kVersion1, "this executable implements versions 1 to 1; run one that implements version 2");
  expect_refusal(1, kOnlyVersion2, "`flatlog admin snapshot`");
  restart_node(1, kVersion2);
  save_snapshots();
  expect_refusal(1, kVersion1, "has version 2");
  EXPECT_EQ(read_total(), 2400);
}

TEST_F(VersionScenario, RunningObserverThatLacksTheVersionExits) {
  start_cluster(kVersion1, {.replica_count = 3, .observer_count = 1});
  pay_2400();
  get_node(4).crash_process();
  upgrade_members_without_observer({1, 2});
  restart_node(4, kVersion1);
  ASSERT_TRUE(transfer_leadership(1));
  ASSERT_EQ(pay_amount(1).version, 1);
  ASSERT_TRUE(get_node(4).is_running());
  get_node(4).allow_error_exit("has version 2");
  restart_node(3, kVersion2);
  EXPECT_FALSE(get_node(4).is_running());
  EXPECT_THAT(get_node(4).get_last_error(), HasSubstr("has version 2"));
}

TEST_F(VersionScenario, PausedObserverThatLacksTheVersionExitsWhenItResumes) {
  start_cluster(kVersion1, {.replica_count = 3, .observer_count = 1});
  pay_2400();
  get_node(4).allow_error_exit("has version 2");
  get_node(4).pause_process(20 * kSecond);
  upgrade_members_without_observer();
  wait_until("version 2 is in force", [&] { return get_version(1) == 2; });
  ASSERT_TRUE(get_node(4).is_running());
  get_cluster().advance_time(20 * kSecond);
  EXPECT_FALSE(get_node(4).is_running());
  EXPECT_THAT(get_node(4).get_last_error(), HasSubstr("has version 2"));
}

TEST_F(DivergenceScenario, MajorityThatReplaysDifferentlyDoesNotRewriteHistory) {
  start_cluster(kVersion1);
  allow_divergence();
  pay_2400();
  for (const ReplicaId id : {1, 2}) {
    restart_node(id, kUnversionedChange);
    EXPECT_EQ(get_result_state(id), ResultState::kDiverged);
    EXPECT_NE(get_node(id).get_status().recovery_state, RecoveryState::kVerified);
    EXPECT_EQ(read_total(), 2400);
    EXPECT_FALSE(transfer_leadership(id));
  }
  EXPECT_EQ(pay_amount(100).total, 2500);
  save_snapshots();
  restart_node(3, kUnversionedChange);
  restart_nodes({1, 2}, kUnversionedChange);
  // Replica 3 starts from its snapshot, and so has the acknowledged total.
  EXPECT_EQ(read_total(), 2500);

  restart_nodes({1, 2, 3}, kVersion1);
  for (const ReplicaId id : {1, 2, 3}) {
    ASSERT_TRUE(transfer_leadership(id));
    EXPECT_EQ(read_total(), 2500);
  }
}

TEST_F(DivergenceScenario, NoReplicaServesIfAllReplayDifferently) {
  for (const std::size_t replica_count : {1, 3}) {
    start_cluster(kVersion1, {.replica_count = replica_count});
    allow_divergence();
    pay_2400();
    for (SimulatedNode& node : get_cluster().get_nodes()) node.crash_process();
    for (ReplicaId id = 1; id <= replica_count; ++id) restart_node(id, kUnversionedChange);
    expect_no_service();
    for (ReplicaId id = 1; id <= replica_count; ++id) restart_node(id, kVersion1);
    EXPECT_EQ(read_total(), 2400);
  }
}

TEST_F(DivergenceScenario, RestartComparesWithTheLastRecordBeforeAnySnapshot) {
  start_cluster(kVersion1);
  allow_divergence();
  RawClient client(get_cluster(), wait_for_leader());
  client.send_request(RequestType::kCommand, {.session_id = client.register_session(), .sequence = 1, .mark = 1},
                      view_bytes(std::uint64_t{2000}));
  get_cluster().advance_time(5 * get_cluster().get_config().election_timeout_ns);
  for (SimulatedNode& node : get_cluster().get_nodes()) node.crash_process();
  restart_node(1, kUnversionedChange);
  ASSERT_LT(get_node(1).get_status().commit_index, get_node(1).get_status().last_index);
  EXPECT_EQ(get_result_state(1), ResultState::kDiverged);
}

TEST_F(DivergenceScenario, RebuildDoesNotCopyTheSnapshotOfADivergedReplica) {
  start_cluster(kVersion1);
  allow_divergence();
  PaymentBuild& build = restart_node(2, kVersion1);
  ASSERT_TRUE(transfer_leadership(1));
  while (get_node(1).get_status().first_retained_index <= 1 || get_node(2).get_status().first_retained_index <= 1) {
    pay_amount(0);
  }
  build.snapshot_error = 1;
  save_snapshots();
  restart_node(2, kVersion1);
  pay_amount(800);
  ASSERT_EQ(get_result_state(2), ResultState::kDiverged);
  for (const ReplicaId id : {3, 2}) {
    get_node(id).replace_disk({});
    restart_node(id, kVersion1);
    ASSERT_TRUE(transfer_leadership(id));
    EXPECT_EQ(read_total(), 800);
  }
}

TEST_F(DivergenceScenario, FollowerAndObserverThatDivergeSaySo) {
  start_cluster(kVersion1, {.replica_count = 3, .observer_count = 1});
  allow_divergence();
  restart_nodes({3, 4}, kUnversionedChange);
  ASSERT_TRUE(transfer_leadership(1));
  pay_amount(800);
  EXPECT_EQ(get_result_state(3), ResultState::kConsistent);
  EXPECT_EQ(pay_amount(800).total, 1600);
  EXPECT_EQ(get_result_state(1), ResultState::kConsistent);
  EXPECT_EQ(get_result_state(3), ResultState::kDiverged);
  EXPECT_EQ(get_result_state(4), ResultState::kDiverged);
  // The diverged replica still counts for commits and elections.
  get_node(1).crash_process();
  EXPECT_EQ(wait_for_leader(), 2);
  RawClient client(get_cluster(), 2);
  const RequestHeader header{.session_id = client.register_session(), .sequence = 1, .mark = 1};
  // The command is committed, but no other voter can reproduce its result.
  client.send_request(RequestType::kCommand, header, view_bytes(std::uint64_t{800}));
  get_cluster().advance_time(kSecond);
  EXPECT_EQ(client.receive_reply().header.status, Status::kOutcomeUnknown);
  EXPECT_EQ(get_node(2).get_status().commit_index, get_node(2).get_status().last_index);
  restart_node(1, kVersion1);
  EXPECT_EQ(read_total(), 2400);
}

TEST_F(DivergenceScenario, LeaderThatDivergesHandsOverLeadership) {
  start_cluster(kVersion1);
  allow_divergence();
  PaymentBuild& build = restart_node(1, kVersion1);
  ASSERT_TRUE(transfer_leadership(1));
  pay_amount(800);
  build.version_1_limit = 0;
  pay_amount(800);
  EXPECT_EQ(get_result_state(1), ResultState::kDiverged);
  EXPECT_NE(wait_for_leader(), 1);
  EXPECT_EQ(read_total(), 1600);
  // The fault was transient, and no snapshot holds its effect.
  restart_node(1, kVersion1);
  ASSERT_TRUE(transfer_leadership(1));
  EXPECT_EQ(read_total(), 1600);
}

TEST_F(DivergenceScenario, LeaderWithAChangedExecutableGivesNoWrongAnswer) {
  for (const auto& [replica_count, stopped_id] : {std::pair(3U, 0U), {3, 3}, {5, 0}, {5, 5}}) {
    start_cluster(kVersion1, {.replica_count = replica_count});
    allow_divergence();
    for (ReplicaId id = 1; id <= replica_count / 2; ++id) restart_node(id, kChangedExecutable);
    ASSERT_TRUE(transfer_leadership(1));
    if (stopped_id != 0) get_node(stopped_id).crash_process();
    ASSERT_EQ(pay_amount(800).total, 800);
    RawClient client(get_cluster(), 1);
    const RequestHeader header{.session_id = client.register_session(), .sequence = 1, .mark = 1};
    for (int count = 0; count < 3; ++count) {
      client.send_request(RequestType::kCommand, header, view_bytes(std::uint64_t{800}));
      get_cluster().advance_time(2 * kMillisecond);
      client.send_request(RequestType::kQuery, {});
    }
    for (int count = 0; count < 6; ++count) {
      EXPECT_THAT(client.receive_reply().header.status, testing::AnyOf(Status::kOutcomeUnknown, Status::kNotLeader));
    }
    if (stopped_id != 0) restart_node(stopped_id, kVersion1);
    get_cluster().advance_time(kSecond);
    EXPECT_EQ(read_total(), 1600);
  }
}

TEST_F(DivergenceScenario, LeaderServesWithOnlyADivergedVoterOfAnotherExecutable) {
  start_cluster(kVersion1);
  allow_divergence();
  pay_2400();
  restart_node(3, kChangedExecutable);
  ASSERT_TRUE(transfer_leadership(1));
  get_node(2).crash_process();
  EXPECT_EQ(pay_amount(100).total, 2500);
}

TEST_F(DivergenceScenario, ChangedLeaderDoesNotAnswerAloneBesideADivergedAndAPausedVoter) {
  start_cluster(kVersion1);
  allow_divergence();
  pay_amount(800);
  restart_node(3, {.version_1_limit = 0});
  ASSERT_EQ(get_result_state(3), ResultState::kDiverged);
  restart_node(1, kChangedExecutable);
  ASSERT_TRUE(transfer_leadership(1));
  get_node(2).pause_process(3 * kSecond);
  RawClient client(get_cluster(), 1);
  client.send_request(RequestType::kCommand, {.session_id = client.register_session(), .sequence = 1, .mark = 1},
                      view_bytes(std::uint64_t{800}));
  get_cluster().advance_time(3 * kSecond);
  EXPECT_EQ(client.receive_reply().header.status, Status::kOutcomeUnknown);
}

TEST_F(DivergenceScenario, LeaderAnswersNothingWhileNoMajorityDecides) {
  start_cluster(kVersion1);
  allow_divergence();
  restart_node(2, kUnversionedChange);
  ASSERT_TRUE(transfer_leadership(1));
  get_node(3).crash_process();
  pay_amount(2000);
  EXPECT_EQ(get_result_state(1), ResultState::kDisputed);
  expect_no_service();
  restart_node(3, kVersion1);
  EXPECT_EQ(read_total(), 2000);
  EXPECT_EQ(get_result_state(2), ResultState::kDiverged);
}

TEST_F(DivergenceScenario, DisputeOutlastsLateReportsAndAnElection) {
  start_cluster(kVersion1);
  allow_divergence();
  PaymentBuild& build = restart_node(1, kVersion1);
  ASSERT_TRUE(transfer_leadership(1));
  get_node(3).crash_process();
  build.version_1_limit = 0;
  pay_amount(2000);
  const auto is_undisputed = [&] { return get_result_state(1) != ResultState::kDisputed; };
  for (const Nanoseconds pause_ms : {40, 40, 40, 40, 40, 40, 40, 40, 40, 40, 500}) {
    get_node(2).pause_process(pause_ms * kMillisecond);
    ASSERT_FALSE(get_cluster().wait_until(is_undisputed, (pause_ms + 2) * kMillisecond));
  }
}

TEST_F(DivergenceScenario, NoReplicaAnswersAfterARestartDuringADispute) {
  start_cluster(kVersion1);
  allow_divergence();
  restart_node(2, kUnversionedChange);
  ASSERT_TRUE(transfer_leadership(1));
  get_node(3).crash_process();
  pay_amount(2000);
  for (const ReplicaId id : {1, 2}) {
    get_node(id).crash_process();
    get_node(id).start_process();
  }
  RawClient client(get_cluster(), wait_for_leader());
  client.send_request(RequestType::kQuery, {});
  EXPECT_EQ(client.receive_reply().header.status, Status::kNotLeader);
  restart_node(3, kVersion1);
  EXPECT_EQ(read_total(), 2000);
}

TEST_F(DivergenceScenario, SessionOutlastsALongDispute) {
  ClusterOptions options{.replica_count = 3};
  options.config.session_timeout_ns = kSecond;
  options.config.segment_size_bytes *= 64;
  start_cluster(kVersion1, options);
  allow_divergence();
  restart_node(2, kUnversionedChange);
  ASSERT_TRUE(transfer_leadership(1));
  get_node(3).crash_process();
  RawClient client(get_cluster(), 1, 301);
  const SessionId session_id = client.register_session();
  client.send_request(RequestType::kKeepAlive, {.session_id = session_id});
  pay_amount(2000);
  const Nanoseconds timeout_ns = get_cluster().get_config().session_timeout_ns;
  get_cluster().advance_time(2 * timeout_ns);
  ASSERT_EQ(get_result_state(1), ResultState::kDisputed);
  get_node(3).start_process();
  ASSERT_EQ(wait_for_leader(), 1);
  get_cluster().advance_time(timeout_ns / 2);
  RawClient later_client(get_cluster(), 1);
  later_client.send_request(RequestType::kKeepAlive, {.session_id = session_id});
  EXPECT_EQ(later_client.receive_reply().header.status, Status::kOk);
}

TEST_F(DivergenceScenario, NoReplicaServesIfAllResultsDiffer) {
  start_cluster(kVersion1);
  allow_divergence();
  restart_node(2, {.version_1_limit = 1000});
  restart_node(3, {.version_1_limit = 2000});
  RawClient client(get_cluster(), wait_for_leader());
  const SessionId session_id = client.register_session();
  for (Sequence sequence = 1; sequence <= 3; ++sequence) {
    client.send_request(RequestType::kCommand, {.session_id = session_id, .sequence = sequence, .mark = 1},
                        view_bytes(std::uint64_t{800}));
  }
  client.receive_reply();
  get_cluster().advance_time(3 * kSecond);
  expect_no_service();
  for (const ReplicaId id : {1, 2, 3}) EXPECT_EQ(get_result_state(id), ResultState::kOutvoted);
}

TEST_F(DivergenceScenario, DivergedReplicaWithTheLongestLogDoesNotBlockTheElection) {
  start_cluster(kVersion1);
  allow_divergence();
  pay_2400();
  restart_node(2, kUnversionedChange);
  ASSERT_TRUE(transfer_leadership(1));
  get_node(3).crash_process();
  EXPECT_EQ(pay_amount(100).total, 2500);
  get_node(1).crash_process();
  get_node(3).start_process();
  EXPECT_EQ(wait_for_leader(), 3);
  RawClient client(get_cluster(), 3);
  client.send_request(RequestType::kQuery, {});
  get_cluster().advance_time(kSecond);
  EXPECT_EQ(client.receive_reply().header.status, Status::kBusy);  // No other voter can reproduce the results.
  restart_node(1, kVersion1);
  EXPECT_EQ(read_total(), 2500);
}

TEST_F(DivergenceScenario, IdleClusterAppendsNoRecords) {
  start_cluster(kVersion1);
  pay_amount(800);
  const Index last_index = get_node(1).get_status().last_index;
  get_cluster().advance_time(30 * kSecond);
  EXPECT_EQ(get_node(1).get_status().last_index, last_index);
}

TEST_F(DivergenceScenario, FullRingDoesNotDelayTheResultRecord) {
  ClusterOptions options{.replica_count = 3};
  options.config.segment_size_bytes *= 64;
  start_cluster(kVersion1, options);
  pay_amount(1);
  const ReplicaId leader_id = wait_for_leader();
  RawClient client(get_cluster(), leader_id);
  RequestHeader header{.session_id = client.register_session(), .sequence = 1, .mark = 1};
  client.send_request(RequestType::kCommand, header);
  Index last_index = client.receive_reply().header.index;
  for (SimulatedNode& node : get_cluster().get_nodes()) node.stall_disk(100 * kMillisecond);
  for (++header.sequence;; ++header.sequence, ++last_index) {
    client.send_request(RequestType::kCommand, header, std::vector<std::byte>(kMaxCommandBytes));
    const std::optional<RawClient::Reply> reply = client.try_receive_reply(kMillisecond);
    if (!reply) continue;
    ASSERT_EQ(reply->header.reason, Reason::kRingFull);
    break;
  }
  get_cluster().advance_time(50 * kMillisecond);
  EXPECT_EQ(get_node(leader_id).get_status().last_index, last_index + 1);
}

TEST_F(DivergenceScenario, ChangedLeaderThatNeverHeardTheStoppedVoterGivesNoWrongAnswer) {
  start_cluster(kVersion1);
  allow_divergence();
  pay_amount(800);
  restart_node(3, {.version_1_limit = 0});
  get_node(2).crash_process();
  restart_node(1, kChangedExecutable);
  RawClient client(get_cluster(), wait_for_leader());
  client.send_request(RequestType::kCommand, {.session_id = client.register_session(), .sequence = 1, .mark = 1},
                      view_bytes(std::uint64_t{800}));
  EXPECT_EQ(client.receive_reply().header.status, Status::kBusy);
  restart_nodes({2, 3}, kVersion1);
  ASSERT_TRUE(transfer_leadership(2));
  EXPECT_EQ(pay_amount(800).total, 1600);
}

class UnchangedExecutableScenario : public PaymentScenario {
 protected:
  // Returns whether the leader, whose results differ as after a memory error, acknowledges a wrong one.
  bool has_wrong_answer(bool confirms_results) {
    ClusterOptions options{.replica_count = 3};
    options.config.confirms_results = confirms_results;
    start_cluster(kVersion1, options);
    allow_divergence();
    EXPECT_EQ(pay_amount(1).total, 1);
    restart_node(1, kUnversionedChange);
    EXPECT_TRUE(transfer_leadership(1));
    RawClient client(get_cluster(), 1);
    client.send_request(RequestType::kCommand, {.session_id = client.register_session(), .sequence = 1, .mark = 1},
                        view_bytes(std::uint64_t{2000}));
    const auto [header, payload] = client.receive_reply();
    get_cluster().advance_time(kSecond);
    EXPECT_EQ(read_total(), 2001);
    return header.status == Status::kOk && load_struct<PaymentResult>(payload).total != 2001;
  }
};

TEST_F(UnchangedExecutableScenario, LeaderThatConfirmsResultsGivesNoWrongAnswer) {
  EXPECT_FALSE(has_wrong_answer(true));
}

TEST_F(UnchangedExecutableScenario, KnownIssueLeaderGivesAWrongAnswerByDefault) {
  check_known_issue(!has_wrong_answer(false), "the leader acknowledges a result that the majority contradicts");
}

TEST_F(DivergenceScenario, KnownIssueChangeToQueriesAloneIsNotDetected) {
  start_cluster(kVersion1);
  pay_2400();
  restart_node(1, {.executable_id = 2, .query_error = 1});
  ASSERT_TRUE(transfer_leadership(1));
  check_known_issue(read_total() == 2400, "the leader's query result differs from the majority's");
}

TEST_F(DivergenceScenario, StaleDivergenceDoesNotLetOneVoterOutvoteTheLeader) {
  start_cluster(kVersion1);
  allow_divergence();
  PaymentBuild& build = restart_node(2, kVersion1);
  ASSERT_TRUE(transfer_leadership(1));
  pay_2400();
  restart_node(3, kUnversionedChange);
  ASSERT_EQ(get_result_state(3), ResultState::kDiverged);
  ASSERT_TRUE(transfer_leadership(2));
  restart_node(3, kVersion1);
  ASSERT_EQ(get_result_state(3), ResultState::kConsistent);
  get_node(3).crash_process();
  ASSERT_TRUE(transfer_leadership(1));
  build = kUnversionedChange;
  ASSERT_EQ(pay_amount(100).total, 2500);
  EXPECT_EQ(get_result_state(1), ResultState::kDisputed);
  restart_node(3, kVersion1);
  EXPECT_EQ(get_result_state(1), ResultState::kConsistent);
  EXPECT_EQ(read_total(), 2500);
}

class EmbeddedScenario : public PaymentScenario {
 protected:
  // Replica 1 leads with `leader_build`, and the total is 800.
  void start_embedded_cluster(const PaymentBuild& leader_build, std::size_t replica_count = 3,
                              std::size_t segment_size_factor = 64) {
    ClusterOptions options{.replica_count = replica_count};
    options.node.is_embedded = true;
    options.config.segment_size_bytes *= segment_size_factor;
    start_cluster(kVersion1, options);
    allow_divergence();
    pay_amount(800);
    restart_node(1, leader_build);
    ASSERT_TRUE(transfer_leadership(1));
  }

  // Removes the applied index and checksum from the responses to replica 1.
  void suppress_reported_results() {
    SimulatedNetwork& network = get_cluster().get_network();
    network.set_frame_filter([&network](HostId source, HostId destination, Bytes frame) {
      if (PeerMessageType{load_struct<FrameHeader>(frame).type} != PeerMessageType::kAppendResponse) return true;
      auto response = load_struct<AppendResponse>(frame);
      response.applied = {};
      network.inject_frame(source, destination, view_bytes(response));
      return false;
    });
  }

  static void send_payment(RawClient& client, std::uint64_t amount) {
    client.send_request(RequestType::kCommand, {.session_id = client.register_session(), .sequence = 1, .mark = 1},
                        view_bytes(amount));
  }

  // The checkpoint precedes every result record for the payment. Replica 1 must lead.
  void pay_800_and_request_snapshots() {
    RawClient client(get_cluster(), 1);
    send_payment(client, 800);
    get_cluster().advance_time(kMillisecond);
    save_snapshots();
  }
};

TEST_F(EmbeddedScenario, ChangedLeaderWaitsForAStoppedVoterThatItNeverHeard) {
  start_embedded_cluster(kVersion1);
  restart_node(3, {.version_1_limit = 0});
  get_node(2).crash_process();
  restart_node(1, kUnversionedChange, /*wait_ns=*/0);  // It admits commands for one election timeout.
  RawClient client(get_cluster(), wait_for_leader(), 301);
  send_payment(client, 800);
  ASSERT_FALSE(client.try_receive_reply(2 * kSecond));
  restart_nodes({3, 2}, kVersion1);
  EXPECT_EQ(client.receive_reply().header.status, Status::kOutcomeUnknown);
  EXPECT_EQ(read_total(), 1600);
}

TEST_F(EmbeddedScenario, LeaderRefusesRequestsWhileItWaitsForAStoppedVoter) {
  for (const ReplicaId repaired_id : {2, 3}) {
    start_embedded_cluster(kVersion1);
    restart_node(3, {.version_1_limit = 0});
    EXPECT_EQ(pay_amount(800).total, 1600);
    get_node(2).crash_process();
    get_cluster().advance_time(2 * get_cluster().get_config().election_timeout_ns);
    EXPECT_EQ(get_node(1).get_details().awaited_voter_id, 2);
    RawClient client(get_cluster(), 1, 301);
    send_payment(client, 800);
    EXPECT_EQ(client.receive_reply().header.reason, Reason::kLogFull);
    client.send_request(RequestType::kQuery, {});
    EXPECT_EQ(client.receive_reply().header.reason, Reason::kLogFull);
    restart_node(repaired_id, kVersion1);
    EXPECT_EQ(get_node(1).get_details().awaited_voter_id, 0);
    EXPECT_EQ(pay_amount(800).total, 2400);
  }
}

TEST_F(EmbeddedScenario, ChangedMinorityNeitherAnswersNorRecordsIfAllOtherVotersHaveDiverged) {
  for (const ReplicaId replica_count : {3, 5}) {
    start_embedded_cluster(kUnversionedChange, replica_count);
    if (replica_count == 5) restart_node(2, kUnversionedChange);
    const ReplicaIds majority_ids = replica_count == 5 ? ReplicaIds{3, 4, 5} : ReplicaIds{2, 3};
    restart_nodes(majority_ids, {.version_1_limit = 0});
    restart_node(1, kUnversionedChange, /*wait_ns=*/0);  // The next leader admits commands for one election timeout.
    RawClient client(get_cluster(), wait_for_leader(), 301);
    send_payment(client, 800);
    ASSERT_FALSE(client.try_receive_reply(2 * kSecond));
    restart_nodes(majority_ids, kVersion1);
    EXPECT_EQ(client.receive_reply().header.status, Status::kOutcomeUnknown);
    EXPECT_EQ(read_total(), 1600);
  }
}

TEST_F(EmbeddedScenario, LeaderRefusesRequestsUntilOneOfTwoDivergedVotersIsRepaired) {
  for (const bool is_rebuilt : {false, true}) {
    start_embedded_cluster(kVersion1);
    restart_nodes({2, 3}, {.version_1_limit = 0});
    EXPECT_NE(get_node(1).get_details().awaited_voter_id, 0);
    RawClient client(get_cluster(), 1, 301);
    send_payment(client, 800);
    EXPECT_EQ(client.receive_reply().header.reason, Reason::kLogFull);
    client.send_request(RequestType::kQuery, {});
    EXPECT_EQ(client.receive_reply().header.reason, Reason::kLogFull);
    if (is_rebuilt) get_node(2).replace_disk({});
    restart_node(2, kVersion1, 3 * kSecond);
    EXPECT_EQ(pay_amount(800).total, 1600);
  }
}

TEST_F(EmbeddedScenario, RemovalOfTheDivergedVotersLetsTheLeaderAnswerAlone) {
  start_embedded_cluster(kVersion1);
  restart_nodes({2, 3}, {.version_1_limit = 0});
  for (const ReplicaId id : {2, 3}) ASSERT_TRUE(send_request(RequestType::kRemoveMember, MemberRequest{id}).is_ok());
  get_cluster().advance_time(kSecond);
  EXPECT_EQ(pay_amount(800).total, 1600);
}

TEST_F(EmbeddedScenario, DivergedVoterDoesNotCountAsWorking) {
  start_embedded_cluster(kVersion1);
  restart_node(3, {.version_1_limit = 0});
  EXPECT_EQ(pay_amount(800).total, 1600);
  const ReplicaStatus status = get_node(1).get_status();
  for (const PeerStatus& peer : std::span(status.peers).first(3))
    EXPECT_EQ(is_working_voter(status, peer), peer.id != 3);
  for (const ReplicaId id : {2, 1}) {
    ASSERT_EQ(send_request(RequestType::kRemoveMember, MemberRequest{id}).header.reason, Reason::kReplicaNotCaughtUp);
  }
  EXPECT_TRUE(send_request(RequestType::kRemoveMember, MemberRequest{3}).is_ok());
  EXPECT_EQ(pay_amount(800).total, 2400);
}

TEST_F(EmbeddedScenario, LaggingVoterIsRemovedBesideADivergedOneOnlyIfItIsSilent) {
  start_embedded_cluster(kVersion1);
  restart_node(3, {.version_1_limit = 0});
  pay_amount(800);
  ASSERT_EQ(get_result_state(3), ResultState::kDiverged);
  get_node(2).stall_disk(10 * kSecond);
  RawClient client(get_cluster(), 1, 301);
  send_payment(client, 800);
  // A stalled disk counts as silence only after recovery_timeout_ns.
  get_cluster().advance_time(get_cluster().get_config().recovery_timeout_ns * 9 / 10);
  ASSERT_EQ(send_request(RequestType::kRemoveMember, MemberRequest{2}).header.reason, Reason::kReplicaNotCaughtUp);
  get_node(2).crash_process();
  get_cluster().advance_time(kSecond);
  EXPECT_TRUE(send_request(RequestType::kRemoveMember, MemberRequest{2}).is_ok());
}

TEST_F(EmbeddedScenario, DivergedLearnerIsNotPromoted) {
  ClusterOptions options{.replica_count = 3, .spare_count = 1};
  options.node.is_embedded = true;
  options.config.segment_size_bytes *= 64;
  start_cluster(kVersion1, options);
  allow_divergence();
  const MemberRequest learner{4, get_cluster().get_config().get_node(4).address};
  ASSERT_TRUE(send_request(RequestType::kAddLearner, learner).is_ok());
  restart_node(4, {.version_1_limit = 0});
  pay_amount(800);
  get_cluster().advance_time(kSecond);
  ASSERT_EQ(get_result_state(4), ResultState::kDiverged);
  EXPECT_EQ(send_request(RequestType::kPromoteLearner, learner).header.reason, Reason::kReplicaNotCaughtUp);
}

TEST_F(EmbeddedScenario, RetryWaitsOnlyForTheConfirmationOfItsOwnResult) {
  start_embedded_cluster(kVersion1);
  RawClient client(get_cluster(), 1, 301);
  const SessionId session_id = client.register_session();
  const auto send_command = [&](Sequence sequence) {
    const std::uint64_t amount = 1;
    client.send_request(RequestType::kCommand, {.session_id = session_id, .sequence = sequence, .mark = 1},
                        view_bytes(amount));
  };
  send_command(1);
  ASSERT_EQ(client.receive_reply().header.status, Status::kOk);
  suppress_reported_results();
  send_command(2);
  get_cluster().advance_time(10 * kMillisecond);
  ASSERT_FALSE(client.try_receive_reply(kMillisecond));
  send_command(2);
  send_command(1);
  EXPECT_EQ(client.receive_reply().header.sequence, 1);
  ASSERT_FALSE(client.try_receive_reply(kMillisecond));
  get_cluster().get_network().set_frame_filter(nullptr);
  for (int count = 0; count < 2; ++count) EXPECT_EQ(client.receive_reply().header.sequence, 2);
}

TEST_F(EmbeddedScenario, RepairOfADivergedVoterDecidesADispute) {
  start_embedded_cluster(kVersion1);
  restart_node(3, {.version_1_limit = 0});
  restart_node(2, kUnversionedChange);
  RawClient client(get_cluster(), 1, 301);
  send_payment(client, 800);
  get_cluster().advance_time(kSecond);
  EXPECT_EQ(get_result_state(1), ResultState::kDisputed);
  restart_node(3, kVersion1);
  EXPECT_EQ(read_total(), 1600);
}

TEST_F(EmbeddedScenario, ChangedReplicaPublishesNoSnapshotBeforeItsDivergenceIsDetected) {
  for (const ReplicaId changed_id : {2, 1}) {
    start_embedded_cluster(kVersion1);
    restart_node(changed_id, kUnversionedChange);
    ASSERT_TRUE(transfer_leadership(1));
    pay_800_and_request_snapshots();
    EXPECT_EQ(get_node(changed_id).get_status().snapshot_index, 0);
    EXPECT_GT(get_node(3).get_status().snapshot_index, 0);
    restart_node(changed_id, kVersion1);
    ASSERT_TRUE(transfer_leadership(changed_id));
    EXPECT_EQ(read_total(), 1600);
  }
}

TEST_F(EmbeddedScenario, LongDisputeNeitherFillsTheLogNorPublishesASnapshot) {
  start_embedded_cluster(kVersion1);
  restart_node(2, kUnversionedChange);
  get_node(3).crash_process();
  pay_800_and_request_snapshots();
  ASSERT_EQ(get_result_state(1), ResultState::kDisputed);
  const Index last_index = get_node(1).get_status().last_index;
  get_cluster().advance_time(10 * kSecond);
  EXPECT_EQ(get_node(1).get_status().last_index, last_index);
  for (const ReplicaId id : {1, 2}) EXPECT_EQ(get_node(id).get_status().snapshot_index, 0);
  restart_node(2, kVersion1);
  EXPECT_EQ(read_total(), 1600);
  EXPECT_GT(get_node(1).get_status().snapshot_index, 0);
}

TEST_F(EmbeddedScenario, DisputeBesideAVoterWithAFullLogAppendsNoFurtherRecord) {
  start_embedded_cluster(kVersion1, 3, /*segment_size_factor=*/4);
  restart_node(3, {.version_1_limit = 0});
  while (get_node(1).get_status().snapshot_count < 3) pay_amount(0);
  restart_node(2, kUnversionedChange);
  RawClient client(get_cluster(), 1, 301);
  send_payment(client, 800);
  get_cluster().advance_time(kSecond);
  ASSERT_EQ(get_result_state(1), ResultState::kDisputed);
  const Index last_index = get_node(1).get_status().last_index;
  ASSERT_LT(get_node(3).get_status().durable_index, last_index);
  get_cluster().advance_time(10 * kSecond);
  EXPECT_EQ(get_node(1).get_status().last_index, last_index);
}

TEST_F(EmbeddedScenario, DeletedSnapshotFilesAreRestoredWhileASnapshotAwaitsItsRecord) {
  start_embedded_cluster(kVersion1);
  save_snapshots();
  restart_node(2, kUnversionedChange);
  const Index snapshot_index = get_node(2).get_status().snapshot_index;
  get_node(3).crash_process();
  pay_800_and_request_snapshots();
  for (const ReplicaId id : {1, 2}) {
    for (const char* name : {"snapshot-0", "snapshot-1"}) get_node(id).get_disk().delete_file(name);
    get_cluster().advance_time(3 * kSecond);
    EXPECT_EQ(get_node(id).get_details().has_deleted_file, 0);
    EXPECT_EQ(get_node(id).get_status().snapshot_index, snapshot_index);
  }
  restart_node(2, kVersion1);
  EXPECT_EQ(read_total(), 1600);
  // Replica 1 has published its snapshot in the restored file, so it saves none after a restart.
  restart_nodes({3, 1}, kVersion1);
  EXPECT_GT(get_node(1).get_status().snapshot_index, snapshot_index);
  EXPECT_EQ(get_node(1).get_status().snapshot_count, 0);
}

// Replicas 1 and 2 have published snapshot-0, and their snapshot-1 awaits a result record.
TEST_F(EmbeddedScenario, FailedQueryIsRefusedAndStopsNoReplica) {
  start_embedded_cluster(kVersion1);
  RawClient client(get_cluster(), 1);
  for (const std::uint64_t query :
       {PaymentStateMachine::kThrowingAmount, PaymentStateMachine::kOversizedResultAmount}) {
    client.send_request(RequestType::kQuery, {}, view_bytes(query));
    const ReplyHeader reply = client.receive_reply().header;
    EXPECT_EQ(reply.status, Status::kInvalidRequest);
    EXPECT_EQ(reply.reason, Reason::kQueryFailed);
  }
  EXPECT_EQ(read_total(), 800);
  EXPECT_EQ(get_cluster().find_leader(), 1);
}

struct UnpublishedSnapshotScenario : EmbeddedScenario {
  // Returns the index of the published snapshots.
  Index start_dispute() {
    start_embedded_cluster(kVersion1);
    save_snapshots();
    restart_node(2, kUnversionedChange);
    get_node(3).crash_process();
    pay_800_and_request_snapshots();
    return get_node(1).get_status().snapshot_index;
  }
};

TEST_F(UnpublishedSnapshotScenario, TruncatedFileIsSavedAgainBeforeItsPublication) {
  const Index snapshot_index = start_dispute();
  ASSERT_EQ(get_node(1).get_status().is_saving_snapshot, 1);
  get_node(1).get_disk().overwrite_file("snapshot-1", {});
  get_node(1).get_disk().add_file_event({FileEvent::Type::kExternalWrite, "snapshot-1"});
  restart_node(2, kVersion1, /*wait_ns=*/0);
  ASSERT_TRUE(get_cluster().wait_until([&] { return get_node(1).get_status().snapshot_index > snapshot_index; }));
  restart_node(1, kVersion1);
  EXPECT_GT(get_node(1).get_status().snapshot_index, snapshot_index);
  EXPECT_EQ(get_node(1).get_status().snapshot_count, 0);
}

TEST_F(UnpublishedSnapshotScenario, TruncationWithoutAnEventIsNotPublished) {
  const Index snapshot_index = start_dispute();
  get_node(1).get_disk().overwrite_file("snapshot-1", {});
  restart_node(2, kVersion1, /*wait_ns=*/0);
  ASSERT_TRUE(get_cluster().wait_until([&] { return get_node(1).get_status().snapshot_index > snapshot_index; }));
  restart_node(1, kVersion1);
  const ReplicaStatus status = get_node(1).get_status();
  EXPECT_GT(status.snapshot_index, snapshot_index);
  EXPECT_EQ(status.snapshot_count, 0);
}

TEST_F(UnpublishedSnapshotScenario, DeletionDuringARestoreDoesNotEndTheWait) {
  const Index snapshot_index = start_dispute();
  SimulatedDisk& disk = get_node(2).get_disk();
  bool has_deleted = false;
  disk.delete_file("snapshot-1");
  disk.set_operation_hook([&] {
    if (has_deleted || std::ranges::count(disk.list_files(), "snapshot-1") == 0) return;
    has_deleted = true;
    disk.delete_file("snapshot-0");
  });
  get_cluster().advance_time(3 * kSecond);
  disk.set_operation_hook({});
  EXPECT_TRUE(has_deleted);
  EXPECT_EQ(get_node(2).get_status().snapshot_index, snapshot_index);
}

TEST_F(EmbeddedScenario, SnapshotWithoutNewResultsNeedsNoRecord) {
  start_embedded_cluster(kVersion1);
  save_snapshots();
  restart_node(2, kVersion1);
  const Index snapshot_index = get_node(2).get_status().snapshot_index;
  save_snapshots();
  EXPECT_GT(get_node(2).get_status().snapshot_index, snapshot_index);
}

TEST_F(EmbeddedScenario, SnapshotRequestIsKeptWhileAnEarlierSnapshotAwaitsItsRecord) {
  start_embedded_cluster(kVersion1);
  RawClient client(get_cluster(), 1);
  send_payment(client, 800);
  ASSERT_EQ(client.receive_reply().header.status, Status::kOk);
  ASSERT_TRUE(send_request(RequestType::kCheckpoint, CheckpointRequest{1}).is_ok());
  ASSERT_TRUE(send_request(RequestType::kCheckpoint, CheckpointRequest{1}).is_ok());
  ASSERT_TRUE(send_request(RequestType::kCheckpoint, CheckpointRequest{0}).is_ok());
  get_cluster().advance_time(kSecond);
  for (const ReplicaId id : {1, 2, 3}) EXPECT_EQ(get_node(id).get_status().snapshot_count, 2);
}

TEST_F(EmbeddedScenario, NearlyFullLogPublishesNoDivergedSnapshot) {
  start_embedded_cluster(kVersion1, 3, /*segment_size_factor=*/4);
  // Otherwise the leader would refuse commands before the logs are full.
  for (const ReplicaId id : {1, 2, 3}) get_node(id).set_ring_size_factor(32);
  restart_nodes({1, 2, 3}, kVersion1);
  ASSERT_TRUE(transfer_leadership(1));
  restart_node(2, kUnversionedChange);
  // Without reports, no record confirms a result.
  get_cluster().get_network().set_frame_filter([](HostId source, HostId destination, Bytes frame) {
    return source > 3 || destination != 1 ||
           PeerMessageType{load_struct<FrameHeader>(frame).type} != PeerMessageType::kSettingsReport;
  });
  const Index snapshot_index = get_node(2).get_status().snapshot_index;
  pay_amount(800);
  while (get_node(1).get_status().snapshot_count < 2) pay_amount(0);
  EXPECT_EQ(get_node(2).get_status().snapshot_index, snapshot_index);
}

// Both builds have one code id, as after a change outside the code. See
// journal/bugs/state-machines/unconfirmed-snapshot.md.
TEST_F(EmbeddedScenario, KnownIssueSnapshotKeepsAChangeOutsideTheCode) {
  start_embedded_cluster({.snapshot_error = 1});
  save_snapshots();
  restart_node(1, kVersion1);
  ASSERT_TRUE(transfer_leadership(1));
  check_known_issue(read_total() == 800, "the original executable answers a query from the changed state");
}

TEST_F(VersionScenario, PartitionedObserverHoldsTheVersionBack) {
  start_cluster(kVersion1, {.replica_count = 3, .observer_count = 1});
  pay_amount(1);
  get_cluster().partition_nodes({4});
  restart_nodes({1, 2, 3}, kVersion2);
  pay_amount(1);
  get_node(4).allow_error_exit("has version 2");
  get_cluster().get_network().unblock_all_links();
  get_cluster().advance_time(5 * kSecond);
  EXPECT_TRUE(get_node(4).is_running()) << get_node(4).get_last_error();
  EXPECT_EQ(pay_amount(1).version, 1);
  restart_node(4, kVersion2);
  EXPECT_EQ(pay_amount(1).version, 2);
}

TEST_F(VersionScenario, StoppedObserverHoldsACapacityBackButNoParameter) {
  constexpr PaymentBuild kLarger{.settings = {.capacities = {5}, .parameters = {7}}};
  start_cluster(kVersion1, {.replica_count = 3, .observer_count = 1});
  pay_amount(1);
  get_node(4).crash_process();
  restart_nodes({1, 2, 3}, kLarger);
  EXPECT_EQ(get_settings(1), StateMachineSettings{.parameters = {7}});
  restart_node(4, kLarger);
  EXPECT_EQ(get_settings(1), kLarger.settings);
}

}  // namespace
}  // namespace flatlog
