// `recover` and `restore` keep every copy and setting, and are not misled by a limit.
#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>

#include "archive/archive_file.h"
#include "backup/hidden_nodes.h"
#include "cluster/survivors.h"
#include "config/config_file.h"
#include "provision/external_files.h"

namespace flatlog::cluster_test {
namespace {

namespace fs = std::filesystem;

using testing::HasSubstr;

class RecoveryEvidenceTest : public testing::Test {
 protected:
  // Leaves only replica 1 of two running, with a balance of 100.
  static void lose_majority(TestCluster& cluster) {
    cluster.start_cluster();
    cluster.deposit_amount(1, 100);
    cluster.wait_for_convergence();
    restart_only(cluster, {1});
  }

  [[nodiscard]] Arguments make_recover_arguments(const std::string& name, const Arguments& options = {}) const {
    Arguments arguments = {"recover",   "--survivors", "1", "--lost-replicas", "2", "--directory",
                           root / name, "--replicas",  "1", "--base-port",     "0"};
    arguments.insert(arguments.end(), options.begin(), options.end());
    return arguments;
  }

  static void expect_restored_balance(const Arguments& options) {
    TestCluster restored({.replica_count = 1});
    Arguments arguments = {"restore"};
    arguments.insert(arguments.end(), options.begin(), options.end());
    ASSERT_THAT(restored.run_command(arguments), Succeeds());
    restored.get_nodes().start_nodes();
    EXPECT_EQ(restored.read_balance(1), 100);
  }

