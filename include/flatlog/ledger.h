// The built-in state machines, `ledger` and `sequencer`, and the commands of ledger version 2. The card commands are in
// flatlog/ledger_card.h. See docs/guide/ledger.md.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <functional>
#include <limits>
#include <optional>

#include "flatlog/state_machine.h"
#include "flatlog/types.h"

namespace flatlog {

// docs/guide/ledger.md lists the options.
const StateMachineType& get_ledger_type();

// Commands are opaque. A command's result is its index and any query's result is the index of the last
// command, each as a little-endian 64-bit integer.
const StateMachineType& get_sequencer_type();

namespace ledger {

static_assert(std::endian::native == std::endian::little, "the structs below are the wire format");

using AccountId = std::uint64_t;
using Amount = std::uint64_t;  // Minor units. Zero is valid in every operation.
using Balance = std::int64_t;
using Currency = std::uint16_t;  // An ISO 4217 numeric code, or 0 for none.

inline constexpr Currency kMaxCurrency = 999;

enum class AccountStatus : std::uint8_t { kActive = 0, kFrozen = 1, kClosed = 2 };

// The limit on an account's available plus held amount.
inline constexpr Amount kMaxBalance = std::numeric_limits<std::int64_t>::max();

// A hold's deadline is start + timeout, where start = max(log time, previous accepted hold's start + 1 ns).
// Before each log entry of any type, the ledger expires at most this many holds whose deadline <= log
// time, earliest first.
inline constexpr std::size_t kMaxTimersPerEntry = 4;

// The id of a hold or of a deposit. The two have separate namespaces.
struct HoldId {
  std::uint64_t low = 0;
  std::uint64_t high = 0;

  bool operator==(const HoldId&) const = default;
};

// In a time-ordered id, `high` is the time in nanoseconds since the Unix epoch, from 1 to 2^63 - 1, and `low` is
// kTimeOrderedMarker followed by a source of kSourceBits bits. A source is a random number that identifies one
// generator, whose times strictly increase. Only time-ordered ids are ever forgotten; any other id uses space
// permanently.
inline constexpr std::uint64_t kTimeOrderedMarker = 0xF1A71D;
inline constexpr unsigned kSourceBits = 40;
inline constexpr std::uint64_t kSourceMask = (std::uint64_t{1} << kSourceBits) - 1;

constexpr bool is_time_ordered(HoldId id) noexcept {
  return id.low >> kSourceBits == kTimeOrderedMarker && static_cast<Nanoseconds>(id.high) > 0;
}

// For programs that implement their own generator. Precondition: time_ns > 0.
constexpr HoldId make_time_ordered_id(Nanoseconds time_ns, std::uint64_t source) noexcept {
  return {.low = kTimeOrderedMarker << kSourceBits | (source & kSourceMask),
          .high = static_cast<std::uint64_t>(time_ns)};
}

// Returns a new time-ordered id. Call it once per hold or deposit, and reuse the id in every retry.
// Thread-safe. Each process, a forked one too, has its own source.
HoldId generate_id() noexcept;

// Each operation ignores the Request fields that are not listed.
enum class Operation : std::uint8_t {
  // Commands.
  kDeposit = 1,  // account_id, amount, and the deposit's id in hold_id (0 for none). Creates the account.
  kHold = 2,     // account_id, hold_id, amount, timeout_ms.
  // A nonzero account_id, and a nonzero amount of a release, must equal the hold's.
  kRelease = 3,  // hold_id, account_id, amount. kOk for an unknown id records an early release.
  kSettle = 4,   // hold_id, account_id, amount. Debits amount and releases the remainder.
  // Queries.
  kBalance = 5,  // account_id.
  kGetHold = 6,  // hold_id.
};

// A bit of Request::flags. Version 1 of the ledger, which is in force until every member runs 0.2.0 or later, ignores
// deposit ids and forgets hold ids. It declines a command that has this flag as kMalformedRequest. Version 2 applies
// the same rules with or without the flag.
inline constexpr std::uint8_t kRequiresVersion2 = 1;

// The fields of a command or query. Opaque user data may follow, up to kMaxRequestBytes in all.
struct Request {
  Operation operation{};
  std::uint8_t flags = 0;
  std::uint16_t reserved_word = 0;  // Must be 0.
  std::uint32_t timeout_ms = 0;     // 0 selects default_hold_timeout_ms.
  AccountId account_id = 0;
  HoldId hold_id{};
  Amount amount = 0;

