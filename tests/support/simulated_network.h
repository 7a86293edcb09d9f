// io/network.h in simulated time.
//
//   Scheduler scheduler(seed);
//   SimulatedNetwork network(scheduler);
//   SimulatedEndpoint server(network, {.host_id = 1, .replica_id = 1, .address = make_address("node-1", 7000)});
//   SimulatedEndpoint client(network, {.host_id = 100});
//
// Destroy them in the reverse order. A blocking call of a Poller works on a Fiber and on the test's own stack.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "io/network.h"
#include "support/scheduler.h"

namespace flatlog {

class SimulatedDatagramSockets;
class SimulatedEndpoint;
class SimulatedListener;
class SimulatedSocket;

using HostId = std::uint32_t;

inline constexpr std::uint16_t kFirstEphemeralPort = 32769;  // Of each process.

// May change at any time.
struct NetworkConditions {
  Nanoseconds min_delay_ns = 20 * kMicrosecond;  // One way.
  Nanoseconds max_delay_ns = 100 * kMicrosecond;
  std::size_t buffer_size_bytes = 256 * kKibibyte;  // Written and not yet read, per direction.
  double short_transfer_probability = 0;            // Per read or write.
  Nanoseconds handshake_timeout_ns = kSecond;
  Nanoseconds keepalive_timeout_ns = 3 * kSecond;  // Until a connection to a lost host closes.

  // Per frame of a peer channel.
  double frame_loss_probability = 0;
  double frame_duplication_probability = 0;
  // A delayed or duplicate frame leaves its stream, and joins the connection that the sender's host
  // uses by then, even after a restart.
  double frame_delay_probability = 0;
  Nanoseconds max_frame_delay_ns = 100 * kMillisecond;
  bool drops_frames_on_blocked_link = false;  // Otherwise they wait, like the bytes of other channels.

  bool has_peer_datagrams = false;    // For new connections. A FrameFilter of frames does not see them.
  std::size_t max_segment_bytes = 0;  // As in ConnectionInfo, for new connections.
  bool has_datagram_timestamps = false;
  double datagram_loss_probability = 0;
  double datagram_duplication_probability = 0;
  double datagram_delay_probability = 0;        // By up to max_frame_delay_ns.
  std::size_t max_queued_datagram_count = 256;  // Per socket.
};

// Sees each frame sent on a peer channel, or each datagram, and returns false to drop it.
using FrameFilter = std::function<bool(HostId source, HostId destination, Bytes frame)>;

class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Scheduler& scheduler, const NetworkConditions& conditions = {})
      : scheduler_(scheduler), conditions_(conditions) {}

  Scheduler& get_scheduler() { return scheduler_; }
  NetworkConditions& get_conditions() { return conditions_; }

  // Affects one direction. Dials need both.
  void block_link(HostId source, HostId destination) { blocked_links_.emplace(source, destination); }
  void unblock_link(HostId source, HostId destination);
  void unblock_all_links();
  [[nodiscard]] bool is_link_blocked(HostId source, HostId destination) const;

  // Delays everything that `host_id` sends by `delay_ns` more.
  void set_host_delay(HostId host_id, Nanoseconds delay_ns) { host_delays_ns_[host_id] = delay_ns; }

  // The same for the connections from `source` to `destination`.
  void set_link_delay(HostId source, HostId destination, Nanoseconds delay_ns) {
    link_delays_ns_[{source, destination}] = delay_ns;
  }
  // Resets the connections between two hosts and refuses their dials, as a firewall may, until unblock_all_links.
  void reject_link(HostId first, HostId second);

  // All connections of `host_id` then share one link with an unlimited queue. Datagrams of clients bypass it.
  void set_host_rate(HostId host_id, std::int64_t bytes_per_s) { host_links_[host_id].bytes_per_s = bytes_per_s; }

  // Delays the bytes of all peer connections, as a retransmission timeout does. Datagrams still pass.
  void stall_peer_connections(Nanoseconds duration_ns) { peer_stall_end_ns_ = scheduler_.get_now_ns() + duration_ns; }

  // Closes the host's connections at both ends, and discards the bytes in flight.
  void reset_connections(HostId host_id);
  void reset_random_connection();
  // Returns how many peer connections have been opened.
  [[nodiscard]] std::size_t get_peer_connection_count() const { return peer_connection_count_; }

  // The host goes silent: nobody is told, and dials time out. Call before destroying its endpoint.
  void power_off_host(HostId host_id);
  void power_on_host(HostId host_id) { powered_off_hosts_.erase(host_id); }
  [[nodiscard]] bool is_host_powered_off(HostId host_id) const { return powered_off_hosts_.contains(host_id); }

  void set_frame_filter(FrameFilter filter) { frame_filter_ = std::move(filter); }
  void set_datagram_filter(FrameFilter filter) { datagram_filter_ = std::move(filter); }
  // `hook` runs on the caller's stack after datagrams are received, and before one is opened, sealed or sent.
  void set_preemption_hook(HostId host_id, std::function<void()> hook) { preemption_hooks_[host_id] = std::move(hook); }
  void run_preemption_hook(HostId host_id) const {
    if (const auto hook = preemption_hooks_.find(host_id); hook != preemption_hooks_.end()) hook->second();
  }
  // Delivers a peer frame on the connection that `source` last used for `destination`, if it is open.
  void inject_frame(HostId source, HostId destination, Bytes frame);

  Nanoseconds draw_delay_ns();

 private:
  friend class SimulatedDatagramSockets;
  friend class SimulatedDialer;
  friend class SimulatedEndpoint;
  friend class SimulatedSocket;
  using Link = std::pair<HostId, HostId>;

  struct HostLink {
    std::int64_t bytes_per_s = 0;
    Nanoseconds idle_time_ns = 0;
  };

  // Returns whether the frame continues in its stream.
  bool apply_frame_faults(HostId source, HostId destination, Bytes frame);
  // Returns when the link of `host_id` has sent `size_bytes` more, starting at `earliest_ns` or later.
  Nanoseconds reserve_link(HostId host_id, std::size_t size_bytes, Nanoseconds earliest_ns);
  void resume_deliveries();
  [[nodiscard]] SimulatedEndpoint* find_endpoint(const Address& address) const;
  [[nodiscard]] std::optional<HostId> find_host(const Address& address) const;

  Scheduler& scheduler_;
  NetworkConditions conditions_;
  Nanoseconds peer_stall_end_ns_ = 0;
  std::size_t peer_connection_count_ = 0;
  FrameFilter frame_filter_;
  FrameFilter datagram_filter_;
  std::map<HostId, std::function<void()>> preemption_hooks_;
  std::vector<SimulatedDatagramSockets*> datagram_sockets_;
  std::set<Link> blocked_links_;
  std::set<Link> rejected_links_;
  std::map<Link, Nanoseconds> link_delays_ns_;
  std::set<HostId> powered_off_hosts_;
  std::map<HostId, Nanoseconds> host_delays_ns_;
  std::map<HostId, HostLink> host_links_;
  std::vector<std::pair<Address, HostId>> known_addresses_;
  std::vector<SimulatedEndpoint*> endpoints_;
  std::vector<SimulatedSocket*> sockets_;
  std::map<Link, SimulatedSocket*> peer_receivers_;
};

