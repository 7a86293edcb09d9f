// When the reversal of a post may overdraw its counterparty.
#include <gtest/gtest.h>

#include "base/random.h"
#include "support/known_issue.h"
#include "test_card_ledger.h"

namespace flatlog::ledger::card {
namespace {

using enum ResultCode;

constexpr AccountId kCard = 1;
constexpr AccountId kAcquirer = 2;
constexpr AccountId kBank = 3;
constexpr Amount kCreditLimit = 1000;

enum class Sender : std::uint8_t { kGateway, kOperator };  // Only the operator has the role `clearing`.
using enum Sender;

class ReversalFundsTest : public testing::Test {
 protected:
  ReversalFundsTest() { create_ledger(4); }

  void create_ledger(StateMachineVersion version) {
    ledger_.emplace(StateMachineOptions{}, version);
    for (const AccountId id : {kCard, kAcquirer, kBank}) {
      ledger_->execute_request({.operation = Operation::kSetAccount,
                                .account_id = id,
                                .version = 1,
                                .credit_limit = id == kCard ? kCreditLimit : 0});
    }
  }
  Request make_post(AccountId account_id, AccountId counterparty_id, Amount amount, unsigned flags = 0) {
    return {.operation = Operation::kPost,
            .flags = static_cast<std::uint8_t>(flags),
            .id = {++last_id_},
            .origin_time_s = kStartTimeS,
            .account_id = account_id,
            .counterparty_id = counterparty_id,
            .amount = amount};
  }
  Request make_card_hold(AccountId account_id, Amount amount) {
    Request hold = make_post(account_id, 0, amount);
    hold.operation = Operation::kHold;
    hold.hold_id = {1};
    return hold;
  }
  ResultCode send_message(Sender sender, const Request& request) {
    ledger_->load_snapshot(ledger_->save_snapshot());
    ledger_->set_restricted(sender == kGateway);
    return ledger_->execute_request(request).code;
  }
  Request apply_message(Sender sender, const Request& request) {
    EXPECT_EQ(send_message(sender, request), kOk);
    return request;
  }
  ResultCode send_reversal(Sender sender, Request request) {
    request.flags = kReverse;
    return send_message(sender, request);
  }
  Balance get_available(AccountId id) { return ledger_->get_account(id).available; }

  std::optional<TestCardLedger> ledger_;

