// `backup`, `recover` and `ledger list` when the nodes that they read may lack acknowledged commands.
#include <fmt/format.h>

#include <csignal>
#include <fstream>
#include <map>

#include "archive/archive_reader.h"
#include "cluster/deposit_load.h"
#include "cluster/survivors.h"
#include "config/config_file.h"
#include "provision/external_files.h"
#include "storage/disk_format.h"

namespace flatlog::cluster_test {
namespace {

namespace fs = std::filesystem;

void flip_bit(const fs::path& path, std::size_t offset) {
  const char value = read_file(path).at(offset);
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(value ^ 1));
}

// Returns the segment of node `id` that holds the command `text`, and the offset of that text.
std::pair<fs::path, std::size_t> find_command(const TestCluster& cluster, ReplicaId id, const std::string& text) {
  for (const fs::directory_entry& entry : fs::directory_iterator(cluster.get_node(id).data_directory)) {
    if (!entry.path().filename().string().starts_with("segment-")) continue;
    const std::size_t offset = read_file(entry.path()).find(text);
    if (offset != std::string::npos) return {entry.path(), offset};
  }
  throw_error("node {} lacks the command {}", id, text);
}

// Flips one bit of the command `text` in the log of node `id`.
void corrupt_command(const TestCluster& cluster, ReplicaId id, const std::string& text) {
  const auto [path, offset] = find_command(cluster, id, text);
  flip_bit(path, offset);
}

void wait_for_write(const TestCluster& cluster, ReplicaId id, Index index) {
  wait_until("the write", [&] { return cluster.get_node_status(id).at("durable_index") >= index; });
}

TEST(IncompleteLogTest, DamagedSurvivorNeedsConsent) {
  const TemporaryDirectory directory;
  TestCluster cluster({.overrides = {"segment_size_mib=16"}});
  cluster.start_cluster();
  wait_for_write(cluster, 3, cluster.run_request({"submit", "--text", "first-corrupt-command"}).at("index"));
  cluster.get_nodes().kill_node(3);
  const Index index = cluster.deposit_amount(1, 100).at("index");
  restart_only(cluster, {});
  corrupt_command(cluster, 2, "first-corrupt-command");
  restart_only(cluster, {2, 3});

  for (Arguments arguments : {Arguments{"backup"}, Arguments{"recover", "--survivors", "2,3", "--base-port", "0"}}) {
    const fs::path output_directory = directory.get_path() / arguments.front();
    arguments.insert(arguments.end(), {"--directory", output_directory, "--lost-replicas", "1"});
    EXPECT_THAT(cluster.run_command(arguments), FailsWith("node 2 is damaged"));
    EXPECT_FALSE(fs::exists(output_directory));
    arguments.back() = "1,2";
    const CommandResult result = cluster.run_command(arguments);
    ASSERT_THAT(result, Succeeds());
    EXPECT_GE(result.parse_json().at("last_index"), index);
  }
}

TEST(IncompleteLogTest, DamagedLogsFillEachOthersHoles) {
  const TemporaryDirectory directory;
  const std::string backup = directory.get_path() / "backup";
  TestCluster cluster({.overrides = {"segment_size_mib=16"}});
  cluster.start_cluster();
  cluster.get_nodes().kill_node(3);
  std::uint64_t deposit_count = 0;
  const std::map<std::string, ReplicaId> corruptions = {{"corrupt-a", 1}, {"corrupt-b", 2}, {"corrupt-c", 1}};
  for (const auto& [text, id] : corruptions) {
    DepositLoad load(cluster, /*window_size=*/4);
    load.wait_for_acknowledgements(100);
    deposit_count += load.finish_load();
    cluster.run_request({"submit", "--text", text});
  }
  deposit_count += run_deposits(cluster, 100);
  restart_only(cluster, {});
  for (const auto& [text, id] : corruptions) corrupt_command(cluster, id, text);

  restart_only(cluster, {1});
  const CommandResult partial =
      cluster.run_command({"backup", "--directory", backup + "-partial", "--lost-replicas", "1,2,3"});
  EXPECT_THAT(partial, FailsWith("no intact one follows entry"));
  EXPECT_THAT(run_flatlog({"read-archive", "--directory", backup + "-partial"}), Succeeds());
  restart_only(cluster, {1, 2});
  ASSERT_THAT(cluster.run_command({"backup", "--directory", backup, "--lost-replicas", "1,2,3"}), Succeeds());
  TestCluster restored({.replica_count = 1});
  ASSERT_THAT(restored.run_command({"restore", "--from", backup}), Succeeds());
  restored.get_nodes().start_nodes();
  EXPECT_EQ(restored.read_balance(DepositLoad::kAccountId), deposit_count);
}

TEST(IncompleteLogTest, UncommittedEntryOfASurvivorFillsAHoleInAnArchive) {
  const TemporaryDirectory directory;
  const fs::path archive = directory.get_path() / "archive";
  const fs::path backup = directory.get_path() / "backup";
  TestCluster cluster;
  const ReplicaId survivor_id = (cluster.start_cluster() % 3) + 1;
  wait_for_write(cluster, survivor_id, cluster.deposit_amount(1, 1).at("index"));
  cluster.get_nodes().kill_node(survivor_id);
  const Json index = cluster.deposit_amount(1, 1).at("index");
  ASSERT_THAT(cluster.run_command({"archive", "--directory", archive, "--to", index.dump()}), Succeeds());
  restart_only(cluster, {survivor_id});
  const Index commit_index = cluster.run_command({"backup", "--lost-replicas", "1,2,3", "--directory", backup})
                                 .parse_json()
                                 .at("commit_index");
  const std::string tail = read_file(backup / fmt::format("{:020}.uncommitted", commit_index + 1));
  const fs::path path = archive / fmt::format("{:020}.entries", 1);
  const std::string content = read_file(path);
  const std::size_t offset = content.find(tail.substr(sizeof(ArchiveHeader), sizeof(EntryHeader)));
  const auto expect_all_entries = [&](const char* output_name) {
    const CommandResult result = cluster.run_command({"recover", "--survivors", fmt::to_string(survivor_id),
                                                      "--lost-replicas", "1,2,3", "--from", archive, "--hosts",
                                                      "127.0.0.1", "--directory", directory.get_path() / output_name});
    ASSERT_THAT(result, Succeeds());
    EXPECT_EQ(result.parse_json().at("last_index"), index);
  };
  flip_bit(path, offset);
  expect_all_entries("after-corruption");

  // Now the archive starts after that entry.
  Bytes entries = std::as_bytes(std::span(content)).subspan(offset);
  ArchiveHeader header = ArchiveFile({path, 0}, ArchiveFile::Access::kRead).get_header();
  const std::optional<Entry> entry = take_entry(entries);
  CHECK(entry.has_value());
  header.base_id = entry->get_id();
  ArchiveFile file(archive, header);
  file.append_bytes(entries);
  file.publish_file();
  fs::remove(path);
  expect_all_entries("after-gap");
}

TEST(IncompleteLogTest, MembersThatTheConfigurationLacksAreRead) {
  const TemporaryDirectory directory;
  const std::string old_config = directory.get_path() / "cluster.toml";
  TestCluster cluster;
  cluster.start_cluster();
  fs::copy(cluster.get_config_path(), old_config);
  cluster.configure_new_replica(4);
  cluster.run_request({"admin", "add-learner", "--replica", "4"});
  cluster.get_nodes().start_node(4);
  cluster.wait_for_convergence();
  wait_for_write(cluster, 3, cluster.deposit_amount(1, 1).at("index"));
  cluster.get_nodes().kill_node(3);
  const Index index = cluster.deposit_amount(1, 100).at("index");
  wait_for_write(cluster, 4, index);

  const Arguments arguments = {
      "backup",          "--config", old_config, "--directory", directory.get_path() / "backup",
      "--lost-replicas", "1,2",      "--json"};
  restart_only(cluster, {3});
  EXPECT_THAT(run_flatlog(arguments), FailsWith("node 4 does not answer"));
  restart_only(cluster, {3, 4});
  const CommandResult result = run_flatlog(arguments);
  ASSERT_THAT(result, Succeeds());
  EXPECT_GE(result.parse_json().at("last_index"), index);
}

TEST(IncompleteLogTest, LaggingReplicaListsOnlyAnExplicitIndex) {
  TestCluster cluster;
  cluster.start_cluster();
  const Index index = cluster.deposit_amount(1, 100).at("index");
  wait_for_write(cluster, 3, cluster.deposit_amount(1, 0).at("index"));
  cluster.get_nodes().kill_node(3);
  cluster.deposit_amount(1, 900);
  restart_only(cluster, {3});

  EXPECT_THAT(cluster.run_command({"ledger", "list"}), FailsWith("the commit index is unknown"));
  const CommandResult result = cluster.run_command({"ledger", "list", "--index", fmt::to_string(index)});
  ASSERT_THAT(result, Succeeds());
  EXPECT_EQ(parse_json_lines(result.output).back().at("available"), 100);
}

TEST(IncompleteLogTest, FailedRecoverKeepsADirectoryThatItDidNotCreate) {
  const TemporaryDirectory directory;
  TestCluster cluster;
  cluster.start_cluster();
  wait_for_write(cluster, 3, 1);
  restart_only(cluster, {3});
  Arguments arguments = {
      "recover",     "--survivors", "3",           "--lost-replicas",           "1,2", "--replicas", "1",
      "--base-port", "0",           "--directory", directory.get_path() / "new"};
  ASSERT_THAT(cluster.run_command(arguments), Succeeds());
  arguments.back() = directory.get_path() / "missing/../new";
  EXPECT_THAT(cluster.run_command(arguments), FailsWith("exists"));
  EXPECT_TRUE(fs::exists(directory.get_path() / "new/backup"));
}

TEST(IncompleteLogTest, UnfinishedRecoverOrRestoreCannotBeFormatted) {
  const TemporaryDirectory directory;
  const fs::path new_directory = directory.get_path() / "new";
  TestCluster cluster;
  cluster.start_cluster();
  restart_only(cluster, {3});
  const LoopbackSocket silent_node;
  ASSERT_TRUE(silent_node.listen_on_port(cluster.get_node(1).address.port));
  FlatlogProcess process({"recover", "--config", cluster.get_config_path(), "--survivors", "3", "--lost-replicas",
                          "1,2", "--replicas", "1", "--base-port", "0", "--directory", new_directory});
  wait_until("the configuration", [&] { return fs::exists(new_directory / "cluster.toml"); });
  process.send_signal(SIGKILL);
  process.wait_for_result();
  EXPECT_THAT(run_flatlog({"cluster", "--directory", new_directory}), FailsWith("has not finished"));

  const TestCluster restored({.replica_count = 1});
  EXPECT_THAT(restored.run_command({"restore", "--from", new_directory / "backup"}), FailsWith("cannot list"));
  EXPECT_THAT(restored.run_command({"format", "--replica", "1"}), FailsWith("has not finished"));
}

TEST(IncompleteLogTest, KilledBackupRestoresOnlyToAnExplicitIndex) {
  const TemporaryDirectory directory;
  TestCluster cluster({.replica_count = 1, .overrides = {"segment_size_mib=16"}});
  cluster.start_cluster();
  run_deposits(cluster, 1000);
  // SIGXFSZ kills the process in the write that exceeds the limit.
  FlatlogProcess process(
      {"backup", "--config", cluster.get_config_path(), "--directory", directory.get_path() / "backup"},
      {"/usr/bin/env", "--default-signal=XFSZ", "prlimit", "--core=0", "--fsize=16384"});
  process.wait_for_result();
  ASSERT_FALSE(fs::is_empty(directory.get_path()));
  const fs::path backup = fs::directory_iterator(directory.get_path())->path();
  ASSERT_THAT(backup.filename().string(), testing::StartsWith("backup.incomplete-"));

  const TestCluster restored({.replica_count = 1});
  EXPECT_THAT(run_flatlog({"read-archive", "--directory", backup}), FailsWith("was interrupted"));
  EXPECT_THAT(run_flatlog({"ledger", "list", "--archive", backup}), FailsWith("was interrupted"));
  ASSERT_THAT(restored.run_command({"restore", "--from", backup}), FailsWith("was interrupted"));
  EXPECT_THAT(restored.run_command({"restore", "--from", backup, "--to", "10"}), Succeeds());
}

TEST(IncompleteLogTest, RecoverAcceptsABackupThatWasKilledBeforeItsFirstFile) {
  const TemporaryDirectory directory;
  TestCluster cluster;
  cluster.start_cluster();
  wait_for_write(cluster, 3, cluster.deposit_amount(1, 5).at("index"));
  const fs::path backup = directory.get_path() / "backup.incomplete-12";
  fs::create_directory(backup);
  std::ofstream(backup / "incomplete.tmp") << "the first bytes of a snapshot";
  restart_only(cluster, {3});
  const auto run_recover = [&](const fs::path& source, const char* name) {
    return cluster.run_command({"recover", "--survivors", "3", "--lost-replicas", "1,2", "--replicas", "1",
                                "--base-port", "0", "--from", source, "--directory", directory.get_path() / name});
  };

  // Another empty directory may be the mount point of a missing archive, and a snapshot may be the only copy.
  fs::create_directory(directory.get_path() / "archive");
  EXPECT_THAT(run_recover(directory.get_path() / "archive", "first"), FailsWith("has no .entries file"));
  const fs::path snapshot_path = backup / fmt::format("{:020}.snapshot", 9);
  std::ofstream(snapshot_path).close();
  EXPECT_THAT(run_recover(backup, "second"), FailsWith("has no .entries file"));
  fs::remove(snapshot_path);
  ASSERT_THAT(run_recover(backup, "new"), Succeeds());
  EXPECT_THAT(run_flatlog({"ledger", "list", "--archive", directory.get_path() / "new/backup"}).output,
              testing::HasSubstr("\"posted\":5"));
}

TEST(IncompleteLogTest, RecoverSizesTheTablesForItsPeakRate) {
  const TemporaryDirectory directory;
  TestCluster cluster;
  cluster.start_cluster();
  wait_for_write(cluster, 3, 1);
  restart_only(cluster, {3});
  const CommandResult result =
      cluster.run_command({"recover", "--survivors", "3", "--lost-replicas", "1,2", "--hosts", "127.0.0.1",
                           "--peak-rate", "10000", "--directory", directory.get_path() / "new"});
  ASSERT_THAT(result, Succeeds());
  EXPECT_GT(
      load_config(result.parse_json().at("config").get<std::string>()).state_machine_options.at("max_remembered_ids"),
      1'000'000);
}

// The tests damage the only replica, and expect `recover` to keep all of its deposits.
struct SalvageTest : testing::Test {
  SalvageTest() { cluster.start_cluster(); }

