// CPU affinity and scheduling policy of the calling thread.
#pragma once

#include <sched.h>

#include <span>

namespace flatlog {

inline cpu_set_t make_cpu_set(std::span<const int> cpus) {
  cpu_set_t cpu_set{};
  for (const int cpu : cpus) CPU_SET(cpu, &cpu_set);
  return cpu_set;
}

// Restricts the calling thread, and the threads that it starts later, to `cpus`. Does nothing if `cpus` is
// empty. Throws Error if the process may use none of them.
void set_thread_affinity(std::span<const int> cpus);

// Gives the calling thread the SCHED_IDLE policy. Returns false if the kernel refuses.
bool set_idle_priority();

}  // namespace flatlog
