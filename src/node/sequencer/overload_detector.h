#pragma once

#include <array>

#include "flatlog/state_machine.h"
#include "node/sequencer/delay_meter.h"

namespace flatlog {

// Tells an overload from a stall, a dip of the throughput and a longer commit delay, which all delay requests too.
// - A surge is detected within milliseconds: the delay rises although no fewer requests than usual are served.
// - Any other overload is detected by a queue that grows, or that stays in front of the log, for two periods.
// - No cause justifies more than kMaxExplainedDelayNs.
// Fewer than kMinActiveCount connections may just be filling their windows, so for them only a backlog counts that
// still grows beyond that delay.
class OverloadDetector {
 public:
  static constexpr Nanoseconds kMaxExplainedDelayNs = 200 * kMillisecond;
  static constexpr std::size_t kMinActiveCount = 12;

  struct Baseline {
    Nanoseconds typical_delay_ns = 0;  // The median commit delay of the last seconds.
    Nanoseconds normal_delay_ns = 0;   // The longest commit delay without a queue.
    std::size_t active_count = 0;      // Of the connections.
  };

  // A new leader gets the requests of a whole failover at once.
  explicit OverloadDetector(bool is_new_leader);

  // Returns whether an overload has started.
  bool record_sample(const DelaySample& sample, const Baseline& baseline);

 private:
  static constexpr std::size_t kHistorySize = 128;

  struct Throughput {
    void add_throughput(const Throughput& other) {
      duration_ns += other.duration_ns;
      served_count += other.served_count;
    }
    [[nodiscard]] double get_rate() const {
      return static_cast<double>(served_count) / static_cast<double>(duration_ns + 1);
    }

    Nanoseconds duration_ns = 0;
    std::uint64_t served_count = 0;
  };

  // How far the served requests are behind the usual rate, as a time. At an unchanged load, that is the delay which a
  // stall or dip causes. If the clients stalled, it is the most that their burst can cause.
  struct Deficit {
    void add_throughput(const Throughput& throughput);

    double usual_rate = 0;
    Nanoseconds current_ns = 0;
    Nanoseconds max_ns = 0;
  };

  // Since the delay last rose above that of the previous periods.
  struct Queue {
    Deficit deficit;
    Throughput total;
  };

  // The minimum delays are those of the queue that stood for the whole period.
  struct Period {
    Nanoseconds duration_ns = 0;
    Nanoseconds min_delay_ns = kNoDeadline;
    Nanoseconds min_input_delay_ns = kNoDeadline;
    std::int64_t min_in_flight_count = INT64_MAX;
    std::int64_t applied_count = 0;
    Nanoseconds longest_stall_ns = 0;
    std::uint64_t overflow_count = 0;
  };

  bool detect_surge(const DelaySample& sample, Nanoseconds typical_delay_ns);
  bool detect_standing_queue(const DelaySample& sample, const Baseline& baseline);
  [[nodiscard]] Deficit compute_recent_deficit() const;

  Nanoseconds failover_allowance_ns_;
  Nanoseconds stall_backlog_ns_ = 0;  // The longest delay that the last stall can have left.
  Nanoseconds excess_duration_ns_ = 0;
  std::array<Throughput, kHistorySize> history_{};  // Circular.
  std::size_t sample_count_ = 0;
  std::optional<Queue> queue_;
  Period period_;
  std::array<Period, 2> previous_periods_;  // The latest is first.
  int overloaded_period_count_ = 0;         // Consecutive.
};

}  // namespace flatlog
