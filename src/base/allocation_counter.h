// Counts heap allocations per thread, in release builds too.
#pragma once

#include <atomic>
#include <cstdint>

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
#define FLATLOG_SANITIZER_ALLOCATOR
#elif defined(__has_feature)
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
#define FLATLOG_SANITIZER_ALLOCATOR
#endif
#endif

namespace flatlog {

// From now on, each call of the malloc family or of operator new, and each allocation from an Arena, on this thread
// increments `counter`; free does not. Null stops the counting. `counter` must stay valid until then.
void count_thread_allocations(std::atomic<std::uint64_t>* counter);

}  // namespace flatlog
