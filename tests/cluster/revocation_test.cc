// Runs `admin revoke`, and the replacement of the CA with its commands taken from docs/operations/security.md.
#include <fmt/format.h>

#include <fstream>

#include "client/admin_client.h"
#include "client/endpoint.h"
#include "cluster/deposit_load.h"
#include "cluster/test_cluster.h"
#include "net/revocation_file.h"
#include "os/linux_clock.h"
#include "provision/external_files.h"
#include "stream/remote_log.h"
#include "support/known_issue.h"
#include "tls/certificates.h"

namespace flatlog::cluster_test {
namespace {

namespace fs = std::filesystem;

std::vector<std::string> read_documented_steps() {
  const std::string text = read_file(fs::path(FLATLOG_SOURCE_DIRECTORY) / "docs/operations/security.md");
  const std::size_t section_start = text.find("\n## Replace the CA\n");
  const std::size_t section_end = text.find("\n## ", section_start + 1);
  const std::string_view fence = "```sh\n";
  std::vector<std::string> steps;
  for (std::size_t start = text.find(fence, section_start); start < section_end; start = text.find(fence, start)) {
    start += fence.size();
    steps.push_back(text.substr(start, text.find("```", start) - start));
  }
  return steps;
}

// Returns the index of a deposit whose commit node `id` has stored.
Index store_deposit(TestCluster& cluster, ReplicaId id) {
  const Index index = cluster.deposit_amount(1, 5).at("index");
  const Index next_index = cluster.deposit_amount(1, 5).at("index");  // It records the commit of the first.
  wait_until("the write", [&] { return cluster.get_node_status(id).at("durable_index") >= next_index; });
  return index;
}

// The cluster's directory stands for all machines, and operator_directory for the one that keeps ca.key.
class RevocationTest : public testing::Test {
 protected:
  RevocationTest() {
    EXPECT_THAT(cluster.run_command({"admin", "issue-certificate", "--name", "gateway-7"}), Succeeds());
    EXPECT_THAT(cluster.run_command({"admin", "issue-certificate", "--name", "alice", "--role", "admin"}), Succeeds());
    fs::copy(cluster.get_config_path(), operator_directory.get_path());
    fs::copy(installed_path, issued_path);
    cluster.start_cluster();
  }

  [[nodiscard]] int run_step(const std::string& commands) const {
    const std::string script = fmt::format("cd '{}'\nPATH='{}':$PATH\n{}", operator_directory.get_path().string(),
                                           fs::path(FLATLOG_EXECUTABLE).parent_path().string(), commands);
    return ChildProcess({.arguments = {"/bin/sh", "-e", "-c", script}}).wait_for_exit();
  }

  void install_file(const std::string& name, const std::string& installed_name) const {
    fs::copy(issued_path / name, installed_path / "temporary");
    fs::rename(installed_path / "temporary", installed_path / installed_name);
  }

  std::size_t count_reloads(ReplicaId id) {
    const std::string log = read_file(cluster.get_nodes().get_log_path(id));
    std::size_t reload_count = 0;
    for (std::size_t offset = 0; (offset = log.find("reloaded TLS", offset)) != std::string::npos; ++offset)
      ++reload_count;
    return reload_count;
  }

  // Waits for the reloads, where the procedure waits a second.
  void install_files(const std::vector<std::string>& names) {
    const std::array reload_counts = {count_reloads(1), count_reloads(2), count_reloads(3)};
    for (const std::string& name : names) install_file(name, name);
    for (const ReplicaId id : {1, 2, 3}) {
      wait_until("the reload", [&] { return count_reloads(id) > reload_counts.at(id - 1); });
    }
  }

  // Runs the command on the operator's machine, so that no other process reads the file that it writes.
  void revoke_remotely(const std::string& name) const {
    ASSERT_EQ(run_step(fmt::format("flatlog admin revoke --config cluster.toml --name {} --timeout-ms 60000", name)),
              0);
  }

  // Returns once the node listens.
  void start_without_data(ReplicaId id) {
    fs::remove_all(cluster.get_node(id).data_directory);
    cluster.get_nodes().start_node(id);
    wait_until("the port", [&] { return LoopbackSocket().connect_to_port(cluster.get_node(id).address.port); });
  }

  CommandResult read_balance_as(const std::string& name) const {
    return cluster.run_command({"ledger", "balance", "--account", "1", "--certificate", name});
  }

  // Returns once node 3 has stopped, and stores the commit of entry 1.
  void stop_third_node() {
    store_deposit(cluster, 3);
    cluster.get_nodes().kill_node(3);
    cluster.wait_for_leader();
  }

