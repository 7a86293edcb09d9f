#include "ledger/account_table.h"

#include <fmt/core.h>

#include "ledger/snapshot_columns.h"

namespace flatlog::ledger {
namespace {

Row<3> encode_balance(const ExternalBalance& balance) {
  return {balance.currency, static_cast<std::uint64_t>(balance.posted),
          static_cast<std::uint64_t>(balance.posted >> 64)};
}

}  // namespace

std::vector<ExternalBalance> AccountTable::get_external_balances() const {
  std::vector<ExternalBalance> balances;
  for (Currency currency = 0; currency <= kMaxCurrency; ++currency) {
    if (external_balances_[currency] != 0) balances.push_back({currency, external_balances_[currency]});
  }
  return balances;
}

// `posted` is stored plus kMaxBalance, which keeps small values of both signs adjacent.
void AccountTable::save_snapshot(SnapshotOutput& output, StateMachineVersion version) const {
  write_integer(output, account_count_);
  if (version < 3) {
    write_rows<2>(output, account_count_,
                  [&](std::size_t slot) { return Row<2>{accounts_[slot].id, accounts_[slot].get_funds()}; });
    return;
  }
  write_rows<7>(output, account_count_, [&](std::size_t slot) {
    const auto& [id, posted, held, credit_limit, account_version, currency, status] = accounts_[slot];
    const Amount biased_posted = static_cast<Amount>(posted) + kMaxBalance;
    return Row<7>{id, biased_posted, held, credit_limit, account_version, currency, static_cast<unsigned>(status)};
  });
  const std::vector<ExternalBalance> balances = get_external_balances();
  write_integer(output, balances.size());
  write_rows<3>(output, balances.size(), [&](std::size_t index) { return encode_balance(balances[index]); });
}

void AccountTable::load_snapshot(SnapshotInput& input, StateMachineVersion version, std::size_t max_accounts) {
  if (account_count_ != 0) index_.clear_entries();
  account_count_ = 0;
  external_balances_.fill(0);
  const std::size_t row_count = read_integer(input, "account_count", max_accounts);
  if (version < 3) {
    read_rows<2>(input, row_count, [&](std::size_t slot, const Row<2>& row) {
      const auto& [id, available] = row;
      check_maximum("available", available, kMaxBalance);
      load_account(slot, {.id = id, .posted = static_cast<Balance>(available)});
    });
  } else {
    load_version_3(input, row_count);
    check_external_balances(input);
  }
  for (std::size_t slot = 0; slot < row_count; ++slot) {
    if (slot + kScanPrefetchDistance < row_count) prefetch_bucket(accounts_[slot + kScanPrefetchDistance].id);
    const AccountId id = accounts_[slot].id;
    if (find_account(id) != kNoAccount) throw_invalid_snapshot(fmt::format("account_id={} occurs twice", id));
    index_.insert_entry(hasher_.compute_hash(id), static_cast<AccountSlot>(account_count_++));
  }
}

void AccountTable::restore_hold(AccountSlot slot, Amount amount) {
  check_maximum("hold amount", amount, accounts_[slot].get_max_credit());
  post_external(slot, static_cast<Balance>(amount));
  replace_held(slot, 0, amount);
}

void AccountTable::load_version_3(SnapshotInput& input, std::size_t row_count) {
  read_rows<7>(input, row_count, [&](std::size_t slot, const Row<7>& row) {
    const auto& [id, biased_posted, held, credit_limit, version, currency, status] = row;
    check_maximum("credit_limit", credit_limit, kMaxBalance);
    check_maximum("posted + 2^63 - 1", biased_posted, 2 * kMaxBalance - credit_limit);
    check_maximum("held", held, std::min(biased_posted, kMaxBalance));
    check_maximum("account version", version, std::numeric_limits<std::uint32_t>::max());
    check_maximum("currency", currency, kMaxCurrency);
    check_maximum("status", status, static_cast<unsigned>(AccountStatus::kClosed));
    load_account(slot, {id, static_cast<Balance>(biased_posted - kMaxBalance), held, credit_limit,
                        static_cast<std::uint32_t>(version), static_cast<Currency>(currency),
                        static_cast<AccountStatus>(status)});
  });
}

// The stored balances are redundant. They detect an account that changed without its counterparty.
void AccountTable::check_external_balances(SnapshotInput& input) const {
  std::vector<Row<3>> rows;
  read_rows<3>(input, read_integer(input, "external_balance_count", external_balances_.size()),
               [&](std::size_t, const Row<3>& row) { rows.push_back(row); });
  if (!std::ranges::equal(rows, get_external_balances(), {}, {}, encode_balance)) {
    throw_invalid_snapshot("posted does not sum to 0 in each currency");
  }
}

void AccountTable::load_account(std::size_t slot, const Account& account) {
  accounts_.edit_row(slot) = account;
  external_balances_[account.currency] -= account.posted;
}

}  // namespace flatlog::ledger
