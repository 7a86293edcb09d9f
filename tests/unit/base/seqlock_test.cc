#include "base/seqlock.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

namespace flatlog {
namespace {

using Value = std::array<std::uint64_t, 16>;

TEST(SeqlockTest, LoadReturnsTheLastStoreAndTheVersionIncreases) {
  Seqlock<Value> seqlock;
  EXPECT_EQ(seqlock.load(), Value{});
  for (std::uint64_t number = 1; number <= 3; ++number) {
    const std::uint64_t version = seqlock.get_version();
    seqlock.store({number});
    EXPECT_EQ(seqlock.load(), Value{number});
    EXPECT_GT(seqlock.get_version(), version);
  }
}

TEST(SeqlockTest, ConcurrentLoadsAreNeverTornOrOlder) {
  constexpr std::uint64_t kStoreCount = 300'000;
  Seqlock<Value> seqlock;
  const std::jthread writer([&] {
    Value value{};
    for (std::uint64_t number = 1; number <= kStoreCount; ++number) {
      value.fill(number);
      seqlock.store(value);
    }
  });
  for (std::uint64_t previous = 0; previous < kStoreCount;) {
    const Value value = seqlock.load();
    ASSERT_EQ(std::ranges::count(value, value[0]), std::ssize(value));
    ASSERT_GE(value[0], previous);
    previous = value[0];
  }
}

}  // namespace
}  // namespace flatlog
