// Datagrams and the takeover between threads, on real processes.
#include <csignal>
#include <list>

#include "cluster/deposit_load.h"
#include "cluster/test_cluster.h"
#include "os/thread_stall.h"

namespace flatlog::cluster_test {
namespace {

constexpr std::string_view kDatagramRequests = R"(requests_total{transport="udp"})";
constexpr std::string_view kConnectionRequests = R"(requests_total{transport="tcp"})";
constexpr std::string_view kRepeats = "repeated_datagram_requests_total";

std::uint64_t read_counter(const TestCluster& cluster, ReplicaId id, std::string_view name) {
  const std::string text = fetch_http(cluster.get_node(id).metrics_port, "/metrics");
  const std::string prefix = fmt::format("\nflatlog_{} ", name);
  const std::size_t offset = text.find(prefix);
  if (offset == std::string::npos) throw_error("node {} has no metric {}", id, name);
  return std::stoull(text.substr(offset + prefix.size()));
}

void wait_for_increase(const TestCluster& cluster, ReplicaId id, std::string_view name, std::uint64_t count) {
  const std::uint64_t target_count = read_counter(cluster, id, name) + count;
  wait_until(name, [&] { return read_counter(cluster, id, name) >= target_count; });
}

// The parameter selects TLS.
class DatagramClusterTest : public testing::TestWithParam<bool> {
 protected:
  static Arguments get_init_arguments() { return GetParam() ? Arguments{"--tls"} : Arguments{}; }
};

TEST_P(DatagramClusterTest, DatagramsCarryCommandsThroughAPauseAndAFailover) {
  TestCluster cluster({.init_arguments = get_init_arguments()});
  const ReplicaId leader_id = cluster.start_cluster();
  DepositLoad load(cluster, 1);
  wait_for_increase(cluster, leader_id, kDatagramRequests, 200);
  // The first copy and its retransmissions wait in the sockets.
  wait_until("a repeated request", [&] {
    cluster.get_nodes().signal_node(leader_id, SIGSTOP);
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    cluster.get_nodes().signal_node(leader_id, SIGCONT);
    load.wait_for_acknowledgements(10);
    return read_counter(cluster, leader_id, kRepeats) > 0;
  });
  cluster.get_nodes().kill_node(leader_id);
  wait_for_increase(cluster, cluster.wait_for_leader(), kDatagramRequests, 200);
  expect_consistent_state(cluster, load.finish_load(), 2);
}

TEST_P(DatagramClusterTest, SessionsReturnToDatagramsAfterTheLeaderIsPausedBeyondAnElection) {
  TestCluster cluster({.init_arguments = get_init_arguments()});
  const ReplicaId leader_id = cluster.start_cluster();
  DepositLoad load(cluster, 1);
  wait_for_increase(cluster, leader_id, kDatagramRequests, 200);
  cluster.pause_node(leader_id);
  load.wait_for_acknowledgements(10);
  cluster.get_nodes().signal_node(leader_id, SIGCONT);
  cluster.wait_for_convergence();
  wait_for_increase(cluster, cluster.wait_for_leader(), kDatagramRequests, 200);
  expect_consistent_state(cluster, load.finish_load(), 3);
}

// .ci/run also runs this under ThreadSanitizer.
TEST_P(DatagramClusterTest, StalledDedicatedThreadsLoseAndRepeatNoCommand) {
  TestCluster cluster(
      {.overrides = {"thread_mode=auto", "fault_injection=true"}, .init_arguments = get_init_arguments()});
  if (cluster.get_node(1).cpus.empty()) GTEST_SKIP() << "the host has too few CPUs for dedicated threads";
  cluster.set_key("thread_mode", R"("dedicated")");
  ReplicaId leader_id = cluster.start_cluster();
  std::list<DepositLoad> loads;
  // A session with a large window mostly uses its connection.
  for (const std::uint32_t window_size : {1, 1, 2, 4, 64}) loads.emplace_back(cluster, window_size);
  std::atomic<pid_t> process_id = cluster.get_nodes().get_process_id(leader_id);
  std::jthread staller([&](const std::stop_token& stop_token) {
    for (std::size_t count = 0; !stop_token.stop_requested(); ++count) {
      const pid_t target_id = process_id;
      const std::vector<pid_t> thread_ids = find_spinning_threads(target_id);
      if (!thread_ids.empty()) stall_thread(target_id, thread_ids[count % thread_ids.size()], 2 * kMillisecond);
      std::this_thread::sleep_for(std::chrono::milliseconds(3));
    }
  });
  for (int round = 0; round < 3; ++round) {
    if (round > 0) cluster.run_request({"admin", "transfer-leadership"});
    // A leader that gets no CPU for the election timeout is replaced, and then receives no more requests.
    leader_id = 0;
    std::uint64_t target_count = 0;
    wait_until("1,000 datagram requests at one leader", [&] {
      const ReplicaId previous_id = std::exchange(leader_id, cluster.wait_for_leader());
      process_id = cluster.get_nodes().get_process_id(leader_id);
      const std::uint64_t count = read_counter(cluster, leader_id, kDatagramRequests);
      if (leader_id != previous_id) target_count = count + 1000;
      return count >= target_count;
    });
    cluster.deposit_amount(1, 1);
    EXPECT_GT(read_counter(cluster, leader_id, kConnectionRequests), 0);
  }
  staller = {};
  std::uint64_t deposit_count = 0;
  for (DepositLoad& load : loads) deposit_count += load.finish_load();
  expect_consistent_state(cluster, deposit_count, 3);
  cluster.get_nodes().stop_nodes();
  for (const ReplicaId id : {1, 2, 3}) {
    EXPECT_THAT(read_file(cluster.get_nodes().get_log_path(id)), testing::Not(testing::HasSubstr("Sanitizer")));
  }
}

INSTANTIATE_TEST_SUITE_P(Transports, DatagramClusterTest, testing::Bool(),
                         [](const auto& parameter) { return parameter.param ? "Tls" : "Plaintext"; });

}  // namespace
}  // namespace flatlog::cluster_test
