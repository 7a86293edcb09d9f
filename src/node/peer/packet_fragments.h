// Splits a peer packet into datagrams, and joins them again.
#pragma once

#include <cstdint>

#include "base/arena.h"
#include "io/datagram.h"
#include "protocol/peer_packets.h"

namespace flatlog {

inline constexpr std::size_t kFragmentBufferBytes = 64 * kKibibyte;

// Inserts the trailers into the packet that is the first `packet_size_bytes` of `buffer`, and returns its segments.
// Precondition: kMaxDatagramBytes <= max_datagram_bytes, and `buffer` has kFragmentBufferBytes.
Datagram split_packet(MutableBytes buffer, std::size_t packet_size_bytes, std::uint64_t packet_number,
                      std::size_t max_datagram_bytes);

// Joins the fragments of one packet at a time, in any order. A fragment of another packet discards them.
class PacketAssembler {
 public:
  explicit PacketAssembler(Arena& arena) : buffer_(arena.allocate_array<std::byte>(kMaxPeerPacketBytes)) {}

  // Returns the packet that `datagram` completes, or an empty span. It is valid until the next call, and may be a part
  // of `datagram`. A fragment of a packet up to `received_number` is ignored.
  MutableBytes add_fragment(MutableBytes datagram, std::uint64_t received_number);
  void discard_fragments() { fragment_mask_ = 0; }

 private:
  MutableBytes buffer_;
  FragmentTrailer first_trailer_;
  std::uint64_t fragment_mask_ = 0;  // A bit for each received fragment, by its offset / kMinFragmentBytes.
  std::size_t received_bytes_ = 0;
};

}  // namespace flatlog
