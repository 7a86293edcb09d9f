#include "flatlog/ledger_card.h"

namespace flatlog::ledger {

const char* get_name(Operation operation) noexcept {
  switch (operation) {
    case Operation::kDeposit:
      return "deposit";
    case Operation::kHold:
      return "hold";
    case Operation::kRelease:
      return "release";
    case Operation::kSettle:
      return "settle";
    case Operation::kBalance:
      return "balance";
    case Operation::kGetHold:
      return "get_hold";
  }
  return "unknown";
}

const char* get_name(ResultCode code) noexcept {
  switch (code) {
    case ResultCode::kOk:
      return "ok";
    case ResultCode::kMalformedRequest:
      return "malformed_request";
    case ResultCode::kUnknownAccount:
      return "unknown_account";
    case ResultCode::kInsufficientFunds:
      return "insufficient_funds";
    case ResultCode::kBalanceOverflow:
      return "balance_overflow";
    case ResultCode::kDuplicateHold:
      return "duplicate_hold";
    case ResultCode::kUnknownHold:
      return "unknown_hold";
    case ResultCode::kHoldReleased:
      return "hold_released";
    case ResultCode::kHoldSettled:
      return "hold_settled";
    case ResultCode::kHoldExpired:
      return "hold_expired";
    case ResultCode::kSettleAboveHold:
      return "settle_above_hold";
    case ResultCode::kAccountsFull:
      return "accounts_full";
    case ResultCode::kHoldsFull:
      return "holds_full";
    case ResultCode::kEarlyReleasesFull:
      return "early_releases_full";
    case ResultCode::kDuplicateDeposit:
      return "duplicate_deposit";
    case ResultCode::kIdConflict:
      return "id_conflict";
    case ResultCode::kIdTooOld:
      return "id_too_old";
    case ResultCode::kIdTooNew:
      return "id_too_new";
    case ResultCode::kHoldMismatch:
      return "hold_mismatch";
    case ResultCode::kDepositsFull:
      return "deposits_full";
    case ResultCode::kReversed:
      return "reversed";
    case ResultCode::kIdsFull:
      return "ids_full";
    case ResultCode::kBatchesFull:
      return "batches_full";
    case ResultCode::kCurrencyMismatch:
      return "currency_mismatch";
    case ResultCode::kAccountClosed:
      return "account_closed";
    case ResultCode::kAccountFrozen:
      return "account_frozen";
    case ResultCode::kStaleVersion:
      return "stale_version";
    case ResultCode::kRowProcessed:
      return "row_processed";
    case ResultCode::kRowOutOfOrder:
      return "row_out_of_order";
    case ResultCode::kUnknownMessage:
      return "unknown_message";
    case ResultCode::kUnknownBatch:
      return "unknown_batch";
  }
  return "unknown";
}

const char* get_name(HoldState state) noexcept {
  switch (state) {
    case HoldState::kOpen:
      return "open";
    case HoldState::kReleased:
      return "released";
    case HoldState::kSettled:
      return "settled";
    case HoldState::kExpired:
      return "expired";
    case HoldState::kReleasedEarly:
      return "released_early";
  }
  return "unknown";
}

const char* get_name(AccountStatus status) noexcept {
  switch (status) {
    case AccountStatus::kActive:
      return "active";
    case AccountStatus::kFrozen:
      return "frozen";
    case AccountStatus::kClosed:
      return "closed";
  }
  return "unknown";
}

namespace card {

const char* get_name(Operation operation) noexcept {
  switch (operation) {
    case Operation::kSetAccount:
      return "set_account";
    case Operation::kHold:
      return "card_hold";
    case Operation::kAdjust:
      return "adjust";
    case Operation::kPost:
      return "post";
    case Operation::kGetAccount:
      return "get_account";
    case Operation::kGetHold:
      return "get_card_hold";
    case Operation::kGetOutcome:
      return "get_outcome";
    case Operation::kGetBatch:
      return "get_batch";
  }
  return "unknown";
}

}  // namespace card
}  // namespace flatlog::ledger
