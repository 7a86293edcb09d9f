#pragma once

#include <optional>
#include <vector>

#include "client/loop_context.h"
#include "io/frame_connection.h"

namespace flatlog {

// The connections of one session: an active one, which carries the requests, and standby ones. The active one may
// be borrowed from WatchLoans.
class SessionTransport {
 public:
  SessionTransport(LoopContext& context, std::uint32_t session_index, std::size_t window_size);

  [[nodiscard]] bool is_connected_to_leader() const { return active_ && active_ == context_.tracker.get_leader(); }
  [[nodiscard]] bool is_active_slot(std::size_t slot_index) const {
    return active_ && !is_borrowing() && active_->slot_index == slot_index;
  }
  [[nodiscard]] bool is_borrowing() const { return borrower_id_ != 0; }
  [[nodiscard]] bool can_end_loan() const {
    return is_borrowing() && links_[get_active_slot_index()].connection != nullptr;
  }
  [[nodiscard]] bool has_all_standby_connections() const;
  // Whether the leader's last reply was kSessionsFull, and the session has not activated another connection since.
  [[nodiscard]] bool is_refused_by_leader() const {
    return refusing_leader_ && refusing_leader_ == context_.tracker.get_leader();
  }
  [[nodiscard]] bool is_awaiting_replies() const { return unanswered_count_ > 0; }
  // When the active connection counts as dead, or kNoDeadline if it owes no reply.
  [[nodiscard]] Nanoseconds get_silence_deadline() const;

  // Makes the connection to `leader` the active one, and returns its channel; or nullopt if there is none yet.
  // Precondition: !is_awaiting_replies().
  std::optional<StandbyChannel> activate_connection(const LeaderTracker::Leader& leader);
  // Call if that fails. Returns false unless the session's dial is likely to wait for many others: the term has changed
  // since its last active connection, or the dials of such a change or of other loops are still queued.
  bool borrow_connection(const LeaderTracker::Leader& leader, SessionId session_id, ClientSession& session);
  // Closes the active connection, if any, and asks for a replacement.
  void drop_connection();
  void close_all_connections();
  void drop_former_members();
  // Reads a standby connection, and replaces it if it has closed.
  void check_standby_connection(std::size_t slot_index);
  void request_standby_channels(std::uint32_t client_token);
  void receive_standby_packet(const Datagram& datagram);

  // The remaining methods need an active connection.
  [[nodiscard]] std::size_t get_active_slot_index() const {
    return active_.value_or(LeaderTracker::Leader{}).slot_index;
  }
  FrameConnection& get_connection() {
    return is_borrowing() ? context_.tracker.get_watch_connection(get_active_slot_index()) : connection_;
  }
  // The connection has failed. If it never answered, the next dial to its replica waits.
  void throttle_redial();
  // Returns the space for a request's payload, or nullopt if the output buffer is too full.
  std::optional<MutableBytes> append_request(const RequestHeader& header);
  // The connection is readable. A part of a reply, or of a TLS record, postpones the silence deadline too.
  void record_input() { progress_time_ns_ = context_.now_ns; }
  // Returns false if no request is waiting for a reply.
  bool record_reply(const ReplyHeader& header);

 private:
  void replace_link(std::size_t slot_index);
  void defer_link(std::size_t slot_index);

  LoopContext& context_;
  std::optional<LeaderTracker::Leader> active_;
  std::optional<LeaderTracker::Leader> refusing_leader_;  // Set if the last reply was kSessionsFull.
  FrameConnection connection_;
  SessionId borrower_id_ = 0;  // The session's id at the start of the loan, or 0 without one.
  Term active_term_ = 0;       // When a connection last became active.
  bool has_answered_ = false;
  std::size_t unanswered_count_ = 0;
  Nanoseconds progress_time_ns_ = 0;  // Of the last input, or of the first request after all were answered.
  std::vector<SessionLink> links_;    // Indexed by slot.
};

}  // namespace flatlog
