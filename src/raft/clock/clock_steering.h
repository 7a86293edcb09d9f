#pragma once

#include <optional>

#include "raft/candidate.h"
#include "raft/member_reports.h"

namespace flatlog {

// How a leader continues log time, what the wall clocks may do to it, and how the members learn it.
class ClockSteering {
 public:
  // Continues from the latest anchor of the voters in `ballot`, which elected this leader.
  ClockSteering(RaftContext& context, const MemberReports& reports, const Ballot& ballot);

  // Corrects drift.
  void run_timer();
  void send_notices();
  // Steps log time forward to a majority's wall clocks, or slows it until they reach it. A cancellation only ends such
  // a slowdown.
  Reason adopt_wall_clocks(bool is_cancellation);

 private:
  // Returns the wall clocks' time minus log time, as far as a majority of them agree. Nullopt if too few have reported.
  // With `continues_slowdown`, it uses the time that a majority has reached, which a missing report cannot raise.
  [[nodiscard]] std::optional<Nanoseconds> find_error_ns(bool continues_slowdown) const;

  RaftContext& context_;
  const MemberReports& reports_;
  PerPeer<Nanoseconds> next_notices_ns_{};
};

}  // namespace flatlog
