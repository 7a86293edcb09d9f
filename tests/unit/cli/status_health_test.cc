#include "cli/status_health.h"

#include <gmock/gmock.h>

#include "flatlog/ledger.h"
#include "protocol/type_names.h"

namespace flatlog {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::int64_t kNowS = 1'800'000'000;
constexpr std::int64_t kDayS = 86'400;

class StatusHealthTest : public testing::Test {
 protected:
  StatusHealthTest() {
    const ClusterSettings settings{.max_sessions = 8, .max_window_slots = 64};
    for (ReplicaId id = 1; id <= 3; ++id) {
      nodes_.push_back(
          {.id = id,
           .reachability = Reachability::kAnswered,
           .status = {.id = id,
                      .leader_id = 1,
                      .recovery_state = RecoveryState::kVerified,
                      .is_serving = id == 1,
                      .settings = settings},
           .details = StatusDetails{.version = {"0.3.0"},
                                    .local_settings = settings,
                                    .host = {.snapshot_disk = {3 * kGibibyte, 9 * kGibibyte},
                                             .certificates = {kNowS + 31 * kDayS, kNowS + 31 * kDayS}},
                                    .snapshot_size_bytes = kGibibyte,
                                    .archive = {.next_index = 9, .lag_segment_count = 4, .segment_count = 8}}});
    }
  }

  StatusDetails& get_details(ReplicaId id) {
    std::optional<StatusDetails>& details = nodes_.at(id - 1).details;
    return details ? *details : details.emplace();
  }

  void set_unreachable(ReplicaId id) { nodes_.at(id - 1) = {.id = id}; }
  void set_version_0_1(ReplicaId id) { nodes_.at(id - 1) = {.id = id, .is_version_0_1 = true}; }

  ReplicaStatus& get_status(ReplicaId id) { return nodes_.at(id - 1).status; }

  // Makes the first `count` nodes working voters in the status of the leader, node 1.
  void set_voter_count(ReplicaId count) {
    ReplicaStatus& leader = get_status(1);
    leader.membership.member_count = count;
    for (ReplicaId id = 1; id <= count; ++id) {
      leader.membership.members[id - 1] = {.id = id, .is_voter = 1};
      leader.peers[id - 1] = {.id = id, .recovery_state = RecoveryState::kVerified, .is_answering = 1};
    }
  }

  void delete_file(ReplicaId id) {
    get_details(id).has_deleted_file = 1;
    get_status(1).peers[id - 1].flags = PeerStatus::kImpairedFlag;
  }

  std::vector<std::string> get_warnings(ReplicaId observer_id = 0) {
    Config config;
    config.nodes.push_back({.id = observer_id, .is_observer = true});
    const ClusterView view(config, nodes_, &get_ledger_type());
    const ClusterHealth health = assess_health(view, kNowS);
    EXPECT_EQ(format_health(view, health).find("WARNING") == std::string::npos, health.warnings.empty());
    EXPECT_EQ(make_health_json(health)["warnings"], Json(health.warnings));
    return health.warnings;
  }