  // Starts node 3, and reads entry 1 from it as a subscriber.
  CommandResult read_from_third_node() {
    cluster.get_nodes().start_node(3);
    return cluster.run_command({"tail", "--replica", "3", "--from", "1", "--to", "1", "--timeout-ms", "30000"});
  }

  TestCluster cluster{{.init_arguments = {"--tls"}}};
  TemporaryDirectory operator_directory;
  fs::path installed_path = cluster.get_directory() / "tls";
  fs::path issued_path = operator_directory.get_path() / "tls";
};

TEST_F(RevocationTest, DocumentedProcedureRevokesOldKeysAndKeepsRolesAndSessions) {
  const std::vector<std::string> steps = read_documented_steps();
  ASSERT_EQ(steps.size(), 3);
  cluster.deposit_amount(1, 5);
  install_file("node-1.key", "leaked.key");
  DepositLoad load(cluster);
  load.wait_for_acknowledgements(100);

  EXPECT_NE(run_step(steps[2]), 0) << "there is no old CA yet";
  ASSERT_EQ(run_step(steps[0]), 0);
  install_files({"ca.pem"});
  EXPECT_NE(run_step(steps[2]), 0) << "the certificates in use are still from the old CA";
  ASSERT_EQ(run_step(steps[1]), 0);
  std::vector<std::string> names;
  for (const std::string& name : list_certificate_names(issued_path))
    names.insert(names.end(), {name + ".key", name + ".pem"});
  install_files(names);
  EXPECT_THAT(read_balance_as("gateway-7"), Succeeds());
  ASSERT_EQ(run_step(steps[2]), 0);
  install_files({"ca.pem"});
  EXPECT_THAT(read_balance_as("gateway-7"), testing::AnyOf(FailsWith("CA"), FailsWith("unknown ca")));

  load.wait_for_acknowledgements(100);
  expect_consistent_state(cluster, load.finish_load(), 3);
  install_file("node-1.pem", "leaked.pem");
  EXPECT_THAT(read_balance_as("leaked"), FailsWith("key values mismatch"));
  cluster.run_request({"admin", "snapshot", "--certificate", "alice"});
  const std::string index = cluster.deposit_amount(1, 5).at("index").dump();
  EXPECT_THAT(cluster.run_command({"tail", "--from", index, "--to", index}), Succeeds());
}

TEST_F(RevocationTest, CommandEndsOpenConnectionsAndOutlastsARestart) {
  const Index index = cluster.deposit_amount(1, 5).at("index");
  BlockingClient gateway(cluster.get_config_path(), {"gateway-7"});
  const auto send_command = [&] { return gateway.execute_command(view_bytes(std::uint64_t{0}), 2 * kSecond).status; };
  for (int count = 0; count < 20; ++count) wait_until("a reply", [&] { return send_command() == Status::kOk; });
  FlatlogProcess subscriber({"tail", "--config", cluster.get_config_path(), "--from", std::to_string(index)});
  subscriber.wait_for_output("deposit");
  DepositLoad load(cluster);

  for (const char* name : {"gateway-7", "subscriber"}) revoke_remotely(name);
  try {
    EXPECT_NE(send_command(), Status::kOk);
  } catch (const Error& error) {
    EXPECT_THAT(error.what(), testing::HasSubstr("is revoked"));
  }
  EXPECT_THAT(subscriber.wait_for_result(), FailsWith("is revoked"));
  load.wait_for_acknowledgements(100);
  expect_consistent_state(cluster, load.finish_load(), 3);

  cluster.run_request({"admin", "snapshot"});
  for (const ReplicaId id : {1, 2, 3}) cluster.restart_node(id);
  EXPECT_THAT(read_balance_as("gateway-7"), FailsWith("is revoked"));
  EXPECT_EQ(cluster.get_status().at("revoked_name_count"), 2);
  ASSERT_THAT(cluster.run_command({"admin", "issue-certificate", "--name", "gateway-7"}), Succeeds());
  EXPECT_THAT(read_balance_as("gateway-7"), Succeeds());
}

TEST_F(RevocationTest, CommandRevokesEarlierCertificatesAndSparesThoseInUse) {
  for (const auto& [name, text] : {std::pair("admin", "of this command"),
                                   {"node-1", "voter 1 may be using"},
                                   {"ca", "has no role"},
                                   {"nobody", "cannot read"}}) {
    EXPECT_THAT(cluster.run_command({"admin", "revoke", "--name", name}), FailsWith(text));
  }
  for (const char* suffix : {".pem", ".key"})
    install_file(std::string("gateway-7") + suffix, std::string("old") + suffix);
  const Arguments arguments = {"admin", "issue-certificate", "--all", "--config",
                               operator_directory.get_path() / "cluster.toml"};
  ASSERT_THAT(run_flatlog(arguments), Succeeds());
  const Arguments revoke_node = {"admin", "revoke", "--file", issued_path / "node-1.pem", "--keep-current"};
  EXPECT_THAT(cluster.run_command(revoke_node), FailsWith("voter 1 may be using"));
  install_files({"gateway-7.key", "gateway-7.pem", "node-1.key", "node-1.pem", "node-2.key", "node-2.pem", "node-3.key",
                 "node-3.pem"});
  cluster.run_request(revoke_node);
  cluster.run_request({"admin", "wait-healthy"});
  cluster.deposit_amount(1, 5);
  EXPECT_THAT(read_balance_as("old"), Succeeds());
  cluster.run_request({"admin", "revoke", "--name", "gateway-7", "--keep-current"});
  EXPECT_THAT(read_balance_as("old"), FailsWith("is revoked"));
  EXPECT_THAT(read_balance_as("gateway-7"), Succeeds());
}

TEST_F(RevocationTest, ReplicaWithoutDataOrLeaderStillRefusesTheCertificate) {
  revoke_remotely("subscriber");
  cluster.get_nodes().stop_nodes();
  start_without_data(1);
  EXPECT_THAT(cluster.run_command({"tail", "--replica", "1", "--from", "1"}), FailsWith("is revoked"));
}

TEST_F(RevocationTest, ClientRefusesARevokedNodeOnTheReportsOfTheOthersOrByTheFile) {
  cluster.get_nodes().kill_node(3);
  cluster.wait_for_leader();
  revoke_remotely("node-3");
  cluster.get_nodes().start_node(3);
  const Config& config = cluster.get_nodes().get_config();
  const std::unique_ptr<Network> network = create_client_network(config, "admin");
  LinuxClock clock;
  AdminClient client(config, *network, clock);
  wait_until("an answer of node 3",
             [&] { return client.get_status(3, kSecond).reachability == Reachability::kAnswered; });
  // The search for the leader reads the reports.
  wait_until("the refusal of node 3", [&] {
    client.send_to_leader(RequestType::kGetStatus, {}, kSecond);
    return client.get_status(3, kSecond).error.find("is revoked") != std::string::npos;
  });

  const auto read_status = [&] { return cluster.get_status().at("replicas").at(2).dump(); };
  EXPECT_THAT(read_status(), testing::Not(testing::HasSubstr("is revoked")));
  install_file("revocations", "revocations");
  EXPECT_THAT(read_status(), testing::HasSubstr("is revoked"));
}

TEST_F(RevocationTest, FileOfASecondOperatorHasTheRevocationsOfTheFirst) {
  cluster.run_request({"admin", "revoke", "--name", "gateway-7"});
  revoke_remotely("alice");
  install_file("revocations", "revocations");
  const ClusterId cluster_id = cluster.get_nodes().get_config().cluster_id;
  EXPECT_THAT(RevocationFile(get_revocation_path(installed_path), cluster_id).get_revocations(),
              testing::UnorderedElementsAre(read_certificate_stamp(issued_path / "gateway-7.pem", cluster_id),
                                            read_certificate_stamp(issued_path / "alice.pem", cluster_id)));
}

TEST_F(RevocationTest, KnownIssueNodeThatWasDownRefusesTheRevokedCertificate) {
  stop_third_node();
  revoke_remotely("subscriber");
  cluster.get_nodes().stop_nodes();
  check_known_issue(read_from_third_node().exit_status != 0,
                    "a node that was down during a revocation accepts the certificate until it has applied the entry");
}

TEST_F(RevocationTest, KnownIssueSubscriberWithoutTheFileRefusesARevokedNode) {
  stop_third_node();
  revoke_remotely("node-3");
  check_known_issue(read_from_third_node().exit_status != 0,
                    "a subscriber whose tls_directory lacks the file revocations reads from a revoked node");
}

TEST_F(RevocationTest, ArchiverWithAConsumerCertificateWarnsOfItsRefusedReports) {
  ASSERT_EQ(run_step("flatlog admin issue-certificate --config cluster.toml --name analytics --role subscriber"), 0);
  install_file("analytics.pem", "subscriber.pem");
  install_file("analytics.key", "subscriber.key");
  const fs::path log_path = cluster.get_directory() / "archiver.log";
  const ChildProcess archiver({.arguments = {FLATLOG_EXECUTABLE, "archive", "--config", cluster.get_config_path(),
                                             "--directory", cluster.get_directory() / "archive"},
                               .error_path = log_path});
  wait_until("the warning", [&] { return read_file(log_path).find("--role archiver") != std::string::npos; });
}

TEST_F(RevocationTest, AccessCheckAsksSilentReplicasConcurrentlyAndCanBeStopped) {
  for (const ReplicaId id : {1, 2, 3}) cluster.pause_node(id);
  RemoteLog log(cluster.get_nodes().get_config());
  LinuxClock clock;
  const Nanoseconds start_time_ns = clock.get_monotonic_ns();
  EXPECT_THROW(log.check_access(), ClusterUnreachable);
  EXPECT_LT(clock.get_monotonic_ns() - start_time_ns, 3 * LinuxNetworkOptions().handshake_timeout_ns);

  std::stop_source stop_source;
  stop_source.request_stop();
  EXPECT_NO_THROW(log.check_access(stop_source.get_token()));
}

TEST_F(RevocationTest, IssuesWithCaThatWasAppendedByHand) {
  const TemporaryDirectory other;
  create_certificate_authority(other.get_path(), cluster.get_nodes().get_config().cluster_id);
  fs::copy(other.get_path() / "ca.key", issued_path / "ca.key", fs::copy_options::overwrite_existing);
  const Arguments arguments = {"admin",  "issue-certificate", "--name",
                               "client", "--config",          operator_directory.get_path() / "cluster.toml"};
  EXPECT_THAT(run_flatlog(arguments), FailsWith("is not the key of any CA"));
  std::ofstream(issued_path / "ca.pem", std::ios::app) << read_file(other.get_path() / "ca.pem");
  ASSERT_THAT(run_flatlog(arguments), Succeeds());
  install_files({"ca.pem", "client.key", "client.pem"});
  EXPECT_EQ(cluster.deposit_amount(1, 5).at("available"), 5);
}

TEST_F(RevocationTest, NodeNameWithoutATableGetsNoCertificate) {
  const Arguments arguments = {"admin",   "issue-certificate", "--name",
                               "node-17", "--config",          operator_directory.get_path() / "cluster.toml"};
  EXPECT_THAT(run_flatlog(arguments), FailsWith("no node has that id"));
}

TEST(NewNodeTest, WithholdsItsLogUntilItHasBeenCurrent) {
  TestCluster cluster({.init_arguments = {"--tls"}});
  LocalCluster& nodes = cluster.get_nodes();
  const fs::path record_path =
      ExternalFiles(cluster.get_config_path(), nodes.get_config().cluster_id, 1).revocation_record;
  const auto is_outdated = [&] { return RevocationFile(record_path).is_outdated(); };
  nodes.format_replicas();
  nodes.start_node(1);
  wait_until("the mark of a new node", is_outdated);
  nodes.start_nodes();
  const Index index = cluster.deposit_amount(1, 5).at("index");
  cluster.deposit_amount(1, 5);  // It records the commit of the first.
  cluster.wait_for_convergence();
  wait_until("the end of the mark",
             [&] { return !is_outdated() && cluster.get_node_status(1).at("durable_index") > index; });

  const auto read_deposit = [&] {
    const std::string text = std::to_string(index);
    return cluster.run_command({"tail", "--replica", "1", "--from", text, "--to", text, "--timeout-ms", "1000"}).output;
  };
  // As after a restart in the middle of a rebuild.
  for (const ReplicaId id : {1, 2, 3}) nodes.kill_node(id);
  RevocationFile(record_path).set_outdated(true);
  nodes.start_node(1);
  wait_until("the entry", [&] { return cluster.get_node_status(1).at("commit_index") >= index; });
  EXPECT_EQ(read_deposit(), "");
  nodes.start_node(2);
  wait_until("the deposit", [&] { return !read_deposit().empty(); });
}

TEST(NewNodeTest, RecoverReadsAnObserverThatHasNotBeenCurrent) {
  TestCluster cluster({.init_arguments = {"--tls", "--observers", "1"}});
  LocalCluster& nodes = cluster.get_nodes();
  cluster.start_cluster();
  const Index index = store_deposit(cluster, 4);
  for (const ReplicaId id : {1, 2, 3, 4}) nodes.kill_node(id);
  // As after the loss of the voters in the middle of its first copy.
  RevocationFile(ExternalFiles(cluster.get_config_path(), nodes.get_config().cluster_id, 4).revocation_record)
      .set_outdated(true);
  nodes.start_node(4);
  wait_until("the entry", [&] { return cluster.get_node_status(4).at("commit_index") >= index; });
  const CommandResult result =
      cluster.run_command({"recover", "--survivors", "4", "--lost-replicas", "1,2,3", "--hosts", "127.0.0.1",
                           "--directory", cluster.get_directory() / "new"});
  ASSERT_THAT(result, Succeeds());
  EXPECT_GE(result.parse_json().at("last_index"), index);
}

}  // namespace
}  // namespace flatlog::cluster_test
