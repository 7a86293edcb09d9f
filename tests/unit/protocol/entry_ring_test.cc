#include "protocol/entry_ring.h"

#include <thread>

#include "base/random.h"
#include "support/property.h"
#include "test_entry.h"

namespace flatlog {
namespace {

constexpr std::size_t kCapacityBytes = 32 * kKibibyte;

TestEntry append_command(EntryRing& ring, Term term, std::size_t payload_size_bytes) {
  TestEntry entry(ring.get_last_id(), term, payload_size_bytes);
  ring.append_entry(entry.header, entry.payload);
  return entry;
}

class EntryRingTest : public ::testing::Test {
 protected:
  Arena arena_{kMebibyte};
  EntryRing ring_{arena_, kCapacityBytes};
  std::vector<std::byte> output_ = std::vector<std::byte>(kCapacityBytes);
};

TEST_F(EntryRingTest, OnlyPublishedWholeEntriesAreCopied) {
  for (int count = 0; count < 3; ++count) append_command(ring_, 1, 64);
  EXPECT_EQ(ring_.copy_entries(1, 3, output_).size_bytes, 0);
  ring_.publish_entries();
  EXPECT_EQ(ring_.copy_entries(1, 9, output_).last_index, 3);
  EXPECT_EQ(ring_.copy_entries(1, 3, MutableBytes(output_).first(383)).size_bytes, 256);
  EXPECT_EQ(ring_.copy_entries(1, 3, MutableBytes(output_).first(127)).size_bytes, 0);
}

TEST_F(EntryRingTest, ReleasedEntriesAreEvictedOnlyWhenTheSpaceIsNeeded) {
  while (ring_.get_free_bytes() > 0) append_command(ring_, 1, 64);
  const EntryId first_id = ring_.get_entry_id(1);
  ring_.release_entries(1);
  EXPECT_EQ(ring_.get_first_index(), 1);

  append_command(ring_, 1, 64);
  ring_.publish_entries();
  EXPECT_EQ(ring_.get_first_index(), 2);
  EXPECT_EQ(ring_.get_entry_id(1), first_id);
  EXPECT_EQ(ring_.copy_entries(1, 2, output_).size_bytes, 0);
  EXPECT_EQ(ring_.copy_entries(2, ring_.get_last_index(), output_).size_bytes, kCapacityBytes);
}

TEST_F(EntryRingTest, EntriesAppendedTogetherAreIntactWhereTheRingWraps) {
  std::vector<std::byte> log;
  for (std::size_t count = 0; count < 500; ++count) {
    ring_.release_entries(ring_.get_last_index());
    const std::size_t start_size_bytes = log.size();
    EntryId last_id = ring_.get_last_id();
    for (std::size_t number = 0; number <= count % 5; ++number) {
      const TestEntry entry(last_id, 1, (count + number) * 97 % 700);
      std::ranges::copy(entry.encode_bytes(), std::back_inserter(log));
      last_id = entry.get_view().get_id();
    }
    ring_.append_entries(Bytes(log).subspan(start_size_bytes), [](const EntryHeader&, MutableBytes) {});
    ring_.publish_entries();
    ASSERT_EQ(ring_.get_last_id(), last_id);
    for (Index index = ring_.get_first_index(); index <= last_id.index; ++index) {
      ASSERT_TRUE(verify_entry(ring_.get_entry(index), ring_.get_entry_id(index - 1)));
    }
    const EntryRing::Copy copy = ring_.copy_entries(ring_.get_first_index(), last_id.index, output_);
    ASSERT_EQ(copy.last_index, last_id.index);
    ASSERT_TRUE(std::ranges::equal(Bytes(output_).first(copy.size_bytes), Bytes(log).last(copy.size_bytes)));
  }
}

TEST_F(EntryRingTest, TruncationUnpublishesEntriesAndStartsAGeneration) {
  const TestEntry kept = append_command(ring_, 1, 5);
  append_command(ring_, 1, 5);
  ring_.publish_entries();
  ring_.truncate_entries(1);
  EXPECT_EQ(ring_.get_last_id(), kept.get_view().get_id());
  EXPECT_EQ(ring_.get_published_index(), 1);
  EXPECT_EQ(ring_.get_generation(), 1);
}

TEST_F(EntryRingTest, ResetContinuesAfterTheBaseEntry) {
  append_command(ring_, 1, 5);
  constexpr EntryId kBaseId{.index = 1000, .term = 4, .checksum = 77};
  ring_.reset_entries(kBaseId);
  EXPECT_EQ(ring_.get_free_bytes(), kCapacityBytes);
  append_command(ring_, 4, 5);
  ring_.publish_entries();
  EXPECT_EQ(ring_.get_entry_id(1000), kBaseId);
  EXPECT_TRUE(verify_entry(ring_.get_entry(1001), kBaseId));
  EXPECT_EQ(ring_.copy_entries(1, 1001, output_).size_bytes, 0);
  EXPECT_EQ(ring_.copy_entries(1001, 1001, output_).last_index, 1001);
}

// Appends, releases and truncates at random, and keeps the whole log.
class RandomRingOwner {
 public:
  RandomRingOwner(EntryRing& ring, std::uint64_t seed) : ring_(ring), random_(seed) {}

