#pragma once

#include <cstdint>

#include "flatlog/types.h"

namespace flatlog {

enum class ClockSource : std::uint64_t {
  kNone = 0,
  // A leader of version 0.3, which can start a slowdown within its term. That version knows no other source, so every
  // field that it reads has this one.
  kLegacyLeader = 2,
  kLeader = 3,
};

// One reading of a leader's clock, tied to a host's monotonic clock. A delay only makes it seem more recent, so the log
// time that follows from it is a lower bound. In a frame, the monotonic clock counts as 0 at the time of sending.
struct ClockAnchor {
  ClockSource source = ClockSource::kNone;
  Term term = 0;                   // Of that leader.
  Nanoseconds origin_time_ns = 0;  // The log time at which it issued the anchor.
  Nanoseconds offset_ns = 0;       // origin_time_ns minus the monotonic clock at that moment.
  Nanoseconds slowdown_ns = 0;     // What log time had yet to lose then by running at half speed.

  [[nodiscard]] bool is_known() const { return source != ClockSource::kNone; }
};

// What one replica keeps. The term of `latest` may never commit, so `previous` stays until it has.
struct ClockAnchors {
  ClockAnchor previous;
  ClockAnchor latest;
};

}  // namespace flatlog
