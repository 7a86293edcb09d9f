#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "base/agent.h"
#include "base/random.h"
#include "node/channels.h"
#include "node/peer/peer_datagram_path.h"
#include "node/replica_view.h"
#include "node/stalls/delay_history.h"
#include "protocol/peer_checksum.h"
#include "protocol/process_notice.h"

namespace flatlog {

// Moves frames between the sequencer and some of the peers. It keeps their connections up, copies
// entries out of the ring, and drops whatever cannot be delivered.
//
// Of two processes with one replica id, it hears the one at the member's address, which is the one that it has dialed.
class PeerAgent final : public Agent {
 public:
  // With `is_spinning`, it reads its sockets directly, which is faster than a Poller, has no wait descriptor,
  // and sends datagrams too.
  PeerAgent(const ReplicaView& replica, std::span<PeerChannel* const> channels, bool is_spinning,
            std::uint64_t random_seed, Arena& arena);
  ~PeerAgent() override;
  PeerAgent(const PeerAgent&) = delete;
  PeerAgent& operator=(const PeerAgent&) = delete;

  std::size_t poll(Nanoseconds now_ns) override;
  [[nodiscard]] int get_wait_descriptor() const override {
    return poller_ == nullptr ? -1 : poller_->get_wait_descriptor();
  }

  // InboundRecords for the sequencer.
  [[nodiscard]] RecordQueue& get_inbound_queue() { return inbound_; }
  [[nodiscard]] const PauseMeter& get_pauses() const { return pauses_; }

 private:
  // One connection, and the queue of frames to send on it.
  struct Stream {
    RecordQueue* queue = nullptr;
    PeerDatagramPath* datagrams = nullptr;
    ConnectionPointer connection;
    MutableBytes input;
    MutableBytes output;
    std::size_t input_size_bytes = 0;
    Bytes unsent;
    bool has_undelivered_input = false;
    bool may_have_datagrams = false;      // That were sent before the bytes in `input`.
    Nanoseconds first_unanswered_ns = 0;  // The first send since the last input, or 0.
    Nanoseconds last_probe_ns = 0;
    Nanoseconds next_read_ns = 0;  // Without a Poller.
    Index read_commit_index = 0;   // At the last read of an idle stream.
    Nanoseconds active_until_ns = 0;
    Nanoseconds next_connection_read_ns = 0;
    std::uint64_t datagram_run_length = 0;  // Frames in datagrams since the last one on the connection.
    std::uint64_t remote_process_id = 0;    // 0 until a ProcessNotice arrives.
    bool is_notice_due = false;
    bool packs_entries = false;
    PeerChecksumVerifier verifier;
  };

  // An accepted connection that is not known to come from the dialed process. Only its first bytes are read.
  struct PendingConnection {
    ConnectionPointer connection;
    std::array<std::byte, sizeof(ProcessNotice)> input{};
    std::size_t input_size_bytes = 0;
  };

  struct Link {
    PeerChannel* channel = nullptr;
    PeerTarget target;
    std::uint64_t target_version = 0;
    std::unique_ptr<Dialer> dialer;
    ReplicaId dialed_id = 0;  // Of the pending attempt, or 0.
    Nanoseconds next_dial_ns = 0;
    Nanoseconds dial_interval_ns = 0;
    DialStatus last_dial_status = DialStatus::kIdle;
    Stream dialed;    // Sends requests.
    Stream accepted;  // Sends responses.
    PendingConnection pending;
    Nanoseconds next_warning_ns = 0;
    Nanoseconds site_delay_ns = 0;    // Emulated, one way.
    Nanoseconds last_request_ns = 0;  // Both only with a handover timeout.
    Nanoseconds next_repeat_ns = 0;
  };

  std::size_t maintain_link(Link& link);
  void check_response_timeout(Link& link);
  std::size_t finish_dial(Link& link);
  std::size_t check_pending_connection(Link& link);
  void send_process_notice(Link& link, Stream& stream);
  void handle_process_notice(Link& link, Stream& stream, const ProcessNotice& notice) const;
  void attach_connection(Link& link, Stream& stream, ConnectionPointer connection);
  void report_event(const Link& link, InboundRecord::Event event);
  void close_stream(Link& link, Stream& stream) const;
  void handle_remote_close(Link& link, Stream& stream);
  static Stream& select_connected_stream(Link& link, Stream& stream);
  std::size_t send_frames(Link& link, RecordQueue& queue, Stream& stream);
  // Encodes the due records into `batch` from `size_bytes`, which it advances. Returns their count.
  std::size_t take_records(const Link& link, RecordQueue& queue, const Stream& stream, MutableBytes batch,
                           std::size_t& size_bytes);
  // Sets `size_bytes` if it starts a batch.
  std::size_t send_batch(Link& link, RecordQueue& queue, Stream& stream, std::size_t& size_bytes);
  // `frames` are in stream.output after `checksum_bytes`, unless they are yet to be packed. Returns true if they were
  // sent in datagrams, and otherwise leaves them in stream.unsent.
  bool start_batch(Stream& stream, Bytes frames, std::size_t checksum_bytes) const;
  // Returns the size of the frame that it wrote to `output`, which is 0 if the record is dropped.
  std::size_t encode_record(Bytes record, MutableBytes output);
  // `send_count` is the work that the sequencer's requests have just caused.
  void repeat_successor_notice(Link& link, std::size_t send_count);
  std::size_t read_ready_streams();
  std::size_t read_due_streams();
  std::size_t receive_frames(Link& link, Stream& stream);
  FrameResult peek_verified_frame(const Link& link, Stream& stream, Bytes input) const;
  std::size_t deliver_frames(Link& link, Stream& stream);
  // Returns false if the inbound queue is full.
  bool deliver_datagram_frames(Link& link, Stream& stream, std::size_t& frame_count);
  bool deliver_frame(Link& link, Stream& stream, Bytes frame);
  bool deliver_packed_frame(InboundRecord header, Bytes frame);

  ReplicaView replica_;
  RecordQueue inbound_;
  RecordQueue repeated_notices_;
  std::unique_ptr<Poller> poller_;  // Null if the agent spins.
  std::unique_ptr<PacketCipher> cipher_;
  bool sends_checksums_;  // TLS has its own, and loopback corrupts nothing.
  MutableBytes unpacked_output_;
  std::deque<PeerDatagramPath> datagram_paths_;
  std::vector<Link> links_;
  Random random_;
  std::uint64_t process_id_ = random_() | 1U;
  FaultSettings faults_;
  std::uint64_t faults_version_ = 0;
  Nanoseconds now_ns_ = 0;
  PauseMeter pauses_{replica_.config, poller_ == nullptr};
};

}  // namespace flatlog
