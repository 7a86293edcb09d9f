#pragma once

#include <deque>
#include <optional>

#include "bench/request_ring.h"
#include "bench/run_statistics.h"
#include "bench/verification_pipeline.h"

namespace flatlog::bench {

// Moves finished requests from the generator's rings to the statistics and the verifier, off the generator's CPUs.
class Collector {
 public:
  // All arguments outlive the collector.
  Collector(std::vector<RequestRing*> rings, VerificationPipeline& pipeline, const EventLog& events);

  // Call before warmup starts. `start_ns` is its end.
  void start_statistics(const Workload& workload, Nanoseconds start_ns) { statistics_.emplace(workload, start_ns); }

  // Takes the finished requests that were due before `limit_ns`.
  void collect_requests(Nanoseconds limit_ns);

  // Call once, after the last request was collected.
  [[nodiscard]] Json format_report(const CounterHistory& counters);

  [[nodiscard]] std::uint64_t get_request_count() const { return request_count_; }
  [[nodiscard]] std::uint64_t get_miss_count() const { return miss_count_; }

 private:
  // Of the `ok` outcomes of one batch.
  struct BatchBounds {
    Nanoseconds max_finish_time_ns = 0;
    Index max_index = 0;
  };

  std::vector<RequestRing*> rings_;
  VerificationPipeline& pipeline_;
  const EventLog& events_;
  std::optional<RunStatistics> statistics_;
  std::vector<Nanoseconds> last_due_times_ns_;  // By ring.
  std::vector<Outcome> outcomes_;               // Of the current batch; a member so that it keeps its capacity.
  std::deque<BatchBounds> batch_bounds_;
  Index min_future_index_ = 0;
  std::uint64_t request_count_ = 0;  // Both since the start of warmup.
  std::uint64_t miss_count_ = 0;
};

}  // namespace flatlog::bench
