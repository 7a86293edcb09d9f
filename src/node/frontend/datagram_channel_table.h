#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <optional>

#include "base/arena.h"
#include "base/seqlock.h"
#include "io/network.h"
#include "protocol/datagram_messages.h"

namespace flatlog {

// What a worker needs to receive and answer the datagrams of one client connection.
struct DatagramChannelInfo {
  std::uint64_t channel_id = 0;
  std::uint64_t connection_token = 0;
  std::uint64_t identity = 0;
  std::uint32_t client_token = 0;
  std::uint8_t withheld_roles = 0;
  std::uint8_t flags = 0;  // Those of its OpenChannelRequest that this node supports.
  std::array<std::uint8_t, 2> reserved_bytes{};
  IpAddress remote_host{};
  IpAddress local_host{};
  PacketKeys keys;
};

// The open datagram channels, one slot for each connection slot of the client agents. Only the owner of a slot opens
// and closes it. Any thread reads, and none waits for another.
class DatagramChannelTable {
 public:
  // `random_value` keeps the ids apart from those of the node's previous processes.
  DatagramChannelTable(Arena& arena, std::size_t slot_count, std::uint64_t random_value);

  // A channel id is a generation above a slot index. The later channel of a slot has the higher id.
  static std::size_t get_slot_index(std::uint64_t channel_id) { return channel_id & ((1U << kSlotIndexBits) - 1); }
  [[nodiscard]] std::size_t get_slot_count() const { return slots_.size(); }

  // Replaces the slot's channel, and returns the new id.
  std::uint64_t open_channel(std::size_t slot_index, const Connection& connection, std::uint64_t connection_token,
                             const OpenChannelRequest& request);
  void close_channel(std::size_t slot_index);

  // Lets the cache misses of a batch overlap. `channel_id` may be invalid.
  void prefetch_channel(std::uint64_t channel_id) const;
  [[nodiscard]] std::optional<DatagramChannelInfo> find_channel(std::uint64_t channel_id) const;
  // Records an authentic packet. Returns false if it may have been recorded before.
  bool accept_packet_number(std::uint64_t channel_id, std::uint64_t packet_number);
  // A path that has carried a channel's latest packet in a datagram of this size is trusted with as much in return.
  // Precondition: find_channel has found `channel_id`.
  void record_datagram_size(std::uint64_t channel_id, std::size_t size_bytes) {
    slots_[get_slot_index(channel_id)].datagram_size_bytes.store(size_bytes, std::memory_order_relaxed);
  }
  [[nodiscard]] std::size_t get_max_bundle_bytes(std::uint64_t channel_id) const {
    return std::max(slots_[get_slot_index(channel_id)].datagram_size_bytes.load(std::memory_order_relaxed),
                    kMaxDatagramBytes);
  }

 private:
  static constexpr unsigned kSlotIndexBits = 24;

  // The newest packet number of the channel with these low generation bits, and which earlier ones arrived.
  struct ReplayWindow {
    std::uint32_t generation : 8;
    std::uint32_t highest_number : 24;
    std::uint32_t received_bits;  // Bit i stands for highest_number - i.
  };

  struct Slot {
    Seqlock<DatagramChannelInfo> info;
    alignas(kCacheLineBytes) std::atomic<std::uint64_t> replay_window;
    std::atomic<std::uint64_t> generation;  // Of its latest channel.
    std::atomic<std::size_t> datagram_size_bytes;
  };

  std::span<Slot> slots_;
};

}  // namespace flatlog
