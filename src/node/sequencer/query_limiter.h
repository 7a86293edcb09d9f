#pragma once

#include <cstdint>
#include <span>

#include "base/arena.h"
#include "node/queue_progress.h"
#include "protocol/backlog_growth.h"

namespace flatlog {

// Bounds the wait of accepted queries for their execution, which the delays of the log do not show. It refuses only
// while the execution never runs out of queries, so a refusal cannot lower the rate. Each connection keeps half of an
// equal share, and further queries pass only if they would wait briefly.
class QueryLimiter {
 public:
  QueryLimiter(Arena& arena, std::size_t connection_count)
      : share_end_times_ns_(arena.allocate_array<Nanoseconds>(connection_count)) {}

  // Call when a leader starts to serve, and when it stops.
  void restart() { state_ = {}; }
  // Call after each cycle, with the number of active connections.
  void record_cycle(Nanoseconds now_ns, const QueueProgress& progress, std::size_t active_count) {
    if (progress.is_saturated) return record_saturated_cycle(now_ns, progress, active_count);
    if (state_.period_start_ns != 0) restart();
  }
  // Call only for a query that would otherwise be accepted. `backlog_count` queries wait.
  bool try_admit_query(std::size_t connection_index, std::uint64_t backlog_count, Nanoseconds now_ns) {
    return !state_.is_refusing || try_admit_within_limit(connection_index, backlog_count, now_ns);
  }

 private:
  // Since the execution has been saturated.
  struct State {
    Nanoseconds period_start_ns = 0;
    std::uint64_t served_count = 0;  // At that time.
    double rate = 0;                 // Per nanosecond, in the previous period.
    std::size_t active_count = 0;
    BacklogGrowth growth;
    bool is_refusing = false;
  };

  void record_saturated_cycle(Nanoseconds now_ns, const QueueProgress& progress, std::size_t active_count);
  bool try_admit_within_limit(std::size_t connection_index, std::uint64_t backlog_count, Nanoseconds now_ns);

  State state_;
  std::span<Nanoseconds> share_end_times_ns_;  // By connection: until when its accepted queries use its share.
};

}  // namespace flatlog