 private:
  NodeStatuses nodes_;
};

TEST_F(StatusHealthTest, ValuesAtTheThresholdsAreHealthy) { EXPECT_THAT(get_warnings(), IsEmpty()); }

TEST_F(StatusHealthTest, DisputedStateIsAWarning) {
  get_details(1).is_state_disputed = get_details(3).is_state_disputed = 1;
  EXPECT_THAT(get_warnings(), ElementsAre(HasSubstr("backups and rebuilds are refused on nodes 1, 3")));
}

TEST_F(StatusHealthTest, ReplicasAndObserversOfRefusedVersionsAreNamed) {
  set_version_0_1(1);
  get_details(3).version = {"0.2.0"};
  EXPECT_THAT(get_warnings(3),
              testing::Contains(HasSubstr("refuse those before 0.3.0: 0.1 on node 1; 0.2.0 on node 3")));
}

TEST_F(StatusHealthTest, RemovedReplicaThatStillRunsCausesNoWarning) {
  set_voter_count(1);
  get_status(1).membership.highest_used_id = 3;
  get_details(3).version = {"0.4.0"};
  get_details(3).local_settings.max_sessions = 4;
  EXPECT_THAT(get_warnings(), IsEmpty());
}

TEST_F(StatusHealthTest, UnreachableObserverIsNamedOnlyWhileAnIncreaseIsPending) {
  set_unreachable(3);
  EXPECT_THAT(get_warnings(3), IsEmpty());
  get_details(1).local_settings.max_sessions = 16;
  EXPECT_THAT(get_warnings(3), testing::Contains(HasSubstr("observer 3 does not answer")));
}

TEST_F(StatusHealthTest, OnlyRecentDeclinesForSpaceWarn) {
  ResultCounts& counts = get_details(2).result_counts;
  counts[static_cast<std::size_t>(ledger::ResultCode::kInsufficientFunds)] = {5, 0};
  counts[static_cast<std::size_t>(ledger::ResultCode::kAccountsFull)] = {5, 601 * kSecond};
  counts[static_cast<std::size_t>(ledger::ResultCode::kHoldsFull)] = {5, 7 * kSecond};
  EXPECT_THAT(get_warnings(), ElementsAre(HasSubstr("holds_full, the last one 7 s ago")));
}

TEST_F(StatusHealthTest, SettingWarnsIfFilesDifferOrItIsNotInForce) {
  get_details(3).node_settings.session_timeout_ns = kSecond;
  for (ReplicaId id = 1; id <= 3; ++id) get_details(id).local_settings.max_sessions = 16;
  EXPECT_THAT(get_warnings(),
              ElementsAre(HasSubstr("max_sessions=8 is in force, but the files have 16 on nodes 1, 2, 3"),
                          HasSubstr("0 on nodes 1, 2; 1000 on node 3")));
}

TEST_F(StatusHealthTest, SettingThatTheVersionOfANodeLacksDoesNotWarn) {
  StateMachineType previous_type = get_ledger_type();
  previous_type.capacity_names[5] = previous_type.parameter_names[2] = "";
  get_details(3).names = encode_names(previous_type);
  for (ReplicaId id = 1; id <= 2; ++id) {
    get_details(id).names = encode_names(get_ledger_type());
    get_details(id).local_settings.state_machine.capacities[5] = 128;
    get_details(id).local_settings.state_machine.parameters[2] = 600;
  }
  EXPECT_THAT(get_warnings(), IsEmpty());
  EXPECT_THAT(get_warnings(3), IsEmpty());
  get_details(3).names = encode_names(get_ledger_type());
  EXPECT_THAT(get_warnings(), ElementsAre(HasSubstr("max_card_records=0"), HasSubstr("id_retention_s=0")));
}

TEST_F(StatusHealthTest, CardTableWarnsAbove80Percent) {
  for (ReplicaId id = 1; id <= 3; ++id) {
    get_details(id).names = encode_names(get_ledger_type());
    get_details(id).local_settings.state_machine.capacities[5] = 1000;
    get_status(id).settings.state_machine.capacities[5] = 1000;
    get_status(id).state_machine_occupancy[5] = 800;
  }
  EXPECT_THAT(get_warnings(), IsEmpty());
  get_status(1).state_machine_occupancy[5] = 801;
  EXPECT_THAT(get_warnings(), ElementsAre(HasSubstr("801 of max_card_records=1000")));
}

TEST_F(StatusHealthTest, ArchiveWarnsOnlyIfEveryReplicaAgrees) {
  for (ReplicaId id = 1; id <= 3; ++id) {
    EXPECT_THAT(get_warnings(), IsEmpty());
    get_details(id).archive.report_age_ns = 31 * kSecond;
    get_details(id).archive.lag_segment_count = 6;
  }
  EXPECT_THAT(get_warnings(), ElementsAre(HasSubstr("for 31 s"), HasSubstr("75% of the log behind")));
}

TEST_F(StatusHealthTest, RestartedReplicaDoesNotHideAStoppedArchiver) {
  get_details(1).archive.report_age_ns = 31 * kSecond;
  get_details(2).archive.report_age_ns = 40 * kSecond;
  get_details(3).lacks_archive_report_time = 1;
  EXPECT_THAT(get_warnings(), ElementsAre(HasSubstr("for 31 s")));
  get_details(1).lacks_archive_report_time = get_details(2).lacks_archive_report_time = 1;
  EXPECT_THAT(get_warnings(), ElementsAre(HasSubstr("for 40 s")));
}

TEST_F(StatusHealthTest, ObserverThatKeepsTheExtraCapacityAtZeroIsNamed) {
  for (ReplicaId id = 1; id <= 2; ++id) get_details(id).local_settings.state_machine.parameters.back() = 1000;
  EXPECT_THAT(get_warnings(3), ElementsAre(HasSubstr("max_packed_holds=0 is in force"),
                                           HasSubstr("observer 3 has a lower max_packed_holds")));
}

TEST_F(StatusHealthTest, ReplicaWithoutALagDoesNotHideThatOfTheOthers) {
  get_details(1).archive = get_details(3).archive = {.next_index = 2};
  get_details(2).archive.lag_segment_count = 6;
  EXPECT_THAT(get_warnings(), ElementsAre(HasSubstr("75% of the log behind")));
  get_details(2).archive = {.next_index = 2};
  EXPECT_THAT(get_warnings(), IsEmpty());
}

TEST_F(StatusHealthTest, CertificatesWarnOnceEach) {
  for (ReplicaId id = 1; id <= 3; ++id) get_details(id).host.certificates.authority_expiry_s = kNowS + 29 * kDayS;
  get_details(2).host.certificates.node_expiry_s = kNowS - 1;
  EXPECT_THAT(get_warnings(), ElementsAre(HasSubstr("certificate node-2 expired on 2027-01-15 07:59 UTC"),
                                          HasSubstr("certificate ca expires")));
}

TEST_F(StatusHealthTest, DiskNeedsRoomForAnotherSnapshot) {
  get_details(2).snapshot_size_bytes = 5 * kGibibyte / 2;
  EXPECT_THAT(get_warnings(), ElementsAre(HasSubstr("node 2 has 3.0 GiB free for snapshots, which have 2.5 GiB")));
}

TEST_F(StatusHealthTest, WriterThatWaitsForLogSpaceIsNoStalledDisk) {
  set_voter_count(1);
  get_status(1).peers[0].flags = PeerStatus::kDiskStalledFlag | PeerStatus::kImpairedFlag;
  for (const std::uint64_t free_bytes : {0, 4096}) {
    get_status(1).log_free_bytes = free_bytes;
    for (const bool has_leader : {false, true}) {
      get_status(1).is_serving = has_leader ? 1 : 0;
      EXPECT_THAT(get_warnings(), ElementsAre(HasSubstr(free_bytes == 0 ? "full" : "stalled")));
    }
  }
}

TEST_F(StatusHealthTest, VoterWithADeletedFileIsRestartedOnlyIfTheOthersCanRebuildIt) {
  const auto has_advice = [](const char* text) { return testing::Contains(HasSubstr(text)); };
  set_voter_count(3);
  delete_file(2);
  EXPECT_THAT(get_warnings(), has_advice("restart one such node at a time"));
  delete_file(3);
  EXPECT_THAT(get_warnings(), has_advice("restart one such node at a time"));
  get_status(3).leader_id = 0;
  EXPECT_THAT(get_warnings(), has_advice("voter 3 has a deleted file and is cut off"));
  EXPECT_THAT(get_warnings(), has_advice("restart no such voter until"));
  set_voter_count(2);
  delete_file(2);
  EXPECT_THAT(get_warnings(), has_advice("no majority could rebuild it"));
  get_status(1).is_serving = 0;
  EXPECT_THAT(get_warnings(), has_advice("restart no such voter until"));
}

TEST_F(StatusHealthTest, ObserverWithALowerLimitIsNamed) {
  get_details(3).local_settings.max_sessions = 4;
  get_details(2).max_state_machine_version = 1;
  EXPECT_THAT(get_warnings(3), ElementsAre(HasSubstr("lower max_sessions"), HasSubstr("lower max_version")));
}

TEST(StatusDetailsTest, ShorterAndLongerPayloadsAreDecoded) {
  const std::array<StatusDetails, 2> details = {{{.version = {"0.2.0"}, .snapshot_size_bytes = 7}}};
  EXPECT_EQ(decode_status_details(view_bytes(details)).snapshot_size_bytes, 7);
  const StatusDetails shorter = decode_status_details(view_bytes(details).first(16));
  EXPECT_EQ(shorter.get_version(), "0.2.0");
  EXPECT_EQ(shorter.snapshot_size_bytes, 0);
}

TEST_F(StatusHealthTest, ObserverAboveItsSourceAgeLimitIsReported) {
  get_details(3).source_age_ns = get_details(3).max_source_age_ns = 10 * kSecond;
  EXPECT_THAT(get_warnings(3), IsEmpty());
  get_details(3).source_age_ns = 12 * kSecond;
  EXPECT_THAT(get_warnings(3), ElementsAre(HasSubstr("observer 3 has not been current for 12.0 s")));
}

TEST_F(StatusHealthTest, DeclinesThatOnlyAnObserverHasJustCountedAreNotReported) {
  get_details(3).result_counts[static_cast<std::size_t>(ledger::ResultCode::kAccountsFull)].count = 90;
  EXPECT_THAT(get_warnings(), ElementsAre(HasSubstr("accounts_full")));
  EXPECT_THAT(get_warnings(3), IsEmpty());
}

}  // namespace
}  // namespace flatlog
