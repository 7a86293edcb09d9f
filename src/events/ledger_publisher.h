// The events of the ledger. They come only from its commands, results, queries and expiry observer.
#pragma once

#include <optional>

#include "flatlog/events.h"
#include "flatlog/ledger.h"

namespace flatlog::events {

std::unique_ptr<EventPublisher> create_ledger_publisher();

// The values by which the history finds an event of the ledger. A counterparty's event has only its account.
struct LookupKeys {
  std::optional<ledger::AccountId> account_id;
  ledger::HoldId id{};       // Of a message, a row or a deposit, or 0.
  ledger::HoldId hold_id{};  // Or 0.
};

LookupKeys get_lookup_keys(const Event& event);

}  // namespace flatlog::events
