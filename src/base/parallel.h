// Short-lived threads for startup and other work off the hot path.
#pragma once

#include <cstddef>
#include <functional>
#include <span>

namespace flatlog {

// Sets the CPUs of the threads that run_in_parallel starts for the calling thread. By default, and after a call with an
// empty `cpus`, they inherit its affinity mask.
void set_parallel_cpus(std::span<const int> cpus);

// Returns how many threads run_in_parallel uses: one for each of those CPUs, up to a limit.
std::size_t count_parallel_threads();

// Calls task(0) to task(task_count - 1) on the caller's thread and on new ones, and returns when all calls have. After
// an exception no further task starts, and the first one is rethrown.
void run_in_parallel(std::size_t task_count, const std::function<void(std::size_t)>& task);

}  // namespace flatlog
