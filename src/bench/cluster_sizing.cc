#include "bench/cluster_sizing.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>

#include "bench/load_plan.h"
#include "flatlog/ledger_card.h"
#include "protocol/entry.h"

namespace flatlog::bench {
namespace {

constexpr Nanoseconds kRememberedDurationNs = kSecond;
constexpr std::uint64_t kIdRetentionS = 12;  // Above the timeout of a request.
constexpr std::uint64_t kSpareHoldCount = 65'536;
constexpr std::uint64_t kSpareConnectionCount = 96;  // Funding, monitoring, admin and faults.
constexpr std::size_t kManySessionCount = 18'000;
constexpr std::uint64_t kSpareWindowSlotCount = 32 * std::uint64_t{kFundingWindowSize};

constexpr std::size_t kMaxPipelinedConnectionCount = 256;
constexpr std::size_t kMaxBackgroundSubscriberCount = 64;
constexpr std::size_t kMinPipelinedCpuCount = 7;
// Above this rate, the generator and the leader's client agents each need one more CPU.
constexpr double kHighPipelinedRate = 2'250'000;
// Two peer threads, and the seven workers that 1,200,000 datagrams per second need.
constexpr std::size_t kMinLeaderCpuCount = 9;
// With bundles, five workers saturate the sequencer, and the generator needs the other CPUs.
constexpr std::size_t kBundleLeaderCpuCount = 7;
// Above this rate, the default number of I/O threads would be busy for most of the time.
constexpr double kMaxDefaultLayoutRate = 450'000;
constexpr std::size_t kMaxWorkerCount = 8;
constexpr double kRatePerBackgroundCpu = 150'000;  // For one observer, or four subscribers.
constexpr double kVerifierLoad = 0.35;             // With the snapshots, relative to an observer.

constexpr std::uint64_t kMaxSetupRate = 3'000'000;  // Initial holds per second.

constexpr double kRingSeconds = 2;
constexpr double kSavedRowsPerSecond = 3e6;
constexpr std::uint64_t kMinRingBytes = 64 * kMebibyte;
constexpr double kRingMemoryFraction = 0.1;

// The log holds this part of the run, within these bounds, so that it wraps about twice.
constexpr double kLogRunFraction = 0.5;
constexpr double kMinLogSeconds = 3;
constexpr double kMaxLogSeconds = 30;
// The log also covers three snapshot transfers at this rate: a save, a download and the catch-up after it.
constexpr double kSnapshotBytesPerSecond = 150e6;
constexpr double kSnapshotBytesPerAccount = 16;
constexpr double kSnapshotBytesPerHold = 32;
constexpr double kSnapshotBytesPerCardRecord = 32;
constexpr double kSnapshotBytesPerPackedHold = 16;
constexpr double kSnapshotBytesPerWindowSlot = 16;
constexpr double kPaddingBytesPerWrite = 3072;
constexpr double kEmulatedWritesPerSecond = 30'000;
constexpr double kDiskWritesPerSecond = 3'000;
constexpr double kLogStorageFraction = 0.5;
constexpr double kLogMemoryFraction = 0.2;
constexpr std::uint64_t kMinSegmentCount = 6;
constexpr std::uint64_t kMinSegmentBytes = 16 * kMebibyte;
constexpr std::uint64_t kMaxSegmentBytes = 128 * kMebibyte;

std::uint64_t count_state_rows(const Workload& workload) {
  const bool is_card = workload.commands == CommandSet::kCard;
  return workload.account_count +
         (is_card ? estimate_card_record_count(workload, kIdRetentionS, 0) : workload.initial_hold_count);
}

double compute_command_rate(const Phase& phase) { return phase.rate * (1 - phase.get_fraction(Operation::kRead)); }

double compute_entry_bytes_per_s(const Phase& phase) {
  return compute_command_rate(phase) * (sizeof(EntryHeader) + phase.get_mean_command_bytes());
}

double compute_mean_log_bytes_per_s(const Workload& workload, Profile profile) {
  const double max_write_rate = profile == Profile::kEmulated ? kEmulatedWritesPerSecond : kDiskWritesPerSecond;
  double bytes_per_s = 0;
  for (const Phase& phase : workload.phases) {
    const double padding_bytes_per_s = std::min(compute_command_rate(phase), max_write_rate) * kPaddingBytesPerWrite;
    bytes_per_s += (compute_entry_bytes_per_s(phase) + padding_bytes_per_s) * static_cast<double>(phase.duration_ns) /
                   static_cast<double>(workload.get_duration_ns());
  }
  return bytes_per_s;
}

std::uint64_t compute_ring_bytes(const Workload& workload, std::size_t node_count, const HostBudget& budget) {
  // A snapshotter that falls off the ring during a save has to read the log back from the disk.
  const double duration_s =
      std::max(kRingSeconds, static_cast<double>(count_state_rows(workload)) / kSavedRowsPerSecond);
  double bytes = 0;
  for (const Phase& phase : workload.phases) bytes = std::max(bytes, compute_entry_bytes_per_s(phase) * duration_s);
  const double limit = static_cast<double>(budget.memory_bytes) * kRingMemoryFraction / static_cast<double>(node_count);
  return std::max(kMinRingBytes, std::min(std::bit_ceil(static_cast<std::uint64_t>(bytes)),
                                          std::bit_floor(static_cast<std::uint64_t>(limit))));
}

std::uint64_t compute_log_bytes(const Workload& workload, const ClusterShape& shape, const HostBudget& budget,
                                double snapshot_bytes) {
  const double run_s = static_cast<double>(workload.get_duration_ns()) / kSecond;
  const double duration_s = std::clamp(run_s * kLogRunFraction, kMinLogSeconds, kMaxLogSeconds) +
                            (3 * snapshot_bytes / kSnapshotBytesPerSecond);
  double limit = static_cast<double>(budget.storage_bytes) * kLogStorageFraction;
  if (shape.profile == Profile::kEmulated) {
    limit = std::min(limit, static_cast<double>(budget.memory_bytes) * kLogMemoryFraction);
  }
  limit /= static_cast<double>(shape.replica_count + workload.observer_count);
  return static_cast<std::uint64_t>(
      std::min(compute_mean_log_bytes_per_s(workload, shape.profile) * duration_s, limit));
}

// Returns the number of items that exist at once if each of `rate` per second lasts `lifetime_ns`, with slack.
std::uint64_t compute_table_size(double rate, Nanoseconds lifetime_ns) {
  return static_cast<std::uint64_t>(1.25 * rate * static_cast<double>(lifetime_ns) / kSecond) + kSpareHoldCount;
}

std::uint64_t estimate_card_hold_count(const Workload& workload) {
  return workload.initial_hold_count +
         compute_table_size(workload.get_peak_hold_rate(), workload.estimate_hold_backlog_ns() + kSecond);
}

double compute_peak_early_release_rate(const Workload& workload) {
  double rate = 0;
  for (const Phase& phase : workload.phases) {
    const double unmatched_fraction =
        1 - phase.get_fraction(Operation::kRead) - (2 * phase.get_fraction(Operation::kHold));
    rate = std::max(rate, phase.rate * std::min(unmatched_fraction, phase.get_fraction(Operation::kRelease)));
  }
  return rate;
}

}  // namespace

std::vector<std::string> plan_cpus(const Workload& workload, const ClusterShape& shape, const HostCpus& host) {
  if (workload.subscriber_count > kMaxBackgroundSubscriberCount) return {"thread_mode=compact"};
  const bool needs_more_workers = workload.get_peak_rate() > kMaxDefaultLayoutRate;
  std::optional<HostCpuPlan> plan =
      plan_shared_host(host, shape.replica_count,
                       needs_more_workers ? shape.replica_count - 1 + kMaxWorkerCount : kDefaultIoThreadCount);
  if (!plan) return {};
  ThreadConfig& threads = plan->threads;
  const std::size_t consumer_load = workload.observer_count + (workload.subscriber_count / 4);
  const double load_factor = kVerifierLoad + static_cast<double>(consumer_load);
  const double needed_count = workload.get_peak_rate() / kRatePerBackgroundCpu * load_factor;
  const auto move_cpus = [&](CpuList& cpus, std::size_t min_count) {
    for (; cpus.size() > min_count && static_cast<double>(threads.background_cpus.size()) < needed_count;
         cpus.pop_back()) {
      threads.background_cpus.push_back(cpus.back());
    }
  };
  const bool is_pipelined = workload.connection_count <= kMaxPipelinedConnectionCount;
  const std::size_t pipelined_count = kMinPipelinedCpuCount + (workload.get_peak_rate() > kHighPipelinedRate ? 1 : 0);
  if (is_pipelined) move_cpus(threads.generator_cpus, pipelined_count);
  move_cpus(threads.leader_cpus, is_pipelined ? pipelined_count : kMinLeaderCpuCount);
  if (needs_more_workers && !is_pipelined && workload.shares_datagrams) {
    for (CpuList& cpus = threads.leader_cpus; cpus.size() > kBundleLeaderCpuCount; cpus.pop_back()) {
      threads.generator_cpus.push_back(cpus.back());
    }
  }
  return {fmt::format("leader_cpus=[{}]", fmt::join(threads.leader_cpus, ",")),
          fmt::format("generator_cpus=[{}]", fmt::join(threads.generator_cpus, ",")),
          fmt::format("background_cpus=[{}]", fmt::join(threads.background_cpus, ","))};
}

std::uint64_t estimate_card_record_count(const Workload& workload, std::uint64_t id_retention_s,
                                         std::uint64_t max_packed_holds) {
  // Deadlines and the window are rounded up to seconds, and each initial hold has an outcome too.
  const double outcome_count =
      std::min(workload.get_peak_rate() * static_cast<double>(id_retention_s + 1), workload.count_requests());
  const std::uint64_t initial_outcome_count =
      std::min(workload.initial_hold_count, kMaxSetupRate * (id_retention_s + 1));
  // A partial capture moves a hold to a record, and so does a full partition.
  const std::uint64_t hold_count = estimate_card_hold_count(workload);
  const std::uint64_t packed_count = std::min(max_packed_holds * 3 / 4, workload.initial_hold_count * 7 / 8);
  return ledger::card::add_record_reserves(
      initial_outcome_count + compute_table_size(outcome_count, kSecond) + hold_count - packed_count,
      std::min(hold_count, max_packed_holds));
}

std::vector<std::string> size_cluster(const Workload& workload, const ClusterShape& shape, const HostBudget& budget) {
  const std::vector<std::uint32_t> windows = compute_window_sizes(workload, std::numeric_limits<std::uint64_t>::max());
  const std::uint64_t window_slot_count = std::accumulate(windows.begin(), windows.end(), kSpareWindowSlotCount);
  const bool is_card = workload.commands == CommandSet::kCard;
  const std::uint64_t packed_count = is_card ? estimate_card_hold_count(workload) * 5 / 4 : 0;
  const std::uint64_t card_record_count =
      is_card ? estimate_card_record_count(workload, kIdRetentionS, packed_count) : 1;
  const std::uint64_t hold_count =
      is_card ? 1
              : workload.initial_hold_count +
                    compute_table_size(workload.get_peak_hold_rate(), workload.estimate_hold_backlog_ns());
  const std::uint64_t remembered_count =
      is_card ? 1
              : compute_table_size(workload.get_peak_hold_rate() + compute_peak_early_release_rate(workload),
                                   kRememberedDurationNs);
  const double snapshot_bytes = (static_cast<double>(workload.account_count) * kSnapshotBytesPerAccount) +
                                (static_cast<double>(hold_count + remembered_count) * kSnapshotBytesPerHold) +
                                (static_cast<double>(card_record_count) * kSnapshotBytesPerCardRecord) +
                                (static_cast<double>(packed_count) * kSnapshotBytesPerPackedHold) +
                                (static_cast<double>(window_slot_count) * kSnapshotBytesPerWindowSlot);
  const std::uint64_t log_bytes = compute_log_bytes(workload, shape, budget, snapshot_bytes);
  const std::uint64_t segment_bytes =
      std::clamp(std::bit_ceil(log_bytes / kMinSegmentCount), kMinSegmentBytes, kMaxSegmentBytes);
  const std::size_t node_count = shape.replica_count + workload.observer_count;
  // A reconnecting session has two connections until the server notices that the old one is closed.
  const std::uint64_t connection_count = workload.count_sessions() + kSpareConnectionCount;
  // Each gateway group has one more. With very many sessions, a replica has no descriptors to spare for many groups.
  const std::uint64_t extra_count = workload.connection_count > kManySessionCount ? 128 : 2 * kMaxGroupCount;
  std::vector<std::string> overrides{
      fmt::format("max_connections={}",
                  connection_count + std::min<std::uint64_t>(2 * workload.connection_count, extra_count)),
      fmt::format("max_sessions={}", connection_count),
      fmt::format("max_window_slots={}", window_slot_count),
      fmt::format("max_subscribers={}", workload.subscriber_count + (2 * node_count) + 16),
      fmt::format("ring_size_mib={}", compute_ring_bytes(workload, node_count, budget) / kMebibyte),
      fmt::format("segment_size_mib={}", segment_bytes / kMebibyte),
      fmt::format("segment_count={}", std::max(kMinSegmentCount, (log_bytes + (segment_bytes / 2)) / segment_bytes)),
      fmt::format("ledger.max_accounts={}", workload.account_count),
      // Every id is time-ordered, so the tables for other ids stay empty.
      "ledger.max_holds=1",
      "ledger.max_early_releases=1",
      fmt::format("ledger.reserved_time_ordered_holds={}", hold_count),
      fmt::format("ledger.max_remembered_ids={}", remembered_count),
      fmt::format("fault_injection={}", !workload.faults.empty() || workload.site_round_trip_ns > 0),
      fmt::format("emulated_site_round_trip_us={}", workload.site_round_trip_ns / kMicrosecond),
  };
  if (is_card) {
    overrides.insert(overrides.end(), {fmt::format("ledger.max_card_records={}", card_record_count),
                                       fmt::format("ledger.max_packed_holds={}", packed_count),
                                       fmt::format("ledger.id_retention_s={}", kIdRetentionS)});
  }
  if (shape.profile == Profile::kEmulated) {
    overrides.insert(overrides.end(), {"allow_volatile_storage=true", "emulated_write_latency_us=20"});
  }
  return overrides;
}

}  // namespace flatlog::bench
