#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "flatlog/ledger_card.h"

namespace flatlog::ledger::card {

// SipHash-1-3 with a 128-bit output, of five words and a tail of seven bytes.
class SipHash {
 public:
  using Key = std::array<std::uint64_t, 2>;

  static std::array<std::uint64_t, 2> compute_hash(const Key& key, const std::array<std::uint64_t, 5>& words,
                                                   std::uint64_t tail) {
    SipHash hash(key);
#pragma GCC unroll 5
    for (const std::uint64_t word : words) hash.add_word(word);
    hash.add_word(std::uint64_t{sizeof(words) + 7} << 56 | tail);
    hash.v2_ ^= 0xee;
    const std::uint64_t first_word = hash.finish_word();
    hash.v1_ ^= 0xdd;
    return {first_word, hash.finish_word()};
  }

 private:
  explicit SipHash(const Key& key)
      : v0_(0x736f6d6570736575 ^ key[0]),
        v1_(0x646f72616e646f6d ^ 0xee ^ key[1]),
        v2_(0x6c7967656e657261 ^ key[0]),
        v3_(0x7465646279746573 ^ key[1]) {}

  void run_round() {
    v0_ += v1_;
    v2_ += v3_;
    v1_ = std::rotl(v1_, 13) ^ v0_;
    v3_ = std::rotl(v3_, 16) ^ v2_;
    v0_ = std::rotl(v0_, 32) + v3_;
    v2_ += v1_;
    v1_ = std::rotl(v1_, 17) ^ v2_;
    v3_ = std::rotl(v3_, 21) ^ v0_;
    v2_ = std::rotl(v2_, 32);
  }
  void add_word(std::uint64_t word) {
    v3_ ^= word;
    run_round();
    v0_ ^= word;
  }
  std::uint64_t finish_word() {
    run_round();
    run_round();
    run_round();
    return v0_ ^ v1_ ^ v2_ ^ v3_;
  }

  std::uint64_t v0_;
  std::uint64_t v1_;
  std::uint64_t v2_;
  std::uint64_t v3_;
};

// 77 bits of a hash of the fields that a repeat must preserve. journal/card-capacity.md has the design.
struct Fingerprint {
  static constexpr unsigned kLowBits = kDerivedIdZeroBits;
  static constexpr unsigned kHighBits = 37;
  static constexpr std::uint64_t kLowMask = (std::uint64_t{1} << kLowBits) - 1;

  std::uint64_t low = 0;
  std::uint64_t high = 0;

  bool operator==(const Fingerprint&) const = default;
};

// It covers the bits of the id that make_outcome_key folds. The hash's key is the original's index and `secret_key`,
// which is 0 in version 3. Without both, a sender cannot search for a collision.
inline Fingerprint compute_fingerprint(const Request& request, Index original_index, std::uint64_t secret_key) {
  static_assert(kMaxCurrency >> 12 == 0 && static_cast<unsigned>(Operation::kPost) >> 4 == 0);
  const std::uint64_t header = std::uint64_t{request.currency} << 4 | static_cast<std::uint64_t>(request.operation);
  const auto [low, high] = SipHash::compute_hash(
      {original_index, secret_key},
      {request.account_id, request.counterparty_id, request.hold_id.low, request.hold_id.high, request.amount},
      header << Fingerprint::kLowBits | (request.id.low & Fingerprint::kLowMask));
  return {low & Fingerprint::kLowMask, high >> (64 - Fingerprint::kHighBits)};
}

}  // namespace flatlog::ledger::card
