// The rules of docs/guide/ledger.md for time-ordered ids, written independently of src/ledger and as plainly as
// possible.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "bench/paged_map.h"
#include "bench/run_ids.h"
#include "flatlog/ledger.h"

namespace flatlog::bench {

struct LedgerModelOptions {
  ledger::AccountId first_account_id = 0;  // The model has only the accounts of one run.
  std::uint64_t account_count = 0;
  std::uint64_t max_accounts = 0;
  std::uint64_t max_open_holds = 0;  // max_holds plus reserved_time_ordered_holds.
  std::uint64_t max_remembered_ids = 0;
};

// The conditions of one request that other clients of the cluster can change.
struct CapacityConditions {
  bool is_full = false;     // The table of accounts or of open holds, whichever the request inserts in.
  bool is_too_old = false;  // The id is forgotten, or is unknown and not above its source's watermark.
};

// Every id is one of run_ids.h, and all holds have the same explicit timeout, so they expire in the order of their
// creation. A request's nonzero account is one of the model's.
class LedgerModel {
 public:
  explicit LedgerModel(const LedgerModelOptions& options);

  // Expires holds as the ledger does before an entry with log time `time_ns`.
  void run_timers(Nanoseconds time_ns);
  // Returns false, without a change, unless a hold is overdue at `time_ns`.
  bool expire_next_hold(Nanoseconds time_ns);

  // Returns the conditions of `request` in a ledger that has no other clients.
  [[nodiscard]] CapacityConditions get_conditions(const ledger::Request& request) const;
  // Returns the result of a command or balance query, without applying it.
  [[nodiscard]] ledger::Result compute_result(const ledger::Request& request, CapacityConditions conditions,
                                              Nanoseconds time_ns) const;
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

  // The first command with an id, and what has happened since.
  struct Record {
    ledger::ResultCode code = ledger::ResultCode::kOk;
    std::optional<ledger::HoldState> state;  // Of an approved hold or an early release.
    ledger::AccountId account_id = 0;
    ledger::Amount amount = 0;
    Nanoseconds deadline_ns = 0;
    ledger::Amount debit = 0;
  };

  struct RecordName {
    ledger::HoldId id;
    bool is_deposit = false;

    [[nodiscard]] std::uint64_t get_key() const { return get_dense_key(id) | std::uint64_t{is_deposit} << 63U; }
  };

  struct Timer {
    ledger::HoldId id;
    Nanoseconds deadline_ns = 0;
  };

  static RecordName make_record_name(const ledger::Request& request) {
    return {request.hold_id, request.operation == ledger::Operation::kDeposit};
  }
  [[nodiscard]] const Record* find_record(const RecordName& name) const { return records_.find_value(name.get_key()); }
  [[nodiscard]] const std::optional<Account>& get_account(ledger::AccountId id) const {
    return accounts_.at(id - options_.first_account_id);
  }
  void store_account(ledger::AccountId id, const Account& account);
  [[nodiscard]] ledger::Result make_result(ledger::ResultCode code, ledger::AccountId account_id) const;
  [[nodiscard]] ledger::Result compute_deposit(const ledger::Request& request, bool is_full) const;
  [[nodiscard]] ledger::Result compute_hold(const ledger::Request& request, bool is_full) const;
  [[nodiscard]] ledger::Result compute_repeat(const ledger::Request& request, const Record& original) const;
  [[nodiscard]] ledger::Result compute_close(const ledger::Request& request, const Record& hold,
                                             Nanoseconds time_ns) const;
  void add_record(const ledger::Request& request, const ledger::Result& result, Nanoseconds time_ns);
  void close_hold(ledger::HoldId id, ledger::HoldState state, ledger::Amount debit);
  void remember_id(const RecordName& name);

  LedgerModelOptions options_;
  std::vector<std::optional<Account>> accounts_;
  std::uint64_t account_count_ = 0;
  PagedMap<Record> records_;
  std::deque<Timer> deadlines_;
  std::deque<RecordName> remembered_;                         // The records that are not open holds, oldest first.
  std::array<std::uint64_t, kMaxFactoryCount> watermarks_{};  // The highest forgotten time of each source.
  Nanoseconds last_hold_start_ns_ = 0;
};

}  // namespace flatlog::bench