  bool operator==(const Request&) const = default;
};

inline constexpr std::size_t kRequestBytes = 40;
inline constexpr std::size_t kMaxRequestBytes = 512;
static_assert(sizeof(Request) == kRequestBytes);

// Returns the flags for a command with this operation and id.
constexpr std::uint8_t get_flags(Operation operation, HoldId id) noexcept {
  const bool has_deposit_id = operation == Operation::kDeposit && id != HoldId{};
  return has_deposit_id || (operation <= Operation::kSettle && is_time_ordered(id)) ? kRequiresVersion2 : 0;
}

// True for a hold, release or settle with id 0. An id that was left unset must not name a hold, because every later
// payment without one would count as a repeat of the first.
constexpr bool lacks_hold_id(const Request& request) noexcept {
  return request.operation >= Operation::kHold && request.operation <= Operation::kSettle &&
         request.hold_id == HoldId{};
}

// These four build a command with its flags.
constexpr Request make_deposit(HoldId id, AccountId account_id, Amount amount) noexcept {
  return {Operation::kDeposit, get_flags(Operation::kDeposit, id), 0, 0, account_id, id, amount};
}
constexpr Request make_hold(HoldId id, AccountId account_id, Amount amount, std::uint32_t timeout_ms = 0) noexcept {
  return {Operation::kHold, get_flags(Operation::kHold, id), 0, timeout_ms, account_id, id, amount};
}
constexpr Request make_release(HoldId id, AccountId account_id = 0, Amount amount = 0) noexcept {
  return {Operation::kRelease, get_flags(Operation::kRelease, id), 0, 0, account_id, id, amount};
}
constexpr Request make_settle(HoldId id, AccountId account_id, Amount amount) noexcept {
  return {Operation::kSettle, get_flags(Operation::kSettle, id), 0, 0, account_id, id, amount};
}

// Every code other than kOk is a decline: this command was not applied. A repeat gets the original's decline, with the
// exceptions in docs/guide/ledger.md, and the repeat of an applied command gets the code that was_applied accepts.
enum class ResultCode : std::uint8_t {
  kOk = 0,
  kMalformedRequest = 1,
  kUnknownAccount = 2,
  kInsufficientFunds = 3,
  kBalanceOverflow = 4,
  kDuplicateHold = 5,
  kUnknownHold = 6,
  kHoldReleased = 7,
  kHoldSettled = 8,
  kHoldExpired = 9,
  kSettleAboveHold = 10,
  kAccountsFull = 11,
  kHoldsFull = 12,
  kEarlyReleasesFull = 13,
  kDuplicateDeposit = 14,  // The original deposit was applied.
  kIdConflict = 15,        // The original had another account or amount.
  kIdTooOld = 16,          // The id may have been forgotten, so the outcome of an original is unknown.
  kIdTooNew = 17,          // The id is ahead of log time, and there is no space to track its source.
  kHoldMismatch = 18,      // A nonzero account_id, or a release's nonzero amount, is not the hold's.
  kDepositsFull = 19,      // There is no space for a deposit id that is not time-ordered.
  // Only card commands and queries get the following.
  kReversed = 20,
  kIdsFull = 21,
  kBatchesFull = 22,
  kCurrencyMismatch = 23,
  kAccountClosed = 24,
  kAccountFrozen = 25,
  kStaleVersion = 26,
  kRowProcessed = 27,
  kRowOutOfOrder = 28,
  kUnknownMessage = 29,
  kUnknownBatch = 30,
};

inline constexpr std::size_t kResultCodeCount = 31;

// Returns true if a command with this result has taken effect exactly once, now or as an earlier original. A first
// attempt has no original: the code of a repeat then means that another command has the same id.
constexpr bool was_applied(Operation operation, ResultCode code, bool is_first_attempt = false) noexcept {
  if (is_first_attempt) return code == ResultCode::kOk;
  return code == ResultCode::kOk || (operation == Operation::kDeposit && code == ResultCode::kDuplicateDeposit) ||
         (operation == Operation::kHold && code == ResultCode::kDuplicateHold) ||
         (operation == Operation::kRelease && code == ResultCode::kHoldReleased) ||
         (operation == Operation::kSettle && code == ResultCode::kHoldSettled);
}

#pragma pack(push, 1)

// `available` and `held` are the account's amounts after the request for kOk, kInsufficientFunds,
// kBalanceOverflow, kSettleAboveHold and kHoldsFull. They are 0 for the other codes, for a release
// without an open hold, and for kGetHold of a hold that is not open.
struct Result {
  ResultCode code = ResultCode::kOk;
  Amount available = 0;
  Amount held = 0;

  bool operator==(const Result&) const = default;
};

enum class HoldState : std::uint8_t { kOpen = 1, kReleased = 2, kSettled = 3, kExpired = 4, kReleasedEarly = 5 };

// Follows the Result of a kGetHold whose code is kOk. Fields other than `state` are 0 unless it is kOpen.
struct HoldDetails {
  HoldState state = HoldState::kOpen;
  AccountId account_id = 0;
  Amount amount = 0;
  Nanoseconds deadline_ns = 0;

