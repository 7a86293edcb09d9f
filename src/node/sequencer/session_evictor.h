#pragma once

#include <algorithm>
#include <span>

#include "node/frontend/connection_table.h"
#include "session/session_table.h"

namespace flatlog {

// Finds the sessions of clients that are gone, so that a full table does not refuse their restarted successors.
// Times are Raft::get_running_time_ns. Closing a session is always safe: its client gets kSessionExpired.
class SessionEvictor {
 public:
  // A session is abandoned after `reconnect_timeout_ns` without a connection, or after half of `session_timeout_ns`
  // without a request, which is two missed keep-alives.
  SessionEvictor(const SessionTable& sessions, const ConnectionTable& connections, Nanoseconds reconnect_timeout_ns,
                 Nanoseconds session_timeout_ns)
      : table_(sessions.get_table_slots()),
        connections_(connections),
        reconnect_timeout_ns_(reconnect_timeout_ns),
        session_timeout_ns_(session_timeout_ns) {}

  // Keeps the previous connection too, because a delayed request of a connection can follow those of its successor.
  void record_connection(Session& session, std::uint64_t token) const {
    auto& [latest_token, previous_token] = session.connection_tokens;
    if (token == latest_token) return;
    if (token == previous_token ||
        connections_.get_close_time(latest_token) >= connections_.get_close_time(previous_token)) {
      previous_token = latest_token;
    }
    latest_token = token;
  }

  // No client can move to this replica before it serves.
  void record_not_serving(Nanoseconds now_ns) { not_serving_time_ns_ = now_ns; }
  [[nodiscard]] Nanoseconds get_not_serving_time() const { return not_serving_time_ns_; }

  // Returns null if no session is abandoned. Calls `adopt_session` on each one before it reads the leader's view.
  template <typename AdoptSession>
  Session* find_abandoned_session(Nanoseconds now_ns, const AdoptSession& adopt_session) {
    if (now_ns < next_scan_ns_) return nullptr;
    for (std::size_t count = 0; count < table_.size(); ++count) {
      Session& session = table_[cursor_++ % table_.size()];
      if (session.replicated.id == 0) continue;
      adopt_session(session);
      if (is_abandoned(session, now_ns)) return &session;
    }
    next_scan_ns_ = now_ns + reconnect_timeout_ns_ / kScansPerTimeout;
    return nullptr;
  }

 private:
  static constexpr int kScansPerTimeout = 16;  // Bounds the cost of refused registrations.

  bool is_abandoned(Session& session, Nanoseconds now_ns) const {
    if (session.admitted_mark == Session::kClosingMark) return false;
    if (now_ns - session.last_request_ns >= session_timeout_ns_ / 2) return true;
    for (std::uint64_t& token : session.connection_tokens) {
      const Nanoseconds close_time_ns = connections_.get_close_time(token);
      if (close_time_ns == kNoDeadline) return false;
      // The time is stored, because each later connection of the slot advances it.
      session.disconnect_time_ns = std::max(session.disconnect_time_ns, close_time_ns);
      token = 0;
    }
    return now_ns - std::max(session.disconnect_time_ns, not_serving_time_ns_) >= reconnect_timeout_ns_;
  }

  std::span<Session> table_;
  const ConnectionTable& connections_;
  Nanoseconds not_serving_time_ns_ = 0;
  Nanoseconds reconnect_timeout_ns_;
  Nanoseconds session_timeout_ns_;
  std::size_t cursor_ = 0;
  Nanoseconds next_scan_ns_ = 0;
};

}  // namespace flatlog
