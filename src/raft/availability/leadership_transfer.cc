#include "raft/availability/leadership_transfer.h"

#include "base/logging.h"
#include "protocol/timeout_now.h"

namespace flatlog {

bool LeadershipTransfer::has_just_failed() const {
  return !is_active() && context_.now_ns <= deadline_ns_ + 2 * context_.options.heartbeat_interval_ns;
}

void LeadershipTransfer::start_transfer(const Peer& target) {
  CHECK(!is_active() && !context_.is_local(target) && context_.log.get_membership().has_voter(target.id));
  log_message(LogLevel::kInfo, "replica {} transfers leadership to replica {}", context_.options.id, target.id);
  target_id_ = target.id;
  start_ns_ = context_.now_ns;
  deadline_ns_ = context_.now_ns + context_.options.election_timeout_ns;
  next_request_ns_ = 0;
  skips_replies_ = false;
}

// The timeout does not run while the target responds, and writes or the followers' results are slow but not stalled.
void LeadershipTransfer::extend_deadline(const Peer& target) {
  // This replica's own backlog only shrinks meanwhile, and would grow again between two attempts.
  const bool is_applying =
      context_.is_awaiting_results && context_.applied_results.index < context_.log.get_commit_index();
  if (!is_applying && (next_request_ns_ != 0 || context_.now_ns - start_ns_ > context_.options.disk_stall_timeout_ns))
    return;
  if (health_.get_health(target).is_keeping_up())
    deadline_ns_ = std::max(deadline_ns_, context_.now_ns + context_.options.election_timeout_ns);
}

// A new leader may hold its replies until a majority has applied its first entry.
bool LeadershipTransfer::can_reply_without_leader(const Peer& target) const {
  const auto has_no_backlog = [&](const Peer& peer, const PeerHealth& health) {
    return !context_.is_local(peer) && !health.has_diverged && health.is_keeping_up() &&
           health.apply == ApplyHealth::kCurrent;
  };
  return has_no_backlog(target, health_.get_health(target)) && health_.has_majority(has_no_backlog);
}

void LeadershipTransfer::run_cycle() {
  CHECK(is_active());
  if (context_.now_ns >= deadline_ns_) {
    log_message(LogLevel::kWarning, "replica {} abandons the transfer to replica {}", context_.options.id, target_id_);
    target_id_ = 0;
    return;
  }
  // Waiting for the commit as well lets this leader answer every command that it appended.
  const Peer& target = context_.peers.get_or_add_peer(target_id_);
  const Progress& progress = replicator_.get_progress(target);
  const Index ready_index = std::min(progress.match_index, context_.log.get_commit_index());
  // The target answers the clients' retries sooner than this replica could apply its backlog.
  skips_replies_ |= health_.get_local_health().apply == ApplyHealth::kBacklogged && can_reply_without_leader(target);
  if (ready_index < context_.log.get_last_index() || (context_.is_awaiting_results && !skips_replies_))
    return extend_deadline(target);
  // A target that reaches no majority without this replica campaigns only after the replies.
  if (context_.is_awaiting_results) extend_deadline(target);
  if (context_.now_ns < next_request_ns_) return;
  // The target's vote takes as long as one of the writes before it. If this leader appended again meanwhile, the
  // candidacy would depose it but could not win. An idle leader has waited for no write, but knows the round trip.
  const Nanoseconds max_write_ns = context_.options.disk_stall_timeout_ns + context_.options.election_timeout_ns;
  const Nanoseconds write_ns =
      std::min(std::max(context_.now_ns - start_ns_, progress.pacer.get_min_round_trip_ns()), max_write_ns);
  if (next_request_ns_ == 0) deadline_ns_ = std::max(deadline_ns_, context_.now_ns + 2 * write_ns);
  send_timeout_now(target, deadline_ns_ - context_.now_ns, context_.is_awaiting_results ? kBacklogFlag : 0);
  next_request_ns_ = context_.now_ns + context_.options.heartbeat_interval_ns;
}

void LeadershipTransfer::send_timeout_now(const Peer& target, std::optional<Nanoseconds> lifetime_ns,
                                          std::uint16_t flags) {
  TimeoutNow request{context_.make_header(PeerMessageType::kTimeoutNow, sizeof(TimeoutNow))};
  request.header.frame.reserved |= flags;
  // The offset includes the report's delay, which only makes the deadline earlier.
  if (const MemberReports::Report& report = reports_.get_report(target); lifetime_ns && report.arrival_ns != 0)
    request.deadline_ns = context_.monotonic_ns + *lifetime_ns - report.monotonic_offset_ns;
  context_.host.send_frame(target, view_bytes(request));
}

}  // namespace flatlog
