// After `recover`, the old cluster acknowledges no command until an operator unseals it.
#include <fstream>

#include "client/endpoint.h"
#include "cluster/survivors.h"
#include "net/linux_network.h"
#include "operations/cluster_seal.h"
#include "operations/lost_majority.h"
#include "os/linux_clock.h"
#include "provision/external_files.h"
#include "stream/stream_connection.h"

namespace flatlog::cluster_test {
namespace {

namespace fs = std::filesystem;

bool is_replica_sealed(const TestCluster& cluster, ReplicaId id) {
  return cluster.get_node_status(id).at("wait_reason") == "sealed";
}

void wait_for_seal(const TestCluster& cluster, ReplicaId id) {
  wait_until("the seal", [&] { return is_replica_sealed(cluster, id); });
}

// Three replicas with a balance of 100, of which only replica 3 runs.
class SealTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.start_cluster();
    cluster_.deposit_amount(1, 100);
    cluster_.wait_for_convergence();
    restart_only(cluster_, {3});
  }

  CommandResult run_recover(const std::string& name = "new", const std::string& lost_ids = "1,2",
                            const std::string& survivor_ids = "3") {
    return cluster_.run_command({"recover", "--survivors", survivor_ids, "--lost-replicas", lost_ids, "--directory",
                                 directory_.get_path() / name, "--replicas", "1", "--base-port", "0"});
  }

  // The timeout is longer than an election.
  void expect_refused_deposit() {
    EXPECT_THAT(cluster_.run_command({"ledger", "deposit", "--account", "1", "--amount", "1", "--timeout-ms", "4000"}),
                FailsWith("not_leader"));
  }

  TestCluster& get_cluster() { return cluster_; }
  LocalCluster& get_nodes() { return cluster_.get_nodes(); }
  fs::path get_record_path() {
    return ExternalFiles(cluster_.get_config_path(), get_nodes().get_config().cluster_id, 3).seal_record;
  }

 private:
  TemporaryDirectory directory_;
  TestCluster cluster_{{.init_arguments = {"--tls"}}};
};

TEST_F(SealTest, RestartedSurvivorCompletesNoMajorityUntilItIsUnsealed) {
  ASSERT_THAT(run_recover(), Succeeds());
  restart_only(get_cluster(), {1, 3});
  expect_refused_deposit();
  EXPECT_THAT(get_cluster().get_status().value("explanation", ""), testing::HasSubstr("`flatlog admin unseal`"));

  get_cluster().run_request({"admin", "unseal"});
  get_cluster().deposit_amount(1, 10);
  restart_only(get_cluster(), {1, 3});
  EXPECT_EQ(get_cluster().read_balance(1), 110);
}

TEST_F(SealTest, SealSurvivesTheLossOfEitherDirectory) {
  ASSERT_THAT(run_recover(), Succeeds());
  const fs::path copy_path =
      get_cluster().get_node(3).data_directory / fmt::format("metadata.seal-{}", get_nodes().get_config().cluster_id);
  for (const fs::path& path : {get_record_path(), copy_path, get_record_path()}) {
    wait_until("both copies", [&] { return read_file(copy_path) == read_file(get_record_path()); });
    get_nodes().kill_node(3);
    ASSERT_TRUE(fs::remove(path));
    restart_only(get_cluster(), {3});
    wait_for_seal(get_cluster(), 3);
  }
}

TEST_F(SealTest, ReplicasLearnTheSealOfAVoterThatLacksTheirAddresses) {
  ASSERT_THAT(run_recover(), Succeeds());
  // They return at other ports, which only their own file names.
  std::string text = read_file(get_cluster().get_config_path());
  for (const ReplicaId id : {1, 2}) {
    const std::uint16_t port = get_cluster().get_node(id).address.port;
    const std::string line = fmt::format("\nport = {}\n", port);
    text.replace(text.find(line), line.size(), fmt::format("\nport = {}\n", port + 10));
  }
  std::ofstream(get_cluster().get_config_path()) << text;
  for (const ReplicaId id : {1, 2}) get_nodes().start_node(id);
  for (const ReplicaId id : {1, 2}) wait_for_seal(get_cluster(), id);
}

TEST_F(SealTest, SurvivorSealsAMajorityThatReturns) {
  ASSERT_THAT(run_recover(), Succeeds());
  for (const ReplicaId id : {1, 2}) get_nodes().start_node(id);
  for (const ReplicaId id : {1, 2}) wait_for_seal(get_cluster(), id);
  get_nodes().kill_node(3);
  expect_refused_deposit();

  // The survivor misses the unseal, and must not seal the others again.
  get_cluster().run_request({"admin", "unseal"});
  get_cluster().deposit_amount(1, 10);
  get_nodes().start_node(3);
  get_cluster().wait_for_convergence();
  EXPECT_EQ(get_cluster().read_balance(1), 110);
}

