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

// Limits a time from a frame or a wall clock, so that log time cannot overflow.
Nanoseconds clamp_time_ns(Nanoseconds time_ns);
// Converts an anchor that was just received to the local monotonic clock.
ClockAnchor import_anchor(ClockAnchor anchor, Nanoseconds monotonic_ns);
// An imported anchor is behind by its delay. Returns `anchor` with the offset that `earlier` implies, less the possible
// drift or slowdown between them, as far as that lies between its own offset and `max_offset_ns`.
ClockAnchor correct_delay(ClockAnchor anchor, Nanoseconds max_offset_ns, const ClockAnchor& earlier);
// Returns the anchor that reflects more of the leaders' decisions. Of two copies of one anchor, it returns the one
// that was delayed less.
const ClockAnchor& select_later_anchor(const ClockAnchor& first, const ClockAnchor& second);

// Log time as one replica knows it. It runs on the monotonic clock. A leader steers it, and followers copy it, so
// that the next leader continues it. docs/consensus.md has the rules.
class LogClock {
 public:
  [[nodiscard]] const ClockAnchor& get_anchor() const { return anchor_; }
  void set_anchor(const ClockAnchor& anchor) { anchor_ = anchor; }
  // Returns the anchor as a frame carries it.
  [[nodiscard]] ClockAnchor export_anchor(Nanoseconds monotonic_ns) const;
  [[nodiscard]] bool is_known() const { return anchor_.source == ClockSource::kLeader; }
  // Precondition: is_known().
  [[nodiscard]] Nanoseconds get_log_time_ns(Nanoseconds monotonic_ns) const { return monotonic_ns + anchor_.offset_ns; }

  // ---- Leader. `error_ns` is the wall clocks' time minus log time. ----

  // Continues from the anchor. `wall_time_ns` is what a majority of wall clocks have reached.
  void start_term(Term term, Nanoseconds last_timestamp_ns, Nanoseconds wall_time_ns, Nanoseconds monotonic_ns);
  // Corrects drift, and carries out a slowdown.
  void slew_time(std::optional<Nanoseconds> error_ns, Nanoseconds monotonic_ns);
  // Steps forward, or starts a slowdown. An `error_ns` of 0 ends a slowdown.
  void remove_error(Nanoseconds error_ns);

 private:
  ClockAnchor anchor_;
  Nanoseconds last_slew_ns_ = 0;
};

}  // namespace flatlog
