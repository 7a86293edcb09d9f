// The rules that ledger version 4 changes, beside those of version 3.
#include <gtest/gtest.h>

#include <set>

#include "protocol/state_machine_id.h"
#include "session/replicated_state.h"
#include "support/known_issue.h"
#include "test_card_ledger.h"

namespace flatlog::ledger::card {
namespace {

using enum ResultCode;

constexpr Nanoseconds kDay = 86'400 * kSecond;

constexpr std::uint32_t kHourS = 3600;

class Version4Test : public testing::Test {
 protected:
  explicit Version4Test(StateMachineVersion version = 4) : ledger_({}, version) {
    for (const AccountId id : {1, 2}) {
      execute_command({.operation = Operation::kSetAccount, .account_id = id, .version = 1, .credit_limit = 1000});
    }
  }

  Result execute_command(const Request& request) {
    ledger_.load_snapshot(ledger_.save_snapshot());
    return ledger_.execute_request(request);
  }
  Result send_post(unsigned flags) {
    post_.flags = static_cast<std::uint8_t>(flags);
    return execute_command(post_);
  }
  void set_clocks(std::uint32_t offset_s, std::uint32_t lag_s) {
    ledger_.set_time(offset_s * kSecond);
    ledger_.apply_no_op();
    ledger_.get_machine().apply_wall_clock_lag(lag_s * kSecond);
    for (int count = 0; count < 200; ++count) ledger_.apply_no_op();
  }

