#include "raft/election_timer.h"

namespace flatlog {
namespace {

constexpr int kMaxBackoffExponent = 4;

}  // namespace

void ElectionTimer::reset_deadline() {
  // The first candidacy has the normal timeout. Later ones back off, for disks or links slower than it.
  const Nanoseconds timeout_ns = context_.options.election_timeout_ns
                                 << std::clamp(failed_candidacy_count_ - 1, 0, kMaxBackoffExponent);
  deadline_ns_ = context_.now_ns + draw_uniform(context_.random, timeout_ns, timeout_ns * 3 / 2);
}

void ElectionTimer::handle_expiry() {
  if (!has_recent_leader_contact()) forget_disconnect();
  reset_deadline();
}

void ElectionTimer::record_candidacy() {
  ++failed_candidacy_count_;
  reset_deadline();
}

void ElectionTimer::record_leader_contact() {
  failed_candidacy_count_ = 0;
  leader_contact_ns_ = context_.now_ns;
  forget_disconnect();
  reset_deadline();
}

bool ElectionTimer::has_recent_leader_contact() const {
  return context_.now_ns - leader_contact_ns_ < context_.options.election_timeout_ns;
}

void ElectionTimer::record_leader_disconnect(ReplicaId leader_id) {
  disconnected_leader_id_ = leader_id;
  // All followers notice at once. They campaign in the order of their ids, so that votes do not split.
  const auto rank = static_cast<Nanoseconds>(context_.peers.count_voters(
      [&](const Peer& peer) { return peer.id != leader_id && peer.id < context_.options.id; }));
  deadline_ns_ = context_.now_ns + context_.options.heartbeat_interval_ns * (1 + 7 * rank) / 10;
}

}  // namespace flatlog
