#include "ledger/account_table.h"

#include <fmt/core.h>

#include "ledger/snapshot_columns.h"

namespace flatlog::ledger {

void AccountTable::save_snapshot(SnapshotOutput& output) const {
  write_integer(output, account_count_);
  write_rows<2>(output, account_count_,
                [&](std::size_t slot) { return Row<2>{accounts_[slot].id, accounts_[slot].available}; });
}

void AccountTable::load_snapshot(SnapshotInput& input, std::size_t max_accounts) {
  if (account_count_ != 0) index_.clear_entries();
  account_count_ = 0;
  const std::size_t row_count = read_integer(input, "account_count", max_accounts);
  read_rows<2>(input, row_count, [&](std::size_t slot, const Row<2>& row) {
    const auto& [id, available] = row;
    check_maximum("available", available, kMaxBalance);
    accounts_[slot] = {.id = id, .available = available, .held = 0};
  });
  for (std::size_t slot = 0; slot < row_count; ++slot) {
    if (slot + kScanPrefetchDistance < row_count) prefetch_bucket(accounts_[slot + kScanPrefetchDistance].id);
    const Account account = accounts_[slot];
    if (find_account(account.id) != kNoAccount) {
      throw_invalid_snapshot(fmt::format("account_id={} occurs twice", account.id));
    }
    accounts_[create_account(account.id)] = account;
  }
}

}  // namespace flatlog::ledger
