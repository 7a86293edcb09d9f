#include "support/simulated_network.h"

#include <algorithm>
#include <deque>

#include "base/checksum.h"
#include "support/simulated_datagrams.h"
#include "support/simulated_socket.h"

namespace flatlog {

namespace {

class SimulatedCipher final : public PacketCipher {
 public:
  SimulatedCipher(const SimulatedNetwork& network, HostId host_id) : network_(network), host_id_(host_id) {}

  Tag seal_text(const PacketKey& key, std::uint64_t packet_number, Bytes header, MutableBytes text) override {
    network_.run_preemption_hook(host_id_);
    Tag tag{};
    store_struct(tag,
                 compute_checksum(text, compute_checksum(header, compute_checksum(view_bytes(key), packet_number))));
    return tag;
  }

  bool open_text(const PacketKey& key, std::uint64_t packet_number, Bytes header, MutableBytes text,
                 const Tag& tag) override {
    return seal_text(key, packet_number, header, text) == tag;
  }

 private:
  const SimulatedNetwork& network_;
  HostId host_id_;
};

}  // namespace

class SimulatedListener final : public Listener {
 public:
  SimulatedListener(SimulatedEndpoint& endpoint, std::span<const Channel> channels)
      : endpoint_(endpoint), channels_(channels.begin(), channels.end()) {
    endpoint_.listeners_.push_back(this);
  }
  ~SimulatedListener() override { std::erase(endpoint_.listeners_, this); }
  SimulatedListener(const SimulatedListener&) = delete;
  SimulatedListener& operator=(const SimulatedListener&) = delete;

  ConnectionPointer accept_connection() override {
    if (connections_.empty()) return nullptr;
    ConnectionPointer connection = std::move(connections_.front());
    connections_.pop_front();
    return connection;
  }

  [[nodiscard]] int get_wait_descriptor() const override { return -1; }
  [[nodiscard]] bool has_channel(Channel channel) const { return channels_.contains(channel); }

  void enqueue_connection(ConnectionPointer connection) {
    connections_.push_back(std::move(connection));
    endpoint_.notify_activity();
  }

 private:
  SimulatedEndpoint& endpoint_;
  std::set<Channel> channels_;
  std::deque<ConnectionPointer> connections_;
};

class SimulatedDialer final : public Dialer {
 public:
  explicit SimulatedDialer(SimulatedEndpoint& endpoint)
      : endpoint_(endpoint), network_(endpoint.network_), timer_(network_.scheduler_, [this] { try_connect(); }) {}

  void start_dial(const Address& address, Channel channel, ReplicaId recipient_id) override {
    CHECK(result_.status != DialStatus::kPending);
    address_ = address;
    channel_ = channel;
    recipient_id_ = recipient_id;
    result_ = {.status = DialStatus::kPending};
    const Nanoseconds now_ns = network_.scheduler_.get_now_ns();
    deadline_ns_ = now_ns + network_.conditions_.handshake_timeout_ns;
    timer_.schedule_at(now_ns + 2 * network_.draw_delay_ns());
  }

  DialResult poll_dial() override {
    if (result_.status == DialStatus::kPending) return {.status = DialStatus::kPending};
    return std::exchange(result_, {});
  }

 private:
  static constexpr int kAttemptCount = 4;  // Retransmissions of the first packet within the timeout.

  [[nodiscard]] bool is_reachable() const {
    const std::optional<HostId> remote = network_.find_host(address_);
    const HostId local = endpoint_.options_.host_id;
    return !remote || !(network_.is_host_powered_off(*remote) || network_.is_link_blocked(local, *remote) ||
                        network_.is_link_blocked(*remote, local));
  }

  void try_connect() {
    const Nanoseconds now_ns = network_.scheduler_.get_now_ns();
    if (is_reachable()) {
      result_ = connect_to(network_.find_endpoint(address_));
    } else if (now_ns >= deadline_ns_) {
      result_ = {.status = DialStatus::kFailed, .error = "the connection timed out"};
    } else {
      timer_.schedule_at(std::min(deadline_ns_, now_ns + network_.conditions_.handshake_timeout_ns / kAttemptCount));
      return;
    }
    endpoint_.notify_activity();
  }

