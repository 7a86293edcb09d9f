#pragma once

#include "raft/availability/peer_health.h"
#include "raft/member_reports.h"

namespace flatlog {

// Decides when a leader returns leadership to a voter of a higher leader_priority. Each compares its own priority with
// the one that the voter itself reports, so these transfers cannot form a cycle, even if the replicas' files differ.
class LeaderPreference {
 public:
  LeaderPreference(RaftContext& context, const HealthModel& health, const MemberReports& reports);

  // Call once per heartbeat interval.
  void run_timer();
  // Returns the qualified voter with the highest priority, once it has been qualified for the return delay; or null.
  [[nodiscard]] const Peer* find_due_voter() const;
  // Doubles the next delay, in case the transfer fails or its target soon loses leadership.
  void record_transfer();

 private:
  [[nodiscard]] bool is_slow(const Peer& peer) const;
  [[nodiscard]] bool is_qualified(const Peer& peer) const;

  RaftContext& context_;
  const HealthModel& health_;
  const MemberReports& reports_;
  PerPeer<Nanoseconds> qualified_since_ns_{};  // 0 unless it is qualified.
  PerPeer<Nanoseconds> last_fast_ns_{};
};

}  // namespace flatlog
