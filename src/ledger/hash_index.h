#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <span>

#include "flatlog/state_machine.h"
#include "ledger/bucket_array.h"

namespace flatlog::ledger {

// Maps hashes to 32-bit values, in buckets of 12 slots. Insertion never fails below `capacity`.
class HashIndex : public BucketArray<std::uint32_t> {
 public:
  // Up to this capacity, the positions of an index with the default load fit 32 bits.
  static constexpr std::size_t kMaxCapacityFor32Bits = 1'600'000'000;
  static constexpr std::size_t kDefaultEntriesPerBucket = 6;

  HashIndex(std::size_t capacity, std::pmr::memory_resource& memory,
            std::size_t entries_per_bucket = kDefaultEntriesPerBucket)
      : BucketArray(allocate_zeroed_array<BucketType>(memory, capacity / entries_per_bucket + 1)) {
    CHECK_LT(entries_per_bucket, BucketType::kSlotCount);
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

  // As predict_value, and remembers the result for get_predicted_value.
  [[nodiscard]] std::uint32_t record_prediction(std::uint64_t hash) const {
    return predictions_[hash % predictions_.size()] = predict_value(hash);
  }
  // Returns any value that was ever inserted, or 0. The caller must validate it.
  [[nodiscard]] std::uint32_t get_predicted_value(std::uint64_t hash) const {
    return predictions_[hash % predictions_.size()];
  }

 private:
  static_assert((kMaxCapacityFor32Bits / kDefaultEntriesPerBucket + 1) << kSlotBits >> 32 == 0);

  // Whether the probes for `hash` in an index without erasures end before the bucket `end_index`.
  [[nodiscard]] bool has_space_before(std::uint64_t hash, std::size_t end_index) const;
  void insert_loaded_entry(LoadedEntry& entry, const EntrySource& source);

  mutable std::array<std::uint32_t, 1024> predictions_{};
};

}  // namespace flatlog::ledger
