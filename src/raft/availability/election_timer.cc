#include "raft/availability/election_timer.h"

namespace flatlog {
namespace {

constexpr int kMaxBackoffExponent = 4;
constexpr int kAdvancedStaggerDivisor = 8;
// The silence timeout is this multiple of the longest recent gap between the leader's requests.
constexpr int kGapFactor = 3;

}  // namespace

void ElectionTimer::reset_deadline() {
  // The first candidacy has the normal timeout. Later ones back off, for disks or links slower than it.
  const Nanoseconds timeout_ns = context_.options.election_timeout_ns
                                 << std::clamp(failed_candidacy_count_ - 1, 0, kMaxBackoffExponent);
  // If priorities differ, the voters with the highest one share the first half of the range.
  const std::uint32_t priority = context_.peers.get_local().placement.leader_priority;
  const bool has_higher =
      context_.peers.count_voters([&](const Peer& peer) { return peer.placement.leader_priority > priority; }) > 0;
  const bool has_lower =
      context_.peers.count_voters([&](const Peer& peer) { return peer.placement.leader_priority < priority; }) > 0;
  const Nanoseconds min_ns = has_higher ? timeout_ns * 5 / 4 : timeout_ns;
  const Nanoseconds max_ns = has_lower && !has_higher ? timeout_ns * 5 / 4 : timeout_ns * 3 / 2;
  deadline_ns_ = context_.now_ns + draw_uniform(context_.random, min_ns, max_ns);
}

void ElectionTimer::handle_expiry() {
  if (!has_recent_leader_contact()) forget_disconnect();
  reset_deadline();
  if (disconnected_leader_id_ == 0) return;
  // The voters that defer to this pre-vote wait a full timeout, and would then start together with a random deadline.
  const Nanoseconds stagger_ns = get_stagger_ns(disconnected_leader_id_) / kAdvancedStaggerDivisor;
  deadline_ns_ = std::min(deadline_ns_, leader_contact_ns_ + get_idle_timeout_ns() + stagger_ns);
}

// Only after this term's leader has failed, because otherwise a candidate of this term may be about to win. The delay
// lets the outdated replica finish first if it has a majority without this one.
void ElectionTimer::advance_deadline(ReplicaId outdated_id) {
  if (leader_contact_term_ != context_.state.term) return;
  deadline_ns_ = std::min(deadline_ns_, context_.now_ns + get_stagger_ns(outdated_id) / kAdvancedStaggerDivisor);
}

void ElectionTimer::record_candidacy() {
  ++failed_candidacy_count_;
  reset_deadline();
}

void ElectionTimer::record_leader_contact(ReplicaId leader_id) {
  const Nanoseconds election_timeout_ns = context_.options.election_timeout_ns;
  // A longer gap is an outage, which no timeout would have tolerated.
  const Nanoseconds gap_ns = context_.monotonic_ns - leader_contact_monotonic_ns_;
  if (leader_contact_term_ == context_.state.term && gap_ns <= election_timeout_ns * 3 / 2) gaps_.record_gap(gap_ns);
  last_leader_id_ = leader_id;
  leader_contact_term_ = context_.state.term;
  leader_contact_monotonic_ns_ = context_.monotonic_ns;
  leader_contact_ns_ = context_.now_ns;
  failed_candidacy_count_ = 0;
  exit_term_.reset();
  forget_disconnect();

  const Nanoseconds timeout_ns = get_idle_timeout_ns();
  if (timeout_ns < election_timeout_ns) {
    deadline_ns_ = context_.now_ns + timeout_ns + get_stagger_ns(leader_id);
  } else {
    reset_deadline();
  }
}

Nanoseconds ElectionTimer::get_idle_timeout_ns() const {
  const Nanoseconds max_ns = context_.options.election_timeout_ns;
  if (!gaps_.has_enough_samples()) return max_ns;
  const Nanoseconds min_ns = std::min(context_.timing.min_loaded_idle_timeout_ns + gaps_.get_recent_gap_ns(),
                                      context_.timing.min_idle_timeout_ns);
  return std::min(std::max(kGapFactor * gaps_.get_longest_gap_ns(), min_ns), max_ns);
}

bool ElectionTimer::has_recent_leader_contact() const {
  return context_.now_ns - leader_contact_ns_ < get_idle_timeout_ns();
}

void ElectionTimer::record_leader_disconnect(ReplicaId leader_id, Nanoseconds delay_ns) {
  disconnected_leader_id_ = leader_id;
  deadline_ns_ = context_.now_ns + delay_ns + get_stagger_ns(leader_id);
}

// All followers notice a failure at once. They campaign in the order of their precedence, so that votes do not split.
Nanoseconds ElectionTimer::get_stagger_ns(ReplicaId excluded_id) const {
  const auto rank = static_cast<Nanoseconds>(context_.peers.count_voters([&](const Peer& peer) {
    return peer.id != excluded_id && peer.has_precedence_over(context_.peers.get_local());
  }));
  return context_.options.heartbeat_interval_ns * (1 + 35 * rank) / 50;
}

}  // namespace flatlog