  void submit_marker() const { cluster.run_request({"submit", "--text", marker}); }

  void run_load_and_kill() {
    for (int count = 0; count < 3; ++count, ++deposit_count) cluster.deposit_amount(DepositLoad::kAccountId, 1);
    cluster.get_nodes().kill_node(1);
  }

  void expect_all_deposits(Arguments arguments = {}) {
    restart_only(cluster, {1});
    ASSERT_EQ(cluster.get_node_status(1).at("recovery_state"), "damaged");
    const fs::path output_directory = directory.get_path() / "new";
    arguments.insert(arguments.begin(), {"recover", "--survivors", "1", "--lost-replicas", "1", "--hosts", "127.0.0.1",
                                         "--directory", output_directory});
    const CommandResult result = cluster.run_command(arguments);
    ASSERT_THAT(result, Succeeds());
    EXPECT_THAT(result.error, testing::HasSubstr("node 1 is damaged"));
    EXPECT_THAT(run_flatlog({"read-archive", "--directory", output_directory / "backup"}), Succeeds());
    TestCluster restored({.replica_count = 1});
    ASSERT_THAT(restored.run_command({"restore", "--from", output_directory / "backup"}), Succeeds());
    restored.get_nodes().start_nodes();
    EXPECT_EQ(restored.read_balance(DepositLoad::kAccountId), deposit_count);
  }

