#pragma once

#include <array>
#include <cstddef>
#include <span>

#include "flatlog/ledger.h"
#include "ledger/account_table.h"
#include "ledger/hold_table.h"

namespace flatlog::ledger {

// A command has up to three dependent cache misses: bucket, record and the hold's account. Each is one
// short loop over the commands that need it, because a prefetch retires only after its page walk, and
// walks overlap only within the reorder buffer. No branch depends on the operation.
class RequestPrefetcher {
 public:
  // Returns whether it skipped a command whose operation is not of version 2.
  // Precondition: commands.size() <= kMaxPrefetchCommands.
  bool prefetch_requests(std::span<const Bytes> commands, const AccountTable& accounts, const HoldTable& holds) {
    std::size_t account_count = 0;
    std::size_t closing_count = 0;
    bool has_other_commands = false;
    for (const Bytes command : commands) {
      if (command.size() < kRequestBytes) continue;
      const auto operation = load_field<Operation>(command, offsetof(Request, operation));
      if (operation > Operation::kGetHold) {
        has_other_commands = true;
        continue;
      }
      const bool is_closing = operation >= Operation::kRelease;
      account_hashes_[account_count] = load_field<AccountId>(command, offsetof(Request, account_id));
      const auto id = load_field<HoldId>(command, offsetof(Request, hold_id));
      hold_hashes_[closing_count] = holds.prefetch_bucket(id);
      source_fields_[account_count] = id.low;
      account_count += static_cast<std::size_t>(!is_closing);
      closing_count += static_cast<std::size_t>(is_closing);
    }
    const std::span<std::uint64_t> account_hashes = std::span(account_hashes_).first(account_count);
    for (std::uint64_t& id_then_hash : account_hashes) id_then_hash = accounts.prefetch_bucket(id_then_hash);
    for (const std::uint64_t low : std::span(source_fields_).first(account_count))
      holds.get_sources().prefetch_set(low);
    for (std::size_t index = 0; index < closing_count; ++index) {
      hold_slots_[index] = holds.prefetch_record(hold_hashes_[index]);
    }
    for (const std::uint64_t hash : account_hashes) accounts.prefetch_record(hash);
    for (const HoldSlot slot : std::span(hold_slots_).first(closing_count)) holds.prefetch_account(slot, accounts);
    return has_other_commands;
  }

 private:
  template <typename T>
  static T load_field(Bytes command, std::size_t offset) {
    T value{};
    std::memcpy(&value, &command[offset], sizeof(value));
    return value;
  }

  std::array<std::uint64_t, kMaxPrefetchCommands> account_hashes_{};
  std::array<std::uint64_t, kMaxPrefetchCommands> hold_hashes_{};
  std::array<std::uint64_t, kMaxPrefetchCommands> source_fields_{};
  std::array<HoldSlot, kMaxPrefetchCommands> hold_slots_{};
};

}  // namespace flatlog::ledger
