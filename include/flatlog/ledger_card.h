// The card commands of the ledger, and their byte layouts. See docs/guide/ledger.md.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string_view>
#include <vector>

#include "flatlog/ledger.h"

namespace flatlog::ledger::card {

// The id of a message, a hold or a batch row.
using Id = HoldId;

inline constexpr std::uint32_t kMaxClockLeadS = 60;  // How far origin_time_s may be ahead of log time.
inline constexpr std::uint32_t kBatchRetentionS = 400 * 24 * 60 * 60;
inline constexpr std::uint32_t kMaxRowNumber = 1'000'000'000;

// Returns a max_card_records that refuses no message while up to `record_count` outcomes, batches and card holds take
// records, and up to `other_hold_count` packed holds and holds of version 2 are open.
constexpr std::uint64_t add_record_reserves(std::uint64_t record_count, std::uint64_t other_hold_count) noexcept {
  return std::min((record_count + other_hold_count + 5) * 256 / 255, (record_count + 5) * 256 / 191);
}

inline constexpr unsigned kDerivedIdZeroBits = 40;

// Returns the first 16 bytes of the SHA-256 of `key`, as a little-endian integer, with the low kDerivedIdZeroBits bits
// cleared. A hold with such an id takes half the memory. Thread-safe.
Id derive_id(Bytes key) noexcept;
inline Id derive_id(std::string_view key) noexcept { return derive_id(std::as_bytes(std::span(key))); }

constexpr Id get_batch_id(Id row_id) noexcept { return {.low = row_id.low >> 32 << 32, .high = row_id.high}; }
constexpr std::uint32_t get_row_number(Id row_id) noexcept { return static_cast<std::uint32_t>(row_id.low); }
// The row number, which starts at 1, takes the low 32 bits. Returns 0, which is not a valid id, unless those of
// `batch_id` are 0, as in a result of derive_id.
constexpr Id make_row_id(Id batch_id, std::uint32_t row_number) noexcept {
  return get_row_number(batch_id) == 0 ? Id{.low = batch_id.low | row_number, .high = batch_id.high} : Id{};
}

// The values continue those of ledger::Operation. The Request fields that are not listed must be 0.
enum class Operation : std::uint8_t {
  // Commands.
  kSetAccount = 7,  // account_id, version, currency, credit_limit, status, expected_next_version.
  // The three messages have id, origin_time_s, flags, currency, account_id, amount and hold_id.
  kHold = 8,    // Also timeout_s. Adds amount to the hold.
  kAdjust = 9,  // Also timeout_s. amount is the hold's new total.
  kPost = 10,   // Also counterparty_id. hold_id is optional. Moves amount to the counterparty.
  // Queries.
  kGetAccount = 11,  // account_id.
  kGetHold = 12,     // account_id, hold_id.
  kGetOutcome = 13,  // origin_time_s, id.
  kGetBatch = 14,    // id, whose row number is ignored.
};

// The bits of Request::flags.
inline constexpr std::uint8_t kForce = 1;    // Skips the status and funds checks.
inline constexpr std::uint8_t kPartial = 2;  // kHold, kPost: applies as much of amount as the funds allow.
inline constexpr std::uint8_t kFinal = 4;    // kPost: also frees the rest of the hold.
inline constexpr std::uint8_t kReverse = 8;  // kHold, kPost: undoes the message that has this id and these fields.
inline constexpr std::uint8_t kBatch = 16;   // id is from make_row_id.

struct Request {
  Operation operation{};
  std::uint8_t flags = 0;
  Id id{};
  std::uint32_t origin_time_s = 0;  // Since the Unix epoch. Every repeat and reversal has the original's.
  AccountId account_id = 0;
  AccountId counterparty_id = 0;
  Id hold_id{};
  Amount amount = 0;
  Currency currency = 0;
  std::uint32_t timeout_s = 0;  // For a new hold, 0 selects default_hold_timeout_ms.
  std::uint32_t version = 0;
  Amount credit_limit = 0;
  AccountStatus status = AccountStatus::kActive;
  // If it is not 0, it must be the account's version plus 1. For settings that were read, if `version` skips some.
  std::uint32_t expected_next_version = 0;

  bool operator==(const Request&) const = default;
  [[nodiscard]] constexpr bool has_flag(std::uint8_t flag) const noexcept { return (flags & flag) != 0; }
};

// The byte layout of a Request. Opaque user data may follow, up to kMaxRequestBytes in all.
struct EncodedRequest {
  Operation operation{};
  std::uint8_t flags = 0;
  Currency currency = 0;
  std::uint32_t origin_time_or_version = 0;
  AccountId account_id = 0;
  Id hold_id{};
  Amount amount_or_credit_limit = 0;
  Id id{};                     // Or expected_next_version.
  std::uint64_t argument = 0;  // counterparty_id, timeout_s or status.