  TemporaryDirectory directory;
  std::string backup = directory.get_path() / "backup";
  std::string marker = "marker-command";
  TestCluster cluster{{.replica_count = 1, .overrides = {"segment_size_mib=2", "segment_count=6"}}};
  std::uint64_t deposit_count = 0;
};

TEST_F(SalvageTest, TruncatedSegmentIsRead) {
  submit_marker();
  run_load_and_kill();
  const fs::path path = find_command(cluster, 1, marker).first;
  fs::resize_file(path, fs::file_size(path) - 1001);
  expect_all_deposits();
}

TEST_F(SalvageTest, BatchWithACorruptHeaderIsRead) {
  submit_marker();
  run_load_and_kill();
  const auto [path, offset] = find_command(cluster, 1, marker);
  flip_bit(path, read_file(path).rfind("FLBA", offset));
  flip_bit(path, offsetof(BatchHeader, first_index));
  expect_all_deposits();
}

TEST_F(SalvageTest, DirectoryWithoutMetadataIsRead) {
  run_load_and_kill();
  ASSERT_TRUE(fs::remove(cluster.get_node(1).data_directory / "metadata"));
  expect_all_deposits();
}

TEST_F(SalvageTest, WrappedDirectoryWithoutMetadataIsRead) {
  while (cluster.get_node_status(1).at("first_retained_index") <= 1) {
    deposit_count += run_deposits(cluster, kLogWrapDepositCount);
  }
  run_load_and_kill();
  ASSERT_TRUE(fs::remove(cluster.get_node(1).data_directory / "metadata"));
  expect_all_deposits();
}

TEST_F(SalvageTest, OlderSnapshotReplacesACorruptOneWithoutMetadata) {
  submit_marker();
  for (int count = 0; count < 2; ++count) cluster.run_request({"admin", "snapshot"});
  run_load_and_kill();
  corrupt_command(cluster, 1, marker);
  flip_bit(cluster.get_node(1).snapshot_directory / "snapshot-1", kDiskBufferAlignment + 100);
  ASSERT_TRUE(fs::remove(cluster.get_node(1).data_directory / "metadata"));
  expect_all_deposits();
}

TEST_F(SalvageTest, CorruptSnapshotAboveTheRecoveredLogFailsTheRecovery) {
  const Json old_index = cluster.run_request({"admin", "snapshot"}).at("index");
  cluster.deposit_amount(1, 1);
  const Json new_index = cluster.run_request({"admin", "snapshot"}).at("index");
  cluster.get_nodes().kill_node(1);
  flip_bit(cluster.get_node(1).snapshot_directory / "snapshot-1", kDiskBufferAlignment + 100);
  for (const fs::directory_entry& entry : fs::directory_iterator(cluster.get_node(1).data_directory)) {
    if (!entry.path().filename().string().starts_with("snapshot-")) fs::remove(entry);
  }
  restart_only(cluster, {1});
  const std::string message = fmt::format("entries {} to {}", old_index.get<Index>() + 1, new_index.dump());
  const fs::path output_directory = directory.get_path() / "new";
  EXPECT_THAT(cluster.run_command({"backup", "--lost-replicas", "1", "--directory", backup}), FailsWith(message));
  EXPECT_THAT(cluster.run_command({"recover", "--survivors", "1", "--lost-replicas", "1", "--hosts", "127.0.0.1",
                                   "--directory", output_directory}),
              FailsWith(message));
  const TestCluster restored({.replica_count = 1});
  const CommandResult result = restored.run_command({"restore", "--from", output_directory / "backup"});
  ASSERT_THAT(result, Succeeds());
  EXPECT_EQ(result.parse_json().at("last_index"), old_index);
}

TEST_F(SalvageTest, EntriesBelowASalvagedSnapshotAreAnArchiveOfTheirOwn) {
  for (int count = 0; count < 2; ++count, ++deposit_count) cluster.deposit_amount(DepositLoad::kAccountId, 1);
  submit_marker();
  const Json index = cluster.run_request({"admin", "snapshot"}).at("index");
  run_load_and_kill();
  corrupt_command(cluster, 1, marker);
  ASSERT_TRUE(fs::remove(cluster.get_node(1).data_directory / "metadata"));
  expect_all_deposits();
  const CommandResult result =
      run_flatlog({"read-archive", "--directory", directory.get_path() / ("new/backup/before-" + index.dump())});
  ASSERT_THAT(result, Succeeds());
  EXPECT_FALSE(result.output.empty());
}

TEST_F(SalvageTest, ArchiveWithoutItsNewestFileFailsACompletedRecovery) {
  const Index index = cluster.deposit_amount(DepositLoad::kAccountId, 1).at("index");
  const fs::path archive = directory.get_path() / "archive";
  ASSERT_THAT(cluster.run_command({"archive", "--directory", archive, "--to", fmt::to_string(index)}), Succeeds());
  std::ofstream(archive / fmt::format("{:020}.entries", index + 1)).close();
  run_load_and_kill();
  ASSERT_TRUE(fs::remove(cluster.get_node(1).data_directory / "metadata"));
  restart_only(cluster, {1});
  const CommandResult result =
      cluster.run_command({"recover", "--survivors", "1", "--lost-replicas", "1", "--from", archive, "--replicas", "1",
                           "--base-port", "0", "--directory", directory.get_path() / "new"});
  EXPECT_THAT(result, FailsWith("may have held entry"));
  ASSERT_TRUE(fs::exists(directory.get_path() / "new/replica-1/metadata"));
  EXPECT_GE(result.parse_json().at("last_index"), index + 3);
}

TEST_F(SalvageTest, TruncatedOlderSnapshotIsHarmlessBelowTheRecoveredEntries) {
  const Index index = cluster.run_request({"admin", "snapshot"}).at("index");
  ASSERT_THAT(cluster.run_command({"backup", "--directory", backup}), Succeeds());
  fs::resize_file(fmt::format("{}/{:020}.snapshot", backup, index), sizeof(ArchiveHeader));
  run_load_and_kill();
  ASSERT_TRUE(fs::remove(cluster.get_node(1).snapshot_directory / "snapshot-0"));
  ASSERT_TRUE(fs::remove(cluster.get_node(1).data_directory / "metadata"));
  restart_only(cluster, {1});
  const CommandResult result =
      cluster.run_command({"recover", "--survivors", "1", "--lost-replicas", "1", "--from", backup, "--hosts",
                           "127.0.0.1", "--directory", directory.get_path() / "new"});
  ASSERT_THAT(result, Succeeds());
  EXPECT_THAT(result.error, testing::HasSubstr(".snapshot is corrupt"));
  EXPECT_GE(result.parse_json().at("last_index"), index + 3);
}

TEST_F(SalvageTest, CommandsAfterAHoleAreKeptAndFailTheRecovery) {
  submit_marker();
  run_load_and_kill();
  corrupt_command(cluster, 1, marker);
  restart_only(cluster, {1});
  const fs::path output_directory = directory.get_path() / "new";
  const fs::path detached_directory = output_directory / "backup/detached-node-1-1";
  EXPECT_THAT(cluster.run_command({"recover", "--survivors", "1", "--lost-replicas", "1", "--hosts", "127.0.0.1",
                                   "--directory", output_directory}),
              FailsWith(detached_directory.string()));
  const CommandResult result = run_flatlog({"read-archive", "--directory", detached_directory});
  ASSERT_THAT(result, Succeeds());
  EXPECT_EQ(parse_json_lines(result.output).size(), deposit_count);
  const TestCluster restored({.replica_count = 1});
  EXPECT_THAT(restored.run_command({"restore", "--from", output_directory / "backup"}), Succeeds());
}

TEST_F(SalvageTest, CorruptIndexOfARecoveredEntryIsNoHole) {
  submit_marker();
  ASSERT_THAT(cluster.run_command({"backup", "--directory", backup}), Succeeds());
  run_load_and_kill();
  const auto [path, offset] = find_command(cluster, 1, marker);
  flip_bit(path, offset - sizeof(EntryHeader) + offsetof(EntryHeader, index) + 2);
  expect_all_deposits({"--from", backup});
}

TEST_F(SalvageTest, BackupSuppliesACorruptEntry) {
  submit_marker();
  ASSERT_THAT(cluster.run_command({"backup", "--directory", backup}), Succeeds());
  run_load_and_kill();
  corrupt_command(cluster, 1, marker);
  expect_all_deposits({"--from", backup});
}

TEST_F(SalvageTest, SurvivorAndBackupSupplyEachOthersCorruptEntries) {
  submit_marker();
  cluster.run_request({"submit", "--text", "second-command"});
  ASSERT_THAT(cluster.run_command({"backup", "--directory", backup}), Succeeds());
  run_load_and_kill();
  corrupt_command(cluster, 1, marker);
  const std::string path = fmt::format("{}/{:020}.entries", backup, 1);
  flip_bit(path, read_file(path).find("second-command"));
  expect_all_deposits({"--from", backup});
}

TEST_F(SalvageTest, BackupSuppliesALostSnapshot) {
  while (cluster.get_node_status(1).at("first_retained_index") <= 1)
    deposit_count += run_deposits(cluster, kLogWrapDepositCount);
  cluster.run_request({"admin", "snapshot"});
  ASSERT_THAT(cluster.run_command({"backup", "--directory", backup}), Succeeds());
  run_load_and_kill();
  for (const fs::directory_entry& entry : fs::directory_iterator(cluster.get_node(1).snapshot_directory)) {
    if (entry.path().filename().string().starts_with("snapshot-")) fs::remove(entry);
  }
  expect_all_deposits({"--from", backup});
}

// The only survivor was a leader whose last commands reached no other replica.
struct UncommittedTailTest : testing::Test {
  static constexpr std::uint32_t kCancelledCount = 200;
  static constexpr std::uint64_t kAcknowledgedCount = 3;