  void run_step() {
    const auto choice = draw_uniform(random_, 0, 19);
    const auto size_bytes = draw_uniform<std::size_t>(random_, 0, choice < 3 ? kMaxCommandBytes : 300);
    if (choice == 19) {
      ring_.truncate_entries(draw_uniform(random_, released_index, ring_.get_last_index()));
      log.erase(log.begin() + static_cast<std::ptrdiff_t>(ring_.get_last_index()), log.end());
      ++term_;
    } else if (choice == 18 || ring_.get_free_bytes() < get_entry_size(size_bytes)) {
      released_index = draw_uniform(random_, released_index, ring_.get_last_index());
      ring_.release_entries(released_index);
    } else {
      log.push_back(append_command(ring_, term_, size_bytes));
      ring_.publish_entries();
    }
  }

  std::vector<TestEntry> log;  // Entry i is log[i - 1].
  Index released_index = 0;

 private:
  EntryRing& ring_;
  Random random_;
  Term term_ = 1;
};

TEST(EntryRingPropertyTest, HoldsASuffixOfTheLogThroughWrapsAndTruncations) {
  expect_property([] {
    Arena arena(kMebibyte);
    EntryRing ring(arena, kCapacityBytes);
    RandomRingOwner owner(ring, *rc::gen::arbitrary<std::uint64_t>());
    for (int count = generate_uniform(0, 2000); count > 0; --count) owner.run_step();
    RC_ASSERT(ring.get_first_index() <= owner.released_index + 1);
    RC_ASSERT(ring.get_last_index() == owner.log.size());

    std::vector<std::byte> expected;
    for (Index index = ring.get_first_index(); index <= ring.get_last_index(); ++index) {
      RC_ASSERT(verify_entry(ring.get_entry(index), ring.get_entry_id(index - 1)));
      std::ranges::copy(owner.log[index - 1].encode_bytes(), std::back_inserter(expected));
    }
    std::vector<std::byte> copied(kCapacityBytes);
    copied.resize(ring.copy_entries(ring.get_first_index(), ring.get_last_index(), copied).size_bytes);
    RC_ASSERT(std::ranges::equal(copied, expected));
  });
}

// Returns whether `bytes` is a checksum chain of exactly the entries [first_index, last_index].
bool is_intact_copy(Bytes bytes, Index first_index, Index last_index) {
  const std::optional<Entry> first = take_entry(bytes);
  if (!first || first->header.index != first_index) return false;
  if (first->header.payload_checksum != compute_payload_checksum(first->payload)) return false;
  EntryId previous = first->get_id();
  while (const std::optional<Entry> entry = take_entry(bytes)) {
    if (!verify_entry(*entry, previous)) return false;
    previous = entry->get_id();
  }
  return bytes.empty() && previous.index == last_index;
}

TEST_F(EntryRingTest, ConcurrentCopyIsIntactOrRefused) {
  const std::jthread owner_thread([&](const std::stop_token& stop_token) {
    RandomRingOwner owner(ring_, 1);
    while (!stop_token.stop_requested()) {
      owner.run_step();
      if (owner.log.size() > 100'000) return;
    }
  });
  for (int copy_count = 0; copy_count < 5'000;) {
    const Index first_index = ring_.get_first_index();
    const EntryRing::Copy copy = ring_.copy_entries(first_index, first_index + 100, output_);
    if (copy.size_bytes == 0) continue;
    ASSERT_TRUE(is_intact_copy(Bytes(output_).first(copy.size_bytes), first_index, copy.last_index));
    ++copy_count;
  }
}

}  // namespace
}  // namespace flatlog
