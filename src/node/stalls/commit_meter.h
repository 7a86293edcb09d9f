#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

#include "node/stalls/delay_history.h"

namespace flatlog {

// Consecutive commits above the limit. The times are monotonic.
struct SlowCommits {
  std::uint64_t count = 0;
  Index first_index = 0;
  Index last_index = 0;
  Nanoseconds first_commit_ns = 0;
  Nanoseconds last_commit_ns = 0;
  // Of the slowest one.
  Nanoseconds arrival_ns = 0;
  Nanoseconds append_ns = 0;
  Nanoseconds commit_ns = 0;
  Nanoseconds predecessor_wait_ns = 0;  // Until the arrival of an earlier request of its session.
};

// The flight recorder's only work for each command: an increment and a comparison.
class CommitMeter {
 public:
  // The reply answers `command_count` commands from `index` on. Both delays count from `arrival_ns`.
  void record_commit(Index index, std::uint64_t command_count, Nanoseconds arrival_ns, Nanoseconds append_delay_ns,
                     Nanoseconds commit_delay_ns) {
    commit_count_ += command_count;
    if (commit_delay_ns > limit_ns_) [[unlikely]] {
      add_slow_commit(index, command_count, arrival_ns, arrival_ns + append_delay_ns, arrival_ns + commit_delay_ns);
    }
  }

  // A request has waited for the earlier requests of its datagram channel.
  void record_reordering(Nanoseconds arrival_ns, Nanoseconds predecessor_arrival_ns) {
    if (predecessor_arrival_ns - arrival_ns < limit_ns_ / 2) return;
    TimeRange& latest = waits_[wait_count_ % waits_.size()];
    if (latest.end_ns == predecessor_arrival_ns) {
      latest.start_ns = std::min(latest.start_ns, arrival_ns);
    } else {
      waits_[++wait_count_ % waits_.size()] = {arrival_ns, predecessor_arrival_ns};
    }
  }

  void set_limit(Nanoseconds limit_ns) { limit_ns_ = limit_ns; }
  [[nodiscard]] std::uint64_t get_commit_count() const { return commit_count_; }
  [[nodiscard]] const SlowCommits& get_slow_commits() const { return slow_; }
  SlowCommits take_slow_commits() { return std::exchange(slow_, {}); }

 private:
  void add_slow_commit(Index index, std::uint64_t command_count, Nanoseconds arrival_ns, Nanoseconds append_ns,
                       Nanoseconds commit_ns) {
    if (slow_.count == 0) {
      slow_.first_index = index;
      slow_.first_commit_ns = commit_ns;
    }
    slow_.count += command_count;
    slow_.last_index = index + command_count - 1;
    slow_.last_commit_ns = commit_ns;
    if (commit_ns - arrival_ns <= slow_.commit_ns - slow_.arrival_ns) return;
    slow_.arrival_ns = arrival_ns;
    slow_.append_ns = append_ns;
    slow_.commit_ns = commit_ns;
    const auto* const wait = std::ranges::find(waits_, arrival_ns, &TimeRange::start_ns);
    slow_.predecessor_wait_ns = wait == waits_.end() ? 0 : wait->get_duration_ns();
  }

  std::uint64_t commit_count_ = 0;
  Nanoseconds limit_ns_ = kNoDeadline;
  SlowCommits slow_;
  std::array<TimeRange, 16> waits_{};  // For each recent late request, the longest wait that it has ended.
  std::size_t wait_count_ = 0;
};

}  // namespace flatlog
