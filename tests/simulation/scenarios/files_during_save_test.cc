// Files that lose their paths or are corrupt while a slow save runs.
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

class FilesDuringSaveScenario : public Scenario {
 protected:
  // Returns after 1 s of a save that takes 10 s.
  void SetUp() override {
    ClusterOptions options{.replica_count = 1};
    options.config.snapshot_bytes_per_s = 16 * kKibibyte;
    options.config.state_machine_options = {{"capacity", 1}, {"snapshot_padding_bytes", 160 * kKibibyte}};
    start_cluster(options);
    ASSERT_TRUE(send_request(1, RequestType::kCheckpoint, view_bytes(CheckpointRequest{1})).is_ok());
    advance_time(kSecond);
    ASSERT_EQ(get_status(1).is_saving_snapshot, 1);
  }

  SimulatedDisk& get_disk() { return get_node(1).get_disk(); }
};

TEST_F(FilesDuringSaveScenario, DeletedSnapshotsAreCopiedBackAndTheSaveContinues) {
  const std::uint64_t snapshot_count = get_status(1).snapshot_count;
  for (const char* name : {"snapshot-0", "snapshot-1"}) get_disk().delete_file(name);
  advance_time(2 * kSecond);
  for (const char* name : {"snapshot-0", "snapshot-1"}) EXPECT_TRUE(get_disk().copy_image().contains(name));
  EXPECT_EQ(get_status(1).is_saving_snapshot, 1);
  commit_commands(1);
  advance_time(15 * kSecond);
  ASSERT_GT(get_status(1).snapshot_count, snapshot_count);
  const Index snapshot_index = get_status(1).snapshot_index;
  crash_nodes({1});
  start_nodes({1});
  converge_cluster();
  EXPECT_EQ(get_status(1).snapshot_index, snapshot_index);
}

TEST_F(FilesDuringSaveScenario, RenameIsReportedAndEndsWhenItIsUndone) {
  get_disk().rename_file("metadata", "metadata.old");
  advance_time(1200 * kMillisecond);
  EXPECT_EQ(get_node(1).get_details().has_deleted_file, 1);
  EXPECT_EQ(get_status(1).is_saving_snapshot, 1);
  get_disk().rename_file("metadata.old", "metadata");
  advance_time(1200 * kMillisecond);
  EXPECT_EQ(get_node(1).get_details().has_deleted_file, 0);
  commit_commands(1);
}

class AbandonedSaveScenario : public Scenario {};

TEST_F(AbandonedSaveScenario, RequestedSaveBeginsAgainIfTheDownloadThatEndedItFails) {
  ClusterOptions options{.replica_count = 3};
  options.config.snapshot_bytes_per_s = options.config.catch_up_bytes_per_s = 16 * kKibibyte;
  options.config.state_machine_options = {{"capacity", 1}, {"snapshot_padding_bytes", 160 * kKibibyte}};
  start_cluster(options);
  const Index index = send_request(1, RequestType::kCheckpoint, view_bytes(CheckpointRequest{1})).header.index;
  converge_cluster();
  set_partition({3});
  advance_time(3 * kSecond);  // The connections time out, so replica 3 gets no entries that make a save due.
  commit_commands(400, 1000);
  ASSERT_EQ(get_status(3).is_saving_snapshot, 1);
  get_node(3).get_disk().set_extra_latency(20 * kMillisecond);  // A node that fetches saves without pauses.
  heal_network();
  wait_until("a download ends the save", [&] { return get_status(3).is_saving_snapshot == 0; });
  ASSERT_LT(get_status(3).snapshot_index, index);
  set_partition({3});
  advance_time(30 * kSecond);
  EXPECT_GE(get_status(3).snapshot_index, index);
  heal_network();
  converge_cluster();
}

class CorruptSnapshotScenario : public Scenario {};

TEST_F(CorruptSnapshotScenario, SaveOfTheOnlyMemberKeepsTheLastIntactSnapshot) {
  ClusterOptions options{.replica_count = 1};
  options.config.snapshot_bytes_per_s = 16 * kKibibyte;
  options.config.state_machine_options = {{"capacity", 1}, {"snapshot_padding_bytes", 160 * kKibibyte}};
  start_cluster(options);
  const auto run_save = [&](Nanoseconds duration_ns) {
    commit_commands(1);
    EXPECT_TRUE(send_request(1, RequestType::kCheckpoint, view_bytes(CheckpointRequest{1})).is_ok());
    advance_time(duration_ns);
    return get_status(1).snapshot_index;
  };
  const Index intact_index = run_save(15 * kSecond);
  ASSERT_GT(intact_index, 0);
  SimulatedDisk& disk = get_node(1).get_disk();
  const char* corrupt_name = disk.copy_image().at("snapshot-0").empty() ? "snapshot-0" : "snapshot-1";
  ASSERT_GT(run_save(15 * kSecond), intact_index);
  disk.flip_bit(corrupt_name, kDiskBufferAlignment);
  run_save(kSecond);
  ASSERT_EQ(get_status(1).is_saving_snapshot, 1);
  crash_nodes({1});
  start_nodes({1});
  converge_cluster();
  EXPECT_EQ(get_status(1).snapshot_index, intact_index);
}

}  // namespace
}  // namespace flatlog
