#include <gtest/gtest.h>

#include <future>
#include <latch>

#include "base/arena.h"

namespace flatlog {
namespace {

TEST(ArenaConcurrencyTest, TwoThreadsNeverGetTheSameBytes) {
  constexpr std::size_t kAllocationCount = 500'000;
  constexpr std::size_t kSizeBytes = 8;
  Arena arena(kGibibyte);
  std::latch start(2);
  const auto allocate_blocks = [&] {
    start.arrive_and_wait();
    for (std::size_t count = 0; count < kAllocationCount; ++count)
      static_cast<void>(arena.allocate(kSizeBytes, kSizeBytes));
  };
  std::future<void> other = std::async(std::launch::async, allocate_blocks);
  allocate_blocks();
  other.get();
  EXPECT_EQ(arena.get_used_bytes(), 2 * kAllocationCount * kSizeBytes);
}

}  // namespace
}  // namespace flatlog
