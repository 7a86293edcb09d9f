// Frames of the peer channel. A replica sends requests on the connection that it opened, and responses
// on the connection that the requester opened. Any frame may be lost, repeated or delayed.
#pragma once

#include <cstdint>

#include "base/units.h"
#include "protocol/admin_messages.h"
#include "protocol/clock_anchor.h"
#include "protocol/entry.h"
#include "protocol/frame.h"
#include "protocol/placement.h"
#include "protocol/result_record.h"

namespace flatlog {

enum class PeerMessageType : std::uint16_t {
  kPreVoteRequest = 1,
  kPreVoteResponse = 2,
  kVoteRequest = 3,
  kVoteResponse = 4,
  kAppendRequest = 5,
  kAppendResponse = 6,
  kTimeoutNow = 7,  // See timeout_now.h.
  kSettingsReport = 8,
  kClockNotice = 9,
  kCommitNotice = 13,
  kRelayRequest = 17,          // Both only to a peer of kRelayFeatureLevel.
  kRelayedEntries = 19,        // An AppendRequest whose fields after read_round are 0, from a follower.
  kCommitNoticeResponse = 14,  // Only a PeerHeader. It shows that the connection works.
  kPlacementNotice = 15,       // Only to a peer of kPlacementFeatureLevel.
  kResultNotice = 21,          // Only to a peer of kResultNoticeFeatureLevel.
  // The fast handover, from kHandoverFeatureLevel.
  kSuccessorNotice = 33,
  kSilenceProbe = 35,
  kSilenceResponse = 36,
  kMissingEntries = 37,  // An AppendRequest of which only the header and previous_id are set, from a follower.
  // The flight recorder, from kDelayFeatureLevel. See stalls.h.
  kDelayRequest = 39,
  kDelayResponse = 40,
};

// Even types answer a request, or go to the leader.
constexpr bool is_response(std::uint16_t type) { return type % 2 == 0; }

constexpr PeerMessageType get_response_type(PeerMessageType request_type) {
  return static_cast<PeerMessageType>(static_cast<std::uint16_t>(request_type) + 1);
}

// Identifies the frame types and entry formats that a build understands. Version 0.N has level N - 1.
inline constexpr std::uint8_t kFeatureLevel = 4;
// Frames of a lower level are refused.
inline constexpr std::uint8_t kMinPeerFeatureLevel = 2;
// From this level, a leader starts a slowdown of log time only with a term, and a vote has ClockAnchors and a lag.
inline constexpr std::uint8_t kTermClockFeatureLevel = 3;
inline constexpr std::uint8_t kPlacementFeatureLevel = 3;
inline constexpr std::uint8_t kHandoverFeatureLevel = 3;
inline constexpr std::uint8_t kPackedFeatureLevel = 3;  // See packed_entries.h.
inline constexpr std::uint8_t kRelayFeatureLevel = 3;
inline constexpr std::uint8_t kResultNoticeFeatureLevel = 3;
inline constexpr std::uint8_t kDelayFeatureLevel = 3;

// The bits of FrameHeader::reserved. Each describes the sending process.
inline constexpr std::uint16_t kCurrentDiskFlag = 1;   // An operator asserts that its disk is not old.
inline constexpr std::uint16_t kErasedHostsFlag = 2;   // An operator asserts that it cannot run on a previous host.
inline constexpr std::uint16_t kIsolatedFlag = 4;      // It reaches at most a majority of undamaged voters.
inline constexpr std::uint16_t kLaterLogFlag = 8;      // In a response: it knows a later log than the recipient's.
inline constexpr std::uint16_t kFirstStartFlag = 16;   // It started before its first vote, with a FormatMarker.
inline constexpr std::uint16_t kFoundingLogFlag = 32;  // It has no entry after its formatted or restored state.
inline constexpr std::uint16_t kRecentStartFlag = 64;  // It has run for less than the recovery timeout.
inline constexpr std::uint16_t kNoResponseFlag = 128;  // In a request: the recipient's responses do not arrive.
inline constexpr std::uint16_t kUnresponsiveVoterFlag = 256;  // A voter does not answer it.
inline constexpr std::uint16_t kBacklogFlag = 512;            // In a TimeoutNow: it has an apply or delivery backlog.
// In an AppendRequest: the recipient is a learner without an incarnation record, so no directory of it has counted.
inline constexpr std::uint16_t kNewMemberFlag = 1024;
inline constexpr std::uint16_t kNoisyHostFlag = 2048;  // Its host pauses it too often for it to be the successor.
inline constexpr std::uint16_t kRemovedFlag = 4096;    // It knows that its removal is committed.

enum class LogSpace : std::uint8_t {
  kAvailable,
  kFull,
  kFileLost,  // A file was deleted or changed, so what the replica stores ends with its process.
};

struct PeerHeader {
  FrameHeader frame;
  Term term = 0;  // The sender's durable term.
  std::uint64_t incarnation_id = 0;
  RecoveryState recovery_state = RecoveryState::kUnverified;
  std::uint8_t is_disk_stalled = 0;
  LogSpace log_space = LogSpace::kAvailable;
  std::uint8_t feature_level = 0;  // The sender's kFeatureLevel.
  ResultState result_state = ResultState::kConsistent;
  // Of the sender's entry ring in bytes; in an AppendRequest, of the smallest member's.
  std::uint8_t ring_size_log2 = 0;
  std::uint16_t restore_fingerprint = 0;  // A hash of the state that the sender was restored from. 0 if it was not.

