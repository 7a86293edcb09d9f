// The overload detection that the leader and the client library share. See journal/standing-queues.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"
#include "flatlog/state_machine.h"

namespace flatlog {

// ReplyHeader::queue_target counts this unit. A client of version 0.4 reads the field as nanoseconds between two
// requests, which limits nothing up to the maximum.
inline constexpr Nanoseconds kQueueTargetUnitNs = 250 * kMicrosecond;
inline constexpr std::uint16_t kMaxQueueTargetCode = 2047;

constexpr std::uint16_t encode_queue_target(Nanoseconds target_ns) {
  return static_cast<std::uint16_t>(std::min<Nanoseconds>(target_ns / kQueueTargetUnitNs, kMaxQueueTargetCode));
}

constexpr Nanoseconds decode_queue_target(std::uint16_t code) {
  return std::min(code, kMaxQueueTargetCode) * kQueueTargetUnitNs;
}

// Decides from the delays of completed requests whether a queue stands in front of them, wherever it is. Stalls, bursts
// and slower paths delay requests too, but only by the time for which fewer requests than usual have completed.
class QueueMonitor {
 public:
  static constexpr Nanoseconds kShortQueueNs = 2 * kMillisecond;
  // A shorter queue counts only if a higher rate has caused it.
  static constexpr Nanoseconds kLongQueueNs = 50 * kMillisecond;
  // A longer queue counts however slowly it grows.
  static constexpr Nanoseconds kMaxQueueNs = 200 * kMillisecond;

  explicit QueueMonitor(Nanoseconds min_queue_target_ns) : min_queue_target_ns_(min_queue_target_ns) {}

  // `count` requests have completed since the last call, each after about `delay_ns`.
  void record_completions(Nanoseconds now_ns, Nanoseconds delay_ns, std::uint64_t count);
  // Call with the delay of any other request that takes the whole path.
  void record_path_delay(Nanoseconds delay_ns) { min_delay_ns_ = std::min(min_delay_ns_, delay_ns); }
  // Call if no request has waited for a period.
  void record_empty_queue() { is_standing_ = false; }
  // Call when a full buffer refuses or drops a request, which ends the growth of a queue.
  void record_overflow() { has_period_overflow_ = true; }
  // Call if limiting the requests does not shorten the delay, which is then that of the path. Returns false, and
  // changes nothing, unless the delay has been steady for longer than a limit takes to act.
  bool try_accept_delay() {
    if (steady_duration_ns_ <= 3 * steady_delay_ns_) return false;
    accepted_delay_ns_ = previous_mean_delay_ns_ * 3 / 2;
    return true;
  }
  void reject_accepted_delay() { accepted_delay_ns_ = 0; }

  [[nodiscard]] bool is_standing() const { return is_standing_; }
  [[nodiscard]] bool is_long_queue_standing() const { return is_standing_ && previous_min_delay_ns_ > kLongQueueNs; }
  // The shortest of the last period.
  [[nodiscard]] Nanoseconds get_standing_delay_ns() const { return previous_min_delay_ns_; }
  // With group commit, a request waits for the write before its own. So twice the shortest delay is no queue.
  [[nodiscard]] Nanoseconds get_unloaded_delay_ns() const { return 2 * min_delay_ns_; }
  // The delay at which an overload is held.
  [[nodiscard]] Nanoseconds get_target_delay_ns() const { return compute_target_delay_ns(min_queue_target_ns_); }
  [[nodiscard]] Nanoseconds compute_target_delay_ns(Nanoseconds min_queue_target_ns) const;
  // Completions per nanosecond. It rises within one period, and falls within several.
  [[nodiscard]] double get_usual_rate() const { return usual_rate_; }

 private:
  bool detect_surge(Nanoseconds now_ns, Nanoseconds delay_ns, std::uint64_t count);
  void finish_period(Nanoseconds now_ns);

  Nanoseconds min_queue_target_ns_;
  Nanoseconds min_delay_ns_ = 3600 * kSecond;
  Nanoseconds accepted_delay_ns_ = 0;
  bool is_standing_ = false;
  Nanoseconds steady_delay_ns_ = 0;  // The periods of the following duration were within a quarter of it.
  Nanoseconds steady_duration_ns_ = 0;
  Nanoseconds growth_start_delay_ns_ = kNoDeadline;  // Of the first of the consecutive periods with growth.

  double usual_rate_ = 0;
  Nanoseconds usual_gap_ns_ = kMaxQueueNs;  // The inverse.
  Nanoseconds completion_time_ns_ = 0;      // Of the latest one.
  Nanoseconds deficit_ns_ = 0;              // How far the completions are behind the usual rate.
  Nanoseconds max_deficit_ns_ = 0;          // Since the queue began.
  Nanoseconds surge_start_ns_ = kNoDeadline;

  Nanoseconds period_start_ns_ = 0;
  std::uint64_t period_count_ = 0;
  std::uint64_t period_late_count_ = 0;  // Completions near or above the target.
  bool has_period_overflow_ = false;
  Nanoseconds period_min_delay_ns_ = kNoDeadline;
  Nanoseconds period_total_delay_ns_ = 0;
  Nanoseconds previous_min_delay_ns_ = 0;
  Nanoseconds previous_mean_delay_ns_ = 0;
};

// Tells callers that submit regardless of the replies from callers that replace each finished request: only the backlog
// of the former keeps reaching new maxima. The latter have chosen their own wait.
class BacklogGrowth {
 public:
  // Returns in how many separate milliseconds the backlog has reached a new maximum, or 0 if `count` is none.
  int record_backlog(std::uint64_t count, Nanoseconds now_ns) {
    if (count <= max_count_) return 0;
    max_count_ = count;
    return record_rise(now_ns);
  }

  // Call instead if a fixed limit prevents a new maximum.
  int record_rise(Nanoseconds now_ns) {
    if (now_ns >= next_rise_ns_) {
      next_rise_ns_ = now_ns + kMillisecond;
      ++rise_count_;
    }
    return rise_count_;
  }

  // Call after a stall, which explains the rises so far.
  void clear_rises() { rise_count_ = 0; }

 private:
  std::uint64_t max_count_ = 0;
  Nanoseconds next_rise_ns_ = 0;
  int rise_count_ = 0;
};

}  // namespace flatlog
