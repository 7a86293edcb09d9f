#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "flatlog/ledger.h"
#include "ledger/hash_index.h"
#include "ledger/id_hasher.h"
#include "ledger/row_array.h"

namespace flatlog::ledger {

// Invariants: held is the sum of the account's open holds, held and posted + credit_limit are at most kMaxBalance, and
// posted - held is at least -kMaxBalance. So the available amount fits a Balance, and freeing a hold never overflows.
struct Account {
  AccountId id;
  Balance posted;
  Amount held;
  Amount credit_limit;
  std::uint32_t version;
  Currency currency;
  AccountStatus status;
  Index restricted_debit_index;  // Of the last restricted command that took funds, or 0. See get_restricted_index.

  // The available amount, or 0 if that is negative.
  [[nodiscard]] Amount get_funds() const {
    return static_cast<Amount>(std::max<Balance>(get_available_balance(*this), 0));
  }
  // By how much posted may rise, and posted - held may fall. Both are exact modulo 2^64.
  [[nodiscard]] Amount get_max_credit() const { return kMaxBalance - credit_limit - static_cast<Amount>(posted); }
  [[nodiscard]] Amount get_max_debit() const { return kMaxBalance + static_cast<Amount>(posted) - held; }
};
static_assert(sizeof(Account) == 48);

inline AccountRecord make_account_record(const Account& account) {
  return {account.id,           account.get_funds(), account.held,     account.posted,
          account.credit_limit, account.version,     account.currency, account.status};
}

// `account` is the hold's, after the expiry.
inline Expiry make_expiry(const HoldRecord& hold, const Account& account) {
  return {hold, account.get_funds(), account.held, account.posted, account.credit_limit};
}

// From version 4 on, a command is *restricted* if its sender lacks the role `clearing`, and so may not overdraw an
// account at will. Returns the index of such a command, and 0 for any other.
inline Index get_restricted_index(const CommandContext& context, StateMachineVersion version) {
  return context.lacks_role(CommandRole::kClearing) && version >= 4 ? context.index : 0;
}

using AccountSlot = std::uint32_t;  // The account's rank in creation order. It has 31 bits.
inline constexpr AccountSlot kNoAccount = std::numeric_limits<AccountSlot>::max();

class HeldSum;

// Accounts in creation order, which does not depend on the capacity, with an index by id. In each currency, the
// accounts' `posted` and the external balance sum to 0.
class AccountTable {
 public:
  static constexpr std::size_t kMaxCapacity = 2'000'000'000;

  AccountTable(std::size_t capacity, TableSet& tables)
      : accounts_(capacity, tables), index_(capacity, tables.get_memory()) {
    tables.add_value(account_count_);
    tables.add_value(external_balances_);
  }

  [[nodiscard]] std::size_t get_account_count() const { return account_count_; }
  [[nodiscard]] std::span<const Account> get_accounts() const { return accounts_.get_rows().first(account_count_); }
  [[nodiscard]] const Account& get_account(AccountSlot slot) const { return accounts_[slot]; }
  // Those that are not 0, by currency.
  [[nodiscard]] std::vector<ExternalBalance> get_external_balances() const { return list_balances(external_balances_); }

  // Returns kNoAccount for an unknown id.
  [[nodiscard]] AccountSlot find_account(AccountId id) const {
    const std::uint64_t hash = hasher_.compute_hash(id);
    const AccountSlot predicted = index_.get_predicted_value(hash);
    if (predicted < account_count_ && accounts_[predicted].id == id) return predicted;
    const HashIndex::Position position =
        index_.find_entry(hash, [&](AccountSlot slot) { return accounts_[slot].id == id; });
    return position == HashIndex::kNotFound ? kNoAccount : index_.get_value(position);
  }

  // Precondition: `id` is unknown.
  AccountSlot create_account(AccountId id) {
    CHECK_LT(account_count_, accounts_.get_capacity());
    const auto slot = static_cast<AccountSlot>(account_count_++);
    accounts_.edit_row(slot) = {.id = id};
    index_.insert_entry(hasher_.compute_hash(id), slot);
    return slot;
  }

