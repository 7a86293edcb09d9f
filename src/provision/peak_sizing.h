// The capacities that a load needs. docs/operations/deployment.md#sizing has the assumptions.
#pragma once

#include <cstdint>

#include "config/config.h"

namespace flatlog {

// The log holds this much of the peak, so that an archiver's host can reboot. So do the ledger's tables.
inline constexpr std::uint64_t kPeakRetentionS = 600;
// The highest rate for which the ledger's default card table lasts kPeakRetentionS, rounded down.
inline constexpr std::uint64_t kDefaultPeakRate = 3000;
inline constexpr std::uint64_t kMaxPeakRate = 10'000'000;

// Every second command opens a hold.
struct ExpectedLoad {
  std::uint64_t peak_rate = 0;     // Commands per second. 0 keeps the default sizes.
  std::uint64_t average_rate = 0;  // 0 sizes only for the holds of kPeakRetentionS at the peak.
  std::uint64_t hold_lifetime_h = 48;
};

// Returns `load` with a peak_rate of at least its average_rate. Throws Error if it names a lower one.
ExpectedLoad complete_load(ExpectedLoad load);

// Returns the card holds that are open at once, with a margin.
std::uint64_t estimate_open_hold_count(const ExpectedLoad& load);

// Raises the ring, the window slots and the ledger's hold tables.
void size_tables(Config& config, const ExpectedLoad& load);

// Raises the ledger's max_card_records, which depends on its id_retention_s and max_packed_holds.
void size_card_records(Config& config, const ExpectedLoad& load);

// Raises segment_count. `state_bytes` is the memory of one instance of the state machine.
void size_log(Config& config, std::uint64_t peak_rate, std::uint64_t state_bytes);

// Returns the seconds of `rate` commands per second that the log holds.
std::uint64_t estimate_retention_s(const Config& config, std::uint64_t rate);

}  // namespace flatlog
