#pragma once

#include <array>
#include <cstddef>
#include <span>

#include "ledger/card_request.h"
#include "ledger/card_table.h"
#include "ledger/hold_table.h"
#include "ledger/packed_table.h"

namespace flatlog::ledger::card {

// A card command has up to four dependent cache misses: the account's bucket, the hold's bucket, the hold, and the
// deadline of its group. As in RequestPrefetcher, each is one short loop over the commands that need it.
class CardPrefetcher {
 public:
  // Precondition: commands.size() <= kMaxPrefetchCommands.
  void prefetch_requests(std::span<const Bytes> commands, const AccountTable& accounts, const CardTable& table,
                         const PackedTable& packed, const HoldTable& version_2_holds) {
    const bool has_version_2_holds = !version_2_holds.get_open_holds().empty();
    std::size_t count = 0;
    for (const Bytes command : commands) {
      if (!has_request_size(command) || !is_command(static_cast<Operation>(command[0]))) continue;
      const auto request = load_request(command);
      Lookups& lookups = lookups_[count++];
      lookups.hold_id = request.hold_id;
      lookups.opens_hold = request.operation == Operation::kHold;
      lookups.account_hash = accounts.prefetch_bucket(request.account_id);
      lookups.counterparty_hash =
          accounts.prefetch_bucket(request.operation == Operation::kPost ? request.argument : request.account_id);
      lookups.record_hash = table.prefetch_bucket((request.flags & kBatch) != 0
                                                      ? make_batch_key(request.id)
                                                      : make_outcome_key(request.origin_time_or_version, request.id));
      if (has_version_2_holds) lookups.hold_hash = version_2_holds.prefetch_bucket(request.hold_id);
    }
    // A new hold must be absent from both tables. Another message rarely needs the records if few of them are holds.
    const bool has_record_holds = table.get_timed_count() != 0;
    const bool has_many_record_holds = table.get_timed_count() > packed.get_row_count() / 8;
    std::size_t record_count = 0;
    std::size_t packed_count = 0;
    for (const Lookups& lookups : std::span(lookups_).first(count)) {
      if (has_version_2_holds) std::ignore = version_2_holds.prefetch_record(lookups.hold_hash);
      const AccountSlot slot = accounts.prefetch_record(lookups.account_hash);
      accounts.prefetch_record(lookups.counterparty_hash);
      table.prefetch_row(lookups.record_hash);
      if (lookups.hold_id == Id{}) continue;
      const PackedKey key = packed.is_enabled() ? PackedKey::create_hold_key(slot, lookups.hold_id) : PackedKey{};
      const bool may_be_packed = key.get_kind() != PackedKey::kNone;
      if (may_be_packed) packed_lookups_[packed_count++] = {key.partition, packed.prefetch_bucket(key)};
      if (!may_be_packed || has_many_record_holds || (has_record_holds && lookups.opens_hold)) {
        record_hashes_[record_count++] = table.prefetch_bucket(make_hold_key(slot, lookups.hold_id));
      }
    }
    for (const auto& [partition, hash] : std::span(packed_lookups_).first(packed_count)) {
      packed.prefetch_row(partition, hash);
    }
    for (const std::uint64_t hash : std::span(record_hashes_).first(record_count)) {
      table.prefetch_deadline(table.prefetch_row(hash));
    }
  }

 private:
  struct Lookups {
    Id hold_id;
    std::uint64_t account_hash;
    std::uint64_t counterparty_hash;
    std::uint64_t record_hash;  // Of the outcome or batch.
    std::uint64_t hold_hash;    // In the tables of version 2.
    bool opens_hold;
  };

  std::array<std::pair<std::size_t, std::uint64_t>, kMaxPrefetchCommands> packed_lookups_{};  // Partition and hash.
  std::array<std::uint64_t, kMaxPrefetchCommands> record_hashes_{};
  std::array<Lookups, kMaxPrefetchCommands> lookups_{};
};

}  // namespace flatlog::ledger::card
