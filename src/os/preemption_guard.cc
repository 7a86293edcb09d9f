#include "os/preemption_guard.h"

#include <pthread.h>
#include <unistd.h>

#include <utility>

#include "base/check.h"
#include "base/units.h"
#include "os/cpu_set.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kSweepIntervalNs = 40 * kMicrosecond;
// Shorter preemptions, mostly by ksoftirqd, end sooner than a migration would.
constexpr Nanoseconds kStallNs = 100 * kMicrosecond;

void pin_thread(pid_t thread_id, int cpu) { move_thread(thread_id, std::span(&cpu, 1)); }

}  // namespace

PreemptionGuard::PreemptionGuard(int guard_cpu, std::span<const int> cpus)
    : threads_(cpus.size()), home_cpu_(guard_cpu), cpu_(guard_cpu) {
  for (std::size_t index = 0; index < cpus.size(); ++index)
    threads_[index].home_cpu = threads_[index].cpu = cpus[index];
}

void PreemptionGuard::register_thread(std::size_t index, Pinning pinning) {
  threads_[index].pinning = pinning;
  CHECK(pthread_getcpuclockid(pthread_self(), &threads_[index].cpu_clock) == 0);
  threads_[index].id = gettid();
}

void PreemptionGuard::check_next_thread(Nanoseconds now_ns) {
  if (now_ns < next_check_ns_) return;
  next_check_ns_ = now_ns + kSweepIntervalNs / static_cast<Nanoseconds>(threads_.size());
  Thread& thread = threads_[next_index_++ % threads_.size()];
  timespec time{};
  if (thread.id == 0 || clock_gettime(thread.cpu_clock, &time) != 0) return;
  const Nanoseconds cpu_time_ns = time.tv_sec * kSecond + time.tv_nsec;
  if (std::exchange(thread.cpu_time_ns, cpu_time_ns) != cpu_time_ns) thread.progress_ns = now_ns;
  if (now_ns - thread.progress_ns < kStallNs) return;
  thread.cpu_time_ns = 0;
  has_swapped_ = true;
  std::swap(thread.cpu, cpu_);
  pin_thread(thread.id, thread.cpu);
  pin_thread(0, cpu_);
}

void PreemptionGuard::restore_cpus() {
  if (!std::exchange(has_swapped_, false)) return;
  for (Thread& thread : threads_) {
    if (std::exchange(thread.cpu, thread.home_cpu) == thread.home_cpu) continue;
    if (thread.pinning == Pinning::kPermanent) pin_thread(thread.id, thread.home_cpu);
  }
  cpu_ = home_cpu_;
  pin_thread(0, cpu_);
}

}  // namespace flatlog
