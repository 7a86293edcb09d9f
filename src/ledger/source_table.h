#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "base/units.h"
#include "flatlog/ledger.h"
#include "flatlog/table.h"
#include "ledger/table_memory.h"

namespace flatlog::ledger {

// Bounds the time-ordered ids that were forgotten, with one watermark per source and a shared watermark for the
// sources that have no entry. See journal/ledger-ids.md.
//
// Safety: the time of every forgotten id is at most the shared watermark or its source's. This needs no clock.
// Liveness: the shared watermark is at most kMaxUntrackedLeadNs above log time, so a source whose clock is ahead
// raises only its own.
//
// The table is set-associative. Its size and hash are constants, because results depend on them.
class SourceTable {
 public:
  static constexpr std::size_t kWayCount = 8;
  static constexpr unsigned kSetBits = 13;
  static constexpr std::size_t kSlotCount = kWayCount << kSetBits;
  static constexpr Nanoseconds kMaxUntrackedLeadNs = kSecond;

  class SavedSources;

  explicit SourceTable(TableSet& tables) : sets_(std::size_t{1} << kSetBits, tables) {
    tables.add_value(shared_watermark_);
  }

  // Precondition of this and the next two: is_time_ordered(id).
  [[nodiscard]] bool may_be_forgotten(HoldId id) const {
    const Set& set = sets_[get_set_index(id.low)];
    const std::size_t way = set.find_way(id.low);
    return id.high <= shared_watermark_ || (way != kWayCount && id.high <= set.watermarks[way]);
  }

  // Call for an unknown id. Returns kIdTooOld, kIdTooNew, or kOk if the id may be recorded.
  [[nodiscard]] ResultCode admit_id(HoldId id, Nanoseconds now_ns) {
    if (id.high <= shared_watermark_) return ResultCode::kIdTooOld;
    const std::size_t set_index = get_set_index(id.low);
    const Set& set = sets_[set_index];
    const std::size_t way = set.find_way(id.low);
    if (way == kWayCount) [[unlikely]] {
      return admit_source(set_index, id, now_ns);
    }
    if (id.high <= set.watermarks[way]) return ResultCode::kIdTooOld;
    if (make_key(id) > set.keys[way]) [[unlikely]] {
      sets_.edit_row(set_index).keys[way] = make_key(id);
    }
    return ResultCode::kOk;
  }

  void record_forgotten_id(HoldId id) {
    Set& set = sets_.edit_row(get_set_index(id.low));
    const std::size_t way = set.find_way(id.low);
    std::uint64_t& watermark = way == kWayCount ? shared_watermark_ : set.watermarks[way];
    watermark = std::max(watermark, id.high);
  }

  void prefetch_set(std::uint64_t id_low) const {
    const Set& set = sets_[get_set_index(id_low)];
    prefetch_line(&set.keys);
    prefetch_line(&set.watermarks);
  }

  // The inverse of SavedSources::encode_source.
  [[nodiscard]] std::uint64_t decode_source(std::uint64_t code) const;

  void load_snapshot(SnapshotInput& input);
  void clear_sources();

 private:
  // An epoch is 2^40 ns, about 18 minutes.
  static constexpr unsigned kEpochBits = 40;

  // A key is 0 for an empty way. Otherwise it is 1 plus the epoch of the source's highest admitted id, followed by
  // the source. Ways are filled in order and never emptied, so source 0 also matches the first empty way, and takes it.
  struct Set {
    std::array<std::uint64_t, kWayCount> keys;
    std::array<std::uint64_t, kWayCount> watermarks;

    // Returns kWayCount if no way has the source.
    [[nodiscard]] std::size_t find_way(std::uint64_t id_low) const {
      const auto has_source = [&](std::size_t way) { return (keys[way] ^ id_low) << (64 - kSourceBits) == 0; };
      // Up to a few thousand sources, most are alone in their set.
      if (has_source(0)) [[likely]] {
        return 0;
      }
      std::size_t match = kWayCount;
#pragma GCC unroll 7
      for (std::size_t way = kWayCount; --way > 0;) match = has_source(way) ? way : match;
      return match;
    }
  };

  static std::size_t get_set_index(std::uint64_t id_low) {
    return (id_low & kSourceMask) * 0x9e3779b97f4a7c15 >> (64 - kSetBits);
  }
  static std::uint64_t make_key(HoldId id) {
    return ((id.high >> kEpochBits) + 1) << kSourceBits | (id.low & kSourceMask);
  }

  ResultCode admit_source(std::size_t set_index, HoldId id, Nanoseconds now_ns);

  Table<Set> sets_;
  std::uint64_t shared_watermark_ = 0;
};

// A copy of the table at a snapshot's index.
class SourceTable::SavedSources {
 public:
  SavedSources(SnapshotView& view, const SourceTable& table);

  // Returns `low` of a time-ordered id as its source's slot, or as kSlotCount plus the source if there is none.
  [[nodiscard]] std::uint64_t encode_source(std::uint64_t id_low) const {
    const std::size_t set_index = get_set_index(id_low);
    const std::size_t way = sets_[set_index].find_way(id_low);
    return way == kWayCount ? kSlotCount + (id_low & kSourceMask) : set_index * kWayCount + way;
  }
  void save_snapshot(SnapshotOutput& output) const;

 private:
  std::vector<Set> sets_;
  std::uint64_t shared_watermark_;
};

}  // namespace flatlog::ledger
