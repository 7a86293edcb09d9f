#include "bench/benchmark.h"

#include <fmt/core.h>
#include <malloc.h>
#include <sys/resource.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "bench/account_lease.h"
#include "bench/load_run.h"
#include "bench/progress.h"
#include "config/config_file.h"
#include "net/linux_network.h"
#include "os/cpu_set.h"
#include "os/linux_clock.h"
#include "provision/cpu_map.h"

namespace flatlog::bench {
namespace {

constexpr std::size_t kSpareDescriptorCount = 384;
constexpr std::size_t kDescriptorsPerSubscriber = 4;
constexpr double kRatePerSleepingThread = 40'000;
constexpr std::size_t kMaxGeneratorThreadCount = 24;
constexpr Nanoseconds kLeaseMarginNs = 1800 * kSecond;
constexpr Nanoseconds kMaxExpiryWaitNs = 10 * kSecond;
// A thread's share of time in which it holds a group grows with the rate, and so does the number of groups. Smaller
// groups would often have no open hold to close.
constexpr double kRatePerGroup = 1200;
// A thread with a higher rate has no time to take groups over, and a round over many would only add to its lag.
constexpr double kBusyThreadRate = 60'000;
constexpr std::size_t kGroupsPerBusyThread = 4;
// Fewer groups have fuller bundles, and so need fewer system calls.
constexpr std::size_t kBundlingGroupsPerBusyThread = 2;
constexpr std::size_t kPollerDescriptorCount = 2;
constexpr std::uint64_t kAccountsLeftFree = 1000;

// Returning memory to the kernel interrupts every CPU that runs a thread of this process, the generators' too.
void keep_freed_memory() {
  mallopt(M_ARENA_MAX, 1);
  mallopt(M_MMAP_MAX, 0);
  mallopt(M_TRIM_THRESHOLD, -1);
}

std::size_t count_required_descriptors(const Workload& workload) {
  return workload.count_sessions() + (workload.subscriber_count * kDescriptorsPerSubscriber) + kSpareDescriptorCount;
}

struct DescriptorPlan {
  bool uses_standby_connections = false;
  std::size_t max_group_count = 0;
};

// Fits the connections into the descriptor limit, and reserves the descriptors.
DescriptorPlan reserve_connections(const Workload& workload, std::size_t replica_count) {
  rlimit limit{};
  CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  std::size_t count = count_required_descriptors(workload);
  const std::size_t standby_count = workload.connection_count * (replica_count - 1);
  const bool uses_standby_connections = count + standby_count <= limit.rlim_max;
  if (uses_standby_connections) count += standby_count;
  // A group's event loop watches every replica. kSpareDescriptorCount covers one group per thread.
  const std::size_t count_per_group = replica_count + kPollerDescriptorCount;
  const std::size_t max_group_count =
      std::min((limit.rlim_max - std::min(count, limit.rlim_max)) / count_per_group, kMaxGroupCount);
  reserve_descriptors(count + (max_group_count * count_per_group));
  return {uses_standby_connections, max_group_count};
}

RunIdentity draw_run_identity(ledger::AccountId first_account_id) {
  std::random_device device;
  const Nanoseconds wall_time_ns = LinuxClock().get_wall_ns();
  return {std::uniform_int_distribution<std::uint64_t>(1)(device), first_account_id, wall_time_ns,
          wall_time_ns - read_monotonic_ns()};
}

struct GeneratorPlacement {
  CpuList cpus;  // Empty: the threads are unpinned.
  std::size_t max_thread_count = 0;
};

// Also moves the calling thread, and so every thread that it starts later, to the background CPUs.
GeneratorPlacement place_threads(const Workload& workload, const Config& config) {
  const HostCpus host = detect_host_cpus();
  const CpuList& allowed = host.allowed;
  const ThreadConfig& threads = config.threads;
  if (threads.mode != ThreadMode::kCompact && !threads.generator_cpus.empty() &&
      host.can_select_cpus(threads.generator_cpus) && host.can_select_cpus(threads.background_cpus)) {
    CpuList background_cpus = threads.background_cpus;
    take_disk_cpus(config, host, background_cpus);
    set_thread_affinity(background_cpus);
    return {threads.generator_cpus, std::min(threads.generator_cpus.size(), kMaxGeneratorThreadCount)};
  }
  const auto thread_count = static_cast<std::size_t>(std::ceil(workload.get_peak_rate() / kRatePerSleepingThread));
  return {{}, std::min(thread_count, std::clamp<std::size_t>(allowed.size() / 2, 1, kMaxGeneratorThreadCount))};
}

GeneratorOptions plan_generator(const Workload& workload, const Config& config, const ReplicaStatus& leader,
                                const GeneratorPlacement& placement, const DescriptorPlan& descriptors) {
  const bool is_spinning = !placement.cpus.empty();
  const bool is_busy = workload.get_peak_rate() > kBusyThreadRate * static_cast<double>(placement.max_thread_count) &&
                       workload.connection_count > kMaxGroupCount;
  const std::size_t busy_count = workload.shares_datagrams ? kBundlingGroupsPerBusyThread : kGroupsPerBusyThread;
  // Each group takes one of every replica's connections.
  const std::size_t max_group_count =
      std::min({descriptors.max_group_count, (config.max_connections - workload.connection_count) / 2,
                is_busy ? busy_count * placement.max_thread_count
                        : static_cast<std::size_t>(workload.get_peak_rate() / kRatePerGroup)});
  const std::size_t group_count = std::max(placement.max_thread_count, is_spinning ? max_group_count : 0);
  return {
      .group_plans = plan_groups(workload, group_count, leader.settings.max_window_slots - leader.window_slot_count),
      .thread_count = std::min(placement.max_thread_count, workload.connection_count),
      .is_spinning = is_spinning,
      .uses_standby_connections = descriptors.uses_standby_connections};
}

// `leader` is the status before the run's first command.
LoadOptions make_load_options(const Workload& workload, const RunIdentity& identity, const ReplicaStatus& leader,
                              const GeneratorPlacement& placement, GeneratorOptions generator) {
  const StateMachineSettings& settings = leader.settings.state_machine;
  generator.identity = identity;
  const CardModelOptions card_model{identity.first_account_id, workload.account_count,
                                    static_cast<std::int64_t>(settings.parameters[2]), settings.get_extra_capacity()};
  return {.generator = std::move(generator),
          .verifier = {.model = {.first_account_id = identity.first_account_id,
                                 .account_count = workload.account_count,
                                 .max_accounts = settings.capacities[0],
                                 .max_open_holds = settings.capacities[1] + settings.capacities[3],
                                 .max_remembered_ids = settings.capacities[4]},
                       .card_model = workload.commands == CommandSet::kCard ? std::optional(card_model) : std::nullopt,
                       .first_index = leader.commit_index + 1},
          .generator_cpus = placement.cpus};
}

// Returns the leader's status once it has applied the cluster's settings.
ReplicaStatus wait_for_settings(const ClusterAccess& access) {
  const ProgressBar progress("Waiting for a leader");
  ReplicaStatus leader = access.wait_for_leader();
  while (leader.settings.state_machine_id == 0) leader = access.wait_for_leader();
  return leader;
}

void check_capacities(const Workload& workload, const Config& config, const ReplicaStatus& leader) {
  if (config.state_machine != "ledger") {
    throw_error(R"(state_machine = "{}", but the benchmark needs "ledger")", config.state_machine);
  }
  const StateMachineSettings& settings = leader.settings.state_machine;
  const std::uint64_t record_count =
      estimate_card_record_count(workload, settings.parameters[2], settings.get_extra_capacity());
  if (const std::uint64_t free_count = settings.capacities[5] - leader.state_machine_occupancy[5];
      workload.commands == CommandSet::kCard && record_count > free_count) {
    throw_error("the run needs {} card records, and {} are free; raise ledger.max_card_records, or lower the rate",
                record_count, free_count);
  }
  const std::uint64_t free_session_count = leader.settings.max_sessions - leader.session_count;
  if (workload.connection_count > std::min<std::uint64_t>(free_session_count, config.max_connections)) {
    throw_error(
        "connection_count = {} exceeds max_connections = {} or the {} free sessions of max_sessions = {}; "
        "lower it, or raise them",
        workload.connection_count, config.max_connections, free_session_count, leader.settings.max_sessions);
  }
}

Json run_load(const Workload& workload, ClusterAccess& access, const LoadOptions& options) {
  const Config& config = access.config;
  Json report{{"profile", config.allow_volatile_storage ? "emulated" : "disk"},
              {"durable", !config.allow_volatile_storage},
              {"replica_count", config.count_replicas()},
              {"tls", config.tls.is_enabled},
              {"connection_count", workload.connection_count},
              {"account_count", workload.account_count},
              {"initial_hold_count", workload.initial_hold_count},
              {"standby_connections", options.generator.uses_standby_connections}};
  report.update(LoadRun(workload, access, options).run_workload());
  return report;
}

// Returns the number of accounts that fit in the ledger, and warns if the workload does not fit.
std::uint64_t fit_to_ledger(const Workload& workload, const ReplicaStatus& leader, AccountLease& lease) {
  const auto get_free_count = [&](std::size_t table) {
    return leader.settings.state_machine.capacities.at(table) - leader.state_machine_occupancy.at(table);
  };
  const double hold_count = static_cast<double>(workload.initial_hold_count) +
                            (workload.get_peak_hold_rate() * convert_to_seconds(workload.estimate_hold_backlog_ns()));
  if (const std::uint64_t free_count = get_free_count(1) + get_free_count(3);
      workload.commands == CommandSet::kVersion2 && hold_count > static_cast<double>(free_count)) {
    fmt::print(stderr,
               "warning: the run may open {:.0f} holds and the ledger has room for {}, so all clients may get "
               "holds_full; raise ledger.reserved_time_ordered_holds\n",
               hold_count, free_count);
  }
  const std::uint64_t existing_count = lease.count_existing_accounts(workload.account_count);
  if (workload.account_count <= existing_count + get_free_count(0)) return workload.account_count;
  const std::uint64_t count = existing_count + get_free_count(0) - std::min(get_free_count(0), kAccountsLeftFree);
  if (count < workload.account_count / 2) {
    lease.release_lease();
    throw_error("account_count = {}, but the ledger has room for {}; lower it, or raise ledger.max_accounts",
                workload.account_count, count);
  }
  fmt::print(stderr, "warning: using {} accounts instead of {}, to stay below ledger.max_accounts\n", count,
             workload.account_count);
  return count;
}

}  // namespace

Json run_on_new_cluster(const Workload& workload, const BenchClusterOptions& options) {
  keep_freed_memory();
  const DescriptorPlan descriptors =
      reserve_connections(workload, std::max<std::size_t>(options.shape.replica_count, 1));
  BenchCluster cluster(workload, options);
  const GeneratorPlacement placement = place_threads(workload, load_config(cluster.get_config_path()));
  ClusterAccess access(cluster.get_config_path(), &cluster);
  const ReplicaStatus leader = wait_for_settings(access);
  check_capacities(workload, access.config, leader);
  const LoadOptions load_options =
      make_load_options(workload, draw_run_identity(1), leader, placement,
                        plan_generator(workload, access.config, leader, placement, descriptors));
  return run_load(workload, access, load_options);
}

Json run_on_existing_cluster(Workload workload, const std::filesystem::path& config_path) {
  if (!workload.faults.empty()) fmt::print(stderr, "warning: with --config, the workload's faults are not injected\n");
  workload.faults.clear();
  if (workload.commands == CommandSet::kCard) {
    // The order of expiries depends on other clients' holds, so none of this run's may expire during it.
    workload.hold_timeout_ns =
        std::max(workload.hold_timeout_ns, workload.warmup_ns + workload.get_duration_ns() + kLeaseMarginNs);
  }
  if (workload.hold_timeout_ns > kMaxExpiryWaitNs) {
    fmt::print(stderr, "warning: the run's open holds and its accounts stay in use for hold_timeout_ms = {}\n",
               workload.hold_timeout_ns / kMillisecond);
  }
  keep_freed_memory();
  const Config config = load_config(config_path);
  const DescriptorPlan descriptors = reserve_connections(workload, config.count_replicas());
  const GeneratorPlacement placement = place_threads(workload, config);
  ClusterAccess access(config_path, nullptr);
  check_capacities(workload, config, wait_for_settings(access));

  AccountLease lease(access.client,
                     workload.warmup_ns + workload.get_duration_ns() + workload.hold_timeout_ns + kLeaseMarginNs);
  const ReplicaStatus leader = access.wait_for_leader(lease.get_last_index());
  workload.account_count = fit_to_ledger(workload, leader, lease);
  LoadOptions load_options =
      make_load_options(workload, draw_run_identity(lease.get_first_account_id()), leader, placement,
                        plan_generator(workload, config, leader, placement, descriptors));
  load_options.verifier.is_cluster_shared = true;
  // The setting is 0 until a cluster of 0.1.x is upgraded.
  std::uint64_t& max_remembered_ids = load_options.verifier.model.max_remembered_ids;
  max_remembered_ids = std::max(max_remembered_ids, static_cast<std::uint64_t>(workload.get_peak_rate()));
  Json report = run_load(workload, access, load_options);
  // Otherwise the lease outlasts the holds, so that no later run finds them on its accounts.
  if (workload.hold_timeout_ns > kMaxExpiryWaitNs) return report;
  const ProgressBar progress("Waiting for the last holds to expire");
  sleep_for(workload.hold_timeout_ns + kSecond);
  lease.release_lease();
  return report;
}

}  // namespace flatlog::bench
