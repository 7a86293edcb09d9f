#include <fcntl.h>
#include <poll.h>
#include <sys/wait.h>

#include <future>
#include <thread>

#include "net/linux_connection.h"
#include "network_fixture.h"

namespace flatlog {
namespace {

using testing::HasSubstr;
using LinuxNetworkTest = NetworkFixture;

std::string read_until_closed(const FileDescriptor& socket) {
  std::string text(1024, '\0');
  text.resize(receive_from_socket(socket.get(), std::as_writable_bytes(std::span(text)), MSG_WAITALL).size_bytes);
  return text;
}

TEST_F(LinuxNetworkTest, PortIsReservedButRefusesUntilListening) {
  Network& server = add_network(server_options_);
  EXPECT_THAT([&] { create_linux_network(server_options_); }, match_error("the port is in use"));
  Network& client = add_network(make_dialer_options());
  EXPECT_EQ(dial_server(client).status, DialStatus::kRefused);
  const auto listener = server.create_listener(std::array{Channel::kClient});
  server.start_listening();
  EXPECT_EQ(dial_server(client).status, DialStatus::kConnected);
  EXPECT_THAT(dial_server(client, Channel::kAdmin).error, HasSubstr("does not serve channel 4"));
}

TEST_F(LinuxNetworkTest, RestartedNodeBindsItsPortAgain) {
  start_server();
  Network& client = add_network(make_dialer_options());
  auto [dialed, accepted] = connect_pair(client);
  accepted.reset();
  listener_.reset();
  server_.reset();
  EXPECT_EQ(dial_server(client).status, DialStatus::kRefused);
  start_server();
  EXPECT_EQ(dial_server(client).status, DialStatus::kConnected);
}

TEST_F(LinuxNetworkTest, KilledNodeResetsItsConnectionsInsteadOfLeavingThemInTimeWait) {
  start_server();
  auto [dialed, accepted] = connect_pair(add_network(make_dialer_options()));
  delete &dynamic_cast<LinuxConnection&>(*accepted.release());  // Closes the descriptor as process exit does.
  const int socket = dynamic_cast<LinuxConnection&>(*dialed).get_socket();
  ASSERT_TRUE(is_readable(socket, 30'000));
  EXPECT_EQ(get_connect_error(socket), ECONNRESET);
}

TEST_F(LinuxNetworkTest, RecognizesLoopbackHosts) {
  for (const char* host : {"localhost", "127.0.0.1", "127.9.8.7", "::1", "0::1"}) EXPECT_TRUE(is_loopback_host(host));
  for (const char* host : {"0.0.0.0", "::", "192.0.2.1", "127.test", "localhost.test", ""}) {
    EXPECT_FALSE(is_loopback_host(host)) << host;
  }
}

TEST_F(LinuxNetworkTest, PlaintextOutsideLoopbackNeedsInsecure) {
  address_ = make_address("node.test", address_.port);
  server_options_.listen_address = address_;
  EXPECT_THAT([&] { start_server(); }, match_error("insecure = true"));
  server_options_.insecure = true;
  start_server();

  LinuxNetworkOptions options = make_dialer_options();
  options.lookup_host = [](const std::string&) { return std::vector<std::string>{"127.0.0.1"}; };
  const DialOutcome outcome = dial_server(add_network(options));
  EXPECT_EQ(outcome.status, DialStatus::kRejected);
  EXPECT_THAT(outcome.error, HasSubstr("insecure = true"));
  options.insecure = true;
  EXPECT_EQ(dial_server(add_network(options)).status, DialStatus::kConnected);
}

TEST_F(LinuxNetworkTest, SlowNameDelaysNoOtherDial) {
  start_server();
  std::promise<void> release;
  LinuxNetworkOptions options = make_dialer_options();
  options.insecure = true;
  options.lookup_host = [released = release.get_future().share()](const std::string& name) {
    if (name == "fast.test") return std::vector<std::string>{"127.0.0.1"};
    released.wait();
    throw_error("no such name");
  };
  Network& client = add_network(options);
  const auto slow_dialer = client.create_dialer();
  slow_dialer->start_dial(make_address("slow.test", address_.port), Channel::kClient, 1);
  address_ = make_address("fast.test", address_.port);
  EXPECT_EQ(dial_server(client).status, DialStatus::kConnected);
  EXPECT_EQ(slow_dialer->poll_dial().status, DialStatus::kPending);
  release.set_value();
  const DialOutcome outcome = wait_dial(*slow_dialer);
  EXPECT_EQ(outcome.status, DialStatus::kFailed);
  EXPECT_EQ(outcome.error, "no such name");
}

TEST_F(LinuxNetworkTest, ForkWaitsForALookup) {
  std::atomic<bool> has_started = false;
  std::atomic<bool> has_finished = false;
  LinuxNetworkOptions options = make_dialer_options();
  options.insecure = true;
  options.lookup_host = [&](const std::string&) {
    has_started = true;
    has_started.notify_one();
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    has_finished = true;
    return std::vector<std::string>{"127.0.0.1"};
  };
  const auto dialer = add_network(options).create_dialer();
  dialer->start_dial(make_address("node.test", address_.port), Channel::kClient, 1);
  has_started.wait(false);
  const pid_t child = fork();
  if (child == 0) _exit(has_finished ? 0 : 1);
  int status = -1;
  EXPECT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  wait_dial(*dialer);
}

// The name has two addresses. The first belongs to a socket that listens but never accepts.
class SilentAddressTest : public NetworkFixture {
 protected:
  SilentAddressTest() : silent_socket_(bind_socket(make_address("127.0.0.2", address_.port))) {
    start_server();
    CHECK(listen(silent_socket_.get(), 0) == 0);
    address_ = make_address("node.test", address_.port);
    options_.insecure = true;
    options_.lookup_host = [](const std::string&) { return std::vector<std::string>{"127.0.0.2", "127.0.0.1"}; };
  }

  // The socket then drops every SYN.
  void fill_backlog() {
    const SocketAddress silent_address = *parse_numeric_address("127.0.0.2", address_.port);
    ASSERT_EQ(connect(queued_socket_.get(), silent_address.get_pointer(), silent_address.size_bytes), 0);
  }

  FileDescriptor silent_socket_;
  FileDescriptor queued_socket_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  LinuxNetworkOptions options_ = make_dialer_options();
};

TEST_F(SilentAddressTest, UnansweredConnectDoesNotHideTheNextAddress) {
  fill_backlog();
  EXPECT_EQ(dial_server(add_network(options_)).status, DialStatus::kConnected);
}

TEST_F(SilentAddressTest, UnansweredConnectDoesNotHideANewAddressOfTheName) {
  fill_backlog();
  options_.lookup_host = [lookup_count = std::make_shared<std::atomic<int>>()](const std::string&) {
    return std::vector<std::string>{++*lookup_count == 1 ? "127.0.0.2" : "127.0.0.1"};
  };
  EXPECT_EQ(dial_server(add_network(options_)).status, DialStatus::kConnected);
}

// The dial times out before the kernel's first SYN retransmission. Under load, a dial may miss even the repeats.
TEST_F(SilentAddressTest, ClientRepeatsAnUnansweredConnectWithinOneDial) {
  options_.handshake_timeout_ns = 900 * kMillisecond;
  const std::unique_ptr<Dialer> dialer = add_network(options_).create_dialer();
  pollfd request{.fd = silent_socket_.get(), .events = POLLIN};
  for (int attempt_count = 0; attempt_count < 5 && request.revents == 0; ++attempt_count) {
    queued_socket_ = FileDescriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    fill_backlog();
    dialer->start_dial(make_address("127.0.0.2", address_.port), Channel::kClient, 1);
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    ASSERT_TRUE(FileDescriptor(accept4(silent_socket_.get(), nullptr, nullptr, SOCK_CLOEXEC)).is_open());
    wait_dial(*dialer);
    poll(&request, 1, 0);
  }
  EXPECT_EQ(request.revents, POLLIN);
}

TEST_F(SilentAddressTest, NextDialSkipsTheAddressWhoseHandshakeTimedOut) {
  options_.handshake_timeout_ns = kSecond;
  Network& client = add_network(options_);
  EXPECT_EQ(dial_server(client).status, DialStatus::kFailed);
  EXPECT_EQ(dial_server(client).status, DialStatus::kConnected);
}

TEST_F(LinuxNetworkTest, RejectsAnotherClusterOrRecipientOnBothSides) {
  start_server();
  expect_rejection({.cluster_id = 78}, Channel::kClient, "cluster_id 78", "cluster_id 78");
  expect_rejection({.cluster_id = kClusterId}, Channel::kPeer, "needs a sender_id", "needs a sender_id");
  EXPECT_THAT(dial_server(add_network(make_dialer_options()), Channel::kClient, 3).error,
              HasSubstr("recipient_id 3 was sent to node 1"));
}

TEST_F(LinuxNetworkTest, RefusesUnknownVersionByNumberEvenInFragments) {
  start_server();
  const FileDescriptor socket = connect_raw_socket();
  const Hello hello{.version = 9, .channel = Channel::kClient, .cluster_id = kClusterId};
  for (const std::byte& byte : view_bytes(hello)) ASSERT_EQ(send_to_socket(socket.get(), {&byte, 1}).size_bytes, 1);
  EXPECT_THAT(read_until_closed(socket), HasSubstr("wire version 9 is not supported"));
}

TEST_F(LinuxNetworkTest, RefusesOtherProtocolsAndLimitsTheLogRate) {
  constexpr std::size_t kConnectionCount = 300;
  start_server();
  const std::string request = "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n";
  for (std::size_t index = 0; index < kConnectionCount; ++index) {
    const FileDescriptor socket = connect_raw_socket();
    send_to_socket(socket.get(), std::as_bytes(std::span(request)));
    ASSERT_THAT(read_until_closed(socket), HasSubstr("not a flatlog Hello"));
  }
  EXPECT_THAT(count_log_lines("not a flatlog Hello"),
              testing::AllOf(testing::Gt(0), testing::Lt(kConnectionCount / 2)));
}

TEST_F(LinuxNetworkTest, SilentConnectionTimesOut) {
  server_options_.handshake_timeout_ns = 10 * kMillisecond;
  start_server();
  EXPECT_EQ(read_until_closed(connect_raw_socket()), "");
  EXPECT_EQ(count_log_lines("the handshake timed out"), 1);
}

TEST_F(LinuxNetworkTest, DialsToASilentServerTimeOut) {
  const FileDescriptor silent_socket = bind_socket(address_);
  listen_on_socket(silent_socket.get(), address_);
  Network& client = add_network({.cluster_id = kClusterId, .handshake_timeout_ns = 10 * kMillisecond});
  std::vector<std::unique_ptr<Dialer>> dialers(50);
  for (auto& dialer : dialers) (dialer = client.create_dialer())->start_dial(address_, Channel::kClient, 1);
  for (const auto& dialer : dialers) {
    const DialOutcome outcome = wait_dial(*dialer);
    EXPECT_EQ(outcome.status, DialStatus::kFailed);
    EXPECT_THAT(outcome.error, HasSubstr("timed out after 10 ms"));
  }
}

TEST_F(LinuxNetworkTest, IdleConnectionsAreBoundedAndDoNotLockOutAClient) {
  server_options_.max_pending_handshakes = 4;
  server_options_.handshake_timeout_ns = 10 * kSecond;
  start_server();
  std::vector<FileDescriptor> idle_sockets(4);
  for (FileDescriptor& socket : idle_sockets) socket = connect_raw_socket();
  EXPECT_EQ(dial_server(add_network(make_dialer_options())).status, DialStatus::kConnected);
  EXPECT_EQ(read_until_closed(idle_sockets.front()), "");
  EXPECT_EQ(count_log_lines("too many handshakes"), 1);
}

TEST_F(LinuxNetworkTest, AcceptsAgainAfterDescriptorExhaustion) {
  start_server();
  Network& client = add_network(make_dialer_options());
  const auto dialer = client.create_dialer();
  const auto first_pair = connect_pair(client);
  const int next_descriptor = EventSemaphore().get_descriptor();
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit one_more_descriptor{static_cast<rlim_t>(next_descriptor) + 1, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &one_more_descriptor), 0);
  dialer->start_dial(address_, Channel::kClient, 1);
  const bool is_logged = wait_until([] { return count_log_lines("Too many open files") > 0; });
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_TRUE(is_logged);
  EXPECT_EQ(wait_dial(*dialer).status, DialStatus::kConnected);
}

TEST_F(LinuxNetworkTest, ReservingDescriptorsRaisesTheLimitOrNamesIt) {
  reserve_descriptors(500);
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_EQ(limit.rlim_cur, limit.rlim_max);
  EXPECT_THAT([&] { reserve_descriptors(limit.rlim_max + 1); },
              match_error(fmt::format("the hard limit is {}", limit.rlim_max)));
}

}  // namespace
}  // namespace flatlog
