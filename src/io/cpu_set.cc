#include "io/cpu_set.h"

#include <fmt/format.h>

#include "base/check.h"

namespace flatlog {

void set_thread_affinity(std::span<const int> cpus) {
  if (cpus.empty()) return;
  const cpu_set_t cpu_set = make_cpu_set(cpus);
  if (sched_setaffinity(0, sizeof(cpu_set), &cpu_set) != 0) {
    throw_error("cannot run a thread on CPUs {}; configure CPUs that this process may use", fmt::join(cpus, ", "));
  }
}

bool set_idle_priority() {
  const sched_param parameters{};
  return sched_setscheduler(0, SCHED_IDLE, &parameters) == 0;
}

}  // namespace flatlog
