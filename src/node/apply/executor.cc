#include "node/apply/executor.h"

#include <algorithm>
#include <utility>

namespace flatlog {
namespace {

constexpr Index kGroupSize = ReplicatedState::kPrefetchGroupSize;
// On a follower, the log writer waits for a poll.
constexpr std::size_t kMaxEntriesPerPoll = 512;

}  // namespace

Executor::Executor(ReplicatedState& state, const EntryRing& ring, Arena& arena)
    : state_(state), ring_(ring), results_(arena.allocate_array<ExecutionResult>(kResultCount)) {}

void Executor::start_execution(Index commit_index) {
  executed_index_.store(state_.get_applied_id().index, std::memory_order_relaxed);
  advance_limit(commit_index);
  is_started_.store(true, std::memory_order_release);
}

void Executor::advance_limit(Index commit_index) {
  const Index index = std::min(commit_index, state_.get_applied_id().index + kResultCount);
  if (std::exchange(published_limit_index_, index) != index) limit_index_.store(index, std::memory_order_release);
}

void Executor::stop_execution() {
  is_started_ = false;
  while (is_executing_) {
  }
}

std::span<const ExecutionResult> Executor::get_results(Index first_index, std::size_t count) const {
  const std::span<const ExecutionResult> results = results_.subspan(first_index % kResultCount);
  return results.first(std::min(count, results.size()));
}

bool Executor::has_work(Nanoseconds /*now_ns*/) const {
  return is_started_.load(std::memory_order_relaxed) &&
         get_executed_index() < limit_index_.load(std::memory_order_relaxed);
}

// An exception leaves is_executing_ set, so that the sequencer never reads a partly changed state.
std::size_t Executor::poll(Nanoseconds now_ns) {
  if (!has_work(now_ns)) return 0;
  is_executing_ = true;
  const Index limit_index = limit_index_.load(std::memory_order_acquire);
  std::size_t entry_count = 0;
  while (entry_count < kMaxEntriesPerPoll && is_started_) {
    const std::size_t count = execute_group(limit_index);
    if (count == 0) break;
    entry_count += count;
  }
  is_executing_.store(false, std::memory_order_release);
  return entry_count;
}

std::size_t Executor::execute_group(Index limit_index) {
  const Index previous_index = executed_index_.load(std::memory_order_relaxed);
  if (previous_index >= limit_index) return 0;
  const Index last_index = std::min(previous_index + kGroupSize, limit_index);
  state_.prefetch_commands(ring_, previous_index + 1, last_index - previous_index);
  Index index = previous_index;
  for (; index < last_index && is_started_.load(std::memory_order_relaxed) &&
         ReplicatedState::can_offload(ring_.get_header(index + 1));
       ++index) {
    // Another core wrote the entries, and read the results.
    if (const Index later_index = index + 1 + (2 * kGroupSize); later_index <= limit_index) {
      ring_.prefetch_existing_entry(later_index);
      prefetch_for_write(&results_[later_index % kResultCount]);
    }
    state_.execute_entry(ring_.get_header(index + 1), results_[(index + 1) % kResultCount]);
  }
  executed_index_.store(index, std::memory_order_release);
  return index - previous_index;
}

}  // namespace flatlog
