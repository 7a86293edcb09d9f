// How log time passes from leader to leader, and what the wall clocks may do to it.
#include <cstdlib>
#include <limits>

#include "base/logging.h"
#include "raft/raft.h"

namespace flatlog {
namespace {

// An idle leader appends an entry this often, so that the last timestamp tells when an outage began.
constexpr Nanoseconds kMaxIdleIntervalNs = 60 * kSecond;
// The leader's own wall clock, whose reading has no network delay, counts if it is this close to the majority's.
constexpr Nanoseconds kOwnClockToleranceNs = 250 * kMillisecond;

}  // namespace

void Raft::start_log_clock() {
  ClockAnchor anchor = log_clock_.get_anchor();
  for (const Peer* peer : peers_.get_voters()) anchor = select_later_anchor(anchor, peer->vote.clock_anchor);
  log_clock_.set_anchor(anchor);
  const Nanoseconds wall_offset_ns = peers_.get_quorum_value([](const Peer& peer) {
    return peer.vote.is_granted ? peer.vote.wall_offset_ns : std::numeric_limits<Nanoseconds>::min();
  });
  log_clock_.start_term(state_.term, log_.get_last_timestamp_ns(), monotonic_ns_ + wall_offset_ns, monotonic_ns_);
  host_.save_clock_anchor(log_clock_.get_anchor());
  if (anchor.source == ClockSource::kNone && log_.get_last_index() != 0) {
    log_message(LogLevel::kInfo,
                "no voter of replica {} has kept log time since its host booted; by the wall clocks, and with a limit "
                "of {} s, it advances by {} ms",
                options_.id, kMaxOutageStepNs / kSecond,
                (get_log_time_ns() - log_.get_last_timestamp_ns()) / kMillisecond);
  }
}

std::optional<Nanoseconds> Raft::find_clock_error_ns() const {
  if (!is_leader()) return std::nullopt;
  constexpr Nanoseconds kUnknown = std::numeric_limits<Nanoseconds>::min();
  const Nanoseconds own_offset_ns = clamp_time_ns(host_.get_wall_ns()) - monotonic_ns_;
  const Nanoseconds log_offset_ns = log_clock_.get_anchor().offset_ns;
  // Returns the largest error, multiplied by `sign`, that a majority of wall clocks support.
  const auto find_majority_error_ns = [&](Nanoseconds sign) {
    return peers_.get_quorum_value([&](const Peer& peer) {
      if (peer.id == options_.id) return sign * (own_offset_ns - log_offset_ns);
      const bool is_known = has_current_report(peer) && peer.progress.report.wall_time_ns != 0;
      return is_known ? sign * (peer.progress.wall_offset_ns - log_offset_ns) : kUnknown;
    });
  };
  const Nanoseconds behind_ns = find_majority_error_ns(1);
  if (behind_ns == kUnknown) return std::nullopt;
  const Nanoseconds error_ns = behind_ns > 0 ? behind_ns : -std::max<Nanoseconds>(find_majority_error_ns(-1), 0);
  const Nanoseconds own_error_ns = own_offset_ns - log_offset_ns;
  return std::abs(own_error_ns - error_ns) < kOwnClockToleranceNs ? own_error_ns : error_ns;
}

void Raft::run_log_clock() {
  log_clock_.slew_time(find_clock_error_ns(), monotonic_ns_);
  host_.save_clock_anchor(log_clock_.get_anchor());
  send_clock_notices();
  if (get_log_time_ns() - log_.get_last_timestamp_ns() >= kMaxIdleIntervalNs && can_serve() && !disk_.is_log_full &&
      has_room_for(0)) {
    append_entry(EntryType::kNoOp);
  }
}

// A member gets a notice at every call until it reports one of this term, and then one per election timeout.
void Raft::send_clock_notices() {
  const ClockNotice notice{make_header(PeerMessageType::kClockNotice, sizeof(ClockNotice)),
                           log_clock_.export_anchor(monotonic_ns_)};
  for (Peer* peer : peers_.get_others()) {
    Peer::Progress& progress = peer->progress;
    const bool is_due = progress.report.clock_term != state_.term || now_ns_ >= progress.next_clock_notice_ns;
    if (peer->header.feature_level == 0 || !is_due) continue;
    host_.send_frame(*peer, view_bytes(notice));
    progress.next_clock_notice_ns = now_ns_ + options_.election_timeout_ns;
  }
}

void Raft::adopt_clock_anchor(const ClockAnchor& anchor) {
  const ClockAnchor& known = log_clock_.get_anchor();
  if (anchor.term == known.term && anchor.origin_time_ns <= known.origin_time_ns) return;
  if (anchor.term != known.term) session_.next_report_ns = 0;
  log_clock_.set_anchor(anchor);
  host_.save_clock_anchor(anchor);
}

Reason Raft::adopt_wall_clocks(bool is_cancellation) {
  const std::optional<Nanoseconds> error_ns = is_cancellation ? 0 : find_clock_error_ns();
  if (!error_ns) return Reason::kReplicaNotCaughtUp;
  log_message(LogLevel::kWarning, "replica {} corrects log time by {} ms on an operator's command", options_.id,
              *error_ns / kMillisecond);
  log_clock_.remove_error(*error_ns);
  for (Peer* peer : peers_.get_others()) peer->progress.next_clock_notice_ns = 0;
  host_.save_clock_anchor(log_clock_.get_anchor());
  send_clock_notices();
  return Reason::kNone;
}

}  // namespace flatlog