  UncommittedTailTest() { append_uncommitted_commands(); }

  void append_uncommitted_commands() {
    Client client(cluster.get_config_path());
    const std::unique_ptr<EventLoop> loop =
        client.create_event_loop({.max_requests = kCancelledCount, .payload_pool_bytes = kMebibyte});
    const SessionHandle session = loop->open_session({.window_size = kCancelledCount});
    const auto submit_text = [&](std::string_view text) {
      CHECK(loop->submit_command(session, std::as_bytes(std::span(text)), {.timeout_ns = kTimeoutNs}).is_accepted());
    };
    submit_text("committed");
    wait_until("the session", [&] { return !loop->poll(kMillisecond).empty(); });
    survivor_id = cluster.wait_for_leader();
    for (const ReplicaId id : {1, 2, 3}) {
      if (id != survivor_id) cluster.pause_node(id);
    }
    for (std::uint32_t count = 1; count < kCancelledCount; ++count) submit_text("cancelled");
    submit_text("last-cancelled");
    segment_path = cluster.get_node(survivor_id).data_directory / "segment-0000";
    wait_until("the uncommitted commands", [&] {
      loop->poll(10 * kMillisecond);
      return read_file(segment_path).find("last-cancelled") != std::string::npos;
    });
    restart_only(cluster, {});
  }

