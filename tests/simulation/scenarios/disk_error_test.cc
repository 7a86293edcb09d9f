// Read errors and full snapshot volumes. The exit of a replica is a violation.
#include "simulation/raw_client.h"
#include "simulation/scenarios/scenario.h"
#include "storage/disk_format.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kForever = 1000 * kSecond;
const ReplicaIds kAllIds = {1, 2, 3};

class DiskErrorScenario : public Scenario {
 protected:
  // Makes every block of the files whose names start with `prefix` unreadable.
  void fail_reads(ReplicaId id, std::string_view prefix) {
    SimulatedDisk& disk = get_node(id).get_disk();
    for (const auto& [name, content] : disk.copy_image()) {
      if (!name.starts_with(prefix)) continue;
      for (std::size_t offset = 0; offset < content.size(); offset += disk.get_block_size_bytes()) {
        disk.fail_block_reads(name, offset);
      }
    }
  }

  void set_snapshot_volumes_full(const ReplicaIds& ids, bool is_full) {
    for (const ReplicaId id : ids) get_node(id).get_disk().set_snapshot_volume_full(is_full);
  }

  // Returns the first reply that is not ok.
  ReplyHeader fill_log(ReplicaId leader_id) {
    RawClient client(get_cluster(), leader_id);
    const SessionId session_id = client.register_session();
    ReplyHeader reply{.status = Status::kOk};
    for (Sequence sequence = 1; sequence <= 400 && reply.status == Status::kOk; ++sequence) {
      reply = client.execute_command(session_id, sequence, get_history().create_command(1000), sequence);
    }
    return reply;
  }
};

TEST_F(DiskErrorScenario, UnreadableFilesAreRebuiltAtStart) {
  start_cluster({.replica_count = 3});
  for (const char* prefix : {"segment-", "snapshot-", "metadata", ""}) {
    commit_commands(200, 1000);
    converge_cluster();
    power_off_nodes({3});
    fail_reads(3, prefix);
    start_nodes({3});
    wait_until("replica 3 is damaged", [&] { return get_status(3).recovery_state == RecoveryState::kDamaged; });
    converge_cluster();
  }
  crash_nodes(kAllIds);
  start_nodes({2, 3});
  commit_commands(1);
}

TEST_F(DiskErrorScenario, RunningReplicaTakesUnreadableEntriesFromOthers) {
  ClusterOptions options{.replica_count = 3, .node = {.forces_second_instance = true}};
  options.config.segment_count = 24;
  start_cluster(options);
  get_node(3).pause_task("snapshotter", kForever);
  commit_commands(100, 1000);  // More than the ring holds.
  const Index index = get_status(1).commit_index;
  fail_reads(3, "segment-");
  get_node(3).pause_task("snapshotter", 0);
  wait_until("a snapshot covers the unreadable entries", [&] { return get_status(3).snapshot_index >= index; });
  converge_cluster();
  EXPECT_EQ(get_node(3).get_start_count(), 1);
}

// Without a second instance, only the scrub reads the log.
TEST_F(DiskErrorScenario, RunningReplicaWithOneInstanceReplacesUnreadableEntriesByASnapshot) {
  ClusterOptions options{.replica_count = 3};
  options.config.segment_count = 24;
  options.config.scrub_bytes_per_s = 64 * kKibibyte;
  start_cluster(options);
  commit_commands(100, 1000);  // More than the ring holds.
  converge_cluster();
  const Index index = get_status(3).durable_index;
  advance_time(5 * kSecond);
  ASSERT_LT(get_status(3).snapshot_index, index);
  fail_reads(3, "segment-");
  wait_until("a snapshot covers the unreadable entries", [&] { return get_status(3).snapshot_index >= index; });
  converge_cluster();
  EXPECT_EQ(get_node(3).get_start_count(), 1);
}