  // The following keep the sums at 0. The caller keeps the invariants of Account.

  void set_terms(AccountSlot slot, std::uint32_t version, Currency currency, Amount credit_limit,
                 AccountStatus status) {
    Account& account = accounts_.edit_row(slot);
    external_balances_[account.currency] += account.posted;
    external_balances_[currency] -= account.posted;
    account = {account.id, account.posted, account.held, credit_limit,
               version,    currency,       status,       account.restricted_debit_index};
  }

  // Call when a command takes `amount` of the account's funds. `restricted_index` is from get_restricted_index.
  void record_debit(AccountSlot slot, Amount amount, Index restricted_index) {
    if (restricted_index != 0 && amount != 0) accounts_.edit_row(slot).restricted_debit_index = restricted_index;
  }

  // Replaces one hold's part of `held`.
  void replace_held(AccountSlot slot, Amount old_amount, Amount new_amount) {
    Account& account = accounts_.edit_row(slot);
    CHECK_LE(old_amount, account.held);
    account.held += new_amount - old_amount;
  }

  // Frees a hold of `amount`, and books `debit` against the external balance.
  void settle_hold(AccountSlot slot, Amount amount, Amount debit) {
    Account& account = accounts_.edit_row(slot);
    CHECK_LE(amount, account.held);
    account.held -= amount;
    account.posted -= static_cast<Balance>(debit);
    external_balances_[account.currency] += debit;
  }

  // Books `change` against the external balance.
  void post_external(AccountSlot slot, Balance change) {
    Account& account = accounts_.edit_row(slot);
    account.posted += change;
    external_balances_[account.currency] -= change;
  }

  // The currencies differ only in the reversal of a post whose party has since got a currency.
  void move_funds(AccountSlot source, AccountSlot destination, Amount amount) {
    const auto change = static_cast<Balance>(amount);
    if (accounts_[source].currency == accounts_[destination].currency) [[likely]] {
      accounts_.edit_row(source).posted -= change;
      accounts_.edit_row(destination).posted += change;
    } else {
      post_external(source, -change);
      post_external(destination, change);
    }
  }

  // The two dependent cache misses of a lookup, in order. The first returns the hash for the second, which returns
  // the probable slot.
  std::uint64_t prefetch_bucket(AccountId id) const { return index_.prefetch_bucket(hasher_.compute_hash(id)); }
  AccountSlot prefetch_record(std::uint64_t hash) const {
    const AccountSlot slot = index_.record_prediction(hash);
    prefetch_slot(slot);
    return slot;
  }
  void prefetch_slot(AccountSlot slot) const { accounts_.prefetch_row(slot); }

  // Throws Error if the balances do not sum to 0.
  void save_snapshot(SnapshotView& view, SnapshotOutput& output, StateMachineVersion version, HeldSum& held_sum) const;
  void load_snapshot(SnapshotInput& input, StateMachineVersion version, std::size_t max_accounts, HeldSum& held_sum);
  // Before version 3, the snapshot has only the available amount. After the load, any threads call restore_hold for
  // each open hold, and post_restored_holds follows.
  void restore_hold(AccountSlot slot, Amount amount);
  void post_restored_holds(SnapshotInput& input);

 private:
  using ExternalBalances = std::array<decltype(ExternalBalance::posted), kMaxCurrency + 1>;

  static std::vector<ExternalBalance> list_balances(const ExternalBalances& balances);
  template <std::size_t kColumnCount>
  void load_columns(SnapshotInput& input, HeldSum& held_sum);
  void index_loaded_accounts(SnapshotInput& input);

  RowArray<Account> accounts_;
  std::size_t account_count_ = 0;
  HashIndex index_;
  IdHasher hasher_;
  ExternalBalances external_balances_{};
};

}  // namespace flatlog::ledger
