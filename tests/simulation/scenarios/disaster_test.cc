// `backup` and `recover` against a simulated cluster. Only the backup's own files are real.
#include <gmock/gmock.h>

#include "archive/archive_reader.h"
#include "backup/backup.h"
#include "backup/incomplete_backup.h"
#include "operations/stopped_cluster.h"
#include "os/scoped_directory.h"
#include "simulation/scenarios/scenario.h"
#include "support/known_issue.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr Nanoseconds kTimeoutNs = 10 * kSecond;
constexpr std::uint64_t kSeedCount = 8;

// It only reads the backup.
class FakeReplacement final : public ReplacementCluster {
 public:
  explicit FakeReplacement(fs::path backup_directory) : backup_directory_(std::move(backup_directory)) {}

  fs::path create_files() override { return backup_directory_; }
  Index restore_log(const RestoreOptions& options) override {
    if (before_restore) before_restore();
    return ArchiveReader(options.source_directories).read_end().index;
  }
  [[nodiscard]] Membership get_recovered_membership() const override { return {}; }
  void discard_files() override { is_discarded = true; }

  std::function<void()> before_restore;
  bool is_discarded = false;

 private:
  fs::path backup_directory_;
};

class DisasterScenario : public Scenario {
 protected:
  [[nodiscard]] fs::path get_backup_directory() const { return directory_.get_path() / "backup"; }

  RemoteLog open_log() {
    SimulatedCluster& cluster = get_cluster();
    return {cluster.get_config(), cluster.get_admin_network(), cluster.get_admin_clock(),
            static_cast<std::uint32_t>(cluster.get_scheduler().get_random()())};
  }

  RecoveryResult recover_log(const ReplicaIds& survivor_ids, const ReplicaIds& lost_ids, BackupOptions options = {}) {
    options.lost_replica_ids = lost_ids;
    RemoteLog log = open_log();
    return StoppedCluster(log, get_cluster().get_admin_network(), kTimeoutNs)
        .recover_log(survivor_ids, options, replacement);
  }

  ClusterSeal open_seal() {
    SimulatedCluster& cluster = get_cluster();
    AdminClient client(cluster.get_config(), cluster.get_admin_network(), cluster.get_admin_clock());
    return {cluster.get_config(), client.get_statuses(kSecond), cluster.get_admin_network(), cluster.get_admin_clock(),
            kTimeoutNs};
  }

  // Submits commands during a random time, and during `body`.
  void run_under_load(const std::function<void()>& body) {
    Scheduler& scheduler = get_cluster().get_scheduler();
    const Fiber load(scheduler, [&] {
      for (;; advance_time(2 * kMillisecond)) get_client().submit_command();
    });
    advance_time(draw_uniform<Nanoseconds>(scheduler.get_random(), 10 * kMillisecond, 2 * kSecond));
    body();
  }

  // Expects, and then deletes, a backup that has the first `command_count` commands that any replica has applied.
  void expect_commands_in_backup(const BackupResult& backup, std::size_t command_count) {
    const ArchiveReader reader(std::array{get_backup_directory()});
    reader.verify_snapshots(0, kMaxIndex);
    std::map<Index, std::vector<std::byte>> payloads;
    reader.read_entries(backup.snapshot_index + 1, kMaxIndex, std::nullopt, [&](const Entry& entry) {
      payloads[entry.header.index].assign(entry.payload.begin(), entry.payload.end());
    });
    ASSERT_GT(command_count, 1);
    for (const AppliedCommand& command : std::span(get_history().get_applied_commands()).first(command_count)) {
      if (command.index <= backup.snapshot_index) continue;
      ASSERT_EQ(payloads[command.index], get_history().get_payload(command.id))
          << "missing command at index=" << command.index;
    }
    fs::remove_all(get_backup_directory());
  }

  // Returns whether replica 3 suffices for a recovery. Expects that an error contains `error_text`.
  bool try_recover_from_replica_3(const char* error_text) {
    try {
      recover_log({3}, {1, 2});
      return true;
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), HasSubstr(error_text));
      return false;
    }
  }

  std::size_t count_applied_commands() { return get_history().get_applied_commands().size(); }

 private:
  ScopedDirectory directory_{create_unique_directory(fs::temp_directory_path(), "flatlog-disaster-")};

 protected:
  FakeReplacement replacement{get_backup_directory()};
};

