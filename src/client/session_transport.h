#pragma once

#include <optional>
#include <vector>

#include "client/loop_context.h"
#include "io/frame_connection.h"

namespace flatlog {

// The connections of one session: an active one, which carries the requests, and standby ones.
class SessionTransport {
 public:
  SessionTransport(LoopContext& context, std::uint32_t session_index, std::size_t window_size);

  [[nodiscard]] bool is_connected_to_leader() const { return active_ && active_ == context_.tracker.get_leader(); }
  [[nodiscard]] bool is_active_slot(std::size_t slot_index) const {
    return active_ && active_->slot_index == slot_index;
  }
  [[nodiscard]] bool has_all_standby_connections() const;
  // Whether the leader has answered kSessionsFull, and has no connection with the session since it closed that one.
  [[nodiscard]] bool is_refused_by_leader() const {
    return !active_ && refusing_leader_ && refusing_leader_ == context_.tracker.get_leader();
  }
  [[nodiscard]] bool is_awaiting_replies() const { return unanswered_count_ > 0; }
  // When the active connection counts as dead, or kNoDeadline if it owes no reply.
  [[nodiscard]] Nanoseconds get_silence_deadline() const;

  // Makes the connection to `leader` the active one, or returns false if there is none yet.
  // Precondition: !is_awaiting_replies().
  bool activate_connection(const LeaderTracker::Leader& leader);
  // Closes the active connection, if any, and asks for a replacement.
  void drop_connection();
  void close_all_connections();
  void drop_former_members();
  // Replaces a standby connection if it has closed.
  void check_standby_connection(std::size_t slot_index);

  // The remaining methods need an active connection.
  [[nodiscard]] std::size_t get_active_slot_index() const {
    return active_.value_or(LeaderTracker::Leader{}).slot_index;
  }
  FrameConnection& get_connection() { return connection_; }
  // The connection has failed. If it never answered, the next dial to its replica waits.
  void throttle_redial();
  // Returns the space for a request's payload, or nullopt if the output buffer is too full.
  std::optional<MutableBytes> append_request(const RequestHeader& header);
  // Returns kMalformed also for a reply that no request is waiting for.
  FrameResult take_reply();

 private:
  void replace_link(std::size_t slot_index);
  void defer_link(std::size_t slot_index);

  LoopContext& context_;
  std::optional<LeaderTracker::Leader> active_;
  std::optional<LeaderTracker::Leader> refusing_leader_;  // Set if the last reply was kSessionsFull.
  FrameConnection connection_;
  bool has_answered_ = false;
  std::size_t unanswered_count_ = 0;
  Nanoseconds progress_time_ns_ = 0;  // Of the last reply, or of the first request after all were answered.
  std::vector<SessionLink> links_;    // Indexed by slot.
};

}  // namespace flatlog
