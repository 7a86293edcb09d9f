// What a full card table refuses, and what it must not.
#include <gtest/gtest.h>

#include "support/known_issue.h"
#include "test_card_ledger.h"

namespace flatlog::ledger::card {
namespace {

using enum ResultCode;

constexpr AccountId kCard = 1;
constexpr AccountId kAcquirer = 2;
constexpr Amount kHoldAmount = 100;

enum class HoldKind : std::uint8_t { kRecord, kPacked, kVersion2 };

class FullTableTest : public testing::Test {
 protected:
  // Opens the holds 1 to `hold_count`, whose outcomes then leave the window.
  void create_ledger(HoldKind kind, std::uint64_t max_card_records, std::uint64_t hold_count) {
    time_s_ = 0;
    ledger.emplace(StateMachineOptions{{"max_card_records", max_card_records},
                                       {"max_packed_holds", kind == HoldKind::kPacked ? 1'000'000 : 0},
                                       {"max_holds", hold_count},
                                       {"id_retention_s", 1}});
    for (const AccountId id : {kCard, kAcquirer}) {
      ledger->execute_request(
          {.operation = Operation::kSetAccount, .account_id = id, .version = 1, .credit_limit = kMaxBalance / 2});
    }
    for (std::uint64_t hold_id = 1; hold_id <= hold_count; ++hold_id) {
      if (hold_id % 50 == 0) pass_retention();
      ASSERT_EQ(kind == HoldKind::kVersion2 ? ledger->apply_request(make_hold(kCard, hold_id, kHoldAmount)).code
                                            : get_code(make_message(Operation::kHold, hold_id, kHoldAmount)),
                kOk);
    }
    pass_retention();
  }

  void pass_retention() {
    ledger->set_time((time_s_ += 2) * kSecond);
    for (std::uint64_t count = 0; count <= last_id_ - removed_id_; ++count) ledger->apply_no_op();
    removed_id_ = last_id_;
  }

  Request make_message(Operation operation, std::uint64_t hold_id, Amount amount, unsigned flags = 0) {
    ++last_id_;
    return {.operation = operation,
            .flags = static_cast<std::uint8_t>(flags),
            .id = make_row_id({.high = last_id_}, 1),
            .origin_time_s = kStartTimeS + time_s_,
            .account_id = kCard,
            .counterparty_id = operation == Operation::kPost ? kAcquirer : 0,
            .hold_id = {hold_id},
            .amount = amount};
  }
  ResultCode get_code(const Request& request) { return ledger->execute_request(request).code; }

  // Sends posts that name no hold until one is refused.
  void fill_table(unsigned flags) {
    while (get_code(make_message(Operation::kPost, 0, 0, flags)) == kOk) {
    }
  }

  // Also expects that the message is recorded like any other.
  void expect_application(Request request) {
    const Result result = ledger->execute_request(request);
    ASSERT_EQ(result.code, kOk);
    EXPECT_EQ(result.original_index, ledger->get_last_index());
    EXPECT_TRUE(ledger->execute_request(request).has_flag(kIsRepeat));
    if (request.has_flag(kBatch)) return;
    EXPECT_EQ(ledger->get_outcome(request.origin_time_s, request.id).original_index, result.original_index);
    ++request.amount;
    EXPECT_EQ(get_code(request), kIdConflict);
  }

  void expect_refusal(const Request& request, ResultCode code) {
    const std::vector<std::byte> snapshot = ledger->save_snapshot();
    EXPECT_EQ(get_code(request), code);
    EXPECT_TRUE(ledger->save_snapshot() == snapshot);
  }

  std::optional<TestCardLedger> ledger;

