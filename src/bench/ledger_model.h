// The rules of docs/ledger.md, written independently of src/ledger and as plainly as possible.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "bench/paged_map.h"
#include "flatlog/ledger.h"

namespace flatlog::bench {

struct LedgerModelOptions {
  ledger::AccountId first_account_id = 0;  // The model has only the accounts of one run.
  std::uint64_t account_count = 0;
  std::uint64_t max_accounts = 0;
  std::uint64_t max_holds = 0;
  std::uint64_t max_early_releases = 0;
  Nanoseconds closed_hold_retention_ns = 0;
};

// Holds are identified by HoldId::low, and all have the same explicit timeout, so they expire in the
// order of their creation. A request's account is one of the model's.
class LedgerModel {
 public:
  explicit LedgerModel(const LedgerModelOptions& options);

  // Expires and forgets holds as the ledger does before an entry with log time `time_ns`.
  void run_timers(Nanoseconds time_ns);
  // Each returns false, without a change, unless the timer is due at `time_ns`.
  bool expire_next_hold(Nanoseconds time_ns);
  bool forget_hold(const ledger::HoldId& hold_id, Nanoseconds time_ns);

  // Returns whether the table in which `request` would insert has no room.
  [[nodiscard]] bool is_table_full(const ledger::Request& request) const;
  // Returns the result of a command or balance query, without applying it.
  [[nodiscard]] ledger::Result compute_result(const ledger::Request& request, bool is_full, Nanoseconds time_ns) const;
  // Precondition: `result` is what compute_result returns.
  void apply_result(const ledger::Request& request, const ledger::Result& result, Nanoseconds time_ns);

  // Prefetches the account that `request` uses.
  void prefetch_account(const ledger::Request& request) const;

  [[nodiscard]] bool has_account(ledger::AccountId id) const { return get_account(id).has_value(); }
  // Creates an account that existed before the run.
  void adopt_account(ledger::AccountId id, ledger::Amount available) { store_account(id, {available, 0}); }

 private:
  struct Account {
    ledger::Amount available = 0;
    ledger::Amount held = 0;
  };

  struct Hold {
    ledger::HoldState state = ledger::HoldState::kOpen;
    ledger::AccountId account_id = 0;
    ledger::Amount amount = 0;
    Nanoseconds deadline_ns = 0;
    Nanoseconds closing_time_ns = 0;
  };

  struct Timer {
    std::uint64_t hold_id = 0;
    Nanoseconds time_ns = 0;
  };

  [[nodiscard]] const std::optional<Account>& get_account(ledger::AccountId id) const {
    return accounts_.at(id - options_.first_account_id);
  }
  void store_account(ledger::AccountId id, const Account& account);
  [[nodiscard]] const Hold* find_hold(std::uint64_t hold_id) const { return holds_.find_value(hold_id); }
  [[nodiscard]] ledger::Result compute_deposit(const ledger::Request& request, bool is_full) const;
  [[nodiscard]] ledger::Result compute_hold(const ledger::Request& request, bool is_full) const;
  [[nodiscard]] ledger::Result compute_close(const ledger::Request& request, bool is_full, Nanoseconds time_ns) const;
  bool expire_hold(std::uint64_t hold_id, Nanoseconds time_ns);
  void close_hold(std::uint64_t hold_id, ledger::HoldState state, Nanoseconds time_ns);
  bool forget_next_hold(Nanoseconds time_ns);
  [[nodiscard]] bool is_retention_over(Nanoseconds closing_time_ns, Nanoseconds time_ns) const;

  LedgerModelOptions options_;
  std::vector<std::optional<Account>> accounts_;
  std::uint64_t account_count_ = 0;
  PagedMap<Hold> holds_;
  std::uint64_t early_release_count_ = 0;
  std::deque<Timer> deadlines_;
  std::deque<Timer> closings_;
  Nanoseconds last_hold_start_ns_ = 0;
};

}  // namespace flatlog::bench