  [[nodiscard]] bool has_flag(std::uint16_t flag) const { return (frame.reserved & flag) != 0; }
};
static_assert(sizeof(PeerHeader) == 32);

// All but kPreVote override leader stickiness. Below kHandoverFeatureLevel, kHandover is read as kTransfer.
enum class CandidacyCause : std::uint64_t { kPreVote, kTransfer, kHandover };

struct VoteRequest {
  PeerHeader header;
  Term proposed_term = 0;
  EntryId last_id;
  CandidacyCause cause = CandidacyCause::kPreVote;
};

enum class VoteResult : std::uint64_t {
  kRefused,
  kGranted,
  kGrantedAfterExit,  // The voter has also found that the process of its term's leader is gone.
};

struct VoteResponse {
  PeerHeader header;
  Term proposed_term = 0;
  std::uint64_t candidate_incarnation_id = 0;
  Nanoseconds wall_time_ns = 0;
  VoteResult result = VoteResult::kRefused;
  ClockAnchors clock_anchors;  // Below kTermClockFeatureLevel, the frame ends after the first one.
  Nanoseconds clock_lag_ns = 0;
  Term last_term = 0;  // Of the voter's last entry.
};

// Followed by entries. Without any, it is a heartbeat.
struct AppendRequest {
  PeerHeader header;
  EntryId previous_id;
  Index commit_index = 0;
  std::uint64_t stream_id = 0;  // Changes when the leader rewinds, which makes earlier rejections obsolete.
  std::uint64_t read_round = 0;
  Index rejoin_index = 0;                      // 0 until the latest rejoin round is committed.
  std::uint64_t recipient_incarnation_id = 0;  // As recorded when that round started.
  std::uint32_t is_fetch_needed = 0;           // The recipient is too far behind to be sent entries.
  // The recipient has reported another build_id, and responds whenever it has applied entries.
  std::uint32_t needs_results = 0;
};

// Asks a follower to send the leader's entries after previous_index, up to last_id, to another member.
struct RelayRequest {
  PeerHeader header;
  std::uint64_t recipient_id = 0;
  Index previous_index = 0;
  EntryId last_id;
  // For the recipient, as in an AppendRequest.
  Index commit_index = 0;
  std::uint64_t stream_id = 0;
  std::uint64_t read_round = 0;
};

enum class AppendStatus : std::uint64_t {
  kAccepted,
  kMismatch,  // Send again from received_index + 1.
  kBusy,      // The same, after a heartbeat interval.
};

struct AppendResponse {
  PeerHeader header;
  std::uint64_t stream_id = 0;
  std::uint64_t read_round = 0;
  Index received_index = 0;  // The log matches the leader's up to here.
  Index match_index = 0;     // The durable part of that.
  AppendStatus status = AppendStatus::kAccepted;
  std::uint64_t build_id = 0;  // Replicas with equal ids run the same state machine code.
  ResultProbe applied;         // At the last applied entry, whose result the checksum includes.
};

struct ClockNotice {
  PeerHeader header;
  ClockAnchor anchor;
  // An upper bound of log time minus the recipient's monotonic clock, from its last report.
  Nanoseconds max_offset_ns = 0;
};

// From a follower to the other voters, while its leader has kUnresponsiveVoterFlag, kBacklogFlag or a lower priority.
struct CommitNotice {
  PeerHeader header;
  EntryId committed_id;
};

struct StateReport {
  ResultProbe probe;        // The last checkpoint whose state checksum the member has, and that checksum.
  Index request_index = 0;  // If not 0, a snapshot download waits for a comparison at a later index.

