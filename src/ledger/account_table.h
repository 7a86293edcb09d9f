#pragma once

#include <cstdint>
#include <limits>
#include <span>

#include "flatlog/ledger.h"
#include "ledger/hash_index.h"
#include "ledger/id_hasher.h"

namespace flatlog::ledger {

// Invariants: available + held <= kMaxBalance, and held is the sum of the account's open holds.
struct Account {
  AccountId id;
  Amount available;
  Amount held;
};

using AccountSlot = std::uint32_t;  // The account's rank in creation order.
inline constexpr AccountSlot kNoAccount = std::numeric_limits<AccountSlot>::max();

// Accounts in creation order, which does not depend on the capacity, with an index by id.
class AccountTable {
 public:
  AccountTable(std::size_t capacity, std::pmr::memory_resource& memory)
      : accounts_(allocate_zeroed_array<Account>(memory, capacity)), index_(capacity, memory) {}

  [[nodiscard]] std::size_t get_account_count() const { return account_count_; }
  [[nodiscard]] std::span<const Account> get_accounts() const { return accounts_.first(account_count_); }
  [[nodiscard]] Account& get_account(AccountSlot slot) { return accounts_[slot]; }
  [[nodiscard]] const Account& get_account(AccountSlot slot) const { return accounts_[slot]; }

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
    CHECK_LT(account_count_, accounts_.size());
    const auto slot = static_cast<AccountSlot>(account_count_++);
    accounts_[slot] = {.id = id, .available = 0, .held = 0};
    index_.insert_entry(hasher_.compute_hash(id), slot);
    return slot;
  }

  // The two dependent cache misses of a lookup, in order. The first returns the hash for the second.
  std::uint64_t prefetch_bucket(AccountId id) const { return index_.prefetch_bucket(hasher_.compute_hash(id)); }
  void prefetch_record(std::uint64_t hash) const { prefetch_slot(index_.record_prediction(hash)); }
  void prefetch_slot(AccountSlot slot) const {
    prefetch_line(&accounts_[slot].id);
    prefetch_line(&accounts_[slot].held);
  }

  // The snapshot omits `held`, which is the sum of the open holds. Loading sets it to 0.
  void save_snapshot(SnapshotOutput& output) const;
  void load_snapshot(SnapshotInput& input, std::size_t max_accounts);

 private:
  std::span<Account> accounts_;
  std::size_t account_count_ = 0;
  HashIndex index_;
  IdHasher hasher_;
};

}  // namespace flatlog::ledger
