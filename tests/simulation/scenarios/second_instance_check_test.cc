// State checks of a state machine without tables, whose second instance either saves or applies entries.
#include "backup/snapshot_request.h"
#include "simulation/scenarios/payment_scenario.h"
#include "stream/remote_log.h"
#include "support/known_issue.h"

namespace flatlog {
namespace {

struct PaddingBuild {
  std::byte value{};
  std::size_t save_count = 0;
  std::byte* queried_byte = nullptr;  // Of the instance that has answered the last query.
};

// Its state is padding that no result shows.
class PaddingStateMachine final : public StateMachine {
 public:
  explicit PaddingStateMachine(PaddingBuild& build) : build_(build), padding_(200'000, build.value) {}
  std::size_t apply_command(const CommandContext& /*context*/, Bytes /*command*/, ResultBuffer /*result*/) override {
    return 0;
  }
  [[nodiscard]] std::size_t execute_query(Bytes /*query*/, ResultBuffer result) const override {
    build_.queried_byte = padding_.data();
    result[0] = padding_[0];
    return 1;
  }
  void save_snapshot(SnapshotOutput& output) const override {
    ++build_.save_count;
    output.write_bytes(padding_);
  }
  void load_snapshot(SnapshotInput& input) override { input.read_bytes(padding_); }

 private:
  PaddingBuild& build_;
  mutable std::vector<std::byte> padding_;  // A test may change it, as a memory error does.
};

struct PaddingTypes {
  std::array<PaddingBuild, 3> builds;
  std::array<StateMachineType, 3> types;
};

// The types outlive the cluster.
class SecondInstanceCheckScenario : protected PaddingTypes, public PaymentScenario {
 protected:
  // A save takes 10 s, and the log needs none. Replica 1 leads.
  void start_with_values(const std::array<std::uint8_t, 3>& values) {
    ClusterOptions options{.replica_count = 3};
    options.config.snapshot_bytes_per_s = 20'000;
    options.config.segment_count = 200;
    start_cluster(kVersion1, options);
    allow_divergence();
    for (const ReplicaId id : {1, 2, 3}) {
      PaddingBuild& build = builds.at(id - 1) = {std::byte{values.at(id - 1)}};
      types.at(id - 1) = {.name = "payments", .create = [&build](const auto& /*options*/, auto& /*memory*/) {
                            return std::make_unique<PaddingStateMachine>(build);
                          }};
      get_node(id).crash_process();
      get_node(id).set_state_machine_type(types.at(id - 1));
      get_node(id).start_process();
      get_cluster().advance_time(kSecond);
    }
    ASSERT_TRUE(transfer_leadership(1));
  }

  Index commit_checkpoint(std::uint64_t saves_snapshot) {
    const Index index = send_request(RequestType::kCheckpoint, CheckpointRequest{saves_snapshot}).header.index;
    get_cluster().advance_time(100 * kMillisecond);
    return index;
  }

  // The first snapshot stays unconfirmed.
  void complete_first_save() {
    const Index index = commit_checkpoint(1);
    for (const ReplicaId id : {1, 2, 3})
      wait_until("a snapshot is published", [&] { return get_node(id).get_status().snapshot_index >= index; });
  }

  void begin_second_save() {
    complete_first_save();
    commit_checkpoint(1);
    for (const ReplicaId id : {1, 2, 3}) ASSERT_EQ(get_node(id).get_status().is_saving_snapshot, 1);
  }

  bool try_download_snapshot(ReplicaId id, bool is_backup) {
    return try_download_with_options(
        id, {.unavailable_timeout_ns = kSecond, .role = ReaderRole::kSubscriber, .is_backup = is_backup});
  }

