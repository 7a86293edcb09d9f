// Runs a range of seeds in worker processes, so that an abort or a hang costs only its own seed.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

namespace flatlog {

struct SweepOptions {
  std::uint64_t first_seed = 1;
  std::uint64_t last_seed = 1;  // Inclusive.
  std::size_t job_count = 1;
  std::size_t max_failure_count = 20;  // No more seeds start after this many have failed.
};

struct SeedFailure {
  std::uint64_t seed = 0;
  std::string message;
};

struct SweepResult {
  std::uint64_t seed_count = 0;
  std::vector<SeedFailure> failures;  // By seed.
};

// A seed fails if `run_seed` throws, aborts, or uses a minute of CPU time.
SweepResult run_sweep(const SweepOptions& options, const std::function<void(std::uint64_t)>& run_seed);

}  // namespace flatlog
