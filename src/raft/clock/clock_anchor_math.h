// The arithmetic of clock anchors. docs/internals/consensus.md has the rules.
#pragma once

#include <limits>

#include "base/units.h"
#include "protocol/clock_anchor.h"

namespace flatlog {

// The longest outage that wall clocks can establish without an operator.
inline constexpr Nanoseconds kMaxOutageStepNs = 600 * kSecond;
// Wall clocks change the speed of log time by at most 500 ppm, the largest error that the kernel's NTP discipline
// corrects.
inline constexpr Nanoseconds kSlewDivisor = 2000;
// A replica saves its wall clock's lead over log time once that has changed by this much.
inline constexpr Nanoseconds kLagResolutionNs = 500 * kMillisecond;
// ClockNotice::max_offset_ns before the leader has a report from the recipient.
inline constexpr Nanoseconds kUnboundedOffsetNs = std::numeric_limits<Nanoseconds>::max();

// Limits a time from a frame or a wall clock, so that log time cannot overflow.
Nanoseconds clamp_time_ns(Nanoseconds time_ns);

// Converts an anchor that was just received to the local monotonic clock. An invalid one becomes unknown.
ClockAnchor import_anchor(ClockAnchor anchor, Nanoseconds monotonic_ns);
// Returns the anchor as a frame carries it.
ClockAnchor export_anchor(ClockAnchor anchor, Nanoseconds monotonic_ns);
// Returns the anchor as version 0.3 reads it.
ClockAnchor make_legacy_anchor(ClockAnchor anchor);

// Returns the anchor that its leader would issue at `monotonic_ns` if it corrected no drift.
ClockAnchor advance_anchor(ClockAnchor anchor, Nanoseconds monotonic_ns);
// Returns log time at `monotonic_ns`, less what drift may have cost the leader's clock until it reached `reached_ns`.
Nanoseconds read_anchor_ns(const ClockAnchor& anchor, Nanoseconds monotonic_ns, Nanoseconds reached_ns = 0);
// Returns the more recently issued of two anchors of one term, without as much of its delay as the other one proves,
// and at most `max_delay_ns`.
ClockAnchor merge_anchors(const ClockAnchor& first, const ClockAnchor& second, Nanoseconds monotonic_ns,
                          Nanoseconds max_delay_ns);

}  // namespace flatlog
