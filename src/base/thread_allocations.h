// The calling thread's allocation counter, which the malloc family and the arena both increment.
#pragma once

#include <atomic>
#include <cstdint>

namespace flatlog {

// Set by count_thread_allocations. In an executable, an access to it never allocates.
inline constinit thread_local std::atomic<std::uint64_t>* thread_allocation_counter = nullptr;

inline void record_allocation() {
  if (thread_allocation_counter != nullptr) thread_allocation_counter->fetch_add(1, std::memory_order_relaxed);
}

}  // namespace flatlog
