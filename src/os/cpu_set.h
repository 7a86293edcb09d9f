// CPU affinity and scheduling policy of threads.
#pragma once

#include <sched.h>

#include <span>
#include <vector>

namespace flatlog {

inline cpu_set_t make_cpu_set(std::span<const int> cpus) {
  cpu_set_t cpu_set{};
  for (const int cpu : cpus) CPU_SET(cpu, &cpu_set);
  return cpu_set;
}

// Restricts the calling thread, and the threads that it starts later, to `cpus`. Does nothing if `cpus` is
// empty. Throws Error if the process may use none of them.
void set_thread_affinity(std::span<const int> cpus);

// Returns the CPUs that the calling thread may use, in ascending order.
std::vector<int> get_thread_affinity();

// Returns the CPUs that a thread may select with set_thread_affinity, in ascending order: those of the process's
// cpuset. They include the CPUs that `isolcpus` or a service manager has removed from the inherited mask.
// If a system call filter forbids a change of the mask, returns that mask.
std::vector<int> find_selectable_cpus();

// Restricts a thread of this process to `cpus`, or does nothing if it has exited. `thread_id` 0 is the caller.
void move_thread(pid_t thread_id, std::span<const int> cpus);

// Gives the calling thread the SCHED_IDLE policy. Returns false if the kernel refuses.
bool set_idle_priority();

// Asks for the shortest time slice, so that the calling thread preempts others when it wakes. Its share of the CPU
// does not change. It needs no privilege, and has no effect before Linux 6.12.
void request_short_time_slice();

}  // namespace flatlog
