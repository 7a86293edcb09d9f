// The consumer's side of one request to one node.
#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "io/clock.h"
#include "io/network.h"
#include "protocol/stream_messages.h"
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
};

struct StreamConnectionOptions {
  StreamFrameType type = StreamFrameType::kSubscribe;
  Index first_index = 1;
  Index last_index = kMaxIndex;
  std::size_t max_payload_bytes = kMaxEntryBytes;
  Nanoseconds silence_timeout_ns = 0;
};

class StreamConnection {
 public:
  // Starts dialing.
  StreamConnection(Network& network, Clock& clock, const StreamSource& source, const StreamConnectionOptions& options);

  // Returns the next frame, valid until the next call, or nullopt after `timeout_ns`. Throws StreamFailure
  // for an error frame, a malformed frame, a lost connection or silence_timeout_ns without input.
  std::optional<StreamFrame> read_frame(Nanoseconds timeout_ns);
  // The same without a timeout. It skips heartbeats, and also throws for a frame that is not of `type`.
  StreamFrame wait_for_frame(StreamFrameType type);

  [[nodiscard]] const StreamSource& get_source() const { return source_; }

  [[noreturn]] void throw_failure(DisconnectReason reason, std::string_view detail) const {
    throw StreamFailure(source_, reason, detail);
  }

 private:
  bool finish_request();
  bool receive_bytes();
  std::optional<StreamFrame> take_frame();

  Clock& clock_;
  StreamSource source_;
  StreamRequest request_;
  std::size_t sent_bytes_ = 0;
  Nanoseconds silence_timeout_ns_;
  Nanoseconds input_time_ns_;
  std::unique_ptr<Poller> poller_;
  std::unique_ptr<Dialer> dialer_;
  ConnectionPointer connection_;
  std::vector<std::byte> buffer_;
  Bytes input_;  // The part of buffer_ that was received and not yet returned.
};

}  // namespace flatlog
