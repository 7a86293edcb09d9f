// `admin replace` and `admin drain` on real processes.
#include <fstream>
#include <list>
#include <set>

#include "cluster/deposit_load.h"
#include "config/config_file.h"
#include "support/mount_namespace.h"

namespace flatlog::cluster_test {
namespace {

// An operator's machine, with its own copy of cluster.toml as that is at the construction.
class OperatorHost {
 public:
  explicit OperatorHost(const TestCluster& cluster) : base_port_(cluster.get_node(1).address.port) {
    std::filesystem::copy_file(cluster.get_config_path(), get_config_path());
  }

  [[nodiscard]] std::filesystem::path get_config_path() const { return directory_.get_path() / kConfigFileName; }
  [[nodiscard]] std::filesystem::path get_output_path(ReplicaId old_id) const {
    return directory_.get_path() / fmt::format("successor-{}", old_id) / kConfigFileName;
  }

  [[nodiscard]] Arguments make_arguments(Arguments arguments) const {
    arguments.insert(arguments.end(), {"--config", get_config_path()});
    return arguments;
  }
  [[nodiscard]] Arguments make_replacement(ReplicaId old_id) const {
    return make_arguments({"admin", "replace", "--replica", std::to_string(old_id), "--host", "127.0.0.1", "--port",
                           std::to_string(base_port_ + 10 + old_id), "--output",
                           get_output_path(old_id).parent_path()});
  }

  // Runs `admin replace` until it has written the new replica's file, and returns that.
  [[nodiscard]] Config write_replica_files(ReplicaId old_id) const {
    const FlatlogProcess command(make_replacement(old_id));
    wait_until("the new replica's file", [&] { return std::filesystem::exists(get_output_path(old_id)); });
    return load_config(get_output_path(old_id));
  }

  // Runs `admin replace`, and the new replica with the file that it writes.
  void replace_voter(ReplicaId old_id, ReplicaId new_id) {
    FlatlogProcess command(make_replacement(old_id));
    wait_until("the new replica's file", [&] { return std::filesystem::exists(get_output_path(old_id)); });
    replicas_.emplace_back(
        Arguments{"serve", "--config", get_output_path(old_id), "--replica", std::to_string(new_id)});
    EXPECT_THAT(command.wait_for_result(), Succeeds());
  }