TEST_F(DisasterScenario, BackupDuringALeaderFailureHasEveryEarlierCommand) {
  std::size_t crash_count = 0;
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster({.seed = seed});
    run_under_load([&] {
      const std::size_t command_count = count_applied_commands();
      Scheduler& scheduler = get_cluster().get_scheduler();
      const Fiber fault(scheduler, [&] {
        advance_time(draw_uniform<Nanoseconds>(scheduler.get_random(), 1, 20 * kMillisecond));
        crash_nodes({1});
        ++crash_count;
      });
      RemoteLog log = open_log();
      expect_commands_in_backup(create_backup(log, get_backup_directory(), {.lost_replica_ids = {1}}), command_count);
    });
  }
  EXPECT_GT(crash_count, 0) << "every backup ended before its fault";
}

TEST_F(DisasterScenario, RecoveryHasEveryCommandThatASurvivorStoredAndSealsTheOldCluster) {
  bool has_unconfirmed_entries = false;
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster({.seed = seed, .replica_count = 3});
    crash_nodes({2});  // So replica 3 stores every committed entry.
    run_under_load([&] { power_off_nodes({1}); });
    const std::size_t command_count = count_applied_commands();
    const RecoveryResult result = recover_log({3}, {1, 2});
    EXPECT_THAT(result.backup.node_ids, ElementsAre(3));
    EXPECT_EQ(result.restore.last_index, result.backup.last_index);
    has_unconfirmed_entries |= result.backup.last_index > result.backup.commit_index;
    expect_commands_in_backup(result.backup, command_count);

    crash_nodes({3});
    start_nodes({3, 2});
    expect_no_service();
    EXPECT_EQ(get_status(2).wait_reason, WaitReason::kSealed);
  }
  EXPECT_TRUE(has_unconfirmed_entries);
}

TEST_F(DisasterScenario, RecoveryHasTheStateThatOnlyTheMemoryOfASurvivorHolds) {
  ClusterOptions options{.replica_count = 3};
  options.config.segment_size_bytes *= 16;
  start_cluster(options);
  commit_commands(150, 1000);
  ASSERT_EQ(get_status(1).snapshot_index, 0);
  commit_commands(1);
  power_off_nodes({2, 3});
  const std::size_t command_count = count_applied_commands();
  get_node(1).get_disk().flip_bit("segment-0000", 20000);
  advance_time(5 * kSecond);
  EXPECT_THAT([&] { recover_log({1}, {2, 3}); }, ThrowsMessage<Error>(HasSubstr("--allow-unconfirmed-state")));
  EXPECT_TRUE(fs::remove_all(get_incomplete_backup_path(get_backup_directory())));
  const RecoveryResult result = recover_log({1}, {2, 3}, {.allows_unconfirmed_state = true});
  EXPECT_EQ(result.backup.unconfirmed_snapshot_index, result.backup.snapshot_index);
  EXPECT_EQ(get_status(1).snapshot_index, 0);
  EXPECT_GE(result.backup.snapshot_index, get_history().get_applied_commands().back().index);
  expect_commands_in_backup(result.backup, command_count);
}

TEST_F(DisasterScenario, RecoveryRefusesAClusterThatCanStillCommit) {
  start_cluster({.replica_count = 3});
  crash_nodes({1});
  EXPECT_THAT([&] { recover_log({2, 3}, {1}); }, ThrowsMessage<Error>(HasSubstr("has not lost its majority")));
  start_nodes({1});
  converge_cluster();
}

TEST_F(DisasterScenario, FailedRecoveryKeepsItsBackupAndEndsItsSeal) {
  start_cluster({.replica_count = 3});
  crash_nodes({1, 2});
  replacement.before_restore = [&] {
    EXPECT_EQ(get_status(3).wait_reason, WaitReason::kSealed);
    throw_error("the disk is full");
  };
  EXPECT_THAT([&] { recover_log({3}, {1, 2}); }, ThrowsMessage<Error>(HasSubstr("the disk is full")));
  EXPECT_TRUE(replacement.is_discarded);
  EXPECT_TRUE(fs::exists(get_backup_directory()));
  start_nodes({1, 2});
  converge_cluster();
}

