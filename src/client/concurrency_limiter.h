#pragma once

#include <cstddef>

#include "protocol/queue_monitor.h"

namespace flatlog {

// While a queue stands between a session's submit calls and their replies, limits its unfinished requests to what
// completes within a target delay. The limit is at least 1, and converges to the same value in all sessions. The
// session judges the wait outside the leader's log, and an overloaded leader states a target for its own part.
class ConcurrencyLimiter {
 public:
  // The parts of a delay that end with the commit or the execution.
  struct LeaderDelay {
    Nanoseconds total_ns = 0;  // From the arrival in the socket.
    Nanoseconds admitted_ns = 0;
  };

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

  // `queue_target` is that of a reply to a command or query.
  void record_reply(std::uint16_t queue_target) {
    const bool is_old_leader = queue_target > kMaxQueueTargetCode;
    leader_target_ns_ = is_old_leader ? QueueMonitor::kShortQueueNs : decode_queue_target(queue_target);
    is_stalled_ = false;
  }
  // Then call one of these if the request was served, or refused or lost once, with the count of the others.
  void record_completion(Nanoseconds delay_ns, const LeaderDelay& leader_delay, std::size_t unfinished_count,
                         Nanoseconds now_ns);
  void record_loss(std::size_t unfinished_count, Nanoseconds now_ns);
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

  void record_idle_time(Nanoseconds now_ns);
  void try_start_limiting(std::size_t unfinished_count, Nanoseconds now_ns);
  bool try_admit_within_limit(std::size_t unfinished_count, bool is_query, Nanoseconds now_ns);
  void update_limit(Nanoseconds leader_delay_ns, std::size_t unfinished_count);
  void revise_target(Nanoseconds now_ns);
  [[nodiscard]] Nanoseconds get_target_delay_ns() const;

  QueueMonitor monitor_{QueueMonitor::kLongQueueNs};
  BacklogGrowth growth_;  // Since the last completion without a queue.
  Nanoseconds leader_target_ns_ = 0;
  Nanoseconds delay_ns_ = 0;       // Of the latest completion.
  Nanoseconds path_delay_ns_ = 0;  // The same without its wait after the admission.
  Nanoseconds completion_time_ns_ = 0;
  Nanoseconds loss_time_ns_ = 0;    // When losses were last frequent under a limit.
  Nanoseconds resume_time_ns_ = 0;  // Of the last check_progress that came late.
  bool is_stalled_ = false;
  double loss_fraction_ = 0;             // A moving average.
  double limit_ = 0;                     // 0 is none.
  double burst_count_ = 0;               // Requests above the limit, saved while the session was idle.
  Nanoseconds end_time_ns_ = 0;          // Of the limit, unless a queue stands.
  Nanoseconds max_trial_delay_ns_ = 0;   // A longer standing delay fails the last trial.
  int trial_count_ = 0;                  // Since the last completion without a queue.
  Nanoseconds ample_limit_time_ns_ = 0;  // When the limit was last far from its minimum, or a trial began.
};

}  // namespace flatlog
