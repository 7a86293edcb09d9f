// A drained replica may be stopped for maintenance. It still votes and stores entries, so no quorum changes.
#pragma once

#include <array>

#include "protocol/admin_messages.h"

namespace flatlog {

struct DrainLease {
  std::uint64_t replica_id = 0;
  Nanoseconds deadline_ns = 0;  // In log time.

  bool operator==(const DrainLease&) const = default;
};

using DrainLeases = std::array<DrainLease, kMaxMembers>;

inline bool is_drained(const DrainLeases& leases, ReplicaId id, Nanoseconds log_time_ns) {
  return std::ranges::any_of(
      leases, [&](const DrainLease& lease) { return lease.replica_id == id && log_time_ns < lease.deadline_ns; });
}

// Returns the number of voters other than `excluded_id` that work and are not drained. `status` is a leader's.
inline std::size_t count_available_voters(const ReplicaStatus& status, const DrainLeases& leases,
                                          Nanoseconds log_time_ns, ReplicaId excluded_id) {
  return std::ranges::count_if(status.peers, [&](const PeerStatus& peer) {
    return peer.id != excluded_id && is_working_voter(status, peer) && !is_drained(leases, peer.id, log_time_ns);
  });
}

}  // namespace flatlog