  DialResult connect_to(SimulatedEndpoint* remote) {
    if (remote == nullptr || network_.rejected_links_.contains({endpoint_.options_.host_id, remote->options_.host_id}))
      return {.status = DialStatus::kRefused, .error = "the connection was refused"};
    if (remote->options_.cluster_id != endpoint_.options_.cluster_id) {
      return {.status = DialStatus::kRejected, .error = "cluster_id differs"};
    }
    if (recipient_id_ != 0 && recipient_id_ != remote->options_.replica_id) {
      return {.status = DialStatus::kRejected, .error = "recipient_id differs"};
    }
    if (is_revoked(remote->revocations_, endpoint_.options_.certificate) ||
        is_revoked(endpoint_.revocations_, remote->options_.certificate)) {
      return {.status = DialStatus::kRejected, .error = "the certificate is revoked"};
    }
    SimulatedListener* const listener = remote->select_listener(channel_);
    if (listener == nullptr) return {.status = DialStatus::kRejected, .error = "the channel has no listener"};
    if (channel_ == Channel::kPeer) ++network_.peer_connection_count_;
    auto [local_end, remote_end] = SimulatedSocket::create_pair(endpoint_, *remote, channel_);
    listener->enqueue_connection(std::move(remote_end));
    return {.status = DialStatus::kConnected, .connection = std::move(local_end)};
  }

