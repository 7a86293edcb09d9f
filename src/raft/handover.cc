// The fast handover, on the successor and on the voters that it asks.
#include "base/logging.h"
#include "raft/missing_entries.h"
#include "raft/raft.h"

namespace flatlog {

// The pauses of a leader are what handovers are for, and the budget limits those.
void Raft::measure_host_noise(Nanoseconds elapsed_ns) {
  const Nanoseconds timeout_ns = context_.options.handover_timeout_ns;
  if (is_leader() || context_.options.is_observer || !context_.host_noise.record_cycle(elapsed_ns, timeout_ns)) return;
  log_message(LogLevel::kWarning,
              "replica {} is no successor while its host repeatedly pauses it for over handover_timeout_us={}",
              context_.options.id, timeout_ns / kMicrosecond);
}

void Raft::run_handover() {
  // The leader may not have seen kNoisyHostFlag yet.
  if (!silence_detector_.run_cycle() || context_.has_noisy_host()) return;
  if (context_.is_removed || !context_.is_verified() || !can_campaign()) return;
  log_message(LogLevel::kWarning, "replica {} takes over from replica {}, which a majority does not hear",
              context_.options.id, timer_.get_last_leader_id());
  context_.handover_budget.add_debt(HandoverBudget::kHandoverCostNs, context_.now_ns);
  become_candidate(CandidacyCause::kHandover);
}

// These frames promise nothing, and do not count as answers for a recovery set.
InputStatus Raft::handle_silence_frame(ReplicaId sender_id, Bytes frame) {
  if (!context_.log.get_membership().has_voter(sender_id)) return InputStatus::kRejected;
  if (!std::holds_alternative<Follower>(role_) || context_.is_vote_unsaved() || context_.is_removed)
    return InputStatus::kDone;
  const Peer& sender = context_.peers.get_or_add_peer(sender_id);
  if (is_response(load_struct<FrameHeader>(frame).type)) {
    silence_detector_.handle_response(sender, load_struct<SilenceResponse>(frame));
  } else if (silence_detector_.handle_probe(sender, load_struct<SilenceProbe>(frame)) &&
             std::exchange(postponed_term_, context_.state.term) != context_.state.term) {
    timer_.postpone_deadline(context_.timing.min_idle_timeout_ns);
  }
  return InputStatus::kDone;
}

void Raft::handle_missing_entries(Bytes entries) {
  if (auto* candidate = std::get_if<Candidate>(&role_)) {
    if (candidate->get_cause() == CandidacyCause::kHandover && append_missing_entries(context_, entries))
      candidate->repeat_requests();
  } else if (std::holds_alternative<Follower>(role_) && silence_detector_.get_successor_id() == context_.options.id) {
    append_missing_entries(context_, entries);
  }
}

// The leader may have resumed since the probes. This replica now has the successor's term, so its log grows no further.
void Raft::assist_successor(const Peer& successor, const VoteRequest& request) {
  if (request.proposed_term != context_.state.term || context_.state.voted_for == context_.state.incarnation_id) return;
  if (std::exchange(charged_term_, request.proposed_term) != request.proposed_term)
    context_.handover_budget.add_debt(HandoverBudget::kHandoverCostNs, context_.now_ns);
  send_missing_entries(context_, successor, request.last_id);
}

HandoverStatus Raft::get_handover_status() const {
  return {.timeout_ns = context_.options.handover_timeout_ns,
          .successor_id = is_leader() ? get_leader().get_successor_id() : silence_detector_.get_successor_id(),
          .handover_count = handover_count_,
          .suspension_ns = context_.handover_budget.get_suspension_ns(context_.now_ns)};
}

}  // namespace flatlog
