#pragma once

#include <functional>

#include "base/units.h"
#include "flatlog/ledger_card.h"
#include "ledger/account_table.h"
#include "ledger/card_prefetcher.h"
#include "ledger/card_reserves.h"
#include "ledger/card_table.h"
#include "ledger/hold_table.h"
#include "ledger/id_window.h"
#include "ledger/packed_table.h"
#include "ledger/settings.h"

namespace flatlog::ledger {

using ExpiryObserver = std::function<void(const Expiry&)>;

namespace card {

// The part of the ledger that versions 3 and 4 add. The commands are in card_rules.cc, and the queries, timers and
// snapshots in card_ledger.cc. Stored logs are replayed through both, so any change of a result needs a new version.
class CardLedger {
 public:
  // All references must outlive the instance. `now_ns` is the log time of the present entry.
  CardLedger(const Settings& local_settings, TableSet& tables, const Settings& settings,
             const StateMachineVersion& version, const Nanoseconds& now_ns, AccountTable& accounts,
             HoldTable& version_2_holds, const ExpiryObserver& expiry_observer)
      : settings_(settings),
        version_(version),
        now_ns_(now_ns),
        accounts_(accounts),
        version_2_holds_(version_2_holds),
        expiry_observer_(expiry_observer),
        table_(local_settings.max_card_records, tables),
        packed_(local_settings.max_packed_holds, tables) {
    tables.add_value(window_);
    tables.add_value(fingerprint_key_);
  }

  // Call after each change of the constructor's `settings`.
  void apply_settings() {
    packed_.set_capacity(settings_.max_packed_holds);
    idle_end_ns_ = 0;
    ample_unused_count_ = count_ample_records(settings_.max_card_records);
  }

  // Both return 0 unless the bytes are a valid card command or card query, respectively.
  std::size_t apply_command(const CommandContext& context, Bytes command, ResultBuffer buffer);
  [[nodiscard]] std::size_t execute_query(Bytes query, ResultBuffer buffer) const;
  [[nodiscard]] Nanoseconds get_query_deadline(Bytes query) const;

  // No command adds timer work to the present second.
  [[nodiscard]] bool may_have_timer_work() const { return now_ns_ >= idle_end_ns_; }
  void run_timers();
  [[nodiscard]] std::int64_t get_lag_s() const { return window_.get_lag_s(); }
  void set_lag_s(std::int64_t lag_s) {
    window_.set_lag_s(lag_s);
    idle_end_ns_ = 0;
  }
  // Only the first call has an effect, because the outcomes depend on the key.
  void set_fingerprint_key(std::uint64_t secret) {
    if (fingerprint_key_ == 0) fingerprint_key_ = secret | 1;
  }
  [[nodiscard]] Nanoseconds get_next_deadline() const;
  void prefetch_commands(std::span<const Bytes> commands) const {
    prefetch_requests(commands, {accounts_, table_, packed_, version_2_holds_});
  }

  [[nodiscard]] CardTable::SavedLayout read_layout(SnapshotView& view) const {
    packed_.release_unused_rows(view);
    return table_.read_layout(view);
  }
  void save_snapshot(SnapshotView& view, SnapshotOutput& output, const CardTable::SavedLayout& layout,
                     HeldSum& held_sum) const;
  void load_snapshot(SnapshotInput& input, HeldSum& held_sum);
  void clear_state() {
    window_ = {};
    fingerprint_key_ = 0;
    idle_end_ns_ = 0;
    table_.clear_rows();
    packed_.clear_rows();
  }

  // The records that a request cannot use, or 0 in a cluster that sends no card commands.
  [[nodiscard]] std::size_t get_record_count() const {
    const std::size_t used_count = table_.get_row_count() - table_.get_deferred_count();
    if (used_count == 0) return 0;
    const std::size_t capacity = settings_.max_card_records;
    return std::min(capacity,
                    used_count + count_reserved_records(Priority::kRequest, capacity, count_holds_without_record()));
  }
  [[nodiscard]] std::size_t get_packed_count() const { return packed_.get_row_count(); }
  template <typename Visitor>
  void visit_holds(Visitor visitor) const {
    for (std::size_t position = 0; position < table_.get_timed_count(); ++position) {
      const CardRow row = table_.get_row(table_.get_timed_address(position));
      if (row.is_hold()) visitor(convert_row<HoldRow>(row));
    }
    packed_.visit_holds(visitor);
  }
  [[nodiscard]] HoldRecord make_hold_record(const HoldRow& hold) const;

