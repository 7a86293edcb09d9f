#pragma once

#include <cstdint>

#include "base/arena.h"
#include "io/network.h"
#include "io/packet.h"
#include "node/peer/control_frame_copies.h"
#include "node/peer/packet_fragments.h"
#include "protocol/peer_messages.h"

namespace flatlog {

// Carries the frames of one peer connection in datagrams, which cost half as much to send and do not wait behind a lost
// one. Nothing is retransmitted, because Raft recovers lost frames. The connection carries everything while datagrams
// are unanswered or often lost. See docs/internals/peer-protocol.md.
class PeerDatagramPath {
 public:
  // `cipher` is null without TLS. `sends_checksums` then puts a checksum in the place of its tag. The paths of one
  // thread can share `send_buffer`, which has kFragmentBufferBytes.
  PeerDatagramPath(PacketCipher* cipher, Nanoseconds heartbeat_interval_ns, MutableBytes send_buffer, Arena& arena,
                   bool sends_checksums = false);

  // Starts again with `connection`, which may be null and must stay open until the next call. Packet numbers restart,
  // so attaching one connection twice would repeat its nonces. `secret` is ProcessNotice::packet_secret, and 0 with a
  // cipher.
  void attach_connection(Connection* connection, std::uint64_t secret = 0);
  // Returns the size of the socket's receive buffer, for the other side's enable_datagrams, or 0 without a socket.
  [[nodiscard]] std::size_t get_receive_buffer_bytes() const;
  // No datagram is sent or read until this is called with more than 0.
  // If get_secret() is not 0, `remote_secret` must not be 0 either.
  void enable_datagrams(std::size_t remote_buffer_bytes, std::uint64_t remote_secret = 0);
  [[nodiscard]] std::uint64_t get_secret() const { return state_.secret; }

  // Returns false, having sent nothing, if the caller must write the frames to the connection instead.
  bool try_send_frames(Bytes frames, Nanoseconds now_ns);
  // Counts other bytes that the caller writes to the connection.
  void add_sent_stream_bytes(std::size_t size_bytes) { state_.sent_stream_bytes += size_bytes; }
  // Call in each poll while the connection is in use or has_unsent_copies(). A ping carries copies of the control
  // frames that were left to the connection since the previous packet. An empty packet keeps the other side's window
  // open while this side has no frames for it.
  void send_due_ping(Nanoseconds now_ns);
  [[nodiscard]] bool has_unsent_copies() const { return state_.has_unsent_copies; }
  // Call while the connection is full, which holds back newer frames. The next ping repeats the last copies.
  void repeat_copies(Nanoseconds now_ns) { state_.has_unsent_copies |= now_ns < state_.copy_expiry_ns; }

  // Returns the next received frame that was sent before the connection's next unread byte, or an empty span.
  // With `reads_socket`, it looks for a new packet once the last one is finished.
  Bytes peek_frame(bool reads_socket, Nanoseconds now_ns);
  void pop_frame(Bytes frame) { state_.unread_frames = state_.unread_frames.subspan(frame.size()); }
  // Returns whether received input is unfinished, so that the socket has not been read to its end.
  [[nodiscard]] bool has_packet() const {
    return !state_.unread_frames.empty() || !state_.unread_datagrams.bytes.empty();
  }
  // Counts a frame that was taken from the connection.
  void record_connection_frame(Bytes frame) { state_.received_stream_bytes += frame.size(); }
  // From now on, ignores packets without a valid checksum, as it does after the first one that has it.
  void require_checksums() { state_.requires_checksums = cipher_ == nullptr; }

 private:
  // The keys of one direction, for the packet numbers of one epoch.
  struct EpochKey {
    std::uint64_t epoch = UINT64_MAX;
    PacketKey key;
  };

  struct State {
    Connection* connection = nullptr;
    std::uint64_t secret = 0;  // Seeds the checksums of received packets.
    bool sends_checksums = false;
    std::uint64_t remote_secret = 0;
    DatagramSockets* socket = nullptr;  // Null until enable_datagrams.
    std::size_t max_datagram_bytes = 0;
    std::uint64_t window_size = 0;  // The most packet numbers that may be unacknowledged.
    EpochKey sending_key;
    EpochKey receiving_key;

    std::uint64_t sent_number = 0;
    std::uint32_t sent_stream_bytes = 0;  // Wraps.
    std::uint64_t acknowledged_number = 0;
    Nanoseconds usable_until_ns = 0;
    Nanoseconds next_ping_ns = 0;
    bool has_unsent_copies = false;
    Nanoseconds copy_expiry_ns = 0;
    Nanoseconds suspension_ns = 0;
    Nanoseconds suspended_until_ns = 0;
    std::uint64_t period_start_number = 0;  // Of the acknowledged packets whose losses are being counted.
    std::uint32_t period_start_lost_count = 0;

    std::uint64_t received_number = 0;
    std::uint64_t acknowledgement_step = 0;
    std::uint64_t reported_number = 0;  // received_number in the last sent packet.
    std::uint32_t lost_count = 0;       // Wraps.
    std::uint32_t received_stream_bytes = 0;
    bool requires_checksums = false;
    Datagram unread_datagrams;
    Bytes unread_frames;
    std::uint32_t announced_stream_bytes = 0;
    std::uint32_t required_stream_bytes = 0;  // Before unread_frames.
    std::uint32_t waiting_stream_bytes = 0;   // received_stream_bytes at wait_start_ns.
    Nanoseconds wait_start_ns = 0;
  };

  [[nodiscard]] bool can_send(Bytes frames, Nanoseconds now_ns) const;
  void record_copies(Bytes frames, Nanoseconds now_ns);
  // Sends the packet whose body is the first `body_size_bytes` of get_body.
  void send_packet(std::size_t body_size_bytes);
  void postpone_ping(Nanoseconds now_ns);
  [[nodiscard]] MutableBytes get_body() const { return get_packet_body(output_.first(kMaxPeerPacketBytes)); }
  // Handles one datagram. Returns false if the socket is empty.
  bool receive_fragment(Nanoseconds now_ns);
  void handle_packet(MutableBytes packet, Nanoseconds now_ns);
  // Removes a valid checksum from the end of `packet`. Returns false if the packet must be ignored.
  bool verify_checksum(MutableBytes& packet);
  void handle_acknowledgement(const PeerPacketHeader& header, Nanoseconds now_ns);

  PacketCipher* cipher_;
  bool sends_checksums_;
  Nanoseconds heartbeat_interval_ns_;
  MutableBytes input_;
  MutableBytes output_;
  PacketAssembler assembler_;
  State state_;
  ControlFrameCopies copies_;
};

}  // namespace flatlog
