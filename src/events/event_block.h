// The events of a range of log entries, grouped by partition. See docs/internals/event-storage.md.
#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "flatlog/events.h"

namespace flatlog::events {

using Offset = std::uint64_t;
using PartitionIndex = std::uint32_t;

inline constexpr PartitionIndex kMaxPartitionCount = 256;

// Returns the lowest offset that an event after the entry at `index` can have. The log's start is offset 0.
constexpr Offset get_offset_after(Index index) { return index == 0 ? 0 : (index + 1) * kMaxEventsPerEntry; }

inline Bytes view_text(std::string_view text) { return std::as_bytes(std::span(text)); }
inline std::string_view view_as_text(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// The function of Kafka's default partitioner, so that other topics can be partitioned alike.
PartitionIndex compute_partition(Bytes key, PartitionIndex partition_count);

// A stored event or block fails verification.
class CorruptEvents : public Error {
 public:
  using Error::Error;
};

// Returns the size of the first event of `bytes`, or of an event's header if they are shorter. It is not verified.
std::size_t get_event_size_bytes(Bytes bytes);
// Removes the first event from `bytes`, which are from a file. Returns nullopt if it is incomplete or has a wrong
// checksum.
std::optional<Event> take_stored_event(Bytes& bytes);
// The same for the events of an EventBlock, which have no checksums yet.
std::optional<Event> take_event(Bytes& bytes);
// Adds the checksums to a copy of an EventBlock's events.
void store_event_checksums(MutableBytes events);

struct EntryPosition {
  Index index = 0;
  std::uint64_t checksum = 0;
  Nanoseconds timestamp_ns = 0;

  bool operator==(const EntryPosition&) const = default;
};

// One partition's part of a block.
struct Slice {
  Offset start_offset = 0;           // The end_offset of the previous block.
  Offset end_offset = 0;             // After the partition's last event in this or an earlier block.
  std::uint64_t start_position = 0;  // The partition's bytes in all earlier blocks.
  std::uint64_t size_bytes = 0;
};

struct BlockHeader {
  EntryPosition previous;  // The entry before the range.
  EntryPosition last;
  std::vector<Slice> slices;

  // Returns the header of a block without entries that follows this one.
  [[nodiscard]] BlockHeader make_successor() const;
  // Returns the size of the slices before `partition`, by default of all.
  [[nodiscard]] std::uint64_t count_bytes(PartitionIndex partition = kMaxPartitionCount) const;
};

// Returns the header of a block without entries at which a stream starts.
BlockHeader make_origin_header(const EntryPosition& position, PartitionIndex partition_count);

struct EventBlock {
  [[nodiscard]] Bytes get_events(PartitionIndex partition) const {
    return {partitions[partition].get(), header.slices[partition].size_bytes};
  }
  // Returns the memory that the block keeps allocated.
  [[nodiscard]] std::size_t get_memory_bytes() const;
  // Extends the block by its predecessor. Returns false, and changes nothing, unless their events are adjacent in
  // memory.
  [[nodiscard]] bool try_prepend_block(const EventBlock& previous);

  BlockHeader header;
  // Each points into a buffer that it shares with the partition's adjacent blocks.
  std::vector<std::shared_ptr<std::byte>> partitions;
  std::size_t event_count = 0;
  std::size_t unused_bytes = 0;  // At the ends of the buffers that its slices outgrew.
};

// Collects the events of consecutive entries.
class BlockBuilder final : public EventOutput {
 public:
  explicit BlockBuilder(const BlockHeader& previous_header);

  // Starts the next entry. Throws Error if its offsets would exceed 63 bits.
  void start_entry(const EntryPosition& position);
  void publish_event(Bytes key, Bytes value) override;

  [[nodiscard]] bool has_entries() const { return block_.header.last != block_.header.previous; }
  [[nodiscard]] std::size_t get_size_bytes() const { return size_bytes_; }
  // Returns the block, and starts its successor.
  EventBlock take_block();

 private:
  // Returns space after the partition's events.
  MutableBytes extend_slice(PartitionIndex partition, std::size_t size_bytes);

  EventBlock block_;
  std::vector<std::size_t> capacities_;  // By partition: the bytes from the slice's start to its buffer's end.
  std::size_t size_bytes_ = 0;
  std::uint64_t ordinal_ = 0;
  std::size_t entry_size_bytes_ = 0;
};

}  // namespace flatlog::events
