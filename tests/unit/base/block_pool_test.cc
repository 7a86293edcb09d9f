#include "base/block_pool.h"

#include <gtest/gtest.h>

#include <array>
#include <bit>
#include <memory>
#include <set>

#include "base/arena.h"

namespace flatlog {
namespace {

TEST(BlockPoolTest, FreedBlocksAreReusedOnlyForTheirSize) {
  Arena arena(64 * kMebibyte);
  BlockPool pool(arena);
  const std::set<void*> blocks{pool.allocate(100), pool.allocate(100)};
  ASSERT_EQ(blocks.size(), 2);
  for (void* block : blocks) pool.deallocate(block, 100);
  EXPECT_FALSE(blocks.contains(pool.allocate(200)));
  EXPECT_EQ((std::set{pool.allocate(100), pool.allocate(100)}), blocks);
  EXPECT_FALSE(blocks.contains(pool.allocate(100)));
}

TEST(BlockPoolTest, DeleteReturnsAnAlignedObjectToItsResource) {
  struct alignas(kCacheLineBytes) Object : ResourceAllocated {
    std::array<std::byte, 100> bytes{};
  };
  Arena arena(64 * kMebibyte);
  BlockPool pool(arena);
  std::unique_ptr<Object> object(new (pool) Object);
  EXPECT_EQ(std::bit_cast<std::uintptr_t>(object.get()) % alignof(Object), 0);
  const std::size_t used_bytes = arena.get_used_bytes();
  EXPECT_GE(used_bytes, sizeof(Object));
  object.reset();
  object.reset(new (pool) Object);
  EXPECT_EQ(arena.get_used_bytes(), used_bytes);
}

}  // namespace
}  // namespace flatlog
