// `flatlog doctor`: this host's latency floors and settings.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "bench/histogram.h"

namespace flatlog::bench {

struct DoctorOptions {
  std::filesystem::path directory;
  std::uint32_t duration_s = 5;  // Of each probe.
  std::uint64_t rate = 0;        // 0 selects a rate that suits the number of CPUs.
  std::size_t replica_count = 5;
  std::size_t connection_count = 2000;
};

// Returns the report of docs/operations/benchmarking.md. Changes no setting, and removes its files. Call it before
// starting other threads.
Json run_doctor(const DoctorOptions& options);

std::string format_doctor_report(const Json& report);

}  // namespace flatlog::bench
