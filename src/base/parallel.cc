#include "base/parallel.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <exception>
#include <system_error>
#include <thread>
#include <vector>

namespace flatlog {
namespace {

thread_local cpu_set_t parallel_cpus{};

}  // namespace

void set_parallel_cpus(std::span<const int> cpus) {
  parallel_cpus = {};
  for (const int cpu : cpus) CPU_SET(cpu, &parallel_cpus);
}

std::size_t count_parallel_threads() {
  constexpr int kMaxThreadCount = 16;  // More only wait for memory.
  cpu_set_t cpus = parallel_cpus;
  if (CPU_COUNT(&cpus) == 0) sched_getaffinity(0, sizeof(cpus), &cpus);
  return std::clamp(CPU_COUNT(&cpus), 1, kMaxThreadCount);
}

void run_in_parallel(std::size_t task_count, const std::function<void(std::size_t)>& task) {
  std::atomic<std::size_t> next_index = 0;
  std::atomic<bool> has_failed = false;
  std::exception_ptr failure;
  const auto run_tasks = [&] {
    try {
      for (std::size_t index = next_index++; index < task_count && !has_failed; index = next_index++) task(index);
    } catch (...) {
      if (!has_failed.exchange(true)) failure = std::current_exception();
    }
  };
  std::vector<std::jthread> threads;
  try {
    for (std::size_t count = std::min(task_count, count_parallel_threads()); count > 1; --count) {
      threads.emplace_back([&run_tasks, &cpus = parallel_cpus] {
        if (CPU_COUNT(&cpus) != 0) sched_setaffinity(0, sizeof(cpus), &cpus);
        run_tasks();
      });
    }
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): at the limit of threads, fewer do the work.
  }
  run_tasks();
  threads.clear();
  if (failure) std::rethrow_exception(failure);
}

}  // namespace flatlog
