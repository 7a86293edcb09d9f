#pragma once

#include <functional>
#include <memory>

#include "support/scheduler.h"

namespace flatlog {

// A simulated thread. It starts at the next event, and runs until it blocks in its Scheduler.
// An exception that leaves `body` is rethrown from the blocking call of the test's own stack.
class Fiber {
 public:
  Fiber(Scheduler& scheduler, std::function<void()> body);
  // Unwinds an unfinished body, by throwing TaskStopped from its blocking call.
  ~Fiber();
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;

  [[nodiscard]] bool is_finished() const { return is_finished_; }

  // Makes Scheduler::wait_until evaluate its condition again.
  void wake();

  // The fiber does not run before `time_ns`, like a thread that the kernel does not schedule.
  void pause_until(Nanoseconds time_ns) {
    pause_end_ns_ = time_ns;
    wake();
  }

 private:
  friend class Scheduler;
  class Context;

  void suspend_until(Nanoseconds time_ns);
  void handle_timer();
  void resume_body();
  void run_body();

  Scheduler& scheduler_;
  std::function<void()> body_;
  Timer timer_;
  std::unique_ptr<Context> context_;  // Null until the body starts.
  std::exception_ptr exception_;
  Nanoseconds pause_end_ns_ = 0;
  bool is_finished_ = false;
  bool is_stopping_ = false;
};

}  // namespace flatlog
