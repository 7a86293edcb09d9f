// Types and limits shared by the client, subscriber, state machine and server APIs.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <stdexcept>

namespace flatlog {

using Bytes = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;

using Index = std::uint64_t;  // Position in the log. The first entry has index 1.
using Term = std::uint64_t;
using ReplicaId = std::uint32_t;  // Starts at 1; 0 means none. Observers share this id space.
using SessionId = std::uint64_t;  // Never 0.
using Sequence = std::uint64_t;   // Numbers the commands of one session, from 1.
using ClusterId = std::uint64_t;
using Nanoseconds = std::int64_t;

inline constexpr std::size_t kMaxCommandBytes = 4096;
inline constexpr std::size_t kMaxResultBytes = 64;
// The highest StateMachineType::max_query_result_bytes.
inline constexpr std::size_t kMaxQueryResultBytes = 65'536;
inline constexpr std::uint32_t kMaxWindowSize = 16384;

// A failure of configuration, startup or I/O. The message names the cause and the remedy.
class Error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Every status other than kOk and kOutcomeUnknown means that the attempt was not appended.
enum class Status : std::uint8_t {
  kOk = 0,
  kBusy = 1,
  kNotLeader = 2,
  kOutcomeUnknown = 3,
  kSessionExpired = 4,
  kResultDiscarded = 5,
  kInvalidRequest = 6,
};

// The cause of kBusy or kInvalidRequest. A command with kOutcomeUnknown can have one of the last two: it was applied
// but has no result, or an operator has skipped it.
enum class Reason : std::uint8_t {
  kNone = 0,
  kRingFull = 1,
  kWindowFull = 2,
  kSessionsFull = 3,
  kLogFull = 4,
  kQueueFull = 5,
  kChangeInProgress = 6,
  kMalformedFrame = 16,
  kCommandTooLarge = 17,
  kSequenceReused = 18,
  kMarkAboveSequence = 19,
  kWindowSizeOutOfRange = 20,
  kSessionOfOtherIdentity = 21,
  kPermissionDenied = 22,
  kFaultInjectionDisabled = 23,
  kUnknownReplica = 24,
  kReplicaIdUsed = 25,
  kReplicaNotCaughtUp = 26,
  kMemberCountOutOfRange = 27,
  kQueryFailed = 28,
  kLearnerCertificate = 29,
  kUpgradeIncomplete = 30,
  kRevocationsFull = 31,
  kResultTooLarge = 32,
  kCommandSkipped = 33,
};

// What a client's certificate must grant for a command. See StateMachineType::get_required_role.
enum class CommandRole : std::uint8_t { kAuthorizer = 1, kClearing = 2, kAccountAdmin = 4 };

// Return the snake_case names used in JSON and metrics, such as "not_leader" and "window_full".
const char* get_name(Status status) noexcept;
const char* get_name(Reason reason) noexcept;
constexpr const char* get_name(CommandRole role) noexcept {
  if (role == CommandRole::kAuthorizer) return "authorizer";
  return role == CommandRole::kClearing ? "clearing" : "account_admin";
}

}  // namespace flatlog
