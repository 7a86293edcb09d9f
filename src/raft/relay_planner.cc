#include "raft/relay_planner.h"

#include "base/logging.h"
#include "raft/replicator.h"

namespace flatlog {
namespace {

// A route has a queue above this delay plus a quarter of its round trip, if it also holds this many bytes.
constexpr Nanoseconds kMinQueueDelayNs = 150 * kMicrosecond;
constexpr std::size_t kMinQueueBytes = 16 * kKibibyte;
// Well below the 4 ms of queue at which admission starts to refuse.
constexpr Nanoseconds kMinCongestionDurationNs = kMillisecond;
// A relay that fails a recipient is avoided for it, at first briefly, because a direct copy may saturate the link.
constexpr Nanoseconds kMinRetryIntervalNs = 10 * kMillisecond;
constexpr Nanoseconds kMaxRetryIntervalNs = 10 * kSecond;
constexpr int kResponseHeartbeatCount = 2;
constexpr int kWriteDelayGainDivisor = 16;
constexpr int kJitterFactor = 8;
// A relay's link may be slow once its delay exceeds this multiple of what a recipient has had, plus the margin.
constexpr int kTrialDelayFactor = 4;
constexpr Nanoseconds kTrialDelayMarginNs = kMillisecond;
constexpr Nanoseconds kMinTrialIntervalNs = kSecond;

// A change of route resends the entries in flight, which prolongs the queue of a saturated link. So a route changes
// only for a delay beyond the jitter, which grows with the delay of the fastest route.
template <typename Routes>
Nanoseconds estimate_jitter_ns(const RaftContext& context, const Routes& routes) {
  Nanoseconds delay_ns = 0;
  for (const Peer* peer : context.peers.get_others()) {
    const Nanoseconds route_delay_ns = routes[context.peers.get_slot_index(*peer)].write_delay_ns;
    if (delay_ns == 0 || (route_delay_ns != 0 && route_delay_ns < delay_ns)) delay_ns = route_delay_ns;
  }
  return std::min(kJitterFactor * delay_ns, context.options.election_timeout_ns * 3 / 4);
}

}  // namespace

const Progress& RelayPlanner::get_progress(const Peer& peer) const {
  return progress_[context_.peers.get_slot_index(peer)];
}

void RelayPlanner::forget_peer(const Peer& peer) {
  get_route(peer) = {};
  next_update_ns_ = 0;
}

void RelayPlanner::record_send(const Peer& peer) {
  Route& route = get_route(peer);
  if (route.sample_index) return;
  route.sample_index = get_progress(peer).next_index - 1;
  route.sample_start_ns = context_.now_ns;
}

void RelayPlanner::record_response(const Peer& peer, const AppendResponse& response) {
  if (context_.options.replication_mode == ReplicationMode::kDirect) return;
  Route& route = get_route(peer);
  if (route.sample_index && get_progress(peer).match_index >= *route.sample_index) {
    const Nanoseconds sample_ns = context_.now_ns - route.sample_start_ns;
    if (route.is_in_trial) end_trial(route, sample_ns);
    route.write_delay_ns +=
        (sample_ns - route.write_delay_ns) / (route.write_delay_ns == 0 ? 1 : kWriteDelayGainDivisor);
    // The average lags behind a rise, and a single sample may be unusually low.
    const Nanoseconds delay_ns = std::max(route.write_delay_ns, sample_ns);
    if (route.relay == nullptr || delay_ns < route.min_write_delay_ns) route.min_write_delay_ns = delay_ns;
    route.sample_index.reset();
  }
  detect_relay_failure(peer, response);
  track_queue(peer);
}

// Only responses count, so a recipient that has paused does not blame its relay. A refusal shows that frames arrive.
void RelayPlanner::detect_relay_failure(const Peer& peer, const AppendResponse& response) {
  Route& route = get_route(peer);
  const Progress& progress = get_progress(peer);
  const Nanoseconds now_ns = context_.now_ns;
  const bool has_progress = std::exchange(route.received_index, progress.received_index) != progress.received_index;
  // A recipient that has restarted may know less than its earlier responses showed.
  if (get_relay(peer) == nullptr || has_progress || response.status != AppendStatus::kAccepted ||
      response.received_index >= context_.log.get_last_index()) {
    route.stall_start_ns = 0;
    return;
  }
  if (route.stall_start_ns == 0) route.stall_start_ns = now_ns;
  const AppendPacer& relay_pacer = get_progress(*route.relay).pacer;
  const Nanoseconds round_trips_ns =
      progress.pacer.get_min_round_trip_ns() + relay_pacer.get_min_round_trip_ns() + relay_pacer.get_queue_delay_ns();
  const Nanoseconds timeout_ns =
      context_.options.heartbeat_interval_ns + 2 * round_trips_ns + estimate_jitter_ns(context_, routes_);
  if (now_ns - route.stall_start_ns < timeout_ns) return;
  const bool is_persistent = now_ns - route.failure_ns < 2 * route.retry_interval_ns + 8 * timeout_ns;
  route.retry_interval_ns =
      std::clamp(is_persistent ? 4 * route.retry_interval_ns : 0, kMinRetryIntervalNs, kMaxRetryIntervalNs);
  route.failure_ns = now_ns;
  route.relay_retry_ns[context_.peers.get_slot_index(*route.relay)] = now_ns + route.retry_interval_ns;
  route.stall_start_ns = next_update_ns_ = 0;
  if (route.retry_interval_ns < kMaxRetryIntervalNs) return;
  log_message(LogLevel::kWarning, "replica {} does not receive the entries that replica {} relays; check their link",
              peer.id, route.relay->id);
}

bool RelayPlanner::is_responding(const Peer& peer) const {
  const Progress& progress = get_progress(peer);
  const Nanoseconds timeout_ns = kResponseHeartbeatCount * context_.options.heartbeat_interval_ns +
                                 progress.pacer.get_min_round_trip_ns() + estimate_jitter_ns(context_, routes_);
  return progress.last_response_ns != 0 && context_.now_ns - progress.last_response_ns <= timeout_ns &&
         !progress.is_fetching;
}

std::size_t RelayPlanner::get_bytes_after(Index index) const {
  const EntryRing& ring = context_.log.get_ring();
  return index < context_.log.get_base_index() ? ring.get_capacity_bytes() : ring.get_bytes_after(index);
}

// A link with spare capacity soon drains the queue that a stall or a burst has left.
void RelayPlanner::track_queue(const Peer& peer) {
  Route& route = get_route(peer);
  const Progress& progress = get_progress(peer);
  const bool has_delay = route.relay == nullptr && progress.pacer.get_queue_delay_ns() >
                                                       kMinQueueDelayNs + progress.pacer.get_min_round_trip_ns() / 4;
  const std::size_t backlog_bytes = has_delay ? get_bytes_after(progress.received_index) : 0;
  if (backlog_bytes < std::min(kMinQueueBytes, context_.log.get_ring().get_capacity_bytes() / 16)) {
    route.congestion_start_ns = 0;
  } else if (route.congestion_start_ns == 0 || 2 * backlog_bytes < route.max_backlog_bytes) {
    route.congestion_start_ns = context_.now_ns;
    route.max_backlog_bytes = backlog_bytes;
  } else {
    route.max_backlog_bytes = std::max(route.max_backlog_bytes, backlog_bytes);
    if (!is_relaying() && is_link_saturated()) next_update_ns_ = 0;
  }
}

// A queue that all followers have is the leader's.
bool RelayPlanner::is_link_saturated() const {
  bool has_direct_follower = false;
  for (const Peer* peer : context_.peers.get_others()) {
    const Route& route = get_route(*peer);
    if (route.relay != nullptr || !is_responding(*peer)) continue;
    if (route.congestion_start_ns == 0 || context_.now_ns - route.congestion_start_ns < kMinCongestionDurationNs)
      return false;
    has_direct_follower = true;
  }
  return has_direct_follower;
}

void RelayPlanner::update_mode() {
  if (context_.options.replication_mode != ReplicationMode::kAuto) return;
  RelaySchedule::Sample sample{context_.now_ns, is_link_saturated(),
                               get_bytes_after(std::exchange(sampled_index_, context_.log.get_last_index()))};
  for (const Peer* peer : context_.peers.get_others())
    sample.round_trip_ns = std::max(sample.round_trip_ns, get_progress(*peer).pacer.get_min_round_trip_ns());
  const bool was_relaying = is_relaying();
  schedule_.record_sample(sample);
  // The shorter periods can be frequent.
  if (is_relaying() == was_relaying || schedule_.get_duration_ns() < kSecond) return;
  if (was_relaying) {
    log_message(LogLevel::kInfo, "replica {} sends to every follower itself again", context_.options.id);
  } else {
    log_message(LogLevel::kInfo, "replica {} asks followers to relay for {} s, because its link is saturated",
                context_.options.id, schedule_.get_duration_ns() / kSecond);
  }
}

// A change of route needs no rewind. If it reorders entries, a mismatch response causes one.
void RelayPlanner::update_routes() {
  next_update_ns_ = context_.now_ns + context_.options.heartbeat_interval_ns;
  update_mode();
  const PerPeer<bool> is_in_quorum = is_relaying() ? select_fastest_quorum() : PerPeer<bool>{};
  PerPeer<int> recipient_counts{};
  for (const Peer* peer : context_.peers.get_others()) {
    const Peer* relay = select_relay(*peer, is_in_quorum, recipient_counts);
    if (relay != nullptr) ++recipient_counts[context_.peers.get_slot_index(*relay)];
    Route& route = get_route(*peer);
    if (std::exchange(route.relay, relay) != relay) route.stall_start_ns = route.congestion_start_ns = 0;
    update_trial(route);
  }
}

// A recipient's delay includes its relay's link, so only a direct route shows whether that link is the slow part. The
// relay keeps its own direct route meanwhile, because the recipient's link may be slower still.
void RelayPlanner::update_trial(Route& route) {
  if (route.relay == nullptr) {
    route.is_in_trial = false;
    return;
  }
  const Nanoseconds relay_delay_ns = get_route(*route.relay).write_delay_ns;
  if (route.is_in_trial) {
    const Nanoseconds sample_ns = context_.now_ns - route.sample_start_ns;
    if (route.sample_index && sample_ns > relay_delay_ns) end_trial(route, sample_ns);
  } else if (context_.now_ns >= route.next_trial_ns &&
             relay_delay_ns > (kTrialDelayFactor * route.min_write_delay_ns) + kTrialDelayMarginNs) {
    route.is_in_trial = true;
    route.next_trial_ns = context_.now_ns + kMinTrialIntervalNs;
    route.sample_index.reset();
  }
}

// If the whole network is slow, `sample_ns` is high, so no further trial follows.
void RelayPlanner::end_trial(Route& route, Nanoseconds sample_ns) {
  route.is_in_trial = false;
  route.min_write_delay_ns = sample_ns;
  if (2 * sample_ns >= get_route(*route.relay).write_delay_ns) return;
  route.relay = nullptr;
  route.write_delay_ns = sample_ns;
  next_update_ns_ = 0;
}

// A relayed follower replaces a direct one only if it is twice as fast, so that noise changes no route.
Nanoseconds RelayPlanner::get_rank_delay_ns(const Peer& peer) const {
  const Route& route = get_route(peer);
  const Nanoseconds delay_ns =
      std::max(route.write_delay_ns, route.sample_index ? context_.now_ns - route.sample_start_ns : 0);
  return route.relay == nullptr ? delay_ns : 2 * delay_ns + estimate_jitter_ns(context_, routes_);
}

PerPeer<bool> RelayPlanner::select_fastest_quorum() const {
  const PeerTable& peers = context_.peers;
  PerPeer<bool> is_in_quorum{};
  for (std::size_t count = context_.log.get_membership().has_voter(context_.options.id) ? 1 : 0;
       count < peers.get_quorum_size(); ++count) {
    const Peer* fastest = nullptr;
    for (const Peer* peer : peers.get_voters()) {
      if (context_.is_local(*peer) || is_in_quorum[peers.get_slot_index(*peer)] || !is_responding(*peer) ||
          !peer->is_verified()) {
        continue;
      }
      if (fastest == nullptr || get_rank_delay_ns(*peer) < get_rank_delay_ns(*fastest)) fastest = peer;
    }
    // Without a working majority, nothing is gained by depending on one of its members.
    if (fastest == nullptr) return {};
    is_in_quorum[peers.get_slot_index(*fastest)] = true;
  }
  return is_in_quorum;
}

const Peer* RelayPlanner::select_relay(const Peer& peer, const PerPeer<bool>& is_in_quorum,
                                       const PerPeer<int>& recipient_counts) const {
  const PeerTable& peers = context_.peers;
  if (is_in_quorum[peers.get_slot_index(peer)] || peer.header.feature_level < kRelayFeatureLevel ||
      get_progress(peer).last_response_ns == 0 || get_progress(peer).is_fetching) {
    return nullptr;
  }
  const auto get_cost = [&](const Peer& relay) {
    return std::pair(relay.placement.site != peer.placement.site, recipient_counts[peers.get_slot_index(relay)]);
  };
  const Peer* best = nullptr;
  for (const Peer* relay : peers.get_voters()) {
    const std::size_t slot_index = peers.get_slot_index(*relay);
    if (!is_in_quorum[slot_index] || relay->header.feature_level < kRelayFeatureLevel ||
        context_.now_ns < get_route(peer).relay_retry_ns[slot_index]) {
      continue;
    }
    if (best == nullptr || get_cost(*relay) < get_cost(*best)) best = relay;
  }
  return best;
}

}  // namespace flatlog
