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

AccountLease::AccountLease(Client& client, Nanoseconds duration_ns)
    : client_(client), lock_account_id_(kFirstLockAccountId) {
  using enum ledger::ResultCode;
  const auto timeout_ms = static_cast<std::uint32_t>(
      std::min<Nanoseconds>(duration_ns / kMillisecond, std::numeric_limits<std::uint32_t>::max()));
  for (;; lock_account_id_ += kRangeSize) {
    // Only the first deposit succeeds: any later one would overflow the balance.
    ledger::ResultCode code = execute_request(ledger::make_deposit({}, lock_account_id_, ledger::kMaxBalance));
    hold_id_ = ledger::generate_id();
    ledger::Request request = ledger::make_hold(hold_id_, lock_account_id_, ledger::kMaxBalance, timeout_ms);
    request.flags = 0;  // It is never repeated, so version 1 may apply it.
    if (code == kOk || code == kBalanceOverflow) code = execute_request(request);
    if (code == kOk) return;
    if (code != kInsufficientFunds) {
      throw_error("cannot reserve accounts: the ledger declined with {}; raise ledger.max_accounts or ledger.max_holds",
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