struct EndpointOptions {
  HostId host_id = 0;
  ReplicaId replica_id = 0;        // ConnectionInfo::remote_id at the other side.
  std::optional<Address> address;  // Needed for listening.
  std::uint64_t identity = 0;      // ConnectionInfo::identity at the other side.
  ClusterId cluster_id = 0;        // A dial to another cluster, or to the wrong recipient, is rejected.
  CertificateStamp certificate;    // ConnectionInfo::certificate at the other side.
  bool has_learner_certificate = false;
};

// The Network of one process. It outlives its pollers, dialers, listeners and connections; destroying
// them all is a process exit.
class SimulatedEndpoint final : public Network {
 public:
  SimulatedEndpoint(SimulatedNetwork& network, const EndpointOptions& options);
  ~SimulatedEndpoint() override;
  SimulatedEndpoint(const SimulatedEndpoint&) = delete;
  SimulatedEndpoint& operator=(const SimulatedEndpoint&) = delete;

  std::unique_ptr<Poller> create_poller() override;
  std::unique_ptr<Dialer> create_dialer() override;
  std::unique_ptr<Listener> create_listener(std::span<const Channel> channels) override;
  std::unique_ptr<DatagramSockets> create_node_sockets(std::size_t socket_count) override;
  std::unique_ptr<DatagramSockets> create_client_sockets(std::size_t socket_count) override;
  // Authenticates, but does not encrypt.
  std::unique_ptr<PacketCipher> create_packet_cipher() override;
  void set_revocations(std::vector<CertificateStamp> revocations) override;
  void start_listening() override { is_listening_ = true; }

  // `callback` runs when input, buffer space, a connection or a dial result arrives. It must not block.
  void set_activity_callback(std::function<void()> callback) { activity_callback_ = std::move(callback); }
  // `observer` sees each datagram that this process sends, including those that are lost.
  using DatagramObserver = std::function<void(std::size_t socket_index, Bytes datagram)>;
  void set_datagram_observer(DatagramObserver observer) { datagram_observer_ = std::move(observer); }

 private:
  friend class SimulatedDatagramSockets;
  friend class SimulatedDialer;
  friend class SimulatedListener;
  friend class SimulatedNetwork;
  friend class SimulatedSocket;

  void notify_activity() const {
    if (activity_callback_) activity_callback_();
  }
  // Returns null if no listener takes `channel`.
  SimulatedListener* select_listener(Channel channel);

  SimulatedNetwork& network_;
  EndpointOptions options_;
  bool is_listening_ = false;
  std::vector<CertificateStamp> revocations_;
  std::uint16_t last_ephemeral_port_ = kFirstEphemeralPort - 1;
  std::vector<SimulatedListener*> listeners_;
  std::map<Channel, std::size_t> accepted_counts_;
  std::function<void()> activity_callback_;
  DatagramObserver datagram_observer_;
};

}  // namespace flatlog
