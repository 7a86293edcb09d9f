#include "bench/ledger_model.h"

#include <algorithm>

#include "base/prefetch.h"
#include "base/units.h"

namespace flatlog::bench {

using ledger::HoldState;
using ledger::Operation;
using ledger::Request;
using ledger::Result;
using ledger::ResultCode;

LedgerModel::LedgerModel(const LedgerModelOptions& options) : options_(options), accounts_(options.account_count) {}

void LedgerModel::run_timers(Nanoseconds time_ns) {
  for (std::size_t count = 0; count < ledger::kMaxTimersPerEntry && expire_next_hold(time_ns);) ++count;
  for (std::size_t count = 0; count < ledger::kMaxTimersPerEntry && forget_next_hold(time_ns);) ++count;
}

bool LedgerModel::expire_next_hold(Nanoseconds time_ns) {
  while (!deadlines_.empty() && deadlines_.front().time_ns <= time_ns) {
    const Timer timer = deadlines_.front();
    deadlines_.pop_front();
    const Hold* hold = find_hold(timer.hold_id);
    if (hold != nullptr && hold->deadline_ns == timer.time_ns && expire_hold(timer.hold_id, time_ns)) return true;
  }
  return false;
}

// Returns false if the hold is not open.
bool LedgerModel::expire_hold(std::uint64_t hold_id, Nanoseconds time_ns) {
  const Hold* hold = find_hold(hold_id);
  if (hold == nullptr || hold->state != HoldState::kOpen) return false;
  const Account account = get_account(hold->account_id).value_or(Account{});
  store_account(hold->account_id, {account.available + hold->amount, account.held - hold->amount});
  close_hold(hold_id, HoldState::kExpired, time_ns);
  return true;
}

bool LedgerModel::is_retention_over(Nanoseconds closing_time_ns, Nanoseconds time_ns) const {
  return (closing_time_ns + options_.closed_hold_retention_ns) / kMillisecond < time_ns / kMillisecond;
}

bool LedgerModel::forget_next_hold(Nanoseconds time_ns) {
  if (closings_.empty() || !is_retention_over(closings_.front().time_ns, time_ns)) return false;
  forget_hold({closings_.front().hold_id}, time_ns);
  closings_.pop_front();
  return true;
}

bool LedgerModel::forget_hold(const ledger::HoldId& hold_id, Nanoseconds time_ns) {
  const Hold* hold = find_hold(hold_id.low);
  if (hold == nullptr || hold->state == HoldState::kOpen) return false;
  // In a shared cluster the model can expire a hold later than the ledger, which did so at its deadline or after it.
  const Nanoseconds closing_time_ns = hold->state == HoldState::kExpired ? hold->deadline_ns : hold->closing_time_ns;
  if (!is_retention_over(closing_time_ns, time_ns)) return false;
  if (hold->state == HoldState::kReleasedEarly) --early_release_count_;
  holds_.erase_key(hold_id.low);
  return true;
}

bool LedgerModel::is_table_full(const Request& request) const {
  if (request.operation == Operation::kDeposit) return account_count_ >= options_.max_accounts;
  if (request.operation == Operation::kHold) return holds_.size() - early_release_count_ >= options_.max_holds;
  return early_release_count_ >= options_.max_early_releases;
}

Result LedgerModel::compute_result(const Request& request, bool is_full, Nanoseconds time_ns) const {
  if (request.operation == Operation::kDeposit) return compute_deposit(request, is_full);
  if (request.operation == Operation::kHold) return compute_hold(request, is_full);
  if (request.operation != Operation::kBalance) return compute_close(request, is_full, time_ns);
  const std::optional<Account>& account = get_account(request.account_id);
  return account ? Result{ResultCode::kOk, account->available, account->held} : Result{ResultCode::kUnknownAccount};
}

Result LedgerModel::compute_deposit(const Request& request, bool is_full) const {
  const Account account = get_account(request.account_id).value_or(Account{});
  if (request.amount > ledger::kMaxBalance - account.available - account.held) {
    return {ResultCode::kBalanceOverflow, account.available, account.held};
  }
  if (is_full && !has_account(request.account_id)) return {ResultCode::kAccountsFull};
  return {ResultCode::kOk, account.available + request.amount, account.held};
}

Result LedgerModel::compute_hold(const Request& request, bool is_full) const {
  if (const Hold* hold = find_hold(request.hold_id.low)) {
    return {hold->state == HoldState::kReleasedEarly ? ResultCode::kHoldReleased : ResultCode::kDuplicateHold};
  }
  const std::optional<Account>& account = get_account(request.account_id);
  if (!account) return {ResultCode::kUnknownAccount};
  if (request.amount > account->available) return {ResultCode::kInsufficientFunds, account->available, account->held};
  if (is_full) return {ResultCode::kHoldsFull, account->available, account->held};
  return {ResultCode::kOk, account->available - request.amount, account->held + request.amount};
}

Result LedgerModel::compute_close(const Request& request, bool is_full, Nanoseconds time_ns) const {
  const bool is_settle = request.operation == Operation::kSettle;
  const Hold* hold = find_hold(request.hold_id.low);
  if (hold == nullptr && is_settle) return {ResultCode::kUnknownHold};
  if (hold == nullptr) return {is_full ? ResultCode::kEarlyReleasesFull : ResultCode::kOk};
  if (hold->state == HoldState::kSettled) return {ResultCode::kHoldSettled};
  if (hold->state == HoldState::kExpired) return {ResultCode::kHoldExpired};
  if (hold->state != HoldState::kOpen) return {ResultCode::kHoldReleased};
  if (hold->deadline_ns <= time_ns) return {ResultCode::kHoldExpired};
  const Account account = get_account(hold->account_id).value_or(Account{});
  const ledger::Amount debit = is_settle ? request.amount : 0;
  if (debit > hold->amount) return {ResultCode::kSettleAboveHold, account.available, account.held};
  return {ResultCode::kOk, account.available + hold->amount - debit, account.held - hold->amount};
}

void LedgerModel::apply_result(const Request& request, const Result& result, Nanoseconds time_ns) {
  if (result.code == ResultCode::kHoldExpired) expire_hold(request.hold_id.low, time_ns);
  if (result.code != ResultCode::kOk) return;
  const Account account{result.available, result.held};
  const std::uint64_t hold_id = request.hold_id.low;
  if (request.operation == Operation::kDeposit) {
    store_account(request.account_id, account);
  } else if (request.operation == Operation::kHold) {
    store_account(request.account_id, account);
    last_hold_start_ns_ = std::max(time_ns, last_hold_start_ns_ + 1);
    const Nanoseconds deadline_ns = last_hold_start_ns_ + (request.timeout_ms * kMillisecond);
    holds_[hold_id] = {HoldState::kOpen, request.account_id, request.amount, deadline_ns};
    deadlines_.push_back({hold_id, deadline_ns});
  } else if (const Hold* hold = find_hold(hold_id)) {
    store_account(hold->account_id, account);
    close_hold(hold_id, request.operation == Operation::kSettle ? HoldState::kSettled : HoldState::kReleased, time_ns);
  } else {
    ++early_release_count_;
    close_hold(hold_id, HoldState::kReleasedEarly, time_ns);
  }
}

void LedgerModel::store_account(ledger::AccountId id, const Account& account) {
  if (!has_account(id)) ++account_count_;
  accounts_[id - options_.first_account_id] = account;
}

void LedgerModel::prefetch_account(const Request& request) const {
  const Hold* hold = request.operation > Operation::kHold ? find_hold(request.hold_id.low) : nullptr;
  const std::uint64_t index = (hold != nullptr ? hold->account_id : request.account_id) - options_.first_account_id;
  if (index < accounts_.size()) prefetch_for_write(&accounts_[index]);
}

void LedgerModel::close_hold(std::uint64_t hold_id, HoldState state, Nanoseconds time_ns) {
  Hold& hold = holds_[hold_id];
  hold.state = state;
  hold.closing_time_ns = time_ns;
  closings_.push_back({hold_id, time_ns});
}

}  // namespace flatlog::bench
