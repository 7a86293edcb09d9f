#pragma once

#include <sched.h>

#include <span>

namespace flatlog {

inline cpu_set_t make_cpu_set(std::span<const int> cpus) {
  cpu_set_t cpu_set{};
  for (const int cpu : cpus) CPU_SET(cpu, &cpu_set);
  return cpu_set;
}

}  // namespace flatlog
