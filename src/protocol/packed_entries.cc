#include "protocol/packed_entries.h"

#include <bit>

namespace flatlog {
namespace {

// A packed header starts with one 4-bit size for each field, in this order, and continues with the fields' low bytes.
enum Field : std::uint8_t {
  kTimestamp,  // These three are XORed with those of the previous entry in the frame.
  kSessionId,
  kCommitDistance,
  kSequence,
  kPayloadSize,
  kMarkDistance,
  kTypeAndReserved,  // XORed with EntryType::kCommand.
  kTerm,             // XORed with that of the previous entry or id.
  kFieldCount,
};

using Fields = std::array<std::uint64_t, kFieldCount>;

// Comes first in a packed header.
struct PackedPrefix {
  std::uint32_t field_sizes = 0;
  std::uint32_t payload_checksum = 0;
};

constexpr int kSizeBits = 4;
constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
constexpr std::uint64_t kCommandType = static_cast<std::uint8_t>(EntryType::kCommand);
constexpr std::size_t kMaxPackedHeaderBytes = sizeof(PackedPrefix) + 4 * kWordBytes + 4 + 2 + 2 + 4;
// So that the word that is stored or loaded for a header's last field stays within the frame.
static_assert(kMaxPackedHeaderBytes + kWordBytes <= sizeof(EntryHeader) && kWordBytes <= sizeof(PackedTrailer));

std::uint32_t load_type_and_reserved(const EntryHeader& header) {
  return load_struct<std::uint32_t>(view_bytes(header).subspan(offsetof(EntryHeader, type)));
}

// Returns the end of the header. It may overwrite the kWordBytes after that.
std::byte* pack_header(const EntryHeader& header, const EntryHeader& previous, std::byte* output) {
  const Fields fields{static_cast<std::uint64_t>(header.timestamp_ns ^ previous.timestamp_ns),
                      header.session_id ^ previous.session_id,
                      header.commit_distance ^ previous.commit_distance,
                      header.sequence,
                      header.payload_size_bytes,
                      header.mark_distance,
                      load_type_and_reserved(header) ^ kCommandType,
                      header.term ^ previous.term};
  PackedPrefix prefix{.payload_checksum = header.payload_checksum};
  std::byte* end = output + sizeof(prefix);
#pragma GCC unroll 8
  for (std::size_t index = 0; index < kFieldCount; ++index) {
    const auto size_bytes = static_cast<std::uint32_t>(std::bit_width(fields[index]) + 7) / 8;
    prefix.field_sizes |= size_bytes << (kSizeBits * index);
    store_struct({end, kWordBytes}, fields[index]);
    end += size_bytes;
  }
  store_struct({output, sizeof(prefix)}, prefix);
  return end;
}

// Replaces `header` with its successor, which it removes from `input`. kWordBytes after `input` must be readable.
bool unpack_header(Bytes& input, EntryHeader& header) {
  if (input.size() < sizeof(PackedPrefix)) return false;
  const auto prefix = load_struct<PackedPrefix>(input);
  std::size_t offset = sizeof(prefix);
  Fields fields;
#pragma GCC unroll 8
  for (std::size_t index = 0; index < kFieldCount; ++index) {
    const std::size_t size_bytes = (prefix.field_sizes >> (kSizeBits * index)) & ((1U << kSizeBits) - 1);
    if (size_bytes > kWordBytes || offset + size_bytes > input.size()) return false;
    // Two shifts, because one by 64 bits is undefined.
    const std::uint64_t mask = ~(~std::uint64_t{0} << (4 * size_bytes) << (4 * size_bytes));
    fields[index] = load_struct<std::uint64_t>({input.data() + offset, kWordBytes}) & mask;
    offset += size_bytes;
  }
  input = input.subspan(offset);
  ++header.index;
  header.term ^= fields[kTerm];
  header.timestamp_ns ^= static_cast<Nanoseconds>(fields[kTimestamp]);
  header.session_id ^= fields[kSessionId];
  header.sequence = fields[kSequence];
  header.payload_checksum = prefix.payload_checksum;
  header.commit_distance ^= fields[kCommitDistance];
  header.mark_distance = fields[kMarkDistance];
  header.payload_size_bytes = fields[kPayloadSize];
  store_struct(view_mutable_bytes(header).subspan(offsetof(EntryHeader, type)),
               static_cast<std::uint32_t>(fields[kTypeAndReserved] ^ kCommandType));
  header.checksum = compute_entry_checksum(header, header.checksum);
  return true;
}

EntryHeader make_previous_header(Bytes frame) {
  const EntryId id = load_previous_id(frame);
  return {.checksum = id.checksum, .index = id.index, .term = id.term};
}

void copy_frame_prefix(Bytes frame, std::size_t prefix_bytes, MutableBytes output) {
  copy_bytes(output, frame.first(prefix_bytes));
  auto header = load_struct<FrameHeader>(frame);
  header.size_bytes = output.size();
  header.type ^= kPackedTypeFlag;
  store_struct(output, header);
}

// Returns the size of the packed frame, or 0 if it has no entries or would not be smaller.
[[gnu::flatten]] std::size_t pack_frame(Bytes frame, MutableBytes output) {
  const std::size_t offset = get_entries_offset(load_struct<FrameHeader>(frame).type);
  if (offset == 0 || offset == frame.size()) return 0;
  CHECK_LE(frame.size(), output.size());
  EntryHeader previous = make_previous_header(frame);
  std::byte* end = &output[offset];
  Bytes entries = frame.subspan(offset);
  while (const std::optional<Entry> entry = take_entry(entries)) {
    end = std::ranges::copy(entry->payload, pack_header(entry->header, previous, end)).out;
    previous = entry->header;
  }
  const std::size_t size_bytes = end - output.data() + sizeof(PackedTrailer);
  if (size_bytes >= frame.size()) return 0;
  store_struct({end, sizeof(PackedTrailer)}, PackedTrailer{previous.checksum, frame.size()});
  copy_frame_prefix(frame, offset, output.first(size_bytes));
  return size_bytes;
}

}  // namespace

std::size_t pack_frames(Bytes frames, MutableBytes output) {
  std::size_t size_bytes = 0;
  while (!frames.empty()) {
    const Bytes frame = frames.first(load_struct<FrameHeader>(frames).size_bytes);
    frames = frames.subspan(frame.size());
    const std::size_t packed_bytes = pack_frame(frame, output.subspan(size_bytes));
    if (packed_bytes == 0) copy_bytes(output.subspan(size_bytes), frame);
    size_bytes += packed_bytes == 0 ? frame.size() : packed_bytes;
  }
  return size_bytes;
}

std::size_t get_unpacked_size(Bytes frame) {
  const std::size_t offset = get_entries_offset(load_struct<FrameHeader>(frame).type);
  if (offset == 0 || frame.size() < offset + sizeof(PackedTrailer)) return 0;
  const std::size_t size_bytes = load_struct<PackedTrailer>(frame.last(sizeof(PackedTrailer))).unpacked_size_bytes;
  return size_bytes > frame.size() && size_bytes <= kMaxPeerFrameBytes ? size_bytes : 0;
}

[[gnu::flatten]] bool unpack_frame(Bytes frame, MutableBytes output) {
  const std::size_t offset = get_entries_offset(load_struct<FrameHeader>(frame).type);
  copy_frame_prefix(frame, offset, output);
  output = output.subspan(offset);
  EntryHeader header = make_previous_header(frame);
  for (Bytes input = frame.subspan(offset, frame.size() - offset - sizeof(PackedTrailer)); !input.empty();) {
    if (!unpack_header(input, header)) return false;
    const std::size_t size_bytes = get_entry_size(header.payload_size_bytes);
    if (header.payload_size_bytes > input.size() || size_bytes > output.size()) return false;
    store_struct(output.subspan(size_bytes - kWordBytes), std::uint64_t{0});
    store_struct(output, encode_header(header));
    copy_bytes(output.subspan(sizeof(header)), input.first(header.payload_size_bytes));
    input = input.subspan(header.payload_size_bytes);
    output = output.subspan(size_bytes);
  }
  return output.empty() &&
         header.checksum == load_struct<PackedTrailer>(frame.last(sizeof(PackedTrailer))).last_checksum;
}

}  // namespace flatlog
