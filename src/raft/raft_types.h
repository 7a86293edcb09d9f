// The values that pass between Raft and its owner.
#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>

#include "protocol/peer_messages.h"
#include "protocol/replication_mode.h"
#include "raft/peer_table.h"

namespace flatlog {

// Elections never reach a higher term, so input with one is corrupt. Adopting it would let the term overflow.
inline constexpr Term kMaxTerm = Term{1} << 62;

// Compares two logs by their last entries (Raft paper, section 5.4.1).
inline bool is_later_log(const EntryId& last_id, const EntryId& other_id) {
  return std::tie(last_id.term, last_id.index) > std::tie(other_id.term, other_id.index);
}

struct RaftOptions {
  ReplicaId id = 0;
  bool is_observer = false;
  Nanoseconds heartbeat_interval_ns = 0;
  Nanoseconds election_timeout_ns = 0;
  Nanoseconds recovery_timeout_ns = 0;
  Nanoseconds disk_stall_timeout_ns = 0;
  std::size_t max_append_bytes = 0;  // Entries per frame; at least kMaxEntryBytes.
  ReplicationMode replication_mode = ReplicationMode::kDirect;
  ClusterSettings local_settings;
  bool has_extra_capacity = false;  // As in StateMachineType.
  std::uint64_t random_seed = 0;
  StateMachineVersion min_state_machine_version = 1;
  StateMachineVersion max_state_machine_version = 1;
  std::uint64_t build_id = 0;
  bool is_embedded = false;                // The state machine is not built in.
  Nanoseconds leader_return_delay_ns = 0;  // 0 disables transfers to a voter of a higher priority.
  Nanoseconds handover_timeout_ns = 0;     // 0: as the leader, this replica names no successor.
};

// The persistent state besides the log (Raft paper, figure 2).
struct VoteState {
  Term term = 0;                // Never decreases.
  std::uint64_t voted_for = 0;  // The candidate's incarnation id. Set at most once per term.
  RecoveryState recovery_state = RecoveryState::kUnverified;
  std::uint64_t incarnation_id = 0;
  Nanoseconds clock_lag_ns = 0;  // How far this host's wall clock is ahead of log time. LogClock maintains it.

  bool operator==(const VoteState&) const = default;
};

struct DiskState {
  Index durable_index = 0;
  bool is_stalled = false;
  bool is_log_full = false;
  bool awaits_confirmation = false;  // Nothing can be written until the results of a snapshot are confirmed.
  bool is_read_only = false;         // The replica is damaged, and nothing can be saved until Raft::is_repair_allowed.
  bool has_deleted_file = false;     // The next start may not find the entries up to durable_index.

  [[nodiscard]] LogSpace get_log_space() const {
    if (has_deleted_file) return LogSpace::kFileLost;
    return is_log_full ? LogSpace::kFull : LogSpace::kAvailable;
  }
};

class RaftHost {
 public:
  virtual ~RaftHost() = default;
  // May drop the frame.
  virtual void send_frame(const Peer& peer, Bytes frame) = 0;
  // Sends `request` with the ring's entries up to `last_index`. Returns false if the peer's queue is full.
  virtual bool send_append(const Peer& peer, const AppendRequest& request, Index last_index) = 0;
  // Returns true if the writer waits for log space and has submitted no entry above the durable index of this cycle. It
  // then submits nothing until restart_writer.
  [[nodiscard]] virtual bool try_pause_writer() { return false; }
  // The log was truncated or reset while no write was in flight, and is durable up to `index`.
  virtual void restart_writer(Index index) = 0;
  // For this replica, and for another one until that or a leader reports its placement.
  [[nodiscard]] virtual Placement get_configured_placement(ReplicaId id) const { return {.id = id}; }
  [[nodiscard]] virtual Nanoseconds get_wall_ns() const = 0;
  // Unlike the time of the cycle, it is never earlier than the arrival of the frame that is being handled.
  [[nodiscard]] virtual Nanoseconds get_monotonic_ns() const = 0;
  // For Raft::restore_clock_anchors in the next process of the same boot.
  virtual void save_clock_anchors(const ClockAnchors& /*anchors*/) {}
  // Of the last applied entry, which the ring may have released.
  [[nodiscard]] virtual Nanoseconds get_applied_timestamp_ns() const { return 0; }
};

enum class SenderCertificate : std::uint8_t { kUnrestricted, kLearner };

enum class InputStatus : std::uint8_t {
  kDone,
  kRetry,     // Pass the same input again in a later cycle.
  kRejected,  // The input is corrupt, out of order or obsolete.
};

}  // namespace flatlog
