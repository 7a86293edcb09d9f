#include "bench/ledger_model.h"

#include <algorithm>

#include "base/prefetch.h"
#include "base/units.h"

namespace flatlog::bench {

using ledger::HoldState;
using ledger::Operation;
using ledger::Request;
using ledger::Result;
using enum ledger::ResultCode;

namespace {

bool are_both_set_and_different(std::uint64_t left, std::uint64_t right) {
  return left != 0 && right != 0 && left != right;
}

}  // namespace

LedgerModel::LedgerModel(const LedgerModelOptions& options) : options_(options), accounts_(options.account_count) {}

void LedgerModel::run_timers(Nanoseconds time_ns) {
  for (std::size_t count = 0; count < ledger::kMaxTimersPerEntry && expire_next_hold(time_ns);) ++count;
}

bool LedgerModel::expire_next_hold(Nanoseconds time_ns) {
  while (!deadlines_.empty() && deadlines_.front().deadline_ns <= time_ns) {
    const ledger::HoldId id = deadlines_.front().id;
    deadlines_.pop_front();
    if (const Record* hold = find_record({id}); hold != nullptr && hold->state == HoldState::kOpen) {
      close_hold(id, HoldState::kExpired, 0);
      return true;
    }
  }
  return false;
}

CapacityConditions LedgerModel::get_conditions(const Request& request) const {
  return {.is_full = request.operation == Operation::kDeposit
                         ? account_count_ >= options_.max_accounts
                         : records_.size() - remembered_.size() >= options_.max_open_holds,
          .is_too_old = request.hold_id.high <= watermarks_.at(get_factory_index(request.hold_id)) &&
                        find_record(make_record_name(request)) == nullptr};
}

Result LedgerModel::compute_result(const Request& request, CapacityConditions conditions, Nanoseconds time_ns) const {
  if (request.operation == Operation::kBalance) {
    return make_result(has_account(request.account_id) ? kOk : kUnknownAccount, request.account_id);
  }
  const Record* record = find_record(make_record_name(request));
  const bool is_open = record != nullptr && record->state == HoldState::kOpen && record->deadline_ns > time_ns;
  if (conditions.is_too_old && !is_open) return {kIdTooOld};
  if (request.operation > Operation::kHold) {
    if (record != nullptr) return compute_close(request, *record, time_ns);
    return {request.operation == Operation::kSettle ? kUnknownHold : kOk};
  }
  if (record != nullptr) return compute_repeat(request, *record);
  return request.operation == Operation::kDeposit ? compute_deposit(request, conditions.is_full)
                                                  : compute_hold(request, conditions.is_full);
}

// Returns `code` with the account's amounts.
Result LedgerModel::make_result(ledger::ResultCode code, ledger::AccountId account_id) const {
  const Account account = get_account(account_id).value_or(Account{});
  return {code, account.available, account.held};
}

Result LedgerModel::compute_deposit(const Request& request, bool is_full) const {
  const Account account = get_account(request.account_id).value_or(Account{});
  if (request.amount > ledger::kMaxBalance - account.available - account.held) {
    return make_result(kBalanceOverflow, request.account_id);
  }
  if (is_full && !has_account(request.account_id)) return {kAccountsFull};
  return {kOk, account.available + request.amount, account.held};
}

Result LedgerModel::compute_hold(const Request& request, bool is_full) const {
  const std::optional<Account>& account = get_account(request.account_id);
  if (!account) return {kUnknownAccount};
  if (request.amount > account->available) return make_result(kInsufficientFunds, request.account_id);
  if (is_full) return make_result(kHoldsFull, request.account_id);
  return {kOk, account->available - request.amount, account->held + request.amount};
}

Result LedgerModel::compute_repeat(const Request& request, const Record& original) const {
  const bool is_early_release = original.state == HoldState::kReleasedEarly;
  if ((original.account_id != request.account_id && (original.account_id != 0 || !is_early_release)) ||
      (original.amount != request.amount && (original.amount != 0 || !is_early_release))) {
    return {kIdConflict};
  }
  if (is_early_release) return {kHoldReleased};
  if (original.code == kOk) return {request.operation == Operation::kDeposit ? kDuplicateDeposit : kDuplicateHold};
  if (original.code == kUnknownAccount || original.code == kAccountsFull) return {original.code};
  return make_result(original.code, request.account_id);
}

Result LedgerModel::compute_close(const Request& request, const Record& hold, Nanoseconds time_ns) const {
  const bool is_settle = request.operation == Operation::kSettle;
  if (hold.state == HoldState::kReleasedEarly) {
    const bool is_different = are_both_set_and_different(request.account_id, hold.account_id) ||
                              are_both_set_and_different(request.amount, hold.amount);
    return {is_different && !is_settle ? kIdConflict : kHoldReleased};
  }
  if (is_settle && hold.code != kOk) return {kUnknownHold};
  if (request.account_id != 0 && request.account_id != hold.account_id) return {kHoldMismatch};
  if (!is_settle && request.amount != 0 && request.amount != hold.amount) return {kHoldMismatch};
  if (hold.code != kOk) return {kOk};
  const ledger::Amount debit = is_settle ? request.amount : 0;
  if (debit > hold.amount) return make_result(kSettleAboveHold, hold.account_id);
  if (hold.state == HoldState::kSettled) return {is_settle && debit != hold.debit ? kIdConflict : kHoldSettled};
  if (hold.state == HoldState::kReleased) return {kHoldReleased};
  if (hold.state == HoldState::kExpired || hold.deadline_ns <= time_ns) return {kHoldExpired};
  const Account account = get_account(hold.account_id).value_or(Account{});
  return {kOk, account.available + hold.amount - debit, account.held - hold.amount};
}

void LedgerModel::apply_result(const Request& request, const Result& result, Nanoseconds time_ns) {
  if (result.code == kIdTooOld) return;
  const bool is_settle = request.operation == Operation::kSettle;
  const Record* record = find_record(make_record_name(request));
  if (record == nullptr) {
    if (!is_settle) add_record(request, result, time_ns);
  } else if (record->state == HoldState::kOpen && result.code == kHoldExpired) {
    close_hold(request.hold_id, HoldState::kExpired, 0);
  } else if (record->state == HoldState::kOpen && result.code == kOk) {
    close_hold(request.hold_id, is_settle ? HoldState::kSettled : HoldState::kReleased, is_settle ? request.amount : 0);
  }
}

void LedgerModel::add_record(const Request& request, const Result& result, Nanoseconds time_ns) {
  const RecordName name = make_record_name(request);
  Record& record = records_[name.get_key()];
  record = {.code = result.code, .account_id = request.account_id, .amount = request.amount};
  if (request.operation == Operation::kRelease) {
    record.state = HoldState::kReleasedEarly;
  } else if (result.code == kOk) {
    store_account(request.account_id, {result.available, result.held});
  }
  if (request.operation != Operation::kHold || result.code != kOk) {
    remember_id(name);
    return;
  }
  last_hold_start_ns_ = std::max(time_ns, last_hold_start_ns_ + 1);
  record.state = HoldState::kOpen;
  record.deadline_ns = last_hold_start_ns_ + (request.timeout_ms * kMillisecond);
  deadlines_.push_back({name.id, record.deadline_ns});
}

void LedgerModel::close_hold(ledger::HoldId id, HoldState state, ledger::Amount debit) {
  Record& hold = records_[RecordName{id}.get_key()];
  const Account account = get_account(hold.account_id).value_or(Account{});
  store_account(hold.account_id, {account.available + hold.amount - debit, account.held - hold.amount});
  hold.state = state;
  hold.debit = debit;
  remember_id({id});
}

void LedgerModel::remember_id(const RecordName& name) {
  remembered_.push_back(name);
  if (remembered_.size() <= options_.max_remembered_ids) return;
  const RecordName& oldest = remembered_.front();
  std::uint64_t& watermark = watermarks_.at(get_factory_index(oldest.id));
  watermark = std::max(watermark, oldest.id.high);
  records_.erase_key(oldest.get_key());
  remembered_.pop_front();
}

void LedgerModel::store_account(ledger::AccountId id, const Account& account) {
  if (!has_account(id)) ++account_count_;
  accounts_[id - options_.first_account_id] = account;
}

void LedgerModel::prefetch_account(const Request& request) const {
  const Record* hold = request.operation > Operation::kHold ? find_record({request.hold_id}) : nullptr;
  const std::uint64_t index = (hold != nullptr ? hold->account_id : request.account_id) - options_.first_account_id;
  if (index < accounts_.size()) prefetch_for_write(&accounts_[index]);
}

}  // namespace flatlog::bench
