#include "bench/batch_pool.h"

#include <gtest/gtest.h>

namespace flatlog::bench {
namespace {

TEST(BatchPoolTest, GrowsWhenEmptyAndReusesReleasedBatches) {
  BatchPool<int> pool(1);
  const std::span<int> first = pool.take_batch();
  const std::span<int> second = pool.take_batch();
  first.back() = 1;
  second.front() = 2;
  EXPECT_GE(second.data(), first.data() + first.size());

  pool.release_batch(first.first(1));
  const std::span<int> reused = pool.take_batch();
  EXPECT_EQ(reused.data(), first.data());
  EXPECT_EQ(reused.size(), BatchPool<int>::kBatchSize);
}

}  // namespace
}  // namespace flatlog::bench
