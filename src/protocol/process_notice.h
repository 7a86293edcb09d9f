// The first frame in each direction of a peer connection. It never reaches Raft.
#pragma once

#include <array>
#include <cstdint>

#include "protocol/peer_messages.h"

namespace flatlog {

struct ProcessNotice {
  static constexpr std::uint16_t kType = 11;  // Not a value of PeerMessageType.

  FrameHeader frame = make_frame_header(kType, sizeof(PeerHeader));
  std::uint64_t process_id = 0;  // Random, and the same on all connections from one process to one peer.
  std::array<std::uint64_t, 2> reserved{};
};
static_assert(sizeof(ProcessNotice) == sizeof(PeerHeader));

}  // namespace flatlog
