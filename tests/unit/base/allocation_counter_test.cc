#include "base/allocation_counter.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <cstdlib>
#include <memory>
#include <new>
#include <thread>

#include "base/arena.h"

namespace flatlog {
namespace {

template <typename Allocator>
std::uint64_t count_allocations(Allocator allocate) {
  std::atomic<std::uint64_t> counter = 0;
  count_thread_allocations(&counter);
  void* volatile pointer = allocate();  // Volatile, so that the compiler keeps the calls.
  std::free(pointer);
  count_thread_allocations(nullptr);
  return counter.load();
}

TEST(AllocationCounterTest, CountsEachUnalignedAllocationOnce) {
  EXPECT_EQ(count_allocations([] { return std::malloc(8); }), 1);
  EXPECT_EQ(count_allocations([] { return std::calloc(2, 8); }), 1);
  void* volatile block = std::malloc(8);
  EXPECT_EQ(count_allocations([&] { return std::realloc(block, 4096); }), 1);
  EXPECT_EQ(count_allocations([] { return reallocarray(nullptr, 2, 8); }), 1);
}

#ifndef __SANITIZE_THREAD__  // ThreadSanitizer calls no hook from these functions.
TEST(AllocationCounterTest, CountsEachAlignedAllocationOnce) {
  EXPECT_EQ(count_allocations([] { return memalign(64, 64); }), 1);
  EXPECT_EQ(count_allocations([] { return std::aligned_alloc(64, 64); }), 1);
  EXPECT_EQ(count_allocations([] { return valloc(8); }), 1);
  EXPECT_EQ(count_allocations([] { return pvalloc(8); }), 1);
  EXPECT_EQ(count_allocations([] {
              void* pointer = nullptr;
              return posix_memalign(&pointer, 64, 64) == 0 ? pointer : nullptr;
            }),
            1);
}
#endif

TEST(AllocationCounterTest, CountsOperatorNew) {
  EXPECT_EQ(count_allocations([] {
              void* volatile pointer = operator new(8);
              operator delete(pointer);
              pointer = operator new(64, std::align_val_t{64});
              operator delete(pointer, std::align_val_t{64});
              return nullptr;
            }),
            2);
}

TEST(AllocationCounterTest, IgnoresOtherThreadsAndStopsOnNull) {
  const auto allocate_block = [] {
    void* volatile pointer = std::malloc(8);
    std::free(pointer);
  };
  std::atomic<std::uint64_t> counter = 0;
  std::atomic<bool> is_counting = false;
  std::thread other_thread([&] {
    while (!is_counting.load()) std::this_thread::yield();
    allocate_block();
  });
  count_thread_allocations(&counter);
  is_counting.store(true);
  other_thread.join();
  count_thread_allocations(nullptr);
  allocate_block();
  EXPECT_EQ(counter.load(), 0);
}

TEST(AllocationCounterTest, CountsAllocationsFromAnArena) {
  Arena arena(kGibibyte);
  arena.allocate_array<int>(1);  // The first allocation of a category also uses the heap.
  EXPECT_EQ(count_allocations([&] {
              arena.allocate_array<int>(1);
              return nullptr;
            }),
            1);
}

}  // namespace
}  // namespace flatlog
