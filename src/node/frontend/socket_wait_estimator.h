#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"
#include "flatlog/types.h"

namespace flatlog {

// Estimates how long requests wait in the sockets of a client agent. The kernel's timestamp cannot tell, because it
// belongs to the last segment of a read. An agent with a backlog reads its connections in turn, so the shortest recent
// time between two reads of any one is the duration of a round. A paused or idle connection does not lengthen it.
class SocketWaitEstimator {
 public:
  // Call after each poll of the sockets. `has_backlog` is whether many were ready, and `has_read_all` whether the poll
  // read all of those.
  void record_poll(Nanoseconds now_ns, bool has_backlog, bool has_read_all) {
    ignored_wait_ns_ = has_read_all ? kMaxFixedRoundNs : 0;
    if (!has_backlog) backlog_start_ns_ = kNoDeadline;
    if (has_backlog && backlog_start_ns_ == kNoDeadline) backlog_start_ns_ = now_ns;
    if (now_ns < period_end_ns_) return;
    period_end_ns_ = now_ns + kPeriodNs;
    previous_round_ns_ = std::exchange(round_ns_, kNoDeadline);
  }

  // Returns the mean wait of the requests that are read now, and of their replies: half of a round each.
  // Updates the connection's `last_read_ns`.
  Nanoseconds record_read(Nanoseconds& last_read_ns, Nanoseconds now_ns) {
    const Nanoseconds gap_ns = now_ns - std::exchange(last_read_ns, now_ns);
    round_ns_ = std::min(round_ns_, gap_ns);
    if (backlog_start_ns_ > now_ns) return 0;
    const Nanoseconds wait_ns = std::min({round_ns_, previous_round_ns_, now_ns - backlog_start_ns_});
    return std::max<Nanoseconds>(wait_ns - ignored_wait_ns_, 0);
  }

 private:
  static constexpr Nanoseconds kPeriodNs = kMillisecond;
  // A round over a few pipelined connections consists of system calls, whose number does not fall with the rate. If
  // that counted as a queue, the request interval would stay long at a fraction of the capacity.
  static constexpr Nanoseconds kMaxFixedRoundNs = 1500 * kMicrosecond;

  Nanoseconds ignored_wait_ns_ = 0;
  Nanoseconds backlog_start_ns_ = kNoDeadline;
  Nanoseconds period_end_ns_ = 0;
  Nanoseconds round_ns_ = kNoDeadline;  // In this period.
  Nanoseconds previous_round_ns_ = kNoDeadline;
};

}  // namespace flatlog
