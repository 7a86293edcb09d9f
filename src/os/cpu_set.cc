#include "os/cpu_set.h"

#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <numeric>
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

std::vector<int> find_selectable_cpus() {
  std::vector<int> inherited_cpus = get_thread_affinity();
  std::vector<int> all_cpus(CPU_SETSIZE);
  std::iota(all_cpus.begin(), all_cpus.end(), 0);
  const cpu_set_t cpu_set = make_cpu_set(all_cpus);
  if (sched_setaffinity(0, sizeof(cpu_set), &cpu_set) != 0) return inherited_cpus;
  std::vector<int> selectable_cpus = get_thread_affinity();
  set_thread_affinity(inherited_cpus);
  return selectable_cpus;
}

void move_thread(pid_t thread_id, std::span<const int> cpus) {
  const cpu_set_t cpu_set = make_cpu_set(cpus);
  sched_setaffinity(thread_id, sizeof(cpu_set), &cpu_set);
}

bool set_idle_priority() {
  const sched_param parameters{};
  return sched_setscheduler(0, SCHED_IDLE, &parameters) == 0;
}

void request_short_time_slice() {
  // The first version of the kernel's sched_attr, whose header conflicts with glibc's.
  struct {
    std::uint32_t size_bytes, policy;
    std::uint64_t flags;
    std::int32_t nice;
    std::uint32_t priority;
    std::uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0) return;
  attributes.runtime_ns = 100'000;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace flatlog
