#include "node/frontend/output_pool.h"

#include <vector>

#include "support/property.h"

namespace flatlog {
namespace {

constexpr std::size_t kChunkBytes = OutputPool::kChunkBytes;

// Sizes at and next to a multiple of the chunk size are the most likely ones.
std::size_t generate_size() {
  if (generate_uniform(0, 2) == 0) return generate_uniform<std::size_t>(0, 3 * kChunkBytes);
  return generate_uniform<std::size_t>(1, 3) * kChunkBytes + generate_uniform<std::size_t>(0, 2) - 1;
}

struct ModelledBuffer {
  OutputPool::Buffer buffer;
  std::vector<std::byte> expected_bytes;
};

void check_prefix(const OutputPool& pool, const ModelledBuffer& output) {
  std::vector<std::byte> scratch(1 + generate_size());
  const Bytes prefix = pool.peek_bytes(output.buffer, scratch);
  RC_ASSERT(output.buffer.size_bytes == output.expected_bytes.size());
  RC_ASSERT(prefix.size() >= std::min(scratch.size(), output.expected_bytes.size()));
  RC_ASSERT(prefix.size() <= output.expected_bytes.size());
  RC_ASSERT(std::equal(prefix.begin(), prefix.end(), output.expected_bytes.begin()));
}

TEST(OutputPoolTest, BuffersKeepTheirOwnBytesInOrderAndLeakNoChunk) {
  expect_property([] {
    const auto chunk_count = generate_uniform<std::size_t>(2, 20);
    Arena arena(kGibibyte);
    OutputPool pool(arena, chunk_count);
    std::array<ModelledBuffer, 3> outputs;
    unsigned byte_count = 0;
    for (int step = 0; step < 100; ++step) {
      ModelledBuffer& output = outputs[generate_uniform<std::size_t>(0, outputs.size() - 1)];
      std::vector<std::byte>& expected_bytes = output.expected_bytes;
      const std::size_t size_bytes = generate_size();
      if (pool.has_room_for(size_bytes) && generate_uniform(0, 9) < 6) {
        std::generate_n(std::back_inserter(expected_bytes), size_bytes,
                        [&] { return static_cast<std::byte>(++byte_count % 251); });
        pool.append_bytes(output.buffer, Bytes(expected_bytes).last(size_bytes));
      } else {
        const std::size_t consumed_bytes = std::min(size_bytes, expected_bytes.size());
        pool.consume_bytes(output.buffer, consumed_bytes);
        expected_bytes.erase(expected_bytes.begin(), expected_bytes.begin() + std::ptrdiff_t(consumed_bytes));
      }
      for (const ModelledBuffer& other : outputs) check_prefix(pool, other);
    }
    for (ModelledBuffer& output : outputs) pool.consume_bytes(output.buffer, output.buffer.size_bytes);
    RC_ASSERT(pool.has_room_for((chunk_count - 1) * kChunkBytes - 1));
    RC_ASSERT_FALSE(pool.has_room_for((chunk_count - 1) * kChunkBytes));
  });
}

}  // namespace
}  // namespace flatlog
