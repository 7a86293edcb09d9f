// The first frame in each direction of a peer connection, and the probe of a silent one. It never reaches Raft.
#pragma once

#include <cstdint>

#include "protocol/peer_messages.h"

namespace flatlog {

struct ProcessNotice {
  static constexpr std::uint16_t kType = 11;  // Not a value of PeerMessageType.

  FrameHeader frame = make_frame_header(kType, sizeof(PeerHeader));
  std::uint64_t process_id = 0;  // Random, and the same on all connections from one process to one peer.
  // Both are 0 below kPackedFeatureLevel.
  std::uint32_t feature_level = 0;
  std::uint32_t datagram_buffer_bytes = 0;  // Of the connection's datagram socket, or 0 if the sender does not read it.
  // Random if the sender relies on the check of the connection's user, and otherwise 0. It seeds the checksums of the
  // connection's packets, because every local user can send datagrams from any loopback address.
  std::uint64_t packet_secret = 0;
};
static_assert(sizeof(ProcessNotice) == sizeof(PeerHeader));

}  // namespace flatlog
