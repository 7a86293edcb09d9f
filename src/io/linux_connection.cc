#include "io/linux_connection.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/variants.h"
#include "io/socket.h"
#include "io/uring_sockets.h"

namespace flatlog {

void LinuxConnection::open_datagram_socket(Channel channel) {
  if ((active_variants.udp & (channel == Channel::kPeer ? 1 : channel == Channel::kClient ? 2 : 0)) == 0) return;
  SocketAddress local;
  SocketAddress remote;
  CHECK(getsockname(socket_.get(), local.get_pointer(), &local.size_bytes) == 0);
  if (getpeername(socket_.get(), remote.get_pointer(), &remote.size_bytes) != 0) return;
  datagram_socket_ = adopt_descriptor(socket(local.storage.ss_family, SOCK_DGRAM | SOCK_NONBLOCK, 0), "socket");
  staging_.resize(channel == Channel::kPeer ? 32768 : 2048);
  const int buffer_bytes = 64 << 20;
  CHECK(setsockopt(datagram_socket_.get(), SOL_SOCKET, SO_REUSEADDR, &buffer_bytes, sizeof(int)) == 0);
  setsockopt(datagram_socket_.get(), SOL_SOCKET, SO_RCVBUFFORCE, &buffer_bytes, sizeof(int));
  CHECK(bind(datagram_socket_.get(), local.get_pointer(), local.size_bytes) == 0);
  CHECK(connect(datagram_socket_.get(), remote.get_pointer(), remote.size_bytes) == 0);
}

void LinuxConnection::switch_to_datagrams() {
  if (!is_established_ || !datagram_socket_.is_open()) return;
  set_close_mode(socket_.get(), CloseMode::kGraceful);
  std::swap(socket_, datagram_socket_);
  datagram_socket_ = {};
  is_datagram_ = true;
}

// A peer reads until the socket is empty, because datagrams do not coalesce.
TransferResult LinuxConnection::read_datagrams(MutableBytes buffer) {
  std::size_t size_bytes = 0;
  do {
    if (received_input.empty()) {
      const TransferResult result = receive_from_socket(socket_.get(), staging_);
      if (result.is_closed) return result;
      if (result.size_bytes == 0) break;
      received_input = Bytes(staging_).first(result.size_bytes);
    }
    const Bytes part = received_input.first(std::min(received_input.size(), buffer.size() - size_bytes));
    copy_bytes(buffer.subspan(size_bytes), part);
    size_bytes += part.size();
    received_input = received_input.subspan(part.size());
  } while (info_.channel == Channel::kPeer && size_bytes < buffer.size());
  if (poller_ != nullptr) poller_->set_buffered_input(*this, !received_input.empty());
  return {.size_bytes = size_bytes};
}

TransferResult LinuxConnection::read_bytes(MutableBytes buffer) {
  switch_to_datagrams();
  if (is_datagram_) return read_datagrams(buffer);
  if (is_multishot_) {
    const Bytes input = std::exchange(received_input, {});
    copy_bytes(buffer, input);
    if (!input.empty()) recycle_uring_buffer(input);
    return {.size_bytes = input.size(), .is_closed = input.empty() && has_input_ended};
  }
  if (active_variants.client_uring == 2 && has_thread_uring() && info_.channel == Channel::kClient) {
    poller_->remove_connection(*this);
    is_multishot_ = true;
    start_multishot_receive(*this);
    return {};
  }
  if (tls_ == nullptr) return receive_from_socket(socket_.get(), buffer);
  const TransferResult result = tls_->read_bytes(buffer);
  if (poller_ != nullptr) poller_->set_buffered_input(*this, tls_->has_buffered_input());
  return result;
}

TransferResult LinuxConnection::write_bytes(Bytes bytes) {
  switch_to_datagrams();
  if (is_datagram_) {
    for (Bytes rest = bytes; !rest.empty();) {
      const Bytes datagram = rest.first(std::min(rest.size(), staging_.size()));
      if (send_to_socket(socket_.get(), datagram).is_closed) return {.is_closed = true};
      rest = rest.subspan(datagram.size());
    }
    return {.size_bytes = bytes.size()};
  }
  if (has_thread_uring()) {
    queue_uring_send(socket_.get(), bytes);
    return {.size_bytes = bytes.size()};
  }
  return tls_ == nullptr ? send_to_socket(socket_.get(), bytes) : tls_->write_bytes(bytes);
}

void LinuxConnection::release_connection() {
  if (poller_ != nullptr) poller_->remove_connection(*this);
  release_queue_.push_request(this);
}

LinuxPoller::LinuxPoller() { epoll_.add_descriptor(buffered_signal_.get_descriptor(), EPOLLIN, nullptr); }

void LinuxPoller::add_connection(Connection& connection, std::uint64_t token) {
  auto& linux_connection = dynamic_cast<LinuxConnection&>(connection);
  CHECK(linux_connection.poller_ == nullptr);
  linux_connection.switch_to_datagrams();
  epoll_.add_descriptor(linux_connection.get_socket(), EPOLLIN, &linux_connection);
  linux_connection.poller_ = this;
  linux_connection.token_ = token;
  set_buffered_input(linux_connection, linux_connection.tls_ != nullptr && linux_connection.tls_->has_buffered_input());
}

void LinuxPoller::remove_connection(Connection& connection) {
  auto& linux_connection = dynamic_cast<LinuxConnection&>(connection);
  CHECK(linux_connection.poller_ == this);
  set_buffered_input(linux_connection, false);
  epoll_.remove_descriptor(linux_connection.get_socket());
  linux_connection.poller_ = nullptr;
}

std::size_t LinuxPoller::wait_readable(std::span<std::uint64_t> tokens, Nanoseconds timeout_ns) {
  if (tokens.empty()) return 0;
  if (has_thread_uring() && (active_variants.client_uring == 1 || ++poll_count_ % 64 != 0)) {
    const std::size_t count = reap_uring_input(tokens);
    if (active_variants.client_uring == 2) return count;
  }
  const std::span<epoll_event> events = std::span(events_).first(std::min(tokens.size(), events_.size()));
  std::size_t count = 0;
  for (const epoll_event& event : events.first(epoll_.wait_events(events, timeout_ns))) {
    const auto* connection = static_cast<const LinuxConnection*>(event.data.ptr);
    // The event of buffered_signal_ stores no token, which leaves room for a buffered connection.
    if (connection != nullptr && !connection->spare_node_.empty()) tokens[count++] = connection->token_;
  }
  return count + report_buffered_connections(tokens.subspan(count));
}

std::size_t LinuxPoller::report_buffered_connections(std::span<std::uint64_t> tokens) {
  const std::size_t count = std::min(tokens.size(), buffered_connections_.size());
  for (std::uint64_t& token : tokens.first(count)) {
    token = buffered_connections_.front()->token_;
    buffered_connections_.splice(buffered_connections_.end(), buffered_connections_, buffered_connections_.begin());
  }
  return count;
}

void LinuxPoller::set_buffered_input(LinuxConnection& connection, bool has_buffered_input) {
  if (has_buffered_input == connection.spare_node_.empty()) return;
  if (has_buffered_input) {
    if (buffered_connections_.empty()) buffered_signal_.increment();
    buffered_connections_.splice(buffered_connections_.end(), connection.spare_node_);
  } else {
    connection.spare_node_.splice(connection.spare_node_.end(), buffered_connections_, connection.node_);
    if (buffered_connections_.empty()) CHECK(buffered_signal_.try_decrement());
  }
}

}  // namespace flatlog
