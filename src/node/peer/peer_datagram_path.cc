#include "node/peer/peer_datagram_path.h"

#include "base/checksum.h"

namespace flatlog {
namespace {

// The socket memory that one packet number may take. A buffer of Linux's default size holds 128.
constexpr std::size_t kBufferBytesPerNumber = kDefaultReceiveBufferBytes / 128;
// 1.4 MB. Datagrams have no congestion control, so the connection carries whatever needs more.
constexpr std::uint64_t kMaxWindowSize = 1024;
constexpr std::size_t kEthernetMtuBytes = 1500;
constexpr std::size_t kMaxPingBytes = 8900;  // For an MTU of 9,000 bytes.
constexpr std::size_t kMaxBodyBytes = kMaxPeerPacketBytes - kPacketOverheadBytes;
constexpr int kUnansweredHeartbeatCount = 3;
// Of datagrams that yield no frame, so that a stream of invalid ones cannot stop the agent's other work.
constexpr std::size_t kMaxReceivesPerCall = kMaxSegmentCount;
// The circuit breaker (RFC 8084): after this many losses within a period, the connection's congestion control applies.
constexpr std::uint32_t kMaxLossesPerPeriod = 8;
constexpr std::uint64_t kPeriodNumberCount = 256;
// One lost fragment loses its whole packet, so a gap of up to this many packet numbers counts as one loss.
constexpr std::uint64_t kNumbersPerLoss = 8;
// The suspension grows while the loss persists. Each return to datagrams overtakes the bytes that the slow connection
// still holds, and the resulting mismatch queues them on it once more.
constexpr Nanoseconds kMinSuspensionNs = 200 * kMillisecond;
constexpr Nanoseconds kMaxSuspensionNs = 16 * kMinSuspensionNs;
constexpr int kSuspensionFactor = 4;
// Covers two successive TCP retransmission timeouts, and bounds how long repeated heartbeats delay an election.
constexpr Nanoseconds kCopyLifetimeNs = 700 * kMillisecond;
static_assert(ControlFrameCopies::kTypeCount * ControlFrameCopies::kMaxFrameBytes <=
              kMinFragmentBytes - kPacketOverheadBytes);
static_assert(sizeof(AppendRequest) + kMaxPacketEntryBytes <= kMaxBodyBytes);

std::uint64_t get_window_size(std::size_t buffer_bytes) {
  return std::min<std::uint64_t>(buffer_bytes / kBufferBytesPerNumber, kMaxWindowSize);
}

// Removes as many whole frames from `frames` as one packet holds.
Bytes take_packet_body(Bytes& frames) {
  Bytes rest = frames.first(std::min(frames.size(), kMaxBodyBytes));
  while (!take_packet_frame(rest, sizeof(PeerHeader), kMaxPeerFrameBytes).empty()) {
  }
  const Bytes body(frames.data(), rest.data());
  frames = frames.subspan(body.size());
  return body;
}

}  // namespace

PeerDatagramPath::PeerDatagramPath(PacketCipher* cipher, Nanoseconds heartbeat_interval_ns, MutableBytes send_buffer,
                                   Arena& arena, bool sends_checksums)
    : cipher_(cipher),
      sends_checksums_(sends_checksums && cipher == nullptr),
      heartbeat_interval_ns_(heartbeat_interval_ns),
      input_(arena.allocate_array<std::byte>(kFragmentBufferBytes)),
      output_(send_buffer),
      assembler_(arena) {}

void PeerDatagramPath::attach_connection(Connection* connection, std::uint64_t secret) {
  state_ = {.connection = connection,
            .secret = secret,
            .sends_checksums = sends_checksums_ || secret != 0,
            .requires_checksums = secret != 0};
  assembler_.discard_fragments();
}

std::size_t PeerDatagramPath::get_receive_buffer_bytes() const {
  const DatagramSockets* socket = state_.connection == nullptr ? nullptr : state_.connection->get_datagram_socket();
  return socket == nullptr ? 0 : socket->get_receive_buffer_bytes();
}

void PeerDatagramPath::enable_datagrams(std::size_t remote_buffer_bytes, std::uint64_t remote_secret) {
  if (remote_buffer_bytes == 0 || get_receive_buffer_bytes() == 0 || (remote_secret == 0) != (state_.secret == 0))
    return;
  state_.remote_secret = remote_secret;
  state_.socket = state_.connection->get_datagram_socket();
  state_.window_size = get_window_size(remote_buffer_bytes);
  state_.acknowledgement_step = get_window_size(get_receive_buffer_bytes()) / 4;
  state_.max_datagram_bytes =
      kMaxDatagramBytes + std::max(state_.socket->get_route_mtu_bytes(), kEthernetMtuBytes) - kEthernetMtuBytes;
}

// ---- Sending ----

bool PeerDatagramPath::can_send(Bytes frames, Nanoseconds now_ns) const {
  if (now_ns >= state_.usable_until_ns || now_ns < state_.suspended_until_ns) return false;
  std::uint64_t last_number = state_.sent_number;
  while (!frames.empty()) {
    const Bytes body = take_packet_body(frames);
    if (body.empty()) return false;
    last_number += get_packet_number_step(body.size() + kPacketOverheadBytes);
  }
  return last_number - state_.acknowledged_number <= state_.window_size;
}

bool PeerDatagramPath::try_send_frames(Bytes frames, Nanoseconds now_ns) {
  if (!can_send(frames, now_ns)) {
    state_.sent_stream_bytes += frames.size();
    if (state_.socket != nullptr) record_copies(frames, now_ns);
    return false;
  }
  while (!frames.empty()) {
    const Bytes body = take_packet_body(frames);
    copy_bytes(get_body(), body);
    send_packet(body.size());
  }
  postpone_ping(now_ns);
  return true;
}

void PeerDatagramPath::record_copies(Bytes frames, Nanoseconds now_ns) {
  if (!std::exchange(state_.has_unsent_copies, true)) copies_.clear_frames();
  while (!frames.empty()) copies_.record_frame(take_packet_frame(frames, sizeof(PeerHeader), kMaxPeerFrameBytes));
  state_.copy_expiry_ns = now_ns + kCopyLifetimeNs;
}

// A ping fills a datagram, so that a path that drops large ones is not used.
void PeerDatagramPath::send_due_ping(Nanoseconds now_ns) {
  if (state_.socket == nullptr) return;
  if (now_ns < state_.next_ping_ns) {
    if (state_.received_number - state_.reported_number > state_.acknowledgement_step) send_packet(0);
    return;
  }
  const MutableBytes body = get_body().first(std::min(state_.max_datagram_bytes, kMaxPingBytes) -
                                             sizeof(FragmentTrailer) - kPacketOverheadBytes);
  std::ranges::fill(state_.has_unsent_copies ? copies_.write_frames(body) : body, std::byte{0});
  send_packet(body.size());
  postpone_ping(now_ns);
}

void PeerDatagramPath::send_packet(std::size_t body_size_bytes) {
  const std::size_t checksum_bytes = state_.sends_checksums ? sizeof(std::uint64_t) : 0;
  const std::size_t size_bytes =
      sizeof(PeerPacketHeader) + body_size_bytes + (cipher_ != nullptr ? sizeof(PacketCipher::Tag) : checksum_bytes);
  state_.sent_number += get_packet_number_step(size_bytes);
  const PeerPacketHeader header{state_.received_number, state_.sent_number, state_.sent_stream_bytes,
                                state_.lost_count};
  if (const std::uint64_t epoch = header.get_key_epoch(); epoch != state_.sending_key.epoch) {
    state_.sending_key = {epoch, state_.connection->derive_packet_keys(epoch).sending};
  }
  const Bytes sealed = seal_packet(cipher_, state_.sending_key.key, header, output_, body_size_bytes);
  if (state_.sends_checksums)
    store_struct(output_.subspan(sealed.size()), compute_checksum(sealed, state_.remote_secret));
  const Datagram fragments = split_packet(output_, size_bytes, header.packet_number, state_.max_datagram_bytes);
  state_.socket->send_datagrams(0, {&fragments, 1});
  state_.reported_number = state_.received_number;
}

void PeerDatagramPath::postpone_ping(Nanoseconds now_ns) {
  state_.next_ping_ns = now_ns + heartbeat_interval_ns_;
  state_.has_unsent_copies = false;
}

// ---- Receiving ----

Bytes PeerDatagramPath::peek_frame(bool reads_socket, Nanoseconds now_ns) {
  for (std::size_t receive_count = 0;;) {
    if (state_.unread_frames.empty()) {
      const bool may_receive = has_packet() || (reads_socket && ++receive_count <= kMaxReceivesPerCall);
      if (!may_receive || !receive_fragment(now_ns)) return {};
    }
    const Bytes frame = flatlog::peek_frame(state_.unread_frames, sizeof(PeerHeader), kMaxPeerFrameBytes).frame;
    const bool is_due = static_cast<std::int32_t>(state_.received_stream_bytes - state_.required_stream_bytes) >= 0;
    if (!frame.empty() && is_due) return frame;
    if (std::exchange(state_.waiting_stream_bytes, state_.received_stream_bytes) != state_.received_stream_bytes)
      state_.wait_start_ns = now_ns;
    // If the connection's bytes stop arriving, Raft sends them again sooner than TCP does.
    if (!frame.empty() && now_ns - state_.wait_start_ns < heartbeat_interval_ns_ / 4) return {};
    if (!frame.empty()) {
      state_.required_stream_bytes = state_.received_stream_bytes;
      continue;
    }
    state_.unread_frames = {};
  }
}

bool PeerDatagramPath::receive_fragment(Nanoseconds now_ns) {
  Datagram& unread = state_.unread_datagrams;
  if (unread.bytes.empty()) {
    Datagram received{input_};
    if (state_.socket == nullptr || state_.socket->receive_datagrams(0, {&received, 1}) == 0) return false;
    unread = received;
  }
  const MutableBytes datagram = take_segment(unread.bytes, unread.segment_size_bytes);
  const MutableBytes packet = assembler_.add_fragment(datagram, state_.received_number);
  if (!packet.empty()) handle_packet(packet, now_ns);
  return true;
}

void PeerDatagramPath::handle_packet(MutableBytes packet, Nanoseconds now_ns) {
  const std::uint64_t step = get_packet_number_step(packet.size());
  if (!verify_checksum(packet) || packet.size() < sizeof(PeerPacketHeader)) return;
  const auto header = load_struct<PeerPacketHeader>(packet);
  // An acknowledgement of an unsent packet comes from an earlier connection between the same ports.
  if (header.packet_number < state_.received_number + step || header.acknowledged_number > state_.sent_number) return;
  const std::uint64_t epoch = header.get_key_epoch();
  const EpochKey key = epoch == state_.receiving_key.epoch
                           ? state_.receiving_key
                           : EpochKey{epoch, state_.connection->derive_packet_keys(epoch).receiving};
  const std::optional<Bytes> body = open_packet(cipher_, key.key, packet);
  if (!body) return;
  state_.receiving_key = key;
  const std::uint64_t gap = header.packet_number - std::exchange(state_.received_number, header.packet_number) - step;
  state_.lost_count += (gap + kNumbersPerLoss - 1) / kNumbersPerLoss;
  handle_acknowledgement(header, now_ns);
  state_.unread_frames = *body;
  // Packets that wait for the same bytes share one timeout.
  if (header.stream_bytes != std::exchange(state_.announced_stream_bytes, header.stream_bytes)) {
    state_.required_stream_bytes = header.stream_bytes;
    state_.wait_start_ns = now_ns;
  }
}

bool PeerDatagramPath::verify_checksum(MutableBytes& packet) {
  if (!sends_checksums_ && !state_.requires_checksums) return true;
  if (packet.size() < sizeof(std::uint64_t)) return false;
  const MutableBytes content = packet.first(packet.size() - sizeof(std::uint64_t));
  if (load_struct<std::uint64_t>(packet.subspan(content.size())) != compute_checksum(content, state_.secret)) {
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
  if (is_congested || !was_usable || header.acknowledged_number - state_.period_start_number >= kPeriodNumberCount) {
    state_.period_start_number = header.acknowledged_number;
    state_.period_start_lost_count = header.lost_count;
  }
}

}  // namespace flatlog