 private:
  std::uint64_t last_id_ = 0;
};

TEST_F(ReversalFundsTest, GatewayReversesEachPostOnceAfterAPayout) {
  for (const unsigned payout_flags : {0, kForce + 0}) {
    create_ledger(4);
    const std::array posts{apply_message(kGateway, make_post(kCard, kAcquirer, 100)),
                           apply_message(kGateway, make_post(kCard, kAcquirer, 200))};
    apply_message(kOperator, make_post(kAcquirer, kBank, 300, payout_flags));
    for (const Request& post : {posts[0], posts[1], posts[0]}) EXPECT_EQ(send_reversal(kGateway, post), kOk);
    EXPECT_EQ(get_available(kCard), kCreditLimit);
    EXPECT_EQ(get_available(kAcquirer), -300);
  }
}

TEST_F(ReversalFundsTest, EarlierDebitsAndMessagesThatTakeNoFundsStopNoReversal) {
  apply_message(kGateway, make_post(kCard, kAcquirer, 10));
  const Request refund = apply_message(kGateway, make_post(kAcquirer, kCard, 10));
  const Request post = apply_message(kGateway, make_post(kCard, kAcquirer, 100));
  apply_message(kGateway, refund);
  apply_message(kGateway, make_card_hold(kAcquirer, 0));
  EXPECT_EQ(send_message(kGateway, make_post(kAcquirer, kCard, 101)), kInsufficientFunds);
  apply_message(kOperator, make_post(kAcquirer, kBank, 100));
  EXPECT_EQ(send_reversal(kGateway, post), kOk);
}

TEST_F(ReversalFundsTest, SenderWithTheRoleClearingOverdrawsOnlyWithForce) {
  Request post = apply_message(kGateway, make_post(kCard, kAcquirer, 100));
  apply_message(kOperator, make_post(kAcquirer, kBank, 100));
  EXPECT_EQ(send_reversal(kOperator, post), kInsufficientFunds);
  post.flags = kReverse | kForce;
  EXPECT_EQ(send_message(kOperator, post), kOk);
}

TEST_F(ReversalFundsTest, ReversalNeedsTheFundsThatAGatewayMayHaveTaken) {
  const std::array<std::function<void()>, 3> debits{
      [&] { apply_message(kGateway, make_post(kAcquirer, kBank, 1)); },
      [&] { apply_message(kGateway, make_card_hold(kAcquirer, 1)); },
      [&] { EXPECT_EQ(ledger_->apply_request(ledger::make_hold(kAcquirer, 7, 1)).code, kOk); }};
  for (const auto& take_funds : debits) {
    create_ledger(4);
    const Request post = apply_message(kGateway, make_post(kCard, kAcquirer, 100));
    take_funds();
    ledger_->set_restricted(false);
    ledger_->execute_request({.operation = Operation::kSetAccount, .account_id = kAcquirer, .version = 2});
    apply_message(kOperator, make_post(kAcquirer, kBank, 1));
    EXPECT_EQ(send_reversal(kGateway, post), kInsufficientFunds);
    apply_message(kOperator, make_post(kCard, kAcquirer, 2));
    EXPECT_EQ(send_reversal(kGateway, post), kOk);
  }
}

TEST_F(ReversalFundsTest, KnownIssueReversalAfterARefundAndAPayoutLeavesTheCardholderDebited) {
  const Request post = apply_message(kGateway, make_post(kCard, kAcquirer, 100));
  apply_message(kGateway, make_post(kAcquirer, kBank, 1));
  apply_message(kOperator, make_post(kAcquirer, kBank, 99));
  send_reversal(kGateway, post);
  check_known_issue(get_available(kCard) == kCreditLimit, "the reversal gets insufficient_funds");
}

TEST_F(ReversalFundsTest, KnownIssueReversalWithTheRoleClearingAfterAPayoutLeavesTheCardholderDebited) {
  const Request post = apply_message(kOperator, make_post(kCard, kAcquirer, 100));
  apply_message(kOperator, make_post(kAcquirer, kBank, 100));
  send_reversal(kOperator, post);
  check_known_issue(get_available(kCard) == kCreditLimit, "the reversal gets insufficient_funds");
}

TEST_F(ReversalFundsTest, ReversalOfASpentCreditTakesThatOfALaterPost) {
  const Request first_post = apply_message(kGateway, make_post(kCard, kAcquirer, 100));
  apply_message(kGateway, make_post(kAcquirer, kCard, 100));
  const Request second_post = apply_message(kGateway, make_post(kCard, kAcquirer, 100));
  EXPECT_EQ(send_reversal(kGateway, first_post), kOk);
  EXPECT_EQ(send_reversal(kGateway, second_post), kInsufficientFunds);
}

TEST_F(ReversalFundsTest, PostOfVersion3NeedsTheFundsAlsoAfterTheSwitch) {
  create_ledger(3);
  const Request post = apply_message(kGateway, make_post(kCard, kAcquirer, 100));
  apply_message(kGateway, make_post(kAcquirer, kBank, 100));
  EXPECT_EQ(send_reversal(kGateway, post), kInsufficientFunds);
  ledger_->raise_version(4, 1);
  EXPECT_EQ(send_reversal(kGateway, post), kInsufficientFunds);
}

// This check uses no model. Half of the histories have no payout, and so may have no overdraft.
TEST_F(ReversalFundsTest, NoOverdraftExceedsThePayoutsOfItsAccount) {
  Random random(1);
  int overdraft_count = 0;
  for (int history = 0; history < 200; ++history) {
    create_ledger(4);
    std::vector<Request> messages;
    Balance payout_sum = 0;
    for (std::uint64_t step = 1; step <= 150; ++step) {
      const AccountId id = draw_uniform(random, kCard, kBank);
      const Amount amount = draw_uniform(random, Amount{0}, kCreditLimit);
      const int choice = draw_uniform(random, history % 2, 19);
      ledger_->set_restricted(choice != 0);
      if (choice == 0) {
        payout_sum += static_cast<Balance>(
            ledger_->execute_request(make_post(kAcquirer, kCard, amount, kPartial)).applied_amount);
      } else if (choice == 1) {
        ledger_->apply_request(ledger::make_hold(id, step + 1, amount / 4));
      } else if (choice == 2) {
        ledger_->execute_request(messages.emplace_back(make_card_hold(id, amount / 4)));
      } else if (choice < 11 || messages.empty()) {
        Request& post = messages.emplace_back(make_post(id, (id + random() % 2) % 3 + 1, amount, kPartial));
        post.hold_id = {random() % 2};
        ledger_->execute_request(post);
      } else {
        Request reversal = messages[messages.size() - 1 - random() % std::min<std::size_t>(messages.size(), 6)];
        reversal.flags = kReverse;
        ledger_->execute_request(reversal);
      }
      ASSERT_GE(std::min(get_available(kCard), get_available(kBank)), 0) << "history=" << history;
      ASSERT_GE(get_available(kAcquirer), -payout_sum) << "history=" << history;
      overdraft_count += get_available(kAcquirer) < 0 ? 1 : 0;
    }
  }
  EXPECT_GT(overdraft_count, 0);
}

}  // namespace
}  // namespace flatlog::ledger::card
