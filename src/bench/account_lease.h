#pragma once

#include <cstdint>

#include "flatlog/client.h"
#include "flatlog/ledger.h"

namespace flatlog::bench {

// Exclusive use of a range of account ids in a cluster that has other clients. A ledger never deletes an account,
// so later runs reuse a range instead of filling the table. The lease is a hold of the whole balance of the
// range's lock account, and expires by itself if the run dies.
class AccountLease {
 public:
  // Takes the first free range. Throws Error if the cluster does not answer or has no room for a lock account.
  AccountLease(Client& client, Nanoseconds duration_ns);

  [[nodiscard]] ledger::AccountId get_first_account_id() const { return lock_account_id_ + 1; }
  // The log index of the lease's last request.
  [[nodiscard]] Index get_last_index() const { return last_index_; }
  // Returns how many of the first `max_count` accounts earlier runs created.
  std::uint64_t count_existing_accounts(std::uint64_t max_count);

  // Precondition: no hold of the run is open.
  void release_lease();

 private:
  ledger::ResultCode execute_request(const ledger::Request& request);

  BlockingClient client_;
  ledger::HoldId hold_id_;
  ledger::AccountId lock_account_id_;
  Index last_index_ = 0;
};

}  // namespace flatlog::bench