  TestCardLedger ledger_;
  Request post_{.operation = Operation::kPost,
                .id = {1},
                .origin_time_s = kStartTimeS,
                .account_id = 1,
                .counterparty_id = 2,
                .amount = 100};
};

class Version3Test : public Version4Test {
 protected:
  Version3Test() : Version4Test(3) {}
};

TEST_F(Version4Test, OriginTimeBetweenTheWindowsIsTooNewUntilItIsAccepted) {
  set_clocks(0, 2 * kHourS);
  post_.origin_time_s += kHourS;
  EXPECT_EQ(send_post(kForce).code, kIdTooNew);
  EXPECT_EQ(ledger_.get_outcome(post_.origin_time_s, post_.id).code, kUnknownMessage);
  set_clocks(kHourS, kHourS);
  EXPECT_EQ(send_post(kForce).posted, -100);
}

TEST_F(Version4Test, StepToTheWallClocksDoesNotShortenANewHold) {
  set_clocks(0, 3 * kHourS);
  Request hold{.operation = Operation::kHold,
               .id = {1},
               .origin_time_s = kStartTimeS + (3 * kHourS),
               .account_id = 1,
               .hold_id = {1},
               .amount = 100,
               .timeout_s = 60};
  ASSERT_EQ(execute_command(hold).code, kOk);
  std::tie(hold.id.low, hold.timeout_s) = std::pair(2, kHourS);
  ASSERT_EQ(execute_command(hold).code, kOk);
  set_clocks((4 * kHourS) - 1, 0);
  EXPECT_EQ(ledger_.get_account(1).held, 200);
  set_clocks(4 * kHourS, 0);
  EXPECT_EQ(ledger_.get_account(1).held, 0);
}

TEST_F(Version4Test, OriginTimeOfCorrectedClocksIsAcceptedLaterAndAppliesNothingTwice) {
  set_clocks(0, kHourS);
  post_.origin_time_s += kHourS;
  ASSERT_EQ(send_post(0).code, kOk);
  set_clocks(10, 0);
  set_clocks(kHourS, 0);
  EXPECT_TRUE(send_post(0).has_flag(kIsRepeat));
  post_.id = {2};
  EXPECT_EQ(send_post(0).posted, -200);
  set_clocks(2 * kHourS, 0);
  EXPECT_EQ(ledger_.get_machine().get_next_deadline(), kNoDeadline);
}

TEST_F(Version4Test, OriginTimeOfCorrectedClocksIsAcceptedAfterTheTableWasNearlyFull) {
  set_clocks(0, kHourS);
  post_.origin_time_s += kHourS;
  ASSERT_EQ(send_post(0).code, kOk);
  set_clocks(10, 0);
  Request other_post = post_;
  std::tie(other_post.origin_time_s, other_post.amount) = std::pair(kStartTimeS, 0);
  for (other_post.id = {1}; other_post.id.low <= 190; ++other_post.id.low) {
    ASSERT_EQ(execute_command(other_post).code, kOk);
  }
  set_clocks(kHourS, 0);
  EXPECT_TRUE(send_post(0).has_flag(kIsRepeat));
  post_.id = {2};
  EXPECT_EQ(send_post(0).code, kOk);
}

TEST_F(Version4Test, DeferredOutcomesTakeNoSpaceFromNewMessages) {
  post_.amount = 0;
  const auto count_accepted_posts = [&] {
    const std::uint64_t first_id = post_.id.low;
    while (send_post(0).code == kOk) ++post_.id.low;
    return post_.id.low - first_id;
  };
  set_clocks(0, kHourS);
  post_.origin_time_s += kHourS;
  const std::uint64_t capacity = count_accepted_posts();
  set_clocks(10, 0);
  post_.origin_time_s = kStartTimeS;
  EXPECT_EQ(count_accepted_posts(), capacity);
  set_clocks(kHourS, 0);
  post_.origin_time_s += kHourS;
  EXPECT_EQ(send_post(0).code, kIdTooOld);
}

TEST_F(Version4Test, DeletionOfADeferredOutcomeKeepsRecentMessagesOfItsSecondReversible) {
  set_clocks(0, kHourS);
  post_.origin_time_s += kHourS;
  ASSERT_EQ(send_post(0).code, kOk);
  set_clocks(10, 0);
  set_clocks(kHourS, 0);
  post_.id = {2};
  ASSERT_EQ(send_post(0).code, kOk);
  Request other_post = post_;
  other_post.amount = 0;
  ++other_post.origin_time_s;
  for (other_post.id = {3}; other_post.id.low < 197; ++other_post.id.low) {
    ASSERT_EQ(execute_command(other_post).code, kOk);
  }
  EXPECT_EQ(ledger_.get_outcome(post_.origin_time_s, post_.id).applied_amount, 100);
  EXPECT_TRUE(send_post(0).has_flag(kIsRepeat));
  EXPECT_EQ(send_post(kReverse).posted, -100);
  post_.id = {1};
  EXPECT_EQ(send_post(0).code, kIdTooOld) << "new messages needed its record, so its outcome is deleted";
}

TEST_F(Version4Test, ReversalIgnoresTheStatusOfTheCounterparty) {
  for (const AccountStatus status : {AccountStatus::kFrozen, AccountStatus::kClosed}) {
    ++post_.id.low;
    ASSERT_EQ(send_post(0).code, kOk);
    execute_command({.operation = Operation::kSetAccount,
                     .account_id = 2,
                     .version = 1U + static_cast<unsigned>(status),
                     .status = status});
    EXPECT_EQ(send_post(kReverse).posted, 0);
  }
}

// An authorizer that could overdraw a counterparty even once would double its funds in each round.
TEST_F(Version4Test, UnforcedReversalsCreateNoFunds) {
  for (std::uint64_t round = 1; round <= 20; ++round) {
    post_.id = {2 * round};
    post_.amount = static_cast<Amount>(ledger_.get_account(1).available);
    ASSERT_EQ(send_post(0).code, kOk);
    execute_command({.operation = Operation::kPost,
                     .flags = kPartial,
                     .id = {(2 * round) + 1},
                     .origin_time_s = kStartTimeS,
                     .account_id = 2,
                     .counterparty_id = 1,
                     .amount = kMaxBalance});
    send_post(kReverse);
  }
  EXPECT_LE(ledger_.get_account(1).available, 2000);
}

TEST_F(Version4Test, ForcedPostIsNoRepeatOfAPartialApproval) {
  ASSERT_EQ(send_post(kPartial).applied_amount, 100);
  EXPECT_TRUE(send_post(kForce).has_flag(kIsRepeat)) << "the whole amount was approved";
  post_.id = {2};
  post_.amount = 5000;
  ASSERT_EQ(send_post(kPartial).applied_amount, 900);
  EXPECT_EQ(send_post(kForce).code, kIdConflict);
  EXPECT_EQ(send_post(kPartial).applied_amount, 900);
  EXPECT_EQ(send_post(kReverse | kForce).posted, -100);
}

TEST_F(Version4Test, ConflictOfAForcedPostIsFinal) {
  for (const unsigned reversal_flags : {kReverse + 0, kReverse | kForce}) {
    ++post_.id.low;
    Request forced_post = post_;
    forced_post.flags = kForce;
    forced_post.amount = 500;
    ASSERT_EQ(send_post(0).code, kOk);
    ASSERT_EQ(execute_command(forced_post).code, kIdConflict);
    EXPECT_EQ(send_post(reversal_flags).code, reversal_flags == kReverse ? kIdConflict : kOk);
    EXPECT_EQ(execute_command(forced_post).code, kIdConflict);
  }
}

TEST_F(Version4Test, ReversalOfAForcedPostNeedsForce) {
  ASSERT_EQ(send_post(kForce).code, kOk);
  EXPECT_EQ(send_post(kReverse).code, kIdConflict);
  EXPECT_TRUE(send_post(0).has_flag(kIsRepeat));
  EXPECT_EQ(send_post(kReverse | kForce).posted, 0);
  EXPECT_EQ(send_post(kForce).code, kReversed);
}

TEST_F(Version4Test, ForcedPostIsBookedOnceInEveryOrderWithUnforcedMessages) {
  std::array<unsigned, 5> flags{0, kForce, kForce, kReverse, kReverse};
  Balance posted = 0;
  do {
    ++post_.id.low;
    Balance audit_sum = 0;  // As docs/guide/audit.md computes it.
    for (const unsigned each : flags) {
      const Result result = send_post(each);
      if (!result.has_flag(kIsRepeat))
        audit_sum += (each == kReverse ? -1 : 1) * static_cast<Balance>(result.applied_amount);
    }
    ASSERT_EQ(audit_sum, 100);
    // From the eleventh on, the unforced post is declined.
    ASSERT_EQ(ledger_.get_account(1).posted, posted -= 100) << testing::PrintToString(flags);
  } while (std::ranges::next_permutation(flags).found);
}

TEST_F(Version4Test, ForcedReversalCancelsAForcedPostAfterAnUnforcedReversal) {
  ASSERT_EQ(send_post(kReverse).code, kOk);
  ASSERT_EQ(send_post(kReverse | kForce).code, kOk);
  EXPECT_EQ(send_post(kForce).code, kReversed);
}

TEST_F(Version4Test, ForcedPostReplacesOnlyAnOutcomeWithoutEffect) {
  post_.amount = 5000;
  ASSERT_EQ(send_post(0).code, kInsufficientFunds);
  post_.amount = 100;
  EXPECT_EQ(send_post(kForce).posted, -100);
  post_.id = {2};
  ASSERT_EQ(send_post(0).code, kOk);
  post_.amount = 120;
  EXPECT_EQ(send_post(kForce).code, kIdConflict);
}

TEST_F(Version4Test, SetAccountChecksTheExpectedVersion) {
  Request change{.operation = Operation::kSetAccount, .account_id = 1, .version = 9, .expected_next_version = 2};
  execute_command(
      {.operation = Operation::kSetAccount, .account_id = 1, .version = 2, .status = AccountStatus::kFrozen});
  EXPECT_EQ(execute_command(change).code, kStaleVersion);
  change.expected_next_version = 3;
  EXPECT_EQ(execute_command(change).code, kOk);
  EXPECT_TRUE(execute_command(change).has_flag(kIsRepeat));
}

TEST_F(Version3Test, ExpectedVersionIsMalformed) {
  EXPECT_EQ(
      execute_command({.operation = Operation::kSetAccount, .account_id = 1, .version = 9, .expected_next_version = 2})
          .code,
      kMalformedRequest);
}

TEST_F(Version3Test, OutcomesKeepTheirRulesAfterTheSwitch) {
  ASSERT_EQ(send_post(kForce).code, kOk);
  ledger_.raise_version(4, 12345);
  EXPECT_TRUE(send_post(kForce).has_flag(kIsRepeat));
  EXPECT_EQ(send_post(kReverse).posted, 0);
  EXPECT_EQ(send_post(kForce).code, kReversed);
}

TEST_F(Version3Test, FingerprintDependsOnTheFirstSecretOfVersion4) {
  const std::vector<std::byte> version_3_snapshot = ledger_.save_snapshot();
  std::set<std::vector<std::byte>> fingerprint_columns;
  for (const std::uint64_t secret : {10, 20}) {
    TestCardLedger ledger({}, 3);
    ledger.load_snapshot(version_3_snapshot);
    ledger.raise_version(4, secret);
    ASSERT_EQ(ledger.execute_request(post_).code, kOk);
    const std::vector<std::byte> snapshot = ledger.save_snapshot();
    fingerprint_columns.emplace(snapshot.end() - 80, snapshot.end());  // The outcome, without the key.
    ledger.raise_version(4, 30);
    EXPECT_TRUE(ledger.execute_request(post_).has_flag(kIsRepeat));
  }
  EXPECT_EQ(fingerprint_columns.size(), 2);
}

TEST(VersionSecretTest, LedgerGetsTheSequenceOfTheEntryThatSetsItsVersion) {
  const auto compute_state_checksum = [](Sequence first_sequence, Sequence second_sequence) {
    Arena arena(kGibibyte);
    ReplicatedState state(get_ledger_type(), {}, {.max_sessions = 1, .max_window_slots = 64}, arena);
    ClusterSettings settings = state.get_local_settings();
    settings.state_machine_id = encode_state_machine_id(settings.state_machine_id, 4);
    state.apply_entry({{.index = 1, .sequence = first_sequence, .type = EntryType::kSettings}, view_bytes(settings)});
    state.apply_entry({{.index = 2, .sequence = second_sequence, .type = EntryType::kSettings}, view_bytes(settings)});
    return state.compute_state_checksum();
  };
  EXPECT_NE(compute_state_checksum(10, 0), compute_state_checksum(20, 0));
  EXPECT_EQ(compute_state_checksum(10, 0), compute_state_checksum(10, 20));
}

// `ledger load` binds a file's name with such a row.
TEST(BatchRetentionTest, KnownIssueBatchOfVersion3LastsForTheTimeoutOfItsRowAfterTheSwitch) {
  TestCardLedger ledger({}, 3);
  ledger.execute_request({.operation = Operation::kAdjust,
                          .flags = kBatch,
                          .id = make_row_id({.high = 1}, 1),
                          .origin_time_s = kStartTimeS,
                          .hold_id = {1},
                          .timeout_s = 0xFFFF'FFFF});
  ledger.raise_version(4, 1);
  ASSERT_EQ(ledger.get_batch({.high = 1}).code, kOk);
  ledger.set_time(401 * kDay);
  ledger.apply_no_op();
  check_known_issue(ledger.get_batch({.high = 1}).code == kOk, "a name that version 3 bound expires after 400 days");
}

TEST(BatchRetentionTest, BatchLastsForTheTimeoutOfItsRow) {
  for (const StateMachineVersion version : {3, 4}) {
    TestCardLedger ledger({}, version);
    const auto send_row = [&](Id batch_id, std::uint32_t timeout_s) {
      ledger.execute_request({.operation = Operation::kAdjust,
                              .flags = kBatch,
                              .id = make_row_id(batch_id, 1),
                              .origin_time_s = kStartTimeS,
                              .hold_id = {1},
                              .timeout_s = timeout_s});
    };
    const auto get_code = [&](Id batch_id, Nanoseconds offset_ns) {
      ledger.set_time(offset_ns);
      ledger.apply_no_op();
      ledger.load_snapshot(ledger.save_snapshot());
      return ledger.get_batch(batch_id).code;
    };
    send_row({.high = 1}, 1);
    send_row({.high = 2}, 0xFFFF'FFFF);
    EXPECT_EQ(get_code({.high = 1}, 400 * kDay), kOk);
    EXPECT_EQ(get_code({.high = 1}, 401 * kDay), kUnknownBatch);
    EXPECT_EQ(get_code({.high = 2}, 20'000 * kDay), version == 4 ? kOk : kUnknownBatch);
  }
}

}  // namespace
}  // namespace flatlog::ledger::card
