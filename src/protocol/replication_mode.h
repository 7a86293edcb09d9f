#pragma once

#include <cstdint>

namespace flatlog {

// The route of entries to the followers outside the fastest quorum. See journal/relayed-replication.md.
enum class ReplicationMode : std::uint8_t {
  kAuto,  // kRelayed while the leader's link is saturated, and otherwise kDirect.
  kDirect,
  // Through the followers of that quorum. It halves the leader's traffic, but the quorum then hides fewer stalls. Use
  // it where the link is always too slow for kDirect, or where traffic between sites is costly.
  kRelayed,
};

}  // namespace flatlog
