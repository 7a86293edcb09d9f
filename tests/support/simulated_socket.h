// The connections and pollers of SimulatedNetwork.
#pragma once

#include <deque>
#include <vector>

#include "support/fiber.h"
#include "support/simulated_network.h"

namespace flatlog {

class SimulatedPoller;

// One end of a connection. It owns the bytes in flight towards it, so they outlive their sender.
class SimulatedSocket final : public Connection {
 public:
  // Returns the ends of `first` and `second`.
  static std::pair<ConnectionPointer, ConnectionPointer> create_pair(SimulatedEndpoint& first,
                                                                     SimulatedEndpoint& second, Channel channel);

  SimulatedSocket(const SimulatedSocket&) = delete;
  SimulatedSocket& operator=(const SimulatedSocket&) = delete;

  TransferResult read_bytes(MutableBytes buffer) override;
  TransferResult write_bytes(Bytes bytes) override;
  bool wait_writable(Nanoseconds timeout_ns) override;
  [[nodiscard]] const ConnectionInfo& get_info() const override { return info_; }
  [[nodiscard]] PacketKeys derive_packet_keys(std::uint64_t channel_id) const override;
  DatagramSockets* get_datagram_socket() override { return datagram_socket_.get(); }
  void release_connection() override;

 private:
  friend class SimulatedEndpoint;
  friend class SimulatedNetwork;
  friend class SimulatedPoller;

  struct Segment {
    Nanoseconds arrival_ns = 0;
    std::size_t size_bytes = 0;  // 0 is the end of the stream.
  };

  SimulatedSocket(SimulatedEndpoint& endpoint, const EndpointOptions& remote, Channel channel);
  ~SimulatedSocket() override;

  [[nodiscard]] bool is_readable() const { return arrived_bytes_ > 0 || is_closed_; }
  [[nodiscard]] std::size_t get_unread_bytes() const { return input_.size() - read_offset_; }
  [[nodiscard]] bool is_writable() const;
  std::size_t draw_transfer_size(std::size_t size_bytes);
  void send_frames(Bytes bytes);
  void enqueue_segment(Bytes bytes);
  void deliver_segments();
  void notify_readable();
  void reset_connection();
  void lose_remote_host();

  SimulatedEndpoint& endpoint_;
  SimulatedNetwork& network_;
  HostId host_id_;
  HostId remote_host_id_;
  ConnectionInfo info_;
  SimulatedSocket* remote_ = nullptr;
  SimulatedPoller* poller_ = nullptr;
  Fiber* writer_ = nullptr;  // Blocked in wait_writable.
  std::unique_ptr<DatagramSockets> datagram_socket_;
  std::uint64_t token_ = 0;

  std::vector<std::byte> input_;  // From read_offset_: arrived_bytes_, and then those in flight.
  std::size_t read_offset_ = 0;
  std::size_t arrived_bytes_ = 0;
  std::deque<Segment> segments_;
  std::vector<std::byte> partial_frame_;  // Peer channel: written, and not yet a whole frame.
  bool is_closed_ = false;
  bool is_remote_lost_ = false;
  bool is_write_blocked_ = false;
  Timer delivery_timer_;
  Timer reset_timer_;
};

class SimulatedPoller final : public Poller {
 public:
  explicit SimulatedPoller(Scheduler& scheduler) : scheduler_(scheduler) {}
  ~SimulatedPoller() override { CHECK(sockets_.empty()); }
  SimulatedPoller(const SimulatedPoller&) = delete;
  SimulatedPoller& operator=(const SimulatedPoller&) = delete;

  void add_connection(Connection& connection, std::uint64_t token) override;
  void remove_connection(Connection& connection) override;
  void add_sockets(DatagramSockets& sockets, std::uint64_t first_token) override;
  [[nodiscard]] bool has_input() const override;
  std::size_t wait_readable(std::span<std::uint64_t> tokens, Nanoseconds timeout_ns) override;
  [[nodiscard]] int get_wait_descriptor() const override { return -1; }

  void wake_waiter() {
    if (waiter_ != nullptr) waiter_->wake();
  }

 private:
  friend class SimulatedDatagramSockets;

  [[nodiscard]] bool has_datagrams() const;

  Scheduler& scheduler_;
  std::vector<SimulatedSocket*> sockets_;
  SimulatedDatagramSockets* datagram_sockets_ = nullptr;
  std::size_t next_position_ = 0;
  Fiber* waiter_ = nullptr;
};

}  // namespace flatlog
