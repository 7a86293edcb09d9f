#pragma once

#include <span>

#include "ledger/card_table.h"
#include "ledger/hold_table.h"
#include "ledger/packed_table.h"

namespace flatlog::ledger::card {

struct PrefetchedTables {
  const AccountTable& accounts;
  const CardTable& records;
  const PackedTable& packed;
  const HoldTable& version_2_holds;
};

// Prefetches what the card commands among `commands` need. Precondition: commands.size() <= kMaxPrefetchCommands.
void prefetch_requests(std::span<const Bytes> commands, const PrefetchedTables& tables);

}  // namespace flatlog::ledger::card
