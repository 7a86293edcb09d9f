#pragma once

#include <vector>

#include "client/loop_context.h"

namespace flatlog {

class ClientSession;

// One session's datagram channel to the leader: the ping that validates the path, request numbers, retransmission
// and congestion control. Each attempt has a number of its own, which the leader admits at most once however often it
// is transmitted. So an attempt has one true reply, as on a connection.
class DatagramChannel : public TimerNode {
 public:
  // `commands` and `queries` are the session's.
  DatagramChannel(LoopContext& context, ClientSession& session, const RequestWindow& commands,
                  const RequestWindow& queries, std::size_t window_size);
  ~DatagramChannel();
  DatagramChannel(const DatagramChannel&) = delete;
  DatagramChannel& operator=(const DatagramChannel&) = delete;

  [[nodiscard]] ClientSession& get_session() const { return session_; }
  [[nodiscard]] bool is_open() const { return channel_id_ != 0; }
  [[nodiscard]] bool is_awaiting_replies() const { return first_number_ != next_number_; }
  // Its keys have protected enough packets. It finishes its attempts, and should then be replaced.
  [[nodiscard]] bool is_exhausted() const {
    return std::max<std::uint64_t>(next_number_, packet_number_) >= context_.channel_number_limit;
  }
  // Whether it takes new attempts, once they fit in its window.
  [[nodiscard]] bool is_ready() const { return is_validated_ && !is_exhausted(); }
  static std::size_t get_frame_size(const Request& request) {
    return sizeof(RequestHeader) + request.payload_size_bytes;
  }
  [[nodiscard]] static bool fits_in_packet(const Request& request) {
    return get_frame_size(request) <= kMaxPacketBodyBytes;
  }

  // Pings until the leader answers. Precondition: !is_open().
  void open_channel(std::uint64_t channel_id, const Connection& connection);
  // The same, for a channel that `standby` has opened on `connection`.
  void adopt_channel(const StandbyChannel& standby, const Connection& connection);
  // Forgets the unanswered attempts.
  void close_channel();

  [[nodiscard]] bool has_room_for(std::size_t attempt_count, std::size_t size_bytes) const {
    return in_flight_bytes_ + size_bytes <= congestion_window_bytes_ &&
           next_number_ - first_number_ + attempt_count <= attempts_.size();
  }
  // Whether the oldest unanswered attempt has timed out.
  [[nodiscard]] bool is_reply_overdue() const { return is_awaiting_replies() && timeout_count_ > 0; }
  [[nodiscard]] bool fits_in_open_packet(const Request& request) const {
    return body_size_bytes_ > 0 && body_size_bytes_ + get_frame_size(request) <= kMaxPacketBodyBytes;
  }
  // Until then, requests that do not fill a packet wait for further ones. It is in the past unless packets queue up.
  [[nodiscard]] Nanoseconds get_batch_end_ns() const;
  // Call flush_attempts before anything else uses the endpoint.
  void append_attempt(const Request& request);
  void flush_attempts();

  // Returns the frames of an authentic packet of this channel.
  Bytes receive_packet(const Datagram& datagram);
  // Returns false unless `reply` is the first answer to an attempt.
  bool accept_reply(const ReplyHeader& reply, DatagramEndpoint::Socket socket, Nanoseconds arrival_time_ns);

  // Retransmits. Returns false instead if the leader has been silent for so long that the channel counts as broken.
  bool handle_timer();

 private:
  struct Attempt {
    Sequence sequence = 0;
    Nanoseconds send_time_ns = 0;
    std::uint16_t size_bytes = 0;  // 0 once it is answered or given up.
    bool is_query = false;
    bool is_in_large_bundle = false;  // Set only for the last attempt of a packet.
  };

  [[nodiscard]] Attempt& get_attempt(std::uint32_t number) {
    return attempts_[(number - first_slot_number_) & (attempts_.size() - 1)];
  }
  // Returns null if the request has timed out.
  [[nodiscard]] Request* find_request(const Attempt& attempt) const;

  [[nodiscard]] Nanoseconds get_base_timeout_ns() const;

  void append_frame(DatagramEndpoint::Socket socket, const Request& request, std::uint32_t number);
  PacketHeader make_packet_header();
  void queue_packet(DatagramEndpoint::Socket socket);
  void record_path_delay(Nanoseconds delay_ns);
  void finish_attempt(Attempt& attempt);
  void restart_timer();
  void send_ping();
  void retransmit_attempts();

  LoopContext& context_;
  ClientSession& session_;
  const RequestWindow& commands_;
  const RequestWindow& queries_;

  std::uint64_t channel_id_ = 0;
  IpEndpoint remote_;
  std::size_t max_bundle_bytes_ = 0;
  PacketKeys keys_;
  bool is_validated_ = false;
  bool accepts_bundles_ = false;
  bool is_awaiting_new_leader_ = false;  // From adopt_channel until the first reply.
  std::uint64_t packet_number_ = 0;
  std::size_t body_size_bytes_ = 0;  // Of the packet that is being filled.

  std::vector<Attempt> attempts_;  // By request number, from first_number_, which is unanswered, to next_number_.
  std::uint32_t first_number_ = 1;
  std::uint32_t next_number_ = 1;
  std::uint32_t first_slot_number_ = 1;  // As in RequestWindow.
  std::size_t in_flight_bytes_ = 0;
  std::size_t congestion_window_bytes_ = 0;
  Nanoseconds send_time_ns_ = 0;  // Of the latest attempt.
  Nanoseconds min_path_delay_ns_ = kNoDeadline;
  Nanoseconds queue_delay_ns_ = 0;    // What recent replies took above that.
  Nanoseconds sample_time_ns_ = 0;    // Of the latest of those replies.
  Nanoseconds progress_time_ns_ = 0;  // When first_number_ last changed, or was sent.
  Nanoseconds timeout_ns_ = 0;
  int timeout_count_ = 0;  // Since then.
  // Since the last reply. Unlike timeout_count_, it continues when the request of the oldest attempt times out.
  int silent_timeout_count_ = 0;
  // The attempts that were unanswered at the last timeout may wait at the leader for a lost one. Their response times
  // would feed the timeout back into itself, so only that of the oldest is sampled.
  std::uint32_t first_sampled_number_ = 1;
  std::uint32_t timed_out_number_ = 0;
  bool has_loss_ = false;  // A retransmission was answered, and attempts from before it are still unanswered.
};

}  // namespace flatlog
