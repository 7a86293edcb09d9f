#pragma once

#include <deque>
#include <optional>

#include "bench/cluster_access.h"
#include "bench/collector.h"
#include "bench/fault_runner.h"
#include "bench/generator.h"
#include "bench/verification_pipeline.h"
#include "os/preemption_guard.h"

namespace flatlog::bench {

struct LoadOptions {
  RunIdentity identity;
  VerifierOptions verifier;
  std::vector<ThreadPlan> thread_plans;
  std::optional<int> guard_cpu;  // For the PreemptionGuard of the generator threads.
  CpuList generator_cpus;        // One for each thread. Empty: unpinned threads that sleep when idle.
  bool uses_standby_connections = true;
};

// One run of a workload against a serving cluster: funding, warmup, the phases and faults, and verification.
class LoadRun {
 public:
  // `workload` and `access` outlive the run.
  LoadRun(const Workload& workload, ClusterAccess& access, const LoadOptions& options);

  // Returns the measured fields of the report, `verified` and `verification`.
  Json run_workload();

 private:
  [[nodiscard]] bool have_generators_reached(GeneratorStage stage) const;
  void collect_until(const std::function<bool()>& condition, Nanoseconds delay_ns);
  void start_generators();
  void prepare_cluster();
  void run_phases();
  Json verify_run();

  const Workload& workload_;
  ClusterAccess& access_;
  CpuList generator_cpus_;
  std::optional<int> guard_cpu_;
  std::optional<PreemptionGuard> guard_;
  VerificationPipeline pipeline_;
  GeneratorContext context_;
  std::deque<Generator> generators_;
  Collector collector_;
  std::optional<SubscriberGroup> subscribers_;
  std::optional<FaultRunner> faults_;
  ThreadGroup generator_threads_;
};

}  // namespace flatlog::bench
