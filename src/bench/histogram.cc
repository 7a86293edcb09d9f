#include "bench/histogram.h"

#include <cmath>
#include <nlohmann/json.hpp>

namespace flatlog::bench {

void Histogram::add_buckets(std::size_t total_count) { counts_.resize(total_count); }

void Histogram::merge_histogram(const Histogram& other) {
  counts_.resize(std::max(counts_.size(), other.counts_.size()));
  for (std::size_t index = 0; index < other.counts_.size(); ++index) counts_[index] += other.counts_[index];
  count_ += other.count_;
  max_ns_ = std::max(max_ns_, other.max_ns_);
}

Nanoseconds Histogram::get_bucket_limit_ns(std::size_t bucket_index) {
  const std::size_t shift = std::max<std::size_t>(bucket_index >> kPrecisionBits, 1) - 1;
  return static_cast<Nanoseconds>(((bucket_index - (shift << kPrecisionBits) + 1) << shift) - 1);
}

Nanoseconds Histogram::get_quantile_ns(double quantile) const {
  constexpr double kRoundingTolerance = 1e-6;
  const double rank = std::max(1.0, std::ceil((quantile * static_cast<double>(count_)) - kRoundingTolerance));
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < counts_.size(); ++index) {
    cumulative_count += counts_[index];
    if (static_cast<double>(cumulative_count) >= rank) return std::min(get_bucket_limit_ns(index), max_ns_);
  }
  return max_ns_;
}

Json Histogram::format_percentiles() const {
  const auto get_us = [this](double quantile) { return convert_to_microseconds(get_quantile_ns(quantile)); };
  return {{"p50", get_us(0.5)},
          {"p99", get_us(0.99)},
          {"p999", get_us(0.999)},
          {"p9999", get_us(0.9999)},
          {"max", convert_to_microseconds(max_ns_)}};
}

Json Histogram::format_curve() const {
  Json points = Json::array();
  for (int step = 0; std::pow(10, step / 10.0) <= static_cast<double>(count_); ++step) {
    const double quantile = 1 - std::pow(10, -step / 10.0);
    points.push_back({quantile, convert_to_microseconds(get_quantile_ns(quantile))});
  }
  return points;
}

double convert_to_microseconds(Nanoseconds duration_ns) {
  return std::round(static_cast<double>(duration_ns) / 1e2) / 1e1;
}

double convert_to_milliseconds(Nanoseconds duration_ns) {
  return std::round(static_cast<double>(duration_ns) / 1e3) / 1e3;
}

double convert_to_seconds(Nanoseconds duration_ns) { return std::round(static_cast<double>(duration_ns) / 1e3) / 1e6; }

}  // namespace flatlog::bench
