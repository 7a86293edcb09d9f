#include "base/arena.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include <fstream>
#include <vector>

#include "support/property.h"

namespace flatlog {
namespace {

std::size_t count_resident_pages(MutableBytes bytes) {
  std::vector<unsigned char> page_flags(bytes.size() / getpagesize());
  EXPECT_EQ(mincore(bytes.data(), bytes.size(), page_flags.data()), 0);
  return std::ranges::count_if(page_flags, [](unsigned char flags) { return (flags & 1) != 0; });
}

// Either would make a thread that touches the memory fault.
TEST(ArenaTest, CommittedMemoryIsExemptFromForkAndKhugepaged) {
  Arena arena(64 * kMebibyte);
  arena.request_huge_pages();
  const std::span<std::byte> bytes = arena.allocate_array<std::byte>(kMebibyte);
  arena.commit_memory();
  std::ifstream mappings("/proc/self/smaps");
  const std::string prefix = fmt::format("{:x}-", reinterpret_cast<std::uintptr_t>(bytes.data()));
  std::string line;
  while (std::getline(mappings, line) && !line.starts_with(prefix)) {
  }
  while (std::getline(mappings, line) && !line.starts_with("VmFlags:")) {
  }
  EXPECT_THAT(line, testing::AllOf(testing::HasSubstr(" dc "), testing::Not(testing::HasSubstr(" hg "))));
}

TEST(ArenaTest, AllocationsAreZeroedAlignedAndDisjoint) {
  expect_property([] {
    Arena arena(64 * kMebibyte);
    for (const auto& [size_bytes, alignment_bits] :
         *rc::gen::arbitrary<std::vector<std::pair<std::uint8_t, std::uint8_t>>>()) {
      const std::size_t alignment = std::size_t{1} << (alignment_bits % 13);
      const std::span<char> array = arena.allocate_array<char>(size_bytes, alignment);
      RC_ASSERT(reinterpret_cast<std::uintptr_t>(array.data()) % alignment == 0U);
      RC_ASSERT(std::ranges::count(array, 0) == std::ssize(array));
      std::ranges::fill(array, 1);
    }
  });
}

TEST(ArenaTest, MemoryBecomesResidentOnlyAtCommit) {
  Arena arena(64 * kMebibyte);
  const MutableBytes bytes = arena.allocate_array<std::byte>(4 * kMebibyte);
  EXPECT_EQ(count_resident_pages(bytes), 0);
  arena.commit_memory();
  EXPECT_EQ(count_resident_pages(bytes), bytes.size() / getpagesize());
}

TEST(ArenaTest, BudgetAttributesBytesToCategories) {
  Arena arena(kMebibyte);
  arena.set_category("ring");
  arena.allocate_array<std::uint64_t>(16);
  arena.set_category("queues");
  arena.allocate_array<std::byte>(10);
  EXPECT_THAT(arena.get_budget(), ::testing::ElementsAre(::testing::Pair("queues", 10), ::testing::Pair("ring", 128)));
  EXPECT_EQ(arena.get_used_bytes(), 138);
}

TEST(ArenaTest, AllocationAboveTheLimitNamesTheCategoryAndSizes) {
  Arena arena(2 * kMebibyte);
  arena.set_category("ring");
  EXPECT_THAT([&] { arena.allocate_array<std::byte>(3 * kMebibyte); },
              ::testing::ThrowsMessage<std::runtime_error>(::testing::HasSubstr("ring needs 3 MiB")));
  EXPECT_EQ(arena.get_used_bytes(), 0);
}

}  // namespace
}  // namespace flatlog
