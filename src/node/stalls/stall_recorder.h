#pragma once

#include <optional>
#include <vector>

#include "node/replica_view.h"
#include "node/stalls/commit_meter.h"
#include "node/stalls/delay_history.h"
#include "node/stalls/stall_attribution.h"
#include "node/stalls/traffic_gap_detector.h"
#include "raft/raft.h"

namespace flatlog {

class PeerRouter;

// The objects that the recorder works with, all of which outlive it.
struct StallRecorderParts {
  ReplicaView replica;
  const Raft& raft;
  PeerRouter& peers;
  CommitMeter& commits;
  const Counter& repeat_count;
  StallLog& log;
  bool is_spinning = false;
};

// The flight recorder, which is a part of the sequencer. Every replica remembers its recent pauses and slow writes.
// After a stall, the leader asks its voters for theirs, and logs the cause. No clocks are compared, and consensus never
// reads any of it. See journal/flight-recorder.md.
class StallRecorder {
 public:
  // At the end of a poll.
  struct Progress {
    Index last_index = 0;
    Index durable_index = 0;
    Index commit_index = 0;
    Index applied_index = 0;
    bool is_serving = false;
  };

  explicit StallRecorder(const StallRecorderParts& parts);

  // Before the threads start.
  void add_peer_agent(const PauseMeter& pauses) { peer_agent_pauses_.push_back(&pauses); }

  // `now_ns` is the start of the poll.
  void record_poll(Nanoseconds now_ns, std::size_t work_count, const Progress& progress);
  // Call once per heartbeat interval, before PeerRouter::publish_frames.
  void run_timer(Nanoseconds now_ns);
  // Precondition: is_delay_frame(frame).
  void handle_frame(ReplicaId sender_id, Bytes frame, Nanoseconds now_ns);

 private:
  // A stall whose voters have been asked.
  struct Inquiry {
    SlowCommits commits;
    StallEvidence evidence;
    Nanoseconds deadline_ns = 0;
  };

  void track_service(Nanoseconds now_ns, const Progress& progress);
  void record_traffic_gap(const TrafficGapDetector::Gap& gap);
  void start_inquiry(const SlowCommits& commits, Nanoseconds now_ns);
  void finish_inquiry(const Inquiry& inquiry);
  void send_frame(const Peer& peer, Bytes frame);
  void add_stall(Stall stall, const TimeRange& period);
  [[nodiscard]] Nanoseconds measure_peer_agent_pause_ns(const TimeRange& period) const;
  [[nodiscard]] TrafficGapDetector::Counts get_traffic_counts() const {
    return {parts_.commits.get_commit_count(), parts_.repeat_count.get()};
  }

  StallRecorderParts parts_;
  const bool is_enabled_;
  bool is_serving_ = false;
  // The last sign that a leader was working, or 0.
  Nanoseconds leader_activity_ns_ = 0;
  ReplicaId previous_leader_id_ = 0;
  Index commit_index_ = 0;
  Term served_term_ = 0;  // 0 once a transfer has interrupted it.
  TrafficGapDetector traffic_gaps_;
  PauseMeter pauses_;
  StageMeter writes_;
  StageMeter applies_;
  StageMeter commits_;
  std::vector<const PauseMeter*> peer_agent_pauses_;
  std::optional<Inquiry> inquiry_;
  std::uint64_t request_number_ = 0;
  Nanoseconds next_message_ns_ = 0;
  Nanoseconds logged_duration_ns_ = 0;
};

}  // namespace flatlog
