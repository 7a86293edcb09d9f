#include "support/scheduler.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/check.h"
#include "support/fiber.h"

namespace flatlog {

Timer::Timer(Scheduler& scheduler, std::function<void()> callback)
    : scheduler_(scheduler), callback_(std::move(callback)) {
  Queue queue;
  node_ = queue.extract(queue.emplace(0, this));
}

void Timer::schedule_at(Nanoseconds time_ns) {
  cancel();
  node_.key() = std::max(time_ns, scheduler_.now_ns_);
  position_ = scheduler_.queue_.insert(std::exchange(node_, {}));
}

void Timer::schedule_no_later_than(Nanoseconds time_ns) {
  if (!is_scheduled() || time_ns < position_->first) schedule_at(time_ns);
}

void Timer::cancel() {
  if (is_scheduled()) node_ = scheduler_.queue_.extract(position_);
}

bool Scheduler::draw_chance(double probability) {
  return probability > 0 && static_cast<double>(random_() >> 11U) < probability * 0x1p53;
}

void Scheduler::schedule_after(Nanoseconds delay_ns, std::function<void()> callback) {
  const auto position = one_shot_timers_.emplace(one_shot_timers_.end(), *this, nullptr);
  position->callback_ = [this, position, callback = std::move(callback)]() mutable {
    const std::function<void()> owned_callback = std::move(callback);
    one_shot_timers_.erase(position);  // Destroys this closure.
    owned_callback();
  };
  position->schedule_at(now_ns_ + delay_ns);
}

void Scheduler::sleep_for(Nanoseconds duration_ns) {
  wait_until([] { return false; }, std::max<Nanoseconds>(duration_ns, 1));
}

bool Scheduler::wait_until(const std::function<bool()>& condition, Nanoseconds timeout_ns) {
  const Nanoseconds deadline_ns = now_ns_ + std::min(timeout_ns, std::numeric_limits<Nanoseconds>::max() - now_ns_);
  while (!condition()) {
    if (now_ns_ >= deadline_ns) return false;
    if (current_fiber_ != nullptr) {
      current_fiber_->suspend_until(deadline_ns);
    } else {
      run_next_event(deadline_ns);
    }
  }
  return true;
}

void Scheduler::run_next_event(Nanoseconds deadline_ns) {
  CHECK(!is_in_event_);  // A Timer's callback, such as an Agent's poll, made a blocking call.
  if (queue_.empty() || queue_.begin()->first > deadline_ns) {
    now_ns_ = deadline_ns;
    return;
  }
  const auto [time_ns, timer] = *queue_.begin();
  now_ns_ = time_ns;
  ++event_count_;
  timer->cancel();
  is_in_event_ = true;
  try {
    timer->callback_();
  } catch (...) {
    is_in_event_ = false;
    throw;
  }
  is_in_event_ = false;
}

}  // namespace flatlog
