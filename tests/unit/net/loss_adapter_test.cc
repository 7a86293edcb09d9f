#include "net/loss_adapter.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "os/socket.h"
#include "support/io_test_support.h"

namespace flatlog {
namespace {

std::string get_congestion_control(int socket) {
  std::array<char, 16> name{};
  socklen_t size_bytes = name.size() - 1;
  CHECK(getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size_bytes) == 0);
  return name.data();
}

// Makes `socket` drop every packet whose random number is below `threshold`.
void set_loss_threshold(int socket, std::uint32_t threshold) {
  std::array<sock_filter, 4> filter{
      {{BPF_LD | BPF_W | BPF_ABS, 0, 0, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM)},
       {BPF_JMP | BPF_JGE | BPF_K, 0, 1, threshold},
       {BPF_RET | BPF_K, 0, 0, UINT32_MAX},
       {BPF_RET | BPF_K, 0, 0, 0}}};
  const sock_fprog program{filter.size(), filter.data()};
  CHECK(setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)) == 0);
}

TEST(LossAdapterTest, ConnectionUsesBbrOnlyWhileItLosesPackets) {
  if (!is_bbr_available()) GTEST_SKIP() << "net.ipv4.tcp_allowed_congestion_control lacks bbr";
  const FileDescriptor listener = create_socket(AF_INET);
  SocketAddress address = parse_numeric_address("127.0.0.1", 0).value_or(SocketAddress{});
  ASSERT_EQ(bind(listener.get(), address.get_pointer(), address.size_bytes), 0);
  ASSERT_EQ(getsockname(listener.get(), address.get_pointer(), &address.size_bytes), 0);
  ASSERT_EQ(listen(listener.get(), 1), 0);
  const FileDescriptor sender = create_socket(AF_INET);
  set_option(sender.get(), IPPROTO_TCP, TCP_MAXSEG, 1460);
  static_cast<void>(connect(sender.get(), address.get_pointer(), address.size_bytes));
  FileDescriptor receiver;
  ASSERT_TRUE(wait_until([&] {
    receiver = FileDescriptor(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    return receiver.is_open();
  }));

  LossAdapter adapter;
  const std::vector<std::byte> bytes(4000);
  const auto send_until_selected = [&](std::string_view name) {
    return wait_until([&] {
      for (int count = 0; count < 100 && get_congestion_control(sender.get()) != name; ++count) {
        const std::size_t size_bytes = send_to_socket(sender.get(), bytes).size_bytes;
        if (size_bytes > 0) adapter.record_write(sender.get(), size_bytes);
        discard_input(receiver.get());
      }
      return get_congestion_control(sender.get()) == name;
    });
  };
  EXPECT_EQ(get_congestion_control(sender.get()), "reno");
  set_loss_threshold(receiver.get(), UINT32_MAX / 50);
  EXPECT_TRUE(send_until_selected("bbr"));
  set_loss_threshold(receiver.get(), 0);
  EXPECT_TRUE(send_until_selected("reno"));
}

}  // namespace
}  // namespace flatlog
