#include <linux/filter.h>

#include "net/linux_connection.h"
#include "network_fixture.h"
#include "os/socket.h"

namespace flatlog {
namespace {

using DeadHostTest = NetworkFixture;

void drop_all_packets(int socket) {
  sock_filter drop_packet{.code = BPF_RET | BPF_K};
  const sock_fprog program{1, &drop_packet};
  ASSERT_EQ(setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)), 0);
}

TEST_F(DeadHostTest, UnacknowledgedDurationGrowsOnceTheOtherSideDropsAllPackets) {
  start_server();
  const auto [consumer, node] = connect_pair(add_network(make_dialer_options()), Channel::kStream);
  EXPECT_EQ(node->get_unacknowledged_duration_ns(), 0);
  drop_all_packets(dynamic_cast<LinuxConnection&>(*consumer).get_socket());
  ASSERT_EQ(node->write_bytes(std::array<std::byte, 32>{}).size_bytes, 32);
  const Connection& connection = *node;
  EXPECT_TRUE(wait_until([&] { return connection.get_unacknowledged_duration_ns() >= 500 * kMillisecond; }));
}

// A receiver that runs out of buffer memory drops data for which it had announced space.
TEST_F(DeadHostTest, UnacknowledgedDurationGrowsAfterTheOtherSideHasShrunkItsWindow) {
  start_server();
  const auto [consumer, node] = connect_pair(add_network(make_dialer_options()), Channel::kStream);
  const Connection& connection = *node;
  const int node_socket = dynamic_cast<LinuxConnection&>(*node).get_socket();
  const int socket = dynamic_cast<LinuxConnection&>(*consumer).get_socket();
  const std::array<std::byte, 10000> data{};
  ASSERT_EQ(node->write_bytes(data).size_bytes, data.size());
  ASSERT_TRUE(wait_until([&] { return !has_unacknowledged_output(node_socket); }));
  const int buffer_size_bytes = 1;
  ASSERT_EQ(setsockopt(socket, SOL_SOCKET, SO_RCVBUF, &buffer_size_bytes, sizeof(buffer_size_bytes)), 0);
  ASSERT_EQ(node->write_bytes(data).size_bytes, data.size());
  drop_all_packets(socket);
  EXPECT_TRUE(wait_until([&] { return connection.get_unacknowledged_duration_ns() >= 500 * kMillisecond; }));
}

}  // namespace
}  // namespace flatlog
