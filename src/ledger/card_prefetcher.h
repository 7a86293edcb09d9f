#pragma once

#include <array>
#include <cstddef>
#include <span>

#include "ledger/card_request.h"
#include "ledger/card_table.h"
#include "ledger/hold_table.h"

namespace flatlog::ledger::card {

// A card command has up to four dependent cache misses: the account's bucket, the hold's bucket, the hold, and the
// deadline of its group. As in RequestPrefetcher, each is one short loop over the commands that need it.
class CardPrefetcher {
 public:
  // Precondition: commands.size() <= kMaxPrefetchCommands.
  void prefetch_requests(std::span<const Bytes> commands, const AccountTable& accounts, const CardTable& table,
                         const HoldTable& version_2_holds) {
    const bool has_version_2_holds = !version_2_holds.get_open_holds().empty();
    std::size_t count = 0;
    for (const Bytes command : commands) {
      if (!has_request_size(command) || !is_command(static_cast<Operation>(command[0]))) continue;
      const auto request = load_request(command);
      Lookups& lookups = lookups_[count++];
      lookups.hold_id = request.hold_id;
      lookups.account_hash = accounts.prefetch_bucket(request.account_id);
      lookups.counterparty_hash =
          accounts.prefetch_bucket(request.operation == Operation::kPost ? request.argument : request.account_id);
      lookups.record_hash = table.prefetch_bucket((request.flags & kBatch) != 0
                                                      ? make_batch_key(request.id)
                                                      : make_outcome_key(request.origin_time_or_version, request.id));
      if (has_version_2_holds) lookups.hold_hash = version_2_holds.prefetch_bucket(request.hold_id);
    }
    const std::span<Lookups> all_lookups = std::span(lookups_).first(count);
    for (Lookups& lookups : all_lookups) {
      if (has_version_2_holds) std::ignore = version_2_holds.prefetch_record(lookups.hold_hash);
      const AccountSlot slot = accounts.prefetch_record(lookups.account_hash);
      lookups.hold_hash = table.prefetch_bucket(make_hold_key(slot, lookups.hold_id));
      accounts.prefetch_record(lookups.counterparty_hash);
      table.prefetch_row(lookups.record_hash);
    }
    for (const Lookups& lookups : all_lookups) table.prefetch_deadline(table.prefetch_row(lookups.hold_hash));
  }

 private:
  struct Lookups {
    Id hold_id;
    std::uint64_t account_hash;
    std::uint64_t counterparty_hash;
    std::uint64_t record_hash;  // Of the outcome or batch.
    std::uint64_t hold_hash;
  };

  std::array<Lookups, kMaxPrefetchCommands> lookups_{};
};

}  // namespace flatlog::ledger::card
