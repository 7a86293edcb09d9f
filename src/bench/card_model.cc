#include "bench/card_model.h"

#include <algorithm>

#include "bench/card_flows.h"

namespace flatlog::bench {
namespace {

namespace card = ledger::card;
using enum ledger::ResultCode;
using ledger::Amount;
using ledger::Balance;

constexpr int kMaxExpiriesPerEntry = 4;

// No id of a run has this key.
constexpr std::uint64_t kNoHoldKey = ~std::uint64_t{0};

std::uint64_t get_key(card::Id id) { return id == card::Id{} ? kNoHoldKey : get_dense_key(unscramble_id(id)); }

}  // namespace

void CardModel::run_timers(Nanoseconds time_ns) {
  time_ns_ = time_ns;
  const std::int64_t now_s = time_ns / kSecond;
  for (int count = 0; count < kMaxExpiriesPerEntry && !deadlines_.empty() && deadlines_.begin()->first <= now_s;
       ++count) {
    store_hold(hold_keys_[deadlines_.begin()->second], {});
  }
  for (; !outcome_keys_.empty() && outcome_keys_.front().first < now_s - options_.id_retention_s;
       outcome_keys_.pop_front()) {
    outcomes_.erase_key(outcome_keys_.front().second);
  }
}

card::Result CardModel::apply_command(const card::EncodedRequest& request, Index index) {
  card::Result result;
  if (request.operation == card::Operation::kSetAccount) {
    result = set_account(request);
  } else {
    const std::uint64_t key = get_key(request.hold_id);
    const Hold* stored_hold = holds_.find_value(key);
    const bool is_open = stored_hold != nullptr && stored_hold->deadline_s > time_ns_ / kSecond;
    Hold hold = is_open ? *stored_hold : Hold{request.account_id};
    if (!is_open) store_hold(key, {});
    result = apply_message(request, hold, index);
    store_hold(key, hold);
    if (is_open) result.flags |= card::kHoldWasOpen;
    result.hold_remaining = hold.remaining;
  }
  const card::AccountResult account = read_account(request.account_id);
  result.flags |= card::kHasBalances;
  std::tie(result.posted, result.held, result.available) = std::tie(account.posted, account.held, account.available);
  return result;
}

card::AccountResult CardModel::read_account(ledger::AccountId id) const {
  const auto& [posted, held, credit_limit, version] = accounts_.at(id - options_.first_account_id);
  return {.currency = kRunCurrency,
          .version = version,
          .posted = posted,
          .held = held,
          .available = posted + static_cast<Balance>(credit_limit - held),
          .credit_limit = credit_limit};
}

card::Result CardModel::set_account(const card::EncodedRequest& request) {
  Account& account = get_account(request.account_id);
  if (account.version == request.origin_time_or_version) return {.flags = card::kIsRepeat};
  account.version = request.origin_time_or_version;
  account.credit_limit = request.amount_or_credit_limit;
  return {};
}

card::Result CardModel::apply_message(const card::EncodedRequest& request, Hold& hold, Index index) {
  const std::int64_t age_s = (time_ns_ / kSecond) - request.origin_time_or_version;
  if (age_s > options_.id_retention_s) return {.code = kIdTooOld};
  if (-age_s > card::kMaxClockLeadS) return {.code = kIdTooNew};
  const std::uint64_t key = get_key(request.id);
  const bool is_reversal = (request.flags & card::kReverse) != 0;
  const bool is_known = outcomes_.find_value(key) != nullptr;
  MessageOutcome& outcome = outcomes_[key];
  if (!is_known) {
    outcome = is_reversal ? MessageOutcome{kReversed, 0, index} : evaluate_message(request, hold, index);
    outcome_keys_.emplace_back(request.origin_time_or_version, key);
  }
  card::Result result{.applied_amount = outcome.applied_amount, .original_index = outcome.index};
  if (is_known && (!is_reversal || outcome.code == kReversed)) result.flags = card::kIsRepeat;
  if (!is_reversal) {
    result.code = outcome.code;
    if (result.code != kOk) result.applied_amount = 0;
  } else if (std::exchange(outcome.code, kReversed) == kOk) {
    if (request.operation == card::Operation::kPost) {
      move_funds(request, -static_cast<Balance>(outcome.applied_amount));
    } else {
      hold.remaining -= std::min(hold.remaining, outcome.applied_amount);
    }
  }
  return result;
}

CardModel::MessageOutcome CardModel::evaluate_message(const card::EncodedRequest& request, Hold& hold, Index index) {
  Amount amount = request.amount_or_credit_limit;
  if (request.operation == card::Operation::kAdjust) {
    const Amount remaining = std::min(amount - std::min(amount, hold.captured), hold.remaining);
    return {kOk, std::exchange(hold.remaining, remaining) - remaining, index};
  }
  const bool is_post = request.operation == card::Operation::kPost;
  if ((request.flags & card::kForce) == 0) {
    const Balance balance = read_account(request.account_id).available + (is_post ? Balance(hold.remaining) : 0);
    const auto funds = static_cast<Amount>(std::max<Balance>(balance, 0));
    if (amount > funds && (funds == 0 || (request.flags & card::kPartial) == 0)) return {kInsufficientFunds, 0, index};
    amount = std::min(amount, funds);
  }
  if (is_post) {
    move_funds(request, static_cast<Balance>(amount));
    hold.captured += amount;
    hold.remaining -= (request.flags & card::kFinal) != 0 ? hold.remaining : std::min(hold.remaining, amount);
  } else {
    const std::int64_t start_s = (time_ns_ + kSecond - 1) / kSecond;
    hold.deadline_s = std::max(hold.deadline_s, start_s + static_cast<std::int64_t>(request.argument));
    hold.remaining += amount;
  }
  return {kOk, amount, index};
}

void CardModel::move_funds(const card::EncodedRequest& post, Balance amount) {
  get_account(post.account_id).posted -= amount;
  get_account(post.argument).posted += amount;
}

// Deletes the hold if `hold.remaining` is 0.
void CardModel::store_hold(std::uint64_t key, Hold hold) {
  if (const Hold* previous = holds_.find_value(key)) {
    get_account(previous->account_id).held -= previous->remaining;
    deadlines_.erase({previous->deadline_s, previous->position});
    hold.position = previous->position;
  } else if (hold.remaining != 0) {
    hold.position = hold_keys_.size();
    hold_keys_.push_back(key);
  } else {
    return;
  }
  if (hold.remaining != 0) {
    get_account(hold.account_id).held += hold.remaining;
    deadlines_.emplace(hold.deadline_s, hold.position);
    holds_[key] = hold;
    return;
  }
  if (hold_keys_.back() != key) {
    Hold& last = holds_[hold_keys_[hold.position] = hold_keys_.back()];
    deadlines_.erase({last.deadline_s, std::exchange(last.position, hold.position)});
    deadlines_.emplace(last.deadline_s, last.position);
  }
  hold_keys_.pop_back();
  holds_.erase_key(key);
}

}  // namespace flatlog::bench
