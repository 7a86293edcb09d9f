#pragma once

#include <functional>

#include "base/agent.h"
#include "io/clock.h"
#include "support/fiber.h"

namespace flatlog {

// Runs an agent's polls on a Fiber, so that the agent can be suspended inside one while the other agents continue.
class PreemptibleAgent final : public Agent {
 public:
  PreemptibleAgent(Agent& agent, Scheduler& scheduler, Clock& clock)
      : agent_(agent), scheduler_(scheduler), clock_(clock) {}

  // Only requests a poll from the Fiber.
  std::size_t poll(Nanoseconds /*now_ns*/) override {
    if (!std::exchange(is_poll_requested_, true) && is_idle_) fiber_->wake();
    return 0;
  }

  // The body of the Fiber. `work_callback` runs after each poll that did work.
  [[noreturn]] void run_polls(const std::function<void()>& work_callback) {
    fiber_ = scheduler_.get_current_fiber();
    for (;;) {
      is_idle_ = true;
      scheduler_.wait_until([this] { return is_poll_requested_; }, kSecond);
      is_idle_ = is_poll_requested_ = false;
      if (agent_.poll(clock_.get_monotonic_ns()) > 0) work_callback();
    }
  }

  [[nodiscard]] bool is_executing() const { return fiber_ != nullptr && fiber_ == scheduler_.get_current_fiber(); }

 private:
  Agent& agent_;
  Scheduler& scheduler_;
  Clock& clock_;
  Fiber* fiber_ = nullptr;
  bool is_idle_ = false;
  bool is_poll_requested_ = false;
};

}  // namespace flatlog
