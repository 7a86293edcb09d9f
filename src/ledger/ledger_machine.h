#pragma once

#include <functional>
#include <optional>

#include "base/units.h"
#include "flatlog/ledger.h"
#include "ledger/account_table.h"
#include "ledger/card_ledger.h"
#include "ledger/expiry_prefetcher.h"
#include "ledger/hold_table.h"
#include "ledger/request_prefetcher.h"
#include "ledger/settings.h"

namespace flatlog::ledger {

// The commands of versions 1 and 2 are in ledger_rules.cc, and those of versions 3 and 4 in CardLedger. The settings,
// snapshots and factory are in ledger.cc.
class Ledger : public TableStateMachine {
 public:
  static constexpr StateMachineVersion kMaxVersion = 4;

  // `expiry_observer` may be empty.
  Ledger(const StateMachineSettings& local_settings, ExpiryObserver expiry_observer, std::pmr::memory_resource& memory);

  std::size_t apply_command(const CommandContext& context, Bytes command, ResultBuffer result) override;
  [[nodiscard]] std::size_t execute_query(Bytes query, ResultBuffer result) const override;
  [[nodiscard]] Nanoseconds get_query_deadline(Bytes query) const override;
  void advance_time(Nanoseconds timestamp_ns) override;
  [[nodiscard]] Nanoseconds get_next_deadline() const override {
    return std::min(holds_.get_deadlines().get_earliest_deadline(), cards_.get_next_deadline());
  }
  void prefetch_commands(std::span<const Bytes> commands) const override;

  void save_view(SnapshotView& view, SnapshotOutput& output) const override;
  void load_snapshot(SnapshotInput& input) override;
  [[nodiscard]] StateMachineSettings get_local_settings() const override { return local_settings_; }
  void apply_settings(const StateMachineSettings& settings) override;
  void apply_version(StateMachineVersion version) override;
  void apply_version_secret(std::uint64_t secret) override {
    if (version_ >= 4) cards_.set_fingerprint_key(secret);
  }
  [[nodiscard]] std::optional<Nanoseconds> get_wall_clock_lag() const override {
    return version_ >= 3 ? std::optional(cards_.get_lag_s() * kSecond) : std::nullopt;
  }
  void apply_wall_clock_lag(Nanoseconds lag_ns) override {
    if (version_ >= 3) cards_.set_lag_s(lag_ns / kSecond);
  }
  [[nodiscard]] std::array<std::uint64_t, 6> get_occupancy() const override;
  [[nodiscard]] std::uint64_t get_extra_occupancy() const override { return cards_.get_packed_count(); }

  [[nodiscard]] const AccountTable& get_accounts() const { return accounts_; }
  [[nodiscard]] const card::CardLedger& get_cards() const { return cards_; }
  [[nodiscard]] std::size_t get_open_hold_count() const { return holds_.get_open_holds().size(); }
  [[nodiscard]] HoldRecord get_open_hold(HoldSlot slot) const;

 private:
  Result apply_request(const Request& request, Index restricted_index);
  Result apply_deposit(const Request& request);
  Result credit_account(const Request& request);
  Result apply_hold(const Request& request, Index restricted_index);
  Result try_open_hold(const Request& request, Retention retention, Index restricted_index);
  Result apply_release_or_settle(const Request& request);
  Result apply_early_release(const Request& request);
  Result try_close_hold(const Request& request, const OpenHold& hold);
  ResultCode admit_id(HoldId id, Retention retention, ResultCode code_if_full);
  void close_hold(HoldSlot slot, IdState state, Amount debit);
  void expire_hold(HoldSlot slot);
  void expire_holds();
  void run_timers();

  [[nodiscard]] Result make_account_result(ResultCode code, AccountId account_id) const;
  [[nodiscard]] std::size_t write_hold(HoldId id, ResultBuffer buffer) const;
  [[nodiscard]] ResultCode get_unknown_hold_code(HoldId id) const;
  [[nodiscard]] IdRecord make_record(HoldId id, AccountId account_id, Amount amount, Outcome outcome) const;
  [[nodiscard]] Retention get_retention(HoldId id) const {
    return version_ >= 2 && is_time_ordered(id) ? Retention::kForgettable : Retention::kPermanent;
  }
  [[nodiscard]] bool is_overdue(HoldSlot slot) const { return holds_.get_deadlines().get_deadline(slot) <= now_ns_; }
  [[nodiscard]] bool has_overdue_hold() const {
    return holds_.get_deadlines().get_earliest_deadline() <= now_ns_ && get_open_hold_count() != 0;
  }
  [[nodiscard]] std::uint64_t get_now_ms() const { return static_cast<std::uint64_t>(now_ns_) / kMillisecond; }

  StateMachineSettings local_settings_;
  Settings settings_;
  StateMachineVersion version_ = 1;
  AccountTable accounts_;
  HoldTable holds_;
  Nanoseconds now_ns_ = 0;
  Nanoseconds last_hold_start_ns_ = 0;
  ExpiryObserver expiry_observer_;
  card::CardLedger cards_;  // Empty before version 3.
  ExpiryPrefetcher expiry_prefetcher_;
  mutable RequestPrefetcher prefetcher_;
};

}  // namespace flatlog::ledger
