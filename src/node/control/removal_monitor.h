#pragma once

#include <map>
#include <memory>

#include "node/stream_server/consumer.h"
#include "stream/stream_connection.h"

namespace flatlog {

// Consensus sends nothing to a removed replica, so several that have missed or forgotten their removal could elect a
// leader among themselves. This reports each committed removal to the removed replica, and asks the other replicas
// about this one's. Either takes less than the wait of a recovery set, and needs an address on only one side.
class RemovalMonitor {
 public:
  explicit RemovalMonitor(const ReplicaView& replica) : replica_(replica) {}

  // Starts the requests that are due, and reads their responses. Does not block.
  void poll_requests(const StreamRound& round);
  // Answers and finishes `consumer`, and returns true, if it has sent another replica's request.
  bool try_answer_request(const StreamRound& round, Consumer& consumer);

 private:
  struct Exchange {
    Nanoseconds request_time_ns = 0;  // Of the next attempt.
    std::unique_ptr<StreamConnection> connection;
  };

  void start_due_requests(const StreamRound& round);
  void read_response(const StreamRound& round, Exchange& exchange);
  [[nodiscard]] bool is_observer(ReplicaId id) const;
  [[nodiscard]] bool has_working_leader(const StreamRound& round) const;
  void handle_report(const StreamRound& round, const ConnectionInfo& source);
  void record_removal(ReplicaId source_id) const;

  ReplicaView replica_;
  std::map<ReplicaId, Exchange> exchanges_;
  ReplicaId unconfirmed_source_id_ = 0;  // The first non-voter whose report was ignored.
  Nanoseconds check_time_ns_ = 0;        // Of the next start_due_requests.
  bool had_leader_ = true;               // At the last one. After an ordinary restart, the next one has a leader.
};

}  // namespace flatlog