  bool try_download_with_options(ReplicaId id, const EntryStreamOptions& options) {
    SimulatedCluster& cluster = get_cluster();
    RemoteLog log(cluster.get_config(), cluster.get_admin_network(), cluster.get_admin_clock(), /*random_seed=*/1);
    EntryStream stream = log.open_stream(options, id);
    const auto read_content = [](Term /*term*/, const SnapshotInfo& info, SnapshotInput& input) {
      std::vector<std::byte> content(info.size_bytes);
      input.read_bytes(content);
    };
    try {
      return stream.download_snapshot(read_content).has_value();
    } catch (const ClusterUnavailable&) {
      return false;
    }
  }
};

TEST_F(SecondInstanceCheckScenario, RestartComputesOnlyTheLastCheckpoint) {
  start_with_values({0, 0, 0});
  Index index = 0;
  for (int count = 0; count < 20; ++count) index = commit_checkpoint(0);
  get_cluster().advance_time(kSecond);
  get_node(2).crash_process();
  builds[1].save_count = 0;
  get_node(2).start_process();
  wait_until("the last checksum is computed", [&] { return get_node(2).get_status().state_checksum_index == index; });
  EXPECT_LE(builds[1].save_count, 2);  // The last entry is known to be committed only after the replay.
}

TEST_F(SecondInstanceCheckScenario, BackupDuringASaveGetsNoDivergedSnapshot) {
  start_with_values({0, 1, 0});
  begin_second_save();
  EXPECT_FALSE(try_download_snapshot(2, /*is_backup=*/true));
  EXPECT_TRUE(try_download_snapshot(3, /*is_backup=*/true));
}

TEST_F(SecondInstanceCheckScenario, BackupDuringASaveEndsOnceThatIsComplete) {
  start_with_values({0, 0, 0});
  begin_second_save();
  const Index commit_index = get_node(2).get_status().commit_index;
  EXPECT_TRUE(try_download_snapshot(2, /*is_backup=*/true));
  EXPECT_GT(get_node(2).get_status().state_checksum_index, commit_index);
}

TEST_F(SecondInstanceCheckScenario, OtherDownloadsDoNotWaitForASave) {
  start_with_values({0, 0, 0});
  begin_second_save();
  EXPECT_TRUE(try_download_snapshot(2, /*is_backup=*/false));
  EXPECT_EQ(get_node(2).get_status().is_saving_snapshot, 1);
}

TEST_F(SecondInstanceCheckScenario, BackupDoesNotShareTheTimeoutOfAnotherDownload) {
  start_with_values({0, 1, 0});
  begin_second_save();
  ASSERT_TRUE(try_download_snapshot(2, /*is_backup=*/false));
  EXPECT_FALSE(try_download_snapshot(2, /*is_backup=*/true));
  EXPECT_EQ(get_result_state(2), ResultState::kDiverged);
}

TEST_F(SecondInstanceCheckScenario, OtherDownloadDoesNotShareTheWaitOfABackup) {
  start_with_values({0, 0, 0});
  begin_second_save();
  bool has_backup = false;
  const Fiber backup(get_cluster().get_scheduler(), [&] { has_backup = try_download_snapshot(2, /*is_backup=*/true); });
  get_cluster().advance_time(100 * kMillisecond);
  EXPECT_TRUE(try_download_snapshot(2, /*is_backup=*/false));
  EXPECT_EQ(get_node(2).get_status().is_saving_snapshot, 1);
  wait_until("the backup ends", [&] { return has_backup; });
}

TEST_F(SecondInstanceCheckScenario, ArchiverDuringASaveGetsNoDivergedSnapshot) {
  start_with_values({0, 1, 0});
  begin_second_save();
  const EntryStreamOptions options = make_archive_snapshot_options(1, kMaxIndex, kSecond);
  EXPECT_FALSE(try_download_with_options(2, options));
  EXPECT_TRUE(try_download_with_options(3, options));
}

TEST_F(SecondInstanceCheckScenario, BackupWaitsForASaveThatBeginsBeforeItsCheck) {
  start_with_values({0, 1, 0});
  complete_first_save();
  SimulatedNetwork& network = get_cluster().get_network();
  network.set_frame_filter([](HostId /*source*/, HostId /*destination*/, Bytes frame) {
    return PeerMessageType{load_struct<FrameHeader>(frame).type} != PeerMessageType::kSettingsReport;
  });
  const Fiber save(get_cluster().get_scheduler(), [&] {
    get_cluster().advance_time(200 * kMillisecond);
    commit_checkpoint(1);
    network.set_frame_filter([](HostId /*source*/, HostId /*destination*/, Bytes /*frame*/) { return true; });
  });
  EXPECT_FALSE(try_download_snapshot(2, /*is_backup=*/true));
}

TEST_F(SecondInstanceCheckScenario, KnownIssueBackupDoesNotWaitForTheSavesOfAllOtherVoters) {
  start_with_values({0, 1, 0});
  begin_second_save();
  get_node(2).crash_process();
  get_cluster().get_config().snapshot_bytes_per_s = kGibibyte;
  get_node(2).start_process();
  get_cluster().advance_time(kSecond);
  check_known_issue(!try_download_snapshot(2, /*is_backup=*/true), "a backup gets a diverged snapshot");
}

TEST_F(SecondInstanceCheckScenario, KnownIssueSubscriberGetsADivergedSnapshotDuringASave) {
  start_with_values({0, 1, 0});
  begin_second_save();
  check_known_issue(!try_download_snapshot(2, /*is_backup=*/false), "a subscriber gets a diverged snapshot");
}

TEST_F(SecondInstanceCheckScenario, KnownIssueErrorInTheServingInstanceIsNotFound) {
  start_with_values({0, 0, 0});
  const auto query_value = [&] {
    RawClient client(get_cluster(), wait_for_leader());
    client.send_request(RequestType::kQuery, {});
    return client.receive_reply().payload.at(0);
  };
  ASSERT_EQ(query_value(), std::byte{0});
  *builds[0].queried_byte = std::byte{1};
  get_cluster().advance_time(70 * kSecond);
  ASSERT_NE(get_node(1).get_status().state_checksum_index, 0);
  check_known_issue(query_value() == std::byte{0}, "the leader answers a query wrongly after a state check");
}

TEST_F(SecondInstanceCheckScenario, DisputeIsInTheStatus) {
  start_with_values({0, 1, 2});
  EXPECT_EQ(get_node(1).get_details().is_state_disputed, 0);
  get_cluster().advance_time(70 * kSecond);
  for (const ReplicaId id : {1, 2, 3}) EXPECT_EQ(get_node(id).get_details().is_state_disputed, 1);
}

}  // namespace
}  // namespace flatlog
