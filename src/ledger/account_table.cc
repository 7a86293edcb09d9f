#include "ledger/account_table.h"

#include <fmt/core.h>

#include <atomic>
#include <mutex>

#include "ledger/held_sum.h"
#include "ledger/snapshot_columns.h"

namespace flatlog::ledger {
namespace {

constexpr std::string_view kUnbalancedCause = "posted does not sum to 0 in each currency";

Row<3> encode_balance(const ExternalBalance& balance) {
  return {balance.currency, static_cast<std::uint64_t>(balance.posted),
          static_cast<std::uint64_t>(balance.posted >> 64)};
}

// `posted` is stored plus kMaxBalance, which keeps small values of both signs adjacent. Version 4 adds the last column.
template <std::size_t kColumnCount>
Row<kColumnCount> encode_account(const Account& account) {
  const auto& [id, posted, held, credit_limit, version, currency, status, restricted_debit_index] = account;
  const Amount biased_posted = static_cast<Amount>(posted) + kMaxBalance;
  Row<kColumnCount> row{id, biased_posted, held, credit_limit, version, currency, static_cast<unsigned>(status)};
  if constexpr (kColumnCount == 8) row.back() = restricted_debit_index;
  return row;
}

template <std::size_t kColumnCount>
Account decode_account(const Row<kColumnCount>& row) {
  const auto [id, biased_posted, held, credit_limit, version, currency, status] =
      Row<7>{row[0], row[1], row[2], row[3], row[4], row[5], row[6]};
  check_maximum("credit_limit", credit_limit, kMaxBalance);
  check_maximum("posted + 2^63 - 1", biased_posted, 2 * kMaxBalance - credit_limit);
  check_maximum("held", held, std::min(biased_posted, kMaxBalance));
  check_maximum("account version", version, std::numeric_limits<std::uint32_t>::max());
  check_maximum("currency", currency, kMaxCurrency);
  check_maximum("status", status, static_cast<unsigned>(AccountStatus::kClosed));
  return {id,
          static_cast<Balance>(biased_posted - kMaxBalance),
          held,
          credit_limit,
          static_cast<std::uint32_t>(version),
          static_cast<Currency>(currency),
          static_cast<AccountStatus>(status),
          kColumnCount == 8 ? row.back() : 0};
}

}  // namespace

std::vector<ExternalBalance> AccountTable::list_balances(const ExternalBalances& balances) {
  std::vector<ExternalBalance> list;
  for (Currency currency = 0; currency <= kMaxCurrency; ++currency) {
    if (balances[currency] != 0) list.push_back({currency, balances[currency]});
  }
  return list;
}

// Writes the accounts in creation order, and from version 3 on the external balances that are not 0. The columns:
// - An account of version 1 or 2: id, available.
// - From version 3 on: id, posted + 2^63 - 1, held, credit_limit, version, currency, status. Version 4 adds the index
//   at which a restricted sender last took funds, or 0.
// - An external balance: currency, its low and its high 64 bits.
void AccountTable::save_snapshot(SnapshotView& view, SnapshotOutput& output, StateMachineVersion version,
                                 HeldSum& held_sum) const {
  const std::size_t account_count = view.read_value(account_count_);
  view.release_rows(accounts_, account_count, accounts_.get_capacity());
  ExternalBalances sums = view.read_value(external_balances_);
  const std::vector<ExternalBalance> balances = list_balances(sums);
  RowScanner<Account> scanner(view, accounts_);
  HeldSum::Part held_part(held_sum);
  const auto read_account = [&](std::size_t slot) -> const Account& {
    const Account& account = scanner.read_row();
    held_part.add_account(slot, account.held);
    sums[std::min(account.currency, kMaxCurrency)] += account.posted;
    return account;
  };
  write_integer(output, account_count);
  if (version < 3) {
    write_rows<2>(output, account_count, [&](std::size_t slot) {
      const Account& account = read_account(slot);
      return Row<2>{account.id, account.get_funds()};
    });
  } else {
    if (version == 3) {
      write_rows<7>(output, account_count, [&](std::size_t slot) { return encode_account<7>(read_account(slot)); });
    } else {
      write_rows<8>(output, account_count, [&](std::size_t slot) { return encode_account<8>(read_account(slot)); });
    }
    write_integer(output, balances.size());
    write_rows<3>(output, balances.size(), [&](std::size_t index) { return encode_balance(balances[index]); });
  }
  if (sums != ExternalBalances{}) throw_corrupt_memory(kUnbalancedCause);
}

void AccountTable::load_snapshot(SnapshotInput& input, StateMachineVersion version, std::size_t max_accounts,
                                 HeldSum& held_sum) {
  if (account_count_ != 0) index_.clear_entries();
  external_balances_.fill(0);
  account_count_ = read_integer(input, "account_count", max_accounts);
  if (version < 3) {
    load_rows<2>(input, account_count_, [&](std::size_t slot, const Row<2>& row) {
      const auto& [id, available] = row;
      check_maximum("available", available, kMaxBalance);
      accounts_.edit_row(slot) = {.id = id, .posted = static_cast<Balance>(available)};
    });
  } else if (version == 3) {
    load_columns<7>(input, held_sum);
  } else {
    load_columns<8>(input, held_sum);
  }
  index_loaded_accounts(input);
}

void AccountTable::restore_hold(AccountSlot slot, Amount amount) {
  Account& account = accounts_.edit_row(slot);
  const Amount max_held = kMaxBalance - static_cast<Amount>(account.posted);
  const Amount held = std::atomic_ref(account.held).fetch_add(amount, std::memory_order_relaxed);
  check_maximum("hold amount", amount, max_held - std::min(held, max_held));
}

void AccountTable::post_restored_holds(SnapshotInput& input) {
  std::mutex mutex;
  run_on_ranges(input, account_count_, [&](std::size_t begin, std::size_t end) {
    ExternalBalances::value_type sum = 0;
    for (Account& account : accounts_.edit_rows(begin, end - begin)) {
      account.posted += static_cast<Balance>(account.held);
      sum += account.posted;
    }
    const std::scoped_lock lock(mutex);
    external_balances_[0] -= sum;
  });
}

template <std::size_t kColumnCount>
void AccountTable::load_columns(SnapshotInput& input, HeldSum& held_sum) {
  const auto load_account = [&](std::size_t slot, const Row<kColumnCount>& row) {
    accounts_.edit_row(slot) = decode_account(row);
  };
  std::mutex mutex;
  load_rows<kColumnCount>(input, account_count_, load_account, [&](std::size_t begin, std::size_t end) {
    HeldSum::Part held_part(held_sum);
    ExternalBalances sums{};
    for (std::size_t slot = begin; slot < end; ++slot) {
      held_part.add_account(slot, accounts_[slot].held);
      sums[accounts_[slot].currency] += accounts_[slot].posted;
    }
    const std::scoped_lock lock(mutex);
    std::ranges::transform(external_balances_, sums, external_balances_.begin(), std::minus());
  });
  // The stored balances are redundant. They detect an account that changed without its counterparty.
  std::vector<Row<3>> rows;
  read_rows<3>(input, read_integer(input, "external_balance_count", external_balances_.size()),
               [&](std::size_t, const Row<3>& row) { rows.push_back(row); });
  if (!std::ranges::equal(rows, get_external_balances(), {}, {}, encode_balance)) {
    throw_invalid_snapshot(kUnbalancedCause);
  }
}

void AccountTable::index_loaded_accounts(SnapshotInput& input) {
  const auto get_entries = [&](std::size_t slot, std::span<HashIndex::LoadedEntry> entries) {
    for (HashIndex::LoadedEntry& entry : entries) {
      entry = {hasher_.compute_hash(accounts_[slot].id), static_cast<AccountSlot>(slot)};
      ++slot;
    }
  };
  const auto check_distinct = [&](AccountSlot slot, AccountSlot other_slot) {
    const AccountId id = accounts_[slot].id;
    if (id == accounts_[other_slot].id) throw_invalid_snapshot(fmt::format("account_id={} occurs twice", id));
  };
  index_.load_entries(input, {account_count_, get_entries, check_distinct});
}

}  // namespace flatlog::ledger
