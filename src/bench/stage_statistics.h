#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "bench/histogram.h"
#include "bench/sample.h"

namespace flatlog::bench {

inline constexpr std::array kStageNames{"generator_lag",    "send_to_read",    "read_to_append",
                                        "append_to_commit", "commit_to_reply", "reply_to_client"};
using StageTimes = std::array<Nanoseconds, kStageNames.size()>;

// Splits the latency of an `ok` request. For a request that appended nothing, such as a read, the whole
// time in the server counts as append_to_commit. If the server's clock is not the generator's, the time
// outside the server is split evenly between the two directions.
StageTimes split_latency(const Sample& sample);

// Shows in which stage the slowest requests spent their time.
class StageStatistics {
 public:
  explicit StageStatistics(Nanoseconds start_ns) : start_ns_(start_ns) {}

  // Precondition: sample.status is kOk.
  void record_sample(const Sample& sample);

  // Returns the report's `slowest` object.
  [[nodiscard]] Json format_report() const;

 private:
  struct StageSums {
    StageTimes total_ns{};
    std::int64_t count = 0;
  };

  [[nodiscard]] Json format_mean_split(double low_quantile, double high_quantile) const;
  [[nodiscard]] Json format_stalls() const;

  Nanoseconds start_ns_;
  Histogram latency_;
  std::array<Histogram, kStageNames.size()> stages_;
  std::vector<StageSums> sums_by_latency_;  // By Histogram::get_bucket_index.
  std::vector<Sample> slowest_by_window_;   // By due time.
};

}  // namespace flatlog::bench
