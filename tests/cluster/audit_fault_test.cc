// Audit readers at gaps, and when the cluster or the reader fails.
#include <fmt/format.h>

#include <csignal>
#include <future>
#include <list>

#include "archive/archive_reader.h"
#include "backup/archive_writer.h"
#include "cluster/deposit_load.h"
#include "cluster/survivors.h"
#include "flatlog/audit.h"
#include "flatlog/backup.h"
#include "flatlog/client.h"
#include "unit/stream/entry_encoding.h"

namespace flatlog::cluster_test {
namespace {

namespace fs = std::filesystem;

void run_archive_to(const TestCluster& cluster, const fs::path& directory, Index last_index) {
  ASSERT_THAT(cluster.run_command({"archive", "--directory", directory, "--to", fmt::to_string(last_index)}),
              Succeeds());
}

TEST(AuditFaultTest, ReadReturnsAtItsTimeoutWhileOnlyALaggingNodeAnswers) {
  TestCluster cluster;
  cluster.start_cluster();
  cluster.get_nodes().kill_node(3);
  const Index index = cluster.deposit_amount(1, 5).at("index");
  restart_only(cluster, {3});
  AuditReader reader({.config_path = cluster.get_config_path(), .unavailable_timeout_ns = 2 * kTimeoutNs}, index);
  EXPECT_TRUE(reader.read_events(100 * kMillisecond).empty());
  cluster.get_nodes().start_nodes();
  const std::span<const AuditEvent> events = reader.read_events(kTimeoutNs);
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events.front().context.index, index);
}

TEST(AuditFaultTest, SkippedCommandHasNoEvent) {
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  BlockingClient client(cluster.get_config_path());
  const auto execute_command = [&] { return client.execute_command(view_bytes(std::uint64_t{0}), kTimeoutNs); };
  const Index first_index = execute_command().index;
  const auto read_commands = [&](Index last_index) {
    std::vector<CommandContext> commands;
    AuditReader reader({.config_path = cluster.get_config_path()}, first_index, last_index);
    while (!reader.is_finished()) {
      for (const AuditEvent& event : reader.read_events(kSecond)) commands.push_back(event.context);
    }
    return commands;
  };
  const CommandContext first = read_commands(first_index).at(0);
  ASSERT_THAT(cluster.run_command({"admin", "skip-command", "--session-id", fmt::to_string(first.session_id),
                                   "--sequence", fmt::to_string(first.sequence + 1)}),
              Succeeds());
  restart_only(cluster, {1});
  ASSERT_EQ(execute_command().reason, Reason::kCommandSkipped);
  EXPECT_EQ(read_commands(cluster.deposit_amount(1, 5).at("index")).size(), 2);
}

TEST(AuditFaultTest, FailedReadDoesNotAdvanceTheNextIndex) {
  const TemporaryDirectory directory;
  ArchiveWriter writer(directory.get_path(), make_archive_origin(1, "ledger"), kMebibyte);
  writer.append_entries(encode_entry({.type = EntryType::kNoOp}, {}, {}));
  const ClusterSettings unknown_settings{.state_machine_id = 1, .max_sessions = 1, .max_window_slots = 64};
  writer.append_entries(
      encode_entry({.type = EntryType::kSettings}, view_bytes(unknown_settings), writer.get_last_id()));
  writer.sync_entries();

  AuditReader reader({.archive_directories = {directory.get_path()}}, 1, 2);
  EXPECT_THROW(reader.read_events(kTimeoutNs), Error);
  EXPECT_EQ(reader.get_next_index(), 1);
  EXPECT_FALSE(reader.is_finished());
}

TEST(AuditFaultTest, IndexBeforeTheBackupNamesTheLowestThatWorks) {
  const TemporaryDirectory directory;
  const std::string backup = directory.get_path() / "backup";
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  cluster.run_request({"admin", "snapshot"});
  const Json index = cluster.run_command({"backup", "--directory", backup}).parse_json().at("snapshot_index");
  run_deposits(cluster, 2 * kLogWrapDepositCount);
  for (const CommandResult& result : {cluster.run_command({"ledger", "list", "--archive", backup, "--index", "1"}),
                                      run_flatlog({"ledger", "list", "--archive", backup, "--index", "1", "--json"})}) {
    ASSERT_EQ(result.exit_status, 3) << result;
    EXPECT_EQ(Json::parse(result.error).at("first_available_index"), index);
  }
}

// Returns the highest index at which one of the reader's batches of 128 KiB ends.
Index find_last_batch_end(const fs::path& archive) {
  Index index = 0;
  std::size_t size_bytes = 0;
  ArchiveReader(std::vector{archive}).read_entries(1, kMaxIndex, std::nullopt, [&](const Entry& entry) {
    size_bytes += get_entry_size(entry.payload.size());
    if (size_bytes < 128 * kKibibyte) return;
    size_bytes = 0;
    index = entry.header.index;
  });
  return index;
}

TEST(AuditFaultTest, ClusterSuppliesTheGapBetweenTwoDirectories) {
  const TemporaryDirectory directory;
  const fs::path archive = directory.get_path() / "archive";
  const fs::path prefix = directory.get_path() / "prefix";
  const fs::path backup = directory.get_path() / "backup";
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  std::uint64_t deposit_count = 0;
  while (deposit_count < 2 * kLogWrapDepositCount) {
    deposit_count += run_deposits(cluster, kLogWrapDepositCount / 8) + 1;
    run_archive_to(cluster, archive, cluster.deposit_amount(1, 1).at("index"));
  }
  ArchiveWriter writer(prefix, make_archive_origin(cluster.get_nodes().get_config().cluster_id, "ledger"), kGibibyte);
  ArchiveFile file(list_archive_files(archive, ArchiveFileType::kEntries).at(0), ArchiveFile::Access::kRead);
  EntryFileReader reader(file);
  for (Index count = find_last_batch_end(archive); count > 0; --count) {
    const std::optional<Entry> entry = reader.read_entry();
    if (entry) writer.append_entries(reader.get_entry_bytes(*entry));
  }
  writer.sync_entries();
  const Json last_index = cluster.run_request({"admin", "snapshot"}).at("index");
  ASSERT_THAT(cluster.run_command({"backup", "--directory", backup}), Succeeds());

  const CommandResult result = cluster.run_command(
      {"tail", "--results", "--from", "1", "--to", last_index.dump(), "--archive", prefix, "--archive", backup});
  ASSERT_EQ(result.exit_status, 0) << result.error;
  EXPECT_EQ(std::ranges::count(result.output, '\n'), deposit_count);
}

TEST(AuditFaultTest, AuditTakesTheLastSubscriberSlot) {
  TestCluster cluster({.replica_count = 1, .overrides = {"max_subscribers=1"}});
  cluster.start_cluster();
  cluster.run_request({"admin", "snapshot"});
  const std::string index = cluster.deposit_amount(1, 5).at("index").dump();
  EXPECT_EQ(cluster.run_request({"tail", "--results", "--from", index, "--to", index}).at("available"), 5);
  EXPECT_THAT(cluster.run_command({"ledger", "list"}), Succeeds());
}

TEST(AuditFaultTest, ArchiveOfARestoredClusterHasNoGapAndContinuesTheRestoredIndex) {
  const TemporaryDirectory directory;
  const std::string backup = directory.get_path() / "backup";
  const std::string archive = directory.get_path() / "archive";
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  const Index restored_index = cluster.deposit_amount(1, 5).at("index");
  run_archive_to(cluster, backup, restored_index);
  TestCluster restored({.replica_count = 1});
  ASSERT_THAT(restored.run_command({"restore", "--from", backup, "--to", "latest"}), Succeeds());
  restored.get_nodes().start_nodes();
  const Index last_index = restored.deposit_amount(1, 2).at("index");
  restored.run_request({"admin", "snapshot"});

  run_archive_to(restored, archive, last_index);
  EXPECT_TRUE(list_archive_files(archive, ArchiveFileType::kGap).empty());
  const std::string first = fmt::to_string(restored_index + 1);
  const std::string last = fmt::to_string(last_index);
  for (const CommandResult& result :
       {restored.run_command({"tail", "--results", "--archive", archive, "--from", first, "--to", last}),
        run_flatlog({"read-archive", "--results", "--directory", archive, "--from", first})}) {
    ASSERT_THAT(result, Succeeds());
    EXPECT_EQ(result.parse_json().at("available"), 7);
  }
}

TEST(AuditFaultTest, AuditAfterTheRestoredIndexWaitsForAFullReplica) {
  const TemporaryDirectory backup;
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  const Index restored_index = cluster.deposit_amount(1, 5).at("index");
  run_archive_to(cluster, backup.get_path(), restored_index);
  TestCluster restored({.replica_count = 1, .overrides = {"max_subscribers=1"}, .init_arguments = {"--observers=1"}});
  ASSERT_THAT(restored.run_command({"restore", "--from", backup.get_path(), "--to", "latest"}), Succeeds());
  restored.get_nodes().start_node(1);
  const std::string index = restored.deposit_amount(1, 2).at("index").dump();
  restored.run_request({"admin", "snapshot"});
  restored.get_nodes().start_node(2);
  restored.wait_for_convergence();

  const Arguments arguments = {"tail", "--results", "--from", fmt::to_string(restored_index + 1), "--to", index};
  {
    FlatlogProcess subscriber(
        Arguments{"tail", "--config", restored.get_config_path(), "--replica=1", "--from", index});
    subscriber.wait_for_output("deposit");
    const CommandResult result = restored.run_command(arguments);
    EXPECT_EQ(result.exit_status, 1) << result;
  }
  EXPECT_EQ(restored.run_request(arguments).at("available"), 7);
}

TEST(AuditFaultTest, ArchiverDownloadsItsSnapshotWithTheLastSubscriberSlot) {
  const TemporaryDirectory archive;
  TestCluster cluster({.replica_count = 1, .overrides = {"max_subscribers=1"}});
  cluster.start_cluster();
  run_deposits(cluster, 2 * kLogWrapDepositCount);
  const std::string index = cluster.run_request({"admin", "snapshot"}).at("index").dump();
  ASSERT_THAT(cluster.run_command({"archive", "--directory", archive.get_path(), "--allow-gap", "--to", index}),
              Succeeds());
  // With one entry to read, the archiver's first report starts immediately before its download.
  for (const fs::directory_entry& file : fs::directory_iterator(archive.get_path())) {
    if (file.path().extension() == ".snapshot") fs::remove(file);
  }
  const std::string last_index = cluster.deposit_amount(1, 1).at("index").dump();
  cluster.deposit_amount(1, 1);
  EXPECT_THAT(cluster.run_command({"archive", "--directory", archive.get_path(), "--to", last_index}), Succeeds());
  EXPECT_EQ(list_archive_files(archive.get_path(), ArchiveFileType::kSnapshot).size(), 1);
}

TEST(AuditFaultTest, ArchiverAppendsEntriesBetweenFailedSnapshotDownloads) {
  const TemporaryDirectory archive;
  TestCluster cluster({.replica_count = 1, .overrides = {"max_subscribers=1"}});
  cluster.start_cluster();
  run_deposits(cluster, 2 * kLogWrapDepositCount);
  const std::string index = cluster.run_request({"admin", "snapshot"}).at("index").dump();
  ASSERT_THAT(cluster.run_command({"archive", "--directory", archive.get_path(), "--allow-gap", "--to", index}),
              Succeeds());
  fs::remove(list_archive_files(archive.get_path(), ArchiveFileType::kSnapshot).at(0).path);
  // The archiver's stream has the only slot, so downloads fail for 3 s. A deposit that takes longer is repeated.
  wait_until("an entry that is appended during the downloads", [&] {
    const Index first_index = cluster.deposit_amount(1, 1).at("index");
    std::future<Index> synced_index = std::async(std::launch::async, [&] {
      const auto is_behind = [&](Index archived_index) { return archived_index < first_index; };
      return run_archive(cluster.get_config_path(), archive.get_path(), {.on_progress = is_behind});
    });
    while (synced_index.wait_for(std::chrono::milliseconds(10)) != std::future_status::ready) {
      if (ArchiveReader(std::vector{archive.get_path()}).find_last_ids(kMaxIndex).at(0).index < first_index) continue;
      const Index second_index = cluster.deposit_amount(1, 1).at("index");
      return synced_index.get() >= second_index;
    }
    return false;
  });
}

TEST(AuditFaultTest, ArchiverReportsBetweenFailedSnapshotDownloads) {
  const TemporaryDirectory archive;
  TestCluster cluster;
  const ReplicaId leader_id = cluster.start_cluster();
  ASSERT_THAT(cluster.run_command({"archive", "--directory", archive.get_path(), "--to", "1"}), Succeeds());
  // No node has this snapshot, so the archiver also asks the stopped follower.
  ArchiveFile(archive.get_path(), {.type = ArchiveFileType::kPendingSnapshot, .origin = {}, .base_id = {.index = 1000}})
      .publish_file();
  const Index index = cluster.deposit_amount(1, 1).at("index");
  cluster.get_nodes().kill_node(cluster.find_follower());
  // Each run ends before its regular report is sent, and downloads only if it catches up in its first interval.
  wait_until("a report between downloads", [&] {
    run_archive(cluster.get_config_path(), archive.get_path(), {.on_progress = [](Index) { return false; }});
    return cluster.get_node_status(leader_id)["archive"]["index"] >= index;
  });
  // A run's first report is due at once, so only its second iteration depends on the interval of 10 s.
  wait_until("an overdue report between downloads", [&] {
    Index later_index = 0;
    const auto delay_second_iteration = [&](Index) {
      if (later_index != 0) return false;
      later_index = cluster.deposit_amount(1, 1).at("index");
      std::this_thread::sleep_for(std::chrono::seconds(10));
      return true;
    };
    run_archive(cluster.get_config_path(), archive.get_path(), {.on_progress = delay_second_iteration});
    return cluster.get_node_status(leader_id)["archive"]["index"] >= later_index;
  });
}

TEST(AuditFaultTest, OneProcessHoldsManyReaders) {
  const TestCluster cluster;
  std::list<AuditReader> readers;
  while (readers.size() < 40)
    ASSERT_NO_THROW(readers.emplace_back(AuditSource{.config_path = cluster.get_config_path()}));
}

TEST(AuditFaultTest, ListingOfAnExplicitIndexNeedsOnlyAnObserver) {
  TestCluster cluster({.replica_count = 1, .init_arguments = {"--observers", "1"}});
  cluster.start_cluster();
  const std::string index = cluster.deposit_amount(1, 5).at("index").dump();
  cluster.wait_for_convergence();
  cluster.get_nodes().kill_node(1);
  const CommandResult result = cluster.run_command({"ledger", "list", "--replica", "2", "--index", index});
  ASSERT_THAT(result, Succeeds());
  EXPECT_EQ(parse_json_lines(result.output).back().at("available"), 5);
}

TEST(AuditFaultTest, ResultsBelowTheFirstSnapshotOfAnArchiveAreNotOmittedSilently) {
  const TemporaryDirectory directory;
  const std::string backup = directory.get_path() / "backup";
  const std::string archive = directory.get_path() / "archive";
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  run_archive_to(cluster, backup, cluster.deposit_amount(1, 5).at("index"));
  TestCluster restored({.replica_count = 1});
  ASSERT_THAT(restored.run_command({"restore", "--from", backup, "--to", "latest"}), Succeeds());
  restored.get_nodes().start_nodes();
  for (const std::uint64_t amount : {1, 2}) {
    restored.deposit_amount(1, amount);
    restored.run_request({"admin", "snapshot"});
  }
  run_archive_to(restored, archive, restored.deposit_amount(1, 3).at("index"));

  const CommandResult result = run_flatlog({"read-archive", "--results", "--directory", archive, "--json"});
  ASSERT_EQ(result.exit_status, 3) << result;
  const std::string first_index = Json::parse(result.error).at("first_available_index").dump();
  EXPECT_EQ(run_flatlog({"read-archive", "--results", "--directory", archive, "--from", first_index})
                .parse_json()
                .at("available"),
            11);
}

// Replica 1 and observer 2, whose four subscriber slots a test can fill.
class FullObserverTest : public testing::Test {
 protected:
  FullObserverTest() { cluster_.start_cluster(); }

