#include "net/linux_connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>

#include "base/logging.h"
#include "net/udp_sockets.h"
#include "os/receive_timestamp.h"
#include "os/socket.h"

namespace flatlog {

TransferResult LinuxConnection::read_bytes(MutableBytes buffer) {
  if (is_unwatched_ || (closing_flag_ != nullptr && *closing_flag_)) return {.is_closed = true};
  if (tls_ == nullptr) return receive_from_socket(socket_.get(), buffer);
  const TransferResult result = tls_->read_bytes(buffer);
  if (poller_ != nullptr) poller_->set_buffered_input(*this, tls_->has_buffered_input());
  return result;
}

TransferResult LinuxConnection::write_bytes(Bytes bytes) {
  const TransferResult result = tls_ == nullptr ? send_to_socket(socket_.get(), bytes) : tls_->write_bytes(bytes);
  if (loss_adapter_ && result.size_bytes > 0) loss_adapter_->record_write(socket_.get(), result.size_bytes);
  return result;
}

bool LinuxConnection::wait_writable(Nanoseconds timeout_ns) {
  pollfd request{.fd = socket_.get(), .events = POLLOUT};
  const timespec timeout{.tv_sec = timeout_ns / kSecond, .tv_nsec = timeout_ns % kSecond};
  return ppoll(&request, 1, &timeout, nullptr) > 0;
}

void LinuxConnection::release_connection() {
  if (poller_ != nullptr) poller_->remove_connection(*this);
  is_released_ = true;
  if (updating_poller_ == nullptr) release_queue_.push_request(this);
}

Nanoseconds LinuxConnection::get_unacknowledged_duration_ns() const {
  tcp_info info{};
  socklen_t size_bytes = sizeof(info);
  if (getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &info, &size_bytes) != 0) return 0;
  // A live host with a full window answers each probe, however rarely they are sent.
  const bool has_unanswered_attempts = info.tcpi_retransmits > 1 || info.tcpi_probes > 1;
  // Linux counts neither for the retransmissions into a window that the receiver has shrunk to 0.
  constexpr std::uint32_t kMaxRoundTripMs = 1000;
  const bool is_last_attempt_unanswered = info.tcpi_unacked > 0 && info.tcpi_backoff > 1 &&
                                          info.tcpi_last_data_sent >= kMaxRoundTripMs &&
                                          info.tcpi_last_ack_recv > info.tcpi_last_data_sent;
  return has_unanswered_attempts || is_last_attempt_unanswered ? info.tcpi_last_ack_recv * kMillisecond : 0;
}

void LinuxConnection::set_info(const ConnectionInfo& info) {
  info_ = info;
  if (info.channel == Channel::kPeer) {
    shorten_retransmission_timeout(socket_.get());
    datagram_socket_ = UdpSockets::connect_beside(socket_.get(), get_memory());
  }
  if ((info.channel == Channel::kPeer || info.channel == Channel::kStream) && is_bbr_available())
    loss_adapter_.emplace();
  if (info.channel != Channel::kClient) return;
  enable_receive_timestamps(socket_.get());
  // If the connection has been reset meanwhile, no datagram channel is opened on it.
  const auto [local, remote] = get_connection_addresses(socket_.get()).value_or(ConnectionAddresses{});
  info_.local = convert_to_endpoint(*local.get_pointer());
  info_.remote = convert_to_endpoint(*remote.get_pointer());
  int segment_bytes = 0;
  socklen_t size_bytes = sizeof(segment_bytes);
  getsockopt(socket_.get(), IPPROTO_TCP, TCP_MAXSEG, &segment_bytes, &size_bytes);
  info_.max_segment_bytes = segment_bytes;
}

PacketKeys LinuxConnection::derive_packet_keys(std::uint64_t channel_id) const {
  return tls_ == nullptr ? PacketKeys{} : tls_->derive_packet_keys(channel_id);
}

LinuxPoller::LinuxPoller(std::pmr::memory_resource& memory) : buffered_connections_(&memory) {
  epoll_.add_descriptor(buffered_signal_.get_descriptor(), EPOLLIN, nullptr);
}

void LinuxPoller::enable_input_checks() {
  check_epoll_.emplace().add_descriptor(buffered_signal_.get_descriptor(), EPOLLIN, nullptr);
}

