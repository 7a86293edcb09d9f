#include "raft/availability/peer_health.h"

namespace flatlog {
namespace {

// Of the ring: the distance from the commit index up to which a member is caught up.
constexpr std::size_t kCaughtUpLagDivisor = 64;

}  // namespace

PeerHealth HealthModel::get_health(const Peer& peer) const {
  PeerHealth health = context_.is_local(peer) ? compute_local_health() : compute_remote_health(peer);
  const History& history = history_[context_.peers.get_slot_index(peer)];
  health.has_exited = history.has_exited;
  health.is_slow = history.is_slow;
  health.is_disk_stalled = context_.is_disk_stalled(peer);
  health.has_stalled_recently =
      history.last_stall_ns != 0 && context_.now_ns - history.last_stall_ns < context_.timing.stall_retention_ns;
  health.has_diverged = peer.has_diverged();
  return health;
}

// The leader knows its applied index at all times, so only a sample that it has not reached shows a delay.
PeerHealth HealthModel::compute_local_health() const {
  return {.link = LinkHealth::kCurrent,
          .is_verified = context_.is_verified(),
          .log_space = context_.disk.get_log_space(),
          .log = LogHealth::kCaughtUp,
          .apply = classify_apply_delay(replicator_.get_progress(context_.peers.get_local()).apply_delay.target_ns),
          .applies_with_leader = true};
}

PeerHealth HealthModel::compute_remote_health(const Peer& peer) const {
  const Progress& progress = replicator_.get_progress(peer);
  const ApplyDelay& delay = progress.relative_apply_delay;
  const Nanoseconds sample_ns = std::max(context_.now_ns - delay.target_ns, delay.target_ns - delay.reached_target_ns);
  return {
      .link = classify_link(progress),
      .is_verified = peer.is_verified() && progress.verified_response_ns == progress.last_response_ns,
      .log_space = peer.header.log_space,
      .log = classify_log(progress),
      .is_fetching = progress.is_fetching,
      .apply = classify_apply_delay(progress.apply_delay.reached_target_ns),
      .applies_with_leader = delay.reached_target_ns != 0 && sample_ns < context_.timing.max_relative_apply_delay_ns};
}

LinkHealth HealthModel::classify_link(const Progress& progress) const {
  const Nanoseconds age_ns = context_.now_ns - progress.last_response_ns;
  if (age_ns > context_.options.election_timeout_ns) return LinkHealth::kTimedOut;
  if (age_ns > context_.timing.min_idle_timeout_ns) return LinkHealth::kIdle;
  return age_ns < context_.timing.max_response_age_ns ? LinkHealth::kCurrent : LinkHealth::kDelayed;
}

// A distance in bytes depends on the load and on the ring's size, and a member at a constant delay never closes it.
LogHealth HealthModel::classify_log(const Progress& progress) const {
  if (!progress.is_fetching && replicator_.is_lag_below(progress.match_index, kCaughtUpLagDivisor))
    return LogHealth::kCaughtUp;
  const bool has_reached_target = progress.reached_target_ns != 0 &&
                                  context_.now_ns - progress.reached_target_ns < context_.options.disk_stall_timeout_ns;
  return has_reached_target ? LogHealth::kKeepingUp : LogHealth::kBehind;
}

ApplyHealth HealthModel::classify_apply_delay(Nanoseconds sample_start_ns) const {
  const Nanoseconds delay_ns = context_.apply_clock_ns - sample_start_ns;
  if (delay_ns < context_.timing.max_current_apply_delay_ns) return ApplyHealth::kCurrent;
  return delay_ns < context_.options.disk_stall_timeout_ns ? ApplyHealth::kDelayed : ApplyHealth::kBacklogged;
}

void HealthModel::record_stalls() {
  for (const Peer* peer : context_.peers.get_voters()) {
    if (context_.is_disk_stalled(*peer) && get_health(*peer).can_acknowledge())
      history_[context_.peers.get_slot_index(*peer)].last_stall_ns = context_.now_ns;
  }
}

void HealthModel::update_slow_voters() {
  const auto find_slow_voters = [&](auto get_delay_ns, Nanoseconds margin_ns) {
    const Nanoseconds quorum_delay_ns = -context_.peers.get_quorum_value([&](const Peer& peer) {
      return get_health(peer).can_acknowledge() ? -get_delay_ns(replicator_.get_progress(peer)) : -INT64_MAX;
    });
    return context_.peers.compute_voter_mask([&](const Peer& peer) {
      return (get_delay_ns(replicator_.get_progress(peer)) - margin_ns) / 2 > quorum_delay_ns;
    });
  };
  const auto get_write_delay_ns = [](const Progress& progress) { return progress.write_delay.delay_ns; };
  const auto get_round_trip_ns = [](const Progress& progress) { return progress.pacer.get_min_round_trip_ns(); };
  const std::uint64_t slow_mask = find_slow_voters(get_write_delay_ns, context_.timing.slow_write_margin_ns) |
                                  find_slow_voters(get_round_trip_ns, context_.options.election_timeout_ns);
  for (const Peer* peer : context_.peers.get_voters())
    history_[context_.peers.get_slot_index(*peer)].is_slow = context_.peers.has_voter_bit(slow_mask, *peer);
}

}  // namespace flatlog
