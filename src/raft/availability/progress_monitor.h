#pragma once

#include "raft/availability/peer_health.h"

namespace flatlog {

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
  // True if that stall is a reason to refuse commands. Disks that completed the last commit slowly get more time.
  [[nodiscard]] bool is_refusal_due() const {
    if (!is_quorum_stalled() || is_catch_up_awaited_) return false;
    return !has_storing_quorum_ || context_.now_ns - stall_start_ns_ >= refusal_delay_ns_;
  }

  // Returns whether `peer` is a follower that takes entries as fast as they arrive.
  [[nodiscard]] bool is_replicating(const Peer& peer, const PeerHealth& health) const {
    return !context_.is_local(peer) && health.can_store_entries() && !health.has_stalled_recently;
  }
  // Returns whether a write or a delivery that a commit needs has exceeded the progress timeout.
  [[nodiscard]] bool has_progress_timed_out() const;
  void record_step_down();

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
  void update_catch_up();
  void update_stall();
  void update_delivery_gap(const Peer& peer);
  void update_backoff();

  RaftContext& context_;
  const RecoveryQuorum& recovery_;
  const Replicator& replicator_;
  const HealthModel& health_;
  PerPeer<Deliveries> deliveries_{};
  PerPeer<Nanoseconds> fetch_starts_ns_{};  // Since when each voter has been both responding and fetching, or 0.
  bool is_catch_up_awaited_ = false;  // A majority can write entries once its recently started fetches have ended.
  bool has_reachable_quorum_ = true;
  bool has_quorum_log_space_ = true;
  bool has_storing_quorum_ = true;  // A majority can store entries.
  bool has_writing_quorum_ = true;  // The same, without a stalled disk.
  Nanoseconds stall_start_ns_ = 0;  // When is_quorum_stalled became true, or 0.
  Nanoseconds refusal_delay_ns_ = 0;
  Nanoseconds min_timeout_ns_;  // From the election's duration, until a commit is fast.
  IndexSample last_commit_;     // The commit index, and when it last advanced.
  // Each is an entry and the time of its append, and is replaced once a majority has received or committed it.
  IndexSample delivery_sample_;
  IndexSample commit_sample_;
};

}  // namespace flatlog
