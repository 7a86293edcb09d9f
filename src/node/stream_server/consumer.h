// The node's side of one stream connection.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "node/replica_view.h"
#include "protocol/stream_messages.h"
#include "stream/stream_timing.h"

namespace flatlog {

// What a Task samples once for each round over its consumers.
struct StreamRound {
  Nanoseconds now_ns = 0;
  Term term = 0;
  Index commit_index = 0;
  Nanoseconds staleness_ns = 0;
  HeartbeatState heartbeat_state;
  LeaderNotice notice;
  std::uint64_t notice_version = 0;
  const Seqlock<TermStarts>* term_starts = nullptr;
  bool is_leader = false;
  bool is_partitioned = false;

  [[nodiscard]] StreamHeader make_header(StreamFrameType type, std::size_t payload_size_bytes,
                                         bool has_checksum) const {
    StreamHeader header{make_frame_header(type, sizeof(StreamHeader) + payload_size_bytes), term, commit_index,
                        staleness_ns};
    if (has_checksum) header.frame.reserved = header.compute_header_checksum();
    return header;
  }
};

// What remains to be sent to a consumer.
struct ConsumerCursor {
  Index next_index = 0;
  std::shared_ptr<LogReader> log_reader;  // The only owner.
  bool keeps_cache = false;               // log_reader has one of the FrameSender's cache slots.
  Bytes log_entries;                      // From next_index; read by log_reader and not yet sent.
  Nanoseconds read_time_ns = 0;           // Of log_reader's last read.
  std::size_t uncached_read_count = 0;
  Nanoseconds slot_check_time_ns = 0;  // Of the last search for an idle cache slot.
  std::unique_ptr<SnapshotReader> snapshot_reader;
  std::uint64_t remaining_snapshot_bytes = 0;
  bool has_awaited_check = false;    // The snapshot's last frame has waited for the StateAuditor.
  Index last_uncommitted_index = 0;  // 0 until kLogEnd is sent.
  std::uint64_t probe_number = 0;    // Of the NodeProber's probe that answers the request; 0 before it is handled.
};

// Holds at most one frame that the connection did not accept, and an error frame behind it. After its
// last frame it keeps the connection until the consumer closes it, so that a consumer that stalled
// still receives the reason when it reads again.
class Consumer {
 public:
  // Counts itself in `active_count` until it finishes or releases its slot.
  Consumer(ConnectionPointer connection, const Config& config, std::atomic<std::uint64_t>& active_count,
           Nanoseconds now_ns);
  ~Consumer() { finish_stream(); }
  Consumer(const Consumer&) = delete;
  Consumer& operator=(const Consumer&) = delete;

  // Reads the request, sends pending output and applies the timeouts. Returns whether the consumer
  // takes another frame.
  bool poll_connection(const StreamRound& round);

  // Preconditions: poll_connection returned true in this round.
  void send_frame(const StreamRound& round, Bytes frame);
  void send_heartbeat_if_due(const StreamRound& round);

  // Blocks until the connection accepts more of the pending output, or for `timeout_ns`.
  void wait_writable(Nanoseconds timeout_ns);

  // For a connection that this node has dialed: asks the other node to send a request on it.
  void send_offer(const StreamRound& round);
  // Ends a consumer that is_offer(), and returns its connection.
  ConnectionPointer take_connection();

  // Closes the connection if the other side has. Precondition: the request was read.
  void discard_input();
  // For a consumer that is to be refused once its request has arrived.
  void release_slot();
  // Precondition: !has_slot().
  void take_slot(std::atomic<std::uint64_t>& active_count) { ++*(active_count_ = &active_count); }
  void finish_stream();
  void finish_with_error(const StreamRound& round, DisconnectReason reason, Index first_available_index = 0);

  [[nodiscard]] bool has_slot() const { return active_count_ != nullptr; }
  [[nodiscard]] bool is_finished() const { return state_ >= State::kFinished; }
  [[nodiscard]] bool is_closed() const { return state_ == State::kClosed; }
  // True if output is pending and the connection accepted bytes recently.
  [[nodiscard]] bool is_draining(Nanoseconds now_ns) const;
  // True for a replica or an observer, and false for a subscriber.
  [[nodiscard]] bool is_node() const { return node_id_ != 0; }
  [[nodiscard]] ReplicaId get_node_id() const { return node_id_; }
  [[nodiscard]] const ConnectionInfo& get_connection_info() const { return connection_->get_info(); }
  // True from send_offer until the request arrives.
  [[nodiscard]] bool has_open_offer() const { return has_sent_offer_ && state_ == State::kAwaitingRequest; }
  [[nodiscard]] bool is_offer() const {
    return static_cast<StreamFrameType>(request_.frame.type) == StreamFrameType::kOfferConnection;
  }
  [[nodiscard]] bool is_subscription() const {
    return static_cast<StreamFrameType>(request_.frame.type) == StreamFrameType::kSubscribe;
  }
  [[nodiscard]] bool is_snapshot_download() const;
  [[nodiscard]] bool is_salvage() const {
    return static_cast<StreamFrameType>(request_.frame.type) == StreamFrameType::kSalvageEntries;
  }
  [[nodiscard]] bool reads_uncommitted_entries() const {
    return static_cast<StreamFrameType>(request_.frame.type) == StreamFrameType::kReadUncommitted;
  }
  [[nodiscard]] bool reports_archive() const {
    return static_cast<StreamFrameType>(request_.frame.type) == StreamFrameType::kReportArchive;
  }
  [[nodiscard]] const StreamRequest& get_request() const { return request_; }
  [[nodiscard]] ConsumerCursor& get_cursor() { return cursor_; }

 private:
  enum class State : std::uint8_t { kAwaitingRequest, kStreaming, kFinished, kClosed };

  template <typename Payload>
  void send_struct(const StreamRound& round, StreamFrameType type, const Payload& payload);
  void read_request(const StreamRound& round);
  void reject_request(const StreamRound& round);
  void flush_output(const StreamRound& round);
  std::size_t write_bytes(const StreamRound& round, Bytes bytes);
  void close_if_dead(const StreamRound& round);
  void close_connection();

  ConnectionPointer connection_;
  ReplicaId node_id_;
  bool has_sent_offer_ = false;
  std::uint64_t notice_version_ = 0;          // Of the last notice sent.
  std::atomic<std::uint64_t>* active_count_;  // Null without a slot.
  Nanoseconds timeout_ns_;
  Nanoseconds heartbeat_interval_ns_;
  State state_ = State::kAwaitingRequest;
  StreamRequest request_;
  std::size_t request_size_bytes_ = 0;
  Nanoseconds request_time_ns_ = 0;  // Of the round that read the request.
  ConsumerCursor cursor_;
  std::vector<std::byte> output_;
  Nanoseconds progress_time_ns_;  // When bytes were last accepted.
  Nanoseconds retry_time_ns_ = 0;
  Nanoseconds liveness_check_time_ns_ = 0;
  Nanoseconds sent_up_to_date_time_ns_ = 0;  // From which the staleness_ns of the last frame counted.
  Nanoseconds heartbeat_time_ns_ = 0;
};

}  // namespace flatlog
