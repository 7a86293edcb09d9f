#pragma once

#include <algorithm>
#include <cstddef>

#include "flatlog/state_machine.h"
#include "protocol/backlog_growth.h"

namespace flatlog {

// Bounds the queues that the leader cannot see: in the library, the network and a paused connection. While one stands
// and the session's backlog keeps rising, it limits the unfinished requests to what completes within a target delay.
// The limit converges to the same value in all sessions.
class ConcurrencyLimiter {
 public:
  // A session cannot tell a shared queue from a path that has become slower, and a target below the path's delay would
  // stop it. So the target exceeds the delay of the unloaded path by more than any ordinary round trip.
  static constexpr Nanoseconds kMaxQueueNs = 250 * kMillisecond;

  // Returns whether the session may add a request to its `unfinished_count`. Commands have priority over queries.
  bool try_admit_request(std::size_t unfinished_count, bool is_query, Nanoseconds now_ns) {
    if (unfinished_count == 0) record_idle_time(now_ns);
    if (is_stalled_ && unfinished_count >= kMaxStalledCount) return false;
    if (!is_limiting() && growth_.record_backlog(unfinished_count + 1, now_ns) >= kMinRiseCount) {
      try_start_limiting(unfinished_count, now_ns);
    }
    return !is_limiting() || try_admit_within_limit(unfinished_count, is_query, now_ns);
  }
  // Call instead if the window or pool is full.
  void record_overflow(std::size_t unfinished_count, Nanoseconds now_ns);

  // Call for each reply to a command or query.
  void record_reply(Nanoseconds now_ns) {
    is_stalled_ = false;
    progress_time_ns_ = now_ns;
  }
  // Then call this if the request was served, with the count of the others. `commit_ns` is the part of `delay_ns` that
  // a command spent in the log. Only the leader can tell whether that is an overload, or another caller's full window.
  void record_completion(Nanoseconds delay_ns, Nanoseconds commit_ns, std::size_t unfinished_count, Nanoseconds now_ns);
  // Call instead for a query, which has spent `leader_ns` in the leader. That counts only as far as the session's own
  // queries explain it, since a limit cannot shorten the queue of another caller.
  void record_query_completion(Nanoseconds delay_ns, Nanoseconds leader_ns, std::size_t unfinished_count,
                               Nanoseconds now_ns);
  // A registration shows the delay of the path before the session's own load does.
  void record_registration(Nanoseconds delay_ns) { min_delay_ns_ = std::min(min_delay_ns_, delay_ns); }
  // `submit_time_ns` is that of the oldest unfinished request. Returns when to call again.
  Nanoseconds check_progress(Nanoseconds submit_time_ns, Nanoseconds now_ns);

  [[nodiscard]] bool is_limiting() const { return limit_ != 0; }

 private:
  static constexpr int kMinRiseCount = 4;
  static constexpr std::size_t kMaxStalledCount = 16;

  struct Period {
    Nanoseconds start_ns = 0;
    std::size_t completion_count = 0;
    Nanoseconds min_delay_ns = kNoDeadline;
  };

  void record_idle_time(Nanoseconds now_ns);
  void try_start_limiting(std::size_t unfinished_count, Nanoseconds now_ns);
  bool try_admit_within_limit(std::size_t unfinished_count, bool is_query, Nanoseconds now_ns);
  void update_period(Nanoseconds now_ns);
  void update_probe(bool is_after_gap, Nanoseconds now_ns);
  void update_limit(std::size_t unfinished_count);
  [[nodiscard]] Nanoseconds get_target_delay_ns() const { return min_delay_ns_ + kMaxQueueNs; }

  BacklogGrowth growth_;                       // Since the last completion without a queue.
  Nanoseconds delay_ns_ = 0;                   // Of the latest completion.
  Nanoseconds path_delay_ns_ = 0;              // The same without the commit.
  Nanoseconds min_delay_ns_ = 3600 * kSecond;  // The shortest whole delay.
  Nanoseconds standing_delay_ns_ = 0;          // The shortest path delay of the last period.
  Nanoseconds min_query_ns_ = kNoDeadline;     // The shortest time in the leader, which includes one execution.
  Nanoseconds completion_time_ns_ = 0;
  Period period_;
  double usual_rate_ = 0;  // Completions per nanosecond. It rises within one period, and falls within several.
  Nanoseconds progress_time_ns_ = 0;  // Of the last reply, or check_progress that came late.
  bool is_stalled_ = false;
  double limit_ = 0;                 // 0 is none.
  Nanoseconds end_time_ns_ = 0;      // Of the limit.
  Nanoseconds excess_start_ns_ = 0;  // Since when the standing delay has been well above the target.
  Nanoseconds steady_delay_ns_ = 0;  // The standing delay, without its spikes, between the next two times.
  Nanoseconds steady_start_ns_ = 0;
  Nanoseconds steady_end_ns_ = 0;
  Nanoseconds probe_target_ns_ = 0;  // Replaces the target in the limit's updates. 0 is none.
};

}  // namespace flatlog