 private:
  // The hold that a request names. If it is not open, its amounts and deadline are 0.
  struct NamedHold {
    HoldRow row{};
    RowAddress address = kNoRow;
    PackedKey packed_key{};  // Of kind kNone unless the hold may be packed.
    PackedAddress packed_address = kNoPackedRow;
    const OpenHold* version_2_hold = nullptr;

    [[nodiscard]] bool has_record() const { return address != kNoRow; }
    [[nodiscard]] bool is_packed() const { return packed_address != kNoPackedRow; }
    [[nodiscard]] bool is_card_hold() const { return has_record() || is_packed(); }
    [[nodiscard]] NamedHold get_closed_hold() const {
      return {.row = {.hold_id = row.hold_id, .account_slot = row.account_slot}, .packed_key = packed_key};
    }
    [[nodiscard]] bool is_open() const { return is_card_hold() || version_2_hold != nullptr; }
  };

  struct Message {
    const Request& request;
    Index index = 0;
    Index restricted_index = 0;  // From get_restricted_index.
    AccountSlot account_slot = kNoAccount;
    AccountSlot counterparty_slot = kNoAccount;  // Except in a post, the account's.
    NamedHold hold;
  };

  // The fields of Result that the rules decide.
  struct Decision {
    ResultCode code = ResultCode::kOk;
    std::uint8_t flags = 0;
    Amount applied_amount = 0;
    Index original_index = 0;
  };

  // What a message would do.
  struct Effect {
    ResultCode code = ResultCode::kOk;
    Amount applied_amount = 0;
    HoldRow hold{};
  };

  void apply_set_account(const Request& request, ResultBuffer buffer);
  void apply_message(const Request& request, const CommandContext& context, ResultBuffer buffer);
  Decision apply_online_message(Message& message);
  [[nodiscard]] OutcomeRow create_outcome(const Message& message, const CardKey& key, const Effect& effect) const;
  Decision apply_repeat(Message& message, RowAddress address);
  ResultCode undo_message(Message& message, const OutcomeRow& outcome);
  Decision apply_batch_row(Message& message);
  [[nodiscard]] bool has_space(const Message& message, const Effect& effect, std::size_t new_record_count) const;
  void apply_effect(Message& message, const Effect& effect);
  [[nodiscard]] Effect evaluate_message(const Message& message) const;
  [[nodiscard]] ResultCode check_parties(const Message& message) const;
  [[nodiscard]] HoldRow compute_hold(const Message& message, Amount applied_amount) const;
  [[nodiscard]] bool can_pack_hold(const NamedHold& hold, const HoldRow& row) const;
  void store_hold(NamedHold& hold, const HoldRow& row);
  void write_result(const Decision& decision, AccountSlot slot, Amount hold_remaining, ResultBuffer buffer) const;

  // Includes an overdue card hold.
  [[nodiscard]] NamedHold find_card_hold(AccountSlot account_slot, Id hold_id) const;
  void find_version_2_hold(NamedHold& hold) const;
  [[nodiscard]] NamedHold find_open_hold(const Request& query) const;
  [[nodiscard]] AccountResult get_account(const Request& query) const;
  [[nodiscard]] HoldResult get_hold(const Request& query) const;
  [[nodiscard]] OutcomeResult get_outcome(const Request& query) const;
  [[nodiscard]] BatchResult get_batch(const Request& query) const;

  bool remove_outcomes(const IdWindow::Time& time);
  void remove_deferred_outcomes(const IdWindow::Time& time);
  void expire_rows();
  void expire_row(RowAddress address);
  void expire_packed_row(PackedAddress address);
  void release_expired_hold(const HoldRow& hold);

