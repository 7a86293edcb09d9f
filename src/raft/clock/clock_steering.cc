#include "raft/clock/clock_steering.h"

#include <cstdlib>
#include <limits>

#include "base/logging.h"
#include "protocol/status_details.h"
#include "raft/clock/term_start.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kUnknown = std::numeric_limits<Nanoseconds>::min();
// The leader's own wall clock, whose reading has no network delay, counts if it is this close to the majority's.
constexpr Nanoseconds kOwnClockToleranceNs = 250 * kMillisecond;
// A slowdown costs an election, so a smaller lead, which may be the delay of a report, is left to the slew.
constexpr Nanoseconds kMinSlowdownNs = 250 * kMillisecond;

}  // namespace

ClockSteering::ClockSteering(RaftContext& context, const MemberReports& reports, const Candidate& candidate)
    : context_(context), reports_(reports), anchor_(make_first_anchor(context, candidate.get_ballot())) {
  anchor_.slowdown_ns = std::max(anchor_.slowdown_ns, candidate.get_slowdown_ns());
  context.log_clock.record_anchor(anchor_);
  update_time();
}

ClockAnchor ClockSteering::get_present_anchor() const {
  ClockAnchor anchor = advance_anchor(anchor_, context_.monotonic_ns);
  const Nanoseconds max_slew_ns = (anchor.origin_time_ns - anchor_.origin_time_ns) / kSlewDivisor;
  const Nanoseconds slew_ns = std::clamp(slew_ns_, -max_slew_ns, max_slew_ns);
  anchor.origin_time_ns += slew_ns;
  anchor.offset_ns += slew_ns;
  return anchor;
}

void ClockSteering::update_time() { context_.leader_time_ns = get_present_anchor().origin_time_ns; }

Nanoseconds ClockSteering::get_own_error_ns() const {
  return clamp_time_ns(context_.host.get_wall_ns()) - context_.host.get_monotonic_ns() - get_present_anchor().offset_ns;
}

std::optional<Nanoseconds> ClockSteering::find_majority_error_ns(Nanoseconds sign) const {
  const Nanoseconds log_offset_ns = get_present_anchor().offset_ns;
  const Nanoseconds error_ns = context_.peers.get_quorum_value([&](const Peer& peer) {
    if (context_.is_local(peer)) return sign * get_own_error_ns();
    const MemberReports::Report& report = reports_.get_report(peer);
    const bool is_known = reports_.has_current_report(peer) && report.member.wall_time_ns != 0;
    return is_known ? sign * (report.wall_offset_ns - log_offset_ns) : kUnknown;
  });
  return error_ns == kUnknown ? std::nullopt : std::optional(error_ns);
}

std::optional<Nanoseconds> ClockSteering::find_error_ns(bool continues_slowdown) const {
  const std::optional<Nanoseconds> behind_ns = find_majority_error_ns(1);
  if (!behind_ns) return std::nullopt;
  const Nanoseconds error_ns = *behind_ns > 0 || continues_slowdown
                                   ? *behind_ns
                                   : -std::max<Nanoseconds>(find_majority_error_ns(-1).value_or(0), 0);
  const Nanoseconds own_error_ns = get_own_error_ns();
  return std::abs(own_error_ns - error_ns) < kOwnClockToleranceNs ? own_error_ns : error_ns;
}

Nanoseconds ClockSteering::find_lag_ns(Nanoseconds logged_lag_ns) const {
  const Nanoseconds min_lag_ns = find_majority_error_ns(1).value_or(logged_lag_ns);
  if (min_lag_ns >= logged_lag_ns) return min_lag_ns;
  return std::clamp<Nanoseconds>(-find_majority_error_ns(-1).value_or(-logged_lag_ns), 0, logged_lag_ns);
}

