#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdint>
#include <span>

#include "base/arena.h"
#include "base/prefetch.h"
#include "bench/request_slot.h"

namespace flatlog::bench {

// The requests of one gateway group or funder, in due order. That producer adds each before it sends it, and
// finishes them in any order; one consumer removes them in order.
class RequestRing {
 public:
  RequestRing(Arena& arena, std::size_t min_capacity)
      : slots_(arena.allocate_array<RequestSlot>(std::bit_ceil(min_capacity))) {}

  // Producer.
  [[nodiscard]] bool is_full() {
    const std::uint64_t tail = tail_.load(std::memory_order_relaxed);
    if (tail - cached_head_ == slots_.size()) cached_head_ = head_.load(std::memory_order_acquire);
    return tail - cached_head_ == slots_.size();
  }

  // Producer. Returns the new request's number. Precondition: !is_full().
  std::uint64_t add_request(Nanoseconds due_time_ns) {
    const std::uint64_t number = tail_.load(std::memory_order_relaxed);
    RequestSlot& slot = get_slot(number);
    slot.sample = {.due_time_ns = due_time_ns};
    slot.is_finished.store(false, std::memory_order_relaxed);
    tail_.store(number + 1, std::memory_order_release);
    prefetch_slot(number + kPrefetchDistance);
    return number;
  }

  // Producer. Precondition: a request is unfinished.
  const RequestSlot& find_oldest_unfinished() {
    // The slots below cached_head_ may have been reused.
    oldest_number_ = std::max(oldest_number_, cached_head_);
    while (get_slot(oldest_number_).is_finished.load(std::memory_order_relaxed)) ++oldest_number_;
    return get_slot(oldest_number_);
  }

  // Producer. No request is added afterwards.
  void close_ring() { is_closed_ = true; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }

  [[nodiscard]] RequestSlot& get_slot(std::uint64_t number) const { return slots_[number & (slots_.size() - 1)]; }

  void prefetch_slot(std::uint64_t number) const {
    prefetch_for_write(&get_slot(number).sample);
    prefetch_for_write(&get_slot(number).outcome.index);
    prefetch_for_write(&get_slot(number).is_finished);
  }

  // Consumer. Passes each finished request that was due before `limit_ns` to `consume`, up to the first other
  // one, which it returns; only its due time may be read. Returns null if the ring was emptied.
  template <typename Function>
  const RequestSlot* consume_requests(Nanoseconds limit_ns, const Function& consume) {
    const std::uint64_t tail = tail_.load(std::memory_order_acquire);
    std::uint64_t head = head_.load(std::memory_order_relaxed);
    for (; head < tail; ++head) {
      const RequestSlot& slot = get_slot(head);
      if (slot.sample.due_time_ns >= limit_ns || !slot.is_finished.load(std::memory_order_acquire)) break;
      consume(slot);
    }
    head_.store(head, std::memory_order_release);
    return head < tail ? &get_slot(head) : nullptr;
  }

 private:
  static constexpr std::uint64_t kPrefetchDistance = 8;

  std::span<RequestSlot> slots_;
  std::atomic<bool> is_closed_ = false;
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> head_ = 0;
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> tail_ = 0;
  std::uint64_t cached_head_ = 0;
  std::uint64_t oldest_number_ = 0;  // All earlier requests are finished.
};

}  // namespace flatlog::bench
