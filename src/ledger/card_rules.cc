// The card commands, in the order of the rules in docs/guide/ledger.md.
#include <algorithm>

#include "base/bytes.h"
#include "base/check.h"
#include "ledger/card_ledger.h"
#include "ledger/card_request.h"

namespace flatlog::ledger::card {
namespace {

using enum ResultCode;

bool is_request_for_funds(const Request& request) {
  return request.operation != Operation::kAdjust && !request.has_flag(kForce);
}

bool is_forced_post(const Request& request) {
  return request.operation == Operation::kPost && request.has_flag(kForce);
}

// A message of the role `authorizer` that has no effect does not decide a post of the role `clearing`.
bool replaces_outcome(const Request& request, const OutcomeRow& outcome) {
  return is_forced_post(request) && !request.has_flag(kReverse) && outcome.is_version_4() && !outcome.is_forced() &&
         outcome.get_code() != kOk;
}

// Whether `request` and the version 4 `outcome` disagree about `force`, in a way that changes the booked amount.
bool has_force_conflict(const Request& request, const OutcomeRow& outcome) {
  if (request.has_flag(kReverse)) return outcome.is_forced() && !request.has_flag(kForce);
  return is_forced_post(request) && outcome.get_code() == kOk && outcome.get_applied_amount() != request.amount;
}

Amount subtract_saturated(Amount left, Amount right) { return left - std::min(left, right); }
Amount add_saturated(Amount left, Amount right) { return left + std::min(right, ~left); }

}  // namespace

// Flattened, because passing the structs through memory stalls store forwarding.
[[gnu::flatten]] std::size_t CardLedger::apply_command(const CommandContext& context, Bytes command,
                                                       ResultBuffer buffer) {
  if (!has_request_size(command)) return 0;
  const EncodedRequest encoded = load_request(command);
  if (!is_command(encoded.operation) || find_encoding_error(encoded) != nullptr) return 0;
  if (is_message(encoded.operation)) [[likely]] {
    apply_message(expand_request(encoded), context, buffer);
  } else if (version_ >= 4 || encoded.id == Id{}) {
    apply_set_account(expand_request(encoded), buffer);
  } else {
    return 0;
  }
  return sizeof(Result);
}

void CardLedger::apply_set_account(const Request& request, ResultBuffer buffer) {
  AccountSlot slot = accounts_.find_account(request.account_id);
  const Account account = slot == kNoAccount ? Account{} : accounts_.get_account(slot);
  Decision result;
  if (account.currency != 0 && account.currency != request.currency) {
    result.code = kCurrencyMismatch;
  } else if (request.version <= account.version) {
    const bool is_repeat = request.version != 0 && request.version == account.version &&
                           request.currency == account.currency && request.credit_limit == account.credit_limit &&
                           request.status == account.status;
    result = is_repeat ? Decision{.flags = kIsRepeat} : Decision{.code = kStaleVersion};
  } else if (request.expected_next_version != 0 && request.expected_next_version != account.version + 1) {
    result.code = kStaleVersion;
  } else if (subtract_saturated(request.credit_limit, account.credit_limit) > account.get_max_credit()) {
    result.code = kBalanceOverflow;
  } else if (slot == kNoAccount && accounts_.get_account_count() >= settings_.max_accounts) {
    result.code = kAccountsFull;
  } else {
    if (slot == kNoAccount) slot = accounts_.create_account(request.account_id);
    accounts_.set_terms(slot, request.version, request.currency, request.credit_limit, request.status);
  }
  write_result(result, slot, 0, buffer);
}

void CardLedger::apply_message(const Request& request, const CommandContext& context, ResultBuffer buffer) {
  const AccountSlot slot = accounts_.find_account(request.account_id);
  Message message{.request = request,
                  .index = context.index,
                  .restricted_index = get_restricted_index(context, version_),
                  .account_slot = slot,
                  .counterparty_slot =
                      request.operation == Operation::kPost ? accounts_.find_account(request.counterparty_id) : slot,
                  .hold = find_card_hold(slot, request.hold_id)};
  if (is_overdue(message.hold)) [[unlikely]] {
    message.hold.is_packed() ? expire_packed_row(message.hold.packed_address) : expire_row(message.hold.address);
    message.hold = message.hold.get_closed_hold();
  }
  if (!message.hold.is_open() && !request.has_flag(kReverse)) find_version_2_hold(message.hold);

  const bool hold_was_open = message.hold.is_open();
  Decision result = request.has_flag(kBatch) ? apply_batch_row(message) : apply_online_message(message);
  if (hold_was_open) result.flags |= kHoldWasOpen;
  write_result(result, slot, message.hold.row.remaining, buffer);
}

CardLedger::Decision CardLedger::apply_online_message(Message& message) {
  const Request& request = message.request;
  const CardKey key = make_outcome_key(request.origin_time_s, request.id);
  const RowAddress address = table_.find_row(key);
  if (is_too_old(request.origin_time_s, address)) return {.code = kIdTooOld};
  const bool is_new = address == kNoRow;
  if (!is_new && !replaces_outcome(request, table_.get_row<OutcomeRow>(address))) return apply_repeat(message, address);
  // Only now, because the message may have been applied before the wall clocks stepped.
  if (window_.is_too_new(request.origin_time_s, get_time()) ||
      window_.is_between_windows(request.origin_time_s, get_time())) {
    return {.code = kIdTooNew};
  }

  const bool is_reversal = request.has_flag(kReverse);
  const Effect effect = is_reversal ? Effect{.code = kReversed} : evaluate_message(message);
  if (!has_space(message, effect, is_new ? 1 : 0)) return {.code = kIdsFull};
  apply_effect(message, effect);
  const OutcomeRow outcome = create_outcome(message, key, effect);
  is_new ? table_.add_outcome(outcome) : table_.replace_outcome(address, outcome);
  return {.code = is_reversal ? kOk : effect.code,
          .applied_amount = effect.applied_amount,
          .original_index = message.index};
}

OutcomeRow CardLedger::create_outcome(const Message& message, const CardKey& key, const Effect& effect) const {
  const Fingerprint fingerprint =
      compute_fingerprint(message.request, message.index & OutcomeRow::kMaxOriginalIndex, fingerprint_key_);
  auto outcome = OutcomeRow::create_row(key, fingerprint, effect.code, effect.applied_amount, message.index);
  if (version_ >= 4) outcome.set_version_4(is_forced_post(message.request));
  return outcome;
}

// Applies a message whose id has the outcome at `address`. An outcome keeps the rules of the version that recorded it.
CardLedger::Decision CardLedger::apply_repeat(Message& message, RowAddress address) {
  const Request& request = message.request;
  auto outcome = table_.get_row<OutcomeRow>(address);
  const bool is_version_4 = outcome.is_version_4();
  // Also after a conflict, because the sender may then book the post in a batch, and a repeat must not replace this.
  if (is_version_4 && is_forced_post(request) && !request.has_flag(kReverse)) {
    outcome.set_version_4(/*is_forced=*/true);
    table_.replace_outcome(address, outcome);
  }
  if ((is_version_4 && has_force_conflict(request, outcome)) ||
      !outcome.has_fingerprint(
          compute_fingerprint(request, outcome.get_index(), is_version_4 ? fingerprint_key_ : 0))) {
    return {.code = kIdConflict};
  }
  const ResultCode code = outcome.get_code();
  Decision result{
      .flags = kIsRepeat, .applied_amount = outcome.get_applied_amount(), .original_index = outcome.get_index()};
  if (!request.has_flag(kReverse)) {
    result.code = code;
    if (code != kOk) result.applied_amount = 0;
    return result;
  }
  if (code != kReversed) {
    const ResultCode undo_code = code == kOk ? undo_message(message, outcome) : kOk;
    if (undo_code != kOk) return {.code = undo_code};
    outcome.set_code(kReversed);
    result.flags = 0;
  }
  if (is_version_4 && is_forced_post(request)) outcome.set_version_4(/*is_forced=*/true);
  table_.replace_outcome(address, outcome);
  return result;
}

ResultCode CardLedger::undo_message(Message& message, const OutcomeRow& outcome) {
  const Amount applied_amount = outcome.get_applied_amount();
  // The parties of an applied message exist, so its fingerprint collides with this one's.
  if (message.account_slot == kNoAccount || message.counterparty_slot == kNoAccount) return kIdConflict;
  if (message.request.operation == Operation::kHold) {
    HoldRow row = message.hold.row;
    row.remaining = subtract_saturated(row.remaining, applied_amount);
    store_hold(message.hold, row);
    return kOk;
  }
  const Account& account = accounts_.get_account(message.account_slot);
  const Account& counterparty = accounts_.get_account(message.counterparty_slot);
  // Without the funds check, a restricted sender could spend the amount from the counterparty, and then take it back
  // too, without limit. If none has taken any funds since the post, only the role `clearing` can have spent them.
  const bool needs_funds = message.restricted_index == 0 || !outcome.is_version_4() ||
                           counterparty.restricted_debit_index > outcome.get_index();
  if (!message.request.has_flag(kForce)) {
    if (account.currency != counterparty.currency && account.currency != 0 && counterparty.currency != 0) {
      return kCurrencyMismatch;
    }
    // A sender can find collisions of version 3's fingerprint, and so name any counterparty.
    if (!outcome.is_version_4() && counterparty.status != AccountStatus::kActive) {
      return counterparty.status == AccountStatus::kClosed ? kAccountClosed : kAccountFrozen;
    }
    if (needs_funds && applied_amount > counterparty.get_funds()) return kInsufficientFunds;
  }
  if (applied_amount > counterparty.get_max_debit() || applied_amount > account.get_max_credit()) {
    return kBalanceOverflow;
  }
  accounts_.move_funds(message.counterparty_slot, message.account_slot, applied_amount);
  // The post's own credit may be spent, so this may have taken that of a later post.
  if (needs_funds) accounts_.record_debit(message.counterparty_slot, applied_amount, message.restricted_index);
  return kOk;
}

CardLedger::Decision CardLedger::apply_batch_row(Message& message) {
  const Request& request = message.request;
  if (request.origin_time_s < get_now_s() - kBatchRetentionS) return {.code = kIdTooOld};
  const CardKey key = make_batch_key(request.id);
  const RowAddress address = table_.find_row(key);
  auto batch =
      address == kNoRow ? BatchRow{make_row_id(get_batch_id(request.id), 1)} : table_.get_row<BatchRow>(address);
  if (request.id.low < batch.next_row_id.low) return {.code = kRowProcessed, .flags = kIsRepeat};
  if (window_.is_too_new(request.origin_time_s, get_time())) return {.code = kIdTooNew};
  if (request.id.low > batch.next_row_id.low) return {.code = kRowOutOfOrder};

  const Effect effect = evaluate_message(message);
  if (!has_space(message, effect, address == kNoRow ? 1 : 0)) {
    return {.code = address == kNoRow ? kBatchesFull : kHoldsFull};
  }
  apply_effect(message, effect);
  ++batch.next_row_id.low;
  Amount& sum = effect.code == kOk ? batch.applied_sum : batch.declined_sum;
  sum = add_saturated(sum, request.amount);
  batch.tag += effect.code == kOk ? 0 : 1;
  const std::uint64_t retention_s = std::max(kBatchRetentionS, version_ >= 4 ? request.timeout_s : 0);
  batch.deadline_s = std::max(batch.deadline_s, make_deadline_s(request.origin_time_s * kSecond, retention_s + 1));
  table_.store_timed_row(table_.find_row(key), batch);  // Closing the hold may have moved the batch.
  return {.code = effect.code, .applied_amount = effect.applied_amount, .original_index = message.index};
}

// Whether the table has space for `effect`, and for `new_record_count` outcomes or batches.
bool CardLedger::has_space(const Message& message, const Effect& effect, std::size_t new_record_count) const {
  const std::size_t unused_count = settings_.max_card_records - table_.get_row_count();
  if (unused_count >= ample_unused_count_) [[likely]] {
    return true;
  }
  const NamedHold& hold = message.hold;
  const Amount remaining = effect.code == kOk ? effect.hold.remaining : hold.row.remaining;
  const bool opens_hold = !hold.is_open() && remaining != 0;
  const bool closes_hold = effect.code == kOk && hold.is_open() && remaining == 0;
  std::size_t row_count = table_.get_row_count() + new_record_count;
  std::size_t hold_count = count_holds_without_record();
  if (effect.code == kOk) {
    if (hold.is_open()) --(hold.has_record() ? row_count : hold_count);
    if (remaining != 0) ++(can_pack_hold(hold, effect.hold) ? hold_count : row_count);
  }
  if (row_count <= table_.get_row_count() && !opens_hold) return true;

  Priority priority = Priority::kAdvice;
  if (message.request.has_flag(kBatch) && new_record_count != 0 && !opens_hold) {
    priority = Priority::kNewBatch;
  } else if (closes_hold) {
    priority = Priority::kClose;
  } else if (remaining < hold.row.remaining || effect.code == kReversed) {
    priority = Priority::kReduction;
  } else if (opens_hold || is_request_for_funds(message.request)) {
    priority = Priority::kRequest;
  }
  return row_count + count_reserved_records(priority, settings_.max_card_records, hold_count) <=
         settings_.max_card_records;
}

void CardLedger::apply_effect(Message& message, const Effect& effect) {
  if (effect.code != kOk) return;
  store_hold(message.hold, effect.hold);
  if (is_request_for_funds(message.request)) {
    accounts_.record_debit(message.account_slot, effect.applied_amount, message.restricted_index);
  }
  if (message.request.operation == Operation::kPost) {
    accounts_.move_funds(message.account_slot, message.counterparty_slot, effect.applied_amount);
  }
}

CardLedger::Effect CardLedger::evaluate_message(const Message& message) const {
  if (const ResultCode code = check_parties(message); code != kOk) return {.code = code};
  const Request& request = message.request;
  const Account& account = accounts_.get_account(message.account_slot);
  const bool is_post = request.operation == Operation::kPost;
  const Amount old_remaining = message.hold.row.remaining;
  Amount amount = request.amount;
  if (is_request_for_funds(request)) {
    const Balance balance = get_available_balance(account) + static_cast<Balance>(is_post ? old_remaining : 0);
    const auto funds = static_cast<Amount>(std::max<Balance>(balance, 0));
    if (amount > funds && (funds == 0 || !request.has_flag(kPartial))) return {.code = kInsufficientFunds};
    amount = std::min(amount, funds);
  }
  const HoldRow hold = compute_hold(message, amount);
  const Amount increase = subtract_saturated(hold.remaining, old_remaining);
  const Amount decrease = subtract_saturated(old_remaining, hold.remaining);
  const bool overflows = is_post ? subtract_saturated(amount, decrease) > account.get_max_debit() ||
                                       amount > accounts_.get_account(message.counterparty_slot).get_max_credit()
                                 : increase > std::min(account.get_max_debit(), kMaxBalance - account.held);
  if (overflows) return {.code = kBalanceOverflow};
  return {.applied_amount = is_post ? amount : increase + decrease, .hold = hold};
}

ResultCode CardLedger::check_parties(const Message& message) const {
  if (message.account_slot == kNoAccount || message.counterparty_slot == kNoAccount) return kUnknownAccount;
  const Account& account = accounts_.get_account(message.account_slot);
  const Account& counterparty = accounts_.get_account(message.counterparty_slot);
  const Currency currency = message.request.currency;
  if (account.currency != currency || counterparty.currency != currency) return kCurrencyMismatch;
  if (!is_request_for_funds(message.request)) return kOk;
  if (account.status == AccountStatus::kClosed || counterparty.status == AccountStatus::kClosed) return kAccountClosed;
  return account.status == AccountStatus::kFrozen ? kAccountFrozen : kOk;
}

// Returns the named hold as it is after the message. `amount` is the request's, lowered by a partial approval.
HoldRow CardLedger::compute_hold(const Message& message, Amount amount) const {
  const Request& request = message.request;
  auto hold = convert_row<HoldRow>(message.hold.row);
  if (request.operation == Operation::kPost) {
    hold.captured = std::min(hold.captured + amount, kMaxBalance);
    hold.remaining = request.has_flag(kFinal) ? 0 : subtract_saturated(hold.remaining, amount);
    return hold;
  }
  if (request.operation == Operation::kHold) {
    hold.remaining += amount;
  } else {
    const Amount remaining = subtract_saturated(amount, hold.captured);
    hold.remaining = request.has_flag(kForce) ? remaining : std::min(remaining, hold.remaining);
  }
  // While log time lags, a later step to the wall clocks must not shorten the hold.
  const Nanoseconds start_ns = version_ >= 4 ? std::max(now_ns_, request.origin_time_s * kSecond) : now_ns_;
  if (!message.hold.is_open()) {
    const std::uint64_t default_timeout_s = (settings_.default_hold_timeout_ms + 999) / 1000;
    hold.deadline_s = make_deadline_s(start_ns, request.timeout_s != 0 ? request.timeout_s : default_timeout_s);
  } else if (request.operation == Operation::kHold && request.timeout_s != 0) {
    hold.deadline_s = std::max(hold.deadline_s, make_deadline_s(start_ns, request.timeout_s));
  }
  return hold;
}

// Whether `hold` is packed after it has changed to `row`. An open hold that is not packed never becomes so.
bool CardLedger::can_pack_hold(const NamedHold& hold, const HoldRow& row) const {
  return hold.packed_key.can_restore_id(row.hold_id, row.deadline_s) && row.captured == 0 &&
         row.remaining >> kPackedAmountBits == 0 && row.deadline_s <= packed_.get_max_deadline_s(get_now_s()) &&
         (hold.is_packed() || (!hold.is_open() && packed_.has_free_row(hold.packed_key.partition)));
}

// Afterwards only `hold.row.remaining` is valid.
void CardLedger::store_hold(NamedHold& hold, const HoldRow& row) {
  accounts_.replace_held(row.account_slot, hold.row.remaining, row.remaining);
  if (hold.version_2_hold != nullptr) [[unlikely]] {
    const AccountId account_id = accounts_.get_account(row.account_slot).id;
    version_2_holds_.close_hold(version_2_holds_.get_slot(*hold.version_2_hold),
                                {row.hold_id, account_id, hold.row.remaining, {IdState::kConverted, 0}});
  }
  if (row.remaining == 0) {
    if (hold.is_packed()) packed_.remove_row(hold.packed_address);
    if (hold.has_record()) table_.remove_timed_row(hold.address);
  } else if (!can_pack_hold(hold, row)) {
    if (hold.is_packed()) packed_.remove_row(hold.packed_address);
    table_.store_timed_row(hold.address, row);
  } else if (hold.is_packed()) {
    packed_.change_row(hold.packed_address, row.remaining, row.deadline_s, get_now_s());
  } else {
    packed_.add_row(hold.packed_key, row.remaining, row.deadline_s, get_now_s());
  }
  hold.row.remaining = row.remaining;
}

// Stores whole words, because the caller reads them back at once.
void CardLedger::write_result(const Decision& decision, AccountSlot slot, Amount hold_remaining,
                              ResultBuffer buffer) const {
  static constexpr Account kUnknown{};
  const Account& account = slot == kNoAccount ? kUnknown : accounts_.get_account(slot);
  const std::uint64_t flags = decision.flags | (slot == kNoAccount ? 0 : kHasBalances);
  store_struct(buffer, static_cast<std::uint64_t>(decision.code) | flags << 8 * offsetof(Result, flags));
  store_struct(buffer.subspan<offsetof(Result, applied_amount)>(), decision.applied_amount);
  store_struct(buffer.subspan<offsetof(Result, posted)>(), account.posted);
  store_struct(buffer.subspan<offsetof(Result, held)>(), account.held);
  store_struct(buffer.subspan<offsetof(Result, available)>(), get_available_balance(account));
  store_struct(buffer.subspan<offsetof(Result, hold_remaining)>(), hold_remaining);
  store_struct(buffer.subspan<offsetof(Result, original_index)>(), decision.original_index);
}

}  // namespace flatlog::ledger::card
