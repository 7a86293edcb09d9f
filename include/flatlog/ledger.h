// The built-in state machines, `ledger` and `sequencer`, and their byte layouts. See docs/ledger.md.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <limits>
#include <optional>

#include "flatlog/state_machine.h"
#include "flatlog/types.h"

namespace flatlog {

// Options: max_accounts, max_holds (open plus remembered), max_early_releases,
// closed_hold_retention_ms and default_hold_timeout_ms.
const StateMachineType& get_ledger_type();

// Commands are opaque. A command's result is its index and any query's result is the index of the last
// command, each as a little-endian 64-bit integer.
const StateMachineType& get_sequencer_type();

namespace ledger {

static_assert(std::endian::native == std::endian::little, "the structs below are the wire format");

using AccountId = std::uint64_t;
using Amount = std::uint64_t;  // Minor units. Zero is valid in every operation.

// The limit on an account's available plus held amount.
inline constexpr Amount kMaxBalance = std::numeric_limits<std::int64_t>::max();

// A hold's deadline is start + timeout, where start = max(log time, previous accepted hold's start + 1 ns).
// Before each log entry of any type, the ledger expires at most this many holds whose deadline <= log
// time, earliest first. It then forgets at most this many closed holds, in closing order, for which
// floor(closing time in ms) + closed_hold_retention_ms < floor(log time in ms).
inline constexpr std::size_t kMaxTimersPerEntry = 4;

struct HoldId {
  std::uint64_t low = 0;
  std::uint64_t high = 0;

  bool operator==(const HoldId&) const = default;
};

// Each operation ignores the Request fields that are not listed.
enum class Operation : std::uint8_t {
  // Commands.
  kDeposit = 1,  // account_id, amount. Creates the account.
  kHold = 2,     // account_id, hold_id, amount, timeout_ms.
  kRelease = 3,  // hold_id. For an unknown id it is kOk, and records an early release.
  kSettle = 4,   // hold_id, amount. Debits amount and releases the remainder.
  // Queries.
  kBalance = 5,  // account_id.
  kGetHold = 6,  // hold_id.
};

// The fields of a command or query. Opaque user data may follow, up to kMaxRequestBytes in all.
struct Request {
  Operation operation{};
  std::uint8_t reserved_byte = 0;  // Both reserved fields must be 0.
  std::uint16_t reserved_word = 0;
  std::uint32_t timeout_ms = 0;  // 0 selects default_hold_timeout_ms.
  AccountId account_id = 0;
  HoldId hold_id{};
  Amount amount = 0;

  bool operator==(const Request&) const = default;
};

inline constexpr std::size_t kRequestBytes = 40;
inline constexpr std::size_t kMaxRequestBytes = 512;
static_assert(sizeof(Request) == kRequestBytes);

// Every code other than kOk is a decline. A hold is checked in the order kHoldReleased (after an early
// release) or kDuplicateHold, kUnknownAccount, kInsufficientFunds, kHoldsFull.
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
};

#pragma pack(push, 1)

// `available` and `held` are the account's amounts after the request for kOk, kInsufficientFunds,
// kBalanceOverflow, kSettleAboveHold and kHoldsFull. They are 0 for the other codes, for an early
// release, and for kGetHold of a hold that is not open.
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

// Returns the wire form of a request without user data. It is valid as long as `request` is.
inline Bytes get_bytes(const Request& request) noexcept { return std::as_bytes(std::span(&request, 1)); }

// Writes the fields to the start of `output`, and leaves the rest, the user data, unchanged.
// Precondition: output.size() >= kRequestBytes.
inline void encode_request(const Request& request, MutableBytes output) noexcept {
  std::memcpy(output.data(), &request, kRequestBytes);
}

// Returns nullopt for a wrong size, an unknown operation or a reserved field that is not 0.
inline std::optional<Request> decode_request(Bytes bytes) noexcept {
  if (bytes.size() < kRequestBytes || bytes.size() > kMaxRequestBytes) return std::nullopt;
  Request request;
  std::memcpy(&request, bytes.data(), kRequestBytes);
  if (request.operation < Operation::kDeposit || request.operation > Operation::kGetHold) return std::nullopt;
  if (request.reserved_byte != 0 || request.reserved_word != 0) return std::nullopt;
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

}  // namespace ledger
}  // namespace flatlog
