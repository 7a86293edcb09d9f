// Frames of the stream channel. The consumer sends one request, and the node answers with frames.
#pragma once

#include <array>
#include <cstdint>

#include "base/checksum.h"
#include "flatlog/subscriber.h"
#include "protocol/admin_messages.h"
#include "protocol/client_messages.h"
#include "protocol/entry.h"
#include "protocol/frame.h"
#include "protocol/term_starts.h"

namespace flatlog {

enum class StreamFrameType : std::uint16_t {
  kSubscribe = 1,         // StreamRequest.
  kDownloadSnapshot = 2,  // StreamRequest. first_index is the lowest acceptable snapshot index.
  kReadUncommitted = 3,   // StreamRequest, whose indexes are ignored. Version 0.1 answers kInvalidRequest.
  // StreamRequest. An archive is synced up to first_index - 1, and has a gap at last_index unless that is kMaxIndex.
  // The answer is one heartbeat.
  kReportArchive = 4,
  // StreamRequest, whose indexes are ignored. The leader has dialed a member that fetches, which may send its own
  // request on this connection. Versions before 0.3 answer kInvalidRequest.
  kOfferConnection = 5,
  // StreamRequest. A damaged node answers with kEntries frames from Storage::create_salvage_reader, which are neither
  // consecutive nor known to be committed. Every node ends with kNotRetained.
  kSalvageEntries = 6,
  // StreamRequest between replicas, whose indexes are ignored. The answer is kRemoval or one heartbeat.
  kQueryRemoval = 7,
  kReportRemoval = 8,  // The same, and the sender knows that the recipient's removal is committed.
  // StreamRequest between replicas, with the sender's SealGeneration as first_index. Version 0.3 refuses these two.
  kExchangeSeal = 9,
  kProbeNodes = 10,  // StreamRequest, whose indexes are ignored. The answer is kProbeResult, after any heartbeats.
  // StreamRequest of an observer, which needs a state check at or after first_index. The answer is one heartbeat.
  kRequestStateCheck = 11,

  // From the node: a StreamHeader, and then the payload.
  kEntries = 16,       // One or more whole committed entries that continue the previous ones.
  kHeartbeat = 17,     // HeartbeatState if the request includes_notices, and otherwise no payload.
  kSnapshotInfo = 18,  // SnapshotInfo, and then a CodeHistory if the request includes_node_state.
  kSnapshotData = 19,  // The next bytes of the snapshot's content.
  kError = 20,         // StreamError. It is the last frame.
  // The last Index of the node's log. kEntries frames follow with the entries from commit_index + 1 to that index.
  kLogEnd = 21,
  // StreamNotice, if the request includes_notices. It is the first frame, and is repeated when the notice changes.
  kNotice = 22,
  kRemoval = 23,      // RemovalFrame. The node knows that the requester's removal is committed.
  kSeal = 24,         // The node's SealGeneration, after it has handled the request.
  kProbeResult = 25,  // ProbeResult.
};

// In frame.reserved of a request of `backup` or `recover`, or for an archive's snapshot. Versions before 0.5 ignore it.
inline constexpr std::uint16_t kBackupRequestFlag = 1;
// The same for a node that repairs a rollback. It waits for no state check, which would judge the source's later state.
inline constexpr std::uint16_t kRollbackRequestFlag = 2;

struct StreamRequest {
  FrameHeader frame;
  Index first_index = 0;
  Index last_index = kMaxIndex;         // Inclusive.
  std::uint32_t max_payload_bytes = 0;  // Of each frame from the node; at least kMaxEntryBytes.
  std::uint8_t avoids_leader = 0;       // 1: end with kNodeIsLeader if the node is or becomes the leader.
  std::uint8_t includes_notices = 0;    // 1: see kNotice and kHeartbeat. Version 0.2 ignores it.
  std::uint8_t salvages_snapshot = 0;   // 1: kDownloadSnapshot also accepts an unconfirmed or unloaded snapshot.
  // 1: a kLogEnd frame includes a LogEndState. From version 0.4 on, kSnapshotInfo includes a CodeHistory.
  std::uint8_t includes_node_state = 0;
};
static_assert(sizeof(StreamRequest) == 32);

struct StreamHeader {
  FrameHeader frame;
  Term term = 0;  // At least the term in which commit_index was committed.
  Index commit_index = 0;
  // Time since the node last had all that a leader had committed, in that leader's own term. For a leader, the age of
  // its last confirmed read round. An observer includes its source's.
  Nanoseconds staleness_ns = 0;

  // Never 0. From 0.3 on, frame.reserved has it if the consumer is a node.
  [[nodiscard]] std::uint16_t compute_header_checksum() const {
    StreamHeader header = *this;
    header.frame.reserved = 0;
    return static_cast<std::uint16_t>(1 + (compute_checksum(view_bytes(header)) % UINT16_MAX));
  }
};
static_assert(sizeof(StreamHeader) == 32);

struct RemovalFrame {
  StreamHeader header;
  std::uint64_t removed_id = 0;  // May be absent. It is the requester's, unless its Hello was corrupt.
};

// Later versions may append fields to these two.
struct StreamNotice {
  LeaderNotice leader_notice;
  std::uint32_t term_start_count = 0;      // As many TermStart follow.
  std::uint32_t term_starts_checksum = 0;  // compute_payload_checksum of those.
};
static_assert(sizeof(StreamNotice) == 1256);
static_assert(sizeof(StreamNotice) + (TermStarts::kCapacity * sizeof(TermStart)) <= kMaxEntryBytes);

struct HeartbeatState {
  EntryId committed_id;  // A recent one; at most commit_index.
  // 1: a quorum has confirmed that commit_index covers every command that was acknowledged staleness_ns earlier.
  std::uint64_t is_confirmed = 0;
};
static_assert(sizeof(HeartbeatState) == 32);

// What decides whether the end of a node's log is also the end of the cluster's.
struct LogEndState {
  Index restored_index = 0;  // Of the snapshot with which `restore` created the node's directory, or 0.
  ReplicaId leader_id = 0;
  RecoveryState recovery_state = RecoveryState::kUnverified;  // An observer is unverified or damaged.
  std::array<std::uint8_t, 3> reserved{};
  Membership membership;  // The newest in the node's log.
};
static_assert(sizeof(LogEndState) == 1248);
// NodeLimits follow it in the payload.
inline constexpr std::size_t kNodeLimitsOffset = sizeof(Index) + sizeof(LogEndState);

struct StreamError {
  Index first_available_index = 0;  // With kNotRetained; otherwise 0.
  DisconnectReason reason{};
  std::array<std::uint8_t, 7> reserved{};
};
static_assert(sizeof(StreamError) == 16);

inline bool is_valid_request(const StreamRequest& request) {
  const auto type = static_cast<StreamFrameType>(request.frame.type);
  return request.frame.size_bytes == sizeof(StreamRequest) && type >= StreamFrameType::kSubscribe &&
         type <= StreamFrameType::kRequestStateCheck && request.first_index >= 1 &&
         (request.first_index <= request.last_index || type == StreamFrameType::kReportArchive) &&
         request.max_payload_bytes >= kMaxEntryBytes && request.avoids_leader <= 1;
}

}  // namespace flatlog
