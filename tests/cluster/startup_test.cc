#include <unistd.h>

#include <fstream>
#include <regex>
#include <utility>

#include "cluster/test_cluster.h"

namespace flatlog::cluster_test {
namespace {

using testing::AllOf;

class StartupTest : public testing::Test {
 protected:
  [[nodiscard]] CommandResult run_format() const { return cluster.run_command({"format", "--replica", "1"}); }
  [[nodiscard]] Arguments get_serve_arguments() const {
    return {"serve", "--config", cluster.get_config_path(), "--replica", "1"};
  }
  [[nodiscard]] CommandResult run_serve() const { return run_flatlog(get_serve_arguments()); }

  TestCluster cluster{{.replica_count = 1}};
};

TEST_F(StartupTest, InitNeverOverwritesTheConfiguration) {
  const std::string text = read_file(cluster.get_config_path());
  EXPECT_THAT(run_flatlog({"init", "--directory", cluster.get_directory()}), FailsWith("already exists"));
  EXPECT_EQ(read_file(cluster.get_config_path()), text);
}

TEST_F(StartupTest, RootDoesNotServeAnotherUsersReplica) {
  if (geteuid() != 0) GTEST_SKIP() << "chown needs root";
  ASSERT_THAT(run_format(), Succeeds());
  ASSERT_EQ(chown((cluster.get_node(1).data_directory / "metadata").c_str(), 54321, 0), 0);
  EXPECT_THAT(run_serve(), FailsWith("belongs to user 54321"));
}

TEST(DoctorTest, CreatesNoDirectoryAndSeparatesItsColumns) {
  const TemporaryDirectory directory;
  const CommandResult result = run_flatlog({"doctor", "--directory", directory.get_path() / "new/data",
                                            "--duration-s=1", "--rate=100", "--replicas=1", "--connections=1"});
  EXPECT_THAT(result, Succeeds());
  EXPECT_THAT(result.output, testing::HasSubstr("locked memory compaction "));
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
}

TEST_F(StartupTest, FormatNeverOverwritesData) {
  cluster.start_cluster();
  cluster.deposit_amount(1, 5);
  cluster.get_nodes().stop_nodes();
  EXPECT_THAT(run_format(), FailsWith(cluster.get_node(1).data_directory.string()));
  cluster.get_nodes().start_nodes();
  EXPECT_EQ(cluster.read_balance(1), 5);
}

TEST_F(StartupTest, WrongConfigurationIsReportedWithItsLine) {
  cluster.set_key("ring_size_mib", "3");
  EXPECT_THAT(run_serve(), AllOf(FailsWith("cluster.toml, line "), FailsWith("use 2 or 4")));
}

TEST_F(StartupTest, UnknownReplicaIdListsTheConfiguredOnes) {
  EXPECT_THAT(cluster.run_command({"serve", "--replica", "7"}), FailsWith("use one of 1"));
}

TEST_F(StartupTest, UsedPortIsRefused) {
  ASSERT_THAT(run_format(), Succeeds());
  for (const std::uint16_t port : {cluster.get_node(1).address.port, cluster.get_node(1).metrics_port}) {
    const LoopbackSocket occupant;
    ASSERT_TRUE(occupant.listen_on_port(port));
    EXPECT_THAT(run_serve(), AllOf(FailsWith(std::to_string(port)), FailsWith("in use")));
  }
}

TEST_F(StartupTest, LockedDirectoryIsRefused) {
  cluster.start_cluster();
  const TestCluster other(
      {.replica_count = 1, .overrides = {"replica.1.data_directory=" + cluster.get_node(1).data_directory.string()}});
  EXPECT_THAT(other.run_command({"serve", "--replica", "1"}), FailsWith("locked"));
  EXPECT_EQ(cluster.deposit_amount(1, 5).at("available"), 5);
}

TEST_F(StartupTest, DirectoryOfAnotherClusterIsRefused) {
  TestCluster other({.replica_count = 1});
  other.get_nodes().format_replicas();
  std::filesystem::rename(other.get_node(1).data_directory, cluster.get_node(1).data_directory);
  EXPECT_THAT(run_serve(), FailsWith(std::to_string(other.get_nodes().get_config().cluster_id)));
}

TEST_F(StartupTest, DirectoryWithOtherFilesIsRefusedAndKept) {
  const std::filesystem::path directory = cluster.get_node(1).data_directory;
  std::filesystem::create_directory(directory);
  std::ofstream(directory / "notes.txt") << "text";
  EXPECT_THAT(run_format(), FailsWith("notes.txt"));
  EXPECT_THAT(run_serve(), FailsWith("notes.txt"));
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory), {}), 1);
}

