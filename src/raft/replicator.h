#pragma once

#include "raft/append_pacer.h"
#include "raft/raft_context.h"
#include "raft/recovery/recovery_quorum.h"
#include "raft/relay_planner.h"

namespace flatlog {

// Bounds the time from the commit of an entry until a member has applied it, by sampling the commit index.
struct ApplyDelay {
  Index target_index = 0;
  Nanoseconds target_ns = 0;          // When target_index was the commit index.
  Nanoseconds reached_target_ns = 0;  // The target_ns of the last target that the member has applied, or 0.

  void record_applied_index(Index applied_index, Index commit_index, Nanoseconds now_ns) {
    if (applied_index < target_index) return;
    *this = {commit_index, now_ns, applied_index >= commit_index ? now_ns : target_ns};
  }
};

// Samples the time from the receipt of an entry until a member has stored it, which excludes the member's link.
struct WriteDelay {
  Index target_index = 0;  // 0 between samples.
  Nanoseconds start_ns = 0;
  Nanoseconds last_sample_ns = 0;  // 0 before the first one.
  Nanoseconds delay_ns = 0;        // The lower of the last two samples, so that one pause does not count.

  void record_indexes(Index received_index, Index match_index, bool has_new_match, Nanoseconds now_ns) {
    if (match_index < target_index) return;
    if (target_index != 0 || has_new_match) {
      const Nanoseconds sample_ns = target_index == 0 ? 1 : now_ns - start_ns + 1;
      delay_ns = last_sample_ns == 0 ? sample_ns : std::min(last_sample_ns, sample_ns);
      last_sample_ns = sample_ns;
    }
    target_index = received_index > match_index ? received_index : 0;
    start_ns = now_ns;
  }
};

// What a leader knows about one incarnation of a member in this term.
struct Progress {
  // ---- Sending ----
  Index next_index = 1;          // At most the last index + 1. Advances on sending, before any acknowledgement.
  std::uint64_t stream_id = 0;   // Changes on each rewind. Rejections of other streams are obsolete.
  bool is_fetching = false;      // It gets only heartbeats, and takes committed entries in the background.
  bool has_slow_route = false;   // It fetches because of the duration of its lag, not its size.
  Nanoseconds resume_ns = 0;     // No entries are sent before this time.
  Nanoseconds last_send_ns = 0;  // Of an append request.
  Nanoseconds last_relay_ns = 0;
  AppendPacer pacer;
  Index sent_commit_index = 0;
  std::uint64_t sent_read_round = 0;

  // ---- From all responses. These never decrease. ----
  Index received_index = 0;      // Equal to the leader's log, durable or not.
  Index match_index = 0;         // Durable there, and equal to the leader's log.
  Index intact_match_index = 0;  // The part of that which it reported without a deleted file.
  Nanoseconds last_response_ns = 0;
  // The member has lacked this committed entry since this time, while it responded and was sent entries.
  Index lacking_index = 0;
  Nanoseconds lacking_start_ns = 0;
  // The member keeps up if it soon stores what was committed at some time (dissertation, section 4.2.1).
  Index target_index = 0;
  Nanoseconds target_ns = 0;          // When target_index was the commit index.
  Nanoseconds reached_target_ns = 0;  // The target_ns of the last target that it reached.
  WriteDelay write_delay;

  // ---- From the responses that were sent in the verified state. Only these count in a normal quorum. ----
  Index verified_match_index = 0;
  std::uint64_t verified_read_round = 0;
  Nanoseconds verified_response_ns = 0;

  // ---- Results ----
  bool has_other_build = true;  // Unless its last response in this term had this replica's build id.
  Index same_build_index = 0;   // What it has received while it ran this replica's build.
  ResultProbe applied;
  ApplyDelay apply_delay;
  ApplyDelay relative_apply_delay;  // Samples the leader's applied index instead of the commit index.
};

// What every append request of a cycle announces.
struct Announcement {
  std::uint64_t read_round = 0;
  Index committed_rejoin_index = 0;  // 0 until the latest rejoin round is committed.
};

// Sends the leader's log to each member in a pipeline, and tracks the responses (Raft paper, section 5.3).
class Replicator {
 public:
  Replicator(RaftContext& context, const RecoveryQuorum& recovery);

  [[nodiscard]] const Progress& get_progress(const Peer& peer) const {
    return progress_[context_.peers.get_slot_index(peer)];
  }
  // Returns whether a member has responded with another build in this term.
  [[nodiscard]] bool has_seen_other_build() const { return has_seen_other_build_; }
  // For a new member or a new incarnation, which may have lost what its predecessor acknowledged.
  void reset_progress(const Peer& peer);
  // Counts the leader's own disk like a follower's response.
  void record_local_progress(std::uint64_t read_round);
  // Precondition: `response` has the current term, and acknowledges nothing beyond the log.
  void handle_response(const Peer& peer, const AppendResponse& response);
  // Sends each member the entries that it lacks, or a heartbeat if one is due.
  void send_appends(const Announcement& announcement);

  // Returns whether the ring holds the entries after `index`, and the committed ones among them take at most
  // 1 / `ring_divisor` of it.
  [[nodiscard]] bool is_lag_below(Index index, std::size_t ring_divisor) const;

 private:
  Progress& get_mutable_progress(const Peer& peer) { return progress_[context_.peers.get_slot_index(peer)]; }
  [[nodiscard]] bool needs_results(const Progress& progress) const;
  void record_results(Progress& progress, const AppendResponse& response);
  void record_lag(Progress& progress, const AppendResponse& response) const;
  void replicate_to(Peer& peer, const Announcement& announcement);
  [[nodiscard]] bool has_full_frame(const Progress& progress) const;
  void send_entries(Peer& peer, const Announcement& announcement);
  bool send_append(Peer& peer, Index last_index, const Announcement& announcement);
  void send_relay_request(const Peer& peer, const Peer& relay, Index last_index, const Announcement& announcement);

  RaftContext& context_;
  const RecoveryQuorum& recovery_;
  const Index term_start_index_ = context_.log.get_last_index() + 1;
  const Nanoseconds term_start_ns_ = context_.now_ns;
  const std::size_t max_append_bytes_ = std::min(context_.options.max_append_bytes, kMaxPacketEntryBytes);
  PerPeer<Progress> progress_{};
  RelayPlanner relay_planner_{context_, progress_};
  std::uint64_t last_stream_id_ = 0;
  bool has_seen_other_build_ = false;
};

}  // namespace flatlog
