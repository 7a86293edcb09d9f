#pragma once

#include "node/stream_server/consumer.h"

namespace flatlog {

// Returns whether the consumer's certificate allows its request now. Otherwise refuses it, or sends a due heartbeat.
// Precondition: Consumer::poll_connection returned true in this round.
bool check_access(const ReplicaView& replica, const StreamRound& round, Consumer& consumer);

}  // namespace flatlog
