#include "bench/card_flows.h"

#include <algorithm>
#include <utility>

namespace flatlog::bench {
namespace {

namespace card = ledger::card;

constexpr std::uint64_t kMaxAcquirerCount = 256;
// Of 20 new holds, one is an advice and one accepts a partial approval.
constexpr std::array<std::uint8_t, 20> kHoldFlags{card::kForce, card::kPartial};

}  // namespace

CardFlows::CardFlows(const Workload& workload, const RunIdentity& identity, FastRandom& random, RunIdGenerator& ids)
    : workload_(workload), identity_(identity), random_(random), ids_(ids) {}

bool CardFlows::needs_open_hold(Operation operation) {
  using enum Operation;
  return operation == kRelease || operation == kSettle || operation == kIncrement || operation == kPartialRelease ||
         operation == kPartialSettle;
}

// The version is above that of any earlier run on these accounts.
card::Request CardFlows::make_set_account(std::uint64_t account_index) const {
  return {.operation = card::Operation::kSetAccount,
          .account_id = identity_.first_account_id + account_index,
          .currency = kRunCurrency,
          .version = static_cast<std::uint32_t>(identity_.start_time_ns / kSecond),
          .credit_limit = get_credit_limit(account_index)};
}

CardMessage CardFlows::make_message(Operation operation, const OpenHold& hold, Nanoseconds time_ns) {
  if (operation == Operation::kRepeat || operation == Operation::kReverse) {
    if (last_request_.operation == card::Operation{}) return make_message(Operation::kHold, hold, time_ns);
    CardMessage message{last_request_, {}};
    if (operation == Operation::kReverse) message.request.flags |= card::kReverse;
    return message;
  }
  const ledger::HoldId id = ids_.generate_id();
  CardMessage message{{.id = scramble_id(id),
                       .origin_time_s = static_cast<std::uint32_t>((time_ns + identity_.wall_offset_ns) / kSecond),
                       .account_id = hold.account_id,
                       .amount = hold.amount,
                       .currency = kRunCurrency},
                      hold};
  if (!needs_open_hold(operation)) message.next_hold.hold_id = id.high;
  message.request.hold_id = {.low = id.low, .high = message.next_hold.hold_id};
  fill_message(operation, message);
  if (message.request.operation != card::Operation::kAdjust) last_request_ = message.request;
  return message;
}

void CardFlows::fill_message(Operation operation, CardMessage& message) {
  using enum Operation;
  card::Request& request = message.request;
  ledger::Amount& next_amount = message.next_hold.amount;
  if (operation == kHold || operation == kIncrement) {
    request.operation = card::Operation::kHold;
    request.timeout_s = static_cast<std::uint32_t>((workload_.hold_timeout_ns + kSecond - 1) / kSecond);
    if (operation == kHold) request.flags = kHoldFlags.at(random_.draw_below(kHoldFlags.size()));
    if (operation == kIncrement) next_amount += request.amount = 1 + random_.draw_below(1000);
    return;
  }
  if (operation == kRelease || operation == kPartialRelease) {
    request.operation = card::Operation::kAdjust;
    next_amount = request.amount = operation == kRelease ? 0 : (request.amount + 1) / 2;
    return;
  }
  request.operation = card::Operation::kPost;
  request.counterparty_id = draw_acquirer(request.account_id);
  request.flags = operation == kPurchase ? 0 : card::kForce;
  if (operation == kPartialSettle) {
    next_amount -= request.amount /= 2;
    return;
  }
  next_amount = 0;
  if (operation == kSettle) {
    request.flags |= card::kFinal;
    request.amount = 1 + random_.draw_below(request.amount * 6 / 5);  // With a tip, it exceeds the hold.
    return;
  }
  request.hold_id = {};
  if (operation == kRefund) std::swap(request.account_id, request.counterparty_id);
}

// The acquirers are the last accounts, which are the least busy as cards.
ledger::AccountId CardFlows::draw_acquirer(ledger::AccountId account_id) {
  const ledger::AccountId last_id = identity_.first_account_id + workload_.account_count - 1;
  const ledger::AccountId id = last_id - random_.draw_below(std::min(kMaxAcquirerCount, workload_.account_count - 1));
  return id == account_id ? id - 1 : id;
}

}  // namespace flatlog::bench
