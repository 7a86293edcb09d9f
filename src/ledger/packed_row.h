// The keys and the 20-byte rows of a PackedTable. docs/internals/ledger-tables.md specifies the packed id and the
// partition.
#pragma once

#include <bit>
#include <cstdint>

#include "base/units.h"
#include "ledger/card_rows.h"

namespace flatlog::ledger::card {

inline constexpr unsigned kPartitionBits = 16;
inline constexpr std::size_t kPartitionCount = std::size_t{1} << kPartitionBits;
inline constexpr unsigned kPackedAmountBits = 30;
inline constexpr unsigned kPackedDeadlineBits = 22;  // 48.5 days.

constexpr std::uint64_t make_bit_mask(unsigned bit_count) { return (std::uint64_t{1} << bit_count) - 1; }

// A packed id has 93 bits: a kind from bit 88 on, and a value. Its low 16 bits follow from the partition.
struct PackedKey {
  enum Kind : std::uint8_t { kNone = 0, kDerived = 1, kSmall = 2, kTimeOrdered = 16 };
  static constexpr unsigned kValueBits = 88;
  static constexpr unsigned kHighIdBits = 13;
  static constexpr unsigned kHighBits = kHighIdBits + 31;
  static constexpr unsigned kTimeBits = 52;  // Of a time-ordered id. The deadline supplies the others.
  // The range of such an id's time around its hold's deadline.
  static constexpr std::uint64_t kMaxTimeLeadNs = 86'400 * kSecond;
  static constexpr std::uint64_t kMaxTimeLagNs = 50 * kMaxTimeLeadNs;
  static_assert((kMaxTimeLeadNs + kMaxTimeLagNs) >> kTimeBits == 0 && kSourceBits == 128 - kValueBits &&
                kSourceBits == kDerivedIdZeroBits);

  std::uint64_t low = 0;   // Bits 16 to 79 of the packed id.
  std::uint64_t high = 0;  // Its other 13 bits, and above them the account's slot.
  std::size_t partition = 0;

  // The result has kind kNone if `id` has no packed form.
  static PackedKey create_hold_key(AccountSlot account_slot, Id id) {
    const __uint128_t value = static_cast<__uint128_t>(id.high) << 64 | id.low;
    const std::uint64_t source = id.low & kSourceMask;
    __uint128_t packed_id = 0;
    if (source == 0) {
      packed_id = make_packed_id(kDerived, value >> kSourceBits);
    } else if (value >> kValueBits == 0) {
      packed_id = make_packed_id(kSmall, value);
    } else if (is_time_ordered(id)) {
      const __uint128_t time = id.high & make_bit_mask(kTimeBits);
      packed_id = make_packed_id(kTimeOrdered, time << kSourceBits | source);
    }
    PackedKey key = split_id(packed_id, account_slot & make_bit_mask(kHighBits - kHighIdBits));
    key.partition = (static_cast<std::uint64_t>(packed_id) + key.compute_partition_offset()) % kPartitionCount;
    return key;
  }

  bool operator==(const PackedKey&) const = default;

  [[nodiscard]] std::uint64_t get_high_id_bits() const { return high & make_bit_mask(kHighIdBits); }
  [[nodiscard]] Kind get_kind() const {
    const std::uint64_t kind = get_high_id_bits() >> (kValueBits - kPartitionBits - 64);
    return static_cast<Kind>(std::min<std::uint64_t>(std::bit_floor(kind), kTimeOrdered));
  }
  [[nodiscard]] AccountSlot get_account_slot() const { return static_cast<AccountSlot>(high >> kHighIdBits); }

  // Whether get_hold_id returns `id`, from which this key was created.
  [[nodiscard]] bool can_restore_id(Id id, std::uint32_t deadline_s) const {
    if (get_kind() != kTimeOrdered) return get_kind() != kNone;
    return get_max_time_ns(deadline_s) - id.high <= kMaxTimeLeadNs + kMaxTimeLagNs;
  }