  bool operator==(const StateReport&) const = default;
};

struct MemberReport {
  std::uint64_t max_state_machine_version = 0;
  ResultProbe probe;
  Nanoseconds wall_time_ns = 0;
  Term clock_term = 0;  // Of the last ClockNotice that it recorded.
  Nanoseconds monotonic_ns = 0;
  std::uint64_t reachable_voter_mask =
      0;  // Bit n: it hears voter n, in membership order, verified and with a usable disk.
  std::uint64_t recorded_membership_rank = 0;  // Of its saved MembershipRecord. Absent below feature level 3.
  // Both are absent below kPlacementFeatureLevel.
  Placement placement;
  std::uint64_t responding_voter_mask = 0;  // Bit n: voter n answers its commit notices.
  StateReport state;                        // Absent below kStateRecordFeatureLevel.
};

// The leader's answer to a SettingsReport, if any member has a site or a priority.
struct PlacementNotice {
  PeerHeader header;
  Placements placements;
};

// From the leader, while a majority has its result checksum and no result record says so yet. It needs no log space.
struct ResultNotice {
  PeerHeader header;
  std::uint64_t result_checksum = 0;
};

inline constexpr Nanoseconds kMinHandoverTimeoutNs = 500 * kMicrosecond;

// From a leader with a handover timeout, on each change and four times per election timeout.
struct SuccessorNotice {
  PeerHeader header;
  std::uint64_t successor_id = 0;  // 0 if there is none.
  Nanoseconds timeout_ns = 0;
  Nanoseconds debt_ns = 0;  // Of the cluster's HandoverBudget.
};

// From the successor to the other voters, while it does not hear the leader.
struct SilenceProbe {
  PeerHeader header;
  std::uint64_t silence_number = 0;  // Changes whenever the sender hears the leader.
  EntryId last_id;
  std::uint64_t has_leader_exited = 0;
};

struct SilenceResponse {
  PeerHeader header;
  std::uint64_t silence_number = 0;  // Echoed.
  std::uint32_t is_confirmed = 0;    // The sender has not heard the leader for the handover timeout either.
  std::uint32_t has_leader_exited = 0;
};

// A follower's local settings, from which the leader derives the cluster's. After kNoResponseFlag it goes to all
// voters.
struct SettingsReport {
  PeerHeader header;
  ClusterSettings settings;
  MemberReport member;
};

inline constexpr std::size_t kMaxPeerFrameBytes = 64 * kKibibyte;
// The entries of a frame that fits in one packet.
inline constexpr std::size_t kMaxPacketEntryBytes = 60 * kKibibyte;

}  // namespace flatlog
