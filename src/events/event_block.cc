#include "events/event_block.h"

#include <limits>

#include "base/checksum.h"

namespace flatlog::events {
namespace {

// Followed by the key and the value.
struct EventHeader {
  std::uint32_t checksum = 0;  // Of the rest of the event.
  std::uint32_t sizes = 0;     // value size << kKeySizeBits | key size
  Offset offset = 0;
  Nanoseconds timestamp_ns = 0;
};

constexpr unsigned kKeySizeBits = 11;
static_assert(kMaxEventKeyBytes < 1U << kKeySizeBits && kMaxEventBytesPerEntry < 1U << (32 - kKeySizeBits));
constexpr Index kMaxEventIndex = (std::numeric_limits<std::int64_t>::max() / kMaxEventsPerEntry) - 1;

std::uint32_t compute_event_checksum(Bytes event) {
  return static_cast<std::uint32_t>(compute_checksum(event.subspan(sizeof(EventHeader::checksum))));
}

}  // namespace

// MurmurHash2 with Kafka's seed.
PartitionIndex compute_partition(Bytes key, PartitionIndex partition_count) {
  constexpr std::uint32_t kMultiplier = 0x5BD1E995;
  std::uint32_t hash = 0x9747B28C ^ static_cast<std::uint32_t>(key.size());
  for (; key.size() >= sizeof(hash); key = key.subspan(sizeof(hash))) {
    const std::uint32_t word = load_struct<std::uint32_t>(key) * kMultiplier;
    hash = (hash * kMultiplier) ^ ((word ^ (word >> 24)) * kMultiplier);
  }
  if (!key.empty()) hash = (hash ^ load_extended_struct<std::uint32_t>(key)) * kMultiplier;
  hash = (hash ^ (hash >> 13)) * kMultiplier;
  return ((hash ^ (hash >> 15)) & 0x7FFF'FFFF) % partition_count;
}

std::optional<Event> take_event(Bytes& bytes) {
  if (bytes.size() < sizeof(EventHeader)) return std::nullopt;
  const auto header = load_struct<EventHeader>(bytes);
  const std::size_t key_size_bytes = header.sizes % (1U << kKeySizeBits);
  const std::size_t size_bytes = sizeof(header) + key_size_bytes + (header.sizes >> kKeySizeBits);
  if (size_bytes > bytes.size() || compute_event_checksum(bytes.first(size_bytes)) != header.checksum) {
    return std::nullopt;
  }
  const Bytes content = std::exchange(bytes, bytes.subspan(size_bytes)).first(size_bytes).subspan(sizeof(header));
  return Event{header.offset, header.timestamp_ns, content.first(key_size_bytes), content.subspan(key_size_bytes)};
}

BlockHeader BlockHeader::make_successor() const {
  BlockHeader successor{last, last, slices};
  for (Slice& slice : successor.slices) {
    slice = {slice.end_offset, slice.end_offset, slice.start_position + slice.size_bytes};
  }
  return successor;
}

std::uint64_t BlockHeader::count_bytes(PartitionIndex partition) const {
  std::uint64_t size_bytes = 0;
  for (const Slice& slice : std::span(slices).first(std::min<std::size_t>(partition, slices.size()))) {
    size_bytes += slice.size_bytes;
  }
  return size_bytes;
}

BlockHeader make_origin_header(const EntryPosition& position, PartitionIndex partition_count) {
  const Offset offset = get_offset_after(position.index);
  return {position, position, std::vector<Slice>(partition_count, {offset, offset})};
}

BlockBuilder::BlockBuilder(const BlockHeader& previous_header) : block_{previous_header.make_successor()} {
  block_.partitions.resize(previous_header.slices.size());
}

void BlockBuilder::start_entry(const EntryPosition& position) {
  CHECK_EQ(position.index, block_.header.last.index + 1);
  if (position.index > kMaxEventIndex) {
    throw_error("index {} is above {}, the highest whose events have an offset", position.index, kMaxEventIndex);
  }
  block_.header.last = position;
  ordinal_ = 0;
  entry_size_bytes_ = 0;
}

void BlockBuilder::publish_event(Bytes key, Bytes value) {
  const EntryPosition& entry = block_.header.last;
  entry_size_bytes_ += key.size() + value.size();
  if (ordinal_ == kMaxEventsPerEntry || key.size() > kMaxEventKeyBytes || entry_size_bytes_ > kMaxEventBytesPerEntry) {
    throw_error(
        "index {} publishes event_count={} with {} bytes and a key of {} bytes, but the limits are {}, {} and {}; "
        "change "
        "the publisher",
        entry.index, ordinal_ + 1, entry_size_bytes_, key.size(), kMaxEventsPerEntry, kMaxEventBytesPerEntry,
        kMaxEventKeyBytes);
  }
  const EventHeader header{.sizes = static_cast<std::uint32_t>(value.size() << kKeySizeBits | key.size()),
                           .offset = (entry.index * kMaxEventsPerEntry) + ordinal_++,
                           .timestamp_ns = entry.timestamp_ns};
  const PartitionIndex partition = compute_partition(key, static_cast<PartitionIndex>(block_.partitions.size()));
  std::vector<std::byte>& bytes = block_.partitions[partition];
  const std::size_t start = bytes.size();
  for (const Bytes part : {view_bytes(header), key, value}) bytes.insert(bytes.end(), part.begin(), part.end());
  const MutableBytes event = std::span(bytes).subspan(start);
  store_struct(event, compute_event_checksum(event));

  Slice& slice = block_.header.slices[partition];
  slice.end_offset = header.offset + 1;
  slice.size_bytes = bytes.size();
  size_bytes_ += event.size();
  ++block_.event_count;
}

// The stored block is a copy without spare capacity, and the builder keeps its buffers in the cache.
EventBlock BlockBuilder::take_block() {
  EventBlock block = block_;
  block_.header = block.header.make_successor();
  for (std::vector<std::byte>& bytes : block_.partitions) bytes.clear();
  block_.event_count = 0;
  size_bytes_ = 0;
  return block;
}

}  // namespace flatlog::events