// The replicas cannot tell this from an unseal that came first, on a host whose clock was ahead.
TEST_F(SealTest, UnsealEndsNoSealThatItHasNotSeen) {
  get_cluster().run_request({"admin", "seal"});
  restart_only(get_cluster(), {1, 2});
  EXPECT_EQ(get_cluster().run_request({"admin", "unseal"}).at("sealed_count"), 0);
  get_cluster().deposit_amount(1, 10);
  get_nodes().start_node(3);
  for (const ReplicaId id : {1, 2, 3}) wait_for_seal(get_cluster(), id);
  EXPECT_EQ(get_cluster().run_request({"admin", "unseal"}).at("sealed_count"), 3);
  get_cluster().wait_for_convergence();
  EXPECT_THAT(get_cluster().run_command({"admin", "seal"}), FailsWith("has not lost its majority"));
  EXPECT_EQ(get_cluster().read_balance(1), 110);
}

TEST_F(SealTest, ReplicaThatRemembersAnEarlierUnsealLearnsTheNext) {
  std::string previous_record;
  for (int count = 0; count < 2; ++count) {
    restart_only(get_cluster(), {1});
    get_cluster().run_request({"admin", "seal"});
    get_cluster().run_request({"admin", "unseal"});
    get_nodes().start_node(3);
    wait_until("replica 3 saves the end of this seal", [&] { return read_file(get_record_path()) != previous_record; });
    previous_record = read_file(get_record_path());
  }
  EXPECT_EQ(get_cluster().deposit_amount(1, 10).at("available"), 110);
}

TEST_F(SealTest, UnsealEndsDifferentSeals) {
  for (const ReplicaId id : {3, 1}) {
    restart_only(get_cluster(), {id});
    get_cluster().run_request({"admin", "seal"});
  }
  restart_only(get_cluster(), {1, 2, 3});
  for (const ReplicaId id : {1, 2, 3}) wait_for_seal(get_cluster(), id);
  get_cluster().run_request({"admin", "unseal"});
  EXPECT_EQ(get_cluster().deposit_amount(1, 10).at("available"), 110);
}

TEST_F(SealTest, LoserOfTwoRecoveriesKeepsTheSealAndAdvisesNoUnseal) {
  const Config& config = get_nodes().get_config();
  LinuxClock clock;
  const std::unique_ptr<Network> network = create_client_network(config, "admin");
  ClusterSeal loser(config, AdminClient(config, *network, clock).get_statuses(kTimeoutNs), *network, clock, kTimeoutNs);
  loser.seal_replicas();
  ASSERT_THAT(run_recover(), Succeeds());
  EXPECT_THAT([&] { loser.confirm_seal(); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("leave the old cluster sealed")));
  testing::internal::CaptureStderr();
  loser.cancel_seal();
  EXPECT_EQ(testing::internal::GetCapturedStderr(), "");
  restart_only(get_cluster(), {3});
  EXPECT_TRUE(is_replica_sealed(get_cluster(), 3));
}

TEST_F(SealTest, FailedRecoverCancelsOnlyItsOwnSeal) {
  EXPECT_THAT(run_recover("first", "1"), FailsWith("replicas 2 may hold acknowledged commands"));
  wait_until("the cancellation", [&] { return !is_replica_sealed(get_cluster(), 3); });
  ASSERT_THAT(run_recover("second"), Succeeds());
  EXPECT_THAT(run_recover("third", "1"), FailsWith("replicas 2 may hold acknowledged commands"));
  restart_only(get_cluster(), {3});
  EXPECT_TRUE(is_replica_sealed(get_cluster(), 3));
}

TEST_F(SealTest, FailedRecoverCancelsNoSealOfAnAbsentReplica) {
  ASSERT_THAT(run_recover(), Succeeds());
  restart_only(get_cluster(), {1});
  EXPECT_THAT(run_recover("second", "2", "1"), FailsWith("replicas 3 may hold acknowledged commands"));
  get_nodes().start_node(3);
  expect_refused_deposit();
  wait_for_seal(get_cluster(), 1);
}

TEST_F(SealTest, SealThatCannotBeSavedIsRefused) {
  fs::create_directories(get_record_path() / "file");
  EXPECT_THAT(get_cluster().run_command({"admin", "seal", "--timeout-ms", "2000"}), FailsWith("has not saved"));
  fs::remove_all(get_record_path());
  EXPECT_THAT(run_recover(), Succeeds());
}

TEST_F(SealTest, CorruptRecordStopsTheReplica) {
  ASSERT_THAT(run_recover(), Succeeds());
  get_nodes().kill_node(3);
  fs::resize_file(get_record_path(), 0);
  get_nodes().start_node(3);
  EXPECT_EQ(get_nodes().wait_for_exit(3, kTimeoutNs), 1);
  EXPECT_THAT(read_file(get_nodes().get_log_path(3)), testing::HasSubstr("unknown whether replica 3 is sealed"));
}