TEST_F(DiskErrorScenario, ScrubRepairsAllReplicasBeforeTheyRestart) {
  ClusterOptions options{.replica_count = 3};
  options.config.scrub_bytes_per_s = 64 * kKibibyte;
  start_cluster(options);
  commit_commands(200, 1000);
  converge_cluster();
  advance_time(kSecond);
  // In the first chunk, because the periodic check reads the header.
  for (const ReplicaId id : kAllIds) {
    for (const char* name : {"snapshot-0", "snapshot-1"}) get_node(id).get_disk().flip_bit(name, kDiskBufferAlignment);
  }
  advance_time(5 * kSecond);
  crash_nodes(kAllIds);
  start_nodes(kAllIds);
  commit_commands(1);
  converge_cluster();
}

TEST_F(DiskErrorScenario, UnreadableSnapshotsAreSavedAgainForAReplicaThatNeedsOne) {
  start_cluster({.replica_count = 3});
  crash_nodes({3});
  commit_commands(200, 1000);
  advance_time(kSecond);
  for (const ReplicaId id : {1, 2}) fail_reads(id, "snapshot-");
  start_nodes({3});
  wait_until("replica 3 installs a snapshot", [&] { return get_status(3).snapshot_index > 0; });
  converge_cluster();
}

TEST_F(DiskErrorScenario, LogsThatFillTogetherCauseNoTransfer) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    start_cluster({.seed = seed, .replica_count = 3});
    set_snapshot_volumes_full(kAllIds, true);
    EXPECT_EQ(fill_log(1).reason, Reason::kLogFull) << "seed=" << seed;
  }
}

TEST_F(DiskErrorScenario, FullSnapshotVolumesCauseBusyRepliesAndNoExit) {
  start_cluster({.replica_count = 3});
  set_snapshot_volumes_full(kAllIds, true);
  const ReplyHeader reply = fill_log(1);
  EXPECT_EQ(reply.status, Status::kBusy);
  EXPECT_EQ(reply.reason, Reason::kLogFull);
  EXPECT_GT(get_history().get_applied_commands().size(), 50);

  crash_nodes(kAllIds);
  start_nodes(kAllIds);
  wait_for_leader();
  advance_time(3 * kSecond);
  set_snapshot_volumes_full(kAllIds, false);
  wait_until("all replicas save a snapshot", [&] {
    return std::ranges::all_of(kAllIds, [&](ReplicaId id) { return get_status(id).snapshot_index > 0; });
  });
  advance_time(100 * kMillisecond);
  converge_cluster();
}

TEST_F(DiskErrorScenario, RequestedSnapshotIsRetriedAfterAFullVolume) {
  start_cluster({.replica_count = 3});
  set_snapshot_volumes_full({3}, true);
  const Index index =
      send_request(1, RequestType::kCheckpoint, view_bytes(CheckpointRequest{.saves_snapshot = 1})).header.index;
  advance_time(3 * kSecond);
  ASSERT_LT(get_status(3).snapshot_index, index);
  set_snapshot_volumes_full({3}, false);
  advance_time(3 * kSecond);
  EXPECT_GE(get_status(3).snapshot_index, index);
  commit_commands(1);
  advance_time(3 * kSecond);
  EXPECT_EQ(get_status(3).snapshot_count, 1);
}

TEST_F(DiskErrorScenario, SnapshotThatCannotBeReadBackIsRetriedWithABackoff) {
  start_cluster({.replica_count = 3});
  SimulatedDisk& disk = get_node(3).get_disk();
  // The last write of a save precedes its sync, so the block stays unreadable.
  disk.set_operation_hook([&] { disk.fail_block_reads("snapshot-0", kDiskBufferAlignment); });
  const Index index =
      send_request(1, RequestType::kCheckpoint, view_bytes(CheckpointRequest{.saves_snapshot = 1})).header.index;
  advance_time(3 * kSecond);
  ASSERT_LT(get_status(3).snapshot_index, index);
  const std::uint64_t bytes_per_save = get_node(1).get_details().snapshot_written_bytes;
  EXPECT_LE(get_node(3).get_details().snapshot_written_bytes, 5 * bytes_per_save);
  disk.set_operation_hook({});
  advance_time(3 * kSecond);
  EXPECT_GE(get_status(3).snapshot_index, index);
}

