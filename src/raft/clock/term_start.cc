#include "raft/clock/term_start.h"

#include <limits>
#include <optional>

#include "base/logging.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kUnknown = std::numeric_limits<Nanoseconds>::min();

// Calls `visit` with each known anchor of this replica and of its voters.
template <typename Visitor>
void visit_anchors(const RaftContext& context, const Ballot& ballot, const Visitor& visit) {
  const auto visit_both = [&](const ClockAnchors& anchors) {
    if (anchors.previous.is_known()) visit(anchors.previous);
    if (anchors.latest.is_known()) visit(anchors.latest);
  };
  visit_both(context.log_clock.get_anchors());
  for (const Peer* peer : context.peers.get_voters()) visit_both(ballot.get_vote(*peer).clock_anchors);
}

// Returns a time that is not ahead of the clock of `anchor`'s leader, as far as that clock has set timestamps.
Nanoseconds read_lower_bound_ns(const RaftContext& context, const ClockAnchor& anchor) {
  const Nanoseconds last_timestamp_ns = context.log.get_last_timestamp_ns();
  const Nanoseconds time_ns = read_anchor_ns(anchor, context.monotonic_ns, last_timestamp_ns);
  if (anchor.source != ClockSource::kLegacyLeader) return time_ns;
  // A leader of version 0.3 may have run at half speed from this anchor to the last entry, and lost as much as it
  // gained.
  return time_ns - std::max<Nanoseconds>(clamp_time_ns(last_timestamp_ns) - anchor.origin_time_ns, 0);
}

// Each current anchor gives a lower bound, so the highest one loses the least time.
std::optional<ClockAnchor> select_current_anchor(const RaftContext& context, const Ballot& ballot) {
  std::optional<ClockAnchor> selected;
  visit_anchors(context, ballot, [&](ClockAnchor anchor) {
    if (!context.log_clock.is_current(anchor)) return;
    visit_anchors(context, ballot, [&](const ClockAnchor& other) {
      if (other.term != anchor.term) return;
      // An earlier anchor of version 0.3 may have missed a slowdown, so it can prove only the delay of a vote.
      const bool is_legacy = std::max(anchor.source, other.source) == ClockSource::kLegacyLeader;
      anchor = merge_anchors(anchor, other, context.monotonic_ns, is_legacy ? ballot.get_age_ns() : kUnboundedOffsetNs);
    });
    if (!selected || read_lower_bound_ns(context, anchor) > read_lower_bound_ns(context, *selected)) selected = anchor;
  });
  return selected;
}

// Returns the log time that follows from the voters' wall clocks and lags.
Nanoseconds read_wall_clocks_ns(const RaftContext& context, const Ballot& ballot) {
  const auto get_offset_ns = [&](const Peer& peer) {
    const Vote& vote = ballot.get_vote(peer);
    return vote.is_granted ? vote.wall_offset_ns - vote.clock_lag_ns : kUnknown;
  };
  // A majority includes a voter that saved its lag for the last command, unless that voter has an old disk.
  const Nanoseconds majority_offset_ns = context.peers.get_quorum_value(get_offset_ns);
  CHECK_NE(majority_offset_ns, kUnknown);
  // So a voter whose log has the last committed term must confirm the time.
  Nanoseconds confirmed_offset_ns = kUnknown;
  for (const Peer* peer : context.peers.get_voters()) {
    if (ballot.get_vote(*peer).last_term >= context.log_clock.get_committed_term())
      confirmed_offset_ns = std::max(confirmed_offset_ns, get_offset_ns(*peer));
  }
  if (confirmed_offset_ns == kUnknown) confirmed_offset_ns = majority_offset_ns;
  return context.monotonic_ns + std::min(majority_offset_ns, confirmed_offset_ns);
}

// The entries of later terms may already include a step for the same outage.
Nanoseconds get_outage_start_ns(const RaftContext& context) {
  const ReplicatedLog& log = context.log;
  const Index index = context.log_clock.find_last_index(context.log_clock.get_committed_term());
  if (index == log.get_last_index()) return log.get_last_timestamp_ns();
  if (index > log.get_base_index()) return log.get_ring().get_entry(index).header.timestamp_ns;
  return context.host.get_applied_timestamp_ns();
}

Nanoseconds compute_time_without_anchor_ns(const RaftContext& context, const Ballot& ballot) {
  const Nanoseconds last_timestamp_ns = context.log.get_last_timestamp_ns();
  if (last_timestamp_ns == 0) return read_wall_clocks_ns(context, ballot);  // A new cluster.
  const auto is_outdated = [&](const ClockAnchor& anchor) {
    return anchor.is_known() && anchor.term < context.log_clock.get_committed_term();
  };
  const auto has_rebooted = [&](const Peer& peer) {
    const Vote& vote = ballot.get_vote(peer);
    const ClockAnchors& anchors = context.is_local(peer) ? context.log_clock.get_anchors() : vote.clock_anchors;
    return vote.is_granted && !is_outdated(anchors.previous) && !is_outdated(anchors.latest);
  };
  if (context.peers.count_voters(has_rebooted) == 0) return last_timestamp_ns;

  Nanoseconds time_ns =
      std::min(read_wall_clocks_ns(context, ballot), clamp_time_ns(get_outage_start_ns(context)) + kMaxOutageStepNs);
  // An outdated anchor may have missed a slowdown, but it still limits what wrong wall clocks can add.
  Nanoseconds max_time_ns = kUnknown;
  visit_anchors(context, ballot, [&](const ClockAnchor& anchor) {
    if (is_outdated(anchor)) max_time_ns = std::max(max_time_ns, read_anchor_ns(anchor, context.monotonic_ns));
  });
  if (max_time_ns != kUnknown) time_ns = std::min(time_ns, max_time_ns);
  log_message(LogLevel::kInfo,
              "no voter of replica {} has kept the current log time since its host booted; by the wall clocks, and "
              "with a limit of {} s, it advances by {} ms",
              context.options.id, kMaxOutageStepNs / kSecond,
              (std::max(time_ns, last_timestamp_ns) - last_timestamp_ns) / kMillisecond);
  return time_ns;
}

}  // namespace

ClockAnchor make_first_anchor(const RaftContext& context, const Ballot& ballot) {
  const Nanoseconds last_timestamp_ns = context.log.get_last_timestamp_ns();
  const std::optional<ClockAnchor> anchor = select_current_anchor(context, ballot);
  const Nanoseconds estimate_ns =
      anchor ? read_lower_bound_ns(context, *anchor) : compute_time_without_anchor_ns(context, ballot);
  const Nanoseconds time_ns = clamp_time_ns(std::max(estimate_ns, last_timestamp_ns));
  return {ClockSource::kLeader, context.state.term, time_ns, time_ns - context.monotonic_ns,
          anchor ? advance_anchor(*anchor, context.monotonic_ns).slowdown_ns : 0};
}

}  // namespace flatlog
