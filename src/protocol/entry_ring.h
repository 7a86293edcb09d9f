#pragma once

#include <atomic>
#include <cstdint>
#include <new>
#include <span>

#include "base/arena.h"
#include "base/optimistic_read.h"
#include "base/prefetch.h"
#include "protocol/entry.h"

namespace flatlog {

// The most recent log entries, in wire format. One thread owns the ring. Other threads copy entries
// and then validate that they were not overwritten, so they hold no space and never delay the owner.
class EntryRing {
 public:
  struct Copy {
    std::size_t size_bytes = 0;  // 0 if the entries are absent, or were evicted or truncated during the copy.
    Index last_index = 0;
  };

  static constexpr std::size_t kMaxAppendedBytes = kMaxEntryBytes;

  // `capacity_bytes` is a power of two of at least 4 * kMaxEntryBytes.
  EntryRing(Arena& arena, std::size_t capacity_bytes);

  // ---- Any thread ----

  [[nodiscard]] std::size_t get_capacity_bytes() const { return capacity_bytes_; }
  [[nodiscard]] Index get_first_index() const { return first_index_.load(std::memory_order_acquire); }
  [[nodiscard]] Index get_published_index() const { return published_index_.load(std::memory_order_acquire); }
  // Increases at each truncation and reset.
  [[nodiscard]] std::uint64_t get_generation() const { return generation_.load(std::memory_order_acquire); }

  // Copies as many whole, published entries of [first_index, last_index] as fit in `output`.
  [[nodiscard]] Copy copy_entries(Index first_index, Index last_index, MutableBytes output) const;

  // Loads the header and the start of the payload of `entry_count` entries into the cache. They need not exist.
  void preload_entries(Index first_index, std::size_t entry_count) const;

  // ---- Owner. While a committed entry is not released, any thread may read it with the methods for one entry. ----

  [[nodiscard]] const EntryId& get_last_id() const { return last_id_; }
  [[nodiscard]] Index get_last_index() const { return last_id_.index; }

  // Precondition: get_first_index() - 1 <= index <= get_last_index().
  [[nodiscard]] EntryId get_entry_id(Index index) const;

  // Precondition: get_first_index() <= index <= get_last_index().
  [[nodiscard]] Entry get_entry(Index index) const { return {get_header(index), get_payload(get_header(index))}; }
  // The same without a copy.
  [[nodiscard]] const EntryHeader& get_header(Index index) const {
    return *std::launder(reinterpret_cast<const EntryHeader*>(&buffer_[get_offset(get_position(index))]));
  }
  // As get_header, and loads the start of the payload into the cache. The processor would drop most prefetch
  // instructions of a dense loop.
  [[nodiscard]] const EntryHeader& preload_header(Index index) const {
    const EntryHeader& header = get_header(index);
    const auto* payload = reinterpret_cast<const std::byte*>(&header + 1);
    load_optimistically<std::uint8_t>(payload);
    load_optimistically<std::uint8_t>(payload + kPrefetchedPayloadBytes - 1);
    return header;
  }
  // Precondition: `header` is from get_header.
  static Bytes get_payload(const EntryHeader& header) {
    return {reinterpret_cast<const std::byte*>(&header + 1), header.payload_size_bytes};
  }

  // As preload_entries for the entry at `index`, if there is one, without waiting for it.
  void prefetch_entry(Index index) const {
    if (index <= last_id_.index) prefetch_existing_entry(index);
  }
  void prefetch_existing_entry(Index index) const {
    const std::byte* start = &buffer_[get_offset(get_position(index))];
    prefetch_for_read(start);
    prefetch_for_read(start + sizeof(EntryHeader));
    prefetch_for_read(start + sizeof(EntryHeader) + kPrefetchedPayloadBytes - 1);
    prefetch_for_read(&get_position_slot(index + kPositionPrefetchDistance));
  }

  // Returns the size of all entries above `index`. Precondition: as for get_entry_id.
  [[nodiscard]] std::size_t get_bytes_after(Index index) const { return end_position_ - get_position(index + 1); }

  // Returns the highest index up to `last_index` whose entries from `first_index` fit in `size_bytes`,
  // which is first_index - 1 if none does.
  [[nodiscard]] Index find_last_fitting(Index first_index, Index last_index, std::size_t size_bytes) const;

  // Allows the entries up to `index` to be overwritten.
  void release_entries(Index index) { released_index_ = index; }
  [[nodiscard]] std::size_t get_free_bytes() const { return capacity_bytes_ - get_bytes_after(released_index_); }

  // Precondition: `header` is complete and follows the last entry, and get_free_bytes() suffices.
  void append_entry(const EntryHeader& header, Bytes payload);

  // The same for whole entries in wire format, with one copy. `edit_header` gets the header of each, and the bytes of
  // its copy. Precondition: the entries take at most kMaxAppendedBytes.
  template <typename Function>
  void append_entries(Bytes entries, Function edit_header);

  // Makes the appended entries visible to other threads.
  void publish_entries() {
    if (published_id_.index == last_id_.index) return;
    published_id_ = last_id_;
    published_index_.store(last_id_.index, std::memory_order_release);
  }