TEST_F(DisasterScenario, RecoverySucceedsIfALaterSurvivorStopsBeforeTheConfirmation) {
  start_cluster();
  crash_nodes({1, 2, 3});
  replacement.before_restore = [&] { crash_nodes({5}); };
  recover_log({4, 5}, {1, 2, 3});
  EXPECT_FALSE(replacement.is_discarded);
  start_nodes({1, 2, 3, 5});
  expect_no_service();
}

TEST_F(DisasterScenario, PausedMajorityCommitsNothingWhenItResumes) {
  constexpr Nanoseconds kPauseNs = 60 * kSecond;
  start_cluster({.replica_count = 3});
  const Nanoseconds resume_time_ns = get_now_ns() + kPauseNs;
  for (const ReplicaId id : {1, 2}) get_node(id).pause_process(kPauseNs);
  const std::size_t command_count = count_applied_commands();
  get_client().submit_command();
  advance_time(kSecond);
  // The seal is slower than a commit.
  get_network().set_host_delay(3, 2 * kMillisecond);
  open_seal().seal_replicas();
  advance_time(resume_time_ns - get_now_ns());
  expect_no_service();
  EXPECT_EQ(count_applied_commands(), command_count);
}

TEST_F(DisasterScenario, EndOfASealOutlivesTheReplicaThatHadIt) {
  start_cluster();
  crash_nodes({1, 2, 3});
  recover_log({4, 5}, {1, 2, 3});
  crash_nodes({5});
  open_seal().unseal_replicas();
  start_nodes({1, 2, 3});
  wait_for_leader();
  advance_time(kSecond);
  crash_nodes({4});
  start_nodes({5});
  advance_time(kSecond);
  commit_commands(1);
}

TEST_F(DisasterScenario, BackupFindsALeaderBehindAStalledSurvivor) {
  start_cluster({.replica_count = 3});
  // A stalled term write keeps peer frames from consensus in the same way.
  set_drop_rule([](const PeerFrame& frame) { return frame.source == 3 || frame.destination == 3; });
  advance_time(kSecond);
  RemoteLog log = open_log();
  const NodeConfig& survivor = log.get_config().get_node(3);
  EXPECT_THAT(log.probe_nodes({&survivor, 1}).at(3).result.contact_ids, testing::Contains(1));
}

TEST_F(DisasterScenario, VoterWithAStalledDiskIsNoPartOfAMajority) {
  start_cluster({.replica_count = 3});
  stall_disks({3}, 1000 * kSecond);
  commit_commands(2);
  wait_until("the stall", [&] { return has_stalled_disk(get_status(3)); });
  crash_nodes({1});
  const std::size_t command_count = count_applied_commands();
  expect_commands_in_backup(recover_log({2, 3}, {1}).backup, command_count);
}

TEST_F(DisasterScenario, SourceAndRingReplaceADiskThatBlocksReads) {
  ClusterOptions options{.replica_count = 3};
  options.config.segment_size_bytes *= 16;
  start_cluster(options);
  commit_commands(150, 1000);
  const fs::path source = get_backup_directory().parent_path() / "source";
  RemoteLog log = open_log();
  create_backup(log, source, {});
  stall_disks({3}, 1000 * kSecond);
  commit_commands(3);
  advance_time(10 * kMillisecond);
  power_off_nodes({1, 2});
  const std::size_t command_count = count_applied_commands();
  EXPECT_THAT([&] { recover_log({3}, {1, 2}); }, ThrowsMessage<Error>(HasSubstr("Keep the nodes running")));
  expect_commands_in_backup(recover_log({3}, {1, 2}, {.source_directories = {source}}).backup, command_count);
}

// See journal/bugs/recover/blocked-reads-fail-recover.md.
TEST_F(DisasterScenario, KnownIssueDiskThatBlocksReadsNeedsASource) {
  start_cluster({.replica_count = 3});
  commit_commands(150, 1000);
  stall_disks({3}, 1000 * kSecond);
  power_off_nodes({1, 2});
  check_known_issue(try_recover_from_replica_3("Keep the nodes running"), "the survivor's memory is not recovered");
}

// See journal/sealing-survivors.md.
TEST_F(DisasterScenario, KnownIssueSurvivorNeedsAWritableStateDirectory) {
  start_cluster({.replica_count = 3});
  get_node(3).make_state_directory_read_only();
  power_off_nodes({1, 2});
  check_known_issue(try_recover_from_replica_3("state directory is"), "the seal is not saved, so recover refuses");
}

}  // namespace
}  // namespace flatlog
