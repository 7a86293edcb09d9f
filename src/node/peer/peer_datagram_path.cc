#include "node/peer/peer_datagram_path.h"

#include "base/checksum.h"

namespace flatlog {
namespace {

// Fewer than a socket buffer of Linux's default size holds.
constexpr std::uint64_t kMaxUnacknowledgedCount = 128;
constexpr int kUnansweredHeartbeatCount = 3;
// Of packets that yield no frame, so that a stream of invalid ones cannot stop the agent's other work.
constexpr std::size_t kMaxReceivesPerCall = 16;
// The circuit breaker (RFC 8084): after this many losses within a period, the connection's congestion control applies.
constexpr std::uint32_t kMaxLossesPerPeriod = 8;
constexpr std::uint64_t kPeriodPacketCount = 256;
// The suspension grows while the loss persists. Each return to datagrams overtakes the bytes that the slow connection
// still holds, and the resulting mismatch queues them on it once more.
constexpr Nanoseconds kMinSuspensionNs = 200 * kMillisecond;
constexpr Nanoseconds kMaxSuspensionNs = 16 * kMinSuspensionNs;
constexpr int kSuspensionFactor = 4;
// Covers two successive TCP retransmission timeouts, and bounds how long repeated heartbeats delay an election.
constexpr Nanoseconds kCopyLifetimeNs = 700 * kMillisecond;
static_assert(ControlFrameCopies::kTypeCount * ControlFrameCopies::kMaxFrameBytes <= kMaxPacketBodyBytes);

}  // namespace

PeerDatagramPath::PeerDatagramPath(PacketCipher* cipher, Nanoseconds heartbeat_interval_ns, Arena& arena,
                                   bool sends_checksums)
    : cipher_(cipher),
      sends_checksums_(sends_checksums && cipher == nullptr),
      heartbeat_interval_ns_(heartbeat_interval_ns),
      input_(arena.allocate_array<JumboBuffer>(1).front()),
      output_(arena.allocate_array<JumboBuffer>(kMaxPacketsPerBatch)) {}

void PeerDatagramPath::attach_connection(Connection* connection) {
  state_ = {.connection = connection, .socket = connection == nullptr ? nullptr : connection->get_datagram_socket()};
  constexpr std::size_t kEthernetMtuBytes = 1500;
  const std::size_t mtu_bytes =
      std::max(kEthernetMtuBytes, state_.socket == nullptr ? 0 : state_.socket->get_route_mtu_bytes());
  max_body_bytes_ =
      std::min(kMaxDatagramBytes + mtu_bytes - kEthernetMtuBytes, sizeof(JumboBuffer)) - kPacketOverheadBytes;
}

// ---- Sending ----

bool PeerDatagramPath::is_usable(Nanoseconds now_ns) const {
  return now_ns < state_.usable_until_ns && now_ns >= state_.suspended_until_ns &&
         state_.sent_number - state_.acknowledged_number < kMaxUnacknowledgedCount;
}

bool PeerDatagramPath::try_send_frames(Bytes frames, Nanoseconds now_ns) {
  packet_count_ = 0;
  bool fits =
      is_usable(now_ns) && frames.size() <= std::max(kMaxPacketsPerBatch * kMaxPacketBodyBytes, max_body_bytes_);
  for (Bytes rest = frames; fits && !rest.empty();) {
    fits = pack_frame(take_packet_frame(rest, sizeof(PeerHeader), kMaxPeerFrameBytes));
  }
  if (fits) {
    send_packets(now_ns);
  } else {
    state_.sent_stream_bytes += frames.size();
    if (state_.socket != nullptr) record_copies(frames, now_ns);
  }
  return fits;
}

void PeerDatagramPath::record_copies(Bytes frames, Nanoseconds now_ns) {
  if (!std::exchange(state_.has_unsent_copies, true)) copies_.clear_frames();
  while (!frames.empty()) copies_.record_frame(take_packet_frame(frames, sizeof(PeerHeader), kMaxPeerFrameBytes));
  state_.copy_expiry_ns = now_ns + kCopyLifetimeNs;
}

MutableBytes PeerDatagramPath::reserve_body(std::size_t size_bytes) {
  if (packet_count_ == 0 || body_sizes_[packet_count_ - 1] + size_bytes > max_body_bytes_) {
    if (packet_count_ == kMaxPacketsPerBatch || size_bytes > max_body_bytes_) return {};
    body_sizes_[packet_count_++] = 0;
  }
  return get_packet_body(output_[packet_count_ - 1]).first(max_body_bytes_).subspan(body_sizes_[packet_count_ - 1]);
}

bool PeerDatagramPath::pack_frame(Bytes frame) {
  if (PeerMessageType{load_struct<FrameHeader>(frame).type} == PeerMessageType::kAppendRequest &&
      frame.size() > sizeof(AppendRequest)) {
    return pack_append_request(frame);
  }
  const MutableBytes room = reserve_body(frame.size());
  if (room.empty()) return false;
  copy_bytes(room, frame);
  body_sizes_[packet_count_ - 1] += frame.size();
  return true;
}

// Splits the request between entries. Each part is a complete request that continues the one before.
bool PeerDatagramPath::pack_append_request(Bytes frame) {
  auto request = load_struct<AppendRequest>(frame);
  for (Bytes entries = frame.subspan(sizeof(request)); !entries.empty();) {
    const MutableBytes room = reserve_body(sizeof(request) + get_entry_size(load_payload_size(entries)));
    if (room.empty()) return false;
    Bytes fitting = entries.first(std::min(entries.size(), room.size() - sizeof(request)));
    const std::byte* const start = fitting.data();
    EntryId last_id;
    while (const std::optional<Entry> entry = take_entry(fitting)) last_id = entry->get_id();
    const std::size_t size_bytes = fitting.data() - start;
    request.header.frame.size_bytes = sizeof(request) + size_bytes;
    store_struct(room, request);
    copy_bytes(room.subspan(sizeof(request)), entries.first(size_bytes));
    body_sizes_[packet_count_ - 1] += request.header.frame.size_bytes;
    request.previous_id = last_id;
    entries = entries.subspan(size_bytes);
  }
  return true;
}

// A ping has the maximum size, so that a path that drops large datagrams is not used.
void PeerDatagramPath::send_due_ping(Nanoseconds now_ns) {
  if (state_.socket == nullptr || now_ns < state_.next_ping_ns) return;
  packet_count_ = 1;
  body_sizes_[0] = max_body_bytes_;
  const MutableBytes body = get_packet_body(output_[0]).first(max_body_bytes_);
  std::ranges::fill(state_.has_unsent_copies ? copies_.write_frames(body) : body, std::byte{0});
  send_packets(now_ns);
}

void PeerDatagramPath::send_packets(Nanoseconds now_ns) {
  std::array<Datagram, kMaxPacketsPerBatch> datagrams;
  for (std::size_t index = 0; index < packet_count_; ++index) {
    const PeerPacketHeader header{state_.received_number, ++state_.sent_number, state_.sent_stream_bytes,
                                  state_.lost_count};
    if (const std::uint64_t epoch = header.get_key_epoch(); epoch != state_.sending_key.epoch) {
      state_.sending_key = {epoch, state_.connection->derive_packet_keys(epoch).sending};
    }
    datagrams[index].bytes = seal_packet(cipher_, state_.sending_key.key, header, output_[index], body_sizes_[index]);
    if (!sends_checksums_) continue;
    const std::size_t size_bytes = datagrams[index].bytes.size();
    store_struct(std::span(output_[index]).subspan(size_bytes), compute_checksum(datagrams[index].bytes));
    datagrams[index].bytes = std::span(output_[index]).first(size_bytes + sizeof(std::uint64_t));
  }
  state_.socket->send_datagrams(0, std::span(datagrams).first(packet_count_));
  state_.next_ping_ns = now_ns + heartbeat_interval_ns_;
  state_.has_unsent_copies = false;
}

// ---- Receiving ----

Bytes PeerDatagramPath::peek_frame(bool reads_socket, Nanoseconds now_ns) {
  for (std::size_t receive_count = 0;;) {
    if (!has_packet() && !(reads_socket && ++receive_count <= kMaxReceivesPerCall && receive_packet(now_ns))) return {};
    const Bytes frame = flatlog::peek_frame(state_.unread_frames, sizeof(PeerHeader), kMaxPeerFrameBytes).frame;
    const bool is_due = static_cast<std::int32_t>(state_.received_stream_bytes - state_.required_stream_bytes) >= 0;
    if (!frame.empty() && is_due) return frame;
    // The connection's bytes are usually close behind. If they are lost, Raft sends them again sooner than TCP does.
    if (!frame.empty() && now_ns - state_.receive_time_ns < heartbeat_interval_ns_ / 4) return {};
    if (!frame.empty()) {
      state_.required_stream_bytes = state_.received_stream_bytes;
      continue;
    }
    state_.unread_frames = {};
  }
}

bool PeerDatagramPath::receive_packet(Nanoseconds now_ns) {
  Datagram datagram{input_};
  if (state_.socket == nullptr || state_.socket->receive_datagrams(0, {&datagram, 1}) == 0) return false;
  if (!verify_checksum(datagram.bytes) || datagram.bytes.size() < sizeof(PeerPacketHeader)) return true;
  const auto header = load_struct<PeerPacketHeader>(datagram.bytes);
  // An acknowledgement of an unsent packet comes from an earlier connection between the same ports.
  if (header.packet_number <= state_.received_number || header.acknowledged_number > state_.sent_number) return true;
  const std::uint64_t epoch = header.get_key_epoch();
  const EpochKey key = epoch == state_.receiving_key.epoch
                           ? state_.receiving_key
                           : EpochKey{epoch, state_.connection->derive_packet_keys(epoch).receiving};
  const std::optional<Bytes> body = open_packet(cipher_, key.key, datagram.bytes);
  if (!body) return true;
  state_.receiving_key = key;
  state_.lost_count += header.packet_number - std::exchange(state_.received_number, header.packet_number) - 1;
  handle_acknowledgement(header, now_ns);
  state_.unread_frames = *body;
  // Packets that wait for the same bytes share one timeout.
  if (header.stream_bytes != std::exchange(state_.announced_stream_bytes, header.stream_bytes)) {
    state_.required_stream_bytes = header.stream_bytes;
    state_.receive_time_ns = now_ns;
  }
  return true;
}

bool PeerDatagramPath::verify_checksum(MutableBytes& packet) {
  if (!sends_checksums_ && !state_.requires_checksums) return true;
  if (packet.size() < sizeof(std::uint64_t)) return false;
  const MutableBytes content = packet.first(packet.size() - sizeof(std::uint64_t));
  if (load_struct<std::uint64_t>(packet.subspan(content.size())) != compute_checksum(content)) {
    return !state_.requires_checksums;
  }
  state_.requires_checksums = true;
  packet = content;
  return true;
}

void PeerDatagramPath::handle_acknowledgement(const PeerPacketHeader& header, Nanoseconds now_ns) {
  if (header.acknowledged_number <= state_.acknowledged_number) return;
  const bool was_usable = now_ns < state_.usable_until_ns;
  state_.acknowledged_number = header.acknowledged_number;
  state_.usable_until_ns = now_ns + kUnansweredHeartbeatCount * heartbeat_interval_ns_;
  const bool is_congested = was_usable && header.lost_count - state_.period_start_lost_count > kMaxLossesPerPeriod;
  if (is_congested) {
    const bool is_persistent = now_ns < state_.suspended_until_ns + kMinSuspensionNs;
    state_.suspension_ns =
        std::clamp(is_persistent ? kSuspensionFactor * state_.suspension_ns : 0, kMinSuspensionNs, kMaxSuspensionNs);
    state_.suspended_until_ns = now_ns + state_.suspension_ns;
  }
  if (is_congested || !was_usable || header.acknowledged_number - state_.period_start_number >= kPeriodPacketCount) {
    state_.period_start_number = header.acknowledged_number;
    state_.period_start_lost_count = header.lost_count;
  }
}

}  // namespace flatlog
