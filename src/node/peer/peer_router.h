#pragma once

#include <memory>
#include <vector>

#include "node/channels.h"
#include "node/replica_view.h"
#include "node/stalls/stall_recorder.h"
#include "raft/raft.h"

namespace flatlog {

// The sequencer's end of the peer agents. It carries frames to and from Raft, and tells each agent
// which replicas to connect to.
class PeerRouter {
 public:
  PeerRouter(const ReplicaView& replica, Arena& arena);

  // One channel for each remote slot of the peer table.
  [[nodiscard]] const std::vector<std::unique_ptr<PeerChannel>>& get_channels() const { return channels_; }
  void add_inbound_queue(RecordQueue& queue) { inbound_queues_.push_back(&queue); }

  std::size_t receive_frames(Raft& raft, StallRecorder& stalls, Nanoseconds now_ns);
  // Queues `frame`, with the ring's entries up to `last_index` unless that is 0. Returns false if the queue is full.
  bool queue_frame(std::size_t slot_index, ReplicaId id, Bytes frame, Index last_index);
  // Hands the queued frames to the agents, and returns their count. The ring must be published first.
  std::size_t publish_frames(Raft& raft, const Membership& membership);

  // Any thread.
  [[nodiscard]] bool has_frames() const {
    return RecordQueue::preload_queues<InboundRecord>(inbound_queues_, load_optimistically<ReplicaId>);
  }

 private:
  [[nodiscard]] bool is_other_replica(ReplicaId id, const Membership& membership) const;
  void update_targets(const PeerTable& peers, const Membership& membership);

  ReplicaView replica_;
  std::unique_ptr<Listener> listener_;
  std::vector<std::unique_ptr<PeerChannel>> channels_;
  std::vector<RecordQueue*> inbound_queues_;
  std::uint64_t peer_table_version_ = 0;
  std::size_t queued_count_ = 0;
  Nanoseconds now_ns_ = 0;
};

}  // namespace flatlog
