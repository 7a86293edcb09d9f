// One randomized run: a cluster, a workload and faults, all drawn from a seed.
#pragma once

#include <cstdint>

#include "simulation/history.h"

namespace flatlog {

// From this seed on, the runs add datagram faults, and have denser traffic that mostly fits in datagrams.
inline constexpr std::uint64_t kFirstDatagramFaultSeed = 2'000'000;
// From this seed on, they instead have 1 to 8 voters, may be restored, and add the faults of recovery.
inline constexpr std::uint64_t kFirstRecoveryFaultSeed = 3'000'000;
// From this seed on, they are longer, add the faults of clocks, and check how early a timeout may expire.
inline constexpr std::uint64_t kFirstClockFaultSeed = 9'000'000;
// From this seed on, they instead have two sites with spare replicas, and add the guarded operations.
inline constexpr std::uint64_t kFirstOperationSeed = 20'000'000;
// Within each million of seeds, those from this offset on treat the state machine as an embedded one.
inline constexpr std::uint64_t kEmbeddedSeedOffset = 900'000;
// From this offset to kEmbeddedSeedOffset, seeds without recovery faults count each move as a data loss.
inline constexpr std::uint64_t kBoundedMoveSeedOffset = 800'000;
// From this offset to kBoundedMoveSeedOffset, the nodes have sites and leader priorities.
inline constexpr std::uint64_t kSiteSeedOffset = 700'000;
// From this offset to kSiteSeedOffset, they have a handover timeout, and half of them sites too.
inline constexpr std::uint64_t kHandoverSeedOffset = 600'000;
// From this offset to kHandoverSeedOffset, the nodes use an Executor at low rates, and some are embedded.
inline constexpr std::uint64_t kExecutorSeedOffset = 500'000;
// The 100,000 seeds from this offset on also apply each command to a ledger with small tables. A third have an
// Executor.
inline constexpr std::uint64_t kCardSeedOffset = 400'000;
// Within each 100,000 seeds, those from this offset on draw every option independently. Lower seeds derive some options
// from remainders of one number, so that, for example, only their runs with jumbo frames keep membership records.
inline constexpr std::uint64_t kIndependentSeedOffset = 50'000;

struct RunSummary {
  std::uint64_t event_count = 0;
  std::uint64_t command_count = 0;   // Applied.
  std::uint64_t state_checksum = 0;  // After the last command.
  std::uint64_t leader_count = 0;
  DatagramCounts datagrams;

  bool operator==(const RunSummary&) const = default;
};

// Throws Violation if a safety property breaks, or if the cluster does not recover after the faults stop.
RunSummary run_random_simulation(std::uint64_t seed, bool prints_log = false);

}  // namespace flatlog
