#include "support/simulated_datagrams.h"

#include "support/simulated_socket.h"

namespace flatlog {

SimulatedDatagramSockets::SimulatedDatagramSockets(SimulatedEndpoint& endpoint, std::size_t socket_count,
                                                   std::uint16_t port)
    : endpoint_(endpoint), network_(endpoint.network_), host_id_(endpoint.options_.host_id), sockets_(socket_count) {
  for (Socket& socket : sockets_) socket.port = port != 0 ? port : ++endpoint.last_ephemeral_port_;
  network_.datagram_sockets_.push_back(this);
}

SimulatedDatagramSockets::~SimulatedDatagramSockets() {
  std::erase(network_.datagram_sockets_, this);
  if (poller_ != nullptr) poller_->datagram_sockets_ = nullptr;
}

std::size_t SimulatedDatagramSockets::receive_datagrams(std::size_t socket_index, std::span<Datagram> datagrams) {
  std::deque<Packet>& packets = sockets_.at(socket_index).packets;
  std::size_t count = 0;
  for (; count < datagrams.size() && !packets.empty(); ++count, packets.pop_front()) {
    const Bytes bytes = packets.front().bytes;
    Datagram& datagram = datagrams[count];
    datagram.bytes = datagram.bytes.first(bytes.size() <= datagram.bytes.size() ? bytes.size() : 0);
    copy_bytes(datagram.bytes, bytes.first(datagram.bytes.size()));
    datagram.remote = packets.front().source;
    datagram.arrival_time_ns = packets.front().arrival_time_ns;
  }
  if (!packets.empty()) endpoint_.notify_activity();  // Readiness is level-triggered.
  if (count > 0) network_.run_preemption_hook(host_id_);
  return count;
}

void SimulatedDatagramSockets::send_datagrams(std::size_t socket_index, std::span<const Datagram> datagrams) {
  network_.run_preemption_hook(host_id_);
  for (const Datagram& datagram : datagrams) {
    for (MutableBytes rest = datagram.bytes; !rest.empty();)
      send_segment(socket_index, {take_segment(rest, datagram.segment_size_bytes), datagram.remote});
    if (datagram.bytes.empty()) send_segment(socket_index, datagram);
  }
}

void SimulatedDatagramSockets::send_segment(std::size_t socket_index, const Datagram& datagram) {
  const NetworkConditions& conditions = network_.conditions_;
  Scheduler& scheduler = network_.scheduler_;
  if (endpoint_.datagram_observer_) endpoint_.datagram_observer_(socket_index, datagram.bytes);
  const IpEndpoint remote = remote_.value_or(datagram.remote);
  const auto destination_id = load_struct<HostId>(std::as_bytes(std::span(remote.host)));
  if (network_.datagram_filter_ && !network_.datagram_filter_(host_id_, destination_id, datagram.bytes)) return;
  if (network_.is_link_blocked(host_id_, destination_id) ||
      scheduler.draw_chance(conditions.datagram_loss_probability)) {
    return;
  }
  const Packet packet{{get_ip_address(host_id_), sockets_.at(socket_index).port},
                      {datagram.bytes.begin(), datagram.bytes.end()}};
  schedule_delivery(packet, remote);
  if (scheduler.draw_chance(conditions.datagram_duplication_probability)) schedule_delivery(packet, remote);
}

// Each datagram draws its own delay, so they overtake each other.
void SimulatedDatagramSockets::schedule_delivery(const Packet& packet, const IpEndpoint& destination) {
  Scheduler& scheduler = network_.scheduler_;
  Nanoseconds delay_ns = network_.draw_delay_ns();
  if (remote_) delay_ns += network_.reserve_link(host_id_, packet.bytes.size(), 0) - scheduler.get_now_ns();
  if (scheduler.draw_chance(network_.conditions_.datagram_delay_probability)) {
    Random& random = scheduler.get_random();
    const Nanoseconds max_delay_ns = network_.conditions_.max_frame_delay_ns >> draw_uniform(random, 0, 8);
    delay_ns += draw_uniform<Nanoseconds>(random, 0, max_delay_ns);
  }
  scheduler.schedule_after(delay_ns, [&network = network_, packet, destination] {
    for (SimulatedDatagramSockets* sockets : network.datagram_sockets_) {
      if (get_ip_address(sockets->host_id_) == destination.host) sockets->accept_packet(packet, destination.port);
    }
  });
}

void SimulatedDatagramSockets::accept_packet(const Packet& packet, std::uint16_t port) {
  for (std::size_t step = 0; step < sockets_.size(); ++step) {
    Socket& socket = sockets_[(packet.source.port + packet.source.host[0] + step) % sockets_.size()];
    if (socket.port != port || remote_.value_or(packet.source) != packet.source) continue;
    if (socket.packets.size() < network_.conditions_.max_queued_datagram_count) {
      socket.packets.push_back({packet.source, packet.bytes,
                                network_.conditions_.has_datagram_timestamps ? network_.scheduler_.get_now_ns() : 0});
    }
    if (poller_ != nullptr) poller_->wake_waiter();
    endpoint_.notify_activity();
    return;
  }
}

std::optional<std::size_t> SimulatedDatagramSockets::find_readable_socket(std::size_t first_index) {
  for (std::size_t step = 0; step < sockets_.size(); ++step) {
    const std::size_t index = (first_index + step) % sockets_.size();
    if (!sockets_[index].packets.empty()) return index;
  }
  return std::nullopt;
}

}  // namespace flatlog
