#pragma once

#include <cstdint>
#include <functional>

namespace flatlog::bench {

// What can delay a thread, other than its own work.
struct ThreadUsage {
  std::uint64_t allocation_count = 0;
  std::uint64_t page_fault_count = 0;
  std::uint64_t blocking_switch_count = 0;
  std::uint64_t preemption_count = 0;
};

// Returns the usage of the calling thread while it runs `function`.
ThreadUsage measure_thread_usage(const std::function<void()>& function);

}  // namespace flatlog::bench
