#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <utility>
#include <vector>

#include "bench/events.h"
#include "bench/histogram.h"
#include "bench/reply_timeline.h"
#include "bench/sample.h"
#include "bench/stage_statistics.h"
#include "bench/workload.h"

namespace flatlog::bench {

// The latencies and counts of the requests that were due in some part of a run.
struct RequestStatistics {
  void record_sample(const Sample& sample);
  void merge_statistics(const RequestStatistics& other);
  [[nodiscard]] Json format_report() const;

  Histogram client;
  Histogram ok;
  Histogram wire;
  Histogram commit;
  Histogram busy;
  Histogram all_busy;  // Includes the refusals of the client library.
  Histogram generator_lag;
  std::uint64_t declined_count = 0;
  std::uint64_t retransmitted_count = 0;
  std::uint64_t miss_count = 0;
  std::uint64_t busy_count = 0;
  std::map<std::pair<Status, Reason>, std::uint64_t> miss_counts;
};

// Aggregates all samples of a run into the measured fields of the report.
class RunStatistics {
 public:
  // `start_ns` is the end of warmup.
  RunStatistics(const Workload& workload, Nanoseconds start_ns);

  // Ignores samples that were due during warmup. `events` must be complete up to 1 ms after the due time.
  void record_sample(const Sample& sample, const ClusterEvents& events);

  // Frees the histograms of finished windows. Precondition: no sample due before `time_ns` is still to come.
  void close_windows(Nanoseconds time_ns);

  // Call once, after the last sample.
  [[nodiscard]] Json format_report(const ClusterEvents& events, const CounterHistory& counters);

 private:
  struct TimelineWindow {
    Histogram client;
    std::uint64_t miss_count = 0;
  };

  void record_event_sample(const Sample& sample, const ClusterEvents& events);
  [[nodiscard]] Interval get_window(std::size_t window_index, Nanoseconds window_ns) const;
  [[nodiscard]] Json format_interval(const Interval& interval, const Json& requests,
                                     const CounterHistory& counters) const;
  [[nodiscard]] Json format_total(const RequestStatistics& total, const CounterHistory& counters) const;
  [[nodiscard]] Json format_faults(const ClusterEvents& events, const CounterHistory& counters);

  Interval run_;
  Nanoseconds last_ok_time_ns_ = 0;
  std::vector<Interval> phase_intervals_;
  std::vector<RequestStatistics> phases_;
  std::vector<Histogram> not_reconnecting_;  // By phase.
  std::vector<RequestStatistics> faults_;
  RequestStatistics outside_faults_;
  Histogram first_after_reconnect_;
  Histogram near_rollover_;
  RequestStatistics during_snapshot_;
  RequestStatistics outside_events_;
  std::vector<RequestStatistics> seconds_;
  std::vector<TimelineWindow> timeline_;
  std::vector<Json> closed_seconds_;
  std::vector<Json> closed_timeline_;
  ReplyTimeline replies_;
  std::vector<Interval> gaps_;
  StageStatistics stages_;
};

}  // namespace flatlog::bench
