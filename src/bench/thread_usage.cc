#include "bench/thread_usage.h"

#include <sys/resource.h>

#include <atomic>

#include "base/allocation_counter.h"

namespace flatlog::bench {

// NOLINTBEGIN(cppcoreguidelines-pro-type-union-access): the fields of rusage are in unions.
ThreadUsage measure_thread_usage(const std::function<void()>& function) {
  // It must outlive the counting, also if `function` throws.
  thread_local std::atomic<std::uint64_t> allocation_count;
  allocation_count = 0;
  rusage before{};
  rusage after{};
  count_thread_allocations(&allocation_count);
  getrusage(RUSAGE_THREAD, &before);
  function();
  getrusage(RUSAGE_THREAD, &after);
  count_thread_allocations(nullptr);
  return {.allocation_count = allocation_count,
          .page_fault_count =
              static_cast<std::uint64_t>(after.ru_minflt + after.ru_majflt - before.ru_minflt - before.ru_majflt),
          .blocking_switch_count = static_cast<std::uint64_t>(after.ru_nvcsw - before.ru_nvcsw),
          .preemption_count = static_cast<std::uint64_t>(after.ru_nivcsw - before.ru_nivcsw)};
}
// NOLINTEND(cppcoreguidelines-pro-type-union-access)

}  // namespace flatlog::bench
