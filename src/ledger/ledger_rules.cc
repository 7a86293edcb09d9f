// The commands, queries and timers of ledger versions 1 and 2. Stored logs are replayed through this code, so any
// change of a result needs a new version.
#include <algorithm>

#include "base/check.h"
#include "ledger/ledger_machine.h"

namespace flatlog::ledger {
namespace {

using enum ResultCode;

Result make_decline(ResultCode code) { return {.code = code, .available = 0, .held = 0}; }

Result make_result(ResultCode code, const Account& account) {
  return {.code = code, .available = account.get_funds(), .held = account.held};
}

std::size_t write_result(const Result& result, ResultBuffer buffer) {
  const Amount available = result.available;
  const Amount held = result.held;
  buffer[offsetof(Result, code)] = static_cast<std::byte>(result.code);
  std::memcpy(&buffer[offsetof(Result, available)], &available, sizeof(available));
  std::memcpy(&buffer[offsetof(Result, held)], &held, sizeof(held));
  return kResultBytes;
}

// Saturates below kNoDeadline.
Nanoseconds add_duration(Nanoseconds time_ns, std::uint64_t duration_ns) {
  const std::uint64_t sum_ns = static_cast<std::uint64_t>(time_ns) + duration_ns;
  return static_cast<Nanoseconds>(std::min<std::uint64_t>(sum_ns, kNoDeadline - 1));
}

// In a release or settle, 0 leaves a field unspecified.
bool contradicts_value(std::uint64_t optional_value, std::uint64_t value) {
  return optional_value != 0 && optional_value != value;
}

// Compares a release or settle with its hold. It comes before the checks of the hold's state, so that a repeat gets
// the same decline after the hold is closed.
ResultCode check_closing_fields(const Request& request, AccountId account_id, Amount amount) {
  if (contradicts_value(request.account_id, account_id)) return kHoldMismatch;
  if (request.operation == Operation::kSettle) return request.amount > amount ? kSettleAboveHold : kOk;
  return contradicts_value(request.amount, amount) ? kHoldMismatch : kOk;
}

// Returns the answer to a hold or deposit whose id has a record.
ResultCode get_repeat_code(const Request& request, const IdRecord& record) {
  const IdState state = record.outcome.get_state();
  if (state == IdState::kReleasedEarly) {
    const bool is_conflict =
        contradicts_value(record.account_id, request.account_id) || contradicts_value(record.amount, request.amount);
    return is_conflict ? kIdConflict : kHoldReleased;
  }
  if (record.outcome.is_version_1()) return kDuplicateHold;
  if (record.account_id != request.account_id || record.amount != request.amount) return kIdConflict;
  if (state != IdState::kDeclinedHold && state != IdState::kDeposit) return kDuplicateHold;
  const auto code = static_cast<ResultCode>(record.outcome.get_value());
  return code == kOk ? kDuplicateDeposit : code;
}

// Returns the answer to a release or settle whose id has a record.
ResultCode get_closed_code(const Request& request, const IdRecord& record) {
  const IdState state = record.outcome.get_state();
  const bool is_settle = request.operation == Operation::kSettle;
  if (state == IdState::kConverted) return kHoldMismatch;
  if (state == IdState::kDeclinedHold && is_settle) return kUnknownHold;
  if (state == IdState::kReleasedEarly) {
    const bool is_conflict = (record.account_id != 0 && contradicts_value(request.account_id, record.account_id)) ||
                             (record.amount != 0 && contradicts_value(request.amount, record.amount));
    return is_conflict && !is_settle ? kIdConflict : kHoldReleased;
  }
  if (!record.outcome.is_version_1()) {
    if (const ResultCode code = check_closing_fields(request, record.account_id, record.amount); code != kOk)
      return code;
    if (state == IdState::kDeclinedHold) return kOk;  // Nothing is held, and the hold stays declined.
    if (state == IdState::kSettled && is_settle && request.amount != record.outcome.get_value()) return kIdConflict;
  }
  if (state == IdState::kSettled) return kHoldSettled;
  return state == IdState::kExpired ? kHoldExpired : kHoldReleased;
}

}  // namespace

// Flattened, because passing the small structs through memory stalls store forwarding.
[[gnu::flatten]] std::size_t Ledger::apply_command(const CommandContext& context, Bytes command, ResultBuffer result) {
  now_ns_ = context.timestamp_ns;
  const std::optional<Request> request = decode_request(command);
  if (request && (version_ >= 2 || request->flags == 0)) {
    return write_result(apply_request(*request, get_restricted_index(context, version_)), result);
  }
  const std::size_t size_bytes = version_ >= 3 ? cards_.apply_command(context, command, result) : 0;
  return size_bytes != 0 ? size_bytes : write_result(make_decline(kMalformedRequest), result);
}

std::size_t Ledger::execute_query(Bytes query, ResultBuffer result) const {
  const Request request = decode_request(query).value_or(Request{});
  if (request.operation == Operation::kGetHold) return write_hold(request.hold_id, result);
  if (request.operation != Operation::kBalance) {
    const std::size_t size_bytes = version_ >= 3 ? cards_.execute_query(query, result) : 0;
    return size_bytes != 0 ? size_bytes : write_result(make_decline(kMalformedRequest), result);
  }
  const AccountSlot slot = accounts_.find_account(request.account_id);
  return write_result(
      slot == kNoAccount ? make_decline(kUnknownAccount) : make_result(kOk, accounts_.get_account(slot)), result);
}

// A balance may include an overdue hold until the sweep reaches it.
Nanoseconds Ledger::get_query_deadline(Bytes query) const {
  const Request request = decode_request(query).value_or(Request{});
  if (request.operation != Operation::kGetHold) return version_ >= 3 ? cards_.get_query_deadline(query) : kNoDeadline;
  const auto [hold, record] = holds_.find_id(request.hold_id, IdNamespace::kHold);
  if (hold == nullptr || is_overdue(holds_.get_slot(*hold))) return kNoDeadline;
  return holds_.get_deadlines().get_deadline(holds_.get_slot(*hold));
}

// An entry adds at most one timer of each kind, so any limit above 1 keeps up with every rate.
void Ledger::advance_time(Nanoseconds timestamp_ns) {
  now_ns_ = timestamp_ns;
  if (has_overdue_hold() || (version_ >= 3 ? cards_.may_have_timer_work() : version_ == 1)) run_timers();
}

// Not inlined, so that an entry without timer work saves no registers.
[[gnu::noinline]] void Ledger::run_timers() {
  if (has_overdue_hold()) expire_holds();
  if (version_ >= 3 && cards_.may_have_timer_work()) cards_.run_timers();
  if (version_ == 1) {
    holds_.forget_holds(get_now_ms() - std::min(get_now_ms(), settings_.closed_hold_retention_ms), kMaxTimersPerEntry);
  }
}

[[gnu::flatten]] void Ledger::prefetch_commands(std::span<const Bytes> commands) const {
  if (prefetcher_.prefetch_requests(commands, accounts_, holds_)) cards_.prefetch_commands(commands);
}

Result Ledger::apply_request(const Request& request, Index restricted_index) {
  switch (request.operation) {
    case Operation::kDeposit:
      return apply_deposit(request);
    case Operation::kHold:
      return apply_hold(request, restricted_index);
    case Operation::kRelease:
    case Operation::kSettle:
      return apply_release_or_settle(request);
    default:
      return make_decline(kMalformedRequest);
  }
}

Result Ledger::apply_deposit(const Request& request) {
  if (version_ == 1 || request.hold_id == HoldId{}) return credit_account(request);
  if (const IdRecord* record = holds_.find_id(request.hold_id, IdNamespace::kDeposit).record) {
    return make_account_result(get_repeat_code(request, *record), request.account_id);
  }
  const Retention retention = get_retention(request.hold_id);
  if (const ResultCode code = admit_id(request.hold_id, retention, kDepositsFull); code != kOk)
    return make_decline(code);
  const Result result = credit_account(request);
  const Outcome outcome(IdState::kDeposit, static_cast<std::uint64_t>(result.code));
  holds_.add_record(retention, {request.hold_id, request.account_id, request.amount, outcome});
  return result;
}

Result Ledger::credit_account(const Request& request) {
  AccountSlot slot = accounts_.find_account(request.account_id);
  if (slot == kNoAccount) {
    if (request.amount > kMaxBalance) return make_decline(kBalanceOverflow);
    if (accounts_.get_account_count() >= settings_.max_accounts) return make_decline(kAccountsFull);
    slot = accounts_.create_account(request.account_id);
  }
  const Account& account = accounts_.get_account(slot);
  // The maximum credit of an overdrawn account does not fit a Balance.
  if (request.amount > std::min(account.get_max_credit(), kMaxBalance)) return make_result(kBalanceOverflow, account);
  accounts_.post_external(slot, static_cast<Balance>(request.amount));
  return make_result(kOk, account);
}

Result Ledger::apply_hold(const Request& request, Index restricted_index) {
  const auto [hold, record] = holds_.find_id(request.hold_id, IdNamespace::kHold);
  if (record != nullptr) return make_account_result(get_repeat_code(request, *record), request.account_id);
  if (hold != nullptr) {
    const bool is_same =
        hold->amount == request.amount && accounts_.get_account(hold->account_slot).id == request.account_id;
    return make_decline(is_same || version_ == 1 ? kDuplicateHold : kIdConflict);
  }
  const Retention retention = get_retention(request.hold_id);
  if (const ResultCode code = version_ == 1 ? kOk : admit_id(request.hold_id, retention, kHoldsFull); code != kOk) {
    return make_account_result(code, request.account_id);
  }
  const Result result = try_open_hold(request, retention, restricted_index);
  if (result.code != kOk && version_ >= 2) {
    const Outcome outcome(IdState::kDeclinedHold, static_cast<std::uint64_t>(result.code));
    holds_.add_record(retention, {request.hold_id, request.account_id, request.amount, outcome});
  }
  return result;
}

// Returns kOk if the outcome of an unknown id can be recorded. It precedes every decline that a repeat must get too.
ResultCode Ledger::admit_id(HoldId id, Retention retention, ResultCode code_if_full) {
  if (retention == Retention::kForgettable) return holds_.get_sources().admit_id(id, now_ns_);
  return holds_.has_space_for_hold(retention) ? kOk : code_if_full;
}

Result Ledger::try_open_hold(const Request& request, Retention retention, Index restricted_index) {
  const AccountSlot slot = accounts_.find_account(request.account_id);
  if (slot == kNoAccount) return make_decline(kUnknownAccount);
  const Account& account = accounts_.get_account(slot);
  // A client of version 2 knows no code for an account's status.
  if (request.amount > account.get_funds() || account.status != AccountStatus::kActive) {
    return make_result(kInsufficientFunds, account);
  }
  if (!holds_.has_space_for_hold(retention)) return make_result(kHoldsFull, account);

  // Distinct start times make holds with equal timeouts expire in log order.
  last_hold_start_ns_ = std::max(now_ns_, add_duration(last_hold_start_ns_, 1));
  const std::uint64_t timeout_ms = request.timeout_ms != 0 ? request.timeout_ms : settings_.default_hold_timeout_ms;
  holds_.open_hold(request.hold_id, retention, slot, request.amount,
                   add_duration(last_hold_start_ns_, timeout_ms * kMillisecond));
  accounts_.replace_held(slot, 0, request.amount);
  accounts_.record_debit(slot, request.amount, restricted_index);
  return make_result(kOk, account);
}

Result Ledger::apply_release_or_settle(const Request& request) {
  const auto [hold, record] = holds_.find_hold_to_close(request.hold_id);
  if (hold != nullptr) return try_close_hold(request, *hold);
  if (record != nullptr) return make_account_result(get_closed_code(request, *record), record->account_id);
  if (request.operation == Operation::kRelease) return apply_early_release(request);
  return make_decline(get_unknown_hold_code(request.hold_id));
}

Result Ledger::apply_early_release(const Request& request) {
  const Retention retention = get_retention(request.hold_id);
  if (retention == Retention::kForgettable) {
    if (const ResultCode code = holds_.get_sources().admit_id(request.hold_id, now_ns_); code != kOk)
      return make_decline(code);
  } else if (holds_.get_early_release_count() >= settings_.hold_capacities.max_early_releases) {
    return make_decline(kEarlyReleasesFull);
  }
  holds_.add_record(retention,
                    make_record(request.hold_id, request.account_id, request.amount, {IdState::kReleasedEarly, 0}));
  return {};
}

Result Ledger::try_close_hold(const Request& request, const OpenHold& hold) {
  const Account& account = accounts_.get_account(hold.account_slot);
  if (const ResultCode code = version_ == 1 ? kOk : check_closing_fields(request, account.id, hold.amount);
      code != kOk) {
    return make_account_result(code, account.id);
  }
  const HoldSlot slot = holds_.get_slot(hold);
  if (is_overdue(slot)) {
    expire_hold(slot);
    return make_decline(kHoldExpired);
  }
  const bool is_settle = request.operation == Operation::kSettle;
  const Amount debit = is_settle ? request.amount : 0;
  if (debit > hold.amount) return make_result(kSettleAboveHold, account);  // Version 1 checks this last.
  close_hold(slot, is_settle ? IdState::kSettled : IdState::kReleased, debit);
  return make_result(kOk, account);
}

void Ledger::close_hold(HoldSlot slot, IdState state, Amount debit) {
  const OpenHold& hold = holds_.get_open_holds()[slot];
  const Account& account = accounts_.get_account(hold.account_slot);
  CHECK_LE(debit, hold.amount);
  accounts_.settle_hold(hold.account_slot, hold.amount, debit);
  holds_.close_hold(slot, make_record(hold.id, account.id, hold.amount, {state, debit}));
}

[[gnu::noinline, gnu::flatten]] void Ledger::expire_hold(HoldSlot slot) {
  const HoldRecord hold = get_open_hold(slot);
  const Account& account = accounts_.get_account(holds_.get_open_holds()[slot].account_slot);
  close_hold(slot, IdState::kExpired, 0);
  if (expiry_observer_) expiry_observer_(make_expiry(hold, account));
}

void Ledger::expire_holds() {
  for (std::size_t count = 0; count < kMaxTimersPerEntry && has_overdue_hold(); ++count) {
    expiry_prefetcher_.prefetch_holds(accounts_, holds_, now_ns_);
    expire_hold(static_cast<HoldSlot>(holds_.get_deadlines().find_earliest_slot()));
  }
}

// Under version 1 a record has only what that version's snapshot stores, so that loading one changes no later result.
IdRecord Ledger::make_record(HoldId id, AccountId account_id, Amount amount, Outcome outcome) const {
  if (version_ == 1) return {id, 0, 0, Outcome::make_version_1(outcome.get_state(), get_now_ms())};
  return {id, account_id, amount, outcome};
}

// Adds the account's amounts to the declines that have them.
[[gnu::noinline]] Result Ledger::make_account_result(ResultCode code, AccountId account_id) const {
  if (code != kInsufficientFunds && code != kBalanceOverflow && code != kSettleAboveHold && code != kHoldsFull) {
    return make_decline(code);
  }
  const AccountSlot slot = accounts_.find_account(account_id);
  return slot == kNoAccount ? make_decline(code) : make_result(code, accounts_.get_account(slot));
}

ResultCode Ledger::get_unknown_hold_code(HoldId id) const {
  return get_retention(id) == Retention::kForgettable && holds_.get_sources().may_be_forgotten(id) ? kIdTooOld
                                                                                                   : kUnknownHold;
}

HoldRecord Ledger::get_open_hold(HoldSlot slot) const {
  CHECK_LT(slot, get_open_hold_count());
  const OpenHold& hold = holds_.get_open_holds()[slot];
  return {.hold_id = hold.id,
          .account_id = accounts_.get_account(hold.account_slot).id,
          .amount = hold.amount,
          .deadline_ns = holds_.get_deadlines().get_deadline(slot)};
}

std::size_t Ledger::write_hold(HoldId id, ResultBuffer buffer) const {
  const auto [hold, record] = holds_.find_id(id, IdNamespace::kHold);
  Result result;
  HoldDetails details;
  if (record != nullptr) {
    const IdState state = record->outcome.get_state();
    if (state == IdState::kDeclinedHold || state == IdState::kConverted) {
      return write_result(make_decline(kUnknownHold), buffer);
    }
    details.state = static_cast<HoldState>(state);
  } else if (hold == nullptr) {
    return write_result(make_decline(get_unknown_hold_code(id)), buffer);
  } else if (is_overdue(holds_.get_slot(*hold))) {
    details.state = HoldState::kExpired;
  } else {
    const HoldRecord open_hold = get_open_hold(holds_.get_slot(*hold));
    result = make_result(kOk, accounts_.get_account(hold->account_slot));
    details = {HoldState::kOpen, open_hold.account_id, open_hold.amount, open_hold.deadline_ns};
  }
  std::memcpy(buffer.data() + kResultBytes, &details, sizeof(details));
  return write_result(result, buffer) + sizeof(details);
}

}  // namespace flatlog::ledger
