// Feeds edited plaintext packets to a PeerDatagramPath. It must yield only whole frames, and keep sending valid
// packets.
#include "frame_edits.h"
#include "node/peer/peer_datagram_path.h"
#include "protocol/packed_entries.h"
#include "support/memory_connection.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kHeartbeatIntervalNs = kMillisecond;

void append_frame(std::vector<std::byte>& bytes, Bytes& input) {
  const std::size_t size_bytes = sizeof(PeerHeader) + take_value<std::uint8_t>(input);
  append_bytes(bytes, view_bytes(PeerHeader{make_frame_header(PeerMessageType::kAppendResponse, size_bytes)}));
  bytes.resize(bytes.size() + size_bytes - sizeof(PeerHeader));
}

void fuzz_packed_frame(Bytes input) {
  std::vector<std::byte> frame(sizeof(AppendRequest));
  append_bytes(frame, input.first(std::min<std::size_t>(input.size(), 200)));
  append_bytes(frame, view_bytes(PackedTrailer{.unpacked_size_bytes = 1024}));
  store_struct(frame,
               make_frame_header(kPackedTypeFlag | std::uint16_t(PeerMessageType::kAppendRequest), frame.size()));
  std::vector<std::byte> output(get_unpacked_size(frame));
  CHECK(!unpack_frame(frame, output));
}

void fuzz_peer_datagrams(Bytes input) {
  Arena arena(64 * kMebibyte);
  MemoryConnection connection;
  PeerDatagramPath path(nullptr, kHeartbeatIntervalNs, arena.allocate_array<std::byte>(kFragmentBufferBytes), arena);
  path.attach_connection(&connection);
  path.enable_datagrams(kDefaultReceiveBufferBytes);
  Nanoseconds now_ns = kSecond;
  std::uint64_t sent_number = 0;
  for (std::uint64_t number = 1; !input.empty(); number += take_value<std::uint8_t>(input) % 4) {
    std::vector<std::byte> packet;
    append_bytes(packet, view_bytes(PeerPacketHeader{sent_number, number, take_value<std::uint8_t>(input),
                                                     take_value<std::uint8_t>(input)}));
    for (int count = take_value<std::uint8_t>(input) % 8; count > 0; --count) append_frame(packet, input);
    edit_frame(packet, input);
    const std::size_t size_bytes = std::min(packet.size(), kMaxPeerPacketBytes);
    packet.resize(kFragmentBufferBytes);
    const Datagram fragments = split_packet(packet, size_bytes, number, kMaxDatagramBytes);
    connection.socket.input_segment_size_bytes = fragments.segment_size_bytes;
    edit_frame(connection.socket.input.emplace_back(fragments.bytes.begin(), fragments.bytes.end()), input);
    now_ns += take_value<std::uint8_t>(input) * 4 * kMicrosecond;
    for (Bytes frame; !(frame = path.peek_frame(/*reads_socket=*/true, now_ns)).empty(); path.pop_frame(frame)) {
      CHECK(frame.size() >= sizeof(PeerHeader) && load_struct<PeerHeader>(frame).frame.size_bytes == frame.size());
    }
    std::vector<std::byte> frame;
    append_frame(frame, input);
    fuzz_packed_frame(input);
    if (!path.try_send_frames(frame, now_ns)) path.record_connection_frame(frame);
    path.send_due_ping(now_ns);
    for (const std::vector<std::byte>& sent : std::exchange(connection.socket.output, {})) {
      CHECK(sent.size() <= kMaxDatagramBytes && load_struct<PeerPacketHeader>(sent).packet_number == ++sent_number);
    }
  }
}

}  // namespace
}  // namespace flatlog

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  flatlog::fuzz_peer_datagrams(std::as_bytes(std::span(data, size)));
  return 0;
}
