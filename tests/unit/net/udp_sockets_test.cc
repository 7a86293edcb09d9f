#include "net/udp_sockets.h"

#include <gtest/gtest.h>

#include <set>
#include <thread>

#include "io/packet.h"
#include "os/socket.h"
#include "support/io_test_support.h"

namespace flatlog {
namespace {

IpAddress parse_host(const char* host) {
  return convert_to_endpoint(*parse_numeric_address(host, 0).value_or(SocketAddress{}).get_pointer()).host;
}

struct Binding {
  const char* name;
  const char* bound_host;
  const char* dialed_host;
};

std::ostream& operator<<(std::ostream& stream, const Binding& binding) { return stream << binding.name; }

class UdpSocketsTest : public testing::TestWithParam<Binding> {
 protected:
  static constexpr std::size_t kSocketCount = 4;

  // The kernel chooses the TCP port, whose UDP counterpart may be in use.
  void SetUp() override {
    while (node_ == nullptr) {
      SocketAddress address = parse_numeric_address(GetParam().bound_host, 0).value_or(SocketAddress{});
      tcp_socket_ = create_socket(address.storage.ss_family);
      if (bind(tcp_socket_.get(), address.get_pointer(), address.size_bytes) != 0)
        GTEST_SKIP() << "the host has no IPv6";
      CHECK(getsockname(tcp_socket_.get(), address.get_pointer(), &address.size_bytes) == 0);
      node_endpoint_ = {parse_host(GetParam().dialed_host), convert_to_endpoint(*address.get_pointer()).port};
      node_ = UdpSockets::bind_beside(tcp_socket_.get(), kSocketCount);
    }
  }

  static void send_pattern(UdpSockets& sockets, std::size_t socket_index, Datagram datagram, std::size_t size_bytes) {
    std::vector<std::byte> bytes(size_bytes, static_cast<std::byte>(size_bytes));
    datagram.bytes = bytes;
    sockets.send_datagrams(socket_index, {&datagram, 1});
  }

  Datagram receive_datagram(UdpSockets& sockets) {
    Datagram datagram{buffer_};
    CHECK(wait_until([&] {
      socket_index_ = (socket_index_ + 1) % sockets.get_descriptors().size();
      return sockets.receive_datagrams(socket_index_, {&datagram, 1}) == 1;
    }));
    return datagram;
  }

