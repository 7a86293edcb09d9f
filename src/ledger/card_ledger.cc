// The queries, timers and snapshots of the card commands.
#include "ledger/card_ledger.h"

#include "base/bytes.h"
#include "ledger/card_request.h"
#include "ledger/snapshot_columns.h"

namespace flatlog::ledger::card {
namespace {

using enum ResultCode;

// An entry adds at most one outcome, so this keeps up with every rate.
constexpr std::size_t kMaxOutcomeRemovalsPerEntry = 2;
// Commands remove outcomes in passing. The leader appends entries for them only after the commands have stopped.
constexpr std::int64_t kIdleRemovalDelayS = 120;

template <typename ResultType>
std::size_t write_answer(const ResultType& result, ResultBuffer buffer) {
  store_struct(buffer, result);
  return sizeof(result);
}

}  // namespace

std::size_t CardLedger::execute_query(Bytes query, ResultBuffer buffer) const {
  const Request request = decode_request(query).value_or(Request{});
  switch (request.operation) {
    case Operation::kGetAccount:
      return write_answer(get_account(request), buffer);
    case Operation::kGetHold:
      return write_answer(get_hold(request), buffer);
    case Operation::kGetOutcome:
      return write_answer(get_outcome(request), buffer);
    case Operation::kGetBatch:
      return write_answer(get_batch(request), buffer);
    default:
      return 0;
  }
}

// The other answers stay true until an entry changes them.
Nanoseconds CardLedger::get_query_deadline(Bytes query) const {
  const Request request = decode_request(query).value_or(Request{});
  if (request.operation != Operation::kGetHold) return kNoDeadline;
  const NamedHold hold = find_open_hold(request);
  if (hold.version_2_hold != nullptr) {
    return version_2_holds_.get_deadlines().get_deadline(version_2_holds_.get_slot(*hold.version_2_hold));
  }
  return hold.is_open() ? hold.row.deadline_s * kSecond : kNoDeadline;
}

CardLedger::NamedHold CardLedger::find_open_hold(const Request& query) const {
  NamedHold hold = find_card_hold(accounts_.find_account(query.account_id), query.hold_id);
  if (is_overdue(hold)) hold = hold.get_closed_hold();
  if (!hold.is_open()) find_version_2_hold(hold);
  return hold;
}

AccountResult CardLedger::get_account(const Request& query) const {
  const AccountSlot slot = accounts_.find_account(query.account_id);
  if (slot == kNoAccount) return {.code = kUnknownAccount};
  const Account& account = accounts_.get_account(slot);
  return {.status = account.status,
          .currency = account.currency,
          .version = account.version,
          .posted = account.posted,
          .held = account.held,
          .available = get_available_balance(account),
          .credit_limit = account.credit_limit};
}

HoldResult CardLedger::get_hold(const Request& query) const {
  const NamedHold hold = find_open_hold(query);
  if (!hold.is_open()) return {.code = kUnknownHold};
  return {.deadline_s = hold.row.deadline_s, .remaining = hold.row.remaining, .captured = hold.row.captured};
}

OutcomeResult CardLedger::get_outcome(const Request& query) const {
  const RowAddress address = table_.find_row(make_outcome_key(query.origin_time_s, query.id));
  if (is_too_old(query.origin_time_s, address)) return {.code = kIdTooOld};
  if (address == kNoRow) return {.code = kUnknownMessage};
  const auto outcome = table_.get_row<OutcomeRow>(address);
  return {.outcome_code = outcome.get_code(),
          .applied_amount = outcome.get_applied_amount(),
          .original_index = outcome.get_index()};
}

BatchResult CardLedger::get_batch(const Request& query) const {
  const RowAddress address = table_.find_row(make_batch_key(query.id));
  if (address == kNoRow) return {.code = kUnknownBatch};
  const auto batch = table_.get_row<BatchRow>(address);
  const std::uint32_t next_row = get_row_number(batch.next_row_id);
  return {.next_row = next_row,
          .applied_count = next_row - 1 - batch.get_declined_count(),
          .declined_count = batch.get_declined_count(),
          .applied_sum = batch.applied_sum,
          .declined_sum = batch.declined_sum};
}

Nanoseconds CardLedger::get_next_deadline() const {
  std::int64_t deadline_s = get_earliest_deadline_s();
  if (table_.get_outcome_count() != 0) {
    const std::int64_t window_end_s = window_.get_removal_time_s(table_.get_first_origin_time_s(), get_time());
    deadline_s = std::min(deadline_s, window_end_s + kIdleRemovalDelayS);
  }
  if (table_.get_deferred_count() != 0) {
    deadline_s =
        std::min(deadline_s, table_.get_first_deferred_time_s() + settings_.id_retention_s + kIdleRemovalDelayS);
  }
  return deadline_s == CardTable::kNoDeadlineS ? kNoDeadline : deadline_s * kSecond;
}

[[gnu::flatten]] void CardLedger::run_timers() {
  const IdWindow::Time time = get_time();
  if (get_earliest_deadline_s() <= time.now_s) expire_rows();
  window_.advance_time(time);
  const bool has_finished = remove_outcomes(time);
  if (table_.get_deferred_count() != 0) [[unlikely]] {
    return remove_deferred_outcomes(time);  // Any command can take their space.
  }
  // A deadline that saturates can be overdue from the start.
  if (has_finished && time.now_s < std::min(get_earliest_deadline_s(), IdWindow::kMaxTimeS))
    idle_end_ns_ = (time.now_s + 1) * kSecond;
}

// Returns whether no outcome is left to remove in this second.
bool CardLedger::remove_outcomes(const IdWindow::Time& time) {
  for (std::size_t count = 0; count < kMaxOutcomeRemovalsPerEntry; ++count) {
    const std::int64_t origin_time_s = table_.get_first_origin_time_s();
    if (table_.get_outcome_count() == 0 || !window_.may_remove_outcome(origin_time_s, time)) return true;
    // Its deletion would refuse its origin time for good, although the wall clocks may be wrong and return to it.
    if (!window_.is_too_old(origin_time_s) && has_space_for_deferred_outcomes()) [[unlikely]] {
      table_.defer_first_outcome();
      continue;
    }
    window_.record_removal(origin_time_s, time);
    table_.remove_first_outcome();
  }
  return false;
}

[[gnu::noinline]] void CardLedger::remove_deferred_outcomes(const IdWindow::Time& time) {
  for (std::size_t count = 0; count < kMaxOutcomeRemovalsPerEntry && table_.get_deferred_count() != 0; ++count) {
    const std::int64_t origin_time_s = table_.get_first_deferred_time_s();
    if (!window_.is_too_old(origin_time_s) && has_space_for_deferred_outcomes()) return;
    window_.record_removal(origin_time_s, time);
    table_.remove_first_deferred_outcome();
  }
}

[[gnu::noinline]] void CardLedger::expire_rows() {
  for (std::size_t count = 0; count < kMaxTimersPerEntry && get_earliest_deadline_s() <= get_now_s(); ++count) {
    if (get_earliest_deadline_s() == table_.get_earliest_deadline_s()) {
      expire_row(table_.find_earliest_row(accounts_));
    } else {
      expire_packed_row(packed_.find_earliest_row(accounts_));
    }
  }
}

[[gnu::flatten]] void CardLedger::expire_row(RowAddress address) {
  const CardRow row = table_.get_row(address);
  table_.remove_timed_row(address);
  if (row.is_hold()) release_expired_hold(convert_row<HoldRow>(row));
}

[[gnu::flatten]] void CardLedger::expire_packed_row(PackedAddress address) {
  const HoldRow hold = packed_.get_hold(address);
  packed_.remove_row(address);
  release_expired_hold(hold);
}

void CardLedger::release_expired_hold(const HoldRow& hold) {
  accounts_.replace_held(hold.account_slot, hold.remaining, 0);
  if (expiry_observer_) expiry_observer_(make_expiry(make_hold_record(hold), accounts_.get_account(hold.account_slot)));
}

HoldRecord CardLedger::make_hold_record(const HoldRow& hold) const {
  return {.hold_id = hold.hold_id,
          .account_id = accounts_.get_account(hold.account_slot).id,
          .amount = hold.remaining,
          .deadline_ns = hold.deadline_s * kSecond,
          .captured = hold.captured,
          .is_card_hold = true};
}

void CardLedger::save_snapshot(SnapshotView& view, SnapshotOutput& output, const CardTable::SavedLayout& layout,
                               HeldSum& held_sum) const {
  const StateMachineVersion version = view.read_value(version_);
  if (version >= 4) write_integer(output, view.read_value(fingerprint_key_));
  view.read_value(window_).save_snapshot(output);
  table_.save_snapshot(view, output, version, layout, held_sum);
  packed_.save_snapshot(view, output, held_sum);
}

void CardLedger::load_snapshot(SnapshotInput& input, HeldSum& held_sum) {
  idle_end_ns_ = 0;
  fingerprint_key_ = version_ >= 4 ? read_integer(input, "fingerprint_key", ~std::uint64_t{0}) : 0;
  window_.load_snapshot(input, get_time());
  table_.load_snapshot(input, version_, settings_.max_card_records, accounts_.get_account_count(), held_sum);
  packed_.load_snapshot(input, get_now_s(), accounts_.get_account_count(), held_sum);
}

}  // namespace flatlog::ledger::card
