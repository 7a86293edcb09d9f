#include "protocol/entry_ring.h"

#include <algorithm>
#include <bit>

namespace flatlog {
namespace {

// Entries are evicted in steps of this fraction of the ring, so that most appends skip the search.
constexpr std::size_t kEvictionStepCount = 256;

}  // namespace

EntryRing::EntryRing(Arena& arena, std::size_t capacity_bytes)
    : capacity_bytes_(capacity_bytes),
      buffer_(arena.allocate_array<std::byte>(capacity_bytes + kMaxEntryBytes)),
      positions_(arena.allocate_array<std::atomic<std::uint64_t>>(2 * capacity_bytes / sizeof(EntryHeader))) {
  CHECK(std::has_single_bit(capacity_bytes) && capacity_bytes >= 4 * kMaxEntryBytes);
}

EntryRing::Copy EntryRing::copy_entries(Index first_index, Index last_index, MutableBytes output) const {
  const std::uint64_t generation = get_generation();
  last_index = std::min(last_index, get_published_index());
  if (first_index < get_first_index() || first_index > last_index) return {};
  last_index = find_last_fitting(first_index, last_index, output.size());
  const std::uint64_t position = get_position(first_index);
  const std::size_t size_bytes = get_position(last_index + 1) - position;
  if (size_bytes == 0 || size_bytes > std::min(output.size(), capacity_bytes_)) return {};

  const std::size_t offset = get_offset(position);
  const std::size_t first_span_bytes = std::min(size_bytes, capacity_bytes_ - offset);
  copy_optimistically(output.data(), buffer_.data() + offset, first_span_bytes);
  copy_optimistically(output.data() + first_span_bytes, buffer_.data(), size_bytes - first_span_bytes);

  std::atomic_thread_fence(std::memory_order_acquire);
  if (first_index < get_first_index() || generation != get_generation()) return {};
  return {size_bytes, last_index};
}

void EntryRing::preload_entries(Index first_index, std::size_t entry_count) const {
  for (Index index = first_index; index < first_index + entry_count; ++index) {
    load_optimistically<std::uint8_t>(&preload_header(index));
  }
}

Index EntryRing::find_last_fitting(Index first_index, Index last_index, std::size_t size_bytes) const {
  if ((last_index + 1 - first_index) * kMaxEntryBytes <= size_bytes) return last_index;
  const std::uint64_t start_position = get_position(first_index);
  const auto fits = [&](Index index) { return get_position(index + 1) - start_position <= size_bytes; };
  if (fits(last_index)) return last_index;
  Index low = first_index - 1;
  Index high = last_index;
  while (high - low > 1) {
    const Index middle = low + (high - low) / 2;
    (fits(middle) ? low : high) = middle;
  }
  return low;
}

void EntryRing::evict_entries(std::size_t needed_bytes) {
  CHECK(needed_bytes <= get_free_bytes());
  const std::size_t step_bytes = capacity_bytes_ / kEvictionStepCount + 2 * kMaxEntryBytes;
  base_id_ = get_entry_id(find_last_fitting(base_id_.index + 1, released_index_, step_bytes));
  first_position_ = get_position(base_id_.index + 1);
  first_index_.store(base_id_.index + 1, std::memory_order_release);
  std::atomic_thread_fence(std::memory_order_release);
}

void EntryRing::truncate_entries(Index last_index) {
  CHECK(last_index >= released_index_);
  last_id_ = get_entry_id(last_index);
  end_position_ = get_position(last_index + 1);
  start_generation();
}

void EntryRing::reset_entries(const EntryId& base_id) {
  base_id_ = base_id;
  last_id_ = base_id;
  released_index_ = base_id.index;
  first_position_ = end_position_;
  first_index_.store(base_id.index + 1, std::memory_order_release);
  start_generation();
  get_position_slot(base_id.index + 1).store(end_position_, std::memory_order_relaxed);
}

void EntryRing::start_generation() {
  publish_entries();
  published_id_ = last_id_;  // A reset may have kept the index.
  generation_.fetch_add(1, std::memory_order_release);
  std::atomic_thread_fence(std::memory_order_release);
}

}  // namespace flatlog
