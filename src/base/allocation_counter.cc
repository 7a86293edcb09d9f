#include "base/allocation_counter.h"

#include <bit>
#include <cerrno>
#include <cstddef>

#include "base/thread_allocations.h"

namespace flatlog {

void count_thread_allocations(std::atomic<std::uint64_t>* counter) { thread_allocation_counter = counter; }

}  // namespace flatlog

// NOLINTBEGIN: the C library and the sanitizers define these names and signatures.
extern "C" {

#ifdef FLATLOG_SANITIZER_ALLOCATOR

int __sanitizer_install_malloc_and_free_hooks(void (*)(const volatile void*, std::size_t),
                                              void (*)(const volatile void*));

[[gnu::constructor]] static void install_allocation_hooks() {
  __sanitizer_install_malloc_and_free_hooks([](const volatile void*, std::size_t) { flatlog::record_allocation(); },
                                            [](const volatile void*) {});
}

#else

void* __libc_malloc(std::size_t size_bytes);
void* __libc_calloc(std::size_t count, std::size_t size_bytes);
void* __libc_realloc(void* pointer, std::size_t size_bytes);
void* __libc_memalign(std::size_t alignment, std::size_t size_bytes);
void* __libc_valloc(std::size_t size_bytes);
void* __libc_pvalloc(std::size_t size_bytes);

void* malloc(std::size_t size_bytes) noexcept {
  flatlog::record_allocation();
  return __libc_malloc(size_bytes);
}

void* calloc(std::size_t count, std::size_t size_bytes) noexcept {
  flatlog::record_allocation();
  return __libc_calloc(count, size_bytes);
}

void* realloc(void* pointer, std::size_t size_bytes) noexcept {
  flatlog::record_allocation();
  return __libc_realloc(pointer, size_bytes);
}

void* reallocarray(void* pointer, std::size_t count, std::size_t size_bytes) noexcept {
  std::size_t total_bytes = 0;
  if (!__builtin_mul_overflow(count, size_bytes, &total_bytes)) return realloc(pointer, total_bytes);
  errno = ENOMEM;
  return nullptr;
}

void* memalign(std::size_t alignment, std::size_t size_bytes) noexcept {
  flatlog::record_allocation();
  return __libc_memalign(alignment, size_bytes);
}

void* aligned_alloc(std::size_t alignment, std::size_t size_bytes) noexcept { return memalign(alignment, size_bytes); }

int posix_memalign(void** result, std::size_t alignment, std::size_t size_bytes) noexcept {
  if (!std::has_single_bit(alignment) || alignment < sizeof(void*)) return EINVAL;
  void* pointer = memalign(alignment, size_bytes);
  if (pointer == nullptr) return ENOMEM;
  *result = pointer;
  return 0;
}

void* valloc(std::size_t size_bytes) noexcept {
  flatlog::record_allocation();
  return __libc_valloc(size_bytes);
}

void* pvalloc(std::size_t size_bytes) noexcept {
  flatlog::record_allocation();
  return __libc_pvalloc(size_bytes);
}

#endif
}
// NOLINTEND
