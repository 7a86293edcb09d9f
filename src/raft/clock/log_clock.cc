#include "raft/clock/log_clock.h"

#include <algorithm>

namespace flatlog {

const ClockAnchor& LogClock::get_anchor() const {
  const bool is_pending = anchors_.latest.term > get_committed_term();
  return is_pending && anchors_.previous.is_known() ? anchors_.previous : anchors_.latest;
}

ClockAnchors LogClock::export_anchors(std::uint8_t feature_level, Nanoseconds monotonic_ns) const {
  if (feature_level < kTermClockFeatureLevel)
    return {make_legacy_anchor(export_anchor(get_anchor(), monotonic_ns)), {}};
  return {export_anchor(anchors_.previous, monotonic_ns), export_anchor(anchors_.latest, monotonic_ns)};
}

bool LogClock::is_current(const ClockAnchor& anchor) const {
  return anchor.is_known() && log_.get_ring().get_entry_id(find_last_index(anchor.term)).term == anchor.term;
}

Index LogClock::find_last_index(Term term) const {
  Index low = log_.get_commit_index();
  for (Index high = log_.get_last_index(); low < high;) {
    const Index middle = high - ((high - low) / 2);
    if (log_.get_ring().get_entry_id(middle).term <= term) {
      low = middle;
    } else {
      high = middle - 1;
    }
  }
  return low;
}

void LogClock::record_notice(const ClockNotice& notice) {
  // The time of the cycle may precede the frame's arrival, which would move the anchor ahead.
  const Nanoseconds monotonic_ns = host_.get_monotonic_ns();
  ClockAnchor anchor = import_anchor(notice.anchor, monotonic_ns);
  if (!anchor.is_known() || anchor.term != state_.term) return;
  if (notice.header.feature_level >= kTermClockFeatureLevel) anchor.source = ClockSource::kLeader;
  if (const ClockAnchor& known = anchors_.latest; known.is_known() && known.term == anchor.term) {
    // The bound exposes a slowdown within a term of version 0.3, and a monotonic clock that was suspended.
    const Nanoseconds max_delay_ns = std::max(clamp_time_ns(notice.max_offset_ns) - anchor.offset_ns, Nanoseconds{0});
    anchor = anchor.origin_time_ns <= known.origin_time_ns ? known
                                                           : merge_anchors(known, anchor, monotonic_ns, max_delay_ns);
  }
  record_anchor(anchor);
}

void LogClock::record_anchor(const ClockAnchor& anchor) {
  CHECK_EQ(anchor.term, state_.term);
  if (anchors_.latest.term != anchor.term) anchors_.previous = get_anchor();
  // Terms are used again after a restore.
  if (anchors_.previous.term >= anchor.term) anchors_.previous = {};
  anchors_.latest = anchor;
  host_.save_clock_anchors(anchors_);
  update_lag();
  const bool is_first = std::exchange(recorded_term_, anchor.term) != anchor.term;
  required_lag_ns_ = is_first ? state_.clock_lag_ns : std::min(required_lag_ns_, state_.clock_lag_ns);
}

// The lag includes the rest of a slowdown, so it need not be saved again while that runs.
void LogClock::update_lag() {
  const Nanoseconds wall_ns = clamp_time_ns(host_.get_wall_ns());
  const ClockAnchor anchor = advance_anchor(anchors_.latest, host_.get_monotonic_ns());
  const Nanoseconds lag_ns = clamp_time_ns(wall_ns - clamp_time_ns(anchor.origin_time_ns - anchor.slowdown_ns));
  const Nanoseconds change_ns = lag_ns - state_.clock_lag_ns;
  // Until this term commits, a later leader may still commit commands from an earlier clock.
  if (change_ns > kLagResolutionNs || (change_ns < -kLagResolutionNs && anchor.term == get_committed_term()))
    state_.clock_lag_ns = lag_ns;
}

}  // namespace flatlog
