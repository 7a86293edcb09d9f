// The capacities that a peak rate of commands needs. docs/operations/deployment.md#sizing has the assumptions.
#pragma once

#include <cstdint>

#include "config/config.h"

namespace flatlog {

// The log holds this much of the peak, so that an archiver's host can reboot. So do the ledger's tables.
inline constexpr std::uint64_t kPeakRetentionS = 600;
inline constexpr std::uint64_t kMaxPeakRate = 10'000'000;

// Raises the ring, the window slots and the ledger's hold tables to what `peak_rate` commands per second need.
void size_tables(Config& config, std::uint64_t peak_rate);

// Raises segment_count. `state_bytes` is the memory of one instance of the state machine.
void size_log(Config& config, std::uint64_t peak_rate, std::uint64_t state_bytes);

// Returns the seconds of `rate` commands per second that the log holds.
std::uint64_t estimate_retention_s(const Config& config, std::uint64_t rate);

}  // namespace flatlog
