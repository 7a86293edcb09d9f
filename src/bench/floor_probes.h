// Minimal programs that measure what this host costs before flatlog adds anything.
#pragma once

#include <cstdint>
#include <filesystem>

#include "bench/histogram.h"
#include "config/config.h"

namespace flatlog::bench {

inline constexpr std::size_t kProbeCommandBytes = 320;
inline constexpr std::size_t kMaxEchoThreadCount = 16;

struct ProbeOptions {
  Nanoseconds duration_ns = 0;
  std::uint64_t rate = 0;  // Commands per second, open loop.
  std::size_t replica_count = 0;
  std::size_t connection_count = 0;
  CpuList spinning_cpus;  // One for each probe thread. Empty: the threads are unpinned and sleep when idle.
};

// The delay that an event at a random instant sees on the most delayed of one spinning thread per CPU in `cpus`.
Histogram measure_preemption_floor(const CpuList& cpus, Nanoseconds duration_ns);

// The time from a command's arrival until a majority of group-committing writers, each with its own
// pre-written file in `directory`, have made it durable.
Histogram measure_disk_floor(const ProbeOptions& options, const std::filesystem::path& directory);

// The time from a request's due time until its echo arrives over loopback TCP.
Histogram measure_network_floor(const ProbeOptions& options);

}  // namespace flatlog::bench
