#include <fmt/format.h>

#include <fstream>
#include <list>

#include "cluster/test_cluster.h"

namespace flatlog::cluster_test {
namespace {

using testing::StartsWith;

class MetricsPortTest : public testing::Test {
 protected:
  MetricsPortTest() { cluster.start_cluster(); }

  void send_request_start(const LoopbackSocket& connection, std::string_view text) const {
    ASSERT_TRUE(connection.connect_to_port(port));
    connection.send_bytes(std::as_bytes(std::span(text)));
  }

  TestCluster cluster{{.replica_count = 1}};
  std::uint16_t port = cluster.get_node(1).metrics_port;
};

TEST(ObserverReadinessTest, ParentThatHasNeverBeenCurrentMakesNoObserverReady) {
  TestCluster cluster({.replica_count = 1, .init_arguments = {"--observers=2", "--set=observer.3.parents=[2]"}});
  cluster.start_cluster();
  cluster.wait_for_convergence();
  cluster.get_nodes().stop_nodes();
  for (const ReplicaId id : {2, 3}) cluster.get_nodes().start_node(id);
  wait_until("the parent's heartbeats", [&] {
    const Json source = cluster.get_node_status(3).value("source", Json());
    return source.is_object() && source.at("age_ms") > 1500;
  });
  EXPECT_THAT(fetch_http(cluster.get_node(3).metrics_port, "/readyz"), testing::HasSubstr("HTTP/1.1 503"));
}

TEST(ObserverReadinessTest, ObserverIsReadyOnlyWhileItsLogIsCurrent) {
  TestCluster cluster({.replica_count = 1, .init_arguments = {"--observers", "1"}});
  std::ofstream(cluster.get_config_path(), std::ios::app) << "max_source_age_ms = 100\n";
  cluster.start_cluster();
  const std::uint16_t port = cluster.get_node(2).metrics_port;
  const auto wait_for_response = [&](const std::string& text) {
    wait_until(text, [&] { return fetch_http(port, "/readyz").find(text) != std::string::npos; });
  };
  wait_for_response("HTTP/1.1 200");
  cluster.get_nodes().kill_node(1);
  wait_for_response("not ready: the log has not been current");
  EXPECT_THAT(fetch_http(port, "/metrics"), testing::AllOf(testing::HasSubstr("\nflatlog_ready 0\n"),
                                                           testing::HasSubstr("\nflatlog_source_age_seconds ")));
  EXPECT_THAT(cluster.run_command({"status"}).output, testing::HasSubstr("the log of observer 2 has not been current"));
  cluster.get_nodes().start_node(1);
  wait_for_response("HTTP/1.1 200");
}

TEST_F(MetricsPortTest, OversizedRequestIsRefusedBeforeItEnds) {
  std::string request = "GET /livez HTTP/1.1\r\nHost: localhost\r\nX-Long: ";
  request.resize(16 * kKibibyte, 'a');
  const LoopbackSocket long_header;
  send_request_start(long_header, request);
  EXPECT_THAT(long_header.receive_bytes(12), testing::AnyOf("HTTP/1.1 431", ""));
}

TEST_F(MetricsPortTest, OversizedRequestIsNotBuffered) {
  const auto read_peak_memory_kib = [&] {
    const std::string status = read_file(fmt::format("/proc/{}/status", cluster.get_nodes().get_process_id(1)));
    return std::stoul(status.substr(status.find(':', status.find("VmHWM")) + 1));
  };
  const std::size_t initial_memory_kib = read_peak_memory_kib();
  const LoopbackSocket long_header;
  send_request_start(long_header, "GET /livez HTTP/1.1\r\nHost: localhost\r\nX-Long: " +
                                      std::string(64 * kMebibyte, 'a') + "\r\n\r\n");
  EXPECT_THAT(long_header.receive_bytes(12), testing::AnyOf("HTTP/1.1 431", ""));
  EXPECT_LT(read_peak_memory_kib(), initial_memory_kib + (16 * kMebibyte / kKibibyte));

  const LoopbackSocket long_body;
  send_request_start(long_body, "POST /livez HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1000000000\r\n\r\n");
  EXPECT_EQ(long_body.receive_bytes(12), "HTTP/1.1 501");
  EXPECT_THAT(fetch_http(port, "/livez"), StartsWith("HTTP/1.1 200"));
}

TEST_F(MetricsPortTest, UnfinishedRequestsDoNotBlockOthers) {
  std::list<LoopbackSocket> connections(300);
  for (const LoopbackSocket& connection : connections) send_request_start(connection, "GET /livez HTTP/1.1\r\n");
  EXPECT_THAT(fetch_http(port, "/livez"), StartsWith("HTTP/1.1 200"));
  // That answer did not have to wait for a timeout: the newest of the others is still open.
  const std::string_view request_end = "Host: localhost\r\n\r\n";
  connections.back().send_bytes(std::as_bytes(std::span(request_end)));
  EXPECT_EQ(connections.back().receive_bytes(12), "HTTP/1.1 200");
  EXPECT_EQ(connections.front().receive_bytes(12), "");
}

}  // namespace
}  // namespace flatlog::cluster_test