  bool operator==(const EncodedRequest&) const = default;
};

inline constexpr std::size_t kRequestBytes = 64;
static_assert(sizeof(EncodedRequest) == kRequestBytes);

constexpr bool is_message(Operation operation) noexcept {
  return operation >= Operation::kHold && operation <= Operation::kPost;
}
constexpr bool is_command(Operation operation) noexcept {
  return operation == Operation::kSetAccount || is_message(operation);
}

// Does not validate `request`; see get_request_error.
constexpr EncodedRequest encode_request(const Request& request) noexcept {
  const bool is_set_account = request.operation == Operation::kSetAccount;
  const std::uint64_t argument = request.operation == Operation::kPost ? request.counterparty_id : request.timeout_s;
  return {.operation = request.operation,
          .flags = request.flags,
          .currency = request.currency,
          .origin_time_or_version = is_set_account ? request.version : request.origin_time_s,
          .account_id = request.account_id,
          .hold_id = request.hold_id,
          .amount_or_credit_limit = is_set_account ? request.credit_limit : request.amount,
          .id = is_set_account ? Id{request.expected_next_version} : request.id,
          .argument = is_set_account ? static_cast<std::uint64_t>(request.status) : argument};
}

// Returns the wire form of a request without user data. It is valid as long as `request` is.
inline Bytes get_bytes(const EncodedRequest& request) noexcept { return std::as_bytes(std::span(&request, 1)); }
// The bytes of a temporary would dangle. Store the EncodedRequest in a variable first.
Bytes get_bytes(const EncodedRequest&& request) = delete;

// Returns why the ledger would answer `request` with kMalformedRequest, or nullptr if it is valid.
const char* get_request_error(const EncodedRequest& request) noexcept;
// The same, and also refuses a field that is not 0 although the operation does not encode it.
const char* get_request_error(const Request& request) noexcept;

// Returns nullopt for a wrong size, for a request of version 2, and if get_request_error reports an error.
std::optional<Request> decode_request(Bytes bytes) noexcept;

// The bits of Result::flags.
inline constexpr std::uint8_t kIsRepeat = 1;     // An earlier command had this effect or decline.
inline constexpr std::uint8_t kHoldWasOpen = 2;  // The named hold was open before the command.
inline constexpr std::uint8_t kHasBalances = 4;  // The account exists.

// The result of a command. The code is kOk exactly if the command has taken effect, now or as an earlier original.
struct Result {
  ResultCode code = ResultCode::kOk;
  std::uint8_t flags = 0;
  std::array<std::uint8_t, 6> reserved_bytes{};
  Amount applied_amount = 0;
  // These four are the present values, after the command, also in a repeat.
  Balance posted = 0;
  Amount held = 0;
  Balance available = 0;
  Amount hold_remaining = 0;
  Index original_index = 0;  // Of the command that recorded the outcome, or 0 if none is recorded.

  bool operator==(const Result&) const = default;
  [[nodiscard]] constexpr bool has_flag(std::uint8_t flag) const noexcept { return (flags & flag) != 0; }
};

// The results of the queries. Unless `code` is kOk, the other fields are 0.

struct AccountResult {
  ResultCode code = ResultCode::kOk;  // Or kUnknownAccount.
  AccountStatus status = AccountStatus::kActive;
  Currency currency = 0;
  std::uint32_t version = 0;
  Balance posted = 0;
  Amount held = 0;
  Balance available = 0;
  Amount credit_limit = 0;

  bool operator==(const AccountResult&) const = default;
};

struct HoldResult {
  ResultCode code = ResultCode::kOk;  // Or kUnknownHold.
  std::array<std::uint8_t, 3> reserved_bytes{};
  std::uint32_t deadline_s = 0;
  Amount remaining = 0;
  Amount captured = 0;

  bool operator==(const HoldResult&) const = default;
};

struct OutcomeResult {
  ResultCode code = ResultCode::kOk;          // Or kUnknownMessage or kIdTooOld.
  ResultCode outcome_code = ResultCode::kOk;  // What a repeat of the message gets.
  std::array<std::uint8_t, 6> reserved_bytes{};
  Amount applied_amount = 0;  // The original's, also after its reversal.
  Index original_index = 0;

  bool operator==(const OutcomeResult&) const = default;
};

struct BatchResult {
  ResultCode code = ResultCode::kOk;  // Or kUnknownBatch.
  std::array<std::uint8_t, 3> reserved_bytes{};
  std::uint32_t next_row = 0;
  std::uint32_t applied_count = 0;
  std::uint32_t declined_count = 0;
  // The sums of the rows' `amount` fields. They saturate at 2^64 - 1.
  Amount applied_sum = 0;
  Amount declined_sum = 0;

  bool operator==(const BatchResult&) const = default;
};

static_assert(sizeof(Result) == 56 && sizeof(AccountResult) == 40 && sizeof(HoldResult) == 24 &&
              sizeof(OutcomeResult) == 24 && sizeof(BatchResult) == 32);

// Decodes a Result, or the result of a query. Returns nullopt for a wrong size. kMalformedRequest has the layout of
// ledger::Result in every version of the ledger, and decodes as any type.
template <typename ResultType = Result>
std::optional<ResultType> decode_result(Bytes bytes) noexcept {
  ResultType result;
  if (bytes.size() == sizeof(result)) {
    std::memcpy(&result, bytes.data(), sizeof(result));
    return result;
  }
  result.code = ResultCode::kMalformedRequest;
  if (bytes.size() == kResultBytes && static_cast<ResultCode>(bytes[0]) == result.code) return result;
  return std::nullopt;
}

// Returns the external balances that are not 0, by currency. Throws Error unless `machine` is a ledger.
std::vector<ExternalBalance> get_external_balances(const StateMachine& machine);

using Role = CommandRole;

// Returns the role that may send `command`, which is any bytes: a card command or one of version 2.
constexpr Role get_required_role(Bytes command) noexcept {
  if (command.size() < 2) return Role::kAuthorizer;
  if (static_cast<ledger::Operation>(command[0]) == ledger::Operation::kDeposit) return Role::kClearing;
  const auto operation = static_cast<Operation>(command[0]);
  if (operation == Operation::kSetAccount) return Role::kAccountAdmin;
  const bool is_advice = (static_cast<std::uint8_t>(command[1]) & (kForce | kBatch)) != 0;
  return is_message(operation) && is_advice ? Role::kClearing : Role::kAuthorizer;
}

// Returns the snake_case name used in JSON, such as "set_account". kHold is "card_hold" and
// kGetHold is "get_card_hold", which differ from the operations of version 2.
const char* get_name(Operation operation) noexcept;

}  // namespace flatlog::ledger::card
