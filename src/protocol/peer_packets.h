// The datagrams that belong to a peer connection. A packet is a PeerPacketHeader, frames, any number of zeros, and with
// TLS a tag. It travels in fragments of one datagram each, which end with a FragmentTrailer.
#pragma once

#include <cstdint>

#include "base/units.h"
#include "protocol/datagram_messages.h"

namespace flatlog {

inline constexpr std::size_t kMaxPeerPacketBytes = 63 * kKibibyte;

struct PeerPacketHeader {
  // Selects the key, which must not protect more than 2^23 packets (RFC 9001, section 6.6).
  [[nodiscard]] std::uint64_t get_key_epoch() const { return packet_number >> 22U; }

  std::uint64_t acknowledged_number = 0;  // The highest packet number that the sender has received.
  std::uint64_t packet_number = 0;        // That of the previous packet or 0, plus get_packet_number_step.
  std::uint32_t stream_bytes = 0;         // Of the frames that the sender wrote to the connection before, modulo 2^32.
  std::uint32_t lost_count = 0;           // The losses that the sender has detected, modulo 2^32.
};

// It is not authenticated. A false one can only cause the loss of a packet.
struct FragmentTrailer {
  std::uint32_t packet_number = 0;  // Modulo 2^32.
  std::uint16_t offset_bytes = 0;
  std::uint16_t packet_size_bytes = 0;
};

// Of a packet's bytes in each fragment but its last.
inline constexpr std::size_t kMinFragmentBytes = kMaxDatagramBytes - sizeof(FragmentTrailer);

// Packet numbers advance by the fragments that an MTU of 1,500 bytes needs, so a difference of two bounds the bytes.
constexpr std::uint64_t get_packet_number_step(std::size_t packet_size_bytes) {
  return (packet_size_bytes + kMinFragmentBytes - 1) / kMinFragmentBytes;
}

}  // namespace flatlog
