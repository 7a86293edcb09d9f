// Simulated time. Everything runs on the calling thread, in an order that depends only on the seed.
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>

#include "base/random.h"
#include "base/units.h"
#include "flatlog/types.h"

namespace flatlog {

class Fiber;
class Scheduler;

// A callback that is scheduled for at most one time. It must not outlive its Scheduler.
class Timer {
 public:
  Timer(Scheduler& scheduler, std::function<void()> callback);
  ~Timer() { cancel(); }
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;

  // Replaces the scheduled time. Timers of equal time run in the order of these calls.
  void schedule_at(Nanoseconds time_ns);
  // Keeps the scheduled time if it is not after `time_ns`.
  void schedule_no_later_than(Nanoseconds time_ns);
  void cancel();
  [[nodiscard]] bool is_scheduled() const { return node_.empty(); }

 private:
  friend class Scheduler;
  using Queue = std::multimap<Nanoseconds, Timer*>;

  Scheduler& scheduler_;
  std::function<void()> callback_;
  Queue::node_type node_;     // Holds the queue node while the timer is not scheduled.
  Queue::iterator position_;  // Valid while the timer is scheduled.
};

class Scheduler {
 public:
  explicit Scheduler(std::uint64_t seed = 1) : random_(seed) {}
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;
  ~Scheduler() = default;

  // Starts at 1 s, because the product uses time 0 for "none".
  [[nodiscard]] Nanoseconds get_now_ns() const { return now_ns_; }
  [[nodiscard]] std::uint64_t get_event_count() const { return event_count_; }
  Random& get_random() { return random_; }
  bool draw_chance(double probability);

  // Runs `callback` once. It must not block.
  void schedule_after(Nanoseconds delay_ns, std::function<void()> callback);

  // The blocking calls. A Fiber is suspended; the test's own stack runs events meanwhile.
  void sleep_for(Nanoseconds duration_ns);
  // Returns false on timeout. The test's own stack evaluates `condition` after each event; a Fiber
  // evaluates it after each Fiber::wake.
  bool wait_until(const std::function<bool()>& condition, Nanoseconds timeout_ns);

  // Returns null outside a Fiber.
  [[nodiscard]] Fiber* get_current_fiber() const { return current_fiber_; }

 private:
  friend class Fiber;
  friend class Timer;

  void run_next_event(Nanoseconds deadline_ns);

  Random random_;
  Nanoseconds now_ns_ = kSecond;
  std::uint64_t event_count_ = 0;
  Fiber* current_fiber_ = nullptr;
  bool is_in_event_ = false;
  Timer::Queue queue_;
  std::list<Timer> one_shot_timers_;
};

}  // namespace flatlog