 private:
  int base_port_;
  TemporaryDirectory directory_;
  std::list<FlatlogProcess> replicas_;
};

TEST(ReplacementTest, WritesTheClustersCapacitiesAndEachMembersOwnTable) {
  TestCluster cluster({.overrides = {"replica.1.leader_priority=0"}});
  OperatorHost host(cluster);
  const OperatorHost outdated_host(cluster);
  cluster.set_key("max_accounts", "54321");
  cluster.start_cluster();
  const Arguments status = outdated_host.make_arguments({"status", "--wait-ms", "60000"});
  wait_until("status names the capacity", [&] { return run_flatlog(status).error.find("54321") != std::string::npos; });

  host.replace_voter(1, 4);
  EXPECT_EQ(load_config(host.get_output_path(1)).state_machine_options.at("max_accounts"), 54321);
  EXPECT_THAT(run_flatlog(outdated_host.make_replacement(2)), FailsWith("has no [[replica]] table for member 4"));
  wait_until("status names the member",
             [&] { return run_flatlog(status).error.find("no table for member 4") != std::string::npos; });
  host.replace_voter(2, 5);
  EXPECT_EQ(load_config(host.get_output_path(2)).get_node(4).leader_priority, 0);

  const CommandResult permission =
      run_flatlog(outdated_host.make_arguments({"admin", "allow-bare-majority", "--timeout-ms", "60000", "--json"}));
  EXPECT_THAT(permission.parse_json().at("replicas").get<std::vector<int>>(), testing::IsSupersetOf({3, 4, 5}));
}

TEST(ReplacementTest, WritesTheClustersRingAndLogSizes) {
  TestCluster cluster({.replica_count = 1});
  const OperatorHost host(cluster);
  const Config outdated = load_config(host.get_config_path());
  cluster.set_key("segment_count", std::to_string(outdated.segment_count + 1));
  cluster.set_key("ring_size_mib", std::to_string(2 * outdated.ring_size_bytes / kMebibyte));
  cluster.start_cluster();
  const Config written = host.write_replica_files(1);
  EXPECT_EQ(written.segment_count, outdated.segment_count + 1);
  EXPECT_EQ(written.ring_size_bytes, 2 * outdated.ring_size_bytes);
}

TEST(ReplacementTest, WritesTheLeadersSharedKeysAndKeepsTheLocalOnes) {
  TestCluster cluster({.replica_count = 1});
  cluster.set_key("max_write_kib", "16384");  // Above half a segment.
  const OperatorHost host(cluster);
  const Config outdated = load_config(host.get_config_path());
  cluster.set_key("subscriber_timeout_ms", "54321");
  cluster.set_key("segment_size_mib", std::to_string(2 * outdated.segment_size_bytes / kMebibyte));
  cluster.set_key("disk_backend", R"("blocking")");
  ASSERT_THAT(cluster.run_command({"admin", "skip-command", "--session-id", "7", "--sequence", "9"}), Succeeds());
  cluster.start_cluster();
  const Config written = host.write_replica_files(1);
  EXPECT_EQ(written.subscriber_timeout_ns, 54321 * kMillisecond);
  EXPECT_EQ(written.segment_size_bytes, 2 * outdated.segment_size_bytes);
  EXPECT_EQ(written.segment_count, outdated.segment_count);
  EXPECT_THAT(written.skipped_commands, testing::ElementsAre(SessionCommandId{7, 9}));
  EXPECT_EQ(written.disk_backend, outdated.disk_backend);
  const Arguments status = host.make_arguments({"status", "--wait-ms", "60000"});
  std::string warnings;
  wait_until("status names the key",
             [&] { return (warnings = run_flatlog(status).error).find("segment_size_mib") != std::string::npos; });
  EXPECT_THAT(warnings, testing::Not(testing::ContainsRegex("segment_count|max_write_kib")));
}

TEST(ReplacementTest, WritesTheKeysThatAHigherElectionTimeoutRequires) {
  TestCluster cluster({.replica_count = 1, .overrides = {"recovery_timeout_ms=1000"}});
  const OperatorHost host(cluster);
  for (const char* key : {"election_timeout_ms", "recovery_timeout_ms"}) cluster.set_key(key, "1200");
  cluster.start_cluster();
  EXPECT_EQ(host.write_replica_files(1).recovery_timeout_ns, 1200 * kMillisecond);
}

TEST(ReplacementTest, WritesNoOptionFromAnEmbeddedStateMachinesParameter) {
  TestCluster cluster({.replica_count = 1, .state_machine = "payments"});
  // The last field is the parameter of payment_timeout_ms, in nanoseconds.
  std::ofstream(cluster.get_directory() / "node-1.build") << "1 1 0 0 0 5000000000";
  LocalCluster servers({cluster.get_config_path(), FLATLOG_EMBEDDED_SERVER});
  cluster.get_nodes().format_replicas();
  servers.start_node(1);
  cluster.wait_for_leader();
  EXPECT_THAT(OperatorHost(cluster).write_replica_files(1).state_machine_options, testing::IsEmpty());
}

TEST(ReplacementTest, WritesTheLeadersOptionsOfAnEmbeddedStateMachine) {
  TestCluster cluster({.replica_count = 1, .state_machine = "payments"});
  const OperatorHost host(cluster);
  const auto add_options = [](const std::filesystem::path& path, const std::string& lines) {
    const std::string header = "\n[payments]\n";
    std::string text = read_file(path);
    std::ofstream(path) << text.replace(text.find(header), header.size(), header + lines);
  };
  add_options(host.get_config_path(), "payment_timeout_ms = 1000\nretry_count = 3\n");
  add_options(cluster.get_config_path(), "payment_timeout_ms = 5000\n");
  std::ofstream(cluster.get_directory() / "node-1.build") << "1 1 0 0 0 5000000000";
  LocalCluster servers({cluster.get_config_path(), FLATLOG_EMBEDDED_SERVER});
  cluster.get_nodes().format_replicas();
  servers.start_node(1);
  cluster.wait_for_leader();
  EXPECT_EQ(host.write_replica_files(1).state_machine_options,
            (StateMachineOptions{{"payment_timeout_ms", 5000}, {"retry_count", 0}}));
}

TEST(ReplacementTest, AddsNoLearnerWhoseCertificateItCannotWrite) {
  TestCluster cluster({.replica_count = 1, .init_arguments = {"--tls"}});
  cluster.start_cluster();
  const OperatorHost host(cluster);
  const std::filesystem::path tls_directory = host.get_config_path().parent_path() / "tls";
  std::filesystem::create_directory(tls_directory);
  run_in_mount_namespace([&] {
    bind_directory(cluster.get_directory() / "tls", tls_directory);
    ASSERT_EQ(mount(nullptr, tls_directory.c_str(), nullptr, MS_REMOUNT | MS_BIND | MS_RDONLY, nullptr), 0);
    EXPECT_THAT(run_flatlog(host.make_replacement(1)), FailsWith("Read-only file system"));
  });
  wait_until("a status without a learner",
             [&] { return cluster.get_status().value("learners", Json()) == Json::array(); });
}

TEST(ReplacementTest, WritesNoFileForAnIdBeforeTheClusterHasAssignedIt) {
  TestCluster cluster;
  const OperatorHost host(cluster);
  cluster.start_cluster();
  FlatlogProcess first(host.make_replacement(1));
  FlatlogProcess second(host.make_replacement(2));
  std::set<ReplicaId> new_ids;
  for (const ReplicaId old_id : {1, 2}) {
    wait_until("the new replica's file", [&] { return std::filesystem::exists(host.get_output_path(old_id)); });
    new_ids.insert(load_config(host.get_output_path(old_id)).nodes.back().id);
  }
  EXPECT_THAT(new_ids, testing::ElementsAre(4, 5));
}

TEST(ReplacementTest, ResumesWithTwoVotersAfterThePromotion) {
  TestCluster cluster({.replica_count = 2});
  cluster.start_cluster();
  cluster.configure_new_replica(3);
  const Arguments arguments = {"admin", "replace", "--replica", "1", "--with", "3"};
  {
    Arguments first_arguments = arguments;
    first_arguments.insert(first_arguments.end(), {"--config", cluster.get_config_path()});
    const FlatlogProcess interrupted(first_arguments);
    wait_until("the learner's addition", [&] { return cluster.get_status().value("learners", Json()) == Json({3}); });
  }
  const FlatlogProcess replica({"serve", "--config", cluster.get_config_path(), "--replica", "3"});
  wait_until("the promotion",
             [&] { return cluster.run_command({"admin", "promote", "--replica", "3"}).exit_status == 0; });
  wait_until("three voters", [&] { return cluster.get_status().value("voters", Json()) == Json({1, 2, 3}); });
  EXPECT_THAT(cluster.run_command({"admin", "replace", "--replica", "2", "--with", "3"}),
              FailsWith("is a voter already"));
  EXPECT_EQ(cluster.run_request(arguments).at("removed_replica"), 1);
}

TEST(ReplacementTest, FormatRefusesARunningClusterWithOnlyTheNodesCertificate) {
  TestCluster cluster({.init_arguments = {"--tls"}});
  cluster.start_cluster();
  cluster.reboot_node(3);
  const OperatorHost host(cluster);
  const std::filesystem::path tls_directory = host.get_config_path().parent_path() / "tls";
  std::filesystem::create_directory(tls_directory);
  for (const char* name : {"ca.pem", "node-3.pem", "node-3.key"})
    std::filesystem::copy(cluster.get_directory() / "tls" / name, tls_directory);
  EXPECT_THAT(run_flatlog(host.make_arguments({"format", "--replica", "3"})),
              FailsWith("belongs to a running cluster"));
}

TEST(ReplacementTest, WritesTheFilesOfANewHostAndResumes) {
  TestCluster cluster({.init_arguments = {"--tls"}});
  const ReplicaId old_id = cluster.start_cluster();
  DepositLoad load(cluster);
  const TemporaryDirectory host;
  const auto make_arguments = [&](int port) -> Arguments {
    return {"admin",    "replace",      "--replica", std::to_string(old_id),
            "--host",   "127.0.0.1",    "--port",    std::to_string(port),
            "--output", host.get_path()};
  };
  const int port = cluster.get_node(1).address.port + 10;
  const int other_port = cluster.get_node(old_id % 3 + 1).address.port;
  EXPECT_THAT(cluster.run_command(make_arguments(other_port)), FailsWith("is a voter already"));
  EXPECT_THAT(cluster.run_command(make_arguments(cluster.get_node(old_id).address.port)),
              FailsWith("has that address itself"));
  Arguments arguments = make_arguments(port);
  arguments.insert(arguments.end(), {"--timeout-ms", "1000"});
  wait_until("the learner's addition", [&] {
    EXPECT_THAT(cluster.run_command(arguments), testing::Not(Succeeds()));
    return cluster.get_status().value("learners", Json()) == Json({4});
  });
  EXPECT_THAT(cluster.run_command(make_arguments(port + 1)), FailsWith("select another --output"));
  EXPECT_FALSE(std::filesystem::exists(host.get_path() / "tls/ca.key"));

  FlatlogProcess replica({"serve", "--config", host.get_path() / kConfigFileName, "--replica", "4"});
  for (int count = 0; count < 2; ++count) EXPECT_EQ(cluster.run_request(make_arguments(port)).at("replica"), 4);
  cluster.get_nodes().kill_node(old_id);
  load.wait_for_acknowledgements(100);
  const std::uint64_t deposit_count = load.finish_load();
  const Json voters = cluster.run_request({"admin", "wait-healthy"}).at("replicas");
  EXPECT_THAT(voters.get<std::vector<ReplicaId>>(),
              testing::UnorderedElementsAre(old_id % 3 + 1, (old_id + 1) % 3 + 1, 4));
  EXPECT_EQ(cluster.read_balance(DepositLoad::kAccountId), deposit_count);
}

TEST(ReplacementTest, DrainShowsInTheStatusAndRefusesASecondOne) {
  TestCluster cluster;
  const ReplicaId id = cluster.start_cluster();
  cluster.run_request({"admin", "wait-healthy"});
  EXPECT_NE(cluster.run_request({"admin", "drain", "--replica", std::to_string(id)}).at("leader_id"), id);
  wait_until("the drain's status", [&] { return cluster.get_status().value("drained_members", Json()) == Json({id}); });
  const CommandResult second = cluster.run_command({"admin", "drain", "--replica", std::to_string(id % 3 + 1)});
  EXPECT_THAT(second, FailsWith("is drained"));
  EXPECT_EQ(second.parse_json().at("reason"), "replica_not_caught_up");
  cluster.run_request({"admin", "undrain", "--replica", std::to_string(id)});
  wait_until("the end of the drain",
             [&] { return cluster.get_status().value("drained_members", Json()) == Json::array(); });
}

}  // namespace
}  // namespace flatlog::cluster_test
