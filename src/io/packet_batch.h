// The datagrams of client channels: each is one packet, or a bundle of the packets of several channels.
#pragma once

#include <algorithm>
#include <span>
#include <utility>

#include "io/packet.h"

namespace flatlog {

using BundledPacketSize = std::uint16_t;  // Precedes each packet of a bundle.

using BundleBuffer = std::array<std::byte, kMaxBundleBytes>;

// Returns the size of the bundles on a path whose TCP segments have `max_segment_bytes`.
constexpr std::size_t get_max_bundle_bytes(std::size_t max_segment_bytes) {
  constexpr std::size_t kEthernetSegmentBytes = 1460;
  return std::min(kMaxDatagramBytes + std::max(max_segment_bytes, kEthernetSegmentBytes) - kEthernetSegmentBytes,
                  kMaxBundleBytes);
}

// Calls `visit` with each packet of `datagram`, from the size of a PacketHeader to kMaxDatagramBytes. Another size ends
// a bundle.
template <typename Function>
void visit_packets(const Datagram& datagram, Function visit) {
  if (datagram.bytes.size() < sizeof(PacketHeader)) return;
  if (load_struct<std::uint64_t>(datagram.bytes) != kBundleMarker) {
    if (datagram.bytes.size() <= kMaxDatagramBytes) visit(datagram);
    return;
  }
  Datagram packet = datagram;
  for (MutableBytes rest = datagram.bytes.subspan(sizeof(kBundleMarker)); rest.size() >= sizeof(BundledPacketSize);) {
    const std::size_t size_bytes = load_struct<BundledPacketSize>(rest);
    rest = rest.subspan(sizeof(BundledPacketSize));
    if (size_bytes < sizeof(PacketHeader) || size_bytes > std::min(rest.size(), kMaxDatagramBytes)) return;
    packet.bytes = rest.first(size_bytes);
    rest = rest.subspan(size_bytes);
    visit(std::as_const(packet));
  }
}

// `packet` is an authentic one from a node.
inline bool confirms_bundles(Bytes packet) {
  return (load_struct<PacketHeader>(packet).min_request_number & kAcceptsBundlesFlag) != 0;
}

struct PacketRoute {
  IpEndpoint remote;
  IpAddress local_host{};  // As in Datagram.
  bool accepts_bundles = false;
  std::size_t max_bundle_bytes = kMaxDatagramBytes;  // At most kMaxBundleBytes.
};

// The datagrams of one send call. A packet joins the last datagram for its destination if it fits, so the packets for
// one destination keep their order.
template <std::size_t kCapacity>
class PacketBatch {
 public:
  [[nodiscard]] bool is_empty() const { return count_ == 0; }
  [[nodiscard]] bool is_full() const { return count_ == kCapacity; }

  // Returns the body of the packet that the next add_packet completes. Precondition: !is_full().
  [[nodiscard]] MutableBytes get_next_body() { return get_packet_body(get_next_buffer()); }

  // Returns the size of the datagram that now ends with the packet.
  std::size_t add_packet(const PacketRoute& route, PacketCipher* cipher, const PacketKey& key,
                         const PacketHeader& header, std::size_t body_size_bytes) {
    const MutableBytes packet = seal_packet(cipher, key, header, get_next_buffer(), body_size_bytes);
    if (const std::size_t size_bytes = route.accepts_bundles ? append_to_bundle(route, packet) : 0) return size_bytes;
    accepts_bundles_[count_] = route.accepts_bundles;
    datagrams_[count_++] = {packet, route.remote, route.local_host};
    return packet.size();
  }

  // The result is valid until the next packet is written.
  std::span<const Datagram> take_datagrams() { return std::span(datagrams_).first(std::exchange(count_, 0)); }

 private:
  // The space before a buffer's first packet, which a second packet turns into the start of a bundle.
  static constexpr std::size_t kPrefixBytes = sizeof(kBundleMarker) + sizeof(BundledPacketSize);

  MutableBytes get_next_buffer() { return MutableBytes(buffers_[count_]).subspan(kPrefixBytes, kMaxDatagramBytes); }

  // Returns the new size of the bundle, or 0 if there is none with room.
  std::size_t append_to_bundle(const PacketRoute& route, Bytes packet) {
    for (std::size_t index = count_; index-- > 0;) {
      Datagram& datagram = datagrams_[index];
      if (datagram.remote.port != route.remote.port || datagram.remote.host != route.remote.host ||
          datagram.local_host != route.local_host) {
        continue;
      }
      const MutableBytes buffer = buffers_[index];
      const bool is_bundle = datagram.bytes.data() == buffer.data();
      const std::size_t offset = datagram.bytes.size() + (is_bundle ? 0 : kPrefixBytes);
      const std::size_t end_offset = offset + sizeof(BundledPacketSize) + packet.size();
      if (!accepts_bundles_[index] || end_offset > route.max_bundle_bytes) return 0;
      if (!is_bundle) {
        store_struct(buffer, kBundleMarker);
        store_struct(buffer.subspan(sizeof(kBundleMarker)), static_cast<BundledPacketSize>(datagram.bytes.size()));
      }
      store_struct(buffer.subspan(offset), static_cast<BundledPacketSize>(packet.size()));
      copy_bytes(buffer.subspan(offset + sizeof(BundledPacketSize)), packet);
      datagram.bytes = buffer.first(end_offset);
      return end_offset;
    }
    return 0;
  }

  std::size_t count_ = 0;
  std::array<bool, kCapacity> accepts_bundles_{};
  std::array<Datagram, kCapacity> datagrams_;
  std::array<std::array<std::byte, kMaxBundleBytes>, kCapacity> buffers_{};
};

}  // namespace flatlog
