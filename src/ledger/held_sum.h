#pragma once

#include <mutex>

#include "ledger/account_table.h"
#include "ledger/id_hasher.h"

namespace flatlog::ledger {

// Checks that each account's `held` is the sum of its open holds. It compares two sums with a random weight per
// account, which needs no random access to the accounts.
class HeldSum {
 public:
  // The terms of one thread.
  class Part {
   public:
    explicit Part(HeldSum& sum) : sum_(sum), hasher_(sum.hasher_) {}
    ~Part() {
      const std::scoped_lock lock(sum_.mutex_);
      sum_.difference_ += difference_;
    }
    Part(const Part&) = delete;
    Part& operator=(const Part&) = delete;

    void add_account(std::size_t slot, Amount held) { difference_ += weigh_amount(slot, held); }
    void add_hold(AccountSlot slot, Amount amount) { difference_ -= weigh_amount(slot, amount); }

   private:
    [[nodiscard]] __uint128_t weigh_amount(std::size_t slot, Amount amount) const {
      return static_cast<__uint128_t>(hasher_.compute_hash(slot)) * amount;
    }

    HeldSum& sum_;
    IdHasher hasher_;
    __uint128_t difference_ = 0;
  };

  // Precondition: no Part exists.
  [[nodiscard]] bool is_balanced() const { return difference_ == 0; }

 private:
  IdHasher hasher_;
  std::mutex mutex_;
  __uint128_t difference_ = 0;
};

}  // namespace flatlog::ledger
