// Chooses the configuration of the cluster that a benchmark starts.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "bench/workload.h"
#include "provision/cpu_map.h"

namespace flatlog::bench {

enum class Profile : std::uint8_t { kDisk, kEmulated };

struct HostBudget {
  std::uint64_t memory_bytes = 0;   // Available now.
  std::uint64_t storage_bytes = 0;  // Free in the data directory's file system.
};

struct ClusterShape {
  Profile profile = Profile::kDisk;
  std::size_t replica_count = 0;
};

// Returns KEY=VALUE overrides with room for all of the workload's connections, sessions, accounts and holds, a
// ring for 2 s of its peak, and a log of part of the run plus the time to transfer a snapshot. The ring and the
// log shrink to fit `budget`.
std::vector<std::string> size_cluster(const Workload& workload, const ClusterShape& shape, const HostBudget& budget);

// Returns overrides of the CPU map, if the workload needs other than `init`'s. Few pipelined connections
// need few socket threads, and a high rate needs more CPUs for the snapshotters and the verifier.
// Each subscriber is a thread, so many of them need the CPUs that dedicated threads would spin on.
std::vector<std::string> plan_cpus(const Workload& workload, const ClusterShape& shape, const HostCpus& host);

// Returns the card records that a workload of card commands uses at most, with slack.
std::uint64_t estimate_card_record_count(const Workload& workload, std::uint64_t id_retention_s,
                                         std::uint64_t max_packed_holds);

}  // namespace flatlog::bench
