// The datagram side of a connection, in memory. The test moves each packet from one end to the other.
#pragma once

#include <deque>
#include <vector>

#include "base/bytes.h"
#include "io/network.h"

namespace flatlog {

class MemoryDatagramSocket final : public DatagramSockets {
 public:
  using Packet = std::vector<std::byte>;

  std::size_t receive_datagrams(std::size_t /*socket_index*/, std::span<Datagram> datagrams) override {
    if (input.empty()) return 0;
    MutableBytes& bytes = datagrams.front().bytes;
    bytes = bytes.first(input.front().size() <= bytes.size() ? input.front().size() : 0);
    copy_bytes(bytes, Bytes(input.front()).first(bytes.size()));
    datagrams.front().segment_size_bytes = input_segment_size_bytes;
    input.pop_front();
    return 1;
  }
  void send_datagrams(std::size_t /*socket_index*/, std::span<const Datagram> datagrams) override {
    for (const Datagram& datagram : datagrams) {
      for (MutableBytes rest = datagram.bytes; !rest.empty();) {
        const Bytes segment = take_segment(rest, datagram.segment_size_bytes);
        output.emplace_back(segment.begin(), segment.end());
      }
    }
  }
  [[nodiscard]] int get_wait_descriptor(std::size_t /*socket_index*/) const override { return -1; }

  std::deque<Packet> input;
  std::deque<Packet> output;  // One element for each segment.
  std::size_t input_segment_size_bytes = 0;
};

// Its keys contain the channel id or epoch, and the sender's side, which is 0 or 1.
class MemoryConnection final : public Connection {
 public:
  explicit MemoryConnection(std::uint64_t side = 0) : side_(side) {}

  TransferResult read_bytes(MutableBytes /*buffer*/) override { return {}; }
  TransferResult write_bytes(Bytes /*bytes*/) override { return {}; }
  bool wait_writable(Nanoseconds /*timeout_ns*/) override { return false; }
  [[nodiscard]] const ConnectionInfo& get_info() const override { return info; }
  [[nodiscard]] Nanoseconds get_unacknowledged_duration_ns() const override { return unacknowledged_duration_ns; }
  [[nodiscard]] PacketKeys derive_packet_keys(std::uint64_t channel_id) const override {
    PacketKeys keys;
    store_struct(keys.sending.key, std::array{channel_id, side_});
    store_struct(keys.receiving.key, std::array{channel_id, 1 - side_});
    return keys;
  }
  DatagramSockets* get_datagram_socket() override { return &socket; }
  void release_connection() override {}

  ConnectionInfo info;
  Nanoseconds unacknowledged_duration_ns = 0;
  MemoryDatagramSocket socket;

 private:
  std::uint64_t side_;
};

}  // namespace flatlog
