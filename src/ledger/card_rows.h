// The three kinds of record in a CardTable. All have the layout of CardRow.
#pragma once

#include <cstdint>

#include "flatlog/ledger_card.h"
#include "ledger/account_table.h"
#include "ledger/fingerprint.h"

namespace flatlog::ledger::card {

// The top two bits of CardRow::tag. A hold's tag is its AccountSlot, whose top bit is clear.
inline constexpr std::uint32_t kBatchTag = 0x8000'0000;
inline constexpr std::uint32_t kOutcomeTag = 0xC000'0000;
inline constexpr std::uint32_t kTagPayloadMask = 0x3FFF'FFFF;
static_assert(AccountTable::kMaxCapacity <= kBatchTag && kMaxRowNumber <= kTagPayloadMask);

// Identifies a record among those of all kinds.
struct CardKey {
  Id id;
  std::uint64_t qualifier;

  bool operator==(const CardKey&) const = default;
};

constexpr CardKey make_hold_key(AccountSlot account_slot, Id hold_id) { return {hold_id, account_slot}; }
constexpr CardKey make_batch_key(Id row_id) { return {get_batch_id(row_id), kBatchTag}; }
// An outcome has no room for both an id and a fingerprint, so its key has 88 bits of id. Those are all of a derived id.
// Any other is folded, in a way that keeps two ids apart unless both their low 40 and their high 88 bits differ.
constexpr CardKey make_outcome_key(std::uint32_t origin_time_s, Id id) {
  const std::uint64_t low_bits = id.low & Fingerprint::kLowMask;
  return {{(id.low ^ low_bits * 0xbf58476d1ce4e5b9) & ~Fingerprint::kLowMask, id.high ^ low_bits * 0x9e3779b97f4a7c15},
          std::uint64_t{origin_time_s} << 32 | kOutcomeTag};
}

struct CardRow {
  Id id;
  std::uint64_t first_value;
  std::uint64_t second_value;
  std::uint32_t tag;
  std::uint32_t time_s;

  [[nodiscard]] bool is_hold() const { return tag < kBatchTag; }
  [[nodiscard]] CardKey get_key() const {
    if (is_hold()) return make_hold_key(tag, id);
    return tag >= kOutcomeTag ? get_outcome_key() : make_batch_key(id);
  }
  [[nodiscard]] CardKey get_outcome_key() const {
    return make_outcome_key(time_s, {id.low & ~Fingerprint::kLowMask, id.high});
  }
};
static_assert(sizeof(CardRow) == 40);

struct HoldRow {
  Id hold_id;
  Amount remaining;
  Amount captured;
  AccountSlot account_slot;
  std::uint32_t deadline_s;
};

struct BatchRow {
  Id next_row_id;
  Amount applied_sum = 0;
  Amount declined_sum = 0;
  std::uint32_t tag = kBatchTag;  // Plus the number of declined rows.
  std::uint32_t deadline_s = 0;

  [[nodiscard]] std::uint32_t get_declined_count() const { return tag & kTagPayloadMask; }
};

// The fingerprint's low part is in the low bits of `id`, which is the key's. Its high part is split between the high
// bits of `index_word` and the tag, whose low bits are the code. In an outcome that version 4 recorded, the top bit of
// `amount_word` is set, and kForcedBit replaces the fingerprint's lowest bit.
struct OutcomeRow {
  static constexpr unsigned kIndexBits = 52;  // For 100 years of 1,400,000 entries/s.
  static constexpr unsigned kCodeBits = 5;
  static constexpr Index kMaxOriginalIndex = (Index{1} << kIndexBits) - 1;
  static constexpr std::uint32_t kCodeMask = (1U << kCodeBits) - 1;
  static constexpr std::uint64_t kVersion4Bit = kMaxBalance + 1;
  static constexpr std::uint64_t kForcedBit = 1;
  static_assert(kResultCodeCount <= kCodeMask + 1 && Fingerprint::kHighBits == (64 - kIndexBits) + (30 - kCodeBits));

  Id id;
  std::uint64_t amount_word;
  std::uint64_t index_word;
  std::uint32_t tag;
  std::uint32_t origin_time_s;

  static OutcomeRow create_row(const CardKey& key, const Fingerprint& fingerprint, ResultCode code,
                               Amount applied_amount, Index index) {
    const auto high_bits = static_cast<std::uint32_t>(fingerprint.high >> (64 - kIndexBits));
    return {{key.id.low | fingerprint.low, key.id.high},
            applied_amount,
            fingerprint.high << kIndexBits | (index & kMaxOriginalIndex),
            kOutcomeTag | high_bits << kCodeBits | static_cast<unsigned>(code),
            static_cast<std::uint32_t>(key.qualifier >> 32)};
  }

  [[nodiscard]] Index get_index() const { return index_word & kMaxOriginalIndex; }
  [[nodiscard]] ResultCode get_code() const { return static_cast<ResultCode>(tag & kCodeMask); }
  [[nodiscard]] Fingerprint get_fingerprint() const {
    return {id.low & Fingerprint::kLowMask,
            std::uint64_t{(tag & kTagPayloadMask) >> kCodeBits} << (64 - kIndexBits) | index_word >> kIndexBits};
  }
  [[nodiscard]] bool has_fingerprint(const Fingerprint& fingerprint) const {
    const std::uint64_t ignored_bit = is_version_4() ? kForcedBit : 0;
    const auto [low, high] = get_fingerprint();
    return (low | ignored_bit) == (fingerprint.low | ignored_bit) && high == fingerprint.high;
  }
  [[nodiscard]] Amount get_applied_amount() const { return amount_word & ~kVersion4Bit; }
  [[nodiscard]] bool is_version_4() const { return (amount_word & kVersion4Bit) != 0; }
  // Whether a forced post has had this outcome. Precondition: is_version_4().
  [[nodiscard]] bool is_forced() const { return (id.low & kForcedBit) != 0; }

  void set_code(ResultCode code) { tag = (tag & ~kCodeMask) | static_cast<unsigned>(code); }
  void set_version_4(bool is_forced) {
    amount_word |= kVersion4Bit;
    id.low = (id.low & ~kForcedBit) | (is_forced ? kForcedBit : 0);
  }
};

// Both copy field by field, so that a row stays in registers. A copy through the stack stalls store forwarding.
template <typename Destination, typename Source>
void copy_row(Destination& destination, const Source& source) {
  auto& [id, first_value, second_value, tag, time_s] = destination;
  const auto& [source_id, source_first_value, source_second_value, source_tag, source_time_s] = source;
  id.low = source_id.low;
  id.high = source_id.high;
  first_value = source_first_value;
  second_value = source_second_value;
  tag = source_tag;
  time_s = source_time_s;
}
template <typename Destination, typename Source>
Destination convert_row(const Source& source) {
  Destination destination{};
  copy_row(destination, source);
  return destination;
}

}  // namespace flatlog::ledger::card
