// Saves of the serving instance. Each node's SecondInstance checks the content of every snapshot and state checksum.
#include "simulation/raw_client.h"
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kForever = 1000 * kSecond;

class SingleInstanceScenario : public Scenario {
 protected:
  // A save takes 2 s, and the log needs none.
  static ClusterOptions get_slow_save_options() {
    ClusterOptions options{.replica_count = 3, .observer_count = 1};
    options.config.state_machine_options = {{"snapshot_padding_bytes", 200'000}};
    options.config.snapshot_bytes_per_s = 100'000;
    options.config.segment_count = 200;
    return options;
  }

  Index commit_checkpoint(std::uint64_t saves_snapshot) {
    const NodeReply reply = send_request(1, RequestType::kCheckpoint, view_bytes(CheckpointRequest{saves_snapshot}));
    EXPECT_TRUE(reply.is_ok());
    return reply.header.index;
  }

  void wait_for_snapshot(ReplicaId id, Index index) {
    wait_until("a snapshot is published", [&] { return get_status(id).snapshot_index >= index; });
  }
  void wait_for_checksum(ReplicaId id, Index index) {
    wait_until("a state checksum is computed", [&] { return get_status(id).state_checksum_index == index; });
  }
};

TEST_F(SingleInstanceScenario, ChecksumDuringASaveDelaysNeitherAndBothHaveTheirOwnIndex) {
  start_cluster(get_slow_save_options());
  const Index snapshot_index = commit_checkpoint(1);
  commit_commands(50);
  const Index checksum_index = commit_checkpoint(0);
  commit_commands(50);
  for (const ReplicaId id : {1, 2, 3, 4}) {
    wait_for_checksum(id, checksum_index);
    EXPECT_EQ(get_status(id).state_checksum, get_status(1).state_checksum);
    EXPECT_EQ(get_status(id).is_saving_snapshot, 1);
  }
  for (const ReplicaId id : {1, 2, 3, 4}) {
    wait_for_snapshot(id, snapshot_index);
    EXPECT_EQ(get_status(id).snapshot_index, snapshot_index);
  }
  crash_nodes({1, 2, 3, 4});
  start_nodes({1, 2, 3, 4});
  converge_cluster();
}

TEST_F(SingleInstanceScenario, RequestDuringASaveGetsALaterSnapshot) {
  start_cluster(get_slow_save_options());
  commit_checkpoint(1);
  commit_commands(20);
  wait_for_snapshot(2, commit_checkpoint(1));
  EXPECT_EQ(get_status(2).snapshot_count, 2);
}

TEST_F(SingleInstanceScenario, SaveStopsPausingBeforeItsImagesReachTheLimit) {
  ClusterOptions options = get_slow_save_options();
  options.config.snapshot_bytes_per_s = 1000;
  // Without a faster save, each of the 49 blocks would get a chunk of 512 bytes.
  options.node.before_image_limits = {.queue_bytes = 64 * kKibibyte, .heap_bytes = 16 * kKibibyte};
  start_cluster(options);
  commit_checkpoint(1);
  for (int count = 0; count < 200; ++count) {
    commit_commands(1);
    advance_time(10 * kMillisecond);
  }
  EXPECT_GT(get_node(2).get_details().snapshot_written_bytes, 100'000);
  EXPECT_EQ(get_node(2).get_details().aborted_snapshot_count, 0);
}

TEST_F(SingleInstanceScenario, SaveDoesNotPauseAtAHighRate) {
  ClusterOptions options = get_slow_save_options();
  options.config.snapshot_bytes_per_s = 1000;
  options.config.high_rate_entries_per_s = 100;
  start_cluster(options);
  const Index index = commit_checkpoint(1);
  for (int count = 0; count < 200; ++count) {
    commit_commands(1);
    advance_time(2 * kMillisecond);
  }
  EXPECT_EQ(get_status(2).snapshot_index, index);
}

TEST_F(SingleInstanceScenario, StalledExecutorsStopNeitherCommandsNorSaves) {
  ClusterOptions options{.replica_count = 3};
  options.config.high_rate_entries_per_s = 0;
  options.node.executor_use = ExecutorUse::kInAnyRole;
  start_cluster(options);
  for (const ReplicaId id : {1, 2, 3}) get_node(id).pause_agent(&ReplicaAgents::executor, kForever);
  commit_commands(200);
  const Index index = commit_checkpoint(1);
  commit_commands(200);
  for (const ReplicaId id : {1, 2, 3}) wait_for_snapshot(id, index);
  converge_cluster();
  EXPECT_TRUE(get_node(1).is_leader());
}

TEST_F(SingleInstanceScenario, FullQueueAbortsSaveAndChecksumButNoCommand) {
  ClusterOptions options = get_slow_save_options();
  options.node.before_image_limits = {.queue_bytes = 2 * kKibibyte, .heap_bytes = kMebibyte};
  start_cluster(options);
  get_node(1).pause_task("image-collector", kForever);
  const Index index = commit_checkpoint(1);
  wait_until("the save begins", [&] { return get_node(1).get_details().snapshot_written_bytes > 0; });
  get_node(1).pause_task("snapshotter", kForever);
  commit_commands(200);
  get_node(1).pause_task("snapshotter", 0);
  get_node(1).pause_task("image-collector", 0);
  wait_for_snapshot(1, index + 200);
  EXPECT_EQ(get_node(1).get_details().aborted_snapshot_count, 1);
  EXPECT_EQ(get_node(1).get_details().skipped_checkpoint_index, index);
  wait_for_checksum(1, commit_checkpoint(0));
}

TEST_F(SingleInstanceScenario, ReplayedCheckpointIsReportedAsSkipped) {
  start_cluster({.replica_count = 3});
  const Index index = commit_checkpoint(0);
  converge_cluster();
  crash_nodes({3});
  start_nodes({3});
  converge_cluster();
  EXPECT_EQ(get_node(3).get_details().skipped_checkpoint_index, index);
}

TEST_F(SingleInstanceScenario, InstallWaitsForTheScanOfAChecksum) {
  ClusterOptions options{.replica_count = 3};
  options.config.state_machine_options = {{"snapshot_padding_bytes", 400'000}};
  options.config.segment_count = 12;
  start_cluster(options);
  get_node(3).pause_task("image-collector", kForever);
  const Index index = commit_checkpoint(0);
  converge_cluster();
  get_node(3).pause_task("image-collector", 0);
  advance_time(2 * kMillisecond);
  get_node(3).pause_task("image-collector", kForever);
  set_partition({3});
  for (int count = 0; count < 60; ++count) {
    commit_commands(10, 1000);
    advance_time(50 * kMillisecond);
  }
  heal_network();
  wait_for_snapshot(3, index + 1);
  advance_time(kSecond);
  EXPECT_LT(get_status(3).applied_index, get_status(3).snapshot_index);
  get_node(3).pause_task("image-collector", 0);
  converge_cluster();
  EXPECT_EQ(get_node(3).get_details().skipped_checkpoint_index, index);
}

TEST_F(SingleInstanceScenario, SnapshotIsPublishedOnlyAfterAMajorityHasConfirmedItsResults) {
  start_cluster(get_slow_save_options());
  converge_cluster();
  get_node(3).crash_process();
  commit_commands(2);
  const Index index = commit_checkpoint(1);
  get_node(2).crash_process();
  advance_time(5 * kSecond);
  EXPECT_EQ(get_status(1).is_saving_snapshot, 1);
  EXPECT_EQ(get_status(1).snapshot_index, 0);
  start_nodes({2});
  wait_for_snapshot(1, index);
  EXPECT_GE(get_node(1).get_details().confirmed_result_index, index - 1);
}

TEST_F(SingleInstanceScenario, SnapshotBoundsTheReplayAfterAQuarterOfTheLogUnlessItIsLargerThanTheEntries) {
  for (const std::uint64_t padding_bytes : {0, 200'000}) {
    ClusterOptions options = get_slow_save_options();
    options.config.state_machine_options = {{"snapshot_padding_bytes", padding_bytes}};
    options.config.max_replay_entries = 100;
    options.config.segment_count = 20;
    start_cluster(options);
    wait_for_snapshot(2, commit_checkpoint(1));
    commit_commands(110);
    advance_time(5 * kSecond);
    EXPECT_EQ(get_status(2).snapshot_count, 1);
    const std::uint64_t capacity_bytes = options.config.segment_count * options.config.segment_size_bytes;
    while (get_status(2).log_free_bytes >= capacity_bytes * 3 / 4) commit_commands(5, 400);
    advance_time(5 * kSecond);
    EXPECT_EQ(get_status(2).snapshot_count, padding_bytes == 0 ? 2 : 1);
  }
}

TEST_F(SingleInstanceScenario, RebuildDownloadsWhileItCreatesItsLog) {
  ClusterOptions options = get_slow_save_options();
  options.config.catch_up_bytes_per_s = 2 * kMebibyte;  // The log takes 3 s.
  start_cluster(options);
  commit_commands(100, 1000);  // More than the leader sends to a follower that is behind.
  const Index index = commit_checkpoint(1);
  for (const ReplicaId id : {1, 2, 3}) wait_for_snapshot(id, index);
  reboot_with_disk(3, {});
  wait_until("the download is stored", [&] {
    advance_time(100 * kMillisecond);
    return get_node(3).get_disk().copy_image()["snapshot-0"].size() > 200'000;
  });
  EXPECT_EQ(get_node(3).get_details().is_read_only, 1);
  converge_cluster();
  EXPECT_EQ(get_status(3).snapshot_index, index);
}

TEST_F(SingleInstanceScenario, RebuildUndoesTheLoadOfACorruptDownload) {
  ClusterOptions options = get_slow_save_options();
  options.config.catch_up_bytes_per_s = 2 * kMebibyte;  // The download waits for the log.
  start_cluster(options);
  commit_commands(100, 1000);
  const Index index = commit_checkpoint(1);
  for (const ReplicaId id : {1, 2, 3}) wait_for_snapshot(id, index);
  reboot_with_disk(3, {});
  const auto read_download = [&] { return get_node(3).get_disk().copy_image()["snapshot-0"]; };
  wait_until("the download is stored", [&] {
    advance_time(100 * kMillisecond);
    return read_download().size() > 200'000;
  });
  advance_time(200 * kMillisecond);
  ASSERT_EQ(get_status(3).snapshot_index, 0);
  std::vector<std::byte> content = read_download();
  content.at(150'000) ^= std::byte{1};
  get_node(3).get_disk().overwrite_file("snapshot-0", content);
  const std::uint64_t start_count = get_node(3).get_start_count();
  converge_cluster();
  EXPECT_EQ(get_node(3).get_start_count(), start_count);
  const Index checksum_index = commit_checkpoint(0);
  for (const ReplicaId id : {1, 3}) wait_for_checksum(id, checksum_index);
  EXPECT_EQ(get_status(3).state_checksum, get_status(1).state_checksum);
}

// Its log is full, and it has applied later entries from the ring.
TEST_F(SingleInstanceScenario, SnapshotAheadOfAFullLogFreesItAndSurvivesACrash) {
  for (const bool crashes : {false, true}) {
    start_cluster({.replica_count = 3});
    get_node(3).pause_task("snapshotter", kForever);
    for (int count = 0; count < 400 && get_status(3).applied_index < get_status(3).durable_index + 5; ++count) {
      commit_commands(1, 1000);
    }
    advance_time(kSecond);
    const Index durable_index = get_status(3).durable_index;
    ASSERT_GT(get_status(3).applied_index, durable_index);
    get_node(3).pause_task("snapshotter", 0);
    wait_for_snapshot(3, durable_index + 1);
    if (crashes) {
      crash_nodes({3});
      start_nodes({3});
    }
    converge_cluster();
  }
}

}  // namespace
}  // namespace flatlog
