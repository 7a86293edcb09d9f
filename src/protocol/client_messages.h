// Frames of the client and admin channels. Every request gets one reply.
#pragma once

#include <cstdint>

#include "protocol/certificate_stamp.h"
#include "protocol/frame.h"
#include "protocol/membership.h"

namespace flatlog {

// A reply has the type of its request.
enum class RequestType : std::uint16_t {
  kCommand = 1,          // Payload: the command. Reply: the result.
  kQuery = 2,            // Payload: the query. Needs no session. Reply: the result.
  kRegisterSession = 3,  // Payload: RegisterRequest. Reply: RegisterResult.
  kKeepAlive = 4,        // Postpones the session's expiry, as every command does.
  kCloseSession = 5,
  // Any replica answers with a LeaderNotice, and sends another reply whenever the notice changes.
  kWatchLeader = 6,
  kGetStatus = 7,            // Any replica answers with a ReplicaStatus.
  kGetStatusDetails = 8,     // Any replica answers with StatusDetails. Version 0.1 answers kInvalidRequest.
  kOpenDatagramChannel = 9,  // Payload: OpenChannelRequest. Any node answers with an OpenChannelResult.
  kGetStalls = 12,           // Payload: StallsRequest. Any node answers with Stalls; version 0.3 refuses it.
  kGetSharedKeys = 13,       // Any node answers with the text of format_shared_keys; version 0.4 refuses it.

  // Admin channel only; payloads are in admin_messages.h.
  kTransferLeadership = 32,  // Payload: MemberRequest; id 0 selects the best follower. kOk: transfer started.
  kAddLearner = 33,          // Payload: MemberRequest. kOk: committed.
  kPromoteLearner = 34,      // Payload: MemberRequest. kOk: committed.
  kRemoveMember = 35,        // Payload: MemberRequest. kOk: committed.
  kCheckpoint = 36,          // Payload: CheckpointRequest. kOk: committed at the reply's index.
  kAllowBareMajority = 37,   // Payload: BareMajorityRequest. Send it to each reachable replica.
  kSetFaults = 38,           // Payload: FaultSettings. Affects the replica that receives it.
  kAdoptWallClocks = 39,     // Payload: WallClockRequest. kOk: an entry with the new log time is committed.
  kFixMembership = 40,       // Payload: MemberRequest, which is ignored. kOk: committed.
  kAllowMovedReplicas = 41,  // As kAllowBareMajority, and asserts that the replica's previous hosts are erased.
  kDrainReplica = 46,        // Payload: DrainRequest. kOk: committed.
  kRevokeCertificates = 47,  // Payload: CertificateStamp. kOk: committed.
  kSetSeal = 48,             // Payload: SealRequest. Any node answers with its SealStatus; version 0.3 refuses it.
  // Payload: the uint64_t count of revocations to skip. Any node answers with as many of the following ones as fit, in
  // the order of their names' first revocations. Version 0.4 refuses it.
  kGetRevocations = 49,
};

struct RequestHeader {
  FrameHeader frame;
  SessionId session_id = 0;
  Sequence sequence = 0;  // For types other than kCommand, any value; the reply echoes it.
  Sequence mark = 0;      // kCommand: the lowest unfinished sequence number, from 1 to `sequence`.
};
static_assert(sizeof(RequestHeader) == 32);

// In FrameHeader::reserved of a kQuery on a connection: the reply may have up to kMaxQueryResultBytes. Without it, a
// result above kMaxResultBytes is refused with kResultTooLarge.
inline constexpr std::uint16_t kAcceptsLongResultFlag = 1;
// A client has at most this many such queries unanswered on a connection, or it may get kBusy.
inline constexpr std::size_t kMaxLongQueryCount = 16;

inline constexpr std::size_t kMaxRequestBytes = sizeof(RequestHeader) + kMaxCommandBytes;

struct ReplyHeader {
  FrameHeader frame;
  SessionId session_id = 0;  // Echoed.
  Sequence sequence = 0;     // Echoed.
  Index index = 0;           // Of the command's entry; for a query, the last index applied.
  // The server's monotonic clock when it read the request, and the time from then to each stage.
  Nanoseconds read_time_ns = 0;
  std::uint32_t append_delay_ns = 0;
  std::uint32_t commit_delay_ns = 0;  // 0 unless this attempt appended an entry that was committed.
  std::uint32_t send_delay_ns = 0;
  ReplicaId leader_id = 0;  // With kNotLeader and kOutcomeUnknown: the likely leader, or 0.
  Status status = Status::kOk;
  Reason reason = Reason::kNone;
  std::uint16_t request_interval = 0;  // Nonzero while the leader is overloaded; see request_interval.h.
  std::uint32_t request_number = 0;    // In a datagram: of the answered request. Otherwise 0.
};
static_assert(sizeof(ReplyHeader) == 64);

inline constexpr std::size_t kMaxReplyBytes = 4096;

struct RegisterRequest {
  std::uint64_t window_size = 0;  // 1 to kMaxWindowSize.
};

struct RegisterResult {
  SessionId session_id = 0;
  std::uint64_t window_size = 0;  // The requested size, rounded up to a power of two of at least 64.
  Nanoseconds timeout_ns = 0;     // The session expires after this long without a request.
};

struct LeaderNotice {
  Term term = 0;
  ReplicaId leader_id = 0;       // 0 if unknown.
  std::uint32_t is_serving = 0;  // 1 if the sender is the leader and accepts requests.
  Membership membership;

  bool operator==(const LeaderNotice&) const = default;
};

// In FrameHeader::reserved of a kWatchLeader: each LeaderNotice may be followed by NodeRevocations::get_stamps.
inline constexpr std::uint16_t kAcceptsRevocationsFlag = 2;

// The revoked certificates of the nodes that a client may dial.
struct NodeRevocations {
  std::array<CertificateStamp, 32> stamps{};
  std::size_t count = 0;

  [[nodiscard]] std::span<const CertificateStamp> get_stamps() const { return std::span(stamps).first(count); }
  bool operator==(const NodeRevocations&) const = default;
};
inline constexpr std::size_t kMaxNoticeBytes = sizeof(LeaderNotice) + sizeof(NodeRevocations::stamps);
static_assert(sizeof(ReplyHeader) + kMaxNoticeBytes <= kMaxReplyBytes);

}  // namespace flatlog
