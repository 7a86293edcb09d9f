#pragma once

#include <functional>
#include <map>
#include <memory>

#include "node/stream_server/consumer.h"

namespace flatlog {

// A leader keeps one unused stream connection open to each member that has been fetching for a while. The member may
// be unable to dial the leader, or know its address only from the entries that it lacks.
class OfferSender {
 public:
  explicit OfferSender(const ReplicaView& replica) : replica_(replica) {}

  // Dials the members for which `has_open_offer` is false. Returns a new connection, or null. Does not block.
  ConnectionPointer poll_connection(const StreamRound& round, const std::function<bool(ReplicaId)>& has_open_offer);

 private:
  struct Recipient {
    Nanoseconds dial_time_ns = 0;  // Of the next attempt.
    std::unique_ptr<Dialer> dialer;
  };

  ReplicaView replica_;
  std::map<ReplicaId, Recipient> recipients_;
};

}  // namespace flatlog
