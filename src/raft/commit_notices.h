// Voters with old disks may not know the current voters, and hear no pre-vote from those while they have a leader. If
// that leader does not reach them either, only its followers can show them that their logs are outdated.
#pragma once

#include "raft/raft_context.h"

namespace flatlog {

class CommitNotices {
 public:
  explicit CommitNotices(RaftContext& context) : context_(context) {}

  // Call in every cycle of a follower. `leader_id` may be 0.
  void send_due_notices(ReplicaId leader_id) {
    if (context_.now_ns >= next_notice_ns_) send_notices(leader_id);
  }
  // Precondition: `frame` is a CommitNotice.
  InputStatus handle_notice(ReplicaId sender_id, Bytes frame);

 private:
  void send_notices(ReplicaId leader_id);

  RaftContext& context_;
  Nanoseconds next_notice_ns_ = 0;
};

}  // namespace flatlog
