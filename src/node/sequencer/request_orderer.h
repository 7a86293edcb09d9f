#pragma once

#include <bit>
#include <cstdint>

#include "base/counter.h"
#include "node/channels.h"
#include "node/frontend/datagram_channel_table.h"

namespace flatlog {

// Restores the send order of each datagram channel's requests, and lets each request number through once. A request
// that waits for an earlier one is kept in a ring, and is lost if later ones overwrite it; its client sends it again.
class RequestOrderer {
 public:
  enum class Position : std::uint8_t {
    kNext,    // Admit it, and then the results of take_successor.
    kRepeat,  // Its number has been admitted or given up, so it must not be appended.
    kHeld,    // It is stored, or it belongs to a closed channel.
  };

  RequestOrderer(Arena& arena, std::size_t channel_slot_count, std::size_t buffer_size_bytes, Counter& repeat_count)
      : repeat_count_(repeat_count),
        channels_(arena.allocate_array<ChannelOrder>(channel_slot_count)),
        buffer_(arena.allocate_array<std::byte>(buffer_size_bytes)),
        index_(arena.allocate_array<HeldRequest>(std::bit_ceil(buffer_size_bytes / sizeof(RequestRecord)))) {}

  void prefetch_channel(const Requester& requester) const { prefetch_for_write(&get_order(requester)); }

  // `record` is a RequestRecord with its payload.
  Position order_request(Bytes record) {
    const Requester& requester = RecordQueue::get_header<RequestRecord>(record).requester;
    ChannelOrder& order = get_order(requester);
    if (order.channel_id != requester.connection_token) {
      if (order.channel_id > requester.connection_token) return Position::kHeld;
      order = {requester.connection_token};
    }
    order.next_number = std::max(order.next_number, requester.request_number - requester.request_number_offset);
    if (requester.request_number < order.next_number) {
      repeat_count_.add();
      return Position::kRepeat;
    }
    if (requester.request_number == order.next_number) {
      ++order.next_number;
      return Position::kNext;
    }
    order.highest_held_number = std::max(order.highest_held_number, requester.request_number);
    hold_request(requester, record);
    return Position::kHeld;
  }

  // Returns the held request that is next in the channel of `requester`, or an empty span. It stays valid until the
  // next order_request.
  Bytes take_successor(const Requester& requester) {
    ChannelOrder& order = get_order(requester);
    if (order.highest_held_number < order.next_number) return {};
    const HeldRequest& held = get_index_entry(order.channel_id, order.next_number);
    if (held.channel_id != order.channel_id || held.number != order.next_number ||
        write_position_ - held.position > buffer_.size()) {
      return {};
    }
    ++order.next_number;
    return buffer_.subspan(held.position % buffer_.size(), held.size_bytes);
  }

 private:
  struct ChannelOrder {
    std::uint64_t channel_id = 0;
    std::uint32_t next_number = 1;
    std::uint32_t highest_held_number = 0;
  };

  struct HeldRequest {
    std::uint64_t channel_id = 0;
    std::uint64_t position = 0;
    std::uint32_t number = 0;
    std::uint32_t size_bytes = 0;
  };

  [[nodiscard]] ChannelOrder& get_order(const Requester& requester) const {
    return channels_[DatagramChannelTable::get_slot_index(requester.connection_token)];
  }

  [[nodiscard]] HeldRequest& get_index_entry(std::uint64_t channel_id, std::uint32_t number) const {
    constexpr std::uint64_t kGoldenRatio = 0x9E37'79B9'7F4A'7C15;
    return index_[((channel_id * kGoldenRatio >> 32U) + number) & (index_.size() - 1)];
  }

  void hold_request(const Requester& requester, Bytes record) {
    const std::size_t remaining_bytes = buffer_.size() - write_position_ % buffer_.size();
    if (remaining_bytes < record.size()) write_position_ += remaining_bytes;
    copy_bytes(buffer_.subspan(write_position_ % buffer_.size()), record);
    get_index_entry(requester.connection_token, requester.request_number) = {requester.connection_token,
                                                                             write_position_, requester.request_number,
                                                                             static_cast<std::uint32_t>(record.size())};
    write_position_ += round_up(record.size(), alignof(RequestRecord));
  }

  Counter& repeat_count_;
  std::span<ChannelOrder> channels_;
  MutableBytes buffer_;
  std::span<HeldRequest> index_;  // Direct-mapped.
  std::uint64_t write_position_ = 0;
};

}  // namespace flatlog
