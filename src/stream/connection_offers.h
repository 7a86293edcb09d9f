#pragma once

#include <memory>
#include <mutex>

#include "io/clock.h"
#include "io/network.h"

namespace flatlog {

// The stream connection that a leader has opened to this node, which may be unable to dial the leader or lack its
// address. The stream server stores it, and the fetcher sends its request on it. Thread-safe.
// Neither an offer nor a dial connects the fetcher to a node with a learner's certificate.
class ConnectionOffers {
 public:
  // Replaces the previous offer. Its sender is expected to make another one until `expiry_time_ns`.
  void store_connection(ConnectionPointer connection, Nanoseconds expiry_time_ns);
  void discard_connection();

  // Returns a Dialer that takes the recipient's offer if there is one, and otherwise uses `dialer`. If that fails, it
  // stays pending while an offer is expected. An address with port 0 is unknown. This object outlives the result.
  std::unique_ptr<Dialer> wrap_dialer(std::unique_ptr<Dialer> dialer, const Clock& clock);

 private:
  class OfferDialer;

  std::mutex mutex_;
  ConnectionPointer connection_;
  ReplicaId sender_id_ = 0;
  Nanoseconds expiry_time_ns_ = 0;
};

}  // namespace flatlog
