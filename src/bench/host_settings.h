#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "provision/cpu_map.h"

namespace flatlog::bench {

// What `flatlog doctor` reads about a host. A string is the first line of its file in /sys or /proc, and is
// empty if the host has no such file.
struct HostSettings {
  HostCpus cpus;
  std::string transparent_huge_pages;
  std::string isolated_cpus;
  std::string tickless_cpus;
  std::string cpu_governor;
  std::string numa_balancing;
  std::string compacts_locked_memory;
  std::string write_cache;
  std::string forced_unit_access;
  bool is_volatile_storage = false;
  std::uint64_t max_descriptors = 0;
  std::uint64_t max_locked_bytes = 0;
  std::string max_receive_buffer_bytes;
};

// Changes nothing. `directory` exists.
HostSettings read_host_settings(const std::filesystem::path& directory);

struct SettingCheck {
  std::string name;
  std::string value;
  std::string advice;  // Empty if the value suits flatlog.
};

std::vector<SettingCheck> check_host_settings(const HostSettings& settings);

// Returns the time, summed over all CPUs since boot, for which a hypervisor ran something else.
std::uint64_t read_steal_time_ms();

}  // namespace flatlog::bench
