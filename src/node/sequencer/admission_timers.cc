// The entries that a leader appends without a request.
#include "node/control/observer_monitor.h"
#include "node/sequencer/admission.h"
#include "node/snapshot/snapshot_schedule.h"
#include "protocol/lag_record.h"

namespace flatlog {

void Admission::run_timers() {
  has_deleted_file_ = replica_.tasks.files.has_deleted_file;
  connections_.set_time(raft_.get_running_time_ns() + replica_.config.heartbeat_interval_ns);  // Of the next call.
  if (!is_serving()) evictor_.record_not_serving(raft_.get_running_time_ns());
  overload_.set_round_trip(raft_.get_quorum_round_trip_ns());
  if (raft_.is_leader() && overload_.is_overloaded()) raft_.record_overload();
  update_borrowed_log_bytes();
  if (is_log_full(0)) return;
  update_settings();
  if (!is_serving()) return;
  check_session_skip();                         // So that a registration finds a recent poll.
  if (check_space(0) != Reason::kNone) return;  // The followers' reserve is for elections too.
  update_wall_clock_lag();
  schedule_expiry_visits();
  expire_sessions();
  advance_log_time();
}

// A leader whose log is full transfers leadership at its next timer, and clients then retry at the successor. Until
// then, commands may use a part of the reserve instead of being refused.
void Admission::update_borrowed_log_bytes() {
  constexpr int kTransferTimerCount = 3;
  constexpr std::size_t kBorrowedReserveDivisor = 8;
  full_log_timer_count_ = is_log_full(0) ? std::min(full_log_timer_count_ + 1, kTransferTimerCount) : 0;
  const std::size_t reserve_bytes = get_log_reserve_bytes(storage_statistics_.capacity_bytes);
  borrowed_log_bytes_ = full_log_timer_count_ < kTransferTimerCount ? reserve_bytes / kBorrowedReserveDivisor : 0;
}

bool Admission::check_session_skip() {
  const SessionCounter& counter = state_.get_session_counter();
  if (skip_term_ == raft_.get_vote_state().term || !counter.is_ahead_of(state_.get_timestamp_ns())) return false;
  if (counter.has_skipped()) return true;
  return raft_.has_cluster_feature_level(kSessionSkipFeatureLevel) &&
         ObserverMonitor::request_limits(replica_, now_ns_).value_or(NodeLimits()).feature_level >=
             kSessionSkipFeatureLevel;
}

bool Admission::has_heard_member_below(std::uint8_t feature_level) const {
  return std::ranges::any_of(raft_.get_peers().get_others(), [&](const Peer* peer) {
    return peer->header.incarnation_id != 0 && peer->header.feature_level < feature_level;
  });
}

Index Admission::append_registration(SessionRegistration registration) {
  EntryHeader fields{.type = EntryType::kRegisterSession};
  if (state_.needs_restore_skip() && skip_term_ != raft_.get_vote_state().term &&
      !has_heard_member_below(kSessionSkipFeatureLevel)) {
    fields.sequence = compute_restore_skip_count(log_.get_last_id().checksum);
  }
  if (fields.sequence != 0 || check_session_skip()) {
    skip_term_ = raft_.get_vote_state().term;
    registration.window_size |= kSessionSkipFlag;
    // The checksum covers the timestamps of this term's entries, so it differs between histories.
    registration.uses_counter = static_cast<std::uint32_t>(1 + (log_.get_last_id().checksum % kMaxSessionSkipCount));
  }
  fields.payload_checksum = compute_payload_checksum(view_bytes(registration));
  return raft_.append_entry(fields, view_bytes(registration));
}

void Admission::update_settings() {
  const Term term = raft_.get_vote_state().term;
  if (!has_applied_term_start() || !raft_.has_room_for(sizeof(ClusterSettings)) ||
      (settings_id_.term == term && settings_id_.index > state_.get_applied_id().index)) {
    return;
  }
  const ClusterSettings& current = state_.get_settings();
  ClusterSettings settings = raft_.find_new_settings(current).value_or(current);
  if (settings != current && current.state_machine_id != 0) {
    const std::optional<NodeLimits> limits = ObserverMonitor::request_limits(replica_, now_ns_);
    settings = limits ? limit_settings(settings, current, *limits) : current;
  }
  if (settings == current) return;
  const bool changes_version = settings.state_machine_id != current.state_machine_id;
  const EntryHeader header{.sequence = changes_version ? replica_.published.version_secret : 0,
                           .payload_checksum = compute_payload_checksum(view_bytes(settings)),
                           .type = EntryType::kSettings};
  settings_id_ = {raft_.append_entry(header, view_bytes(settings)), term};
}

void Admission::update_wall_clock_lag() {
  constexpr Nanoseconds kMinChangeNs = kWallClockLagStepS * kSecond;
  const Term term = raft_.get_vote_state().term;
  if (!is_serving() || (lag_record_id_.term == term && lag_record_id_.index > state_.get_applied_id().index)) return;
  const std::optional<Nanoseconds> logged_ns = state_.get_state_machine().get_wall_clock_lag();
  if (!logged_ns) return;
  const Nanoseconds lag_ns = raft_.find_wall_clock_lag_ns(*logged_ns);
  if (std::abs(lag_ns - *logged_ns) < kMinChangeNs || check_space(0) != Reason::kNone) return;
  lag_record_id_ = {raft_.append_entry(encode_lag_record(lag_ns < kMinChangeNs ? 0 : lag_ns), {}), term};
}

// Visits the whole table about eight times per timeout.
void Admission::schedule_expiry_visits() {
  const Config& config = replica_.config;
  const std::size_t slot_count = state_.get_sessions().get_table_slots().size();
  due_expiry_visit_count_ =
      std::min(slot_count, 1 + slot_count * 8 * config.heartbeat_interval_ns / config.session_timeout_ns);
}

std::size_t Admission::continue_session_scans() {
  if (due_expiry_visit_count_ == 0 && !evictor_.is_scanning()) return 0;
  if (!is_serving() || check_space(0) != Reason::kNone) return 0;
  expire_sessions();
  evictor_.continue_scan(raft_.get_running_time_ns(), [this](Session& session) { adopt_idle_session(session); });
  return 1;
}

void Admission::expire_sessions() {
  const Config& config = replica_.config;
  const std::span<Session> table = state_.get_sessions().get_table_slots();
  const std::size_t visit_count = std::min(due_expiry_visit_count_, SessionEvictor::kMaxVisitsPerCycle);
  for (std::size_t count = 0; count < visit_count && raft_.has_room_for(0); ++count) {
    --due_expiry_visit_count_;
    Session& session = table[expiry_cursor_];
    expiry_cursor_ = (expiry_cursor_ + 1) % table.size();
    if (session.replicated.id == 0) continue;
    adopt_idle_session(session);
    // A leader that does not serve, as in a dispute, refuses keep-alives.
    const Nanoseconds idle_start_ns = std::max(session.last_request_ns, evictor_.get_not_serving_time());
    if (session.admitted_mark != Session::kClosingMark &&
        raft_.get_running_time_ns() - idle_start_ns > config.session_timeout_ns) {
      close_session(session);
    }
  }
}

// Commands advance log time too, so no-ops are appended only after a heartbeat interval without any.
void Admission::advance_log_time() {
  const bool is_idle = timer_last_index_ == log_.get_last_index() && timer_last_index_ == state_.get_applied_id().index;
  const Nanoseconds deadline_ns = state_.get_state_machine().get_next_deadline();
  if (is_idle && deadline_ns <= raft_.get_log_time_ns() && raft_.has_room_for(0)) raft_.append_entry(EntryType::kNoOp);
  timer_last_index_ = log_.get_last_index();
}

void Admission::append_awaited_entry() {
  if (const Reason reason = check_space(0); reason != Reason::kNone) return replies_.refuse_first_query(reason);
  if (log_.get_last_timestamp_ns() < replies_.get_awaited_time_ns()) raft_.append_entry(EntryType::kNoOp);
}

// Work is overdue if the last applied entry left some of it. Returns the number of no-ops appended.
std::size_t Admission::drain_overdue_timers() {
  if (state_.is_offloaded()) return 0;
  if (!is_serving() || state_.get_state_machine().get_next_deadline() > state_.get_timestamp_ns()) {
    timer_pacer_.stop_pacing();
    return 0;
  }
  if (overload_.is_overloaded()) timer_pacer_.minimize_window();
  const std::size_t count = timer_pacer_.take_no_op_count(
      now_ns_,
      {log_.get_last_index(), state_.get_applied_id().index, raft_.get_log_time_ns() - state_.get_timestamp_ns()});
  // No-ops leave most of the limit on uncommitted entries to commands, which would otherwise get kLogFull.
  const auto has_room = [this] {
    return check_space(0) == Reason::kNone &&
           !is_uncommitted_tail_too_long(log_.get_last_index() - log_.get_commit_index());
  };
  std::size_t appended_count = 0;
  for (; appended_count < count && has_room(); ++appended_count) raft_.append_entry(EntryType::kNoOp);
  return appended_count;
}

}  // namespace flatlog
