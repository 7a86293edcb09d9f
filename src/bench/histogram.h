#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "flatlog/types.h"

namespace flatlog::bench {

using Json = nlohmann::ordered_json;

// Counts durations in log-linear buckets. A quantile is never too low and at most 0.8% too high; the maximum is exact.
class Histogram {
 public:
  // Negative durations count as 0.
  void record_duration(Nanoseconds duration_ns) {
    const std::size_t bucket_index = get_bucket_index(duration_ns);
    if (bucket_index >= counts_.size()) [[unlikely]]
      add_buckets(bucket_index + 1);
    ++counts_[bucket_index];
    ++count_;
    max_ns_ = std::max(max_ns_, duration_ns);
  }

  void merge_histogram(const Histogram& other);

  // Returns the smallest duration that at least `quantile` of the samples do not exceed, or 0 without samples.
  [[nodiscard]] Nanoseconds get_quantile_ns(double quantile) const;
  [[nodiscard]] std::uint64_t get_count() const { return count_; }

  // Returns {"p50", "p99", "p999", "p9999", "max"} in microseconds.
  [[nodiscard]] Json format_percentiles() const;
  // Returns [[quantile, microseconds], ...], with ten points for each additional nine of the quantile.
  [[nodiscard]] Json format_curve() const;

  static std::size_t get_bucket_index(Nanoseconds duration_ns) {
    const auto value = static_cast<std::uint64_t>(std::max<Nanoseconds>(duration_ns, 0));
    const std::size_t shift = std::bit_width(value >> (kPrecisionBits + 1));
    return (shift << kPrecisionBits) + (value >> shift);
  }

 private:
  static constexpr std::size_t kPrecisionBits = 7;

  static Nanoseconds get_bucket_limit_ns(std::size_t bucket_index);
  void add_buckets(std::size_t total_count);

  std::vector<std::uint64_t> counts_;
  std::uint64_t count_ = 0;
  Nanoseconds max_ns_ = 0;
};

// Return `duration_ns` in the named unit, rounded for reports.
double convert_to_microseconds(Nanoseconds duration_ns);
double convert_to_milliseconds(Nanoseconds duration_ns);
double convert_to_seconds(Nanoseconds duration_ns);

}  // namespace flatlog::bench