 private:
  std::uint32_t time_s_ = 0;
  std::uint64_t last_id_ = 0;
  std::uint64_t removed_id_ = 0;
};

class HoldKindTest : public FullTableTest, public testing::WithParamInterface<HoldKind> {};
INSTANTIATE_TEST_SUITE_P(FullTable, HoldKindTest,
                         testing::Values(HoldKind::kRecord, HoldKind::kPacked, HoldKind::kVersion2));

TEST_P(HoldKindTest, OtherTrafficStopsNoCloseOfAHold) {
  const std::uint64_t hold_count = GetParam() == HoldKind::kRecord ? 700 : 100;
  create_ledger(GetParam(), 800, hold_count);
  Balance posted = 0;
  for (std::uint64_t hold_id = 1; hold_id <= hold_count; ++hold_id) {
    fill_table(kReverse);
    const std::array closes{make_message(Operation::kAdjust, hold_id, 0),
                            make_message(Operation::kPost, hold_id, kHoldAmount),
                            make_message(Operation::kPost, hold_id, 30, kForce | kFinal),
                            make_message(Operation::kPost, hold_id, 120, kForce | kBatch)};
    const Request& close = closes.at(hold_id % closes.size());
    expect_application(close);
    posted -= static_cast<Balance>(close.amount);
  }
  EXPECT_EQ(ledger->get_account(kCard).posted, posted);
  EXPECT_EQ(ledger->get_account(kCard).held, 0);
}

TEST_P(HoldKindTest, PartialMessageWithoutSpaceChangesNothingAndIsAppliedOnceLater) {
  create_ledger(GetParam(), 800, 10);
  fill_table(kReverse);
  Request reduction = make_message(Operation::kAdjust, 1, 40);
  Request capture = make_message(Operation::kPost, 2, 30, kForce);
  for (Request* request : {&reduction, &capture}) {
    request->origin_time_s += 10;
    expect_refusal(*request, kIdsFull);
    EXPECT_EQ(ledger->get_outcome(request->origin_time_s, request->id).code, kUnknownMessage);
  }
  pass_retention();
  expect_application(reduction);
  expect_application(make_message(Operation::kHold, 1, 500));
  EXPECT_EQ(ledger->execute_request(reduction).hold_remaining, 540);
  expect_application(capture);
  EXPECT_EQ(ledger->get_card_hold(kCard, {2}).remaining, 70);
}

TEST_P(HoldKindTest, OtherAdvicesLeaveRecordsForSplitCapturesReversalsAndBatches) {
  create_ledger(GetParam(), 4096, 1);
  fill_table(0);
  expect_refusal(make_message(Operation::kHold, 7, 1, kForce), kIdsFull);
  expect_application(make_message(Operation::kPost, 0, 1, kForce));
  fill_table(kForce);
  expect_application(make_message(Operation::kPost, 1, 60, kForce));
  expect_application(make_message(Operation::kHold, 8, 5, kReverse));
  expect_application(make_message(Operation::kPost, 0, 0, kForce | kBatch));
  expect_application(make_message(Operation::kPost, 1, 40, kForce));
  EXPECT_EQ(ledger->get_account(kCard).posted, -101);
}

TEST_F(FullTableTest, ReversalOfARecordedMessageNeedsNoRecord) {
  create_ledger(HoldKind::kPacked, 100, 1);
  std::array messages{make_message(Operation::kHold, 2, 5), make_message(Operation::kPost, 0, 7)};
  for (const Request& message : messages) expect_application(message);
  fill_table(kBatch);
  for (Request& message : messages) {
    message.flags = kReverse;
    EXPECT_EQ(ledger->execute_request(message).applied_amount, message.amount);
  }
  EXPECT_EQ(ledger->get_account(kCard).held, kHoldAmount);
  EXPECT_EQ(ledger->get_account(kCard).posted, 0);
}

TEST_F(FullTableTest, ClosesGetAQuarterOfTheTableAndABatchThenClosesAllOtherHolds) {
  constexpr std::uint64_t kHoldCount = 20'000;
  create_ledger(HoldKind::kPacked, 400, kHoldCount);
  fill_table(kForce);
  std::uint64_t hold_id = 1;
  for (; hold_id <= 101; ++hold_id) expect_application(make_message(Operation::kPost, hold_id, kHoldAmount, kForce));
  expect_refusal(make_message(Operation::kPost, hold_id, kHoldAmount, kForce), kIdsFull);
  Request row = make_message(Operation::kPost, 0, kHoldAmount, kForce | kBatch);
  for (; hold_id <= kHoldCount; ++hold_id, ++row.id.low) {
    row.hold_id = {hold_id};
    expect_application(row);
  }
  EXPECT_EQ(ledger->get_account(kCard).held, 0);
  EXPECT_EQ(ledger->get_account(kAcquirer).posted, kHoldCount * kHoldAmount);
}

TEST_F(FullTableTest, NewBatchesAreRefusedOnlyWithoutAnUnusedRecord) {
  constexpr std::uint64_t kHoldCount = 70'000;
  create_ledger(HoldKind::kPacked, 4 * kHoldCount, kHoldCount);
  fill_table(kForce);
  for (std::uint64_t hold_id = 1; hold_id <= kHoldCount; ++hold_id) {
    ASSERT_EQ(get_code(make_message(Operation::kPost, hold_id, kHoldAmount, kForce | kBatch)), kOk);
  }
  fill_table(kBatch);
  expect_refusal(make_message(Operation::kPost, 0, 0, kBatch), kBatchesFull);
}

TEST_F(FullTableTest, CapacityWithTheReservesRefusesNoRequest) {
  for (const std::uint64_t hold_count : {1, 300, 5000}) {
    for (const std::uint64_t record_count : {50, 1019, 3000}) {
      create_ledger(HoldKind::kPacked, add_record_reserves(record_count, hold_count), hold_count);
      for (std::uint64_t count = 0; count < record_count; ++count) {
        ASSERT_EQ(get_code(make_message(Operation::kPost, 0, 1)), kOk);
      }
    }
  }
}

using PackedCloseTest = HoldKind;

TEST_F(FullTableTest, KnownIssueClosesOfMorePackedHoldsThanRecordsAreRefused) {
  constexpr std::uint64_t kHoldCount = 2000;
  create_ledger(HoldKind::kPacked, 1024, kHoldCount);
  for (std::uint64_t hold_id = 1; hold_id <= kHoldCount; ++hold_id)
    get_code(make_message(Operation::kAdjust, hold_id, 0));
  check_known_issue(ledger->get_account(kCard).held == 0, "online closes of accepted holds get ids_full");
}

}  // namespace
}  // namespace flatlog::ledger::card
