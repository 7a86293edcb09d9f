#include "os/preemption_guard.h"

#include <pthread.h>

#include <latch>

#include "base/units.h"
#include "os/cpu_set.h"
#include "support/io_test_support.h"

namespace flatlog {
namespace {

std::vector<int> get_allowed_cpus(pthread_t thread) {
  cpu_set_t cpu_set{};
  CHECK(pthread_getaffinity_np(thread, sizeof(cpu_set), &cpu_set) == 0);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &cpu_set)) cpus.push_back(cpu);
  }
  return cpus;
}

void set_allowed_cpus(const std::vector<int>& cpus) {
  const cpu_set_t cpu_set = make_cpu_set(cpus);
  CHECK(sched_setaffinity(0, sizeof(cpu_set), &cpu_set) == 0);
}

// The guard sees only CPU time, so a blocked thread stands for a preempted one. Its clock is simulated.
TEST(PreemptionGuardTest, SwapsCpusWithOnlyTheStalledThreadAndRestoresThem) {
  const std::vector<int> cpus = get_allowed_cpus(pthread_self());
  if (cpus.size() < 3) GTEST_SKIP() << "needs 3 CPUs";
  PreemptionGuard guard(cpus[2], std::span(cpus).first(2));
  std::latch registered(2);
  std::latch finished(1);
  std::atomic<std::uint64_t> iteration_count = 0;
  const auto register_thread = [&](std::size_t index) {
    set_allowed_cpus({cpus[index]});
    guard.register_thread(index);
    registered.count_down();
  };
  std::jthread running_thread([&] {
    register_thread(0);
    for (; !finished.try_wait(); ++iteration_count) std::this_thread::sleep_for(std::chrono::microseconds(50));
  });
  std::jthread stalled_thread([&] {
    register_thread(1);
    finished.wait();
  });
  registered.wait();
  set_allowed_cpus({cpus[2]});
  const auto get_assignment = [&] {
    return std::vector{get_allowed_cpus(running_thread.native_handle()),
                       get_allowed_cpus(stalled_thread.native_handle()), get_allowed_cpus(pthread_self())};
  };
  const auto initial_assignment = get_assignment();

  Nanoseconds now_ns = 0;
  EXPECT_TRUE(wait_until([&] {
    const std::uint64_t previous_count = iteration_count;
    EXPECT_TRUE(wait_until([&] { return iteration_count > previous_count + 1; }));
    guard.check_next_thread(now_ns += 20 * kMicrosecond);
    return get_assignment() != initial_assignment;
  }));
  EXPECT_GT(now_ns, 100 * kMicrosecond);
  EXPECT_EQ(get_assignment(), (std::vector<std::vector<int>>{{cpus[0]}, {cpus[2]}, {cpus[1]}}));
  guard.restore_cpus();
  EXPECT_EQ(get_assignment(), initial_assignment);

  finished.count_down();
  set_allowed_cpus(cpus);
}

}  // namespace
}  // namespace flatlog
