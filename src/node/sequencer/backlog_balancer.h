#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "node/channels.h"

namespace flatlog {

// Gives the backlog of a saturated sequencer the same age in all request queues. With equal turns, the busiest queue
// would have all of it, and overflow while the mean delay is still short. Datagrams and connections are balanced
// separately, so that single commands do not wait for bulk connections. See journal/request-queues.md.
class BacklogBalancer {
 public:
  // Returns whether a queue that starts with `record` may be read in this cycle. The oldest backlog always may.
  [[nodiscard]] bool is_due(const RequestRecord& record) const {
    return record.wait_start_ns - kMaxLeadNs <= oldest_times_ns_[get_kind(record)];
  }

  // `record` is the first one that this cycle leaves in its queue.
  void record_backlog(const RequestRecord& record) {
    Nanoseconds& time_ns = next_oldest_times_ns_[get_kind(record)];
    time_ns = std::min(time_ns, record.wait_start_ns);
  }

  void finish_cycle() { oldest_times_ns_ = std::exchange(next_oldest_times_ns_, kNoBacklog); }

 private:
  using Times = std::array<Nanoseconds, 2>;

  static constexpr Nanoseconds kMaxLeadNs = 250 * kMicrosecond;
  static constexpr Times kNoBacklog{kNoDeadline, kNoDeadline};

  static std::size_t get_kind(const RequestRecord& record) { return record.requester.is_datagram() ? 1 : 0; }

  Times oldest_times_ns_ = kNoBacklog;
  Times next_oldest_times_ns_ = kNoBacklog;
};

}  // namespace flatlog
