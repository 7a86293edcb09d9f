#pragma once

#include <atomic>
#include <cstdint>
#include <stop_token>
#include <vector>

#include "base/counter.h"
#include "bench/request_ring.h"

namespace flatlog::bench {

inline constexpr Nanoseconds kSetupTimeoutNs = 120 * kSecond;
inline constexpr Nanoseconds kCloseTimeoutNs = 5 * kSecond;

// Creates one thread's share of the accounts through the log, over one pipelined session.
class Funder {
 public:
  // `verifier_read_index` outlives the funder, which does not run far ahead of it.
  Funder(Arena& arena, const std::atomic<Index>& verifier_read_index);

  // Funds the accounts from `first_index` to below `end_index`. Throws Error for a decline or a timeout.
  void fund_accounts(Client& client, RequestFactory& factory, std::uint64_t first_index, std::uint64_t end_index,
                     const std::stop_token& stop);

  // ---- Any thread ----
  [[nodiscard]] std::uint64_t get_funded_count() const { return funded_count_.get(); }
  [[nodiscard]] RequestRing& get_requests() { return requests_; }

 private:
  [[nodiscard]] bool can_submit();
  bool submit_deposit(EventLoop& loop, SessionHandle session, RequestFactory& factory, std::uint64_t account_index);
  void finish_deposit(const Completion& completion, RequestFactory& factory);

  const std::atomic<Index>& verifier_read_index_;
  RequestRing requests_;
  std::vector<std::uint64_t> retry_indexes_;
  std::size_t unfinished_count_ = 0;
  Index highest_index_ = 0;
  Counter funded_count_;
};

}  // namespace flatlog::bench
