#pragma once

#include <array>
#include <cstddef>

#include "flatlog/ledger.h"
#include "ledger/account_table.h"
#include "ledger/hold_table.h"

namespace flatlog::ledger {

// A command has up to three dependent cache misses: bucket, record and the hold's account. Each
// announcement starts the first for its own command and the later ones for earlier commands. All are
// hidden if commands are announced at least 3 * kStageDistance ahead of their application.
// Every stage runs for every operation, because an idle prefetch is cheaper than a mispredicted branch.
class RequestPrefetcher {
 public:
  void announce_request(const Request& request, const AccountTable& accounts, const HoldTable& holds) {
    Stages& stages = pipeline_[announcement_count_++ % kStageDistance];
    holds.prefetch_account(stages.hold_slot, accounts);
    accounts.prefetch_record(stages.account_hash);
    stages = {.account_hash = accounts.prefetch_bucket(request.account_id),
              .hold_hash = holds.prefetch_bucket(request.hold_id),
              .hold_slot = holds.prefetch_record(stages.hold_hash)};
  }

 private:
  static constexpr std::size_t kStageDistance = 8;

  struct Stages {
    std::uint64_t account_hash = 0;  // Both of the request kStageDistance announcements ago.
    std::uint64_t hold_hash = 0;
    HoldSlot hold_slot = 0;  // Of the request 2 * kStageDistance announcements ago.
  };

  std::array<Stages, kStageDistance> pipeline_{};
  std::size_t announcement_count_ = 0;
};

}  // namespace flatlog::ledger
