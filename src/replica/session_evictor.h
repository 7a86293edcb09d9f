#pragma once

#include <span>

#include "base/arena.h"
#include "session/session_table.h"

namespace flatlog {

// Finds the sessions of clients that are gone, so that a full table does not refuse their restarted successors.
// Times are Raft::get_running_time_ns. Closing a session is always safe: its client gets kSessionExpired.
class SessionEvictor {
 public:
  // A session is abandoned after `reconnect_timeout_ns` without a connection, or after half of `session_timeout_ns`
  // without a request, which is two missed keep-alives.
  SessionEvictor(const SessionTable& sessions, Nanoseconds reconnect_timeout_ns, Nanoseconds session_timeout_ns,
                 Arena& arena)
      : table_(sessions.get_table_slots()),
        disconnect_times_ns_(arena.allocate_array<Nanoseconds>(table_.size())),
        reconnect_timeout_ns_(reconnect_timeout_ns),
        session_timeout_ns_(session_timeout_ns) {}

  // The session counts as disconnected until its next request.
  void record_disconnect(const Session& session) { disconnect_times_ns_[get_index(session)] = session.last_request_ns; }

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

  [[nodiscard]] std::size_t get_index(const Session& session) const { return &session - table_.data(); }

  [[nodiscard]] bool is_abandoned(const Session& session, Nanoseconds now_ns) const {
    const bool is_disconnected = disconnect_times_ns_[get_index(session)] == session.last_request_ns;
    return session.admitted_mark != Session::kClosingMark &&
           now_ns - session.last_request_ns >= (is_disconnected ? reconnect_timeout_ns_ : session_timeout_ns_ / 2);
  }

  std::span<Session> table_;
  std::span<Nanoseconds> disconnect_times_ns_;  // By table slot: its last_request_ns when its connection closed.
  Nanoseconds reconnect_timeout_ns_;
  Nanoseconds session_timeout_ns_;
  std::size_t cursor_ = 0;
  Nanoseconds next_scan_ns_ = 0;
};

}  // namespace flatlog