  FileDescriptor tcp_socket_;
  IpEndpoint node_endpoint_;
  std::unique_ptr<UdpSockets> node_;
  std::unique_ptr<UdpSockets> client_ = UdpSockets::create_unbound(2);
  PacketBuffer buffer_{};
  std::size_t socket_index_ = 0;  // Of the last datagram received.
};

TEST_P(UdpSocketsTest, ReplyFromAnySocketHasTheDialedAddressAndReachesTheSendingSocket) {
  for (std::size_t index = 0; index < kSocketCount; ++index) {
    send_pattern(*client_, index % 2, {.remote = node_endpoint_}, kMaxDatagramBytes);
    const Datagram request = receive_datagram(*node_);
    ASSERT_EQ(request.bytes.size(), kMaxDatagramBytes);
    EXPECT_EQ(request.bytes.back(), static_cast<std::byte>(kMaxDatagramBytes));
    send_pattern(*node_, index, {.remote = request.remote, .local_host = node_endpoint_.host}, 10);
    const Datagram reply = receive_datagram(*client_);
    EXPECT_EQ(reply.bytes.size(), 10);
    EXPECT_EQ(reply.remote, node_endpoint_);
    EXPECT_EQ(socket_index_, index % 2);
  }
}

TEST_P(UdpSocketsTest, OversizedDatagramIsReceivedEmpty) {
  send_pattern(*client_, 0, {.remote = node_endpoint_}, kMaxDatagramBytes + 1);
  EXPECT_TRUE(receive_datagram(*node_).bytes.empty());
}

TEST_P(UdpSocketsTest, FailedDatagramDoesNotStopItsBatch) {
  std::vector<std::byte> bytes(70'000);  // More than UDP can carry.
  client_->send_datagrams(
      0, std::array{Datagram{MutableBytes(bytes).first(1), node_endpoint_}, Datagram{bytes, node_endpoint_},
                    Datagram{MutableBytes(bytes).first(3), node_endpoint_}});
  EXPECT_EQ((std::set{receive_datagram(*node_).bytes.size(), receive_datagram(*node_).bytes.size()}),
            (std::set<std::size_t>{1, 3}));
}

TEST_P(UdpSocketsTest, SegmentsArriveAsDatagramsAlsoIfTheKernelRefusesOffload) {
  for (const int has_no_checksum : {0, 1}) {
    // The kernel refuses segments with EINVAL on a socket that sends no checksums.
    set_option(client_->get_descriptors()[0].get(), SOL_SOCKET, SO_NO_CHECK, has_no_checksum);
    send_pattern(*client_, 0, {.remote = node_endpoint_, .segment_size_bytes = 100}, 4050);
    std::multiset<std::size_t> sizes;
    while (sizes.size() < 41) sizes.insert(receive_datagram(*node_).bytes.size());
    EXPECT_EQ(sizes.count(100), 40);
    EXPECT_EQ(sizes.count(50), 1);
  }
}

// Until it is connected, a new socket receives the datagrams of every sender to its port.
TEST_P(UdpSocketsTest, ConnectedSocketDeliversNoDatagramOfAnotherSender) {
  ASSERT_EQ(listen(tcp_socket_.get(), 1), 0);
  const SocketAddress address =
      parse_numeric_address(GetParam().dialed_host, node_endpoint_.port).value_or(SocketAddress{});
  const FileDescriptor dialed(socket(address.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(connect(dialed.get(), address.get_pointer(), address.size_bytes), 0);
  FileDescriptor accepted;
  ASSERT_TRUE(wait_until([&] {
    accepted = FileDescriptor(accept4(tcp_socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    return accepted.is_open();
  }));
  const std::unique_ptr<UdpSockets> peer = UdpSockets::connect_beside(dialed.get());
  if (peer == nullptr) GTEST_SKIP() << "the UDP counterpart of the ephemeral port is in use";
  const std::jthread other_sender([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) send_pattern(*client_, 0, {.remote = node_endpoint_}, 1);
  });
  for (int count = 0; count < 1000; ++count) {
    const std::unique_ptr<UdpSockets> connected = UdpSockets::connect_beside(accepted.get());
    ASSERT_NE(connected, nullptr);
    send_pattern(*peer, 0, {}, 2);
    std::size_t size_bytes = 0;
    while (size_bytes == 0) size_bytes = receive_datagram(*connected).bytes.size();
    ASSERT_EQ(size_bytes, 2);
    if (count > 0) continue;
    send_pattern(*peer, 0, {.segment_size_bytes = 100}, 250);
    Datagram coalesced;
    while (coalesced.bytes.empty()) coalesced = receive_datagram(*connected);
    ASSERT_EQ(std::pair(coalesced.bytes.size(), coalesced.segment_size_bytes), std::pair(250UL, 100UL));
  }
}

TEST_P(UdpSocketsTest, PortInUseGivesNoSockets) {
  node_.reset();
  SocketAddress address;
  CHECK(getsockname(tcp_socket_.get(), address.get_pointer(), &address.size_bytes) == 0);
  const FileDescriptor other(socket(address.storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(bind(other.get(), address.get_pointer(), address.size_bytes), 0);
  EXPECT_EQ(UdpSockets::bind_beside(tcp_socket_.get(), 1), nullptr);
}

INSTANTIATE_TEST_SUITE_P(Addresses, UdpSocketsTest,
                         testing::Values(Binding{"Ipv4", "127.0.0.1", "127.0.0.1"}, Binding{"Ipv6", "::1", "::1"},
                                         Binding{"Ipv4Wildcard", "0.0.0.0", "127.0.0.2"},
                                         Binding{"Ipv6Wildcard", "::", "::1"},
                                         Binding{"Ipv6WildcardFromIpv4", "::", "127.0.0.2"}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace flatlog
