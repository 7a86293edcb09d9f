#include "bench/host_settings.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

#include "base/check.h"
#include "disk/linux_disk.h"
#include "net/udp_sockets.h"
#include "os/host_resources.h"

namespace flatlog::bench {
namespace {

constexpr std::uint64_t kMinDescriptorCount = 20'000;
constexpr std::uint64_t kMinLockedBytes = 4 * kGibibyte;

std::uint64_t get_hard_limit(decltype(RLIMIT_NOFILE) resource) {
  rlimit limit{};
  CHECK(getrlimit(resource, &limit) == 0);
  return limit.rlim_max;
}

SettingCheck make_check(std::string name, std::string value, bool is_suitable, std::string advice) {
  return {std::move(name), value.empty() ? "none" : std::move(value), is_suitable ? "" : std::move(advice)};
}

SettingCheck check_storage(const HostSettings& settings) {
  if (settings.is_volatile_storage) {
    return {"storage", "tmpfs", "Nothing is durable here, and `serve` refuses it. Use a directory on a disk."};
  }
  if (settings.write_cache.empty()) return {"storage", "no local block device", "Use a local NVMe drive."};
  const bool has_fua = settings.forced_unit_access == "1";
  return make_check("storage", fmt::format("{}, {} FUA", settings.write_cache, has_fua ? "with" : "without"),
                    settings.write_cache != "write back" || has_fua,
                    "Each write needs a cache flush as well. Use a drive with power-loss protection. Do not override "
                    "queue/write_cache: that skips the flush and loses data.");
}

}  // namespace

HostSettings read_host_settings(const std::filesystem::path& directory) {
  const std::filesystem::path cpu_directory = "/sys/devices/system/cpu";
  const std::filesystem::path device = find_block_device(directory);
  const std::string tickless_cpus = read_first_line(cpu_directory / "nohz_full");
  return {.cpus = detect_host_cpus(),
          .transparent_huge_pages = read_first_line("/sys/kernel/mm/transparent_hugepage/enabled"),
          .isolated_cpus = read_first_line(cpu_directory / "isolated"),
          .tickless_cpus = tickless_cpus.find("(null)") == std::string::npos ? tickless_cpus : "",
          .cpu_governor = read_first_line(cpu_directory / "cpu0/cpufreq/scaling_governor"),
          .numa_balancing = read_first_line("/proc/sys/kernel/numa_balancing"),
          .compacts_locked_memory = read_first_line("/proc/sys/vm/compact_unevictable_allowed"),
          .write_cache = device.empty() ? "" : read_first_line(device / "queue/write_cache"),
          .forced_unit_access = device.empty() ? "" : read_first_line(device / "queue/fua"),
          .is_volatile_storage = is_volatile_storage(directory),
          .max_descriptors = get_hard_limit(RLIMIT_NOFILE),
          .max_locked_bytes = get_hard_limit(RLIMIT_MEMLOCK),
          .max_receive_buffer_bytes = read_first_line("/proc/sys/net/core/rmem_max")};
}

std::vector<SettingCheck> check_host_settings(const HostSettings& settings) {
  const std::string& huge_pages = settings.transparent_huge_pages;
  const CpuList& interrupt_cpus = settings.cpus.disk_interrupt;
  return {
      check_storage(settings),
      make_check(
          "CPUs", fmt::to_string(settings.cpus.allowed.size()),
          settings.cpus.allowed.size() >= kMinSpinningHostCpuCount,
          fmt::format("With fewer than {} CPUs a replica's threads sleep when idle, and each wakeup adds latency.",
                      kMinSpinningHostCpuCount)),
      make_check("CPU quota", settings.cpus.is_throttled ? "below the allowed CPUs" : "", !settings.cpus.is_throttled,
                 "It pauses all threads once used up, so they sleep when idle. Limit the CPUs with a cpuset instead."),
      make_check("isolated CPUs", settings.isolated_cpus, !settings.isolated_cpus.empty(),
                 "Other threads preempt the hot ones. List `cpus` and `leader_cpus` in the kernel parameter isolcpus."),
      make_check("tickless CPUs", settings.tickless_cpus, !settings.tickless_cpus.empty(),
                 "The timer tick interrupts the hot threads. List their CPUs in nohz_full and rcu_nocbs."),
      make_check("disk interrupt CPUs", fmt::format("{}", fmt::join(interrupt_cpus, ", ")), interrupt_cpus.size() <= 1,
                 "Keep these out of `leader_cpus`, or move the interrupts with /proc/irq/N/smp_affinity_list."),
      make_check("CPU governor", settings.cpu_governor,
                 settings.cpu_governor.empty() || settings.cpu_governor == "performance",
                 "Frequency changes stall a CPU. Run `cpupower frequency-set -g performance`."),
      make_check("transparent huge pages", huge_pages,
                 !huge_pages.empty() && huge_pages.find("[never]") == std::string::npos,
                 "Large tables miss the TLB. Write `madvise` to /sys/kernel/mm/transparent_hugepage/enabled."),
      make_check("NUMA balancing", settings.numa_balancing,
                 settings.numa_balancing.empty() || settings.numa_balancing == "0",
                 "It causes page faults on hot threads. Run `sysctl kernel.numa_balancing=0`."),
      make_check("locked memory compaction", settings.compacts_locked_memory,
                 settings.compacts_locked_memory.empty() || settings.compacts_locked_memory == "0",
                 "It causes page faults on hot threads. Run `sysctl vm.compact_unevictable_allowed=0`."),
      make_check(
          "socket receive buffer", settings.max_receive_buffer_bytes,
          settings.max_receive_buffer_bytes.empty() ||
              std::stoull(settings.max_receive_buffer_bytes) >= UdpSockets::kBufferBytes,
          fmt::format("A short stall overflows it, and clients must retransmit. Run `sysctl net.core.rmem_max={}`.",
                      UdpSockets::kBufferBytes)),
      make_check("descriptor limit", fmt::to_string(settings.max_descriptors),
                 settings.max_descriptors >= kMinDescriptorCount,
                 "It limits the connections of a process. Raise `ulimit -Hn`, or LimitNOFILE under systemd."),
      make_check("locked memory limit",
                 settings.max_locked_bytes == RLIM_INFINITY
                     ? "unlimited"
                     : fmt::format("{} MiB", settings.max_locked_bytes / kMebibyte),
                 settings.max_locked_bytes >= kMinLockedBytes,
                 "Unlocked memory can be reclaimed. Raise `ulimit -Hl`, or set LimitMEMLOCK=infinity under systemd."),
  };
}

std::uint64_t read_steal_time_ms() {
  constexpr int kStealColumn = 8;
  std::ifstream file("/proc/stat");
  std::string name;
  std::uint64_t tick_count = 0;
  file >> name;
  for (int column = 0; column < kStealColumn; ++column) file >> tick_count;
  return tick_count * 1000 / static_cast<std::uint64_t>(sysconf(_SC_CLK_TCK));
}

}  // namespace flatlog::bench
