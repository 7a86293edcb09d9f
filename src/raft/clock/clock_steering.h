#pragma once

#include <optional>

#include "raft/candidate.h"
#include "raft/member_reports.h"

namespace flatlog {

// A leader's clock: what the wall clocks may do to it, and how the members learn it. Within a term it never steps back,
// and never starts a slowdown, so each of its anchors stays a lower bound.
class ClockSteering {
 public:
  // Precondition: `candidate` has won.
  ClockSteering(RaftContext& context, const MemberReports& reports, const Candidate& candidate);

  // Sets RaftContext::leader_time_ns for this cycle.
  void update_time();
  // Corrects drift, and sends the notices that are due.
  void run_timer();
  void send_notices();
  // Call after a report of `peer` has been recorded.
  void handle_report(const Peer& peer);
  // Steps log time forward to a majority's wall clocks, or slows it until they reach it. A cancellation only ends such
  // a slowdown. kChangeInProgress means that the request must be repeated, at the leader of the next term if needed.
  Reason adopt_wall_clocks(bool is_cancellation);
  // Returns how far log time is behind the wall clocks. It differs from `logged_lag_ns` only as far as a majority of
  // them agree, so a missing report neither raises nor lowers it.
  [[nodiscard]] Nanoseconds find_lag_ns(Nanoseconds logged_lag_ns) const;
  // Unless it is 0, the leader must campaign again, and start the next term with this slowdown.
  [[nodiscard]] Nanoseconds get_requested_slowdown_ns() const { return requested_slowdown_ns_; }

 private:
  // Returns the wall clocks' time minus log time, as far as a majority of them agree. Nullopt if too few have reported.
  // With `continues_slowdown`, it uses the time that a majority has reached, which a missing report cannot raise.
  [[nodiscard]] std::optional<Nanoseconds> find_error_ns(bool continues_slowdown) const;
  // Returns the largest error, multiplied by `sign`, that a majority of wall clocks support.
  [[nodiscard]] std::optional<Nanoseconds> find_majority_error_ns(Nanoseconds sign) const;
  [[nodiscard]] Nanoseconds get_own_error_ns() const;
  [[nodiscard]] bool is_awaiting_first_reports() const;
  [[nodiscard]] ClockAnchor get_present_anchor() const;

  RaftContext& context_;
  const MemberReports& reports_;
  ClockAnchor anchor_;
  Nanoseconds slew_ns_ = 0;  // The error that log time corrects from anchor_ on.
  Nanoseconds requested_slowdown_ns_ = 0;
  Nanoseconds term_start_ns_ = context_.now_ns;
  PerPeer<Nanoseconds> next_notices_ns_{};
};

}  // namespace flatlog
