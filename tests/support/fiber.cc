#include "support/fiber.h"

#include <cxxabi.h>
#include <sanitizer/asan_interface.h>
#include <sanitizer/tsan_interface.h>

#include <boost/context/detail/fcontext.hpp>
#include <boost/context/protected_fixedsize_stack.hpp>
#include <cstring>
#include <utility>
#include <vector>

#include "base/check.h"
#include "io/clock.h"

// Null unless the executable is linked with that sanitizer.
#pragma weak __asan_unpoison_memory_region
#pragma weak __sanitizer_start_switch_fiber
#pragma weak __sanitizer_finish_switch_fiber
#pragma weak __tsan_get_current_fiber
#pragma weak __tsan_create_fiber
#pragma weak __tsan_destroy_fiber
#pragma weak __tsan_switch_to_fiber

namespace flatlog {
namespace {

namespace context = boost::context;

constexpr std::size_t kStackSizeBytes = kMebibyte;

// Stacks are reused, because mapping one costs more than most fibers' work.
thread_local std::vector<context::stack_context> free_stacks;

context::stack_context acquire_stack() {
  if (free_stacks.empty()) return context::protected_fixedsize_stack(kStackSizeBytes).allocate();
  const context::stack_context stack = free_stacks.back();
  free_stacks.pop_back();
  return stack;
}

// The layout of __cxa_eh_globals in the Itanium C++ ABI. Each fiber needs its own, because a fiber may
// block inside a catch clause.
struct ExceptionState {
  void* caught_exceptions = nullptr;
  unsigned int uncaught_count = 0;
};

}  // namespace

// Switches stacks, and tells the sanitizers about it.
class Fiber::Context {
 public:
  explicit Context(Fiber& fiber)
      : fiber_(fiber),
        stack_(acquire_stack()),
        other_context_(context::detail::make_fcontext(stack_.sp, kStackSizeBytes, run_entry_point)),
        other_stack_bottom_(static_cast<const std::byte*>(stack_.sp) - kStackSizeBytes) {
    if (__asan_unpoison_memory_region != nullptr) __asan_unpoison_memory_region(other_stack_bottom_, kStackSizeBytes);
    if (__tsan_create_fiber != nullptr) other_tsan_fiber_ = __tsan_create_fiber(0);
  }

  ~Context() {
    if (__tsan_destroy_fiber != nullptr) __tsan_destroy_fiber(other_tsan_fiber_);
    free_stacks.push_back(stack_);
  }

  Context(const Context&) = delete;
  Context& operator=(const Context&) = delete;

  // Enters the fiber from outside, or leaves it from inside.
  void switch_stack() {
    std::swap(*reinterpret_cast<ExceptionState*>(abi::__cxa_get_globals()), other_exception_state_);
    void* fake_stack = nullptr;
    if (__sanitizer_start_switch_fiber != nullptr) {
      __sanitizer_start_switch_fiber(fiber_.is_finished_ ? nullptr : &fake_stack, other_stack_bottom_,
                                     other_stack_size_bytes_);
    }
    if (__tsan_switch_to_fiber != nullptr) {
      __tsan_switch_to_fiber(std::exchange(other_tsan_fiber_, __tsan_get_current_fiber()), 0);
    }
    finish_switch(context::detail::jump_fcontext(other_context_, this).fctx, fake_stack);
  }

 private:
  static void run_entry_point(context::detail::transfer_t transfer) {
    Context& self = *static_cast<Context*>(transfer.data);
    self.finish_switch(transfer.fctx, nullptr);
    self.fiber_.run_body();
    self.switch_stack();
  }

  void finish_switch(context::detail::fcontext_t previous_context, void* fake_stack) {
    other_context_ = previous_context;
    if (__sanitizer_finish_switch_fiber != nullptr) {
      __sanitizer_finish_switch_fiber(fake_stack, &other_stack_bottom_, &other_stack_size_bytes_);
    }
  }

  Fiber& fiber_;
  context::stack_context stack_;
  // The side that is not running: the fiber or its caller.
  context::detail::fcontext_t other_context_;
  const void* other_stack_bottom_;
  std::size_t other_stack_size_bytes_ = kStackSizeBytes;
  void* other_tsan_fiber_ = nullptr;
  ExceptionState other_exception_state_;
};

Fiber::Fiber(Scheduler& scheduler, std::function<void()> body)
    : scheduler_(scheduler), body_(std::move(body)), timer_(scheduler, [this] { handle_timer(); }) {
  wake();
}

Fiber::~Fiber() {
  if (!context_ || is_finished_) return;
  CHECK(scheduler_.current_fiber_ != this);
  is_stopping_ = true;
  resume_body();
  CHECK(is_finished_);
}

void Fiber::wake() {
  if (!is_finished_) timer_.schedule_no_later_than(scheduler_.get_now_ns());
}

void Fiber::suspend_until(Nanoseconds time_ns) {
  if (!is_stopping_) {
    timer_.schedule_at(time_ns);
    context_->switch_stack();
  }
  if (is_stopping_) throw TaskStopped{};
}

void Fiber::handle_timer() {
  if (scheduler_.get_now_ns() < pause_end_ns_) {
    timer_.schedule_at(pause_end_ns_);
    return;
  }
  if (!context_) context_ = std::make_unique<Context>(*this);
  resume_body();
  if (exception_) std::rethrow_exception(exception_);
}

void Fiber::resume_body() {
  Fiber* const caller = std::exchange(scheduler_.current_fiber_, this);
  context_->switch_stack();
  scheduler_.current_fiber_ = caller;
}

void Fiber::run_body() {
  try {
    body_();
  } catch (const TaskStopped&) {
    exception_ = nullptr;  // The normal end of a stopped task.
  } catch (...) {
    exception_ = std::current_exception();
  }
  is_finished_ = true;
  timer_.cancel();
}

}  // namespace flatlog