  [[nodiscard]] Id get_hold_id(std::uint32_t deadline_s) const {
    const __uint128_t packed_id = (static_cast<__uint128_t>(get_high_id_bits()) << 64 | low) << kPartitionBits |
                                  (partition - compute_partition_offset()) % kPartitionCount;
    if (get_kind() == kTimeOrdered) {
      const std::uint64_t max_time_ns = get_max_time_ns(deadline_s);
      const auto time = static_cast<std::uint64_t>(packed_id >> kSourceBits);
      const std::uint64_t time_ns = max_time_ns - ((max_time_ns - time) & make_bit_mask(kTimeBits));
      return make_time_ordered_id(static_cast<Nanoseconds>(time_ns), static_cast<std::uint64_t>(packed_id));
    }
    const __uint128_t shifted = packed_id << kSourceBits;
    const __uint128_t value = get_kind() == kDerived ? shifted : shifted >> kSourceBits;
    return {.low = static_cast<std::uint64_t>(value), .high = static_cast<std::uint64_t>(value >> 64)};
  }

 private:
  static __uint128_t make_packed_id(Kind kind, __uint128_t value) {
    return static_cast<__uint128_t>(kind) << kValueBits | value;
  }
  static PackedKey split_id(__uint128_t packed_id, std::uint64_t account_slot) {
    return {.low = static_cast<std::uint64_t>(packed_id >> kPartitionBits),
            .high = static_cast<std::uint64_t>(packed_id >> (kPartitionBits + 64)) | account_slot << kHighIdBits};
  }
  static std::uint64_t get_max_time_ns(std::uint32_t deadline_s) {
    return deadline_s * std::uint64_t{kSecond} + kMaxTimeLeadNs;
  }
  // It decides results, so it has no key. Ids that collide fill one partition, and then take card records.
  [[nodiscard]] std::uint64_t compute_partition_offset() const {
    constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
    const std::uint64_t sum = low + get_account_slot() * kMultiplier;
    return (sum ^ sum >> 32) * kMultiplier >> (64 - kPartitionBits);
  }
};

// A hold or a free row. A free row is 0 except for its link, so zero-filled memory is a free list in the
// order of the positions.
class [[gnu::packed, gnu::aligned(4)]] PackedRow {
 public:
  // `value` is a hold's remaining amount. Precondition: it has kPackedAmountBits bits.
  void store_fields(const PackedKey& key, std::uint64_t value, std::uint32_t deadline_s) {
    low_ = key.low;
    high_ = key.high | value << PackedKey::kHighBits;
    tail_ = static_cast<std::uint32_t>(value >> kLowValueBits << kPackedDeadlineBits |
                                       (deadline_s & make_bit_mask(kPackedDeadlineBits)));
  }
  // Frees the row. `link` is the next free position minus this one, minus 1.
  void store_link(std::uint16_t link) { store_fields({.low = link}, 0, 0); }

  [[nodiscard]] bool is_free() const { return (high_ & make_bit_mask(PackedKey::kHighIdBits)) == 0; }
  [[nodiscard]] std::uint16_t get_link() const { return static_cast<std::uint16_t>(low_); }
  [[nodiscard]] PackedKey get_key(std::size_t partition) const {
    return {.low = low_, .high = high_ & make_bit_mask(PackedKey::kHighBits), .partition = partition};
  }
  [[nodiscard]] std::uint64_t get_value() const {
    return high_ >> PackedKey::kHighBits | std::uint64_t{tail_} >> kPackedDeadlineBits << kLowValueBits;
  }
  // Precondition: the deadline is from `base_s` to `base_s` + 2^kPackedDeadlineBits - 1.
  [[nodiscard]] std::uint32_t get_deadline_s(std::uint32_t base_s) const {
    return base_s + static_cast<std::uint32_t>((tail_ - base_s) & make_bit_mask(kPackedDeadlineBits));
  }

 private:
  static constexpr unsigned kLowValueBits = 64 - PackedKey::kHighBits;
  static_assert(kLowValueBits + 32 - kPackedDeadlineBits == kPackedAmountBits);

  std::uint64_t low_ = 0;
  std::uint64_t high_ = 0;
  std::uint32_t tail_ = 0;
};
static_assert(sizeof(PackedRow) == 20);

}  // namespace flatlog::ledger::card