void ClockSteering::run_timer() {
  anchor_ = get_present_anchor();
  const std::optional<Nanoseconds> error_ns = find_error_ns(/*continues_slowdown=*/anchor_.slowdown_ns != 0);
  if (error_ns) anchor_.slowdown_ns = std::clamp<Nanoseconds>(-*error_ns, 0, anchor_.slowdown_ns);
  slew_ns_ = anchor_.slowdown_ns == 0 ? error_ns.value_or(0) : 0;
  context_.log_clock.record_anchor(anchor_);
  send_notices();
}

// A member gets a notice at every call until it reports one of this term, and then one per election timeout.
void ClockSteering::send_notices() {
  ClockNotice notice{context_.make_header(PeerMessageType::kClockNotice, sizeof(ClockNotice)),
                     make_legacy_anchor(export_anchor(anchor_, context_.monotonic_ns))};
  for (const Peer* peer : context_.peers.get_others()) {
    Nanoseconds& next_notice_ns = next_notices_ns_[context_.peers.get_slot_index(*peer)];
    const MemberReports::Report& report = reports_.get_report(*peer);
    if (report.member.clock_term == context_.state.term && context_.now_ns < next_notice_ns) continue;
    notice.max_offset_ns = report.arrival_ns == 0 ? kUnboundedOffsetNs : anchor_.offset_ns + report.monotonic_offset_ns;
    context_.host.send_frame(*peer, view_bytes(notice));
    next_notice_ns = context_.now_ns + context_.options.election_timeout_ns;
  }
}

// A member that has restarted acknowledges nothing before its next notice, so that does not wait for the timer. A
// member of version 0.3 needs none, and may refuse each one with another report.
void ClockSteering::handle_report(const Peer& peer) {
  if (peer.header.feature_level < kTermClockFeatureLevel) return;
  if (reports_.get_report(peer).member.clock_term != context_.state.term) send_notices();
}

// The request that started this term is repeated at once, and must not be decided by the fastest voters alone.
bool ClockSteering::is_awaiting_first_reports() const {
  const auto lacks_report = [&](const Peer& peer) {
    return !context_.is_local(peer) && !reports_.has_current_report(peer);
  };
  return context_.now_ns - term_start_ns_ < 2 * context_.options.election_timeout_ns &&
         context_.peers.count_voters(lacks_report) > 0;
}

Reason ClockSteering::adopt_wall_clocks(bool is_cancellation) {
  if (requested_slowdown_ns_ != 0 || (!is_cancellation && is_awaiting_first_reports()))
    return Reason::kChangeInProgress;
  const std::optional<Nanoseconds> error_ns = is_cancellation ? 0 : find_error_ns(/*continues_slowdown=*/false);
  if (!error_ns) return Reason::kReplicaNotCaughtUp;
  // The two bounds differ if reports are missing or evenly split, and then no majority decides the correction.
  if (!is_cancellation && *error_ns - find_error_ns(/*continues_slowdown=*/true).value_or(0) > kMaxWallClockOffsetNs)
    return Reason::kReplicaNotCaughtUp;
  // A voter that misses the slowdown then has an anchor of an earlier term, which no later leader trusts.
  if (-*error_ns > get_present_anchor().slowdown_ns + kMinSlowdownNs) {
    log_message(LogLevel::kInfo, "replica {} starts a new term to slow log time", context_.options.id);
    requested_slowdown_ns_ = -*error_ns;
    return Reason::kChangeInProgress;
  }
  log_message(LogLevel::kWarning, "replica {} corrects log time by {} ms on an operator's command", context_.options.id,
              *error_ns / kMillisecond);
  anchor_ = get_present_anchor();
  const Nanoseconds step_ns = std::max<Nanoseconds>(*error_ns, 0);
  anchor_.origin_time_ns += step_ns;
  anchor_.offset_ns += step_ns;
  anchor_.slowdown_ns = std::min(anchor_.slowdown_ns, step_ns - *error_ns);
  slew_ns_ = 0;
  update_time();
  context_.log_clock.record_anchor(anchor_);
  next_notices_ns_ = {};
  send_notices();
  return Reason::kNone;
}

}  // namespace flatlog
