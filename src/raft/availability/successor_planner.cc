#include "raft/availability/successor_planner.h"

#include "base/logging.h"

namespace flatlog {
namespace {

constexpr int kNoticesPerElectionTimeout = 4;
// A handover was not needed if the replaced leader responds within this many handover timeouts.
constexpr int kUnneededHandoverFactor = 3;

}  // namespace

void SuccessorPlanner::run_timer(bool can_serve) {
  if (context_.options.handover_timeout_ns == 0) return;
  const Nanoseconds suspension_ns = context_.handover_budget.get_suspension_ns(context_.now_ns);
  if (!std::exchange(is_suspended_, suspension_ns > 0) && is_suspended_) {
    log_message(LogLevel::kWarning,
                "replica {} suspends fast handovers for {} ms, because they repeat; if the leaders did not fail, raise "
                "handover_timeout_us={}",
                context_.options.id, suspension_ns / kMillisecond, context_.options.handover_timeout_ns / kMicrosecond);
  }
  const Peer* successor = can_serve && !is_suspended_ ? policy_.find_handover_successor(successor_id_) : nullptr;
  set_successor(successor == nullptr ? 0 : successor->id);
  if (context_.now_ns >= next_notice_ns_) send_notices();
}

void SuccessorPlanner::record_return_of_replaced_leader() {
  replaced_leader_id_ = 0;
  if (context_.now_ns - term_start_ns_ < kUnneededHandoverFactor * context_.options.handover_timeout_ns)
    context_.handover_budget.add_debt(HandoverBudget::kUnneededHandoverCostNs, context_.now_ns);
}

void SuccessorPlanner::set_successor(ReplicaId id) {
  if (std::exchange(successor_id_, id) != id) send_notices();
}

void SuccessorPlanner::send_notices() {
  next_notice_ns_ = context_.now_ns + context_.options.election_timeout_ns / kNoticesPerElectionTimeout;
  const SuccessorNotice notice{context_.make_header(PeerMessageType::kSuccessorNotice, sizeof(SuccessorNotice)),
                               successor_id_, context_.options.handover_timeout_ns,
                               context_.handover_budget.get_debt_ns(context_.now_ns)};
  for (const Peer* peer : context_.peers.get_others()) {
    if (peer->header.feature_level >= kHandoverFeatureLevel) context_.host.send_frame(*peer, view_bytes(notice));
  }
}

}  // namespace flatlog
