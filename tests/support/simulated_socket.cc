#include "support/simulated_socket.h"

#include <algorithm>
#include <limits>

#include "support/simulated_datagrams.h"

namespace flatlog {
namespace {

// Blocks until `is_ready` or the timeout. Meanwhile `waiter` is the current fiber, which others wake.
bool block_until_ready(Scheduler& scheduler, Fiber*& waiter, const std::function<bool()>& is_ready,
                       Nanoseconds timeout_ns) {
  // The call takes time even if a connection is ready, so that a loop around it cannot stop the simulation.
  scheduler.sleep_for(std::min(timeout_ns, kMicrosecond));
  waiter = scheduler.get_current_fiber();
  const std::unique_ptr<Fiber*, void (*)(Fiber**)> waiter_guard(&waiter, [](Fiber** fiber) { *fiber = nullptr; });
  return scheduler.wait_until(is_ready, timeout_ns - kMicrosecond);
}

}  // namespace

std::pair<ConnectionPointer, ConnectionPointer> SimulatedSocket::create_pair(SimulatedEndpoint& first,
                                                                             SimulatedEndpoint& second,
                                                                             Channel channel) {
  auto* first_socket = new SimulatedSocket(first, second.options_, channel);
  auto* second_socket = new SimulatedSocket(second, first.options_, channel);
  first_socket->remote_ = second_socket;
  second_socket->remote_ = first_socket;
  if (channel == Channel::kPeer && first.network_.conditions_.has_peer_datagrams) {
    auto first_end = std::make_unique<SimulatedDatagramSockets>(first, 1, 0);
    auto second_end = std::make_unique<SimulatedDatagramSockets>(second, 1, 0);
    first_end->connect_socket(*second_end);
    second_end->connect_socket(*first_end);
    first_socket->datagram_socket_ = std::move(first_end);
    second_socket->datagram_socket_ = std::move(second_end);
  }
  return {ConnectionPointer(first_socket), ConnectionPointer(second_socket)};
}

SimulatedSocket::SimulatedSocket(SimulatedEndpoint& endpoint, const EndpointOptions& remote, Channel channel)
    : endpoint_(endpoint),
      network_(endpoint.network_),
      host_id_(endpoint.options_.host_id),
      remote_host_id_(remote.host_id),
      info_{channel, remote.replica_id, remote.identity, get_ip_endpoint(endpoint.options_), get_ip_endpoint(remote)},
      delivery_timer_(network_.scheduler_, [this] { deliver_segments(); }),
      reset_timer_(network_.scheduler_, [this] { reset_connection(); }) {
  info_.certificate = remote.certificate;
  info_.has_learner_certificate = remote.has_learner_certificate;
  info_.max_segment_bytes = network_.conditions_.max_segment_bytes;
  network_.sockets_.push_back(this);
}

SimulatedSocket::~SimulatedSocket() {
  std::erase(network_.sockets_, this);
  std::erase_if(network_.peer_receivers_, [this](const auto& item) { return item.second == this; });
}

TransferResult SimulatedSocket::read_bytes(MutableBytes buffer) {
  if (arrived_bytes_ == 0) return {0, is_closed_};
  const std::size_t size_bytes = draw_transfer_size(std::min(buffer.size(), arrived_bytes_));
  copy_bytes(buffer, Bytes(input_).subspan(read_offset_, size_bytes));
  read_offset_ += size_bytes;
  arrived_bytes_ -= size_bytes;
  if (read_offset_ >= get_unread_bytes()) {
    input_.erase(input_.begin(), input_.begin() + static_cast<std::ptrdiff_t>(std::exchange(read_offset_, 0)));
  }
  if (arrived_bytes_ > 0) endpoint_.notify_activity();
  if (remote_ != nullptr && std::exchange(remote_->is_write_blocked_, false)) remote_->endpoint_.notify_activity();
  if (remote_ != nullptr && remote_->writer_ != nullptr) remote_->writer_->wake();
  return {size_bytes};
}

TransferResult SimulatedSocket::write_bytes(Bytes bytes) {
  if (is_closed_) return {0, true};
  if (remote_ == nullptr) {
    // A rebooted host answers with a reset.
    if (is_remote_lost_ && !network_.is_host_powered_off(remote_host_id_)) {
      reset_timer_.schedule_no_later_than(network_.scheduler_.get_now_ns() + 2 * network_.draw_delay_ns());
    }
    return {bytes.size()};
  }
  const std::size_t capacity_bytes = network_.conditions_.buffer_size_bytes;
  const std::size_t free_bytes = capacity_bytes - std::min(capacity_bytes, remote_->get_unread_bytes());
  const Bytes accepted = bytes.first(draw_transfer_size(std::min(bytes.size(), free_bytes)));
  is_write_blocked_ = accepted.size() < bytes.size();
  if (accepted.empty()) return {};
  if (is_write_blocked_) endpoint_.notify_activity();
  if (info_.channel == Channel::kPeer) {
    send_frames(accepted);
  } else {
    remote_->enqueue_segment(accepted);
  }
  return {accepted.size()};
}

bool SimulatedSocket::is_writable() const {
  return is_closed_ || remote_ == nullptr || remote_->get_unread_bytes() < network_.conditions_.buffer_size_bytes;
}

bool SimulatedSocket::wait_writable(Nanoseconds timeout_ns) {
  return block_until_ready(network_.scheduler_, writer_, [this] { return is_writable(); }, timeout_ns);
}

void SimulatedSocket::release_connection() {
  if (poller_ != nullptr) poller_->remove_connection(*this);
  if (remote_ != nullptr) {
    if (!partial_frame_.empty()) remote_->enqueue_segment(partial_frame_);
    remote_->enqueue_segment({});
    remote_->remote_ = nullptr;
  }
  delete this;
}

std::size_t SimulatedSocket::draw_transfer_size(std::size_t size_bytes) {
  Scheduler& scheduler = network_.scheduler_;
  if (size_bytes == 0 || !scheduler.draw_chance(network_.conditions_.short_transfer_probability)) return size_bytes;
  return draw_uniform<std::size_t>(scheduler.get_random(), 1, size_bytes);
}

void SimulatedSocket::send_frames(Bytes bytes) {
  network_.peer_receivers_[{host_id_, remote_host_id_}] = remote_;
  partial_frame_.insert(partial_frame_.end(), bytes.begin(), bytes.end());
  Bytes remaining = partial_frame_;
  for (;;) {
    const auto [status, frame] = peek_frame(remaining, sizeof(FrameHeader), std::numeric_limits<std::int32_t>::max());
    CHECK(status != FrameStatus::kMalformed);
    if (status == FrameStatus::kIncomplete) break;
    if (network_.apply_frame_faults(host_id_, remote_host_id_, frame)) remote_->enqueue_segment(frame);
    remaining = remaining.subspan(frame.size());
  }
  partial_frame_.erase(partial_frame_.begin(), partial_frame_.end() - static_cast<std::ptrdiff_t>(remaining.size()));
}

PacketKeys SimulatedSocket::derive_packet_keys(std::uint64_t channel_id) const {
  return {get_simulated_key(channel_id, host_id_), get_simulated_key(channel_id, remote_host_id_)};
}

void SimulatedSocket::enqueue_segment(Bytes bytes) {
  input_.insert(input_.end(), bytes.begin(), bytes.end());
  const Nanoseconds delay_ns = network_.draw_delay_ns() + network_.host_delays_ns_[remote_host_id_] +
                               network_.link_delays_ns_[{remote_host_id_, host_id_}];
  const Nanoseconds stall_end_ns = info_.channel == Channel::kPeer ? network_.peer_stall_end_ns_ : 0;
  const Nanoseconds send_time_ns = network_.reserve_link(remote_host_id_, bytes.size(), stall_end_ns);
  segments_.push_back({send_time_ns + delay_ns, bytes.size()});
  if (segments_.size() == 1) delivery_timer_.schedule_at(segments_.front().arrival_ns);
}

void SimulatedSocket::deliver_segments() {
  if (network_.is_link_blocked(remote_host_id_, host_id_)) return;
  while (!segments_.empty() && segments_.front().arrival_ns <= network_.scheduler_.get_now_ns()) {
    arrived_bytes_ += segments_.front().size_bytes;
    if (segments_.front().size_bytes == 0) is_closed_ = true;
    segments_.pop_front();
  }
  if (!segments_.empty()) delivery_timer_.schedule_at(segments_.front().arrival_ns);
  notify_readable();
}

void SimulatedSocket::notify_readable() {
  if (poller_ != nullptr) poller_->wake_waiter();
  endpoint_.notify_activity();
}

void SimulatedSocket::reset_connection() {
  segments_.clear();
  input_.resize(read_offset_ + arrived_bytes_);
  is_closed_ = true;
  notify_readable();
  if (SimulatedSocket* const remote = std::exchange(remote_, nullptr)) {
    remote->remote_ = nullptr;
    remote->reset_connection();
  }
}

void SimulatedSocket::lose_remote_host() {
  std::exchange(remote_, nullptr)->remote_ = nullptr;
  is_remote_lost_ = true;
  reset_timer_.schedule_at(network_.scheduler_.get_now_ns() + network_.conditions_.keepalive_timeout_ns);
}

void SimulatedPoller::add_connection(Connection& connection, std::uint64_t token) {
  auto& socket = dynamic_cast<SimulatedSocket&>(connection);
  CHECK(socket.poller_ == nullptr);
  socket.poller_ = this;
  socket.token_ = token;
  sockets_.push_back(&socket);
  if (socket.is_readable()) socket.notify_readable();
}

void SimulatedPoller::remove_connection(Connection& connection) {
  auto& socket = dynamic_cast<SimulatedSocket&>(connection);
  CHECK(socket.poller_ == this);
  socket.poller_ = nullptr;
  std::erase(sockets_, &socket);
}

void SimulatedPoller::add_sockets(DatagramSockets& sockets, std::uint64_t first_token) {
  CHECK(datagram_sockets_ == nullptr);
  datagram_sockets_ = &dynamic_cast<SimulatedDatagramSockets&>(sockets);
  datagram_sockets_->poller_ = this;
  datagram_sockets_->first_token_ = first_token;
}

bool SimulatedPoller::has_datagrams() const {
  return datagram_sockets_ != nullptr && datagram_sockets_->find_readable_socket(0);
}

bool SimulatedPoller::has_input() const {
  return has_datagrams() || std::ranges::any_of(sockets_, &SimulatedSocket::is_readable);
}

std::size_t SimulatedPoller::wait_readable(std::span<std::uint64_t> tokens, Nanoseconds timeout_ns) {
  if (timeout_ns > 0)
    block_until_ready(scheduler_, waiter_, std::bind_front(&SimulatedPoller::has_input, this), timeout_ns);
  std::size_t token_count = 0;
  for (std::size_t index = 0; has_datagrams() && index < datagram_sockets_->sockets_.size(); ++index) {
    if (token_count < tokens.size() && datagram_sockets_->find_readable_socket(index) == index) {
      tokens[token_count++] = datagram_sockets_->first_token_ + index;
    }
  }
  for (std::size_t step = 0; step < sockets_.size() && token_count < tokens.size(); ++step) {
    if (++next_position_ >= sockets_.size()) next_position_ = 0;
    const SimulatedSocket& socket = *sockets_[next_position_];
    if (socket.is_readable()) tokens[token_count++] = socket.token_;
  }
  return token_count;
}

}  // namespace flatlog