  // Reverts up to `size_bytes` of the segment, from the end of the cancelled entries.
  void stop_and_revert_segment(std::size_t size_bytes) {
    restart_only(cluster, {});
    const std::size_t offset = std::ranges::mismatch(old_content, read_file(segment_path)).in1 - old_content.begin();
    std::fstream(segment_path).seekp(static_cast<std::streamoff>(offset)) << old_content.substr(offset, size_bytes);
  }

  void save_survivor_snapshot() {
    last_index = cluster.run_request({"admin", "snapshot"}).at("index");
    wait_until("the snapshot", [&] { return cluster.get_node_status(survivor_id).at("snapshot_index") == last_index; });
  }

  CommandResult run_backup() {
    restart_only(cluster, {survivor_id});
    return cluster.run_command({"backup", "--lost-replicas", "1,2,3", "--directory", backup});
  }

  static std::uint64_t count_acknowledged_deposits(const fs::path& path) {
    return std::ranges::count_if(parse_json_lines(run_flatlog({"read-archive", "--directory", path}).output),
                                 [](const Json& command) { return command.value("account", 0) == 1; });
  }

  TemporaryDirectory directory;
  fs::path backup = directory.get_path() / "backup";
  // The leader admits the commands within one election timeout.
  TestCluster cluster{{.overrides = {"election_timeout_ms=3000", "recovery_timeout_ms=3000"}}};
  ReplicaId survivor_id = cluster.start_cluster();
  fs::path segment_path;
  std::string old_content;
  Index last_index = 0;
};

TEST_F(UncommittedTailTest, ArchiveContinuesFromTheMiddleOfTheTailAfterACorruptChecksum) {
  const Index common_index = run_backup().parse_json().at("commit_index").get<Index>() + 10;
  const ArchiveReader reader(std::vector{backup});
  const auto check_recovery = [&](Index corrupt_index, Index synced_index, Index replacement_count) {
    SCOPED_TRACE(fmt::format("corrupt_index={} synced_index={}", corrupt_index, synced_index));
    // In this archive, the entries after common_index are of the next term.
    const TemporaryDirectory archive;
    ArchiveFile file(archive.get_path(),
                     {.type = ArchiveFileType::kEntries,
                      .origin = make_archive_origin(reader.get_cluster_id(), reader.get_state_machine_name())});
    std::uint64_t checksum = 0;
    const auto append_entry = [&](const Entry& entry) {
      EntryHeader header = entry.header;
      if (header.index > common_index) ++header.term;
      checksum = compute_entry_checksum(header, checksum);
      header.checksum = header.index == corrupt_index ? checksum ^ 1U : checksum;
      std::vector<std::byte> bytes(get_entry_size(entry.payload.size()));
      std::ranges::copy(entry.payload, std::ranges::copy(view_bytes(header), bytes.begin()).out);
      file.append_bytes(bytes);
      if (header.index == synced_index) file.publish_file();
    };
    const Index archived_index = common_index + replacement_count;
    reader.read_entries(1, common_index + 1, std::nullopt, [&](Entry entry) {
      append_entry(entry);
      while (entry.header.index > common_index && entry.header.index < archived_index) {
        ++entry.header.index;
        ++entry.header.sequence;
        append_entry(entry);
      }
    });
    file.seek_to_position(0);  // Flushes the entries after synced_index, and leaves synced_size_bytes unchanged.
    const CommandResult result = cluster.run_command(
        {"recover", "--survivors", fmt::to_string(survivor_id), "--lost-replicas", "1,2,3", "--from",
         archive.get_path(), "--hosts", "127.0.0.1", "--directory", archive.get_path() / "new"});
    EXPECT_THAT(result, Succeeds());
    EXPECT_EQ(result.parse_json().at("last_index"), common_index + replacement_count);
  };
  for (const Index count : {1, 5}) check_recovery(common_index, common_index + count, count);
  // The archiver stopped before it synced the entries that the tail lacks.
  for (const Index distance : {0, 2, 5})
    check_recovery(common_index - 5, common_index - distance, kCancelledCount + 10);
}

// The only survivor was a leader whose last commands were cancelled. They outnumber the entries that replaced them.
struct CancelledTailTest : UncommittedTailTest {
  CancelledTailTest() {
    old_content = read_file(segment_path);
    for (const ReplicaId id : {1, 2, 3}) {
      if (id != survivor_id) cluster.get_nodes().start_node(id);
    }
    cluster.deposit_amount(2, 1);
    cluster.get_nodes().start_node(survivor_id);
    cluster.wait_for_convergence();
    for (std::uint64_t count = 0; count < kAcknowledgedCount; ++count) {
      last_index = cluster.deposit_amount(1, 1).at("index");
    }
    wait_for_write(cluster, survivor_id, last_index);
  }
};

TEST_F(CancelledTailTest, LaterCommandsAtItsIndexesAreSaved) {
  stop_and_revert_segment(kDiskBufferAlignment / 2);
  const CommandResult result = run_backup();
  ASSERT_THAT(result, FailsWith("no intact one follows entry"));
  EXPECT_LT(result.parse_json().at("last_index"), last_index);
  EXPECT_EQ(count_acknowledged_deposits(backup / fmt::format("detached-node-{}-1", survivor_id)), kAcknowledgedCount);
}

TEST_F(CancelledTailTest, SnapshotAtOneOfItsIndexesReplacesIt) {
  save_survivor_snapshot();
  stop_and_revert_segment(std::string::npos);
  ASSERT_TRUE(fs::remove(cluster.get_node(survivor_id).data_directory / "metadata"));
  ASSERT_THAT(run_backup(), Succeeds());
  TestCluster restored({.replica_count = 1});
  ASSERT_THAT(restored.run_command({"restore", "--from", backup}), Succeeds());
  restored.get_nodes().start_nodes();
  EXPECT_EQ(restored.read_balance(1), kAcknowledgedCount);
}

TEST_F(CancelledTailTest, CorruptSnapshotAtOneOfItsIndexesIsNamed) {
  save_survivor_snapshot();
  stop_and_revert_segment(std::string::npos);
  flip_bit(cluster.get_node(survivor_id).snapshot_directory / "snapshot-0", kDiskBufferAlignment + 100);
  EXPECT_THAT(run_backup(), FailsWith(fmt::format("to {} were committed", last_index)));
}

// `backup` and the intact survivor have the cancelled tail, and `archive` has the entries that replaced it.
struct DamagedSourceTest : UncommittedTailTest {
  DamagedSourceTest() {
    tail_last_index = run_backup().parse_json().at("last_index");
    restart_only(cluster, {(survivor_id % 3) + 1, ((survivor_id + 1) % 3) + 1});
    replacement_index = cluster.run_request({"submit", "--text", "replacement"}).at("index");
    last_index = cluster.deposit_amount(1, 1).at("index");
    EXPECT_THAT(cluster.run_command({"archive", "--directory", archive, "--to", fmt::to_string(last_index)}),
                Succeeds());
    restart_only(cluster, {survivor_id});
  }

