#include "provision/cpu_map.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <iterator>
#include <map>
#include <sstream>

#include "base/check.h"
#include "base/logging.h"
#include "config/config_file.h"
#include "os/cpu_set.h"
#include "os/host_resources.h"
#include "os/socket.h"

namespace flatlog {
namespace {

constexpr std::size_t kOwnCpuCount = 2;
constexpr std::size_t kMinSharedCpuCount = 2;  // Background CPUs that remain after take_disk_cpus.
constexpr std::size_t kMinLeaderCpuCount = 2;
constexpr std::size_t kMinGeneratorCpuCount = 2;
constexpr std::size_t kMaxGeneratorCpuCount = 9;
constexpr std::size_t kMinDedicatedHostCpuCount = 8;
constexpr std::size_t kLargeHostCpuCount = 24;

// Hands out a host's CPUs in ascending order, except those that it keeps for the kernel.
class CpuPool {
 public:
  explicit CpuPool(const HostCpus& host) : free_(host.allowed) {
    const std::size_t reserved_count = host.allowed.size() >= kLargeHostCpuCount ? 3 : 2;
    // Kernel housekeeping prefers the first CPU.
    CpuList candidates = {0};
    candidates.insert(candidates.end(), host.disk_interrupt.begin(), host.disk_interrupt.end());
    candidates.insert(candidates.end(), host.allowed.begin(), host.allowed.end());
    for (const int cpu : candidates) {
      if (reserved_.size() < reserved_count && std::erase(free_, cpu) > 0) reserved_.push_back(cpu);
    }
  }

  [[nodiscard]] std::size_t get_free_count() const { return free_.size(); }

  // Returns up to `count` CPUs.
  CpuList take_cpus(std::size_t count) {
    const auto end = free_.begin() + static_cast<std::ptrdiff_t>(std::min(count, free_.size()));
    CpuList cpus(free_.begin(), end);
    free_.erase(free_.begin(), end);
    return cpus;
  }

  // Returns all CPUs that were not taken.
  [[nodiscard]] CpuList get_background_cpus() const {
    CpuList cpus = free_;
    cpus.insert(cpus.end(), reserved_.begin(), reserved_.end());
    std::ranges::sort(cpus);
    return cpus;
  }

