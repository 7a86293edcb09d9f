// Voters with old disks may not know the current voters, and hear no pre-vote from those while they have a leader. If
// that leader does not reach them either, only its followers can show them that their logs are outdated.
// The responses also show a follower that could take over leadership which voters it reaches.
#pragma once

#include "raft/raft_context.h"

namespace flatlog {

class CommitNotices {
 public:
  explicit CommitNotices(RaftContext& context) : context_(context) {}

  // Call in every cycle of a follower. `leader_id` may be 0.
  void send_due_notices(ReplicaId leader_id) {
    if (context_.now_ns >= next_notice_ns_) run_timer(leader_id);
  }
  // Precondition: `frame` is a CommitNotice.
  InputStatus handle_notice(ReplicaId sender_id, Bytes frame);
  void record_response(ReplicaId sender_id);
  // Sends notices. Returns whether this replica and the voters that have recently answered one are a majority.
  bool probe_majority_without(const Peer& leader);

 private:
  void run_timer(ReplicaId leader_id);
  void send_notices(const Peer& leader);

  RaftContext& context_;
  Nanoseconds next_notice_ns_ = 0;
};

}  // namespace flatlog