  static fs::path find_file(const fs::path& source, std::string_view extension) {
    for (const fs::directory_entry& entry : fs::directory_iterator(source)) {
      if (entry.path().extension() == extension) return entry.path();
    }
    throw_error("{} has no {} file", source.string(), extension);
  }

  // Expects a new cluster, and then `expected_error`. Returns the recovered index.
  Index recover_from_source(const fs::path& source, const std::string& expected_error) {
    fs::remove_all(output_directory);
    const CommandResult result =
        cluster.run_command({"recover", "--survivors", fmt::to_string(survivor_id), "--lost-replicas", "1,2,3",
                             "--from", source, "--replicas", "1", "--base-port", "0", "--directory", output_directory});
    EXPECT_THAT(result, FailsWith(expected_error));
    if (!fs::exists(output_directory / "replica-1/metadata")) throw_error("no cluster was created: {}", result.error);
    const Index index = result.parse_json().at("last_index");
    const TestCluster restored({.replica_count = 1});
    EXPECT_EQ(restored.run_command({"restore", "--from", output_directory / "backup"}).parse_json().at("last_index"),
              index);
    return index;
  }

  fs::path archive = directory.get_path() / "archive";
  fs::path output_directory = directory.get_path() / "new";
  Index tail_last_index = 0;
  Index replacement_index = 0;
};

TEST_F(DamagedSourceTest, SurvivorSuppliesTheRestOfATruncatedBackup) {
  for (const char* extension : {".entries", ".uncommitted"}) {
    const fs::path path = find_file(backup, extension);
    for (const std::uintmax_t size_bytes : {fs::file_size(path) / 2, std::uintmax_t{0}}) {
      fs::resize_file(path, size_bytes);
      if (size_bytes > 0) std::fstream(path) << "xx";  // Without its header, the file may have held any index.
      EXPECT_EQ(recover_from_source(backup, "may lack later commands"), tail_last_index);
    }
  }
}

TEST_F(DamagedSourceTest, ArchiveWithACorruptLastEntryReplacesALongerTail) {
  const fs::path path = find_file(archive, ".entries");
  flip_bit(path, fs::file_size(path) - 20);
  ASSERT_LT(last_index, tail_last_index);
  EXPECT_EQ(recover_from_source(archive, "is corrupt"), last_index - 1);
}

TEST_F(DamagedSourceTest, CorruptArchiveStillCancelsTheTail) {
  const fs::path path = find_file(archive, ".entries");
  flip_bit(path, read_file(path).find("replacement"));
  EXPECT_EQ(recover_from_source(archive, "is corrupt"), replacement_index - 1);

  // Now no intact entry follows the last common one.
  const std::string content = read_file(path);
  Bytes entries = std::as_bytes(std::span(content)).subspan(sizeof(ArchiveHeader));
  const std::string survivor_log = read_file(segment_path);
  const auto get_offset = [&] { return content.size() - entries.size(); };
  while (survivor_log.find(content.substr(get_offset(), sizeof(EntryHeader))) != std::string::npos) {
    ASSERT_TRUE(take_entry(entries));
  }
  flip_bit(path, get_offset() + offsetof(EntryHeader, timestamp_ns));
  EXPECT_EQ(recover_from_source(archive, "is corrupt"), load_struct<EntryHeader>(entries).index);
}

TEST_F(DamagedSourceTest, BackupDoesNotRestoreATailThatDetachedEntriesCancel) {
  restart_only(cluster, {});
  survivor_id = (survivor_id % 3) + 1;
  const auto [path, offset] = find_command(cluster, survivor_id, "committed");
  const std::size_t size_bytes =
      find_command(cluster, survivor_id, "replacement").second - sizeof(EntryHeader) - offset;
  std::fstream(path).seekp(static_cast<std::streamoff>(offset)) << std::string(size_bytes, 'x');
  restart_only(cluster, {survivor_id});
  EXPECT_LT(recover_from_source(backup, "no intact one follows entry"), replacement_index);
}

TEST(IncompleteLogTest, RecoverForOtherHostsFailsIfTheRestoreWould) {
  const TemporaryDirectory directory;
  TestCluster cluster;
  cluster.start_cluster();
  wait_for_write(cluster, 3, cluster.deposit_amount(1, 5).at("index"));
  restart_only(cluster, {3});
  EXPECT_THAT(cluster.run_command({"recover", "--survivors", "3", "--lost-replicas", "1,2", "--hosts", "127.0.0.1",
                                   "--set", "max_accounts=16", "--directory", directory.get_path() / "new"}),
              FailsWith("max_accounts"));
}

TEST(IncompleteLogTest, RecoverKeepsTheDirectoriesOfEachHost) {
  const TemporaryDirectory directory;
  const fs::path volume = directory.get_path() / "volume";
  TestCluster cluster({.overrides = {"replica.1.snapshot_directory=snapshots", "replica.3.host=127.0.0.3",
                                     "replica.3.data_directory=" + volume.string()}});
  cluster.start_cluster();
  wait_for_write(cluster, 3, 1);
  restart_only(cluster, {3});
  const CommandResult result = cluster.run_command(
      {"recover", "--survivors", "3", "--lost-replicas", "1,2", "--hosts", "127.0.0.3,log-4,log-5", "--replicas", "3",
       "--set", "replica.3.data_directory=/mnt/log", "--directory", directory.get_path() / "new"});
  ASSERT_THAT(result, Succeeds());
  const Config config = load_config(directory.get_path() / "new/cluster.toml");
  EXPECT_EQ(config.get_node(1).data_directory, volume);
  EXPECT_EQ(config.get_node(2).data_directory, directory.get_path() / "new/replica-2");
  EXPECT_EQ(config.get_node(2).snapshot_directory, directory.get_path() / "new/snapshots");
  EXPECT_EQ(config.get_node(3).data_directory, "/mnt/log");
}

TEST(IncompleteLogTest, RestoreOntoASurvivorAdvisesNoDeletion) {
  const TemporaryDirectory directory;
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  ASSERT_THAT(cluster.run_command({"archive", "--directory", directory.get_path(), "--to", "1"}), Succeeds());
  const TestCluster restored(
      {.replica_count = 1, .overrides = {"replica.1.data_directory=" + cluster.get_node(1).data_directory.string()}});
  const CommandResult result = restored.run_command({"restore", "--from", directory.get_path()});
  EXPECT_THAT(result, FailsWith("move them aside"));
  EXPECT_THAT(result.error, testing::Not(testing::HasSubstr("delete")));
}

TEST(IncompleteLogTest, RestoreOfAUsedConfigurationSavesNoIntent) {
  const TemporaryDirectory directory;
  const TemporaryDirectory copy_directory;
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  ASSERT_THAT(cluster.run_command({"archive", "--directory", directory.get_path(), "--to", "1"}), Succeeds());
  cluster.get_nodes().kill_node(1);
  fs::remove_all(cluster.get_node(1).data_directory);
  EXPECT_THAT(cluster.run_command({"restore", "--from", directory.get_path() / "missing"}), FailsWith("cannot list"));
  EXPECT_FALSE(fs::exists(get_restore_intent_path(cluster.get_config_path())));

  // Only the cluster id shows that the operator's copy has been used.
  cluster.reboot_node(1);
  const fs::path copy_path = copy_directory.get_path() / "cluster.toml";
  fs::copy(cluster.get_config_path(), copy_path);
  EXPECT_THAT(run_flatlog({"restore", "--config", copy_path, "--from", directory.get_path()}), FailsWith("cluster id"));
  EXPECT_FALSE(fs::exists(get_restore_intent_path(copy_path)));
}

TEST(IncompleteLogTest, FailedRestoreOntoAnEmptyVolumeCannotBeFormatted) {
  const TestCluster cluster({.replica_count = 1});
  fs::create_directory(cluster.get_node(1).data_directory);
  EXPECT_THAT(cluster.run_command({"restore", "--from", cluster.get_directory() / "missing"}),
              FailsWith("cannot list"));
  EXPECT_THAT(cluster.run_command({"format", "--replica", "1"}), FailsWith("has not finished"));
}

TEST(IncompleteLogTest, RestoreOfTheLastReplicaDeletesTheIntent) {
  const TemporaryDirectory directory;
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  ASSERT_THAT(cluster.run_command({"archive", "--directory", directory.get_path(), "--to", "1"}), Succeeds());
  const TestCluster restored;
  for (const ReplicaId id : {1, 2, 3}) {
    ASSERT_THAT(
        restored.run_command({"restore", "--from", directory.get_path(), "--to", "1", "--replica", fmt::to_string(id)}),
        Succeeds());
    EXPECT_EQ(fs::exists(get_restore_intent_path(restored.get_config_path())), id < 3);
  }
}

}  // namespace
}  // namespace flatlog::cluster_test
