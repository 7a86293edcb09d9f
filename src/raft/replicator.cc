#include "raft/replicator.h"

#include "raft/recovery/read_only_follower.h"

namespace flatlog {
namespace {

// Distances from the commit index, as fractions of the ring.
constexpr std::size_t kFetchLagDivisor = 16;   // A follower further behind fetches.
constexpr std::size_t kResumeLagDivisor = 32;  // A fetching follower this close gets entries again.
// So does one whose entries arrive this late, because a fetch has other sources and several connections. It continues
// until the leader has only a little to send.
constexpr Nanoseconds kMaxLagDurationNs = 2 * kSecond;
constexpr std::size_t kSlowRouteResumeLagDivisor = 512;

constexpr int kMaxAppendsPerCycle = 8;
// An idle leader announces a new commit index after this fraction of the heartbeat interval.
constexpr int kCommitNoticeDivisor = 10;
// While followers relay, the link has little room for the 300 bytes of headers that each batch takes.
constexpr Nanoseconds kMinRelayingIntervalNs = 20 * kMicrosecond;

}  // namespace

Replicator::Replicator(RaftContext& context, const RecoveryQuorum& recovery) : context_(context), recovery_(recovery) {
  for (const Peer* peer : context.peers.get_others()) reset_progress(*peer);
  get_mutable_progress(context.peers.get_local()).apply_delay = {context.log.get_commit_index(),
                                                                 context.apply_clock_ns};
}

void Replicator::reset_progress(const Peer& peer) {
  get_mutable_progress(peer) = {.next_index = context_.log.get_last_index() + 1,
                                .stream_id = ++last_stream_id_,
                                .apply_delay = {context_.log.get_commit_index(), context_.apply_clock_ns},
                                .relative_apply_delay = {context_.applied_results.index, context_.now_ns}};
  relay_planner_.forget_peer(peer);
}

// The leader writes in parallel with its followers, so it counts only its durable index (dissertation, section 10.2.1).
void Replicator::record_local_progress(std::uint64_t read_round) {
  Progress& local = get_mutable_progress(context_.peers.get_local());
  local.write_delay.record_indexes(context_.log.get_last_index(), context_.disk.durable_index,
                                   context_.disk.durable_index > local.match_index, context_.now_ns);
  local.match_index = context_.disk.durable_index;
  if (!context_.disk.has_deleted_file) local.intact_match_index = local.match_index;
  local.last_response_ns = context_.now_ns;
  local.apply_delay.record_applied_index(context_.applied_results.index, context_.log.get_commit_index(),
                                         context_.apply_clock_ns);
  if (!context_.is_verified()) return;
  local.verified_match_index = local.match_index;
  local.verified_read_round = read_round;
  local.verified_response_ns = context_.now_ns;
}

void Replicator::handle_response(const Peer& peer, const AppendResponse& response) {
  Progress& progress = get_mutable_progress(peer);
  const Nanoseconds now_ns = context_.now_ns;
  record_lag(progress, response);
  progress.write_delay.record_indexes(response.received_index, response.match_index,
                                      response.match_index > progress.match_index, now_ns);
  progress.last_response_ns = now_ns;
  progress.received_index = std::max(progress.received_index, response.received_index);
  progress.match_index = std::max(progress.match_index, response.match_index);
  if (response.header.log_space != LogSpace::kFileLost) {
    progress.intact_match_index = std::max(progress.intact_match_index, response.match_index);
  }
  if (progress.match_index >= progress.target_index) {
    progress.reached_target_ns = std::exchange(progress.target_ns, now_ns);
    progress.target_index = context_.log.get_commit_index();
  }
  // A replica that may have an old disk may have forgotten a vote for a later leader, so its response proves nothing.
  if (peer.is_verified()) {
    progress.verified_response_ns = now_ns;
    progress.verified_match_index = std::max(progress.verified_match_index, response.match_index);
    progress.verified_read_round = std::max(progress.verified_read_round, response.read_round);
  }
  CHECK_LE(std::max(progress.verified_match_index, progress.intact_match_index), progress.match_index);
  CHECK_LE(progress.match_index, progress.received_index);
  record_results(progress, response);
  progress.pacer.record_response(response.received_index, now_ns);
  relay_planner_.record_response(peer, response);
  if (response.stream_id != progress.stream_id) return;
  const std::size_t resume_lag_divisor = progress.has_slow_route ? kSlowRouteResumeLagDivisor : kResumeLagDivisor;
  const bool needs_rewind = progress.is_fetching ? is_lag_below(response.received_index, resume_lag_divisor)
                                                 : response.status != AppendStatus::kAccepted;
  if (!needs_rewind) return;
  progress.is_fetching = progress.has_slow_route = false;
  progress.next_index = response.received_index + 1;
  progress.pacer.forget_batches();
  progress.stream_id = ++last_stream_id_;
  if (response.status == AppendStatus::kBusy) progress.resume_ns = now_ns + context_.options.heartbeat_interval_ns;
}

void Replicator::record_lag(Progress& progress, const AppendResponse& response) const {
  const Nanoseconds now_ns = context_.now_ns;
  if (response.received_index >= progress.lacking_index || response.status == AppendStatus::kBusy ||
      progress.is_fetching || now_ns - progress.last_response_ns > kMaxLagDurationNs / 2) {
    progress.lacking_index = context_.log.get_commit_index();
    progress.lacking_start_ns = now_ns;
  } else if (now_ns - progress.lacking_start_ns >
             std::max(kMaxLagDurationNs, 4 * context_.options.election_timeout_ns)) {
    progress.has_slow_route = !is_lag_below(response.received_index, kSlowRouteResumeLagDivisor);
  }
}

void Replicator::record_results(Progress& progress, const AppendResponse& response) {
  if (response.applied.index >= progress.applied.index) progress.applied = response.applied;
  progress.apply_delay.record_applied_index(progress.applied.index, context_.log.get_commit_index(),
                                            context_.apply_clock_ns);
  progress.relative_apply_delay.record_applied_index(progress.applied.index, context_.applied_results.index,
                                                     context_.now_ns);
  progress.has_other_build = response.build_id != context_.options.build_id;
  if (progress.has_other_build) {
    has_seen_other_build_ = true;
  } else {
    progress.same_build_index = std::max(progress.same_build_index, response.received_index);
  }
}

// Returns whether replies may wait for the member's results.
bool Replicator::needs_results(const Progress& progress) const {
  return progress.last_response_ns != 0 && !progress.is_fetching &&
         (progress.has_other_build || progress.applied.index < term_start_index_);
}

void Replicator::send_appends(const Announcement& announcement) {
  relay_planner_.update_due_routes();
  // A relay request follows the entries that it names.
  for (const bool is_relayed : {false, true}) {
    for (Peer* peer : context_.peers.get_others()) {
      if ((relay_planner_.get_relay(*peer) != nullptr) == is_relayed) replicate_to(*peer, announcement);
    }
  }
}

void Replicator::replicate_to(Peer& peer, const Announcement& announcement) {
  Progress& progress = get_mutable_progress(peer);
  const ReplicatedLog& log = context_.log;
  // A slow follower holds no ring space, so it can never make the leader refuse commands.
  if (!progress.is_fetching && (progress.has_slow_route || !is_lag_below(progress.next_index - 1, kFetchLagDivisor))) {
    progress.is_fetching = true;
    progress.stream_id = ++last_stream_id_;
    progress.last_send_ns = 0;
  }
  if (progress.is_fetching) progress.next_index = log.get_last_index() + 1;
  const bool is_relayed = relay_planner_.get_relay(peer) != nullptr;
  const Index previous_next_index = progress.next_index;
  const bool is_heartbeat_due = context_.now_ns - progress.last_send_ns >= context_.timing.liveness_interval_ns;
  const bool is_batch_due = is_relayed || is_heartbeat_due || progress.pacer.is_batch_due(context_.now_ns);
  if (context_.now_ns >= progress.resume_ns && (is_batch_due || has_full_frame(progress)))
    send_entries(peer, announcement);
  const bool has_new_commit = progress.sent_commit_index < log.get_commit_index() && !progress.is_fetching;
  // A member applies only what it knows to be committed.
  const Nanoseconds notice_delay_ns =
      needs_results(progress) ? 0 : context_.options.heartbeat_interval_ns / kCommitNoticeDivisor;
  const bool is_notice_due =
      has_new_commit && context_.now_ns - std::max(progress.last_send_ns, progress.last_relay_ns) >= notice_delay_ns;
  // The fastest quorum confirms reads, so a relayed follower's round waits for its next entries or heartbeat.
  const bool has_new_round = progress.sent_read_round < announcement.read_round && !is_relayed;
  const bool needs_heartbeat = is_heartbeat_due && progress.last_send_ns != context_.now_ns;
  bool has_sent = progress.next_index != previous_next_index;
  if (is_batch_due && (has_new_round || is_notice_due || needs_heartbeat))
    has_sent |= send_append(peer, progress.next_index - 1, announcement);
  if (!has_sent || progress.is_fetching) return;
  progress.pacer.record_batch(progress.next_index - 1, context_.now_ns,
                              relay_planner_.is_relaying() ? kMinRelayingIntervalNs : 0);
  if (progress.next_index != previous_next_index) relay_planner_.record_send(peer);
}

bool Replicator::has_full_frame(const Progress& progress) const {
  return context_.log.get_ring().get_bytes_after(progress.next_index - 1) >= max_append_bytes_;
}

void Replicator::send_entries(Peer& peer, const Announcement& announcement) {
  const Progress& progress = get_progress(peer);
  const Peer* relay = relay_planner_.get_relay(peer);
  const Index end_index = relay == nullptr ? context_.log.get_last_index() : get_progress(*relay).next_index - 1;
  for (int count = 0; count < kMaxAppendsPerCycle && progress.next_index <= end_index; ++count) {
    const Index last_index =
        context_.log.get_ring().find_last_fitting(progress.next_index, end_index, max_append_bytes_);
    if (relay != nullptr) {
      send_relay_request(peer, *relay, last_index, announcement);
    } else if (!send_append(peer, last_index, announcement)) {
      return;
    }
  }
}

void Replicator::send_relay_request(const Peer& peer, const Peer& relay, Index last_index,
                                    const Announcement& announcement) {
  Progress& progress = get_mutable_progress(peer);
  const RelayRequest request{.header = context_.make_header(PeerMessageType::kRelayRequest, sizeof(RelayRequest)),
                             .recipient_id = peer.id,
                             .previous_index = progress.next_index - 1,
                             .last_id = context_.log.get_ring().get_entry_id(last_index),
                             .commit_index = context_.log.get_commit_index(),
                             .stream_id = progress.stream_id,
                             .read_round = announcement.read_round};
  context_.host.send_frame(relay, view_bytes(request));
  progress.next_index = last_index + 1;
  progress.last_relay_ns = context_.now_ns;
  progress.sent_commit_index = request.commit_index;
  progress.sent_read_round = request.read_round;
}

bool Replicator::send_append(Peer& peer, Index last_index, const Announcement& announcement) {
  Progress& progress = get_mutable_progress(peer);
  CHECK_LE(progress.next_index - 1, last_index);
  CHECK_LE(last_index, context_.log.get_last_index());
  PeerHeader header = context_.make_header(PeerMessageType::kAppendRequest, sizeof(AppendRequest));
  header.ring_size_log2 = context_.min_ring_size_log2;
  if (context_.now_ns - std::max(progress.last_response_ns, term_start_ns_) > context_.options.election_timeout_ns) {
    header.frame.reserved |= kNoResponseFlag;
  }
  if (is_new_member(context_, peer)) header.frame.reserved |= kNewMemberFlag;
  // A heartbeat overtakes relayed entries, so it follows the last acknowledged one. A follower that has restarted
  // needs that to know which of its entries the commit index covers.
  const bool is_relayed = relay_planner_.get_relay(peer) != nullptr && !progress.is_fetching;
  const Index previous_index = is_relayed ? progress.match_index : progress.next_index - 1;
  const EntryId previous_id = is_relayed && previous_index < context_.log.get_base_index()
                                  ? EntryId()
                                  : context_.log.get_ring().get_entry_id(previous_index);
  const AppendRequest request{.header = header,
                              .previous_id = previous_id,
                              .commit_index = context_.log.get_commit_index(),
                              .stream_id = progress.stream_id,
                              .read_round = announcement.read_round,
                              .rejoin_index = announcement.committed_rejoin_index,
                              .recipient_incarnation_id = recovery_.get_recorded_incarnation_id(peer),
                              .is_fetch_needed = progress.is_fetching ? 1U : 0U,
                              .needs_results = needs_results(progress) ? 1U : 0U};
  context_.record_request(peer);
  if (!context_.host.send_append(peer, request, is_relayed ? 0 : last_index)) return false;
  progress.next_index = last_index + 1;
  progress.last_send_ns = context_.now_ns;
  progress.sent_commit_index = request.commit_index;
  progress.sent_read_round = request.read_round;
  return true;
}

bool Replicator::is_lag_below(Index index, std::size_t ring_divisor) const {
  const ReplicatedLog& log = context_.log;
  if (index >= log.get_commit_index()) return true;
  const EntryRing& ring = log.get_ring();
  return index >= log.get_base_index() &&
         (ring.get_bytes_after(index) - ring.get_bytes_after(log.get_commit_index())) * ring_divisor <=
             ring.get_capacity_bytes();
}

}  // namespace flatlog
