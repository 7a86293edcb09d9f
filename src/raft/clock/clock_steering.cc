#include "raft/clock/clock_steering.h"

#include <cstdlib>
#include <limits>

#include "base/logging.h"
#include "protocol/status_details.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kUnknown = std::numeric_limits<Nanoseconds>::min();
// The leader's own wall clock, whose reading has no network delay, counts if it is this close to the majority's.
constexpr Nanoseconds kOwnClockToleranceNs = 250 * kMillisecond;

// Returns the most recent anchor. The others show how much of its possible delay it has had.
ClockAnchor combine_anchors(const RaftContext& context, const Ballot& ballot) {
  const ClockAnchor& own_anchor = context.log_clock.get_anchor();
  const ClockAnchor* latest = &own_anchor;
  Nanoseconds max_offset_ns = own_anchor.offset_ns;
  for (const Peer* peer : context.peers.get_voters()) {
    const Vote& vote = ballot.get_vote(*peer);
    latest = &select_later_anchor(*latest, vote.clock_anchor);
    if (latest == &vote.clock_anchor) max_offset_ns = latest->offset_ns + vote.max_delay_ns;
  }
  ClockAnchor anchor = correct_delay(*latest, max_offset_ns, own_anchor);
  for (const Peer* peer : context.peers.get_voters())
    anchor = correct_delay(anchor, max_offset_ns, ballot.get_vote(*peer).clock_anchor);
  return anchor;
}

}  // namespace

ClockSteering::ClockSteering(RaftContext& context, const MemberReports& reports, const Ballot& ballot)
    : context_(context), reports_(reports) {
  LogClock& clock = context.log_clock;
  const ReplicatedLog& log = context.log;
  const ClockAnchor anchor = combine_anchors(context, ballot);
  clock.set_anchor(anchor);
  const Nanoseconds wall_offset_ns = context.peers.get_quorum_value([&](const Peer& peer) {
    const Vote& vote = ballot.get_vote(peer);
    return vote.is_granted ? vote.wall_offset_ns : kUnknown;
  });
  clock.start_term(context.state.term, log.get_last_timestamp_ns(), context.monotonic_ns + wall_offset_ns,
                   context.monotonic_ns);
  context.host.save_clock_anchor(clock.get_anchor());
  if (anchor.source == ClockSource::kNone && log.get_last_index() != 0) {
    log_message(LogLevel::kInfo,
                "no voter of replica {} has kept log time since its host booted; by the wall clocks, and with a limit "
                "of {} s, it advances by {} ms",
                context.options.id, kMaxOutageStepNs / kSecond,
                (context.get_log_time_ns() - log.get_last_timestamp_ns()) / kMillisecond);
  }
}

std::optional<Nanoseconds> ClockSteering::find_error_ns(bool continues_slowdown) const {
  const Nanoseconds own_offset_ns = clamp_time_ns(context_.host.get_wall_ns()) - context_.host.get_monotonic_ns();
  const Nanoseconds log_offset_ns = context_.log_clock.get_anchor().offset_ns;
  // Returns the largest error, multiplied by `sign`, that a majority of wall clocks support.
  const auto find_majority_error_ns = [&](Nanoseconds sign) {
    return context_.peers.get_quorum_value([&](const Peer& peer) {
      if (context_.is_local(peer)) return sign * (own_offset_ns - log_offset_ns);
      const MemberReports::Report& report = reports_.get_report(peer);
      const bool is_known = reports_.has_current_report(peer) && report.member.wall_time_ns != 0;
      return is_known ? sign * (report.wall_offset_ns - log_offset_ns) : kUnknown;
    });
  };
  const Nanoseconds behind_ns = find_majority_error_ns(1);
  if (behind_ns == kUnknown) return std::nullopt;
  const Nanoseconds error_ns =
      behind_ns > 0 || continues_slowdown ? behind_ns : -std::max<Nanoseconds>(find_majority_error_ns(-1), 0);
  const Nanoseconds own_error_ns = own_offset_ns - log_offset_ns;
  return std::abs(own_error_ns - error_ns) < kOwnClockToleranceNs ? own_error_ns : error_ns;
}

void ClockSteering::run_timer() {
  context_.log_clock.slew_time(find_error_ns(context_.log_clock.get_anchor().slowdown_ns != 0), context_.monotonic_ns);
  context_.host.save_clock_anchor(context_.log_clock.get_anchor());
  send_notices();
}

// A member gets a notice at every call until it reports one of this term, and then one per election timeout.
void ClockSteering::send_notices() {
  ClockNotice notice{context_.make_header(PeerMessageType::kClockNotice, sizeof(ClockNotice)),
                     context_.log_clock.export_anchor(context_.monotonic_ns)};
  for (const Peer* peer : context_.peers.get_others()) {
    Nanoseconds& next_notice_ns = next_notices_ns_[context_.peers.get_slot_index(*peer)];
    const MemberReports::Report& report = reports_.get_report(*peer);
    const bool is_due = report.member.clock_term != context_.state.term || context_.now_ns >= next_notice_ns;
    if (peer->header.feature_level == 0 || !is_due) continue;
    notice.max_offset_ns = report.arrival_ns == 0
                               ? kUnboundedOffsetNs
                               : context_.log_clock.get_anchor().offset_ns + report.monotonic_offset_ns;
    context_.host.send_frame(*peer, view_bytes(notice));
    next_notice_ns = context_.now_ns + context_.options.election_timeout_ns;
  }
}

Reason ClockSteering::adopt_wall_clocks(bool is_cancellation) {
  const std::optional<Nanoseconds> error_ns = is_cancellation ? 0 : find_error_ns(/*continues_slowdown=*/false);
  if (!error_ns) return Reason::kReplicaNotCaughtUp;
  // The two bounds differ if reports are missing or evenly split, and then no majority decides the correction.
  if (!is_cancellation && *error_ns - find_error_ns(/*continues_slowdown=*/true).value_or(0) > kMaxWallClockOffsetNs)
    return Reason::kReplicaNotCaughtUp;
  log_message(LogLevel::kWarning, "replica {} corrects log time by {} ms on an operator's command", context_.options.id,
              *error_ns / kMillisecond);
  context_.log_clock.remove_error(*error_ns);
  next_notices_ns_ = {};
  context_.host.save_clock_anchor(context_.log_clock.get_anchor());
  send_notices();
  return Reason::kNone;
}

}  // namespace flatlog
