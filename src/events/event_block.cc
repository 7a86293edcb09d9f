#include "events/event_block.h"

#include <limits>

#include "base/checksum.h"
#include "base/prefetch.h"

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
constexpr std::size_t kMinBufferBytes = 120 * kKibibyte;  // Below the size at which glibc maps new pages.
constexpr std::size_t kPrefetchDistanceBytes = kKibibyte;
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

std::size_t get_event_size_bytes(Bytes bytes) {
  if (bytes.size() < sizeof(EventHeader)) return sizeof(EventHeader);
  const std::uint32_t sizes = load_struct<EventHeader>(bytes).sizes;
  return sizeof(EventHeader) + (sizes % (1U << kKeySizeBits)) + (sizes >> kKeySizeBits);
}

std::optional<Event> take_event(Bytes& bytes) {
  const std::size_t size_bytes = get_event_size_bytes(bytes);
  if (size_bytes > bytes.size()) return std::nullopt;
  const auto header = load_struct<EventHeader>(bytes);
  const std::size_t key_size_bytes = header.sizes % (1U << kKeySizeBits);
  const Bytes content = std::exchange(bytes, bytes.subspan(size_bytes)).first(size_bytes).subspan(sizeof(header));
  return Event{header.offset, header.timestamp_ns, content.first(key_size_bytes), content.subspan(key_size_bytes)};
}

std::optional<Event> take_stored_event(Bytes& bytes) {
  const Bytes start = bytes;
  const std::optional<Event> event = take_event(bytes);
  if (event && compute_event_checksum(start.first(start.size() - bytes.size())) == load_struct<std::uint32_t>(start)) {
    return event;
  }
  return std::nullopt;
}

void store_event_checksums(MutableBytes events) {
  for (Bytes rest = events; take_event(rest); events = events.last(rest.size())) {
    store_struct(events, compute_event_checksum(events.first(events.size() - rest.size())));
  }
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

std::size_t EventBlock::get_memory_bytes() const {
  return sizeof(EventBlock) + (partitions.size() * (sizeof(Slice) + sizeof(partitions.front()))) +
         header.count_bytes() + unused_bytes;
}

bool EventBlock::try_prepend_block(const EventBlock& previous) {
  for (PartitionIndex partition = 0; partition < partitions.size(); ++partition) {
    const Bytes events = previous.get_events(partition);
    if (!events.empty() && events.data() + events.size() != partitions[partition].get()) return false;
  }
  header.previous = previous.header.previous;
  for (PartitionIndex partition = 0; partition < partitions.size(); ++partition) {
    const Slice& previous_slice = previous.header.slices[partition];
    if (previous_slice.size_bytes == 0) continue;
    Slice& slice = header.slices[partition];
    slice.start_offset = previous_slice.start_offset;
    slice.start_position = previous_slice.start_position;
    slice.size_bytes += previous_slice.size_bytes;
    partitions[partition] = previous.partitions[partition];
  }
  event_count += previous.event_count;
  unused_bytes += previous.unused_bytes;
  return true;
}

BlockBuilder::BlockBuilder(const BlockHeader& previous_header)
    : block_{previous_header.make_successor()}, capacities_(previous_header.slices.size()) {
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
  const std::size_t entry_size_bytes = entry_size_bytes_ + key.size() + value.size();
  if (ordinal_ == kMaxEventsPerEntry || key.size() > kMaxEventKeyBytes || entry_size_bytes > kMaxEventBytesPerEntry) {
    throw_error(
        "index {} publishes event_count={} with {} bytes and a key of {} bytes, but the limits are {}, {} and {}; "
        "change the publisher",
        entry.index, ordinal_ + 1, entry_size_bytes, key.size(), kMaxEventsPerEntry, kMaxEventBytesPerEntry,
        kMaxEventKeyBytes);
  }
  entry_size_bytes_ = entry_size_bytes;
  const EventHeader header{.sizes = static_cast<std::uint32_t>(value.size() << kKeySizeBits | key.size()),
                           .offset = (entry.index * kMaxEventsPerEntry) + ordinal_++,
                           .timestamp_ns = entry.timestamp_ns};
  const PartitionIndex partition = compute_partition(key, static_cast<PartitionIndex>(block_.partitions.size()));
  const MutableBytes event = extend_slice(partition, sizeof(header) + key.size() + value.size());
  store_struct(event, header);
  copy_bytes(event.subspan(sizeof(header)), key);
  copy_bytes(event.last(value.size()), value);
  block_.header.slices[partition].end_offset = header.offset + 1;
  size_bytes_ += event.size();
  ++block_.event_count;
}

MutableBytes BlockBuilder::extend_slice(PartitionIndex partition, std::size_t size_bytes) {
  std::shared_ptr<std::byte>& start = block_.partitions[partition];
  std::size_t& capacity_bytes = capacities_[partition];
  std::uint64_t& used_bytes = block_.header.slices[partition].size_bytes;
  if (used_bytes + size_bytes > capacity_bytes) {
    block_.unused_bytes += capacity_bytes;
    capacity_bytes = std::max(kMinBufferBytes, 2 * (used_bytes + size_bytes));
    const auto buffer = std::make_shared_for_overwrite<std::byte[]>(capacity_bytes);  // NOLINT(*-avoid-c-arrays)
    copy_bytes({buffer.get(), capacity_bytes}, block_.get_events(partition));
    start = {buffer, buffer.get()};
  }
  // The partitions are more streams than the processor prefetches.
  const std::size_t end = std::min(used_bytes + size_bytes + kPrefetchDistanceBytes, capacity_bytes);
  for (std::size_t offset = used_bytes + kPrefetchDistanceBytes; offset < end; offset += kCacheLineBytes) {
    prefetch_for_write(start.get() + offset);
  }
  return {start.get() + std::exchange(used_bytes, used_bytes + size_bytes), size_bytes};
}

EventBlock BlockBuilder::take_block() {
  EventBlock block = block_;
  block_.header = block.header.make_successor();
  for (PartitionIndex partition = 0; partition < capacities_.size(); ++partition) {
    const std::size_t size_bytes = block.header.slices[partition].size_bytes;
    std::shared_ptr<std::byte>& start = block_.partitions[partition];
    start = {start, start.get() + size_bytes};
    capacities_[partition] -= size_bytes;
  }
  block_.event_count = 0;
  block_.unused_bytes = 0;
  size_bytes_ = 0;
  return block;
}

}  // namespace flatlog::events