  SimulatedEndpoint& endpoint_;
  SimulatedNetwork& network_;
  Timer timer_;
  Address address_;
  Channel channel_{};
  ReplicaId recipient_id_ = 0;
  Nanoseconds deadline_ns_ = 0;
  DialResult result_;
};

SimulatedEndpoint::SimulatedEndpoint(SimulatedNetwork& network, const EndpointOptions& options)
    : network_(network), options_(options) {
  network_.endpoints_.push_back(this);
  if (options.address && !network_.find_host(*options.address)) {
    network_.known_addresses_.emplace_back(*options.address, options.host_id);
  }
}

SimulatedEndpoint::~SimulatedEndpoint() { std::erase(network_.endpoints_, this); }

std::unique_ptr<Poller> SimulatedEndpoint::create_poller() {
  return std::make_unique<SimulatedPoller>(network_.scheduler_);
}

std::unique_ptr<Dialer> SimulatedEndpoint::create_dialer() { return std::make_unique<SimulatedDialer>(*this); }

std::unique_ptr<Listener> SimulatedEndpoint::create_listener(std::span<const Channel> channels) {
  return std::make_unique<SimulatedListener>(*this, channels);
}

std::unique_ptr<DatagramSockets> SimulatedEndpoint::create_node_sockets(std::size_t socket_count) {
  CHECK(options_.address);
  return std::make_unique<SimulatedDatagramSockets>(*this, socket_count, options_.address->port);
}

std::unique_ptr<DatagramSockets> SimulatedEndpoint::create_client_sockets(std::size_t socket_count) {
  return std::make_unique<SimulatedDatagramSockets>(*this, socket_count, 0);
}

std::unique_ptr<PacketCipher> SimulatedEndpoint::create_packet_cipher() {
  return std::make_unique<SimulatedCipher>(network_, options_.host_id);
}

void SimulatedEndpoint::set_revocations(std::vector<CertificateStamp> revocations) {
  revocations_ = std::move(revocations);
  for (SimulatedSocket* socket : network_.sockets_) {
    if (&socket->endpoint_ == this && is_revoked(revocations_, socket->info_.certificate)) socket->reset_connection();
  }
}

SimulatedListener* SimulatedEndpoint::select_listener(Channel channel) {
  std::vector<SimulatedListener*> candidates = listeners_;
  std::erase_if(candidates, [channel](const SimulatedListener* listener) { return !listener->has_channel(channel); });
  return candidates.empty() ? nullptr : candidates[accepted_counts_[channel]++ % candidates.size()];
}

void SimulatedNetwork::unblock_link(HostId source, HostId destination) {
  blocked_links_.erase({source, destination});
  resume_deliveries();
}

void SimulatedNetwork::unblock_all_links() {
  blocked_links_.clear();
  rejected_links_.clear();
  resume_deliveries();
}

bool SimulatedNetwork::is_link_blocked(HostId source, HostId destination) const {
  return blocked_links_.contains({source, destination});
}

void SimulatedNetwork::reset_connections(HostId host_id) {
  for (SimulatedSocket* socket : sockets_) {
    if (socket->host_id_ == host_id) socket->reset_connection();
  }
}

void SimulatedNetwork::reject_link(HostId first, HostId second) {
  rejected_links_.insert({{first, second}, {second, first}});
  for (SimulatedSocket* socket : sockets_) {
    if (socket->host_id_ == first && socket->remote_host_id_ == second) socket->reset_connection();
  }
}

void SimulatedNetwork::reset_random_connection() {
  if (sockets_.empty()) return;
  sockets_[draw_uniform<std::size_t>(scheduler_.get_random(), 0, sockets_.size() - 1)]->reset_connection();
}

void SimulatedNetwork::power_off_host(HostId host_id) {
  powered_off_hosts_.insert(host_id);
  for (SimulatedSocket* socket : sockets_) {
    if (socket->remote_host_id_ == host_id && socket->remote_ != nullptr) socket->lose_remote_host();
  }
}

void SimulatedNetwork::inject_frame(HostId source, HostId destination, Bytes frame) {
  const auto position = peer_receivers_.find({source, destination});
  if (position != peer_receivers_.end() && position->second->remote_ != nullptr) {
    position->second->enqueue_segment(frame);
  }
}

Nanoseconds SimulatedNetwork::draw_delay_ns() {
  return draw_uniform(scheduler_.get_random(), conditions_.min_delay_ns, conditions_.max_delay_ns);
}

bool SimulatedNetwork::apply_frame_faults(HostId source, HostId destination, Bytes frame) {
  if (frame_filter_ && !frame_filter_(source, destination, frame)) return false;
  if (conditions_.drops_frames_on_blocked_link && is_link_blocked(source, destination)) return false;
  if (scheduler_.draw_chance(conditions_.frame_loss_probability)) return false;
  const bool is_delayed = scheduler_.draw_chance(conditions_.frame_delay_probability);
  if (is_delayed || scheduler_.draw_chance(conditions_.frame_duplication_probability)) {
    Random& random = scheduler_.get_random();
    const Nanoseconds max_delay_ns = conditions_.max_frame_delay_ns >> draw_uniform(random, 0, 8);
    scheduler_.schedule_after(draw_uniform<Nanoseconds>(random, 0, max_delay_ns),
                              [this, source, destination, copy = std::vector(frame.begin(), frame.end())] {
                                inject_frame(source, destination, copy);
                              });
  }
  return !is_delayed;
}

Nanoseconds SimulatedNetwork::reserve_link(HostId host_id, std::size_t size_bytes, Nanoseconds earliest_ns) {
  earliest_ns = std::max(earliest_ns, scheduler_.get_now_ns());
  const auto item = host_links_.find(host_id);
  if (item == host_links_.end()) return earliest_ns;
  HostLink& link = item->second;
  link.idle_time_ns =
      std::max(link.idle_time_ns, earliest_ns) + static_cast<std::int64_t>(size_bytes) * kSecond / link.bytes_per_s;
  return link.idle_time_ns;
}

void SimulatedNetwork::resume_deliveries() {
  for (SimulatedSocket* socket : sockets_) {
    if (socket->segments_.empty()) continue;
    socket->delivery_timer_.schedule_no_later_than(scheduler_.get_now_ns() + draw_delay_ns());
  }
}

SimulatedEndpoint* SimulatedNetwork::find_endpoint(const Address& address) const {
  const auto position = std::ranges::find_if(endpoints_, [&](const SimulatedEndpoint* endpoint) {
    return endpoint->is_listening_ && endpoint->options_.address == address;
  });
  return position == endpoints_.end() ? nullptr : *position;
}

std::optional<HostId> SimulatedNetwork::find_host(const Address& address) const {
  for (const auto& [known_address, host_id] : known_addresses_) {
    if (known_address == address) return host_id;
  }
  return std::nullopt;
}

}  // namespace flatlog
