#pragma once

#include <algorithm>
#include <span>

#include "base/fixed_queue.h"
#include "node/frontend/connection_table.h"
#include "session/session_table.h"

namespace flatlog {

// Finds the sessions of clients that are gone, so that a full table does not refuse their restarted successors.
// Times are Raft::get_running_time_ns. Closing a session is always safe: its client gets kSessionExpired.
class SessionEvictor {
 public:
  // A cycle of the sequencer visits this many table slots in vain, each with a cache miss. Later cycles continue.
  static constexpr std::size_t kMaxVisitsPerCycle = 256;

  // A session is abandoned after `reconnect_timeout_ns` without a connection, or after half of `session_timeout_ns`
  // without a request, which is two missed keep-alives.
  SessionEvictor(const SessionTable& sessions, const ConnectionTable& connections, Nanoseconds reconnect_timeout_ns,
                 Nanoseconds session_timeout_ns, Arena& arena)
      : sessions_(sessions),
        candidates_(arena, kMaxCandidateCount),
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

  // Returns null if no abandoned session is found in this cycle; is_scanning tells whether to ask again. Calls
  // `adopt_session` on each session before it reads the leader's view.
  template <typename AdoptSession>
  Session* find_abandoned_session(Nanoseconds now_ns, const AdoptSession& adopt_session) {
    while (!candidates_.empty()) {
      Session& session = sessions_.get_table_slots()[candidates_.pop()];
      if (check_slot(session, now_ns, adopt_session)) return &session;
    }
    if (unvisited_count_ == 0 && now_ns >= next_scan_ns_) {
      unvisited_count_ = sessions_.get_table_slots().size();
      has_found_session_ = false;
    }
    return scan_slots(now_ns, adopt_session);
  }

  [[nodiscard]] bool is_scanning() const { return unvisited_count_ != 0; }

  // Uses the rest of this cycle's visits to collect abandoned sessions for later registrations.
  template <typename AdoptSession>
  void continue_scan(Nanoseconds now_ns, const AdoptSession& adopt_session) {
    while (candidates_.size() < kMaxCandidateCount) {
      if (scan_slots(now_ns, adopt_session) == nullptr) return;
      candidates_.push(cursor_ - 1);
    }
    unvisited_count_ = 0;
  }

  void begin_cycle() { cycle_visit_count_ = 0; }

 private:
  static constexpr int kScansPerTimeout = 16;  // Bounds the cost of refused registrations.
  // The smallest windows that make room for the largest one.
  static constexpr std::size_t kMaxCandidateCount = kMaxWindowSize / SessionTable::kPageSlotCount;

  // Returns the scan's next abandoned session, or null at its end or at the limit of the cycle.
  template <typename AdoptSession>
  Session* scan_slots(Nanoseconds now_ns, const AdoptSession& adopt_session) {
    const std::span<Session> table = sessions_.get_table_slots();
    for (; unvisited_count_ != 0 && cycle_visit_count_ < kMaxVisitsPerCycle; ++cycle_visit_count_) {
      if (cursor_ >= table.size()) cursor_ = 0;
      Session& session = table[cursor_++];
      --unvisited_count_;
      if (check_slot(session, now_ns, adopt_session)) {
        has_found_session_ = true;
        return &session;
      }
      if (unvisited_count_ == 0 && !has_found_session_)
        next_scan_ns_ = now_ns + reconnect_timeout_ns_ / kScansPerTimeout;
    }
    return nullptr;
  }

  // Returns whether the slot has an abandoned session.
  template <typename AdoptSession>
  bool check_slot(Session& session, Nanoseconds now_ns, const AdoptSession& adopt_session) const {
    if (session.replicated.id == 0) return false;
    adopt_session(session);
    return is_abandoned(session, now_ns);
  }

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

  const SessionTable& sessions_;
  FixedQueue<std::size_t> candidates_;  // Slots whose sessions were abandoned when the scan visited them.
  const ConnectionTable& connections_;
  Nanoseconds not_serving_time_ns_ = 0;
  Nanoseconds reconnect_timeout_ns_;
  Nanoseconds session_timeout_ns_;
  std::size_t cursor_ = 0;
  std::size_t unvisited_count_ = 0;  // Of the current scan.
  std::size_t cycle_visit_count_ = 0;
  bool has_found_session_ = false;  // In the current scan.
  Nanoseconds next_scan_ns_ = 0;
};

}  // namespace flatlog
