#pragma once

#include <functional>

#include "base/units.h"
#include "flatlog/ledger_card.h"
#include "ledger/account_table.h"
#include "ledger/card_prefetcher.h"
#include "ledger/card_table.h"
#include "ledger/hold_table.h"
#include "ledger/settings.h"

namespace flatlog::ledger {

using ExpiryObserver = std::function<void(const Expiry&)>;

namespace card {

// The part of the ledger that version 3 adds. The commands are in card_rules.cc, and the queries, timers and snapshots
// in card_ledger.cc. Stored logs are replayed through both, so any change of a result needs a new version.
class CardLedger {
 public:
  // All references must outlive the instance. `now_ns` is the log time of the present entry.
  CardLedger(std::size_t capacity, TableSet& tables, const Settings& settings, const Nanoseconds& now_ns,
             AccountTable& accounts, HoldTable& version_2_holds, const ExpiryObserver& expiry_observer)
      : settings_(settings),
        now_ns_(now_ns),
        accounts_(accounts),
        version_2_holds_(version_2_holds),
        expiry_observer_(expiry_observer),
        table_(capacity, tables) {
    tables.add_value(window_start_s_);
  }

  // Both return 0 unless the bytes are a valid card command or card query, respectively.
  std::size_t apply_command(Index index, Bytes command, ResultBuffer buffer);
  [[nodiscard]] std::size_t execute_query(Bytes query, ResultBuffer buffer) const;
  [[nodiscard]] Nanoseconds get_query_deadline(Bytes query) const;

  void advance_time() {
    const std::int64_t now_s = get_now_s();
    if (table_.get_earliest_deadline_s() <= now_s) expire_rows();
    window_start_s_ = std::max(window_start_s_, now_s - settings_.id_retention_s);
    if (table_.get_first_origin_time_s() < window_start_s_) remove_outcomes();
  }
  [[nodiscard]] Nanoseconds get_next_deadline() const;
  void prefetch_commands(std::span<const Bytes> commands) const;

  [[nodiscard]] CardTable::SavedLayout read_layout(SnapshotView& view) const { return table_.read_layout(view); }
  void save_snapshot(SnapshotView& view, SnapshotOutput& output, const CardTable::SavedLayout& layout,
                     HeldSum& held_sum) const;
  void load_snapshot(SnapshotInput& input, HeldSum& held_sum);
  void clear_state() {
    window_start_s_ = 0;
    table_.clear_rows();
  }

  // The records that are not free, or 0 in a cluster that sends no card commands.
  [[nodiscard]] std::size_t get_record_count() const {
    return table_.get_row_count() == 0 ? 0 : settings_.max_card_records - get_free_count();
  }
  template <typename Visitor>
  void visit_holds(Visitor visitor) const {
    for (std::size_t position = 0; position < table_.get_timed_count(); ++position) {
      const CardRow row = table_.get_row(table_.get_timed_address(position));
      if (row.is_hold()) visitor(convert_row<HoldRow>(row));
    }
  }
  [[nodiscard]] HoldRecord make_hold_record(const HoldRow& hold) const;

 private:
  // The hold that a request names. If it is not open, its amounts and deadline are 0.
  struct NamedHold {
    HoldRow row{};
    RowAddress address = kNoRow;
    const OpenHold* version_2_hold = nullptr;

    [[nodiscard]] bool is_card_hold() const { return address != kNoRow; }
    [[nodiscard]] bool is_open() const { return is_card_hold() || version_2_hold != nullptr; }
  };

  struct Message {
    const Request& request;
    Index index = 0;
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
  void apply_message(const Request& request, Index index, ResultBuffer buffer);
  Decision apply_online_message(Message& message);
  Decision apply_repeat(Message& message, RowAddress address);
  ResultCode undo_message(Message& message, Amount applied_amount);
  Decision apply_batch_row(Message& message);
  Decision book_message(Message& message, bool needs_record);
  [[nodiscard]] Effect evaluate_message(const Message& message) const;
  [[nodiscard]] ResultCode check_parties(const Message& message) const;
  [[nodiscard]] HoldRow compute_hold(const Message& message, Amount applied_amount) const;
  [[nodiscard]] bool has_hold_record(const NamedHold& hold, std::size_t new_record_count) const;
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

  void expire_rows();
  void expire_row(RowAddress address);
  void remove_outcomes();

  [[nodiscard]] std::int64_t get_now_s() const { return now_ns_ / kSecond; }
  [[nodiscard]] bool is_overdue(const NamedHold& hold) const {
    return hold.is_card_hold() && hold.row.deadline_s <= get_now_s();
  }
  [[nodiscard]] std::size_t get_unused_count() const { return settings_.max_card_records - table_.get_row_count(); }
  // One unused record is withheld for each open version 2 hold, so that a capture of it has a record for its outcome.
  [[nodiscard]] std::size_t get_free_count() const {
    const std::size_t withheld_count =
        std::min(version_2_holds_.get_open_holds().size(), settings_.max_card_records / 2);
    return get_unused_count() - std::min(get_unused_count(), withheld_count);
  }
  [[nodiscard]] std::size_t get_reserve_count() const { return (settings_.max_card_records + 255) / 256; }

  const Settings& settings_;
  const Nanoseconds& now_ns_;
  AccountTable& accounts_;
  HoldTable& version_2_holds_;
  const ExpiryObserver& expiry_observer_;
  CardTable table_;
  std::int64_t window_start_s_ = 0;  // The lowest origin time that is accepted.
  mutable CardPrefetcher prefetcher_;
};

// Returns `time_ns` rounded up to seconds, plus `duration_s`, and at most 2^32 - 1.
constexpr std::uint32_t make_deadline_s(Nanoseconds time_ns, std::uint64_t duration_s) {
  const std::uint64_t start_s = (static_cast<std::uint64_t>(time_ns) + kSecond - 1) / kSecond;
  return static_cast<std::uint32_t>(std::min<std::uint64_t>(start_s + duration_s, 0xFFFF'FFFF));
}

inline CardLedger::NamedHold CardLedger::find_card_hold(AccountSlot account_slot, Id hold_id) const {
  const bool may_exist = account_slot != kNoAccount && hold_id != Id{};
  const RowAddress address = may_exist ? table_.find_row(make_hold_key(account_slot, hold_id)) : kNoRow;
  if (address == kNoRow) return {.row = {.hold_id = hold_id, .account_slot = account_slot}};
  return {.row = table_.get_row<HoldRow>(address), .address = address};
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
