#include "bench/account_lease.h"

#include <algorithm>
#include <limits>

#include "base/check.h"
#include "base/units.h"

namespace flatlog::bench {
namespace {

constexpr ledger::AccountId kFirstLockAccountId = 9'000'000'000'000'000'000U;
constexpr std::uint64_t kRangeSize = 10'000'000'000;

}  // namespace

AccountLease::AccountLease(Client& client, std::uint64_t run_id, Nanoseconds duration_ns)
    : client_(client), hold_id_{run_id, 0}, lock_account_id_(kFirstLockAccountId) {
  using enum ledger::ResultCode;
  const auto timeout_ms = static_cast<std::uint32_t>(
      std::min<Nanoseconds>(duration_ns / kMillisecond, std::numeric_limits<std::uint32_t>::max()));
  for (;; lock_account_id_ += kRangeSize) {
    // Only the first deposit succeeds: any later one would overflow the balance.
    ledger::Request request{.operation = ledger::Operation::kDeposit,
                            .timeout_ms = timeout_ms,
                            .account_id = lock_account_id_,
                            .hold_id = hold_id_,
                            .amount = ledger::kMaxBalance};
    ledger::ResultCode code = execute_request(request);
    request.operation = ledger::Operation::kHold;
    if (code == kOk || code == kBalanceOverflow) code = execute_request(request);
    if (code == kOk) return;
    if (code != kInsufficientFunds) {
      throw_error(
          "cannot reserve accounts: the ledger declined with {}; raise ledger.max_accounts or ledger.max_holds, "
          "or lower ledger.closed_hold_retention_ms",
          get_name(code));
    }
  }
}

std::uint64_t AccountLease::count_existing_accounts(std::uint64_t max_count) {
  std::uint64_t count = 0;
  while (count < max_count) {
    const std::uint64_t middle = count + ((max_count - count) / 2);
    const ledger::Request query{.operation = ledger::Operation::kBalance,
                                .account_id = get_first_account_id() + middle};
    if (execute_request(query) == ledger::ResultCode::kOk) {
      count = middle + 1;
    } else {
      max_count = middle;
    }
  }
  return count;
}

void AccountLease::release_lease() { execute_request({.operation = ledger::Operation::kRelease, .hold_id = hold_id_}); }

ledger::ResultCode AccountLease::execute_request(const ledger::Request& request) {
  const Completion completion = request.operation == ledger::Operation::kBalance
                                    ? client_.execute_query(ledger::get_bytes(request))
                                    : client_.execute_command(ledger::get_bytes(request));
  const std::optional<ledger::Result> result = ledger::decode_result(completion.get_result());
  if (completion.status != Status::kOk || !result) {
    throw_error("a {} ended with {} ({}); check `flatlog status`: {}", get_name(request.operation),
                get_name(completion.status), get_name(completion.reason), client_.describe_replicas());
  }
  last_index_ = completion.index;
  return result->code;
}

}  // namespace flatlog::bench
