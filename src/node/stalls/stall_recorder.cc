#include "node/stalls/stall_recorder.h"

#include <fmt/ranges.h>

#include "base/logging.h"
#include "node/peer/peer_router.h"

namespace flatlog {
namespace {

// Slow commits belong to one stall until none has come for the first time, but at most for the second.
constexpr Nanoseconds kStallSeparationNs = 2 * kMillisecond;
constexpr Nanoseconds kMaxStallSpanNs = 250 * kMillisecond;
// The voters have this long to answer, plus a multiple of the median commit latency.
constexpr Nanoseconds kMinInquiryTimeoutNs = 100 * kMillisecond;
constexpr Nanoseconds kInquiryTimeoutFactor = 4;
// Within this interval, a further stall gets a log line only if it is twice as long.
constexpr Nanoseconds kMessageIntervalNs = 10 * kSecond;
// A request for a period further back is malformed.
constexpr Nanoseconds kMaxAgeNs = 3600 * kSecond;

using State = VoterEvidence::State;

}  // namespace

StallRecorder::StallRecorder(const StallRecorderParts& parts)
    : parts_(parts),
      is_enabled_(parts.replica.config.stall_threshold_ns != 0),
      traffic_gaps_(parts.replica.config.stall_threshold_ns),
      pauses_(parts.replica.config, parts.is_spinning),
      writes_(parts.replica.config.stall_threshold_ns / 2),
      applies_(parts.replica.config.stall_threshold_ns / 2),
      commits_(parts.replica.config.stall_threshold_ns) {}

void StallRecorder::record_poll(Nanoseconds now_ns, std::size_t work_count, const Progress& progress) {
  if (!is_enabled_) return;
  pauses_.record_poll(now_ns, work_count);
  writes_.record_progress(now_ns, progress.last_index, progress.durable_index);
  track_service(now_ns, progress);
  if (!is_serving_) return;
  applies_.record_progress(now_ns, progress.commit_index, progress.applied_index);
  commits_.record_progress(now_ns, progress.last_index, progress.applied_index);
  parts_.commits.set_limit(commits_.get_limit_ns());
  traffic_gaps_.record_counts(now_ns, get_traffic_counts(), progress.applied_index + 1);
}

// The commands that wait for a new leader arrive there as retries, so their commits look fast.
void StallRecorder::track_service(Nanoseconds now_ns, const Progress& progress) {
  if (std::exchange(is_serving_, progress.is_serving) != progress.is_serving) [[unlikely]] {
    applies_.cancel_sample();
    commits_.cancel_sample();
    traffic_gaps_.restart_measurement();
    // A leader that only lost its quorum still has the waiting commands, and their slow commits show the cause.
    const Term term = parts_.raft.get_vote_state().term;
    if (!is_serving_ && parts_.raft.is_transferring()) served_term_ = 0;
    if (is_serving_ && std::exchange(served_term_, term) != term && leader_activity_ns_ != 0) {
      const Index index = std::max(parts_.raft.get_term_start_index(), commit_index_ + 1);
      add_stall({.first_index = index,
                 .last_index = index,
                 .cause = StallCause::kLeaderChange,
                 .replica_ids = {previous_leader_id_}},
                {leader_activity_ns_, now_ns});
    }
  }
  if (is_serving_) {
    const bool has_committed = std::exchange(commit_index_, progress.commit_index) != progress.commit_index;
    if (has_committed || progress.commit_index == progress.last_index) leader_activity_ns_ = now_ns;
    previous_leader_id_ = parts_.replica.id;
  } else if (const Nanoseconds request_ns = parts_.raft.get_leader_commit().time_ns; request_ns > leader_activity_ns_) {
    leader_activity_ns_ = request_ns;
    previous_leader_id_ = parts_.raft.get_leader_id();
  }
}

void StallRecorder::run_timer(Nanoseconds now_ns) {
  if (!is_enabled_) return;
  if (inquiry_) {
    const auto is_awaited = [](const VoterEvidence& voter) { return voter.id != 0 && voter.state == State::kSilent; };
    if (now_ns >= inquiry_->deadline_ns || std::ranges::none_of(inquiry_->evidence.voters, is_awaited)) {
      finish_inquiry(*inquiry_);
      inquiry_.reset();
    }
  }
  const SlowCommits& slow = parts_.commits.get_slow_commits();
  if (slow.count > 0) {
    traffic_gaps_.discard_explained_gap({slow.arrival_ns, slow.commit_ns});
    const bool has_ended =
        now_ns - slow.last_commit_ns >= kStallSeparationNs || now_ns - slow.first_commit_ns >= kMaxStallSpanNs;
    if (has_ended && !inquiry_) start_inquiry(parts_.commits.take_slow_commits(), now_ns);
  }
  if (!is_serving_) return;
  if (const auto gap = traffic_gaps_.take_gap(now_ns, get_traffic_counts())) record_traffic_gap(*gap);
}

// If the leader's whole host freezes, the requests get their arrival times only afterwards.
void StallRecorder::record_traffic_gap(const TrafficGapDetector::Gap& gap) {
  const bool was_paused = 2 * pauses_.get_history().sum_overlap_ns(gap.period) >= gap.period.get_duration_ns();
  add_stall({.first_index = gap.next_index,
             .last_index = gap.next_index,
             .cause = was_paused ? StallCause::kLeaderPause : StallCause::kClientNetwork,
             .replica_ids = {was_paused ? parts_.replica.id : 0}},
            gap.period);
}

void StallRecorder::start_inquiry(const SlowCommits& commits, Nanoseconds now_ns) {
  pauses_.record_poll(now_ns, 1);
  const TimeRange whole{commits.arrival_ns, commits.commit_ns};
  const TimeRange replication{commits.append_ns, commits.commit_ns};
  Inquiry inquiry{.commits = commits,
                  .evidence = {.leader_id = parts_.replica.id,
                               .latency_ns = whole.get_duration_ns(),
                               .predecessor_wait_ns = commits.predecessor_wait_ns,
                               .sequencer_pause_ns = pauses_.get_history().sum_overlap_ns(whole),
                               .queue_ns = commits.append_ns - commits.arrival_ns,
                               .apply_backlog_ns = applies_.sum_overlap_ns(replication, now_ns),
                               .peer_agent_pause_ns = measure_peer_agent_pause_ns(replication),
                               .max_sleep_ns = get_max_sleep_ns(parts_.replica.config, parts_.is_spinning)},
                  .deadline_ns = now_ns + kMinInquiryTimeoutNs + kInquiryTimeoutFactor * commits_.get_median_ns()};
  if (is_explained_without_voters(inquiry.evidence) || !parts_.raft.is_leader()) return finish_inquiry(inquiry);

  // The request takes as long to arrive as the entry did, so the ages mean the same period there.
  const DelayRequest request{{make_frame_header(PeerMessageType::kDelayRequest, sizeof(DelayRequest))},
                             ++request_number_,
                             now_ns - replication.start_ns,
                             now_ns - replication.end_ns};
  const Nanoseconds min_message_ns = parts_.raft.get_running_time_ns() - parts_.raft.get_timing().max_response_age_ns;
  std::size_t count = 0;
  for (const Peer* peer : parts_.raft.get_peers().get_voters()) {
    VoterEvidence& voter = inquiry.evidence.voters[count++];
    voter.id = peer->id;
    if (peer->id == parts_.replica.id) {
      voter = {peer->id, State::kReported, {.disk_ns = writes_.sum_overlap_ns(replication, now_ns)}};
    } else if (peer->header.feature_level >= kDelayFeatureLevel) {
      send_frame(*peer, view_bytes(request));
    } else if (peer->last_message_ns >= min_message_ns) {
      voter.state = State::kUnsupported;
    }
  }
  inquiry_ = inquiry;
}

void StallRecorder::finish_inquiry(const Inquiry& inquiry) {
  const SlowCommits& commits = inquiry.commits;
  Stall stall{.first_index = commits.first_index, .last_index = commits.last_index, .command_count = commits.count};
  attribute_stall(inquiry.evidence, stall);
  add_stall(stall, {commits.arrival_ns, commits.commit_ns});
}

void StallRecorder::handle_frame(ReplicaId sender_id, Bytes frame, Nanoseconds now_ns) {
  if (!is_enabled_) return;
  if (is_response(load_struct<FrameHeader>(frame).type)) {
    const auto response = load_extended_struct<DelayResponse>(frame);
    if (!inquiry_ || response.request_number != request_number_) return;
    for (VoterEvidence& voter : inquiry_->evidence.voters) {
      if (voter.id == sender_id) voter = {sender_id, State::kReported, response.delays};
    }
    return;
  }
  const auto request = load_extended_struct<DelayRequest>(frame);
  const Peer* leader = parts_.raft.get_peers().find_peer(sender_id);
  if (leader == nullptr || sender_id != parts_.raft.get_leader_id()) return;
  // This poll may be the first one after a pause.
  pauses_.record_poll(now_ns, 1);
  const TimeRange period{now_ns - std::clamp<Nanoseconds>(request.start_age_ns, 0, kMaxAgeNs),
                         now_ns - std::clamp<Nanoseconds>(request.end_age_ns, 0, kMaxAgeNs)};
  const DelayResponse response{
      {make_frame_header(PeerMessageType::kDelayResponse, sizeof(DelayResponse))},
      request.request_number,
      {std::max(pauses_.get_history().sum_overlap_ns(period), measure_peer_agent_pause_ns(period)),
       writes_.sum_overlap_ns(period, now_ns)}};
  send_frame(*leader, view_bytes(response));
}

void StallRecorder::send_frame(const Peer& peer, Bytes frame) {
  parts_.peers.queue_frame(parts_.raft.get_peers().get_slot_index(peer), peer.id, frame, 0);
}

Nanoseconds StallRecorder::measure_peer_agent_pause_ns(const TimeRange& period) const {
  Nanoseconds pause_ns = 0;
  for (const PauseMeter* pauses : peer_agent_pauses_)
    pause_ns = std::max(pause_ns, pauses->get_history().sum_overlap_ns(period));
  return pause_ns;
}

void StallRecorder::add_stall(Stall stall, const TimeRange& period) {
  const Clock& clock = parts_.replica.clock;
  const Nanoseconds now_ns = clock.get_monotonic_ns();
  stall.wall_time_ns = clock.get_wall_ns() - (now_ns - period.start_ns);
  stall.duration_ns = period.get_duration_ns();
  parts_.log.add_stall(stall);
  if (now_ns < next_message_ns_ && stall.duration_ns < 2 * logged_duration_ns_) return;
  next_message_ns_ = now_ns + kMessageIntervalNs;
  logged_duration_ns_ = stall.duration_ns;
  log_message(LogLevel::kInfo, "replica {} records a stall of {} us at index {}: cause={} replicas={}",
              parts_.replica.id, stall.duration_ns / kMicrosecond, stall.first_index, get_name(stall.cause),
              stall.get_replica_ids());
}

}  // namespace flatlog
