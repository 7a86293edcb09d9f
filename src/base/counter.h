// Statistics that one thread updates and any thread reads.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

#include "base/units.h"

namespace flatlog {

class Counter {
 public:
  void add(std::uint64_t amount = 1) { value_.store(get() + amount, std::memory_order_relaxed); }
  [[nodiscard]] std::uint64_t get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<std::uint64_t> value_ = 0;
};

// Bucket i counts latencies below 2^i microseconds; the last bucket has no upper bound.
struct LatencyCounters {
  static constexpr std::size_t kBucketCount = 24;

  void record_latency(Nanoseconds latency_ns, std::uint64_t count = 1) {
    const auto clamped_ns = static_cast<std::uint64_t>(std::max<Nanoseconds>(latency_ns, 0));
    buckets[std::min<std::size_t>(std::bit_width(clamped_ns / kMicrosecond), kBucketCount - 1)].add(count);
    sum_ns.add(clamped_ns * count);
  }

  std::array<Counter, kBucketCount> buckets;
  Counter sum_ns;
};

}  // namespace flatlog
