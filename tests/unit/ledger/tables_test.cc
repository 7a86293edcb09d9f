#include <map>
#include <vector>

#include "base/arena.h"
#include "ledger/deadline_tree.h"
#include "ledger/hash_index.h"
#include "ledger/id_hasher.h"
#include "support/property.h"

namespace flatlog::ledger {
namespace {

TEST(HashIndexTest, AgreesWithAMapWhenMostHashesCollide) {
  expect_property([] {
    const auto capacity = generate_uniform<std::size_t>(1, 80);
    const auto hashes = *rc::gen::container<std::vector<std::uint64_t>>(3, rc::gen::arbitrary<std::uint64_t>());
    Arena arena(kMebibyte);
    HashIndex index(capacity, arena);
    std::map<std::uint32_t, HashIndex::Position> expected;
    for (const std::uint8_t choice : *rc::gen::arbitrary<std::vector<std::uint8_t>>()) {
      const std::uint32_t value = choice;
      const std::uint64_t hash = hashes[value % hashes.size()];
      const HashIndex::Position position = index.find_entry(hash, [&](std::uint32_t other) { return other == value; });
      RC_ASSERT(position == (expected.contains(value) ? expected[value] : HashIndex::kNotFound));
      if (expected.erase(value) != 0) {
        index.erase_entry(hash, position);
      } else if (expected.size() < capacity) {
        expected[value] = index.insert_entry(hash, value);
      }
    }
  });
}

TEST(IdHasherTest, PatternedIdsSpreadOverBuckets) {
  constexpr std::uint64_t kBucketBits = 12;
  const IdHasher hasher;
  for (unsigned shift = 0; shift <= 112; shift += 8) {
    std::vector<int> bucket_sizes(1 << kBucketBits);
    for (__uint128_t number = 0; number < 8 * bucket_sizes.size(); ++number) {
      const HoldId id{static_cast<std::uint64_t>(number << shift), static_cast<std::uint64_t>(number << shift >> 64)};
      ++bucket_sizes[hasher.compute_hash(id) >> (64 - kBucketBits)];
    }
    // With a uniform hash, a bucket of mean 8 exceeds 48 with probability below 1e-20.
    EXPECT_LE(std::ranges::max(bucket_sizes), 48) << "shift=" << shift;
  }
}

TEST(DeadlineTreeTest, FindsTheLowestSlotWithTheEarliestDeadline) {
  expect_property([] {
    const auto capacity = *rc::gen::element<std::size_t>(1, 2, 8, 9, 64, 65, 700);
    Arena arena(kMebibyte);
    TableSet tables(arena);
    DeadlineTree tree(capacity, tables);
    std::vector<Nanoseconds> expected(capacity, kNoDeadline);
    for (const auto& [slot, deadline] : *rc::gen::arbitrary<std::vector<std::pair<std::size_t, std::uint8_t>>>()) {
      const auto earliest_slot = static_cast<std::size_t>(std::ranges::min_element(expected) - expected.begin());
      RC_ASSERT(tree.find_earliest_slot() == earliest_slot);
      RC_ASSERT(tree.get_earliest_deadline() == expected[earliest_slot]);
      std::array<std::uint32_t, 4> found_slots{};
      std::vector<std::uint32_t> due_slots;
      for (std::uint32_t index = 0; index < capacity && due_slots.size() < found_slots.size(); ++index) {
        if (expected[index] <= deadline) due_slots.push_back(index);
      }
      RC_ASSERT(
          std::ranges::equal(std::span(found_slots).first(tree.find_slots_until(deadline, found_slots)), due_slots));
      const bool removes_earliest = deadline % 3 == 0;
      const std::size_t changed_slot = removes_earliest ? earliest_slot : slot % capacity;
      expected[changed_slot] = removes_earliest ? kNoDeadline : deadline;
      tree.set_deadline(changed_slot, expected[changed_slot]);
    }
  });
}

}  // namespace
}  // namespace flatlog::ledger
