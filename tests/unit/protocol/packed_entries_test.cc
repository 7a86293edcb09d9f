#include "protocol/packed_entries.h"

#include <gtest/gtest.h>

#include <functional>

#include "base/random.h"
#include "unit/protocol/test_entry.h"

namespace flatlog {
namespace {

using Frame = std::vector<std::byte>;

Frame create_request(std::size_t entry_count, const std::function<void(TestEntry&)>& edit_entry) {
  Frame frame(sizeof(AppendRequest));
  const EntryId first_previous_id{1'000'000, 3, 77};
  EntryId previous_id = first_previous_id;
  for (std::size_t count = 0; count < entry_count; ++count) {
    TestEntry entry(previous_id, 3, 61);
    edit_entry(entry);
    entry.update_checksums(previous_id);
    std::ranges::copy(entry.encode_bytes(), std::back_inserter(frame));
    previous_id = entry.get_view().get_id();
  }
  store_struct(frame,
               AppendRequest{{make_frame_header(PeerMessageType::kAppendRequest, frame.size())}, first_previous_id});
  return frame;
}

Frame pack_batch(const Frame& frames) {
  Frame packed(frames.size());
  packed.resize(pack_frames(frames, packed));
  return packed;
}

// Returns an empty frame if `packed` is refused.
Frame try_unpack(const Frame& packed) {
  Frame frame(get_unpacked_size(packed), std::byte{0xFF});
  return !frame.empty() && unpack_frame(packed, frame) ? frame : Frame();
}

TEST(PackedEntriesTest, EveryValueOfEveryFieldIsRestored) {
  Random random(1);
  const auto draw_value = [&] { return random() % 4 == 0 ? UINT64_MAX : random() >> (random() % 64); };
  for (int count = 0; count < 1000; ++count) {
    const Frame frame = create_request(2 + count % 5, [&](TestEntry& entry) {
      EntryHeader& header = entry.header;
      header.term = draw_value();
      header.timestamp_ns = static_cast<Nanoseconds>(draw_value());
      header.session_id = draw_value();
      header.sequence = draw_value();
      header.commit_distance = draw_value();
      header.mark_distance = draw_value();
      header.type = static_cast<EntryType>(draw_value());
      header.withheld_roles = draw_value();
      for (std::uint8_t& value : header.reserved) value = draw_value();
      entry.payload.resize(draw_value() % (kMaxCommandBytes + 1), std::byte{1});
    });
    ASSERT_EQ(try_unpack(pack_batch(frame)), frame);
  }
}

TEST(PackedEntriesTest, TypicalHeaderTakesAboutTwentyBytes) {
  Random random(1);
  Nanoseconds timestamp_ns = 1'800'000'000 * kSecond;
  const Frame frame = create_request(100, [&](TestEntry& entry) {
    entry.header.timestamp_ns = timestamp_ns += 3 * kMicrosecond;
    entry.header.session_id = (random() % 2000) * ((1U << 20U) + 1);
    entry.header.sequence = 50'000;
    entry.header.commit_distance = entry.header.index - 999'990;
  });
  EXPECT_LT(pack_batch(frame).size(), sizeof(AppendRequest) + 100 * (20 + 61));
}

TEST(PackedEntriesTest, FramesWithoutEntriesAreUnchanged) {
  Frame batch = create_request(0, nullptr);
  const PeerHeader timeout_now{make_frame_header(PeerMessageType::kTimeoutNow, sizeof(PeerHeader))};
  std::ranges::copy(view_bytes(timeout_now), std::back_inserter(batch));
  EXPECT_EQ(pack_batch(batch), batch);
}

// The receiver computes the chained checksums, so a corrupt header must not yield a valid entry.
TEST(PackedEntriesTest, FlippedBitYieldsNoOtherValidEntry) {
  const Frame frame = create_request(3, [](TestEntry& entry) { entry.header.session_id = entry.header.index; });
  const Frame packed = pack_batch(frame);
  for (std::size_t bit_index = 8 * sizeof(AppendRequest); bit_index < 8 * packed.size(); ++bit_index) {
    Frame corrupt = packed;
    corrupt[bit_index / 8] ^= std::byte{1} << (bit_index % 8);
    const Frame result = try_unpack(corrupt);
    if (result.empty()) continue;
    EntryId previous_id = load_previous_id(result);
    bool is_valid = true;
    Bytes entries = Bytes(result).subspan(sizeof(AppendRequest));
    while (const std::optional<Entry> entry = take_entry(entries))
      is_valid &= verify_entry(*entry, std::exchange(previous_id, entry->get_id()));
    EXPECT_FALSE(is_valid) << "bit_index=" << bit_index;
  }
}

}  // namespace
}  // namespace flatlog
