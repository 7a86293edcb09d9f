#pragma once

#include <cstdint>
#include <set>

#include "client/event_loop.h"

namespace flatlog {

// Checks that each request that an event loop accepts completes exactly once, with a valid result.
class CompletionChecker {
 public:
  explicit CompletionChecker(Clock& clock) : clock_(clock) {}

  std::uint64_t create_token() { return ++last_token_; }
  void expect_completion(std::uint64_t token) { unfinished_tokens_.insert(token); }
  void check_all_completed() const { CHECK(unfinished_tokens_.empty()); }

  void poll_for(EventLoop& loop, Nanoseconds duration_ns) {
    const Nanoseconds deadline_ns = clock_.get_monotonic_ns() + duration_ns;
    do {
      for (const Completion& completion : loop.poll(deadline_ns - clock_.get_monotonic_ns())) {
        CHECK(unfinished_tokens_.erase(completion.token) == 1);
        CHECK(completion.result_size_bytes <= kMaxResultBytes && completion.status <= Status::kInvalidRequest);
        CHECK(completion.status != Status::kOk || completion.attempt_count > 0);
      }
    } while (clock_.get_monotonic_ns() < deadline_ns);
  }

 private:
  Clock& clock_;
  std::uint64_t last_token_ = 0;
  std::set<std::uint64_t> unfinished_tokens_;
};

}  // namespace flatlog
