#include "stream/entry_stream.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/entry_chain.h"
#include "stream/restored_index.h"

namespace flatlog {
namespace {

constexpr const char* kRestoreHint =
    ". If the cluster was restored, it lacks the old one's commands above the restored index; reconcile those";

std::string describe_gap(Index requested_index, Index first_available_index,
                         std::span<const ReplicaId> unanswered_ids) {
  const char* hint = first_available_index > requested_index + (kMinRestoreDistance / 2) ? kRestoreHint : "";
  if (unanswered_ids.empty()) {
    return fmt::format(
        "index {} is no longer retained; the first available index is {}. Start there, from a snapshot, or from an "
        "archive{}",
        requested_index, first_available_index, hint);
  }
  return fmt::format(
      "index {} may be retained only by nodes {}, which do not answer. To skip nothing, start them cut off from the "
      "other nodes, whose snapshot would replace their logs, and read again. On the other nodes, the first available "
      "index is {}{}",
      requested_index, fmt::join(unanswered_ids, ","), first_available_index, hint);
}

}  // namespace

IndexNotRetained::IndexNotRetained(Index requested_index, Index first_available_index,
                                   std::vector<ReplicaId> unanswered_node_ids, std::string_view causes)
    : Error(describe_gap(requested_index, first_available_index, unanswered_node_ids).append(causes)),
      first_available_index_(first_available_index),
      unanswered_node_ids_(std::move(unanswered_node_ids)) {}

IndexBeyondLog::IndexBeyondLog(Index requested_index, Index commit_index)
    : Error(fmt::format("index {} is beyond the end of the log, whose commit index is {}; if the cluster was restored "
                        "or created anew, reconcile the commands that were read from the old one",
                        requested_index, commit_index)),
      commit_index_(commit_index) {}

LogConflict::LogConflict(Index last_index)
    : Error(
          fmt::format("no node continues the log after index {}, so the cluster was rolled back to old disks or has a "
                      "corrupt entry; reconcile the commands that were read up to that index",
                      last_index)) {}

EntryStream::EntryStream(const Config& config, Network& network, Clock& clock, EntryStreamOptions options)
    : network_(network),
      clock_(clock),
      timing_(config),
      cluster_id_(config.cluster_id),
      options_(std::move(options)),
      silent_nodes_(timing_),
      rate_meter_(config),
      source_rates_(timing_),
      download_timeout_ns_(timing_.max_staleness_ns) {
  CHECK(!options_.sources.empty() && options_.max_batch_bytes >= kMaxEntryBytes);
  for (const NodeConfig& node : config.nodes) {
    if (node.is_observer) observer_ids_.insert(node.id);
    if (is_pinned() && !node.is_observer) witnesses_.push_back({node.id, node.address});
  }
  // A snapshot replaces the log that an observer's consumers read, and no quorum depends on an observer.
  if (options_.is_fetcher && observer_ids_.contains(options_.local_id)) {
    options_.retention_timeout_ns = timing_.probe_interval_ns;
    options_.skips_full_nodes = true;
  }
  seek_to_index(options_.first_index);
  previous_.checksum = options_.previous_checksum;
}

void check_first_index(Index index) {
  if (index == 0) throw_error("first_index=0 is invalid; the first entry has index 1");
}

void EntryStream::seek_to_index(Index index) {
  check_first_index(index);
  seek_after_entry({.index = index - 1});
}

void EntryStream::seek_after_entry(const EntryId& previous, const TermStart& term_start) {
  previous_ = previous;
  term_start_ = term_start;
  outage_ = {};
  retry_time_ns_ = 0;
  silent_nodes_.close_connections();
  // The first available entry is the next to be recycled, so its node is asked first.
  restart_pass(connection_ ? get_source_id() : std::exchange(retaining_id_, 0), 0);
}

void EntryStream::add_members(const Membership& membership) {
  const std::size_t previous_count = options_.sources.size();
  add_member_sources(is_pinned() ? witnesses_ : options_.sources, membership, options_.local_id);
  // No pass may conclude anything without the new members.
  for (const StreamSource& source : std::span(options_.sources).subspan(previous_count)) pass_.add_source(source);
}

StreamConnectionOptions EntryStream::get_connection_options(StreamFrameType type) const {
  return {.type = type,
          .first_index = get_next_index(),
          .last_index = std::max(options_.last_index, get_next_index()),
          .max_payload_bytes = options_.max_batch_bytes,
          .silence_timeout_ns = timing_.silence_timeout_ns,
          .offers = options_.offers};
}

EntryBatch EntryStream::read_entries(Nanoseconds timeout_ns) {
  const Nanoseconds start_time_ns = clock_.get_monotonic_ns();
  while (!is_finished()) {
    const Nanoseconds elapsed_ns = clock_.get_monotonic_ns() - start_time_ns;
    const Nanoseconds remaining_ns = std::max(timeout_ns, elapsed_ns) - elapsed_ns;
    try {
      // The probes and the rate are checked even while one frame takes long.
      const std::optional<EntryBatch> batch = read_batch(std::min(remaining_ns, timing_.heartbeat_interval_ns));
      if (batch && !batch->entries.empty()) return *batch;
      if (!batch && remaining_ns <= 0) break;
    } catch (const StreamFailure& failure) {
      handle_failure(failure);
      if (options_.retention_timeout_ns > 0 && silent_nodes_.record_failure(failure, clock_.get_monotonic_ns())) {
        failure_times_ns_.clear();
        // The longer timeout restarts too, so that it does not preempt the report of a gap.
        if (options_.retention_timeout_ns < options_.unavailable_timeout_ns) {
          outage_.start_time_ns = clock_.get_monotonic_ns();
        }
      }
    }
  }
  if (is_finished()) restart_pass(0, 0);
  return {};
}

std::optional<EntryBatch> EntryStream::read_batch(Nanoseconds timeout_ns) {
  if (std::exchange(needs_new_connection_, false) && is_source_healthy_) restart_pass(get_source_id(), 0);
  if (is_source_healthy_) leave_slow_source();
  if (is_source_healthy_) poll_probes();
  while (!connection_) {
    if (start_next_attempt()) continue;
    const Nanoseconds delay_ns = std::min(timeout_ns, retry_time_ns_ - clock_.get_monotonic_ns());
    if (delay_ns > 0) clock_.sleep_for(delay_ns);
    return std::nullopt;
  }
  return receive_batch(timeout_ns);
}

std::optional<EntryBatch> EntryStream::receive_batch(Nanoseconds timeout_ns) {
  const std::optional<StreamFrame> frame = connection_->read_frame(timeout_ns);
  adopt_notice(*connection_);
  if (!frame) return std::nullopt;

  const StreamHeader& header = frame->header;
  EntryBatch batch;
  if (frame->get_type() == StreamFrameType::kHeartbeat) {
    handle_heartbeat(*frame);
  } else if (previous_.checksum == 0 && !is_source_healthy_ && !timing_.is_current(header.staleness_ns) &&
             !is_pinned() && !connection_->get_source().is_fallback) {
    // No checksum ties the first entry to the cluster's history, and this node may have another one. A healthy
    // source has already sent a current heartbeat on this connection.
    pass_.defer_fallback(std::exchange(connection_, nullptr)->get_source());
    return batch;
  } else {
    batch = verify_batch(*frame);
    mark_source_healthy();
    if (!timing_.is_stale(header.staleness_ns)) {
      is_source_stale_ = false;
    } else if (previous_.index >= header.commit_index) {
      is_source_stale_ = true;
    }
  }
  raise_commit_index(header.commit_index);
  if (previous_.index == header.commit_index || get_next_index() == kMaxIndex) update_up_to_date_time();
  return batch;
}

// Once the socket has been full, later frames have waited at the source for an unknown time. An observer passes its
// staleness on to its consumers, so it takes the next one from a new connection.
void EntryStream::update_up_to_date_time() {
  needs_new_connection_ = options_.is_fetcher && !options_.expects_entries &&
                          connection_->get_max_input_delay_ns() > timing_.silence_timeout_ns;
  if (!needs_new_connection_ && !is_assumed_staleness(connection_->get_last_header().staleness_ns))
    up_to_date_time_ns_ = std::max(up_to_date_time_ns_, connection_->get_up_to_date_time_ns());
}

EntryBatch EntryStream::verify_batch(const StreamFrame& frame) {
  if (frame.get_type() != StreamFrameType::kEntries || frame.payload.empty() || connection_->get_source().is_witness) {
    connection_->throw_failure(DisconnectReason::kCorrupt, "unexpected frame type");
  }
  const Index max_index = std::min(options_.last_index, frame.header.commit_index);
  EntryBatch batch{frame.payload, frame.header.term};
  EntryId previous = previous_;
  TermStart term_start = term_start_;
  for (Bytes remaining = frame.payload; !remaining.empty();) {
    const std::optional<Entry> entry = take_entry(remaining);
    if (!entry || entry->header.index > max_index ||
        !(previous.checksum != 0 ? verify_entry(*entry, previous) : verify_successor(*entry, previous))) {
      if (entry && entry->header.index <= max_index && previous == previous_ &&
          verify_successor(*entry, {.index = previous.index})) {
        throw_conflict(frame.header);
      }
      connection_->throw_failure(DisconnectReason::kCorrupt, fmt::format("entry {} is corrupt", previous.index + 1));
    }
    if (entry->header.term != previous.term) {
      term_start = is_index_only(previous) ? connection_->get_term_starts().find_start(entry->header.term)
                                           : TermStart{entry->get_id(), previous.term};
    }
    previous = entry->get_id();
    batch.last_timestamp_ns = entry->header.timestamp_ns;
  }
  check_source_history(*connection_, previous);
  previous_ = previous;
  term_start_ = term_start;
  last_timestamp_ns_ = batch.last_timestamp_ns;
  return batch;
}

void EntryStream::throw_conflict(const StreamHeader& header) {
  if (timing_.is_current(header.staleness_ns)) ++outage_.conflict_count;
  connection_->throw_failure(DisconnectReason::kCorrupt,
                             fmt::format("entry {} is corrupt or does not continue the log", get_next_index()));
}

void EntryStream::check_source_history(const StreamConnection& connection, const EntryId& id) const {
  if (timing_.is_current(connection.get_last_header().staleness_ns)) return;
  if (!cluster_term_starts_.has_conflict(id, connection.get_term_starts().find_start(id.term))) return;
  connection.throw_failure(DisconnectReason::kStale, fmt::format("its entry {} is not in the cluster's log", id.index));
}

void EntryStream::handle_heartbeat(const StreamFrame& frame) {
  const StreamHeader& header = frame.header;
  const bool is_current = timing_.is_current(header.staleness_ns);
  const bool is_idle = header.commit_index <= previous_.index;
  // A stream from kMaxIndex asks only for heartbeats.
  const bool is_behind =
      header.commit_index < previous_.index && (get_next_index() != kMaxIndex || options_.is_subscriber);
  const EntryId committed_id = frame.get_heartbeat_state().committed_id;
  if (previous_.checksum != 0 && committed_id.index == previous_.index && committed_id.checksum != previous_.checksum) {
    throw_conflict(header);
  }
  if (is_current) raise_commit_index(header.commit_index);
  if (is_behind && is_current && verifies_position()) check_log_end(frame);
  const bool is_witness = connection_->get_source().is_witness;
  if (is_idle && !is_behind && is_current && !is_witness) {
    outage_.start_time_ns.reset();
    if (!options_.expects_entries) return mark_source_healthy();
  }
  // After a pass without a better source, each one is kept for a while, which bounds the dial rate
  // while the cluster has no leader.
  const bool is_stale = timing_.is_stale(header.staleness_ns);
  const bool leaves_at_once =
      is_witness || (is_behind && is_current && commit_index_ < previous_.index) ||
      (is_idle && (is_stale || (is_behind && options_.expects_entries)) && outage_.pass_count == 0);
  // An observer replaces its own silent source before it becomes stale.
  const bool may_recover = is_idle && !is_behind && !is_current && !is_stale;
  if (leaves_at_once || (!may_recover && clock_.get_monotonic_ns() - progress_time_ns_ >= timing_.silence_timeout_ns)) {
    connection_->throw_failure(DisconnectReason::kStale,
                               fmt::format("it does not send index {}; commit_index={} staleness_ms={}",
                                           get_next_index(), header.commit_index, header.staleness_ns / kMillisecond));
  }
}

// Any other node may lag without knowing it, so only a leader whose quorum has answered since can tell the log's end.
void EntryStream::check_log_end(const StreamFrame& frame) {
  if (!outage_.behind_time_ns) outage_.behind_time_ns = clock_.get_monotonic_ns();
  const std::optional<Nanoseconds> confirmed_time_ns = connection_->get_confirmed_time_ns(frame);
  if (confirmed_time_ns && *confirmed_time_ns >= *outage_.behind_time_ns + timing_.max_staleness_ns) {
    restart_pass(0, 0);
    throw IndexBeyondLog(get_next_index(), frame.header.commit_index);
  }
}

void EntryStream::adopt_notice(StreamConnection& connection) {
  const LeaderNotice* notice = connection.take_new_notice();
  if (notice == nullptr) return;
  if (notice->leader_id != 0) leader_id_ = notice->leader_id;
  add_members(notice->membership);
  if (timing_.is_current(connection.get_last_header().staleness_ns)) {
    cluster_term_starts_ = connection.get_term_starts();
    if (options_.local_id == 0 && !is_pinned() && !outage_.needs_former_members)
      remove_former_members(notice->membership, connection.get_source().id);
  }
  if (options_.on_membership) options_.on_membership(notice->membership);
}

// Each one whose host is gone would delay every failover. A new member's id is above all earlier ones, so a lower id
// never returns. The sources that are in use stay.
void EntryStream::remove_former_members(const Membership& membership, ReplicaId reporter_id) {
  ReplicaId max_id = 0;
  for (const Member& member : membership.get_members()) max_id = std::max(max_id, member.id);
  const auto is_removed = [&](const StreamSource& source) {
    return source.id < max_id && membership.find_member(source.id) == nullptr && !observer_ids_.contains(source.id) &&
           source.id != reporter_id && source.id != get_source_id();
  };
  for (const StreamSource& source : options_.sources) {
    if (!is_removed(source)) continue;
    pass_.remove_source(source.id);
    // A later gap is not delayed again by one that stays silent.
    if (former_members_.try_emplace(source.id, source).second) silent_nodes_.remove_node(source.id);
  }
  std::erase_if(options_.sources, is_removed);
}

// The members may all have started from a later snapshot.
void EntryStream::restore_former_members() {
  outage_.needs_former_members = true;
  for (const auto& [id, source] : former_members_) {
    if (std::ranges::count(options_.sources, id, &StreamSource::id) > 0) continue;
    options_.sources.push_back(source);
    pass_.append_source(source);
  }
}

void EntryStream::mark_source_healthy() {
  progress_time_ns_ = clock_.get_monotonic_ns();
  outage_.behind_time_ns.reset();
  if (std::exchange(is_source_healthy_, true)) return;
  outage_ = {};
  failure_times_ns_.erase(get_source_id());
  silent_nodes_.remove_node(get_source_id());
  silent_nodes_.close_connections();
  source_rates_.discard_attempt(get_source_id());
}

}  // namespace flatlog
