#include "cli/status_health.h"

#include <gmock/gmock.h>

#include "cli/status_details_json.h"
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
           .status = {.settings = settings},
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

  std::vector<std::string> get_warnings(ReplicaId observer_id = 0) {
    Json report = {{"leader_id", 1}, {"observers", Json::array()}};
    for (const NodeStatus& node : nodes_) {
      Json& element = report[node.id == observer_id ? "observers" : "replicas"].emplace_back(
          make_details_json(node, &get_ledger_type()));
      element.update({{"id", node.id}, {"applied_index", 1}});
    }
    if (observer_id != 0) report["tables"]["max_sessions"] = report["tables"]["max_card_records"] = Json::object();
    add_health_json(report, kNowS);
    EXPECT_EQ(format_health(report).find("WARNING") == std::string::npos, report["warnings"].empty());
    return report["warnings"];
  }

 private:
  NodeStatuses nodes_;
};

TEST_F(StatusHealthTest, ValuesAtTheThresholdsAreHealthy) { EXPECT_THAT(get_warnings(), IsEmpty()); }

TEST_F(StatusHealthTest, ReplicasAndObserversOfRefusedVersionsAreNamed) {
  set_version_0_1(1);
  get_details(3).version = {"0.2.0"};
  EXPECT_THAT(get_warnings(3),
              testing::Contains(HasSubstr("refuse those before 0.3.0: 0.1 on node 1; 0.2.0 on node 3")));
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

TEST_F(StatusHealthTest, ArchiveWarnsOnlyIfEveryReplicaAgrees) {
  for (ReplicaId id = 1; id <= 3; ++id) {
    EXPECT_THAT(get_warnings(), IsEmpty());
    get_details(id).archive.report_age_ns = 31 * kSecond;
    get_details(id).archive.lag_segment_count = 6;
  }
  EXPECT_THAT(get_warnings(), ElementsAre(HasSubstr("for 31 s"), HasSubstr("75% of the log behind")));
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

TEST(StatusAdviceTest, WriterThatWaitsForLogSpaceIsNoStalledDisk) {
  for (const std::uint64_t free_bytes : {0, 4096}) {
    Json node = make_details_json({.id = 1}, &get_ledger_type());
    node.update({{"id", 1}, {"reachable", true}, {"disk_stalled", true}, {"log_free_bytes", free_bytes}});
    Json report = {{"replicas", Json::array({node})}, {"observers", Json::array()}};
    for (const bool has_leader : {false, true}) {
      if (has_leader) report.update({{"voters", {1}}, {"working_voters", Json::array()}});
      add_health_json(report, kNowS);
      EXPECT_THAT(report["warnings"].dump(), HasSubstr(free_bytes == 0 ? "full" : "stalled"));
    }
  }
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
