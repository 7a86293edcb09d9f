#include "node/peer/packet_fragments.h"

#include <cstring>

#include "base/bytes.h"

namespace flatlog {
namespace {

constexpr std::size_t kMaxFragmentCount = get_packet_number_step(kMaxPeerPacketBytes);
static_assert(kMaxFragmentCount < kMaxSegmentCount && kMaxSegmentedBytes <= kFragmentBufferBytes &&
              kMaxPeerPacketBytes + kMaxFragmentCount * sizeof(FragmentTrailer) <= kMaxSegmentedBytes);

}  // namespace

Datagram split_packet(MutableBytes buffer, std::size_t packet_size_bytes, std::uint64_t packet_number,
                      std::size_t max_datagram_bytes) {
  CHECK(max_datagram_bytes >= kMaxDatagramBytes && packet_size_bytes <= kMaxPeerPacketBytes);
  const std::size_t fragment_bytes = max_datagram_bytes - sizeof(FragmentTrailer);
  const std::size_t fragment_count = (packet_size_bytes + fragment_bytes - 1) / fragment_bytes;
  for (std::size_t index = fragment_count; index-- > 0;) {
    const std::size_t offset_bytes = index * fragment_bytes;
    const std::size_t size_bytes = std::min(fragment_bytes, packet_size_bytes - offset_bytes);
    const MutableBytes datagram = buffer.subspan(index * max_datagram_bytes);
    if (index > 0) std::memmove(datagram.data(), &buffer[offset_bytes], size_bytes);
    store_struct(datagram.subspan(size_bytes),
                 FragmentTrailer{static_cast<std::uint32_t>(packet_number), static_cast<std::uint16_t>(offset_bytes),
                                 static_cast<std::uint16_t>(packet_size_bytes)});
  }
  return {.bytes = buffer.first(packet_size_bytes + fragment_count * sizeof(FragmentTrailer)),
          .segment_size_bytes = max_datagram_bytes};
}

MutableBytes PacketAssembler::add_fragment(MutableBytes datagram, std::uint64_t received_number) {
  if (datagram.size() <= sizeof(FragmentTrailer)) return {};
  const MutableBytes fragment = datagram.first(datagram.size() - sizeof(FragmentTrailer));
  const auto trailer = load_struct<FragmentTrailer>(datagram.subspan(fragment.size()));
  if (static_cast<std::int32_t>(trailer.packet_number - received_number) <= 0 ||
      trailer.packet_size_bytes > buffer_.size() ||
      trailer.offset_bytes + fragment.size() > trailer.packet_size_bytes) {
    return {};
  }
  if (fragment.size() == trailer.packet_size_bytes) return fragment;
  if (fragment_mask_ == 0 || trailer.packet_number != first_trailer_.packet_number ||
      trailer.packet_size_bytes != first_trailer_.packet_size_bytes) {
    first_trailer_ = trailer;
    fragment_mask_ = 0;
    received_bytes_ = 0;
  }
  const std::uint64_t bit = std::uint64_t{1} << (trailer.offset_bytes / kMinFragmentBytes);
  if ((fragment_mask_ & bit) != 0) return {};
  fragment_mask_ |= bit;
  copy_bytes(buffer_.subspan(trailer.offset_bytes), fragment);
  received_bytes_ += fragment.size();
  if (received_bytes_ != trailer.packet_size_bytes) return {};
  discard_fragments();
  return buffer_.first(received_bytes_);
}

}  // namespace flatlog
