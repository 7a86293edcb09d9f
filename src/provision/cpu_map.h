// Assigns CPUs to the threads of the replicas on one host.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "config/config.h"

namespace flatlog {

// A leader's threads for client and peer I/O, unless `leader_cpus` lists another number. Six are workers: four are
// nearly saturated at 300,000 requests/s. See journal/thread-layout.md.
inline constexpr std::size_t kDefaultIoThreadCount = 8;

// On a smaller host, spinning leaves the kernel too little time for a busy network, so ThreadMode::kAuto is compact.
inline constexpr std::size_t kMinSpinningHostCpuCount = 12;

struct HostCpus {
  CpuList allowed;            // The calling thread's affinity mask, ascending.
  CpuList disk_interrupt;     // CPUs of single-queue disks with over a quarter of all disk interrupts, busiest first.
  bool is_throttled = false;  // A CPU quota is below `allowed`, so spinning threads would use it up and be paused.
  CpuList isolated;           // CPUs outside `allowed` that a thread may still select, as with isolcpus; ascending.
  std::size_t quota_cpu_count = 0;  // If is_throttled, the quota, rounded up.

  // Returns whether threads can be pinned to each of `cpus`.
  [[nodiscard]] bool can_select_cpus(const CpuList& cpus) const;
};

HostCpus detect_host_cpus();

// Returns HostCpus::disk_interrupt from the text of /proc/interrupts.
CpuList find_disk_interrupt_cpus(std::string_view interrupts);

struct HostCpuPlan {
  std::vector<CpuList> replica_cpus;  // Two for each replica.
  ThreadConfig threads;
};

// Divides a host among `replica_count` replicas and a load generator. Returns nullopt if it is too small
// or throttled.
std::optional<HostCpuPlan> plan_shared_host(const HostCpus& host, std::size_t replica_count,
                                            std::size_t max_leader_cpu_count = kDefaultIoThreadCount);

// The CPUs of one node. In compact mode all lists are empty, except an observer's background_cpus.
struct CpuMap {
  bool is_dedicated = false;
  CpuList own_cpus;         // Sequencer, then log writer.
  CpuList leader_cpus;      // At least two, for the I/O threads.
  CpuList background_cpus;  // At least one.
  CpuList disk_cpus;        // They take the disk's interrupts, and run nothing else.
  // In compact mode, how many CPUs the node may keep busy: the allowed ones, or the quota. It is 1 for an observer, and
  // for a replica whose affinity mask is too wide for every node of its host to have a separate one.
  std::size_t compact_cpu_count = 1;
};

// Removes the CPUs of the disk's interrupts from `background_cpus`, if enough others remain, and returns
// them. Every write completes through them, so background work there delays commits.
CpuList take_disk_cpus(const Config& config, const HostCpus& host, CpuList& background_cpus);

// Uses the configured lists if the process can select all their CPUs. If it cannot, throws Error with
// ThreadMode::kDedicated, and logs a warning otherwise. Without usable lists, derives a map for a replica that is alone
// on a host with at least 12 CPUs, or 8 with ThreadMode::kDedicated. Otherwise returns compact mode, or throws Error
// with ThreadMode::kDedicated. An observer without configured CPUs is always compact, and so is a throttled host with
// ThreadMode::kAuto.
CpuMap resolve_cpu_map(const Config& config, ReplicaId id, const HostCpus& host = detect_host_cpus());

// Returns whether no other node of `config` has the host of `node`.
bool is_alone_on_host(const Config& config, const NodeConfig& node);
// Whether all replicas have the host of `node`.
bool is_whole_cluster_on_host(const Config& config, const NodeConfig& node);

}  // namespace flatlog