 private:
  CpuList free_;
  CpuList reserved_;
};

// Threads spin on at most 5/8 of a host's CPUs. The others take the kernel's network work and the background threads.
std::size_t get_leader_cpu_count(std::size_t host_cpu_count) {
  return std::min((host_cpu_count * 5 / 8) - kOwnCpuCount, kDefaultIoThreadCount);
}

std::size_t count_nodes_on_host(const Config& config, const NodeConfig& node) {
  return std::ranges::count(config.nodes, get_canonical_host(node), get_canonical_host);
}

std::size_t count_compact_cpus(const Config& config, const NodeConfig& node, const HostCpus& host) {
  const std::size_t host_cpu_count = host.allowed.size() + host.isolated.size();
  // On loopback, the clients share the host too.
  const std::size_t sharer_count =
      std::max<std::size_t>(count_nodes_on_host(config, node), is_loopback_host(node.address.get_host()) ? 2 : 1);
  if (node.is_observer || host.allowed.size() * sharer_count > host_cpu_count) return 1;
  return host.is_throttled ? std::max<std::size_t>(host.quota_cpu_count, 1) : host.allowed.size();
}

bool is_disk_interrupt(std::string_view line) {
  constexpr std::array<std::string_view, 5> kDriverNames = {"nvme", "-req", "ahci", "mpt3sas", "megasas"};
  return std::ranges::any_of(kDriverNames,
                             [line](std::string_view name) { return line.find(name) != std::string_view::npos; });
}

// Returns the name that all queues of a device share, such as "nvme0q" for the line of "nvme0q3". AHCI has one queue
// for each port, so each of its lines is a device.
std::string get_device_name(const std::string& line) {
  if (line.find("ahci") != std::string::npos) return line;
  const std::string prefix = line.substr(0, line.find_last_not_of("0123456789 ") + 1);
  return prefix.substr(prefix.rfind(' ') + 1);
}

bool is_admin_queue(std::string_view line) {
  return line.find("nvme") != std::string_view::npos && line.ends_with("q0");
}

}  // namespace

bool HostCpus::can_select_cpus(const CpuList& cpus) const {
  return std::ranges::all_of(cpus, [&](int cpu) {
    return std::ranges::binary_search(allowed, cpu) || std::ranges::binary_search(isolated, cpu);
  });
}

bool is_alone_on_host(const Config& config, const NodeConfig& node) { return count_nodes_on_host(config, node) == 1; }

bool is_whole_cluster_on_host(const Config& config, const NodeConfig& node) {
  return std::ranges::all_of(config.nodes, [&](const NodeConfig& other) {
    return other.is_observer || get_canonical_host(other) == get_canonical_host(node);
  });
}

HostCpus detect_host_cpus() {
  HostCpus host{.allowed = get_thread_affinity()};
  std::ranges::set_difference(find_selectable_cpus(), host.allowed, std::back_inserter(host.isolated));
  std::ostringstream interrupts;
  interrupts << std::ifstream("/proc/interrupts").rdbuf();
  host.disk_interrupt = find_disk_interrupt_cpus(interrupts.str());
  const std::optional<double> quota_cpu_count = read_cpu_quota();
  host.is_throttled = quota_cpu_count && *quota_cpu_count < static_cast<double>(host.allowed.size());
  if (host.is_throttled) host.quota_cpu_count = static_cast<std::size_t>(std::ceil(*quota_cpu_count));
  return host;
}

CpuList find_disk_interrupt_cpus(std::string_view interrupts) {
  std::istringstream lines{std::string(interrupts)};
  std::string line;
  std::getline(lines, line);
  std::istringstream header(line);
  CpuList column_cpus;
  for (std::string name; header >> name;) column_cpus.push_back(std::stoi(name.substr(std::string_view("CPU").size())));

  std::multimap<std::string, std::string> queue_lines;  // By device.
  while (std::getline(lines, line)) {
    if (is_disk_interrupt(line) && !is_admin_queue(line)) queue_lines.emplace(get_device_name(line), line);
  }
  std::map<int, std::uint64_t> counts;
  std::uint64_t total_count = 0;
  for (const auto& [device_name, queue_line] : queue_lines) {
    // A device with several queues interrupts the submitting CPU or a neighbor. Its counts only show where the previous
    // writer ran.
    const bool has_fixed_cpu = queue_lines.count(device_name) == 1;
    std::istringstream fields(queue_line.substr(queue_line.find(':') + 1));
    for (const int cpu : column_cpus) {
      std::uint64_t count = 0;
      fields >> count;
      if (has_fixed_cpu) counts[cpu] += count;
      total_count += count;
    }
  }
  std::erase_if(column_cpus, [&](int cpu) { return counts[cpu] <= total_count / 4; });
  std::ranges::stable_sort(column_cpus, std::greater(), [&](int cpu) { return counts[cpu]; });
  return column_cpus;
}

std::optional<HostCpuPlan> plan_shared_host(const HostCpus& host, std::size_t replica_count,
                                            std::size_t max_leader_cpu_count) {
  CpuPool pool(host);
  if (host.is_throttled ||
      pool.get_free_count() < (replica_count * kOwnCpuCount) + kMinLeaderCpuCount + kMinGeneratorCpuCount) {
    return std::nullopt;
  }
  HostCpuPlan plan;
  for (std::size_t index = 0; index < replica_count; ++index) plan.replica_cpus.push_back(pool.take_cpus(kOwnCpuCount));
  plan.threads.leader_cpus = pool.take_cpus(std::min((pool.get_free_count() + 1) / 2, max_leader_cpu_count));
  plan.threads.generator_cpus = pool.take_cpus(kMaxGeneratorCpuCount);
  plan.threads.background_cpus = pool.get_background_cpus();
  return plan;
}

CpuList take_disk_cpus(const Config& config, const HostCpus& host, CpuList& background_cpus) {
  CpuList disk_cpus;
  if (config.allow_volatile_storage) return disk_cpus;
  for (const int cpu : host.disk_interrupt) {
    if (background_cpus.size() > kMinSharedCpuCount && std::erase(background_cpus, cpu) > 0) disk_cpus.push_back(cpu);
  }
  return disk_cpus;
}

CpuMap resolve_cpu_map(const Config& config, ReplicaId id, const HostCpus& host) {
  const NodeConfig& node = config.get_node(id);
  const ThreadConfig& threads = config.threads;
  CpuMap compact_map{.compact_cpu_count = count_compact_cpus(config, node, host)};
  if (threads.mode == ThreadMode::kCompact || (threads.mode == ThreadMode::kAuto && host.is_throttled))
    return compact_map;
  if (node.is_observer && node.cpus.empty()) {
    // On a host that it shares with replicas, it must stay off their CPUs.
    CpuMap map{.background_cpus = host.can_select_cpus(threads.background_cpus) ? threads.background_cpus : CpuList{}};
    take_disk_cpus(config, host, map.background_cpus);
    return map;
  }

  if (!node.cpus.empty()) {
    if (host.can_select_cpus(node.cpus) && host.can_select_cpus(threads.leader_cpus) &&
        host.can_select_cpus(threads.background_cpus)) {
      CpuMap map{true, node.cpus, threads.leader_cpus, threads.background_cpus};
      map.disk_cpus = take_disk_cpus(config, host, map.background_cpus);
      return map;
    }
    CpuList selectable_cpus;
    std::ranges::merge(host.allowed, host.isolated, std::back_inserter(selectable_cpus));
    const std::string cause = fmt::format(
        "replica {} cannot use cpus = [{}], leader_cpus = [{}] and background_cpus = [{}], because its process may "
        "select only the CPUs [{}]; correct the lists",
        id, fmt::join(node.cpus, ", "), fmt::join(threads.leader_cpus, ", "), fmt::join(threads.background_cpus, ", "),
        fmt::join(selectable_cpus, ", "));
    if (threads.mode == ThreadMode::kDedicated) throw_error("{}, or set thread_mode = \"auto\"", cause);
    log_message(LogLevel::kWarning, "{}. It ignores them", cause);
  }
  if (is_alone_on_host(config, node) &&
      host.allowed.size() >=
          (threads.mode == ThreadMode::kAuto ? kMinSpinningHostCpuCount : kMinDedicatedHostCpuCount)) {
    CpuPool pool(host);
    CpuMap map{.is_dedicated = true, .own_cpus = pool.take_cpus(kOwnCpuCount)};
    map.leader_cpus = pool.take_cpus(get_leader_cpu_count(host.allowed.size()));
    map.background_cpus = pool.get_background_cpus();
    map.disk_cpus = take_disk_cpus(config, host, map.background_cpus);
    return map;
  }
  if (threads.mode == ThreadMode::kAuto) return compact_map;
  throw_error(
      "thread_mode = \"dedicated\" needs cpus, leader_cpus and background_cpus for replica {}, or a host of its own "
      "with "
      "{} CPUs, and the allowed CPUs are [{}]; list the CPUs, or set thread_mode = \"auto\"",
      id, kMinDedicatedHostCpuCount, fmt::join(host.allowed, ", "));
}

}  // namespace flatlog
