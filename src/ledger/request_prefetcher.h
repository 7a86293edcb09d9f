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
class RequestPrefetcher {
 public:
  void announce_request(const Request& request, const AccountTable& accounts, const HoldTable& holds) {
    Request& oldest = history_[announcement_count_ % history_.size()];
    if (closes_hold(oldest)) holds.prefetch_account(oldest.hold_id, accounts);

    const Request& middle = history_[(announcement_count_ + kStageDistance) % history_.size()];
    if (names_account(middle)) accounts.prefetch_record(middle.account_id);
    if (names_hold(middle)) holds.prefetch_record(middle.hold_id);

    if (names_account(request)) accounts.prefetch_bucket(request.account_id);
    if (names_hold(request)) holds.prefetch_bucket(request.hold_id);
    oldest = request;
    ++announcement_count_;
  }

 private:
  static constexpr std::size_t kStageDistance = 4;

  static bool closes_hold(const Request& request) {
    return request.operation == Operation::kRelease || request.operation == Operation::kSettle;
  }
  static bool names_hold(const Request& request) {
    return request.operation == Operation::kHold || closes_hold(request);
  }
  static bool names_account(const Request& request) {
    return request.operation == Operation::kDeposit || request.operation == Operation::kHold;
  }

  std::array<Request, 2 * kStageDistance> history_{};
  std::size_t announcement_count_ = 0;
};

}  // namespace flatlog::ledger
