#pragma once

#include <atomic>
#include <span>

#include "base/agent.h"
#include "base/arena.h"
#include "session/replicated_state.h"

namespace flatlog {

// The agent that runs the state machine of a leader at a high rate, ahead of the sequencer, which records the results.
// It has the state machine only between start_execution and stop_execution. See journal/executor-thread.md.
class Executor final : public Agent {
 public:
  Executor(ReplicatedState& state, const EntryRing& ring, const std::atomic<Index>& commit_index, Arena& arena);

  std::size_t poll(Nanoseconds now_ns) override;
  [[nodiscard]] bool has_work(Nanoseconds now_ns) const override;

  // ---- The sequencer ----

  // Execution continues after the last applied entry. Precondition: every result was released.
  void start_execution();
  // Waits for the group of entries that is being executed, if any. Its results are then available too.
  void stop_execution();
  [[nodiscard]] Index get_executed_index() const { return executed_index_.load(std::memory_order_acquire); }
  // Returns the results of the first one or more of `count` executed entries from `first_index` on.
  [[nodiscard]] std::span<const ExecutionResult> get_results(Index first_index, std::size_t count) const;
  void release_results(Index last_index) { released_index_.store(last_index, std::memory_order_release); }

 private:
  // Covers the longest poll of the sequencer.
  static constexpr std::size_t kResultCount = 2048;

  // Returns the last entry that is committed, and for whose result there is room.
  [[nodiscard]] Index get_limit_index() const;
  std::size_t execute_group(Index limit_index);

  ReplicatedState& state_;
  const EntryRing& ring_;
  const std::atomic<Index>& commit_index_;
  const std::span<ExecutionResult> results_;  // By entry index.
  // These two exclude each other as in Dekker's algorithm, and the sequencer has priority.
  alignas(kCacheLineBytes) std::atomic<bool> is_started_ = false;
  alignas(kCacheLineBytes) std::atomic<bool> is_executing_ = false;
  alignas(kCacheLineBytes) std::atomic<Index> executed_index_ = 0;
  alignas(kCacheLineBytes) std::atomic<Index> released_index_ = 0;
};

}  // namespace flatlog
