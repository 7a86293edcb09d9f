#include "protocol/entry.h"

#include <numeric>

#include "protocol/membership.h"
#include "support/property.h"
#include "test_entry.h"

namespace flatlog {
namespace {

constexpr EntryId kPrevious{.index = 9, .term = 3, .checksum = 0x1234};

// Returns whether a command verifies after `change`, with checksums that match the change.
template <typename Function>
bool verify_changed_entry(Function change) {
  TestEntry entry(kPrevious, 3, 0);
  change(entry);
  entry.update_checksums(kPrevious);
  return verify_entry(entry.get_view(), kPrevious);
}

TEST(EntryTest, WholeEntryIsTakenAndATruncatedOneIsLeft) {
  expect_property([] {
    const TestEntry original(kPrevious, 3, generate_uniform<std::size_t>(0, kMaxCommandBytes));
    const std::vector<std::byte> encoded = original.encode_bytes();
    const auto prefix_size = generate_uniform<std::size_t>(0, encoded.size() - 1);
    Bytes prefix = Bytes(encoded).first(prefix_size);
    RC_ASSERT(!take_entry(prefix).has_value());
    RC_ASSERT(prefix.size() == prefix_size);

    Bytes whole = encoded;
    const Entry entry = take_entry(whole).value();
    RC_ASSERT(whole.empty());
    RC_ASSERT(std::ranges::equal(entry.payload, original.payload));
    RC_ASSERT(verify_entry(entry, kPrevious));
  });
}

TEST(EntryTest, EncodedHeaderHasTheBytesOfTheStruct) {
  std::array<std::uint8_t, sizeof(EntryHeader)> bytes{};
  std::iota(bytes.begin(), bytes.end(), std::uint8_t{150});
  EXPECT_TRUE(std::ranges::equal(view_bytes(encode_header(std::bit_cast<EntryHeader>(bytes))), view_bytes(bytes)));
}

TEST(EntryTest, OversizedPayloadIsNotTaken) {
  const std::vector<std::byte> encoded = TestEntry(kPrevious, 3, kMaxCommandBytes + 1).encode_bytes();
  Bytes bytes = encoded;
  EXPECT_FALSE(take_entry(bytes));
}

TEST(EntryTest, EveryBitFlipIsDetected) {
  const std::vector<std::byte> original = TestEntry(kPrevious, 3, 24).encode_bytes();
  for (std::size_t bit = 0; bit < original.size() * 8; ++bit) {
    std::vector<std::byte> corrupt = original;
    corrupt[bit / 8] ^= std::byte{1} << (bit % 8);
    Bytes bytes = corrupt;
    const std::optional<Entry> entry = take_entry(bytes);
    EXPECT_FALSE(entry && verify_entry(*entry, kPrevious)) << "bit=" << bit;
  }
}

TEST(EntryTest, VerifiedCommandsEndBeforeAnyFlippedBit) {
  const TestEntry first(kPrevious, 3, 24);
  std::vector<std::byte> original = first.encode_bytes();
  const std::size_t first_size_bytes = original.size();
  std::ranges::copy(TestEntry(first.get_view().get_id(), 3, 21).encode_bytes(), std::back_inserter(original));
  EXPECT_EQ(find_verified_commands(original, kPrevious).size(), original.size());
  EXPECT_EQ(find_verified_commands(Bytes(original).first(original.size() - 1), kPrevious).size(), first_size_bytes);
  for (std::size_t bit = 0; bit < original.size() * 8; ++bit) {
    std::vector<std::byte> corrupt = original;
    corrupt[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_EQ(find_verified_commands(corrupt, kPrevious).size(), bit / 8 < first_size_bytes ? 0 : first_size_bytes)
        << "bit=" << bit;
  }
}

TEST(EntryTest, VerifiedCommandsEndBeforeAnotherTermOrType) {
  EXPECT_TRUE(find_verified_commands(TestEntry(kPrevious, 4, 8).encode_bytes(), kPrevious).empty());
  TestEntry no_op(kPrevious, 3, 0);
  no_op.header.type = EntryType::kNoOp;
  no_op.update_checksums(kPrevious);
  ASSERT_TRUE(verify_entry(no_op.get_view(), kPrevious));
  EXPECT_TRUE(find_verified_commands(no_op.encode_bytes(), kPrevious).empty());
}

TEST(EntryTest, EntryOfAnotherHistoryIsRejected) {
  EXPECT_FALSE(verify_entry(TestEntry(kPrevious, 3, 8).get_view(), {.index = 9, .term = 3, .checksum = 0x1235}));
}

TEST(EntryTest, ImpossibleHeaderIsRejectedDespiteValidChecksums) {
  EXPECT_TRUE(verify_changed_entry([](TestEntry& entry) { entry.header.commit_distance = 10; }));
  EXPECT_FALSE(verify_changed_entry([](TestEntry& entry) { entry.header.commit_distance = 11; }));
  EXPECT_FALSE(verify_changed_entry([](TestEntry& entry) { entry.header.commit_distance = 0; }));
  EXPECT_FALSE(verify_changed_entry([](TestEntry& entry) { entry.header.index = 11; }));
  EXPECT_FALSE(verify_changed_entry([](TestEntry& entry) { entry.header.term = 2; }));
  EXPECT_FALSE(verify_changed_entry([](TestEntry& entry) { entry.header.mark_distance = 1; }));
  EXPECT_FALSE(verify_changed_entry([](TestEntry& entry) { entry.header.type = EntryType{}; }));
}

TEST(EntryTest, PayloadSizeMustMatchTheType) {
  const auto verify_size = [](EntryType type, std::size_t size_bytes) {
    return verify_changed_entry([&](TestEntry& entry) {
      entry.header.type = type;
      entry.payload.resize(size_bytes);
    });
  };
  for (const auto& [type, size_bytes] : {std::pair{EntryType::kNoOp, std::size_t{0}},
                                         {EntryType::kCloseSession, 0},
                                         {EntryType::kMembership, sizeof(Membership)},
                                         {EntryType::kSettings, sizeof(ClusterSettings)},
                                         {EntryType::kRegisterSession, sizeof(SessionRegistration)},
                                         {EntryType::kCheckpoint, sizeof(CheckpointRequest)}}) {
    EXPECT_TRUE(verify_size(type, size_bytes)) << "type=" << static_cast<int>(type);
    EXPECT_FALSE(verify_size(type, size_bytes + 1)) << "type=" << static_cast<int>(type);
  }
}

}  // namespace
}  // namespace flatlog