TEST_F(SealTest, RequestNeedsTheAdminRole) {
  EXPECT_THAT(get_cluster().run_command({"admin", "seal", "--certificate", "client"}), testing::Not(Succeeds()));
  EXPECT_FALSE(is_replica_sealed(get_cluster(), 3));
}

TEST(SealWarningTest, RecoverFromAnObserverWarnsThatNoVoterIsSealed) {
  TestCluster cluster({.replica_count = 1, .init_arguments = {"--observers=1"}});
  cluster.start_cluster();
  cluster.deposit_amount(1, 100);
  cluster.wait_for_convergence();
  cluster.get_nodes().kill_node(1);
  const CommandResult result =
      cluster.run_command({"recover", "--survivors", "2", "--lost-replicas", "1", "--directory",
                           cluster.get_directory() / "new", "--replicas", "1", "--base-port", "0"});
  ASSERT_THAT(result, Succeeds());
  EXPECT_THAT(result.error, testing::HasSubstr("no voter is sealed"));
}

TEST(SealWarningTest, RecoverWarnsIfASourceShowsTheRemovalOfTheSurvivor) {
  TestCluster cluster({.replica_count = 5});
  cluster.start_cluster();
  cluster.deposit_amount(1, 100);
  cluster.wait_for_convergence();
  cluster.get_nodes().kill_node(5);
  cluster.deposit_amount(1, 1);
  cluster.run_request({"admin", "remove", "--replica", "5"});
  const fs::path root = cluster.get_directory();
  const Index index = cluster.run_request({"admin", "snapshot"}).at("index");
  ASSERT_THAT(cluster.run_command({"archive", "--directory", root / "entries", "--to", std::to_string(index)}),
              Succeeds());
  wait_until("a backup with the snapshot", [&] {
    fs::remove_all(root / "snapshot");
    return cluster.run_command({"backup", "--directory", root / "snapshot"}).parse_json().at("snapshot_index") >= index;
  });
  restart_only(cluster, {5});
  for (const std::string source : {"entries", "snapshot"}) {
    const CommandResult result =
        cluster.run_command({"recover", "--survivors", "5", "--lost-replicas", "1,2,3,4", "--from", root / source,
                             "--directory", root / ("new-" + source), "--replicas", "1", "--base-port", "0"});
    ASSERT_THAT(result, Succeeds());
    EXPECT_EQ(result.parse_json().at("voter_sealed"), false) << source;
    EXPECT_THAT(result.error, testing::HasSubstr("no voter is sealed"));
  }
}

TEST(SealWarningTest, OnlyAVoterOfTheLatestMembershipCounts) {
  NodeStatuses nodes(3);
  for (const ReplicaId id : {1, 2, 3}) {
    nodes[id - 1] = {.id = id, .reachability = Reachability::kUnreachable};
  }
  nodes[0].reachability = Reachability::kAnswered;
  Membership& membership = nodes[0].status.membership;
  for (const ReplicaId id : {1, 2}) membership.add_member({.id = id, .is_voter = 1});
  EXPECT_FALSE(has_current_voter(nodes, {})) << "replica 3 may have replaced replica 1";
  membership.add_member({.id = 3, .is_voter = 1});
  EXPECT_TRUE(has_current_voter(nodes, {}));
  membership.add_member({.id = 4, .is_voter = 1});
  EXPECT_FALSE(has_current_voter(nodes, {})) << "the removal of replica 1 may have followed";
  membership.remove_member(1);
  EXPECT_FALSE(has_current_voter(nodes, {}));
}

TEST(SealAuthorityTest, OnlyAVoterSealsAReplica) {
  TestCluster cluster({.replica_count = 1, .init_arguments = {"--observers=1"}});
  cluster.start_cluster();
  LinuxClock clock;
  // A subscriber, an observer, and a replica outside the membership.
  for (const ReplicaId id : {0, 2, 7}) {
    const std::unique_ptr<Network> network =
        create_linux_network({.cluster_id = cluster.get_nodes().get_config().cluster_id, .node_id = id});
    StreamConnection connection(*network, clock,
                                {.id = 1, .address = cluster.get_node(1).address, .avoids_leader = false},
                                {.type = StreamFrameType::kExchangeSeal, .idle_timeout_ns = kTimeoutNs});
    if (id == 0) {
      EXPECT_THROW(connection.read_frame(kTimeoutNs), StreamFailure);
    } else {
      EXPECT_EQ(load_struct<std::uint64_t>(connection.wait_for_frame(StreamFrameType::kSeal).payload), 0);
    }
  }
  cluster.deposit_amount(1, 5);
}

}  // namespace
}  // namespace flatlog::cluster_test
