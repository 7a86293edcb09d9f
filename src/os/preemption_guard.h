#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <ctime>
#include <span>
#include <vector>

#include "flatlog/types.h"

namespace flatlog {

// Moves a pinned, spinning thread away from whatever preempted it. On a host whose CPUs are mostly
// busy, Linux wakes a kernel thread or daemon on the CPU where it last ran, for up to tens of
// milliseconds. The thread that polls the guard, which must tolerate such a delay, then swaps CPUs
// with the preempted thread (journal/host-jitter.md).
class PreemptionGuard {
 public:
  enum class Pinning : std::uint8_t {
    kPermanent,
    kWhileSpinning,  // The thread sets its own affinity when it starts and stops spinning.
  };

  // `guard_cpu` is that of the polling thread, and `cpus` are those of the protected threads.
  PreemptionGuard(int guard_cpu, std::span<const int> cpus);

  // Protects the calling thread, which is pinned to cpus[index]. Any thread.
  void register_thread(std::size_t index, Pinning pinning = Pinning::kPermanent);

  // Checks one thread, at most every few microseconds. Call while all of them spin. It does not allocate.
  void check_next_thread(Nanoseconds now_ns);

  // Moves the polling thread, which calls it, and each kPermanent thread back to its original CPU.
  void restore_cpus();

 private:
  struct Thread {
    std::atomic<pid_t> id = 0;
    clockid_t cpu_clock = 0;
    Pinning pinning = Pinning::kPermanent;
    int home_cpu = 0;
    int cpu = 0;
    Nanoseconds cpu_time_ns = 0;
    Nanoseconds progress_ns = 0;  // When cpu_time_ns last changed.
  };

  std::vector<Thread> threads_;
  int home_cpu_;
  int cpu_;
  bool has_swapped_ = false;
  std::size_t next_index_ = 0;
  Nanoseconds next_check_ns_ = 0;
};

}  // namespace flatlog
