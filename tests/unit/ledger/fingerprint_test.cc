#include "ledger/fingerprint.h"

#include <gtest/gtest.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <set>

#include "base/bytes.h"
#include "base/random.h"
#include "ledger/card_rows.h"
#include "test_card_ledger.h"

namespace flatlog::ledger::card {
namespace {

using enum ResultCode;

TEST(FingerprintTest, SipHashAgreesWithOpenSsl) {
  Random random(1);
  const std::array<std::uint64_t, 2> key{random(), random()};
  const std::array<std::uint64_t, 6> words{random(), random(), random(), random(), random(), random() >> 8};
  unsigned compression_round_count = 1;
  unsigned final_round_count = 3;
  const std::array parameters{OSSL_PARAM_construct_uint(OSSL_MAC_PARAM_C_ROUNDS, &compression_round_count),
                              OSSL_PARAM_construct_uint(OSSL_MAC_PARAM_D_ROUNDS, &final_round_count),
                              OSSL_PARAM_construct_end()};
  std::array<std::uint64_t, 2> expected{};
  ASSERT_NE(EVP_Q_mac(nullptr, "SIPHASH", nullptr, nullptr, parameters.data(), key.data(), sizeof(key),
                      reinterpret_cast<const unsigned char*>(words.data()), sizeof(words) - 1,
                      reinterpret_cast<unsigned char*>(expected.data()), sizeof(expected), nullptr),
            nullptr);
  EXPECT_EQ(SipHash::compute_hash(key, {words[0], words[1], words[2], words[3], words[4]}, words[5]), expected);
}

TEST(FingerprintTest, OutcomeKeepsEveryBitOfItAndItsKey) {
  const CardKey key = make_outcome_key(~0U, {~0ULL, ~0ULL});
  for (unsigned bit = 0; bit < 77; ++bit) {
    const Fingerprint fingerprint =
        bit < 40 ? Fingerprint{.low = 1ULL << bit} : Fingerprint{.high = 1ULL << (bit - 40)};
    const OutcomeRow row = OutcomeRow::create_row(key, fingerprint, kReversed, 1, OutcomeRow::kMaxOriginalIndex);
    EXPECT_EQ(row.get_fingerprint(), fingerprint);
    EXPECT_EQ(std::pair(row.get_code(), row.get_index()), std::pair(kReversed, OutcomeRow::kMaxOriginalIndex));
    EXPECT_EQ(convert_row<CardRow>(row).get_key(), key);
  }
}

class MessageIdTest : public testing::Test {
 protected:
  MessageIdTest() {
    for (const AccountId id : {1, 2, 3}) {
      ledger.execute_request(
          {.operation = Operation::kSetAccount, .account_id = id, .version = 1, .credit_limit = kMaxBalance / 2});
    }
  }

  TestCardLedger ledger{{{"max_card_records", 100'000}}};
  Request post{.operation = Operation::kPost,
               .id = {1},
               .origin_time_s = kStartTimeS,
               .account_id = 1,
               .counterparty_id = 2,
               .amount = 1};
};

// The two messages of this test have the same 37 high bits of XXH3, which once were the whole fingerprint.
TEST_F(MessageIdTest, ReversalWithOtherPartiesIsAConflict) {
  post.amount = 468272;
  ASSERT_EQ(ledger.execute_request(post).code, kOk);
  ledger.load_snapshot(ledger.save_snapshot());
  Request reversal = post;
  std::tie(reversal.flags, reversal.counterparty_id, reversal.amount) = std::tuple(kReverse, 3, 14121);
  EXPECT_EQ(ledger.execute_request(reversal).code, kIdConflict);
  EXPECT_EQ(ledger.get_account(3).posted, 0);
}

// Each restore skips up to 2^44 indexes.
TEST_F(MessageIdTest, RepeatIsRecognizedAtAnIndexThatAnOutcomeTruncates) {
  const EncodedRequest encoded = encode_request(post);
  std::array<std::byte, kMaxResultBytes> result{};
  ledger.get_machine().apply_command({.index = OutcomeRow::kMaxOriginalIndex + 9, .timestamp_ns = kStartTimeNs},
                                     get_bytes(encoded), result);
  EXPECT_TRUE(ledger.execute_request(post).has_flag(kIsRepeat));
}

TEST_F(MessageIdTest, IdsThatDifferInOneOrTwoBitsAreDistinct) {
  std::set<__uint128_t> ids;
  for (unsigned bit = 0; bit < 128; ++bit) {
    for (unsigned other_bit = 0; other_bit < 128; ++other_bit) {
      ids.insert(__uint128_t{1} << bit | __uint128_t{1} << other_bit);
    }
  }
  for (const bool is_repeat : {false, true}) {
    for (const __uint128_t id : ids) {
      post.id = {static_cast<std::uint64_t>(id), static_cast<std::uint64_t>(id >> 64)};
      const Result result = ledger.execute_request(post);
      ASSERT_EQ(std::pair(result.code, result.has_flag(kIsRepeat)), std::pair(kOk, is_repeat));
    }
    ledger.load_snapshot(ledger.save_snapshot());
  }
}

}  // namespace
}  // namespace flatlog::ledger::card
