#include "network_fixture.h"

#include <netinet/in.h>

#include <algorithm>
#include <mutex>

namespace flatlog {
namespace {

std::mutex log_mutex;
std::vector<std::string> log_lines;

void capture_log_line(LogLevel /*level*/, std::string_view message) {
  const std::scoped_lock lock(log_mutex);
  log_lines.emplace_back(message);
}

Address find_free_address() {
  const FileDescriptor socket = bind_socket(make_address("127.0.0.1", 0));
  SocketAddress local;
  CHECK(getsockname(socket.get(), local.get_pointer(), &local.size_bytes) == 0);
  return make_address("127.0.0.1", ntohs(reinterpret_cast<sockaddr_in*>(&local.storage)->sin_port));
}

}  // namespace

NetworkFixture::NetworkFixture()
    : address_(find_free_address()),
      server_options_{
          .cluster_id = kClusterId, .node_id = 1, .listen_address = address_, .handshake_timeout_ns = 60 * kSecond} {
  log_lines.clear();
  set_log_sink(capture_log_line);
}

NetworkFixture::~NetworkFixture() {
  networks_.clear();
  listener_.reset();
  server_.reset();
  set_log_sink(print_log_message);
}

void NetworkFixture::enable_tls() {
  create_certificate_authority(directory_.get_path(), kClusterId);
  server_options_.tls = issue_files({kClusterId, CertificateRole::kPeer, "node-1"});
}

TlsFiles NetworkFixture::issue_files(const CertificateRequest& request) const {
  issue_certificate(directory_.get_path(), request);
  return get_tls_files(directory_.get_path(), request.name);
}

LinuxNetworkOptions NetworkFixture::make_dialer_options(CertificateRole role) const {
  const bool is_peer = role == CertificateRole::kPeer;
  LinuxNetworkOptions options{
      .cluster_id = kClusterId, .node_id = is_peer ? 2U : 0U, .handshake_timeout_ns = 60 * kSecond};
  if (server_options_.tls) options.tls = issue_files({kClusterId, role, is_peer ? "node-2" : get_name(role)});
  return options;
}

Network& NetworkFixture::add_network(const LinuxNetworkOptions& options) {
  return *networks_.emplace_back(create_linux_network(options));
}

void NetworkFixture::start_server() {
  server_ = create_linux_network(server_options_);
  listener_ = server_->create_listener(std::array{Channel::kPeer, Channel::kClient, Channel::kStream, Channel::kAdmin});
  server_->start_listening();
}

DialOutcome NetworkFixture::wait_dial(Dialer& dialer) {
  DialResult result;
  EXPECT_TRUE(wait_until([&] { return (result = dialer.poll_dial()).status != DialStatus::kPending; }));
  return {result.status, std::move(result.connection), std::string(result.error)};
}

DialOutcome NetworkFixture::dial_server(Network& network, Channel channel, ReplicaId recipient_id) const {
  const auto dialer = network.create_dialer();
  dialer->start_dial(address_, channel, recipient_id);
  return wait_dial(*dialer);
}

ConnectionPointer NetworkFixture::wait_accept(Listener& listener) {
  ConnectionPointer connection;
  if (!wait_until([&] { return (connection = listener.accept_connection()) != nullptr; })) {
    throw_error("no connection was accepted");
  }
  return connection;
}

std::array<ConnectionPointer, 2> NetworkFixture::connect_pair(Network& network, Channel channel) {
  DialOutcome outcome = dial_server(network, channel);
  if (outcome.status != DialStatus::kConnected) throw_error("the dial failed: {}", outcome.error);
  return {std::move(outcome.connection), wait_accept(*listener_)};
}

void NetworkFixture::expect_rejection(const LinuxNetworkOptions& options, Channel channel,
                                      const std::string& dialer_cause, const std::string& server_cause) {
  const DialOutcome outcome = dial_server(add_network(options), channel);
  EXPECT_EQ(outcome.status, DialStatus::kRejected);
  EXPECT_THAT(outcome.error, testing::HasSubstr(dialer_cause));
  EXPECT_TRUE(wait_until([&] { return count_log_lines(server_cause) > 0; })) << testing::PrintToString(log_lines);
  EXPECT_EQ(listener_->accept_connection(), nullptr);
}

FileDescriptor NetworkFixture::connect_raw_socket() const {
  FileDescriptor result(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const std::optional<SocketAddress> remote = parse_numeric_address(address_.get_host(), address_.port);
  CHECK(remote && connect(result.get(), remote->get_pointer(), remote->size_bytes) == 0);
  return result;
}

std::size_t NetworkFixture::count_log_lines(const std::string& text) {
  const std::scoped_lock lock(log_mutex);
  return std::ranges::count_if(log_lines,
                               [&](const std::string& line) { return line.find(text) != std::string::npos; });
}

}  // namespace flatlog