  // Removes the entries above `last_index`, none of which is released.
  void truncate_entries(Index last_index);

  // Removes all entries. The next one follows `base_id`.
  void reset_entries(const EntryId& base_id);

 private:
  static constexpr Index kPositionPrefetchDistance = 32;
  static constexpr std::size_t kPrefetchedPayloadBytes = 40;

  [[nodiscard]] std::size_t get_offset(std::uint64_t position) const { return position & (capacity_bytes_ - 1); }
  [[nodiscard]] std::atomic<std::uint64_t>& get_position_slot(Index index) const {
    return positions_[index & (positions_.size() - 1)];
  }
  [[nodiscard]] std::uint64_t get_position(Index index) const {
    return get_position_slot(index).load(std::memory_order_relaxed);
  }
  void evict_entries(std::size_t needed_bytes);
  void start_generation();

  std::size_t capacity_bytes_;
  // An entry that crosses the end continues past it and is repeated at the start, so that each entry
  // is contiguous and a range of entries is at most two spans.
  MutableBytes buffer_;
  std::span<std::atomic<std::uint64_t>> positions_;  // Start of each entry, and of the next one to append.

  alignas(kCacheLineBytes) std::atomic<Index> first_index_ = 1;
  std::atomic<std::uint64_t> generation_ = 0;
  alignas(kCacheLineBytes) std::atomic<Index> published_index_ = 0;

  alignas(kCacheLineBytes) EntryId base_id_;  // The entry before first_index_.
  EntryId last_id_;
  EntryId published_id_;  // A copy, because the cache lines that other threads read move to their cores.
  Index released_index_ = 0;
  std::uint64_t first_position_ = 0;
  std::uint64_t end_position_ = 0;
  SequentialPrefetcher<PrefetchIntent::kWrite> prefetcher_;
};

inline EntryId EntryRing::get_entry_id(Index index) const {
  CHECK(index >= base_id_.index && index <= last_id_.index);
  if (index == last_id_.index) return last_id_;
  if (index == published_id_.index) return published_id_;
  if (index == base_id_.index) return base_id_;
  return get_entry(index).get_id();
}

inline void EntryRing::append_entry(const EntryHeader& header, Bytes payload) {
  CHECK(header.index == last_id_.index + 1 && header.payload_size_bytes == payload.size());
  const std::size_t size_bytes = get_entry_size(payload.size());
  if (end_position_ + size_bytes - first_position_ > capacity_bytes_) evict_entries(size_bytes);

  const std::size_t offset = get_offset(end_position_);
  const MutableBytes slot = buffer_.subspan(offset, size_bytes);
  store_struct(slot.last(8), std::uint64_t{0});
  store_header(slot, header);
  copy_bytes(slot.subspan(sizeof(EntryHeader)), payload);
  if (offset + size_bytes > capacity_bytes_) copy_bytes(buffer_, slot.subspan(capacity_bytes_ - offset));

  end_position_ += size_bytes;
  last_id_ = {header.index, header.term, header.checksum};
  get_position_slot(header.index + 1).store(end_position_, std::memory_order_relaxed);
  prefetcher_.prefetch_range(buffer_.first(capacity_bytes_), end_position_, end_position_ + capacity_bytes_);
  __builtin_prefetch(&get_position_slot(header.index + kPositionPrefetchDistance), 1);
}

template <typename Function>
void EntryRing::append_entries(Bytes entries, Function edit_header) {
  CHECK_LE(entries.size(), kMaxAppendedBytes);
  if (end_position_ + entries.size() - first_position_ > capacity_bytes_) evict_entries(entries.size());
  const std::size_t offset = get_offset(end_position_);
  const MutableBytes output = buffer_.subspan(offset, entries.size());
  copy_bytes(output, entries);

  Index index = last_id_.index;
  const std::uint64_t start_position = end_position_;
  const std::span<std::atomic<std::uint64_t>> positions = positions_;  // The stores would force reloads of a member.
  for (std::size_t size_bytes = 0; size_bytes < entries.size();) {
    const auto header = load_struct<EntryHeader>(entries.subspan(size_bytes));
    edit_header(header, output.subspan(size_bytes, sizeof(header)));
    size_bytes += get_entry_size(header.payload_size_bytes);
    positions[(++index + 1) & (positions.size() - 1)].store(start_position + size_bytes, std::memory_order_relaxed);
  }
  if (offset + output.size() > capacity_bytes_) copy_bytes(buffer_, output.subspan(capacity_bytes_ - offset));

  end_position_ += entries.size();
  const EntryHeader& last = get_header(index);
  last_id_ = {last.index, last.term, last.checksum};
  CHECK(last.index == index && get_position(index + 1) == end_position_);
  prefetcher_.prefetch_range(buffer_.first(capacity_bytes_), end_position_, end_position_ + capacity_bytes_);
  prefetch_for_write(&get_position_slot(index + kPositionPrefetchDistance));
}

}  // namespace flatlog
