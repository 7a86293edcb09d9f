#pragma once

#include <optional>

#include "bench/cluster_access.h"
#include "bench/collector.h"
#include "bench/fault_runner.h"
#include "bench/generator.h"
#include "bench/verification_pipeline.h"

namespace flatlog::bench {

struct LoadOptions {
  GeneratorOptions generator;
  VerifierOptions verifier;
  CpuList generator_cpus;  // At least one for each thread. Empty: the threads are unpinned.
};

// One run of a workload against a serving cluster: funding, warmup, the phases and faults, and verification.
class LoadRun {
 public:
  // `workload` and `access` outlive the run.
  LoadRun(const Workload& workload, ClusterAccess& access, const LoadOptions& options);

  // Returns the measured fields of the report, `verified` and `verification`.
  Json run_workload();

 private:
  void collect_until(const std::function<bool()>& condition, Nanoseconds delay_ns);
  void start_generator();
  void prepare_cluster();
  void run_phases();
  Json verify_run();

  const Workload& workload_;
  ClusterAccess& access_;
  CpuList generator_cpus_;
  VerificationPipeline pipeline_;
  Generator generator_;
  Collector collector_;
  std::optional<SubscriberGroup> subscribers_;
  std::optional<FaultRunner> faults_;
  ThreadGroup generator_threads_;
};

}  // namespace flatlog::bench
