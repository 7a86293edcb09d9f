// Encodes and decodes the packets of a client's datagram channel or of a peer connection. `cipher` is null without TLS.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "io/datagram.h"
#include "protocol/datagram_messages.h"

namespace flatlog {

using PacketBuffer = std::array<std::byte, kMaxDatagramBytes>;

inline constexpr std::size_t kPacketOverheadBytes = sizeof(PacketHeader) + sizeof(PacketCipher::Tag);
inline constexpr std::size_t kMaxPacketBodyBytes = kMaxDatagramBytes - kPacketOverheadBytes;

inline MutableBytes get_packet_body(MutableBytes buffer) {
  return buffer.subspan(sizeof(PacketHeader), buffer.size() - kPacketOverheadBytes);
}

// Completes the packet whose body is the first `body_size_bytes` of get_packet_body, and returns it.
template <FixedLayout Header = PacketHeader>
MutableBytes seal_packet(PacketCipher* cipher, const PacketKey& key, const Header& header, MutableBytes buffer,
                         std::size_t body_size_bytes) {
  static_assert(sizeof(Header) == sizeof(PacketHeader) &&
                offsetof(Header, packet_number) == offsetof(PacketHeader, packet_number));
  store_struct(buffer, header);
  const std::size_t size_bytes = sizeof(header) + body_size_bytes;
  if (cipher == nullptr) return buffer.first(size_bytes);
  store_struct(buffer.subspan(size_bytes), cipher->seal_text(key, header.packet_number, view_bytes(header),
                                                             get_packet_body(buffer).first(body_size_bytes)));
  return buffer.first(size_bytes + sizeof(PacketCipher::Tag));
}

// Decrypts the body in place, and returns it if the packet is authentic. Precondition: it has a header.
inline std::optional<Bytes> open_packet(PacketCipher* cipher, const PacketKey& key, MutableBytes packet) {
  const MutableBytes rest = packet.subspan(sizeof(PacketHeader));
  if (cipher == nullptr) return rest;
  if (rest.size() < sizeof(PacketCipher::Tag)) return std::nullopt;
  const MutableBytes body = rest.first(rest.size() - sizeof(PacketCipher::Tag));
  if (!cipher->open_text(key, load_struct<PacketHeader>(packet).packet_number, packet.first(sizeof(PacketHeader)), body,
                         load_struct<PacketCipher::Tag>(rest.subspan(body.size())))) {
    return std::nullopt;
  }
  return body;
}

// Removes the first frame from `body`. Returns an empty span at its end, at padding and at a malformed frame.
inline Bytes take_packet_frame(Bytes& body, std::size_t min_size_bytes, std::size_t max_size_bytes) {
  const Bytes frame = peek_frame(body, min_size_bytes, max_size_bytes).frame;
  body = body.subspan(frame.size());
  return frame;
}

}  // namespace flatlog