  TemporaryDirectory directory;
  fs::path root = directory.get_path();
};

TEST_F(RecoveryEvidenceTest, FailedRestoreKeepsOnlyTheBackup) {
  TestCluster cluster({.replica_count = 2});
  lose_majority(cluster);
  const Arguments arguments = make_recover_arguments("new", {"--set", "max_accounts=16"});
  EXPECT_THAT(cluster.run_command(arguments), FailsWith("--from " + (root / "new/backup").string()));
  EXPECT_THAT(cluster.run_command(arguments), FailsWith("keep it and pass it with --from"));
  EXPECT_FALSE(fs::exists(root / "new/cluster.toml"));
  EXPECT_TRUE(fs::exists(get_restore_intent_path(root / "new/cluster.toml")));
  expect_restored_balance({"--from", root / "new/backup"});
}

TEST_F(RecoveryEvidenceTest, ProbeReportsEachOfManyNodes) {
  TestCluster cluster({.replica_count = 1, .init_arguments = {"--observers=25"}});
  cluster.start_cluster();
  RemoteLog log(cluster.get_nodes().get_config());
  const NodeConfig& node = cluster.get_node(2);
  wait_until("a probe of all nodes", [&] { return log.probe_nodes({&node, 1}).at(2).reached_ids.size() == 25; });
  for (const ReplicaId hidden_id : {1, 26}) {
    std::vector<NodeConfig> nodes = log.get_config().nodes;
    std::erase_if(nodes, [&](const NodeConfig& other) { return other.id == hidden_id; });
    EXPECT_THAT([&] { check_no_node_is_hidden(log, nodes); },
                testing::ThrowsMessage<Error>(HasSubstr(fmt::format("reaches node {}", hidden_id))));
  }
}

TEST_F(RecoveryEvidenceTest, SubscribersDoNotBlockRecover) {
  TestCluster cluster({.replica_count = 2, .overrides = {"max_subscribers=1", "subscriber_timeout_ms=60000"}});
  lose_majority(cluster);
  const Config& config = cluster.get_nodes().get_config();
  const std::unique_ptr<Network> network = create_client_network(config, "subscriber");
  LinuxClock clock;
  StreamConnection subscriber(*network, clock, {.id = 1, .address = cluster.get_node(1).address},
                              {.idle_timeout_ns = kTimeoutNs});
  ASSERT_TRUE(subscriber.read_frame(kTimeoutNs).has_value());
  EXPECT_THROW(RemoteLog(config).query_node(cluster.get_node(1)), StreamFailure);
  ASSERT_THAT(cluster.run_command(make_recover_arguments("new")), Succeeds());
  expect_restored_balance({"--from", root / "new/backup"});
}

TEST_F(RecoveryEvidenceTest, SettingsOfTheLogReplaceThoseOfTheOperatorsFile) {
  TestCluster cluster({.replica_count = 2, .overrides = {"default_hold_timeout_ms=5000", "max_accounts=2000"}});
  lose_majority(cluster);
  cluster.set_key("default_hold_timeout_ms", "1000");
  cluster.set_key("max_accounts", "100");
  ASSERT_THAT(cluster.run_command(make_recover_arguments("new")), Succeeds());
  const StateMachineOptions options = load_config(root / "new/cluster.toml").state_machine_options;
  EXPECT_EQ(options.at("default_hold_timeout_ms"), 5000);
  EXPECT_EQ(options.at("max_accounts"), 2000);
  ASSERT_THAT(cluster.run_command(make_recover_arguments("set", {"--set", "default_hold_timeout_ms=7"})), Succeeds());
  EXPECT_EQ(load_config(root / "set/cluster.toml").state_machine_options.at("default_hold_timeout_ms"), 7);
}

TEST_F(RecoveryEvidenceTest, RestoreChangesASettingOnlyOnRequest) {
  TestCluster cluster({.replica_count = 1, .overrides = {"id_retention_s=7200"}});
  cluster.start_cluster();
  cluster.deposit_amount(1, 100);
  const std::string backup = root / "backup";
  ASSERT_THAT(cluster.run_command({"backup", "--directory", backup}), Succeeds());
  EXPECT_THAT(TestCluster({.replica_count = 1}).run_command({"restore", "--from", backup}),
              FailsWith("id_retention_s = 7200"));
  expect_restored_balance({"--from", backup, "--allow-changed-settings"});
}

TEST_F(RecoveryEvidenceTest, UsageErrorOfRestoreBlocksAnEmptyCluster) {
  const TestCluster cluster({.replica_count = 1});
  EXPECT_THAT(cluster.run_command({"restore", "--from", root, "--to", "abc"}), FailsWith("is not valid"));
  EXPECT_THAT(cluster.run_command({"format", "--replica", "1"}), FailsWith("has not finished"));
}

TEST_F(RecoveryEvidenceTest, InterruptedRestoreBlocksAnEmptyCluster) {
  const TestCluster cluster({.replica_count = 1});
  // Opening it blocks, as on a slow volume.
  ASSERT_EQ(mkfifo((root / fmt::format("{:020}.entries", 1)).c_str(), S_IRWXU), 0);
  const FlatlogProcess restore({"restore", "--config", cluster.get_config_path(), "--from", root});
  wait_until("the intent", [&] { return fs::exists(get_restore_intent_path(cluster.get_config_path())); });
  EXPECT_THAT(cluster.run_command({"format", "--replica", "1"}), FailsWith("has not finished"));
}

TEST_F(RecoveryEvidenceTest, IntentInTheStateDirectoryBlocksAnEmptyCluster) {
  const TestCluster cluster({.replica_count = 1});
  // Not even root can create the file through this link.
  fs::create_symlink(root / "missing/file", get_restore_intent_path(cluster.get_config_path()));
  const auto run_with_state_directory = [&](Arguments arguments) {
    arguments.insert(arguments.end(), {"--config", cluster.get_config_path()});
    return FlatlogProcess(arguments, {"/usr/bin/env", fmt::format("{}={}", kStateDirectoryVariable, root.string())})
        .wait_for_result();
  };
  EXPECT_THAT(run_with_state_directory({"restore", "--from", root / "missing"}), FailsWith("cannot list"));
  EXPECT_THAT(run_with_state_directory({"format", "--replica", "1"}), FailsWith("has not finished"));
}

TEST_F(RecoveryEvidenceTest, OtherSourceReplacesACorruptSnapshot) {
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  const std::string early_index = cluster.deposit_amount(1, 60).at("index").dump();
  cluster.deposit_amount(1, 40);
  cluster.run_request({"admin", "snapshot"});
  const fs::path backup = root / "backup";
  const std::string index = cluster.run_command({"backup", "--directory", backup}).parse_json().at("last_index").dump();
  ASSERT_THAT(cluster.run_command({"archive", "--directory", root / "archive", "--to", index}), Succeeds());
  ASSERT_THAT(cluster.run_command({"archive", "--directory", root / "short", "--to", early_index}), Succeeds());
  fs::copy(backup, root / "copy");
  const fs::path snapshot_path = list_archive_files(backup, ArchiveFileType::kSnapshot).at(0).path;
  std::fstream(snapshot_path).seekp(sizeof(ArchiveHeader)) << "corrupt";

  for (const char* name : {"copy", "archive"}) {
    expect_restored_balance({"--from", root / name, "--from", backup, "--to", index});
  }
  EXPECT_THAT(TestCluster({.replica_count = 1})
                  .run_command({"restore", "--from", root / "short", "--from", backup, "--to", "latest"}),
              FailsWith("flatlog: " + snapshot_path.string() + " is corrupt"));
}

TEST_F(RecoveryEvidenceTest, CommandsRaiseTheSoftDescriptorLimit) {
  const TestClusterOptions options{.replica_count = 2, .overrides = {"segment_count=70", "segment_size_mib=1"}};
  const auto run_with_limit = [](const TestCluster& cluster, Arguments arguments) {
    arguments.insert(arguments.end(), {"--config", cluster.get_config_path()});
    return FlatlogProcess(arguments, {"/bin/sh", "-c", "ulimit -Sn 64 && exec \"$@\"", "sh"}).wait_for_result();
  };
  EXPECT_THAT(run_with_limit(TestCluster(options), {"format", "--replica", "1"}), Succeeds());
  TestCluster cluster(options);
  lose_majority(cluster);
  EXPECT_THAT(run_with_limit(cluster, {"inspect", "--replica", "2"}), Succeeds());
  ASSERT_THAT(run_with_limit(cluster, make_recover_arguments("new")), Succeeds());
  EXPECT_THAT(run_with_limit(TestCluster(options), {"restore", "--from", root / "new/backup"}), Succeeds());
}

}  // namespace
}  // namespace flatlog::cluster_test
