// The frame with which a leader asks a follower to campaign.
#pragma once

#include "protocol/peer_messages.h"

namespace flatlog {

struct TimeoutNow {
  PeerHeader header;
  // On the recipient's monotonic clock. The leader may serve again from then on, so a candidacy would depose it and
  // lose. 0 if there is none. Absent below feature level 4.
  Nanoseconds deadline_ns = 0;
};

}  // namespace flatlog
