#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <stop_token>
#include <vector>

#include "base/arena.h"
#include "bench/funder.h"
#include "bench/gateway_group.h"
#include "bench/group_scheduler.h"
#include "bench/thread_usage.h"

namespace flatlog::bench {

struct GeneratorOptions {
  RunIdentity identity;
  std::vector<GroupPlan> group_plans;
  std::size_t thread_count = 0;  // At most one per group.
  bool is_spinning = false;      // False: each thread has one group, and sleeps when it is idle.
  bool uses_standby_connections = true;
};

enum class GeneratorStage : std::uint8_t {
  kFunding,
  kOpeningHolds,
  kFindingLeader,
  kOpeningSessions,
  kOpeningStandbys,
  kReady,
  kFinished
};

// The load of a run. Spinning threads are interchangeable: any of them runs any gateway group.
class Generator {
 public:
  // The references outlive the generator. Funding does not run far ahead of `verifier_read_index`.
  Generator(const Workload& workload, Client& client, GeneratorOptions options,
            const std::atomic<Index>& verifier_read_index);

  // The body of each thread: funds the accounts, opens the initial holds and the sessions, waits for start_load, sends
  // each request when it is due, and closes the sessions after a stop request. Throws Error if funding or connecting
  // fails.
  void run_thread(std::size_t thread_index, const std::stop_token& stop);

  // ---- Any thread ----
  // Precondition: the stage is kReady.
  void start_load(Nanoseconds warmup_start_ns) { warmup_start_ns_ = warmup_start_ns; }
  // Returns the earliest stage of any thread.
  [[nodiscard]] GeneratorStage get_stage() const;
  // Returns the number of deposits and initial holds that were committed.
  [[nodiscard]] std::uint64_t get_funded_count() const;
  [[nodiscard]] std::vector<RequestRing*> get_request_rings();
  [[nodiscard]] std::size_t get_thread_count() const { return threads_.size(); }
  [[nodiscard]] std::size_t get_group_count() const { return groups_.size(); }
  // From opening the first session until all were connected and registered. Precondition: the stage is at least kReady.
  [[nodiscard]] Nanoseconds get_session_open_duration_ns() const;
  // From the end of warmup to the last reply. Precondition: the stage is kFinished.
  [[nodiscard]] const ThreadUsage& get_usage(std::size_t thread_index) const { return threads_[thread_index].usage; }

 private:
  struct ThreadState {
    ThreadState(Arena& arena, const std::atomic<Index>& verifier_read_index) : funder(arena, verifier_read_index) {}

    Funder funder;
    std::vector<GatewayGroup*> groups;  // Those that it owns in the scheduler.
    Interval session_opening;
    ThreadUsage usage;
    std::atomic<GeneratorStage> stage = GeneratorStage::kFunding;
  };

  void fund_ledger(std::size_t thread_index, const std::stop_token& stop);
  void reach_stage(ThreadState& thread, GeneratorStage stage, const std::stop_token& stop) const;
  void open_sessions(ThreadState& thread, const std::stop_token& stop);
  void poll_until(ThreadState& thread, const std::function<bool(GatewayGroup&)>& is_done,
                  const std::stop_token& stop) const;
  void run_load(std::size_t thread_index, const std::stop_token& stop);
  Nanoseconds run_group(std::size_t group_index, std::size_t thread_index, Nanoseconds max_wait_ns);
  void close_sessions();

  const Workload& workload_;
  Client& client_;
  bool is_spinning_;
  EventLoopOptions loop_options_;
  Arena arena_;
  std::deque<GatewayGroup> groups_;
  std::deque<ThreadState> threads_;
  GroupScheduler scheduler_;
  std::atomic<Nanoseconds> warmup_start_ns_ = 0;
  std::atomic<std::size_t> finished_group_count_ = 0;
  std::atomic<std::size_t> stopped_thread_count_ = 0;
};

}  // namespace flatlog::bench
