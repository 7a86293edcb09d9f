#include "os/request_signal.h"

#include <algorithm>

namespace flatlog {

void RequestSignal::notify_consumer() {
  if (state_.exchange(State::kNotified) == State::kWaiting) semaphore_.increment();
}

void RequestSignal::finish_wait(Nanoseconds now_ns) {
  const Nanoseconds period_number = now_ns / kPeriodNs;
  if (period_number != period_number_) {
    previous_notification_count_ = period_number == period_number_ + 1 ? notification_count_ : 0;
    notification_count_ = 0;
    period_number_ = period_number;
  }
  if (state_.exchange(State::kActive) == State::kNotified) ++notification_count_;
}

Nanoseconds RequestSignal::start_wait(Nanoseconds timeout_ns) {
  if (state_ == State::kNotified) return 0;
  if (std::max(notification_count_, previous_notification_count_) > kMaxWakeupsPerPeriod) {
    return std::min(timeout_ns, kPollIntervalNs);
  }
  State expected = State::kActive;
  return state_.compare_exchange_strong(expected, State::kWaiting) ? timeout_ns : 0;
}

}  // namespace flatlog