  bool operator==(const HoldDetails&) const = default;
};

#pragma pack(pop)

inline constexpr std::size_t kResultBytes = 17;
static_assert(sizeof(Result) == kResultBytes && sizeof(HoldDetails) == 25);

// Return the snake_case names used in JSON, such as "get_hold" and "insufficient_funds".
const char* get_name(Operation operation) noexcept;
const char* get_name(ResultCode code) noexcept;
const char* get_name(HoldState state) noexcept;
const char* get_name(AccountStatus status) noexcept;

// Returns the wire form of a request without user data. It is valid as long as `request` is. Throws Error if
// lacks_hold_id(request).
inline Bytes get_bytes(const Request& request) {
  if (lacks_hold_id(request)) throw Error("hold_id=0 is not valid in a hold, release or settle; use generate_id()");
  return std::as_bytes(std::span(&request, 1));
}
// The bytes of a temporary would dangle. Store the Request in a variable first.
Bytes get_bytes(const Request&& request) = delete;

// Writes the fields to the start of `output`, and leaves the rest, the user data, unchanged. Throws as get_bytes does.
// Precondition: output.size() >= kRequestBytes.
inline void encode_request(const Request& request, MutableBytes output) {
  std::memcpy(output.data(), get_bytes(request).data(), kRequestBytes);
}

// Returns nullopt for a wrong size, an unknown operation or flag, or a reserved field that is not 0.
inline std::optional<Request> decode_request(Bytes bytes) noexcept {
  if (bytes.size() < kRequestBytes || bytes.size() > kMaxRequestBytes) return std::nullopt;
  Request request;
  std::memcpy(&request, bytes.data(), kRequestBytes);
  if (request.operation < Operation::kDeposit || request.operation > Operation::kGetHold) return std::nullopt;
  if (request.flags > kRequiresVersion2 || request.reserved_word != 0) return std::nullopt;
  return request;
}

// Returns nullopt if `bytes` is too short.
inline std::optional<Result> decode_result(Bytes bytes) noexcept {
  if (bytes.size() < kResultBytes) return std::nullopt;
  Result result;
  std::memcpy(&result, bytes.data(), kResultBytes);
  return result;
}

// `bytes` is the whole result. Returns nullopt unless it is that of a successful kGetHold.
inline std::optional<HoldDetails> decode_hold_details(Bytes bytes) noexcept {
  if (bytes.size() != kResultBytes + sizeof(HoldDetails)) return std::nullopt;
  HoldDetails details;
  std::memcpy(&details, bytes.data() + kResultBytes, sizeof(details));
  return details;
}

// For programs that apply the log to a ledger instance of their own.

struct AccountRecord {
  AccountId account_id = 0;
  Amount available = 0;  // 0 if get_available_balance is negative.
  Amount held = 0;
  Balance posted = 0;
  Amount credit_limit = 0;
  std::uint32_t version = 0;  // 0 until the first set_account.
  Currency currency = 0;
  AccountStatus status = AccountStatus::kActive;
};

struct HoldRecord {
  HoldId hold_id{};
  AccountId account_id = 0;
  Amount amount = 0;  // A card hold's `remaining`.
  Nanoseconds deadline_ns = 0;
  Amount captured = 0;
  bool is_card_hold = false;
};

struct Expiry {
  HoldRecord hold;
  // The account's, after the expiry, as in AccountRecord.
  Amount available = 0;
  Amount held = 0;
  Balance posted = 0;
  Amount credit_limit = 0;
};

// The counterparty of the deposits and settles in one currency. With it, `posted` sums to 0 in that currency.
struct ExternalBalance {
  Currency currency = 0;
  __extension__ __int128 posted = 0;
};

// Returns the signed available amount of an AccountRecord or an Expiry.
template <typename Record>
constexpr Balance get_available_balance(const Record& record) noexcept {
  return record.posted + static_cast<Balance>(record.credit_limit) - static_cast<Balance>(record.held);
}

// Returns the ledger type, whose instances call `observer` for each hold that a timer or a command expires.
StateMachineType make_observed_type(std::function<void(const Expiry&)> observer);

// Both throw Error unless `machine` is a ledger. The open holds are those that count in `held`, even if overdue.
void visit_accounts(const StateMachine& machine, const std::function<void(const AccountRecord&)>& visitor);
void visit_open_holds(const StateMachine& machine, const std::function<void(const HoldRecord&)>& visitor);

}  // namespace ledger
}  // namespace flatlog
