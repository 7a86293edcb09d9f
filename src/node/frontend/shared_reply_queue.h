#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstring>

#include "base/arena.h"
#include "base/prefetch.h"
#include "base/units.h"
#include "protocol/client_messages.h"

namespace flatlog {

struct DatagramReply {
  std::uint64_t channel_id = 0;
  std::uint64_t remote_port = 0;
  ReplyHeader header;
  std::array<std::byte, kMaxResultBytes> payload;

  [[nodiscard]] Bytes get_frame() const { return view_bytes(*this).subspan(kHeaderOffset, header.frame.size_bytes); }

  static constexpr std::size_t kHeaderOffset = 2 * sizeof(std::uint64_t);
};

// Replies from the sequencer to any worker. A worker copies replies and only then claims them, so one that stalls
// holds no slot. If the copy raced with a new reply in the same slot, the claim fails.
class SharedReplyQueue {
 public:
  SharedReplyQueue(Arena& arena, std::size_t capacity) : slots_(arena.allocate_array<Slot>(std::bit_ceil(capacity))) {}

  // Producer. Drops the reply if the queue is full, which its client handles as a lost datagram.
  void push_reply(const DatagramReply& reply) {
    if (write_position_ - cached_head_ == slots_.size()) {
      cached_head_ = head_.load(std::memory_order_acquire);
      if (write_position_ - cached_head_ == slots_.size()) return;
    }
    const Slot& later_slot = get_slot(write_position_ + kPrefetchDistance);
    prefetch_for_write(later_slot.words.data());
    prefetch_for_write(&later_slot.words[kCacheLineBytes / kWordBytes]);
    Slot& slot = get_slot(write_position_++);
    for (std::size_t index = 0, count = count_words(reply.header.frame); index < count; ++index) {
      slot.words[index].store(load_struct<std::uint64_t>(view_bytes(reply).subspan(index * kWordBytes)),
                              std::memory_order_relaxed);
    }
  }

  void publish_replies() {
    if (std::exchange(published_position_, write_position_) != write_position_) {
      tail_.store(write_position_, std::memory_order_release);
    }
  }

  // Any thread.
  [[nodiscard]] std::uint64_t count_waiting() const {
    const std::uint64_t head = head_.load(std::memory_order_acquire);
    return tail_.load(std::memory_order_acquire) - head;
  }

  // Any thread. Takes at least one of the waiting replies and `min_count`, and then as many as make its share of
  // datagrams: the fraction 1 / `share_divisor` of their count, or more after a slow commit. Returns their count.
  std::size_t take_replies(std::span<DatagramReply> replies, std::size_t share_divisor, std::size_t min_count = 1) {
    for (std::uint64_t head = head_.load(std::memory_order_acquire);;) {
      const std::uint64_t waiting_count = tail_.load(std::memory_order_acquire) - head;
      if (waiting_count == 0) return 0;
      const std::size_t count =
          copy_replies(head, replies.first(std::min<std::uint64_t>(waiting_count, replies.size())),
                       waiting_count / share_divisor, min_count);
      if (head_.compare_exchange_strong(head, head + count, std::memory_order_acq_rel)) return count;
    }
  }

 private:
  static constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
  static constexpr std::size_t kPrefetchDistance = 16;
  static constexpr std::size_t kRepliesPerBundle = 10;  // With the ledger's results and TLS.
  // A datagram takes about 4 us to send, so the last one of a worker's share waits for 1/32 of the commit's delay.
  static constexpr Nanoseconds kCommitDelayPerDatagramNs = 128 * kMicrosecond;

  struct alignas(kCacheLineBytes) Slot {
    std::array<std::atomic<std::uint64_t>, sizeof(DatagramReply) / kWordBytes> words;
  };

  // The count of datagrams is an estimate, which tells clients apart by the low byte of their ports.
  std::size_t copy_replies(std::uint64_t position, std::span<DatagramReply> replies, std::size_t max_datagram_count,
                           std::size_t min_count) const {
    copy_slot(get_slot(position), replies.front());
    if (replies.size() == 1) return 1;
    max_datagram_count = std::max<std::size_t>(max_datagram_count,
                                               1 + replies.front().header.commit_delay_ns / kCommitDelayPerDatagramNs);
    std::array<std::uint8_t, 256> reply_counts{};
    reply_counts[replies.front().remote_port % reply_counts.size()] = 1;
    for (std::size_t count = 1, datagram_count = 1; count < replies.size(); ++count) {
      const Slot& slot = get_slot(position + count);
      const std::uint64_t remote_port = slot.words[1].load(std::memory_order_relaxed);
      const bool starts_datagram = reply_counts[remote_port % reply_counts.size()]++ % kRepliesPerBundle == 0 &&
                                   slot.words[0].load(std::memory_order_relaxed) != replies[count - 1].channel_id;
      if (starts_datagram && ++datagram_count > max_datagram_count && count >= min_count) return count;
      copy_slot(slot, replies[count]);
    }
    return replies.size();
  }

  static std::size_t count_words(const FrameHeader& frame) {
    return (DatagramReply::kHeaderOffset + frame.size_bytes + kWordBytes - 1) / kWordBytes;
  }

  static void copy_slot(const Slot& slot, DatagramReply& reply) {
    const std::uint64_t frame = slot.words[DatagramReply::kHeaderOffset / kWordBytes].load(std::memory_order_relaxed);
    for (std::size_t index = 0, count = count_words(std::bit_cast<FrameHeader>(frame)); index < count; ++index) {
      store_struct(view_mutable_bytes(reply).subspan(index * kWordBytes),
                   slot.words[index].load(std::memory_order_relaxed));
    }
  }

  [[nodiscard]] Slot& get_slot(std::uint64_t position) const { return slots_[position & (slots_.size() - 1)]; }

  std::span<Slot> slots_;
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> tail_ = 0;
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> head_ = 0;
  alignas(kCacheLineBytes) std::uint64_t write_position_ = 0;
  std::uint64_t published_position_ = 0;
  std::uint64_t cached_head_ = 0;
};

}  // namespace flatlog
