#include "raft/availability/leader_preference.h"

namespace flatlog {
namespace {

constexpr int kMaxBackoffExponent = 6;

}  // namespace

LeaderPreference::LeaderPreference(RaftContext& context, const HealthModel& health, const MemberReports& reports)
    : context_(context), health_(health), reports_(reports) {
  // The last transfer has lasted for the longest delay.
  ReturnBackoff& backoff = context.return_backoff;
  if (context.now_ns - backoff.last_transfer_ns >= context.options.leader_return_delay_ns << kMaxBackoffExponent)
    backoff.transfer_count = 0;
}

// Without entries, no sample replaces a slow one, and a transfer delays no commit.
bool LeaderPreference::is_slow(const Peer& peer) const {
  const Nanoseconds idle_ns = context_.get_log_time_ns() - context_.log.get_last_timestamp_ns();
  return health_.get_health(peer).is_slow && idle_ns < context_.timing.stall_retention_ns;
}

// A candidacy deposes this leader even if it fails, so the voter must have shown that it reaches a majority.
bool LeaderPreference::is_qualified(const Peer& peer) const {
  const MemberReport& report = reports_.get_report(peer).member;
  if (report.placement.id != peer.id ||
      report.placement.leader_priority <= context_.peers.get_local().placement.leader_priority) {
    return false;
  }
  const PeerHealth health = health_.get_health(peer);
  const auto is_reachable = [&](const Peer& voter, const PeerHealth& voter_health) {
    return voter_health.can_store_entries() && (context_.is_local(voter) || &voter == &peer ||
                                                context_.peers.has_voter_bit(report.responding_voter_mask, voter));
  };
  return health.can_confirm_results() && health.can_store_entries() && !health.has_stalled_recently &&
         health.apply != ApplyHealth::kBacklogged && health_.has_majority(is_reachable);
}

void LeaderPreference::run_timer() {
  if (context_.options.leader_return_delay_ns == 0) return;
  const PerPeer<Nanoseconds> previous_ns = std::exchange(qualified_since_ns_, {});
  for (const Peer* peer : context_.peers.get_voters()) {
    const std::size_t index = context_.peers.get_slot_index(*peer);
    if (!is_slow(*peer)) last_fast_ns_[index] = context_.now_ns;
    // Any disk has a few slow writes now and then, so these only postpone a transfer that is due.
    if (is_qualified(*peer) && context_.now_ns - last_fast_ns_[index] < context_.options.disk_stall_timeout_ns)
      qualified_since_ns_[index] = previous_ns[index] != 0 ? previous_ns[index] : context_.now_ns;
  }
}

// A voter of a lower priority that has qualified earlier is not chosen, because a second transfer would follow.
const Peer* LeaderPreference::find_due_voter() const {
  const auto get_since_ns = [&](const Peer* peer) { return qualified_since_ns_[context_.peers.get_slot_index(*peer)]; };
  const Peer* best = *std::ranges::max_element(context_.peers.get_voters(), {}, [&](const Peer* peer) {
    return std::tuple(get_since_ns(peer) != 0, peer->placement.leader_priority, -get_since_ns(peer));
  });
  const Nanoseconds delay_ns = context_.options.leader_return_delay_ns << context_.return_backoff.transfer_count;
  return get_since_ns(best) != 0 && context_.now_ns - get_since_ns(best) >= delay_ns && !is_slow(*best) ? best
                                                                                                        : nullptr;
}

void LeaderPreference::record_transfer() {
  qualified_since_ns_ = {};
  ReturnBackoff& backoff = context_.return_backoff;
  backoff = {std::min(backoff.transfer_count + 1, kMaxBackoffExponent), context_.now_ns};
}

}  // namespace flatlog
