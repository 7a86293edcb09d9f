#include "raft/clock/clock_anchor_math.h"

#include <algorithm>

#include "base/check.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kMaxTimeNs = 8'000'000'000 * kSecond;
// 1000 ppm covers the slew, and two monotonic clocks that are 200 ppm off in opposite directions.
constexpr Nanoseconds kDiscountDivisor = 1000;

}  // namespace

Nanoseconds clamp_time_ns(Nanoseconds time_ns) { return std::clamp<Nanoseconds>(time_ns, 0, kMaxTimeNs); }

ClockAnchor import_anchor(ClockAnchor anchor, Nanoseconds monotonic_ns) {
  if (anchor.source != ClockSource::kLegacyLeader && anchor.source != ClockSource::kLeader) return {};
  anchor.offset_ns = clamp_time_ns(anchor.offset_ns) - monotonic_ns;
  anchor.origin_time_ns = clamp_time_ns(anchor.origin_time_ns);
  anchor.slowdown_ns = clamp_time_ns(anchor.slowdown_ns);
  return anchor;
}

ClockAnchor export_anchor(ClockAnchor anchor, Nanoseconds monotonic_ns) {
  if (anchor.is_known()) anchor.offset_ns += monotonic_ns;
  return anchor;
}

ClockAnchor make_legacy_anchor(ClockAnchor anchor) {
  anchor.source = std::min(anchor.source, ClockSource::kLegacyLeader);
  return anchor;
}

ClockAnchor advance_anchor(ClockAnchor anchor, Nanoseconds monotonic_ns) {
  const Nanoseconds age_ns = monotonic_ns + anchor.offset_ns - anchor.origin_time_ns;
  const Nanoseconds lost_ns = std::clamp<Nanoseconds>(age_ns / 2, 0, anchor.slowdown_ns);
  anchor.slowdown_ns -= lost_ns;
  anchor.offset_ns -= lost_ns;
  anchor.origin_time_ns = monotonic_ns + anchor.offset_ns;
  return anchor;
}

Nanoseconds read_anchor_ns(const ClockAnchor& anchor, Nanoseconds monotonic_ns, Nanoseconds reached_ns) {
  const Nanoseconds discount_ns = std::max<Nanoseconds>(reached_ns - anchor.origin_time_ns, 0) / kDiscountDivisor;
  return advance_anchor(anchor, monotonic_ns).origin_time_ns - discount_ns;
}

ClockAnchor merge_anchors(const ClockAnchor& first, const ClockAnchor& second, Nanoseconds monotonic_ns,
                          Nanoseconds max_delay_ns) {
  CHECK_EQ(first.term, second.term);
  const auto [earlier, later] = std::ranges::minmax({first, second}, {}, &ClockAnchor::origin_time_ns);
  ClockAnchor anchor = later;
  anchor.source = std::max(earlier.source, later.source);
  // Only a leader of version 0.3 starts a slowdown between two of its anchors.
  if (later.slowdown_ns > earlier.slowdown_ns) return anchor;
  const Nanoseconds min_time_ns = clamp_time_ns(read_anchor_ns(earlier, monotonic_ns, later.origin_time_ns));
  const Nanoseconds gain_ns = min_time_ns - later.origin_time_ns;
  if (gain_ns <= 0) return anchor;
  // In a slowdown, log time loses as much as it gains.
  const Nanoseconds lost_ns = std::min({gain_ns, later.slowdown_ns, kMaxTimeNs - min_time_ns});
  const Nanoseconds delay_ns = min_time_ns + lost_ns - (monotonic_ns + later.offset_ns);
  // An impossible delay shows that the earlier anchor has missed a whole slowdown.
  if (delay_ns > max_delay_ns && anchor.source == ClockSource::kLegacyLeader) return anchor;
  anchor.offset_ns += std::clamp<Nanoseconds>(delay_ns, 0, max_delay_ns);
  return anchor;
}

}  // namespace flatlog
