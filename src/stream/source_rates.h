// Finds a source that answers, but more slowly than another one could.
#pragma once

#include <map>
#include <optional>

#include "stream/stream_connection.h"
#include "stream/stream_timing.h"

namespace flatlog {

struct SlowRate {
  double bytes_per_s = 0;
  double log_time_speedup = 0;  // Log time per real time. Above 1, the backlog shrinks.
};

// Measures one connection while the consumer has a backlog, over intervals that overlap by half.
class RateMeter {
 public:
  explicit RateMeter(const Config& config)
      : interval_ns_(StreamTiming(config).max_staleness_ns),
        min_bytes_per_s_(static_cast<double>(config.catch_up_bytes_per_s) / 2) {}

  // Call it when the connection changes, and whenever there is no backlog.
  void discard_interval() { start_.reset(); }
  // Returns the rate of an interval that ends now, if it was slow: the consumer mostly waited for input, and got less
  // than half of catch_up_bytes_per_s. `log_time_ns` is the timestamp of the last entry. An interval in which the
  // rate still rises, as in TCP slow start, is not slow.
  std::optional<SlowRate> find_slow_rate(const StreamConnection& connection, Nanoseconds log_time_ns,
                                         Nanoseconds now_ns);

 private:
  struct Sample {
    Nanoseconds time_ns = 0;
    Nanoseconds log_time_ns = 0;
    Nanoseconds wait_duration_ns = 0;
    std::uint64_t received_bytes = 0;
  };

  Nanoseconds interval_ns_;
  double min_bytes_per_s_;
  std::optional<Sample> start_;
  Sample middle_;
  double max_bytes_per_s_ = 0;  // Of the half intervals since discard_interval.
};

// The recent rates of the sources that were slow.
class SourceRates {
 public:
  explicit SourceRates(const StreamTiming& timing) : lifetime_ns_(10 * timing.probe_interval_ns) {}

  // Records the slow rate of `current_id`, and returns the source to use: one without a recent rate, or else the first
  // that has at least half of the highest. `leader_id` comes last in both. After three sources, it tries only
  // one of each other rank, and the leader.
  ReplicaId select_source(SourceList sources, ReplicaId leader_id, ReplicaId current_id, double bytes_per_s,
                          Nanoseconds now_ns);
  // The source `id` is alive, so it may be selected again unless it turns out to be slow.
  void discard_attempt(ReplicaId id);
  // Restarts the lifetime of the measured rates.
  void renew_rates(Nanoseconds now_ns);
  // 0 without a recent rate.
  [[nodiscard]] double get_bytes_per_s(ReplicaId id, Nanoseconds now_ns) const;
  [[nodiscard]] bool is_slow(ReplicaId id, Nanoseconds now_ns) const { return get_bytes_per_s(id, now_ns) > 0; }

 private:
  struct Rate {
    double bytes_per_s = 0;  // 0 from its selection until it is measured, so that a dead node is not selected again.
    Nanoseconds time_ns = 0;
  };

  Nanoseconds lifetime_ns_;
  std::map<ReplicaId, Rate> rates_;
};

}  // namespace flatlog
