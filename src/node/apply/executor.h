#pragma once

#include <atomic>
#include <span>

#include "base/agent.h"
#include "base/arena.h"
#include "session/replicated_state.h"

namespace flatlog {

// The agent that runs the state machine at a high rate, ahead of the sequencer, which records the results.
// It has the state machine only between start_execution and stop_execution. See journal/executor-thread.md.
class Executor final : public Agent {
 public:
  Executor(ReplicatedState& state, const EntryRing& ring, Arena& arena);

  std::size_t poll(Nanoseconds now_ns) override;
  [[nodiscard]] bool has_work(Nanoseconds now_ns) const override;

  // ---- The sequencer ----

  // Execution continues after the last applied entry. Precondition: every executed entry is applied.
  void start_execution(Index commit_index);
  // Permits execution up to `commit_index`, and releases the results of the applied entries.
  void advance_limit(Index commit_index);
  // Waits for the entry that is being executed, if any. Its result is then available too.
  void stop_execution();
  [[nodiscard]] bool is_executing() const { return is_executing_.load(std::memory_order_relaxed); }
  [[nodiscard]] Index get_executed_index() const { return executed_index_.load(std::memory_order_acquire); }
  // Returns the results of the first one or more of `count` executed entries from `first_index` on.
  [[nodiscard]] std::span<const ExecutionResult> get_results(Index first_index, std::size_t count) const;

 private:
  // Covers the longest poll of the sequencer.
  static constexpr std::size_t kResultCount = 2048;

  std::size_t execute_group(Index limit_index);

  ReplicatedState& state_;
  const EntryRing& ring_;
  const std::span<ExecutionResult> results_;  // By entry index.
  // These two exclude each other as in Dekker's algorithm, and the sequencer has priority.
  alignas(kCacheLineBytes) std::atomic<bool> is_started_ = false;
  alignas(kCacheLineBytes) std::atomic<bool> is_executing_ = false;
  alignas(kCacheLineBytes) std::atomic<Index> executed_index_ = 0;
  alignas(kCacheLineBytes) std::atomic<Index> limit_index_ = 0;  // It is committed, and its result has room.
  alignas(kCacheLineBytes) Index published_limit_index_ = 0;     // The sequencer's copy.
};

}  // namespace flatlog
