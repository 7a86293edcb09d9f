// What the floor probes share: an open-loop schedule, and threads that follow it.
#pragma once

#include <cstdint>
#include <functional>
#include <stop_token>
#include <string>

#include "config/config.h"

namespace flatlog::bench {

// Evenly spaced arrivals.
class ProbeSchedule {
 public:
  ProbeSchedule(std::uint64_t rate, Nanoseconds duration_ns);

  // Makes the first arrival due shortly after now, so that threads can start first.
  void start_schedule();

  [[nodiscard]] std::size_t get_count() const { return count_; }
  [[nodiscard]] Nanoseconds get_due_time_ns(std::size_t arrival_index) const {
    return start_ns_ + static_cast<Nanoseconds>(static_cast<double>(arrival_index) * interval_ns_);
  }
  // Not limited to get_count().
  [[nodiscard]] std::size_t count_due(Nanoseconds now_ns) const {
    return now_ns < start_ns_ ? 0
                              : static_cast<std::size_t>(static_cast<double>(now_ns - start_ns_) / interval_ns_) + 1;
  }

 private:
  double interval_ns_;
  std::size_t count_;
  Nanoseconds start_ns_ = 0;
};

using ProbeFunction = std::function<void(std::size_t thread_index, const std::stop_token& stop)>;

// Runs `function` on `thread_count` threads until all return. Thread i is pinned to cpus[i] unless `cpus` is empty.
void run_probe_threads(std::string title, const ProbeSchedule& schedule, std::size_t thread_count, const CpuList& cpus,
                       const ProbeFunction& function);

}  // namespace flatlog::bench
