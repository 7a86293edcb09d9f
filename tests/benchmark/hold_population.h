#pragma once

#include <CLI/CLI.hpp>
#include <cmath>
#include <vector>

#include "base/check.h"
#include "flatlog/ledger_card.h"

namespace flatlog::ledger {

enum class IdKind : std::uint8_t { kDerived, kTimeOrdered, kArbitrary };

inline constexpr AccountId kAcquirerCount = 100;  // Their ids come before those of the cards.

inline void add_id_kind_option(CLI::App& app, IdKind& kind) {
  const std::map<std::string, IdKind> kinds{
      {"derived", IdKind::kDerived}, {"time-ordered", IdKind::kTimeOrdered}, {"arbitrary", IdKind::kArbitrary}};
  app.add_option("--ids", kind, "The kind of the card holds' ids")->transform(CLI::CheckedTransformer(kinds));
}

// A fixed number of open holds on Zipf-distributed accounts, in one byte each. A hold's fields are a function of its
// number and of how often it was replaced.
class HoldPopulation {
 public:
  HoldPopulation(std::uint64_t hold_count, std::uint64_t account_count, IdKind id_kind, Nanoseconds start_time_ns)
      : generations_(hold_count), account_count_(account_count), id_kind_(id_kind), start_time_ns_(start_time_ns) {}

  // Both lack `id` and `origin_time_s`.
  [[nodiscard]] card::Request make_hold(std::uint64_t number) const {
    const std::uint64_t serial = generations_[number] * generations_.size() + number;
    const std::uint64_t bits = mix_bits(serial + 1);
    const std::uint64_t other_bits = mix_bits(bits);
    // The rank of an account is log-uniform, which is a Zipf distribution with exponent 1.
    const double exponent = std::ldexp(static_cast<double>(bits), -64);
    const auto rank = static_cast<AccountId>(std::pow(static_cast<double>(account_count_), exponent));
    card::Id id{other_bits, bits};
    if (id_kind_ == IdKind::kDerived) id.low = id.low >> card::kDerivedIdZeroBits << card::kDerivedIdZeroBits;
    if (id_kind_ == IdKind::kTimeOrdered) {
      id = make_time_ordered_id(start_time_ns_ + static_cast<Nanoseconds>(serial), mix_bits(bits % 2000 + 1));
    }
    return {.operation = card::Operation::kHold,
            .account_id = kAcquirerCount + rank * 2'654'435'761 % account_count_,
            .hold_id = id,
            .amount = 1 + other_bits % 50'000,
            .timeout_s = static_cast<std::uint32_t>(86'400 + bits % (6 * 86'400ULL))};
  }
  [[nodiscard]] card::Request make_capture(std::uint64_t number) const {
    const card::Request hold = make_hold(number);
    return {.operation = card::Operation::kPost,
            .flags = card::kForce,
            .account_id = hold.account_id,
            .counterparty_id = hold.timeout_s % kAcquirerCount,
            .hold_id = hold.hold_id,
            .amount = hold.amount};
  }

  void replace_hold(std::uint64_t number) { CHECK_NE(++generations_[number], 0); }

 private:
  // The finalizer of SplitMix64, which is a bijection.
  static std::uint64_t mix_bits(std::uint64_t bits) {
    bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
    return bits ^ bits >> 31;
  }

  std::vector<std::uint8_t> generations_;
  std::uint64_t account_count_;
  IdKind id_kind_;
  Nanoseconds start_time_ns_;
};

}  // namespace flatlog::ledger
