#pragma once

#include "raft/availability/peer_health.h"

namespace flatlog {

// The libraries' default timeout, after which most clients no longer wait for the reply.
inline constexpr Nanoseconds kMaxRequestWaitNs = 5 * kSecond;

// Detects that a leader cannot commit, or commits late. It affects availability only, never safety.
class ProgressMonitor {
 public:
  ProgressMonitor(RaftContext& context, const RecoveryQuorum& recovery, const Replicator& replicator,
                  const HealthModel& health, Nanoseconds election_duration_ns);

  // Call once per heartbeat interval, after the replicator and the health model have recorded the local state.
  void run_timer();
  // Call after an exit, and after a response while no quorum is reachable.
  void update_quorums();
  void update_log_space();

  // False if the reachable voters include no verified majority, and cannot complete a rejoin round either.
  [[nodiscard]] bool has_reachable_quorum() const { return has_reachable_quorum_; }
  // The same for the voters that have responded within the election timeout.
  [[nodiscard]] bool has_responding_quorum() const;
  // False if a voter lacks log space, and so does every majority that answers.
  [[nodiscard]] bool has_quorum_log_space() const { return has_quorum_log_space_; }
  // True if commits have stopped, and every majority has a voter that cannot store entries or has a stalled disk.
  [[nodiscard]] bool is_quorum_stalled() const {
    return stall_start_ns_ != 0 && context_.log.get_commit_index() == last_commit_.index;
  }
  // True from the time at which a commit was expected until there is one, whatever the cause.
  [[nodiscard]] bool is_commit_overdue() const {
    return is_commit_overdue_ && context_.log.get_commit_index() == last_commit_.index;
  }

  // Returns whether `peer` is a follower that takes entries as fast as they arrive.
  [[nodiscard]] bool is_replicating(const Peer& peer, const PeerHealth& health) const {
    return !context_.is_local(peer) && health.can_store_entries() && !health.has_stalled_recently;
  }
  // Returns whether a write or a delivery that a commit needs has exceeded the progress timeout.
  [[nodiscard]] bool has_progress_timed_out() const;
  // Returns whether the followers that a commit needs have responded, but received nothing, for the delivery timeout.
  // False during a backoff, and if an overload came first.
  [[nodiscard]] bool have_deliveries_stopped() const;
  void record_step_down();
  // Call once per heartbeat interval while clients are refused because requests queue.
  void record_overload() { overload_end_ns_ = context_.now_ns + context_.timing.progress_timeout_ns; }

 private:
  struct IndexSample {
    Index index = 0;
    Nanoseconds time_ns = 0;
  };
  struct Deliveries {
    IndexSample last_delivery;    // The received index, and when that last changed or covered the whole log.
    Nanoseconds last_gap_ns = 0;  // When last_delivery was last older than kMinDeliveryGapNs.
  };

  // `is_present` takes a PeerHealth.
  template <typename Predicate>
  [[nodiscard]] bool has_quorum_of(Predicate is_present) const;
  [[nodiscard]] bool has_received_sample(const Peer& peer) const;
  [[nodiscard]] Nanoseconds get_timeout_ns(int step_down_count) const;
  void update_reachability();
  void update_stall();
  void update_overdue_commit();
  void update_delivery_gap(const Peer& peer);
  void update_backoff();

  RaftContext& context_;
  const RecoveryQuorum& recovery_;
  const Replicator& replicator_;
  const HealthModel& health_;
  PerPeer<Deliveries> deliveries_{};
  bool has_reachable_quorum_ = true;
  bool has_quorum_log_space_ = true;
  bool has_writing_quorum_ = true;  // A majority can store entries, without a stalled disk.
  bool is_commit_overdue_ = false;
  Nanoseconds stall_start_ns_ = 0;                   // When is_quorum_stalled became true, or 0.
  Nanoseconds current_quorum_ns_ = context_.now_ns;  // When a majority was last known to keep up with the commits.
  Nanoseconds wait_start_ns_ = context_.now_ns;  // Since then, an entry has been uncommitted, and none was committed.
  Nanoseconds commit_latency_ns_ = 0;            // Of the last commit_sample_.
  Nanoseconds overload_end_ns_ = 0;
  bool is_sample_from_overload_ =
      false;                    // An overload that begins after delivery_sample_ may be the effect of a fault.
  Nanoseconds min_timeout_ns_;  // From the election's duration, until a commit is fast.
  IndexSample last_commit_;     // The commit index, and when it last advanced.
  // Each is an entry and the time of its append, and is replaced once a majority has received or committed it.
  IndexSample delivery_sample_;
  IndexSample commit_sample_;
};

}  // namespace flatlog
