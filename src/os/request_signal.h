#pragma once

#include <atomic>
#include <cstdint>

#include "base/check.h"
#include "base/units.h"
#include "os/file_descriptor.h"

namespace flatlog {

// Tells a background thread, which waits in epoll, that its queues have requests. Waking a thread on another virtual
// CPU occasionally stalls the caller for milliseconds. So while requests are frequent, the background thread polls
// and nobody wakes it. See journal/connection-setup.md.
class RequestSignal {
 public:
  static constexpr Nanoseconds kPollIntervalNs = 250 * kMicrosecond;
  // Polling lasts while this period or the previous one has more than kMaxWakeupsPerPeriod notifications.
  static constexpr Nanoseconds kPeriodNs = 20 * kMillisecond;
  static constexpr std::size_t kMaxWakeupsPerPeriod = 4;

  // Any thread, after it has queued a request. Does not block.
  void notify_consumer();

  // ---- The background thread ----
  // Readable after a wakeup, until clear_wakeup.
  [[nodiscard]] int get_descriptor() const { return semaphore_.get_descriptor(); }
  void clear_wakeup() const { CHECK(semaphore_.try_decrement()); }
  // Call before reading the queues.
  void finish_wait(Nanoseconds now_ns);
  // Call after reading the queues. Returns `timeout_ns`, or less if no wakeup would end the wait.
  [[nodiscard]] Nanoseconds start_wait(Nanoseconds timeout_ns);

 private:
  enum class State : std::uint8_t { kActive, kWaiting, kNotified };

  EventSemaphore semaphore_;
  std::atomic<State> state_ = State::kActive;
  Nanoseconds period_number_ = 0;
  std::size_t notification_count_ = 0;
  std::size_t previous_notification_count_ = 0;
};

}  // namespace flatlog
