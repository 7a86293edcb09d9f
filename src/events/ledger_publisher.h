// The events of the ledger. They come only from its commands, results, queries and expiry observer.
#pragma once

#include <optional>

#include "events/event_block.h"
#include "flatlog/ledger.h"

namespace flatlog::events {

std::unique_ptr<EventPublisher> create_ledger_publisher();

// The values by which the history finds an event of the ledger. A counterparty's event has only its account.
struct LookupKeys {
  std::optional<ledger::AccountId> account_id;
  ledger::HoldId id{};                               // Of a message, a row or a deposit, or 0.
  ledger::HoldId hold_id{};                          // Or 0.
  std::optional<ledger::AccountId> counterparty_id;  // Of a post. That account's event has the next offset.
};

LookupKeys get_lookup_keys(const Event& event);

inline PartitionIndex compute_account_partition(ledger::AccountId account_id, PartitionIndex partition_count) {
  return compute_partition(view_text(std::to_string(account_id)), partition_count);
}

}  // namespace flatlog::events