  void fill_observer() { fill_node("2"); }

  void fill_node(const std::string& id) {
    const std::string index = cluster_.deposit_amount(1, 1).at("index").dump();
    while (subscribers_.size() < 4) {
      const Arguments arguments = {"tail", "--config", cluster_.get_config_path(), "--replica", id, "--from",
                                   index,  "--json"};
      subscribers_.emplace_back(arguments).wait_for_output("deposit");
    }
  }

  // Returns the last index.
  Index wrap_log() {
    run_deposits(cluster_, 2 * kLogWrapDepositCount);
    const Index index = cluster_.deposit_amount(1, 1).at("index");
    cluster_.wait_for_convergence();
    return index;
  }

  TemporaryDirectory directory_;
  TestCluster cluster_{{.replica_count = 1, .overrides = {"max_subscribers=4"}, .init_arguments = {"--observers=1"}}};
  std::list<FlatlogProcess> subscribers_;
};

TEST_F(FullObserverTest, ListingAndBackupNeedNoSnapshot) {
  fill_observer();
  EXPECT_THAT(cluster_.run_command({"ledger", "list"}), Succeeds());
  EXPECT_THAT(cluster_.run_command({"backup", "--directory", directory_.get_path() / "backup"}), Succeeds());
}

TEST_F(FullObserverTest, ListingAndBackupDoNotWaitForItsSnapshot) {
  cluster_.set_key("segment_count", "128");
  cluster_.restart_node(1);
  DepositLoad load(cluster_, 1024);
  wait_until("the observer's snapshot", [&] { return cluster_.get_node_status(2).at("snapshot_index") > 0; });
  load.finish_load();
  ASSERT_EQ(cluster_.get_node_status(1).at("snapshot_index"), 0);
  fill_observer();
  EXPECT_THAT(cluster_.run_command({"ledger", "list"}), Succeeds());
  EXPECT_THAT(cluster_.run_command({"backup", "--directory", directory_.get_path() / "backup"}), Succeeds());
}

TEST_F(FullObserverTest, ArchiverPassesAGap) {
  cluster_.set_key("segment_count", "10");  // The observer's log starts before the replica's.
  cluster_.restart_node(2);
  const Index last_index = wrap_log();
  fill_observer();
  EXPECT_THAT(cluster_.run_command(
                  {"archive", "--directory", directory_.get_path(), "--allow-gap", "--to", fmt::to_string(last_index)}),
              Succeeds());
}

TEST_F(FullObserverTest, ArchiverReadsFromAFreeObserverWhileTheReplicaIsFull) {
  fill_node("1");
  EXPECT_THAT(cluster_.run_command({"archive", "--directory", directory_.get_path(), "--to", "2"}), Succeeds());
}

TEST_F(FullObserverTest, AuditReportsThatNoNodeRetainsTheEntry) {
  wrap_log();
  fill_observer();
  const CommandResult result = cluster_.run_command({"tail", "--results", "--from", "1", "--to", "2"});
  EXPECT_EQ(result.exit_status, 3) << result.error;
}

TEST_F(FullObserverTest, AuditReportsThatAllSnapshotsAreAboveARetainedEntry) {
  const std::string index = fmt::to_string(wrap_log());
  for (int count = 0; count < 2; ++count) {
    cluster_.deposit_amount(1, 1);
    const Json snapshot_index = cluster_.run_request({"admin", "snapshot"}).at("index");
    wait_until("the observer's snapshot",
               [&] { return cluster_.get_node_status(2).at("snapshot_index") >= snapshot_index; });
  }
  fill_observer();
  const CommandResult result = cluster_.run_command({"tail", "--results", "--from", index, "--to", index});
  EXPECT_EQ(result.exit_status, 3) << result.error;
}

TEST_F(FullObserverTest, AuditReadsItsArchiveAlthoughTheObserverRetainsTheEntry) {
  cluster_.set_key("segment_count", "64");
  cluster_.restart_node(2);
  const Index index = cluster_.deposit_amount(1, 5).at("index");
  run_archive_to(cluster_, directory_.get_path(), index);
  wrap_log();
  fill_observer();
  const CommandResult result = cluster_.run_command(
      {"tail", "--results", "--archive", directory_.get_path(), "--from", "1", "--to", fmt::to_string(index)});
  ASSERT_THAT(result, Succeeds());
  EXPECT_EQ(result.parse_json().at("available"), 5);
}

TEST(AuditFaultTest, LatestListingSucceedsWhileTwoReplicasArePausedAndTheLogWraps) {
  TestCluster cluster({.replica_count = 5, .overrides = {"election_timeout_ms=200"}});
  cluster.start_cluster();
  if (cluster.wait_for_leader() > 3) cluster.run_request({"admin", "transfer-leadership", "--replica", "1"});
  const DepositLoad load(cluster, 1024);
  // The listing asks these last for the commit index, and waits 4 s for each.
  for (const ReplicaId id : {4, 5}) cluster.pause_node(id);
  EXPECT_THAT(cluster.run_command({"ledger", "list"}), Succeeds());
  for (const ReplicaId id : {4, 5}) cluster.get_nodes().signal_node(id, SIGCONT);
}

TEST(AuditFaultTest, ReadWithTimeoutZeroReplaysManyFramesBeforeTheFirstIndex) {
  TestCluster cluster({.replica_count = 1, .overrides = {"segment_size_mib=16", "transfer_size_kib=8"}});
  cluster.start_cluster();
  run_deposits(cluster, 40'000);  // Over 400 frames.
  AuditReader reader({.config_path = cluster.get_config_path()}, cluster.deposit_amount(1, 5).at("index"));
  for (int read_count = 0; reader.read_events(0).empty(); ++read_count) {
    ASSERT_LT(read_count, 300);
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
}

}  // namespace
}  // namespace flatlog::cluster_test
