#pragma once

#include <cstdint>

#include "flatlog/types.h"

namespace flatlog {

enum class ClockSource : std::uint64_t {
  kNone,        // The host has followed no leader since it booted.
  kWallClocks,  // The last leader ran flatlog 0.1, whose log time is that of the wall clocks.
  kLeader,
};

// Ties log time to a host's monotonic clock. In a frame, that clock counts as 0 at the time of sending.
struct ClockAnchor {
  ClockSource source = ClockSource::kNone;
  Term term = 0;                   // Of the leader that it comes from.
  Nanoseconds origin_time_ns = 0;  // The log time at which that leader issued it.
  Nanoseconds offset_ns = 0;       // Log time minus the monotonic clock.
  Nanoseconds slowdown_ns = 0;     // What log time has yet to lose by running at half speed.
};

}  // namespace flatlog
