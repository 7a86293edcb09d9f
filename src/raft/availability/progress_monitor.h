#pragma once

#include "raft/member_reports.h"
#include "raft/replicator.h"

namespace flatlog {

// Detects that a leader cannot commit, and whether other voters could. It affects availability only, never safety.
class ProgressMonitor {
 public:
  ProgressMonitor(RaftContext& context, const RecoveryQuorum& recovery, const Replicator& replicator,
                  const MemberReports& reports, Nanoseconds election_duration_ns);

  // Call once per heartbeat interval, after the replicator has recorded the local progress.
  void run_timer();
  // Call after the replicator has handled the response.
  void handle_response(const Peer& peer) {
    get_faults(peer).has_exited = false;
    if (!has_reachable_quorum_) update_reachability();
  }
  void handle_exit(const Peer& peer);
  [[nodiscard]] bool has_exited(const Peer& peer) const { return get_faults(peer).has_exited; }

  // False if `peer` has exited, or was silent for longer than a tolerated pause.
  [[nodiscard]] bool is_reachable(const Peer& peer) const;
  // False if the reachable voters include no verified majority, and cannot complete a rejoin round either.
  [[nodiscard]] bool has_reachable_quorum() const { return has_reachable_quorum_; }
  // True if commits have stopped, and every majority has a voter that is silent, is not verified, fetches, or has a
  // stalled disk, a full log or a deleted file.
  [[nodiscard]] bool is_quorum_stalled() const {
    return stall_start_ns_ != 0 && context_.log.get_commit_index() == last_commit_.index;
  }
  // True if that stall is a reason to refuse commands. Disks that completed the last commit slowly get more time.
  [[nodiscard]] bool is_refusal_due() const {
    return is_quorum_stalled() && (!has_eligible_quorum_ || context_.now_ns - stall_start_ns_ >= refusal_delay_ns_);
  }

  [[nodiscard]] bool has_replicating_follower() const {
    return context_.peers.count_voters([this](const Peer& peer) { return is_replicating(peer); }) > 0;
  }

  // Returns the voter that should replace this leader now, or null.
  [[nodiscard]] const Peer* find_successor() const;
  void record_step_down();

 private:
  struct IndexSample {
    Index index = 0;
    Nanoseconds time_ns = 0;
  };
  struct PeerFaults {
    bool has_exited = false;  // Since its last response.
    Nanoseconds last_stall_ns = 0;
    IndexSample last_delivery;    // Its received index, and when that last changed or covered the whole log.
    Nanoseconds last_gap_ns = 0;  // When last_delivery was last older than kMinDeliveryGapNs.
  };

  PeerFaults& get_faults(const Peer& peer) { return faults_[context_.peers.get_slot_index(peer)]; }
  [[nodiscard]] const PeerFaults& get_faults(const Peer& peer) const {
    return faults_[context_.peers.get_slot_index(peer)];
  }
  template <typename Predicate>
  [[nodiscard]] bool has_majority(Predicate predicate) const {
    return context_.peers.count_voters(predicate) >= context_.peers.get_quorum_size();
  }
  [[nodiscard]] Nanoseconds get_silence_ns(const Peer& peer) const;
  [[nodiscard]] bool is_responding(const Peer& peer) const;
  [[nodiscard]] bool is_eligible(const Peer& peer) const;
  [[nodiscard]] bool is_stalled(const Peer& peer) const;
  [[nodiscard]] bool has_stalled_recently(const Peer& peer) const;
  [[nodiscard]] bool is_replicating(const Peer& peer) const;
  [[nodiscard]] bool has_received_sample(const Peer& peer) const;
  [[nodiscard]] Nanoseconds get_timeout_ns(int step_down_count) const;
  [[nodiscard]] bool has_healthy_majority(const Peer& successor) const;
  [[nodiscard]] bool is_step_down_due() const;
  void update_reachability();
  void update_stall();
  void update_delivery_gap(const Peer& peer);
  void update_backoff();

  RaftContext& context_;
  const RecoveryQuorum& recovery_;
  const Replicator& replicator_;
  const MemberReports& reports_;
  PerPeer<PeerFaults> faults_{};
  bool has_reachable_quorum_ = true;
  bool has_eligible_quorum_ = true;
  bool has_writing_quorum_ = true;  // A majority is eligible and not stalled.
  Nanoseconds stall_start_ns_ = 0;  // When is_quorum_stalled became true, or 0.
  Nanoseconds refusal_delay_ns_ = 0;
  Nanoseconds min_timeout_ns_;  // From the election's duration, until a commit is fast.
  IndexSample last_commit_;     // The commit index, and when it last advanced.
  // Each is an entry and the time of its append, and is replaced once a majority has received or committed it.
  IndexSample delivery_sample_;
  IndexSample commit_sample_;
};

}  // namespace flatlog
