#pragma once

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <functional>
#include <limits>
#include <span>

#include "base/check.h"
#include "flatlog/state_machine.h"
#include "ledger/table_memory.h"

namespace flatlog::ledger {

// Maps hashes to 32-bit values; the caller stores and compares the keys. A bucket is one cache line of 12 slots. It
// counts the entries that probed past it, so erasure leaves no tombstones and nothing is ever rehashed or moved.
// Insertion never fails below `capacity`.
class HashIndex {
 public:
  using Position = std::size_t;  // Identifies an entry until it is erased.
  static constexpr Position kNotFound = std::numeric_limits<Position>::max();
  // Up to this capacity, the positions of an index with the default load fit 32 bits.
  static constexpr std::size_t kMaxCapacityFor32Bits = 1'600'000'000;
  static constexpr std::size_t kDefaultEntriesPerBucket = 6;

  HashIndex(std::size_t capacity, std::pmr::memory_resource& memory,
            std::size_t entries_per_bucket = kDefaultEntriesPerBucket)
      : buckets_(allocate_zeroed_array<Bucket>(memory, capacity / entries_per_bucket + 1)) {
    CHECK_LT(entries_per_bucket, kSlotsPerBucket);
  }

  // Returns the position of the first entry of `hash` whose value satisfies `is_match`, or kNotFound.
  template <typename Predicate>
  [[nodiscard]] Position find_entry(std::uint64_t hash, Predicate is_match) const {
    const std::size_t home_index = get_home_index(hash);
    std::size_t bucket_index = home_index;
    do {
      const Bucket& bucket = buckets_[bucket_index];
      for (unsigned mask = bucket.match_tag(get_tag(hash)); mask != 0; mask &= mask - 1) {
        const std::size_t slot = get_first_slot(mask);
        if (is_match(bucket.values[slot])) return make_position(bucket_index, slot);
      }
      if (bucket.overflow_counts[get_lane(hash)] == 0) break;
      bucket_index = get_next_index(bucket_index);
    } while (bucket_index != home_index);
    return kNotFound;
  }

  // Precondition: there are fewer than `capacity` entries.
  Position insert_entry(std::uint64_t hash, std::uint32_t value) {
    for (std::size_t bucket_index = get_home_index(hash);; bucket_index = get_next_index(bucket_index)) {
      Bucket& bucket = buckets_[bucket_index];
      if (const unsigned mask = bucket.match_tag(kEmptyTag); mask != 0) {
        const std::size_t slot = get_first_slot(mask);
        bucket.tags[slot] = get_tag(hash);
        bucket.values[slot] = value;
        return make_position(bucket_index, slot);
      }
      change_overflow_count(bucket, hash, 1);
    }
  }

  // Precondition: the entry at `position` was inserted with `hash`.
  void erase_entry(std::uint64_t hash, Position position) {
    CHECK_NE(position, kNotFound);
    const std::size_t last_index = position >> kSlotBits;
    for (std::size_t index = get_home_index(hash); index != last_index; index = get_next_index(index)) {
      change_overflow_count(buckets_[index], hash, -1);
    }
    buckets_[last_index].tags[position & kSlotMask] = kEmptyTag;
  }

  [[nodiscard]] std::uint32_t get_value(Position position) const {
    return buckets_[position >> kSlotBits].values[position & kSlotMask];
  }
  void set_value(Position position, std::uint32_t value) {
    buckets_[position >> kSlotBits].values[position & kSlotMask] = value;
  }

  struct LoadedEntry {
    std::uint64_t hash;  // A Position after the insertion.
    std::uint32_t value;
  };
  // All three are called on the threads of the SnapshotInput.
  struct EntrySource {
    std::size_t entry_count = 0;
    // Fills the span with the entries from the given number on.
    std::function<void(std::size_t, std::span<LoadedEntry>)> get_entries;
    // Gets two values with similar hashes, and throws if their keys are equal.
    std::function<void(std::uint32_t, std::uint32_t)> check_distinct;
    // Optional. Gets the inserted entries.
    std::function<void(std::span<const LoadedEntry>)> store_positions;
  };
  // Inserts the entries of `source` in parallel. Precondition: no entry was erased since clear_entries.
  void load_entries(SnapshotInput& input, const EntrySource& source);

  void clear_entries() { std::ranges::fill(buckets_, Bucket{}); }

  void prefetch_entry(Position position) const { prefetch_line(&buckets_[position >> kSlotBits]); }

  // Returns `hash`.
  std::uint64_t prefetch_bucket(std::uint64_t hash) const {
    prefetch_line(&buckets_[get_home_index(hash)]);
    return hash;
  }

