// Payloads of status and admin requests.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "protocol/client_messages.h"
#include "protocol/entry.h"
#include "protocol/membership.h"

namespace flatlog {

// The last two come only from get_member_role. No node sends them, because the tools of version 0.1 do not know them.
enum class Role : std::uint8_t {
  kFollower,
  kPreCandidate,
  kCandidate,
  kLeader,
  kLearner,
  kObserver,
  kJoining,
  kRemoved
};
inline constexpr std::array kRoleNames{"follower", "pre_candidate", "candidate", "leader",
                                       "learner",  "observer",      "joining",   "removed"};

enum class RecoveryState : std::uint8_t {
  kVerified,    // Has forgotten nothing.
  kUnverified,  // May have an old disk.
  kDamaged,     // The disk is known to be empty, corrupt or old.
};

// Why a replica knows no leader.
enum class WaitReason : std::uint8_t {
  kNone,
  kElection,         // An election can succeed with the replicas that answer.
  kNoMajority,       // Fewer than a majority of undamaged voters answer.
  kBareMajority,     // Exactly a majority of undamaged voters answer, and not all are verified.
  kFirstElection,    // A new cluster needs all founding members.
  kAwaitingRepair,   // This replica is damaged or not a voter, and waits for a leader.
  kMovedReplica,     // A majority answers only with a voter that has arrived on another host.
  kReturnedReplica,  // The same, and a voter is on a host that it had left.
  kLaterLog,         // A replica that cannot be elected has a later log.
  kRemoved,          // This replica knows that its removal is committed.
  kSealed,           // `recover` or `admin seal` has stopped this replica from taking part in consensus.
};

const char* get_name(Role role) noexcept;
const char* get_name(RecoveryState state) noexcept;
const char* get_name(WaitReason reason) noexcept;

// Returns a sentence with the cause and what to run.
const char* get_explanation(WaitReason reason) noexcept;

struct MemberRequest {
  ReplicaId id = 0;
  Address address;  // kAddLearner only.
};

struct DrainRequest {
  std::uint64_t replica_id = 0;
  Nanoseconds duration_ns = 0;  // 0 ends the lease.
};

struct BareMajorityRequest {
  Nanoseconds duration_ns = 0;
};

struct WallClockRequest {
  std::uint64_t is_cancellation = 0;  // 1: only end a slowdown of log time.
};

// Replaces the replica's injected faults. All zero clears them.
struct FaultSettings {
  Nanoseconds disk_delay_ns = 0;        // Added to each durable write.
  Nanoseconds network_delay_ns = 0;     // Added to each peer message that the replica sends.
  std::uint32_t network_loss_ppm = 0;   // Peer messages dropped per million sent.
  std::uint32_t is_partitioned = 0;     // Silently drops peer and catch-up traffic in both directions.
  std::uint64_t disk_error_number = 0;  // Fails each write with this errno, such as EIO or ENOSPC.
};

// What a replica last heard from another member.
struct PeerStatus {
  static constexpr std::uint8_t kMovedFlag = 1;    // It is undamaged, and not at the location that the log records.
  static constexpr std::uint8_t kRecordsFlag = 2;  // Leader only: it has an incarnation record, and stores all of them.
  static constexpr std::uint8_t kDiskStalledFlag = 64;
  static constexpr std::uint8_t kImpairedFlag = 128;  // Leader only: it stores or applies entries too slowly.

  ReplicaId id = 0;
  RecoveryState recovery_state = RecoveryState::kUnverified;
  std::uint8_t is_answering = 0;
  std::uint8_t is_catching_up = 0;  // Leader only: the peer fetches committed entries in the background.
  std::uint8_t flags = 0;
  Index match_index = 0;  // Leader only.
};

// Refreshed every heartbeat interval. Counts are since the process started.
struct ReplicaStatus {
  ReplicaId id = 0;
  ReplicaId leader_id = 0;
  Role role = Role::kFollower;
  RecoveryState recovery_state = RecoveryState::kUnverified;
  WaitReason wait_reason = WaitReason::kNone;
  std::uint8_t is_serving = 0;
  std::uint32_t process_id = 0;
  Term term = 0;
  Index last_index = 0;
  Index durable_index = 0;
  Index commit_index = 0;
  Index applied_index = 0;
  Index first_retained_index = 0;
  std::uint64_t log_checksum = 0;     // Chained checksum of the entry at applied_index.
  std::uint64_t result_checksum = 0;  // Chained over all command results up to applied_index.
  Index state_checksum_index = 0;     // The last checkpoint entry that the background instance passed.
  std::uint64_t state_checksum = 0;   // Of the snapshot bytes at state_checksum_index.
  Index snapshot_index = 0;
  Nanoseconds snapshot_age_ns = 0;  // Since the last snapshot was saved or installed, or since startup.
  std::uint64_t is_saving_snapshot = 0;
  std::uint64_t election_count = 0;  // Elections that this replica won.
  std::uint64_t rollover_count = 0;
  Nanoseconds last_rollover_time_ns = 0;  // Monotonic clock.
  std::uint64_t snapshot_count = 0;
  std::uint64_t hot_path_allocations = 0;
  std::uint64_t hot_path_page_faults = 0;
  std::uint64_t hot_path_blocking_switches = 0;
  std::uint64_t ring_used_bytes = 0;
  std::uint64_t ring_capacity_bytes = 0;
  std::uint64_t log_free_bytes = 0;
  std::uint64_t log_capacity_bytes = 0;
  std::uint64_t session_count = 0;
  std::uint64_t window_slot_count = 0;
  std::array<std::uint64_t, 6> state_machine_occupancy{};
  ClusterSettings settings;
  Membership membership;
  std::array<PeerStatus, kMaxMembers> peers{};  // In the order of membership.members.
};
static_assert(sizeof(ReplyHeader) + sizeof(ReplicaStatus) <= kMaxReplyBytes);

// Returns whether commits could depend on `peer`, according to the status of the leader.
inline bool is_working_member(const PeerStatus& peer) {
  return peer.is_answering != 0 && peer.recovery_state == RecoveryState::kVerified &&
         (peer.flags & PeerStatus::kImpairedFlag) == 0;
}

inline bool is_working_voter(const ReplicaStatus& status, const PeerStatus& peer) {
  return status.membership.has_voter(peer.id) && is_working_member(peer);
}

inline bool has_stalled_disk(const ReplicaStatus& status) {
  const auto* const local = std::ranges::find(status.peers, status.id, &PeerStatus::id);
  return local != status.peers.end() && (local->flags & PeerStatus::kDiskStalledFlag) != 0;
}

// Returns the node's role under `membership`. Prefer the leader's, because a replica may never receive its removal.
inline Role get_member_role(const ReplicaStatus& status, const Membership& membership) {
  if (status.role == Role::kObserver || status.role == Role::kLeader) return status.role;
  if (status.wait_reason == WaitReason::kRemoved) return Role::kRemoved;  // Its own log may lack the removal.
  const Member* member = membership.find_member(status.id);
  if (member == nullptr && status.id > membership.highest_used_id) return Role::kJoining;
  // A later leader can revert an uncommitted removal, and may then need this replica's log.
  if (member == nullptr) return status.role;
  return status.role == Role::kLearner && member->is_voter != 0 ? Role::kFollower : status.role;
}

// Returns "none" for an observer, which never rejoins a quorum and so has no recovery state.
const char* get_recovery_state_name(const ReplicaStatus& status) noexcept;

}  // namespace flatlog