void LinuxPoller::add_connection(Connection& connection, std::uint64_t token) {
  auto& linux_connection = dynamic_cast<LinuxConnection&>(connection);
  CHECK(linux_connection.poller_ == nullptr);
  linux_connection.poller_ = this;
  linux_connection.token_ = token;
  linux_connection.is_unwatched_ = false;
  if (!epoll_.try_add_descriptor(linux_connection.get_socket(), EPOLLIN, &linux_connection)) {
    return mark_unwatched(linux_connection);
  }
  set_buffered_input(linux_connection, linux_connection.tls_ != nullptr && linux_connection.tls_->has_buffered_input());
  request_check_update(linux_connection);
}

void LinuxPoller::remove_connection(Connection& connection) {
  auto& linux_connection = dynamic_cast<LinuxConnection&>(connection);
  CHECK(linux_connection.poller_ == this);
  set_buffered_input(linux_connection, false);
  if (!linux_connection.is_unwatched_) epoll_.remove_descriptor(linux_connection.get_socket());
  linux_connection.poller_ = nullptr;
  request_check_update(linux_connection);
}

void LinuxPoller::mark_unwatched(LinuxConnection& connection) {
  log_message(LogLevel::kWarning,
              "closing a connection: epoll_ctl failed with errno={}; check fs.epoll.max_user_watches", errno);
  connection.is_unwatched_ = true;
  set_buffered_input(connection, true);
}

void LinuxPoller::request_check_update(LinuxConnection& connection) {
  if (!check_epoll_) return;
  if (connection.updating_poller_ == nullptr) {
    connection.updating_poller_ = this;
    check_updates_.push_node(&connection);
    has_check_updates_ = true;
  }
  CHECK(connection.updating_poller_ == this);
  apply_check_updates();
}

void LinuxPoller::apply_check_updates() {
  if (!has_check_updates_.load(std::memory_order_relaxed) || !try_lock_check_epoll()) return;
  while (LinuxConnection* connection = check_updates_.pop_node()) apply_check_update(*connection);
  has_check_updates_ = false;
  is_check_epoll_locked_.store(false, std::memory_order_release);
}

void LinuxPoller::apply_check_update(LinuxConnection& connection) {
  const bool is_watched = connection.poller_ == this && !connection.is_unwatched_;
  if (is_watched && !connection.is_in_check_epoll_) {
    connection.is_in_check_epoll_ = check_epoll_->try_add_descriptor(connection.get_socket(), EPOLLIN, nullptr);
    if (!connection.is_in_check_epoll_) {
      mark_unwatched(connection);
      epoll_.remove_descriptor(connection.get_socket());
    }
  } else if (!is_watched && std::exchange(connection.is_in_check_epoll_, false)) {
    check_epoll_->remove_descriptor(connection.get_socket());
  }
  connection.updating_poller_ = nullptr;
  if (connection.is_released_) connection.release_queue_.push_request(&connection);
}

bool LinuxPoller::try_lock_check_epoll() const {
  return !is_check_epoll_locked_.load(std::memory_order_relaxed) &&
         !is_check_epoll_locked_.exchange(true, std::memory_order_acquire);
}

void LinuxPoller::add_sockets(DatagramSockets& sockets, std::uint64_t first_token) {
  for (const FileDescriptor& socket : dynamic_cast<UdpSockets&>(sockets).get_descriptors()) {
    epoll_.add_descriptor(socket.get(), EPOLLIN, &socket_tokens_.emplace_back(first_token++));
  }
}

bool LinuxPoller::has_input() const {
  // While updates are queued, check_epoll_ is incomplete, and further checks could starve apply_check_updates.
  if (!check_epoll_ || has_check_updates_.load(std::memory_order_relaxed) || !try_lock_check_epoll()) return true;
  epoll_event event{};
  const std::size_t count = check_epoll_->wait_events({&event, 1}, 0);
  is_check_epoll_locked_.store(false, std::memory_order_release);
  return count > 0;
}

std::size_t LinuxPoller::wait_readable(std::span<std::uint64_t> tokens, Nanoseconds timeout_ns) {
  apply_check_updates();
  if (tokens.empty()) return 0;
  const std::span<epoll_event> events = std::span(events_).first(std::min(tokens.size(), events_.size()));
  std::size_t count = 0;
  for (const epoll_event& event : events.first(epoll_.wait_events(events, timeout_ns))) {
    if (std::ranges::any_of(socket_tokens_, [&](const std::uint64_t& token) { return &token == event.data.ptr; })) {
      tokens[count++] = *static_cast<const std::uint64_t*>(event.data.ptr);
      continue;
    }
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