  // For prefetching, and free of branches. Returns the first value in the home bucket that may belong to
  // `hash`, or 0. Prefetches the next bucket if a lookup may reach it.
  [[nodiscard]] std::uint32_t predict_value(std::uint64_t hash) const {
    const Bucket& bucket = buckets_[get_home_index(hash)];
    prefetch_line(&bucket + std::min<std::uint32_t>(bucket.overflow_counts[get_lane(hash)], 1));
    const unsigned mask = bucket.match_tag(get_tag(hash));
    constexpr unsigned kLastSlotBit = 1U << (kSlotsPerBucket - 1);
    return bucket.values[get_first_slot(mask | kLastSlotBit)] * static_cast<std::uint32_t>(mask != 0);
  }

  // Prefetches the next bucket if the home bucket is full.
  void prefetch_insertion(std::uint64_t hash) const {
    const Bucket& bucket = buckets_[get_home_index(hash)];
    prefetch_line(&bucket + static_cast<std::size_t>(bucket.match_tag(kEmptyTag) == 0));
  }

  // As predict_value, and remembers the result for get_predicted_value.
  [[nodiscard]] std::uint32_t record_prediction(std::uint64_t hash) const {
    return predictions_[hash % predictions_.size()] = predict_value(hash);
  }
  // Returns any value that was ever inserted, or 0. The caller must validate it.
  [[nodiscard]] std::uint32_t get_predicted_value(std::uint64_t hash) const {
    return predictions_[hash % predictions_.size()];
  }

 private:
  static constexpr std::size_t kSlotsPerBucket = 12;
  static constexpr std::size_t kLaneCount = 4;
  static constexpr unsigned kSlotBits = 4;
  static constexpr Position kSlotMask = (1U << kSlotBits) - 1;
  static constexpr std::uint8_t kEmptyTag = 0;
  static_assert((kMaxCapacityFor32Bits / kDefaultEntriesPerBucket + 1) << kSlotBits >> 32 == 0);

  struct Bucket {
    std::array<std::uint8_t, kSlotsPerBucket> tags;
    // By two bits of the hash, so that most lookups of an absent key end at a bucket that other keys passed.
    std::array<std::uint8_t, kLaneCount> overflow_counts;
    std::array<std::uint32_t, kSlotsPerBucket> values;

    // Returns a mask with bit i set if tags[i] == tag.
    [[nodiscard]] unsigned match_tag(std::uint8_t tag) const {
#ifdef __SSE2__
      __m128i bytes;
      std::memcpy(&bytes, this, sizeof(bytes));
      const __m128i pattern = _mm_set1_epi32(static_cast<int>(tag * 0x01010101U));
      const int mask = _mm_movemask_epi8(_mm_cmpeq_epi8(bytes, pattern));
      return static_cast<unsigned>(mask) % (1U << kSlotsPerBucket);
#else
      unsigned mask = 0;
      for (std::size_t slot = 0; slot < kSlotsPerBucket; ++slot)
        mask |= static_cast<unsigned>(tags[slot] == tag) << slot;
      return mask;
#endif
    }
  };
  static_assert(sizeof(Bucket) == kCacheLineBytes);

  // Whether the probes for `hash` in an index without erasures end before the bucket `end_index`.
  [[nodiscard]] bool has_space_before(std::uint64_t hash, std::size_t end_index) const;
  void insert_loaded_entry(LoadedEntry& entry, const EntrySource& source);

  static std::size_t get_first_slot(unsigned mask) { return static_cast<std::size_t>(std::countr_zero(mask)); }
  static std::uint8_t get_tag(std::uint64_t hash) { return std::max<std::uint8_t>(static_cast<std::uint8_t>(hash), 1); }
  static std::size_t get_lane(std::uint64_t hash) { return (hash >> 8) % kLaneCount; }
  // A count that has reached its maximum stays there.
  static void change_overflow_count(Bucket& bucket, std::uint64_t hash, int change) {
    std::uint8_t& count = bucket.overflow_counts[get_lane(hash)];
    if (count != std::numeric_limits<std::uint8_t>::max()) count = static_cast<std::uint8_t>(count + change);
  }
  static Position make_position(std::size_t bucket_index, std::size_t slot) { return bucket_index << kSlotBits | slot; }
  [[nodiscard]] std::size_t get_home_index(std::uint64_t hash) const {
    return static_cast<std::size_t>(static_cast<__uint128_t>(hash) * buckets_.size() >> 64);
  }
  [[nodiscard]] std::size_t get_next_index(std::size_t index) const {
    return index + 1 == buckets_.size() ? 0 : index + 1;
  }

  std::span<Bucket> buckets_;
  mutable std::array<std::uint32_t, 1024> predictions_{};
};

}  // namespace flatlog::ledger
