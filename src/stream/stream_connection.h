// The consumer's side of one request to one node.
#pragma once

#include <memory>
#include <optional>
#include <stop_token>
#include <string_view>
#include <vector>

#include "io/clock.h"
#include "io/network.h"
#include "protocol/stream_messages.h"
#include "protocol/term_starts.h"
#include "stream/connection_offers.h"
#include "stream/sources.h"

namespace flatlog {

// Ends a StreamConnection. The consumer continues at another source.
class StreamFailure : public Error {
 public:
  StreamFailure(const StreamSource& source, DisconnectReason reason, std::string_view detail,
                Index first_available_index = 0);

  [[nodiscard]] DisconnectReason get_reason() const { return reason_; }
  [[nodiscard]] Index get_first_available_index() const { return first_available_index_; }
  [[nodiscard]] Disconnect get_disconnect() const { return {node_id_, reason_, what()}; }

 private:
  ReplicaId node_id_;
  DisconnectReason reason_;
  Index first_available_index_;
};

struct StreamFrame {
  StreamHeader header;
  Bytes payload;

  [[nodiscard]] StreamFrameType get_type() const { return static_cast<StreamFrameType>(header.frame.type); }
  // Zeros for another frame, or from a node before version 0.3.
  [[nodiscard]] HeartbeatState get_heartbeat_state() const {
    return load_extended_struct<HeartbeatState>(get_type() == StreamFrameType::kHeartbeat ? payload : Bytes());
  }
};

struct StreamConnectionOptions {
  StreamFrameType type = StreamFrameType::kSubscribe;
  Index first_index = 1;
  Index last_index = kMaxIndex;
  std::size_t max_payload_bytes = kMaxEntryBytes;
  Nanoseconds idle_timeout_ns = 0;
  Nanoseconds first_input_timeout_ns = 0;  // Replaces a shorter idle_timeout_ns until the node has sent something.
  ConnectionOffers* offers = nullptr;      // If set, it outlives the connection.
  std::stop_token stop_token;              // After a stop request, wait_for_frame throws Error.
  bool salvages_snapshot = false;
  bool includes_code_history = false;  // For kDownloadSnapshot.
  bool is_backup = false;              // A node without a leader has slots for these beyond max_subscribers.
  bool repairs_rollback = false;
};

class StreamConnection {
 public:
  static constexpr std::size_t kStartupSizeBytes = kMebibyte;

  // Starts dialing.
  StreamConnection(Network& network, Clock& clock, const StreamSource& source, const StreamConnectionOptions& options);

  // Returns the next frame, valid until the next call, or nullopt after `timeout_ns`. Throws StreamFailure
  // for an error frame, a malformed frame, a lost connection or idle_timeout_ns without input.
  std::optional<StreamFrame> read_frame(Nanoseconds timeout_ns);
  // The same without a timeout. It skips heartbeats, and also throws for a frame that is not of `type`.
  StreamFrame wait_for_frame(StreamFrameType type);

  // After a timeout of read_frame, returns whether input has arrived since. Does not block. Throws StreamFailure.
  bool poll_input() { return finish_request() && receive_bytes(); }

  [[nodiscard]] const StreamSource& get_source() const { return source_; }
  [[nodiscard]] const StreamRequest& get_request() const { return request_; }
  // The node's latest notice. A node before version 0.3 sends none.
  [[nodiscard]] const std::optional<LeaderNotice>& get_notice() const { return notice_; }
  [[nodiscard]] const TermStarts& get_term_starts() const { return term_starts_; }
  // Returns each notice once, and otherwise null.
  const LeaderNotice* take_new_notice() {
    return std::exchange(is_notice_new_, false) && notice_ ? &*notice_ : nullptr;
  }
  // Of the latest frame of any type. Before the first one, its staleness_ns is kNoDeadline.
  [[nodiscard]] const StreamHeader& get_last_header() const { return last_header_; }
  // Returns a monotonic time such that the commit_index of `frame` covers every command that was acknowledged before
  // it. Only a leader's heartbeat has one. It precedes the dial, so a later time needs a new connection.
  [[nodiscard]] std::optional<Nanoseconds> get_confirmed_time_ns(const StreamFrame& frame) const;

  // Returns a monotonic time at which the node had all that a leader had committed, by the latest frame. It allows for
  // the time that the frame may have waited in this process and its socket.
  [[nodiscard]] Nanoseconds get_up_to_date_time_ns() const { return arrival_time_ns_ - last_header_.staleness_ns; }
  // The longest time that any input may have waited in the socket.
  [[nodiscard]] Nanoseconds get_max_input_delay_ns() const { return max_input_delay_ns_; }

  [[nodiscard]] bool has_buffered_input() const { return !input_.empty(); }
  [[nodiscard]] std::uint64_t get_received_bytes() const { return received_bytes_; }
  // The total time for which read_frame has blocked since the request.
  [[nodiscard]] Nanoseconds get_wait_duration_ns() const { return wait_duration_ns_; }
  // The time from the dial until kStartupSizeBytes had arrived. 0 before that, or if a heartbeat came first.
  [[nodiscard]] Nanoseconds get_startup_duration_ns() const { return startup_duration_ns_.value_or(0); }
  // The time from the dial until the first input, or 0 before that.
  [[nodiscard]] Nanoseconds get_first_input_delay_ns() const { return first_input_delay_ns_; }
  [[nodiscard]] bool is_connected() const { return connection_ != nullptr; }
  // Of the node. Precondition: is_connected().
  [[nodiscard]] const ConnectionInfo& get_connection_info() const { return connection_->get_info(); }

  [[noreturn]] void throw_failure(DisconnectReason reason, std::string_view detail) const {
    throw StreamFailure(source_, reason, detail);
  }

 private:
  bool finish_request();
  bool receive_bytes();
  std::optional<StreamFrame> take_frame();
  void store_notice(Bytes payload);

  Network& network_;
  Clock& clock_;
  StreamSource source_;
  StreamRequest request_;
  std::size_t sent_bytes_ = 0;
  Nanoseconds idle_timeout_ns_;
  Nanoseconds first_input_timeout_ns_;
  Nanoseconds first_input_delay_ns_ = 0;
  std::stop_token stop_token_;
  Nanoseconds dial_time_ns_;
  Nanoseconds input_time_ns_;
  Nanoseconds empty_time_ns_ = 0;    // When the socket was last known to be empty.
  Nanoseconds arrival_time_ns_ = 0;  // The bytes that were received last arrived after it.
  Nanoseconds max_input_delay_ns_ = 0;
  Nanoseconds wait_duration_ns_ = 0;
  std::uint64_t received_bytes_ = 0;
  std::optional<Nanoseconds> startup_duration_ns_;
  StreamHeader last_header_{.staleness_ns = kNoDeadline};
  std::optional<LeaderNotice> notice_;
  bool is_notice_new_ = false;
  TermStarts term_starts_;
  std::unique_ptr<Poller> poller_;
  std::unique_ptr<Dialer> dialer_;
  ConnectionPointer connection_;
  std::vector<std::byte> buffer_;
  Bytes input_;  // The part of buffer_ that was received and not yet returned.
};

}  // namespace flatlog
