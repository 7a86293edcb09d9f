// The intervals of the stream protocol. They scale with the election timeout.
#pragma once

#include <algorithm>

#include "config/config.h"

namespace flatlog {

// A node that has not been current since its start can only assume a staleness. It sets all of these bits in it.
inline constexpr Nanoseconds kAssumedStalenessBits = 0xFFFF;

// Such a value proves nothing about the log, so no consumer derives its own staleness from it.
constexpr bool is_assumed_staleness(Nanoseconds staleness_ns) {
  return (staleness_ns & kAssumedStalenessBits) == kAssumedStalenessBits;
}

struct StreamTiming {
  explicit StreamTiming(const Config& config)
      : heartbeat_interval_ns(config.election_timeout_ns / 4),
        idle_timeout_ns(3 * config.election_timeout_ns),
        max_idle_timeout_ns(32 * idle_timeout_ns),
        max_staleness_ns(2 * idle_timeout_ns),
        probe_interval_ns(20 * config.election_timeout_ns) {}

  // Only a current node's log is known to be the cluster's. A node that has just started is neither of these.
  [[nodiscard]] bool is_current(Nanoseconds staleness_ns) const { return staleness_ns < idle_timeout_ns; }
  [[nodiscard]] bool is_stale(Nanoseconds staleness_ns) const { return staleness_ns > max_staleness_ns; }

  // After `pass_count` earlier passes over the sources have failed too.
  [[nodiscard]] Nanoseconds get_retry_delay_ns(std::size_t pass_count) const {
    constexpr std::size_t kMaxDoublingCount = 4;
    return heartbeat_interval_ns / 2 << std::min(pass_count, kMaxDoublingCount);
  }

  Nanoseconds heartbeat_interval_ns;
  Nanoseconds idle_timeout_ns;
  Nanoseconds max_idle_timeout_ns;  // For a node that has timed out before.
  // Above idle_timeout_ns, so that an observer replaces a silent source before its consumers leave it.
  Nanoseconds max_staleness_ns;
  Nanoseconds probe_interval_ns;  // Between attempts to return to a preferred source.
};

}  // namespace flatlog
