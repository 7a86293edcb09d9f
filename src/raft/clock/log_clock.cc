#include "raft/clock/log_clock.h"

#include <algorithm>
#include <cstdlib>
#include <tuple>

namespace flatlog {
namespace {

constexpr Nanoseconds kMaxTimeNs = 8'000'000'000 * kSecond;
// 500 ppm, the largest frequency error that the kernel's NTP discipline corrects.
constexpr Nanoseconds kDriftDivisor = 2000;
constexpr Nanoseconds kSlowdownDivisor = 2;

}  // namespace

Nanoseconds clamp_time_ns(Nanoseconds time_ns) { return std::clamp<Nanoseconds>(time_ns, 0, kMaxTimeNs); }

ClockAnchor import_anchor(ClockAnchor anchor, Nanoseconds monotonic_ns) {
  if (anchor.source > ClockSource::kLeader) return {};
  anchor.offset_ns = clamp_time_ns(anchor.offset_ns) - monotonic_ns;
  anchor.origin_time_ns = clamp_time_ns(anchor.origin_time_ns);
  anchor.slowdown_ns = clamp_time_ns(anchor.slowdown_ns);
  return anchor;
}

ClockAnchor correct_delay(ClockAnchor anchor, Nanoseconds max_offset_ns, const ClockAnchor& earlier) {
  if (anchor.source != ClockSource::kLeader || earlier.source != ClockSource::kLeader) return anchor;
  const Nanoseconds interval_ns = std::abs(anchor.origin_time_ns - earlier.origin_time_ns);
  Nanoseconds loss_ns = interval_ns / kDriftDivisor;
  // In a slowdown, the offset loses as much as log time gains. Exceeding `max_offset_ns` shows one that has ended.
  if (anchor.slowdown_ns != 0 || earlier.slowdown_ns != 0 || earlier.offset_ns - loss_ns > max_offset_ns)
    loss_ns = interval_ns / (kSlowdownDivisor - 1);
  anchor.offset_ns = std::max(anchor.offset_ns, std::min(earlier.offset_ns - loss_ns, max_offset_ns));
  return anchor;
}

const ClockAnchor& select_later_anchor(const ClockAnchor& first, const ClockAnchor& second) {
  return std::ranges::max(first, second, {}, [](const ClockAnchor& anchor) {
    return std::tuple(anchor.term, anchor.source, anchor.origin_time_ns, anchor.offset_ns);
  });
}

ClockAnchor LogClock::export_anchor(Nanoseconds monotonic_ns) const {
  ClockAnchor anchor = anchor_;
  anchor.offset_ns = is_known() ? get_log_time_ns(monotonic_ns) : 0;
  return anchor;
}

void LogClock::start_term(Term term, Nanoseconds last_timestamp_ns, Nanoseconds wall_time_ns,
                          Nanoseconds monotonic_ns) {
  Nanoseconds time_ns = wall_time_ns;
  if (last_timestamp_ns != 0 && anchor_.source != ClockSource::kWallClocks) {
    time_ns = is_known() ? get_log_time_ns(monotonic_ns)
                         : std::min(wall_time_ns, clamp_time_ns(last_timestamp_ns) + kMaxOutageStepNs);
  }
  time_ns = clamp_time_ns(std::max(time_ns, last_timestamp_ns));
  anchor_ = {ClockSource::kLeader, term, time_ns, time_ns - monotonic_ns, anchor_.slowdown_ns};
  last_slew_ns_ = monotonic_ns;
}

void LogClock::slew_time(std::optional<Nanoseconds> error_ns, Nanoseconds monotonic_ns) {
  const Nanoseconds elapsed_ns = monotonic_ns - last_slew_ns_;
  last_slew_ns_ = monotonic_ns;
  if (error_ns) anchor_.slowdown_ns = std::clamp<Nanoseconds>(-*error_ns, 0, anchor_.slowdown_ns);
  if (anchor_.slowdown_ns > 0) {
    const Nanoseconds lost_ns = std::min(anchor_.slowdown_ns, elapsed_ns / kSlowdownDivisor);
    anchor_.slowdown_ns -= lost_ns;
    anchor_.offset_ns -= lost_ns;
  } else {
    anchor_.offset_ns += std::clamp(error_ns.value_or(0), -elapsed_ns / kDriftDivisor, elapsed_ns / kDriftDivisor);
  }
  anchor_.origin_time_ns = get_log_time_ns(monotonic_ns);
}

void LogClock::remove_error(Nanoseconds error_ns) {
  const Nanoseconds step_ns = std::max<Nanoseconds>(error_ns, 0);
  anchor_.offset_ns += step_ns;
  anchor_.origin_time_ns += step_ns;
  anchor_.slowdown_ns = step_ns - error_ns;
}

}  // namespace flatlog
