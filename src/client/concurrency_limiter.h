#pragma once

#include <cstddef>

#include "protocol/queue_monitor.h"

namespace flatlog {

// While a queue stands between a session's submit calls and their replies, limits its unfinished requests to what
// completes within a target delay. The limit is at least 1, and converges to the same value in all sessions. The
// session measures the whole wait, and a leader that sees the queue states a shorter target.
class ConcurrencyLimiter {
 public:
  // Returns whether the session may add a request to its `unfinished_count`. Commands have priority over queries.
  bool try_admit_request(std::size_t unfinished_count, bool is_query, Nanoseconds now_ns) {
    if (unfinished_count == 0) is_stalled_ = false;
    if (is_stalled_ && unfinished_count >= kMaxStalledCount) return false;
    if (!is_limiting() && growth_.record_backlog(unfinished_count + 1, now_ns) >= kMinRiseCount) {
      try_start_limiting(unfinished_count, now_ns);
    }
    return !is_limiting() || try_admit_within_limit(unfinished_count, is_query, now_ns);
  }
  // Call instead if the window or pool is full, and for a request that the network has lost.
  void record_overflow(std::size_t unfinished_count, Nanoseconds now_ns);

  // `queue_target` is that of a reply to a command or query.
  void record_reply(std::uint16_t queue_target) {
    leader_target_ns_ = decode_queue_target(queue_target);
    is_stalled_ = false;
  }
  // Then call one of these if the request was served or refused, with the count of the others.
  // `leader_delay_ns` is the part of `delay_ns` between the arrival at the leader and the commit.
  void record_completion(Nanoseconds delay_ns, Nanoseconds leader_delay_ns, std::size_t unfinished_count,
                         Nanoseconds now_ns);
  void record_refusal(std::size_t unfinished_count, Nanoseconds now_ns);
  // A registration shows the delay of the path before the session's own load does.
  void record_registration(Nanoseconds delay_ns) { monitor_.record_path_delay(delay_ns); }
  // `submit_time_ns` is that of the oldest unfinished request. Returns when to call again.
  Nanoseconds check_progress(Nanoseconds submit_time_ns, Nanoseconds now_ns);

  [[nodiscard]] bool is_limiting() const { return limit_ != 0; }
  [[nodiscard]] bool is_queue_standing() const { return leader_target_ns_ != 0 || monitor_.is_standing(); }
  // Returns the mean time between two requests that the limit allows, or 0 without one.
  [[nodiscard]] Nanoseconds get_request_interval_ns() const {
    return is_limiting() ? static_cast<Nanoseconds>(static_cast<double>(delay_ns_) / limit_) : 0;
  }

 private:
  static constexpr int kMinRiseCount = 4;
  static constexpr std::size_t kMaxStalledCount = 16;

  void try_start_limiting(std::size_t unfinished_count, Nanoseconds now_ns);
  bool try_admit_within_limit(std::size_t unfinished_count, bool is_query, Nanoseconds now_ns);
  void update_limit(Nanoseconds leader_delay_ns, std::size_t unfinished_count);
  void revise_target(Nanoseconds now_ns);
  [[nodiscard]] Nanoseconds get_target_delay_ns() const;

  QueueMonitor monitor_{QueueMonitor::kLongQueueNs};
  BacklogGrowth growth_;  // Since the last completion without a queue.
  Nanoseconds leader_target_ns_ = 0;
  Nanoseconds delay_ns_ = 0;  // Of the latest completion.
  Nanoseconds completion_time_ns_ = 0;
  bool is_stalled_ = false;
  double limit_ = 0;                     // 0 is none.
  double burst_count_ = 0;               // Requests above the limit, saved while the session was idle.
  Nanoseconds end_time_ns_ = 0;          // Of the limit, unless a queue stands.
  Nanoseconds ample_limit_time_ns_ = 0;  // When the limit was last far from its minimum.
};

}  // namespace flatlog