  [[nodiscard]] std::int64_t get_now_s() const { return now_ns_ / kSecond; }
  [[nodiscard]] IdWindow::Time get_time() const { return {get_now_s(), settings_.id_retention_s}; }
  // `address` is that of the message's outcome, or kNoRow. The deletion of another outcome does not hide this one.
  [[nodiscard]] bool is_too_old(std::int64_t origin_time_s, RowAddress address) const {
    if (address != kNoRow && version_ >= 4) return window_.is_before_start(origin_time_s);
    return window_.is_too_old(origin_time_s) || (version_ < 4 && window_.is_between_windows(origin_time_s, get_time()));
  }
  // With this many unused records and `hold_count` holds without a record, every message has space. It adds at most an
  // outcome or a batch, and a hold.
  [[nodiscard]] std::size_t count_ample_records(std::size_t hold_count) const {
    return count_reserved_records(Priority::kRequest, settings_.max_card_records, hold_count) + 2;
  }
  // An entry takes at most the space that the next sweep frees, so deferred outcomes cause no refusal.
  [[nodiscard]] bool has_space_for_deferred_outcomes() const {
    return version_ >= 4 &&
           table_.get_row_count() + count_ample_records(count_holds_without_record()) <= settings_.max_card_records;
  }
  // Returns CardTable::kNoDeadlineS if there is no hold or batch.
  [[nodiscard]] std::int64_t get_earliest_deadline_s() const {
    const std::int64_t deadline_s = table_.get_earliest_deadline_s();
    return packed_.get_row_count() == 0 ? deadline_s : std::min(deadline_s, packed_.get_earliest_deadline_s());
  }
  [[nodiscard]] bool is_overdue(const NamedHold& hold) const {
    return hold.is_card_hold() && hold.row.deadline_s <= get_now_s();
  }
  [[nodiscard]] std::size_t count_holds_without_record() const {
    return packed_.get_row_count() + version_2_holds_.get_open_holds().size();
  }

  const Settings& settings_;
  const StateMachineVersion& version_;
  const Nanoseconds& now_ns_;
  AccountTable& accounts_;
  HoldTable& version_2_holds_;
  const ExpiryObserver& expiry_observer_;
  CardTable table_;
  PackedTable packed_;
  IdWindow window_;
  std::uint64_t fingerprint_key_ = 0;
  Nanoseconds idle_end_ns_ = 0;         // Before this log time, run_timers would do nothing.
  std::size_t ample_unused_count_ = 0;  // With this many unused records, every message has space.
};

// Returns `time_ns` rounded up to seconds, plus `duration_s`, and at most 2^32 - 1.
constexpr std::uint32_t make_deadline_s(Nanoseconds time_ns, std::uint64_t duration_s) {
  const std::uint64_t start_s = (static_cast<std::uint64_t>(time_ns) + kSecond - 1) / kSecond;
  return static_cast<std::uint32_t>(std::min<std::uint64_t>(start_s + duration_s, 0xFFFF'FFFF));
}

inline CardLedger::NamedHold CardLedger::find_card_hold(AccountSlot account_slot, Id hold_id) const {
  NamedHold hold{.row = {.hold_id = hold_id, .account_slot = account_slot}};
  if (account_slot == kNoAccount || hold_id == Id{}) return hold;
  if (packed_.is_enabled()) hold.packed_key = PackedKey::create_hold_key(account_slot, hold_id);
  if (hold.packed_key.get_kind() != PackedKey::kNone) hold.packed_address = packed_.find_row(hold.packed_key, hold_id);
  if (hold.is_packed()) {
    hold.row.remaining = packed_.get_value(hold.packed_address);
    hold.row.deadline_s = packed_.get_deadline_s(hold.packed_address);
  } else if (table_.get_timed_count() != 0) {
    hold.address = table_.find_row(make_hold_key(account_slot, hold_id));
    if (hold.has_record()) copy_row(hold.row, table_.get_row(hold.address));
  }
  return hold;
}

// Precondition: `hold` is not open.
inline void CardLedger::find_version_2_hold(NamedHold& hold) const {
  if (version_2_holds_.get_open_holds().empty() || hold.row.hold_id == Id{}) return;
  const OpenHold* open_hold = version_2_holds_.find_hold_to_close(hold.row.hold_id).open_hold;
  if (open_hold == nullptr || open_hold->account_slot != hold.row.account_slot) return;
  const Nanoseconds deadline_ns = version_2_holds_.get_deadlines().get_deadline(version_2_holds_.get_slot(*open_hold));
  if (deadline_ns <= now_ns_) return;
  hold.version_2_hold = open_hold;
  hold.row.remaining = open_hold->amount;
  hold.row.deadline_s = make_deadline_s(deadline_ns, 0);
}

}  // namespace card
}  // namespace flatlog::ledger
