#include "raft/availability/silence_detector.h"

#include "raft/missing_entries.h"

namespace flatlog {
namespace {

// Of the handover timeout.
constexpr int kMaxCycleGapDivisor = 4;  // A longer gap between cycles is this replica's own pause.
constexpr int kProbeIntervalDivisor = 16;
constexpr int kMinProbingDivisor = 8;

}  // namespace

void SilenceDetector::handle_notice(const SuccessorNotice& notice) {
  record_leader_contact();
  term_ = context_.state.term;
  timeout_ns_ = std::clamp(notice.timeout_ns, kMinHandoverTimeoutNs, kSecond);
  successor_id_ = static_cast<ReplicaId>(notice.successor_id);
  context_.handover_budget.set_debt(notice.debt_ns, context_.now_ns);
}

bool SilenceDetector::run_cycle() {
  const Nanoseconds monotonic_ns = context_.monotonic_ns;
  silence_ns_ += std::min(monotonic_ns - std::exchange(cycle_ns_, monotonic_ns), timeout_ns_ / kMaxCycleGapDivisor);
  // The first probes wake the idle links, and fetch the entries that only other voters have received.
  if (successor_id_ != context_.options.id || (silence_ns_ < timeout_ns_ / 2 && !has_leader_exited_)) return false;
  const auto has_confirmed = [&](const Peer& peer) {
    const Confirmation& confirmation = confirmations_[context_.peers.get_slot_index(peer)];
    return context_.is_local(peer) ||
           (confirmation.silence_number == silence_number_ && monotonic_ns - confirmation.arrival_ns < timeout_ns_);
  };
  if (is_leader_silent() && context_.peers.count_voters(has_confirmed) >= context_.peers.get_quorum_size()) return true;
  if (monotonic_ns >= next_probe_ns_) send_probes();
  return false;
}

void SilenceDetector::send_probes() {
  // The interval grows if only this replica is cut off.
  next_probe_ns_ = context_.monotonic_ns + std::max(timeout_ns_, silence_ns_) / kProbeIntervalDivisor;
  const SilenceProbe probe{context_.make_header(PeerMessageType::kSilenceProbe, sizeof(SilenceProbe)), silence_number_,
                           context_.log.get_last_id(), has_leader_exited_ ? 1U : 0U};
  for (const Peer* peer : context_.peers.get_voters()) {
    if (!context_.is_local(*peer)) context_.host.send_frame(*peer, view_bytes(probe));
  }
}

bool SilenceDetector::handle_probe(const Peer& sender, const SilenceProbe& probe) {
  if (probe.header.term != context_.state.term || sender.id != get_successor_id()) return false;
  has_leader_exited_ |= is_disconnected_ && probe.has_leader_exited != 0;
  // While the leader is heard, the successor gets these entries from it or needs none.
  if (has_leader_exited_ || silence_ns_ >= timeout_ns_ / 2) send_missing_entries(context_, sender, probe.last_id);
  // After a stall of the thread that receives frames, a probe may be read just before the leader's requests.
  if (confirmation_silence_ns_ == 0)
    confirmation_silence_ns_ = std::max(timeout_ns_, silence_ns_ + timeout_ns_ / kMinProbingDivisor);
  const bool is_silent = has_leader_exited_ || silence_ns_ >= confirmation_silence_ns_;
  // The candidacy deposes the leader even if it fails, so only a replica that could vote at once confirms.
  const bool confirms = is_silent && context_.is_verified() && !context_.disk.is_stalled;
  const SilenceResponse response{context_.make_header(PeerMessageType::kSilenceResponse, sizeof(SilenceResponse)),
                                 probe.silence_number, confirms ? 1U : 0U, has_leader_exited_ ? 1U : 0U};
  context_.host.send_frame(sender, view_bytes(response));
  return confirms;
}

void SilenceDetector::handle_response(const Peer& sender, const SilenceResponse& response) {
  if (response.header.term != context_.state.term || response.silence_number != silence_number_) return;
  has_leader_exited_ |= is_disconnected_ && response.has_leader_exited != 0;
  confirmations_[context_.peers.get_slot_index(sender)] = {response.is_confirmed != 0 ? silence_number_ : 0,
                                                           context_.monotonic_ns};
}

}  // namespace flatlog
