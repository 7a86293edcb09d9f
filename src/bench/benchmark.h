// The two modes of `flatlog bench`. Both return the report of docs/operations/benchmarking.md, print progress on
// standard error, and throw Error if the run cannot be completed. Call them before starting other threads.
#pragma once

#include <filesystem>

#include "bench/bench_cluster.h"
#include "bench/histogram.h"
#include "bench/workload.h"

namespace flatlog::bench {

// Starts a cluster that is sized for the workload, and removes it afterwards.
Json run_on_new_cluster(const Workload& workload, const BenchClusterOptions& options);

// Ignores the workload's faults and observer_count.
Json run_on_existing_cluster(Workload workload, const std::filesystem::path& config_path);

}  // namespace flatlog::bench
