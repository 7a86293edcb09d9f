// Open bugs in which a new card message is declined because of another message's id or origin time.
#include <gtest/gtest.h>

#include "support/known_issue.h"
#include "test_card_ledger.h"

namespace flatlog::ledger::card {
namespace {

using enum ResultCode;

constexpr std::uint32_t kHourS = 3600;

class FalseDeclineTest : public testing::Test {
 protected:
  FalseDeclineTest() {
    for (const AccountId id : {1, 2}) {
      ledger_.execute_request(
          {.operation = Operation::kSetAccount, .account_id = id, .version = 1, .credit_limit = 1000});
    }
  }

  void advance_clocks(std::uint32_t offset_s, std::uint32_t lag_s) {
    ledger_.set_time(offset_s * kSecond);
    ledger_.get_machine().apply_wall_clock_lag(lag_s * kSecond);
    for (int count = 0; count < 200; ++count) ledger_.apply_no_op();
  }
  void fill_table(std::uint32_t origin_time_s) {
    post_.origin_time_s = origin_time_s;
    while (ledger_.execute_request(post_).code == kOk) ++post_.id.low;
    ASSERT_EQ(ledger_.execute_request(post_).code, kIdsFull);
  }

  TestCardLedger ledger_;
  Request post_{
      .operation = Operation::kPost, .id = {1}, .origin_time_s = kStartTimeS, .account_id = 1, .counterparty_id = 2};
};

TEST_F(FalseDeclineTest, KnownIssueAuthorizerTakesTheIdOfALaterForcedPost) {
  ledger_.set_restricted(true);
  ASSERT_EQ(ledger_.execute_request(post_).code, kOk);
  ledger_.set_restricted(false);
  post_.flags = kForce;
  post_.amount = 100;
  check_known_issue(ledger_.execute_request(post_).code == kOk, "the forced post gets id_conflict");
}

TEST_F(FalseDeclineTest, KnownIssueFullTableMakesTheTimesOfCorrectedClocksTooOld) {
  advance_clocks(0, kHourS);
  fill_table(kStartTimeS + kHourS);
  advance_clocks(10, 0);
  fill_table(kStartTimeS);
  advance_clocks(kHourS, 0);
  post_.origin_time_s = kStartTimeS + kHourS;
  check_known_issue(ledger_.execute_request(post_).code != kIdTooOld, "a new message gets id_too_old");
}

}  // namespace
}  // namespace flatlog::ledger::card
