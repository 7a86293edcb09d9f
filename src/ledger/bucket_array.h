#pragma once

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <limits>
#include <span>

#include "base/check.h"
#include "ledger/table_memory.h"

namespace flatlog::ledger {

// One cache line of a hash index. It counts the entries that probed past it, so erasure leaves no tombstones and
// nothing is ever rehashed or moved.
template <typename Value>
struct Bucket {
  static constexpr std::size_t kLaneCount = 4;
  static constexpr std::size_t kSlotCount = (kCacheLineBytes - kLaneCount) / (1 + sizeof(Value));
  static constexpr std::uint8_t kEmptyTag = 0;

  std::array<std::uint8_t, kSlotCount> tags;
  // By two bits of the hash, so that most lookups of an absent key end at a bucket that other keys passed.
  std::array<std::uint8_t, kLaneCount> overflow_counts;
  std::array<Value, kSlotCount> values;

  // Returns a mask with bit i set if tags[i] == tag.
  [[nodiscard]] unsigned match_tag(std::uint8_t tag) const {
    unsigned mask = 0;
#ifdef __SSE2__
    const __m128i pattern = _mm_set1_epi32(static_cast<int>(tag * 0x01010101U));
#pragma GCC unroll 2
    for (std::size_t offset = 0; offset < kSlotCount; offset += sizeof(pattern)) {
      __m128i bytes;
      std::memcpy(&bytes, reinterpret_cast<const std::byte*>(this) + offset, sizeof(bytes));
      mask |= static_cast<unsigned>(_mm_movemask_epi8(_mm_cmpeq_epi8(bytes, pattern))) << offset;
    }
#else
    for (std::size_t slot = 0; slot < kSlotCount; ++slot) mask |= static_cast<unsigned>(tags[slot] == tag) << slot;
#endif
    return mask % (1U << kSlotCount);
  }
};

// Maps hashes to values, in buckets that it does not own. The caller stores and compares the keys.
template <typename Value>
class BucketArray {
 public:
  using BucketType = Bucket<Value>;
  using Position = std::size_t;  // Identifies an entry until it is erased.
  static constexpr Position kNotFound = std::numeric_limits<Position>::max();
  static_assert(sizeof(BucketType) == kCacheLineBytes);

  explicit BucketArray(std::span<BucketType> buckets) : buckets_(buckets) {}

  // Returns the position of the first entry of `hash` whose value satisfies `is_match`, or kNotFound.
  template <typename Predicate>
  [[nodiscard]] Position find_entry(std::uint64_t hash, Predicate is_match) const {
    const std::size_t home_index = get_home_index(hash);
    std::size_t bucket_index = home_index;
    do {
      const BucketType& bucket = buckets_[bucket_index];
      for (unsigned mask = bucket.match_tag(get_tag(hash)); mask != 0; mask &= mask - 1) {
        const std::size_t slot = get_first_slot(mask);
        if (is_match(bucket.values[slot])) return make_position(bucket_index, slot);
      }
      if (bucket.overflow_counts[get_lane(hash)] == 0) break;
      bucket_index = get_next_index(bucket_index);
    } while (bucket_index != home_index);
    return kNotFound;
  }

  // Precondition: a slot is empty.
  Position insert_entry(std::uint64_t hash, Value value) {
    for (std::size_t bucket_index = get_home_index(hash);; bucket_index = get_next_index(bucket_index)) {
      BucketType& bucket = buckets_[bucket_index];
      if (const unsigned mask = bucket.match_tag(BucketType::kEmptyTag); mask != 0) {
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
    buckets_[last_index].tags[position & kSlotMask] = BucketType::kEmptyTag;
  }

  [[nodiscard]] Value get_value(Position position) const {
    return buckets_[position >> kSlotBits].values[position & kSlotMask];
  }
  void set_value(Position position, Value value) {
    buckets_[position >> kSlotBits].values[position & kSlotMask] = value;
  }

  void clear_entries() { std::ranges::fill(buckets_, BucketType{}); }

  void prefetch_entry(Position position) const { prefetch_line(&buckets_[position >> kSlotBits]); }

  // Returns `hash`.
  std::uint64_t prefetch_bucket(std::uint64_t hash) const {
    prefetch_line(&buckets_[get_home_index(hash)]);
    return hash;
  }

  // For prefetching, and free of branches. Returns the first value in the home bucket that may belong to
  // `hash`, or 0. Prefetches the next bucket if a lookup may reach it.
  [[nodiscard]] Value predict_value(std::uint64_t hash) const {
    const BucketType& bucket = buckets_[get_home_index(hash)];
    prefetch_line(&bucket + std::min<std::uint32_t>(bucket.overflow_counts[get_lane(hash)], 1));
    const unsigned mask = bucket.match_tag(get_tag(hash));
    constexpr unsigned kLastSlotBit = 1U << (BucketType::kSlotCount - 1);
    const Value value = bucket.values[get_first_slot(mask | kLastSlotBit)];
    return value * static_cast<Value>(mask != 0);
  }

  // For prefetching a key that is probably absent, and then inserted. Calls `visit` with each value in the home bucket
  // that may belong to `hash`. Prefetches the next bucket if the lookup or the insertion reaches it.
  template <typename Visitor>
  void prefetch_insertion(std::uint64_t hash, Visitor visit) const {
    const BucketType& bucket = buckets_[get_home_index(hash)];
    const bool is_full = bucket.match_tag(BucketType::kEmptyTag) == 0;
    prefetch_line(&bucket +
                  (static_cast<unsigned>(is_full) | std::min<unsigned>(bucket.overflow_counts[get_lane(hash)], 1)));
    for (unsigned mask = bucket.match_tag(get_tag(hash)); mask != 0; mask &= mask - 1) {
      visit(bucket.values[get_first_slot(mask)]);
    }
  }

  // For prefetching a key that is probably present. Calls `visit` likewise for the bucket that is `distance` after the
  // home bucket. Prefetches the next bucket if there is no such value.
  template <typename Visitor>
  void prefetch_matches(std::uint64_t hash, std::size_t distance, Visitor visit) const {
    const std::size_t index = distance == 0 ? get_home_index(hash) : get_next_index(get_home_index(hash));
    const BucketType& bucket = buckets_[index];
    unsigned mask = bucket.match_tag(get_tag(hash));
    if (mask == 0) prefetch_line(&buckets_[get_next_index(index)]);
    for (; mask != 0; mask &= mask - 1) visit(bucket.values[get_first_slot(mask)]);
  }

 protected:
  static constexpr unsigned kSlotBits = std::bit_width(BucketType::kSlotCount - 1);
  static constexpr Position kSlotMask = (1U << kSlotBits) - 1;

  static std::size_t get_first_slot(unsigned mask) { return static_cast<std::size_t>(std::countr_zero(mask)); }
  static std::uint8_t get_tag(std::uint64_t hash) { return std::max<std::uint8_t>(static_cast<std::uint8_t>(hash), 1); }
  static std::size_t get_lane(std::uint64_t hash) { return (hash >> 8) % BucketType::kLaneCount; }
  // A count that has reached its maximum stays there.
  static void change_overflow_count(BucketType& bucket, std::uint64_t hash, int change) {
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

  std::span<BucketType> buckets_;
};

}  // namespace flatlog::ledger
