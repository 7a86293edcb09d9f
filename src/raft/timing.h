#pragma once

#include <algorithm>

#include "raft/raft_types.h"

namespace flatlog {

// The durations that consensus derives from its configured ones. Only availability depends on them.
struct Timing {
  explicit Timing(const RaftOptions& options)
      : liveness_interval_ns(options.handover_timeout_ns == 0
                                 ? options.heartbeat_interval_ns
                                 : std::min(options.heartbeat_interval_ns, options.handover_timeout_ns / 4)),
        max_cycle_gap_ns(2 * options.heartbeat_interval_ns),
        max_apply_gap_ns(std::max(max_cycle_gap_ns, options.disk_stall_timeout_ns / 8)),
        max_response_age_ns(options.election_timeout_ns / 2),
        min_idle_timeout_ns(std::max(options.election_timeout_ns / 2, options.election_timeout_ns - 50 * kMillisecond) +
                            options.heartbeat_interval_ns),
        min_loaded_idle_timeout_ns(min_idle_timeout_ns - std::min(options.heartbeat_interval_ns, 5 * kMillisecond)),
        max_current_apply_delay_ns(options.disk_stall_timeout_ns / 2),
        max_relative_apply_delay_ns(std::max(options.disk_stall_timeout_ns, options.election_timeout_ns)),
        stall_retention_ns(2 * options.disk_stall_timeout_ns),
        slow_write_margin_ns(options.election_timeout_ns / 4),
        delivery_timeout_ns(std::max(kMinDeliveryTimeoutNs, 2 * options.election_timeout_ns)),
        progress_timeout_ns(
            std::max(kMinProgressTimeoutNs, options.disk_stall_timeout_ns + options.election_timeout_ns)),
        campaign_delay_ns(kMinProgressTimeoutNs + 2 * options.election_timeout_ns),
        automatic_transfer_interval_ns(4 * options.disk_stall_timeout_ns),
        rejoin_round_interval_ns(options.election_timeout_ns / 4),
        commit_notice_interval_ns(options.recovery_timeout_ns / 8) {}

  // One TCP retransmission timeout causes no election.
  static constexpr Nanoseconds kMinDeliveryTimeoutNs = 250 * kMillisecond;
  // Two successive TCP retransmission timeouts cause no step-down.
  static constexpr Nanoseconds kMinProgressTimeoutNs = 700 * kMillisecond;

  // The longest interval between a leader's requests, and between a follower's responses to them.
  Nanoseconds liveness_interval_ns;

  // ---- This replica's own pauses ----

  // A longer gap between cycles is a pause, which says nothing about the others.
  Nanoseconds max_cycle_gap_ns;
  // The same for apply delays, because a gap may be the apply of one slow command. A sample of a follower without a
  // backlog can span three gaps, and must stay below max_current_apply_delay_ns.
  Nanoseconds max_apply_gap_ns;

  // ---- PeerHealth ----

  Nanoseconds max_response_age_ns;
  // A shorter time without a message may be a pause, which must have no effect. A long election timeout is an
  // operator's statement about rare pauses, so it is never shortened by more than 50 ms.
  Nanoseconds min_idle_timeout_ns;
  // While requests follow each other closely, a pause starts right after the last one.
  Nanoseconds min_loaded_idle_timeout_ns;
  Nanoseconds max_current_apply_delay_ns;
  // A sample includes a round trip, which only the election timeout bounds.
  Nanoseconds max_relative_apply_delay_ns;
  // A slow disk is not stalled at the start of each write.
  Nanoseconds stall_retention_ns;
  // A disk is slow if its writes take this much more than twice a majority's. A transfer waits for three of them.
  Nanoseconds slow_write_margin_ns;

  // ---- LeadershipPolicy ----

  Nanoseconds delivery_timeout_ns;
  Nanoseconds progress_timeout_ns;  // Before any backoff.
  // After a step-down for lack of progress. That replica has the longest log, so it would win again.
  Nanoseconds campaign_delay_ns;
  Nanoseconds automatic_transfer_interval_ns;  // In case every disk is slow.

  // ---- Recovery ----

  // So that uncommitted rounds do not fill the ring.
  Nanoseconds rejoin_round_interval_ns;
  // Also the time without an answer that causes notices. They must arrive before a recovery set has waited, although
  // the first one after the recipient's reboot only resets the connection.
  Nanoseconds commit_notice_interval_ns;
};

}  // namespace flatlog
