// The card requests of a workload with `commands = "card"`.
#pragma once

#include "bench/run_ids.h"
#include "bench/sampling.h"
#include "bench/workload.h"
#include "flatlog/ledger_card.h"

namespace flatlog::bench {

inline constexpr ledger::Currency kRunCurrency = 840;

// Every 50th account has a low limit, so that some requests are declined or approved in part.
constexpr ledger::Amount get_credit_limit(std::uint64_t account_index) {
  return account_index % 50 == 49 ? 5000 : ledger::Amount{1} << 46U;
}

struct CardMessage {
  ledger::card::Request request;
  OpenHold next_hold;  // The hold that later messages can name if this one is applied. Its amount is 0 for none.
};

// Makes the messages of one gateway group. It never allocates.
class CardFlows {
 public:
  CardFlows(const Workload& workload, const RunIdentity& identity, FastRandom& random, RunIdGenerator& ids);

  [[nodiscard]] static bool needs_open_hold(Operation operation);
  [[nodiscard]] ledger::card::Request make_set_account(std::uint64_t account_index) const;
  // `hold` is an open hold if needs_open_hold(operation), and otherwise has the account and amount of a new payment.
  // `time_ns` is monotonic. Precondition: `operation` is not kRead.
  CardMessage make_message(Operation operation, const OpenHold& hold, Nanoseconds time_ns);

 private:
  ledger::AccountId draw_acquirer(ledger::AccountId account_id);
  void fill_message(Operation operation, CardMessage& message);

  const Workload& workload_;
  RunIdentity identity_;
  FastRandom& random_;
  RunIdGenerator& ids_;
  ledger::card::Request last_request_;  // The latest hold or post, which may be in flight on another session.
};

}  // namespace flatlog::bench
