#include <linux/filter.h>

#include "net/linux_connection.h"
#include "network_fixture.h"

namespace flatlog {
namespace {

using DeadHostTest = NetworkFixture;

TEST_F(DeadHostTest, UnacknowledgedDurationGrowsOnceTheOtherSideDropsAllPackets) {
  start_server();
  const auto [consumer, node] = connect_pair(add_network(make_dialer_options()), Channel::kStream);
  EXPECT_EQ(node->get_unacknowledged_duration_ns(), 0);
  sock_filter drop_packet{.code = BPF_RET | BPF_K};
  const sock_fprog program{1, &drop_packet};
  const int socket = dynamic_cast<LinuxConnection&>(*consumer).get_socket();
  ASSERT_EQ(setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)), 0);
  ASSERT_EQ(node->write_bytes(std::array<std::byte, 32>{}).size_bytes, 32);
  const Connection& connection = *node;
  EXPECT_TRUE(wait_until([&] { return connection.get_unacknowledged_duration_ns() >= 500 * kMillisecond; }));
}

}  // namespace
}  // namespace flatlog
