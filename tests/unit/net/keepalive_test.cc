#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <set>
#include <vector>

#include "os/socket.h"

namespace flatlog {
namespace {

TEST(KeepaliveTest, SocketsCreatedTogetherHaveDifferentIdleTimeouts) {
  std::vector<FileDescriptor> sockets(64);
  std::set<int> timeouts_s;
  for (FileDescriptor& socket : sockets) {
    socket = create_socket(AF_INET);
    int timeout_s = 0;
    socklen_t size_bytes = sizeof(timeout_s);
    ASSERT_EQ(getsockopt(socket.get(), IPPROTO_TCP, TCP_KEEPIDLE, &timeout_s, &size_bytes), 0);
    timeouts_s.insert(timeout_s);
  }
  EXPECT_EQ(timeouts_s, (std::set{8, 9, 10, 11, 12, 13, 14, 15}));
}

}  // namespace
}  // namespace flatlog
