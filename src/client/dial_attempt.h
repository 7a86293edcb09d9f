#pragma once

#include <algorithm>
#include <memory>

#include "base/units.h"
#include "flatlog/state_machine.h"
#include "io/network.h"

namespace flatlog {

// A Dialer, and when to poll it: a finished dial does not wake a Poller.
class DialAttempt {
 public:
  explicit DialAttempt(Network& network) : dialer_(network.create_dialer()) {}

  [[nodiscard]] bool is_pending() const { return is_pending_; }
  [[nodiscard]] ReplicaId get_recipient_id() const { return recipient_id_; }

  void start_dial(const Address& address, Channel channel, ReplicaId recipient_id, Nanoseconds now_ns) {
    dialer_->start_dial(address, channel, recipient_id);
    is_pending_ = true;
    recipient_id_ = recipient_id;
    start_time_ns_ = now_ns;
  }

  // Precondition: is_pending().
  DialResult poll_dial() {
    DialResult result = dialer_->poll_dial();
    is_pending_ = result.status == DialStatus::kPending;
    return result;
  }

  // The interval grows with the dial's age, so that a dial to a paused node costs few wakeups.
  [[nodiscard]] Nanoseconds get_poll_deadline(Nanoseconds now_ns) const {
    if (!is_pending_) return kNoDeadline;
    return now_ns + std::clamp((now_ns - start_time_ns_) / 4, 100 * kMicrosecond, 5 * kMillisecond);
  }

 private:
  std::unique_ptr<Dialer> dialer_;
  bool is_pending_ = false;
  ReplicaId recipient_id_ = 0;
  Nanoseconds start_time_ns_ = 0;
};

}  // namespace flatlog
