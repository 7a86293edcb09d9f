#include "os/cpu_set.h"

#include <fmt/format.h>

#include <cerrno>
#include <system_error>

#include "base/check.h"

namespace flatlog {

void set_thread_affinity(std::span<const int> cpus) {
  if (cpus.empty()) return;
  const cpu_set_t cpu_set = make_cpu_set(cpus);
  if (sched_setaffinity(0, sizeof(cpu_set), &cpu_set) != 0) {
    throw_error("cannot run a thread on CPUs {}; configure CPUs that this process may use", fmt::join(cpus, ", "));
  }
}

std::vector<int> get_thread_affinity() {
  cpu_set_t cpu_set;
  if (sched_getaffinity(0, sizeof(cpu_set), &cpu_set) != 0) {
    throw_error("cannot read the CPU affinity: {}", std::generic_category().message(errno));
  }
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &cpu_set)) cpus.push_back(cpu);
  }
  return cpus;
}

void move_thread(pid_t thread_id, std::span<const int> cpus) {
  const cpu_set_t cpu_set = make_cpu_set(cpus);
  sched_setaffinity(thread_id, sizeof(cpu_set), &cpu_set);
}

bool set_idle_priority() {
  const sched_param parameters{};
  return sched_setscheduler(0, SCHED_IDLE, &parameters) == 0;
}

}  // namespace flatlog
