#pragma once

#include <limits>
#include <optional>

#include "base/units.h"
#include "protocol/clock_anchor.h"

namespace flatlog {

// The longest outage that wall clocks can establish without an operator.
inline constexpr Nanoseconds kMaxOutageStepNs = 600 * kSecond;
// ClockNotice::max_offset_ns before the leader has a report from the recipient.
inline constexpr Nanoseconds kUnboundedOffsetNs = std::numeric_limits<Nanoseconds>::max();
// Limits AnchorBounds::max_lag_ns, so that adding it to an offset cannot overflow.
inline constexpr Nanoseconds kMaxAnchorLagNs = 86'400 * kSecond;

// Limits a time from a frame or a wall clock, so that log time cannot overflow.
Nanoseconds clamp_time_ns(Nanoseconds time_ns);
// Converts an anchor that was just received to the local monotonic clock.
ClockAnchor import_anchor(ClockAnchor anchor, Nanoseconds monotonic_ns);
// An imported anchor is behind by its delay. Returns `anchor` with the offset that `earlier` implies, less the possible
// drift or slowdown between them, if that lies between its own offset and `max_offset_ns`. `steady_ns` is that of
// `anchor`. If neither anchor is ahead of its leader, the result is not either.
ClockAnchor correct_delay(ClockAnchor anchor, Nanoseconds steady_ns, Nanoseconds max_offset_ns,
                          const ClockAnchor& earlier);
// Returns the anchor that reflects more of the leaders' decisions. Of two copies of one anchor, it returns the one
// that was delayed less.
const ClockAnchor& select_later_anchor(const ClockAnchor& first, const ClockAnchor& second);

// Log time as one replica knows it. It runs on the monotonic clock. A leader steers it, and followers copy it, so
// that the next leader continues it. docs/consensus.md has the rules.
class LogClock {
 public:
  [[nodiscard]] const ClockAnchor& get_anchor() const { return anchor_; }
  [[nodiscard]] const AnchorBounds& get_bounds() const { return bounds_; }
  void set_anchor(const ClockAnchor& anchor, const AnchorBounds& bounds = {}) {
    anchor_ = anchor;
    bounds_ = bounds;
  }
  // Returns the anchor as a frame carries it.
  [[nodiscard]] ClockAnchor export_anchor(Nanoseconds monotonic_ns) const;
  [[nodiscard]] bool is_known() const { return anchor_.source == ClockSource::kLeader; }
  // Precondition: is_known().
  [[nodiscard]] Nanoseconds get_log_time_ns(Nanoseconds monotonic_ns) const { return monotonic_ns + anchor_.offset_ns; }

  // ---- Leader. `error_ns` is the wall clocks' time minus log time. ----

  // Continues from the anchor. `wall_time_ns` is what a majority of wall clocks have reached. An anchor is
  // outdated if its origin is over `max_anchor_age_ns` before `last_timestamp_ns`, or at all in a slowdown.
  void start_term(Term term, Nanoseconds last_timestamp_ns, Nanoseconds wall_time_ns, Nanoseconds monotonic_ns,
                  Nanoseconds max_anchor_age_ns);
  // Corrects drift, and carries out a slowdown.
  void slew_time(std::optional<Nanoseconds> error_ns, Nanoseconds monotonic_ns);
  // Steps forward, or starts a slowdown. An `error_ns` of 0 ends a slowdown.
  void remove_error(Nanoseconds error_ns);

 private:
  ClockAnchor anchor_;
  AnchorBounds bounds_;
  Nanoseconds last_slew_ns_ = 0;
};

}  // namespace flatlog