TEST_F(DiskErrorScenario, QueryAfterADeadlineNeedsALaterEntry) {
  ClusterOptions options{.replica_count = 3};
  options.config.state_machine_options["timer_interval_ns"] = 50 * kMillisecond;
  start_cluster(options);
  RawClient client(get_cluster(), 1);
  stall_disks(kAllIds, 80 * kMillisecond);
  advance_time(55 * kMillisecond);
  client.send_request(RequestType::kQuery, {});
  EXPECT_FALSE(client.try_receive_reply(10 * kMillisecond));
  EXPECT_EQ(client.receive_reply().header.status, Status::kOk);

  set_snapshot_volumes_full(kAllIds, true);
  ASSERT_EQ(fill_log(1).reason, Reason::kLogFull);
  advance_time(10 * kSecond);
  RawClient leader_client(get_cluster(), wait_for_leader(), 301);
  leader_client.send_request(RequestType::kQuery, {});
  EXPECT_EQ(leader_client.receive_reply().header.reason, Reason::kLogFull);

  set_snapshot_volumes_full(kAllIds, false);
  // The leader hands over if another replica frees its log first.
  std::array clients = {RawClient(get_cluster(), 1, 302), RawClient(get_cluster(), 2, 303),
                        RawClient(get_cluster(), 3, 304)};
  wait_until("the query is answered", [&] {
    RawClient& current_client = clients.at(wait_for_leader() - 1);
    current_client.send_request(RequestType::kQuery, {});
    return current_client.receive_reply().header.status == Status::kOk;
  });
}

TEST_F(DiskErrorScenario, DownloadToAFullSnapshotVolumeIsRetried) {
  start_cluster({.replica_count = 3});
  crash_nodes({3});
  commit_commands(200, 1000);
  set_snapshot_volumes_full({3}, true);
  start_nodes({3});
  advance_time(3 * kSecond);
  EXPECT_EQ(get_status(3).snapshot_index, 0);
  set_snapshot_volumes_full({3}, false);
  converge_cluster();
}

TEST_F(DiskErrorScenario, DownloadThatCannotBeReadBackIsRetriedWithABackoff) {
  start_cluster({.replica_count = 3});
  crash_nodes({3});
  commit_commands(200, 1000);
  SimulatedDisk& disk = get_node(3).get_disk();
  std::size_t operation_count = 0;
  disk.set_operation_hook([&] {
    ++operation_count;
    disk.fail_block_reads("snapshot-0", kDiskBufferAlignment);
  });
  start_nodes({3});
  advance_time(kSecond);
  operation_count = 0;
  advance_time(3 * kSecond);
  ASSERT_EQ(get_status(3).snapshot_index, 0);
  EXPECT_GT(operation_count, 0);
  EXPECT_LE(operation_count, 30);
  disk.set_operation_hook({});
  converge_cluster();
}

TEST_F(DiskErrorScenario, TruncatedDownloadIsRepeated) {
  start_cluster({.replica_count = 3});
  crash_nodes({3});
  commit_commands(200, 1000);
  SimulatedDisk& disk = get_node(3).get_disk();
  bool has_truncated = false;
  disk.set_operation_hook([&] {
    if (has_truncated || disk.copy_image().at("snapshot-0").size() <= get_slot_size_bytes(disk)) return;
    has_truncated = true;
    disk.overwrite_file("snapshot-0", {});
  });
  start_nodes({3});
  converge_cluster();
  disk.set_operation_hook({});
  EXPECT_TRUE(has_truncated);
  EXPECT_GT(get_status(3).snapshot_index, 0);
}

}  // namespace
}  // namespace flatlog