TEST_F(StartupTest, TooLittleMemoryIsReportedWithTheBudget) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "under ThreadSanitizer, the arena's limit of 64 GiB refuses this configuration first";
#endif
  if (std::cmp_greater(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE), 200 * kGibibyte))
    GTEST_SKIP() << "the largest budget may fit this host";
  cluster.set_key("ring_size_mib", "65536");
  cluster.set_key("queue_size_kib", "1048576");
  cluster.set_key("max_window_slots", "268435456");
  cluster.set_key("max_holds", "500000000");
  cluster.set_key("max_accounts", "500000000");
  EXPECT_THAT(run_serve(), AllOf(FailsWith("memory"), FailsWith("available")));
}

TEST_F(StartupTest, TooLittleDiskIsRefusedBeforeWriting) {
  cluster.set_key("segment_size_mib", "2048");
  cluster.set_key("segment_count", "65536");
  // The file size limit bounds what a broken check could write.
  const Arguments prefix = {"/bin/sh", "-c", R"(ulimit -f 4096 && exec "$0" "$@")"};
  EXPECT_THAT(
      FlatlogProcess({"format", "--config", cluster.get_config_path(), "--replica", "1"}, prefix).wait_for_result(),
      FailsWith("segment_count"));
  EXPECT_TRUE(std::filesystem::is_empty(cluster.get_node(1).data_directory));
}

TEST_F(StartupTest, TooFewDescriptorsAreReportedWithTheLimit) {
  ASSERT_THAT(run_format(), Succeeds());
  const Arguments prefix = {"/bin/sh", "-c", R"(ulimit -n 99 && exec "$0" "$@")"};
  EXPECT_THAT(FlatlogProcess(get_serve_arguments(), prefix).wait_for_result(),
              AllOf(FailsWith("descriptors"), FailsWith("99")));
}

TEST_F(StartupTest, TmpfsNeedsAllowVolatileStorage) {
  const ScopedDirectory tmpfs(create_unique_directory("/dev/shm", "flatlog-test"));
  const TestCluster other(
      {.replica_count = 1,
       .overrides = {"allow_volatile_storage=false", "replica.1.data_directory=" + tmpfs.get_path().string()}});
  EXPECT_THAT(other.run_command({"format", "--replica", "1"}), FailsWith("allow_volatile_storage"));
  EXPECT_THAT(other.run_command({"serve", "--replica", "1"}), FailsWith("allow_volatile_storage"));
}

TEST_F(StartupTest, PlaintextOutsideLoopbackIsRefused) {
  cluster.set_key("host", R"("0.0.0.0")");
  EXPECT_THAT(run_serve(), FailsWith("insecure = true"));
}

TEST_F(StartupTest, DedicatedThreadsNeedEnoughCpus) {
  const TestCluster other;
  other.set_key("thread_mode", R"("dedicated")");
  EXPECT_THAT(other.run_command({"serve", "--replica", "1"}), FailsWith("allowed CPUs"));
}

TEST(InitTest, PrintedMemoryCoversTheBudgetOfServe) {
  const auto parse_number = [](const std::string& text, const char* pattern) {
    std::smatch match;
    return std::regex_search(text, match, std::regex(pattern)) ? std::stod(match[1]) : 0;
  };
  const TemporaryDirectory directory;
  const PortRange ports = claim_port_range();
  const CommandResult result =
      run_flatlog({"init", "--directory", directory.get_path(), "--replicas", "1", "--hosts", "localhost",
                   "--base-port", std::to_string(ports.base_port), "--set", "state_machine=sequencer", "--set",
                   "thread_mode=compact", "--set", "ring_size_mib=16", "--set", "max_window_slots=1024"});
  ASSERT_THAT(result, Succeeds());
  FlatlogProcess server({"serve", "--config", directory.get_path() / "cluster.toml", "--replica", "1", "--json"});
  server.wait_for_output("consumers up to");
  const double budget_mib = parse_number(server.read_output(), "memory budget: ([0-9]+) MiB");
  ASSERT_GT(budget_mib, 0);
  EXPECT_GE(parse_number(result.output, "about ([0-9.]+) GiB of memory") * 1024, budget_mib);
}

}  // namespace
}  // namespace flatlog::cluster_test
