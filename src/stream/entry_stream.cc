#include "stream/entry_stream.h"

#include <algorithm>

namespace flatlog {
namespace {

constexpr double kMinLogTimeSpeedup = 1.1;  // From this value, a source gains on the log.
constexpr double kSufficientLogTimeSpeedup = 2;

StreamPolicy make_policy(const EntryStreamOptions& options, const StreamTiming& timing) {
  // A snapshot replaces the log that an observer's consumers read, and no quorum depends on an observer.
  return {options.role, options.unavailable_timeout_ns,
          options.role == ReaderRole::kObserver ? timing.probe_interval_ns : options.retention_timeout_ns,
          options.needs_only_commands};
}

}  // namespace

void check_first_index(Index index) {
  if (index == 0) throw_error("first_index=0 is invalid; the first entry has index 1");
}

EntryStream::EntryStream(const Config& config, Network& network, Clock& clock, EntryStreamOptions options)
    : network_(network),
      clock_(clock),
      timing_(config),
      options_(std::move(options)),
      policy_(make_policy(options_, timing_)),
      cursor_(timing_, options_.last_index),
      selector_(config, network, clock, policy_, std::move(options_.sources), options_.local_id),
      probes_(network, clock, timing_),
      rate_meter_(config),
      source_rates_(timing_),
      download_timeout_ns_(timing_.max_staleness_ns) {
  CHECK(options_.max_batch_bytes >= kMaxEntryBytes);
  check_first_index(options_.first_index);
  if (options_.gap_memory != nullptr) selector_.use_gap_memory(*options_.gap_memory, options_.first_index);
  seek_after_entry({.index = options_.first_index - 1, .checksum = options_.previous_checksum});
}

void EntryStream::seek_to_index(Index index) {
  check_first_index(index);
  seek_after_entry({.index = index - 1});
}

void EntryStream::seek_after_entry(const EntryId& previous, const TermStart& term_start) {
  cursor_.seek_after_entry(previous, term_start);
  // The first available entry is the next to be recycled, so its node is asked first.
  const ReplicaId retaining_id = selector_.record_seek(connection_ != nullptr);
  restart_pass(connection_ ? get_source_id() : retaining_id, 0);
}

StreamConnectionOptions EntryStream::get_connection_options(StreamFrameType type) const {
  return {.type = type,
          .first_index = get_next_index(),
          .last_index = std::max(get_last_index(), get_next_index()),
          .max_payload_bytes = options_.max_batch_bytes,
          .idle_timeout_ns = timing_.idle_timeout_ns,
          .offers = options_.offers,
          .is_backup = options_.is_backup};
}

std::optional<SnapshotInfo> EntryStream::download_snapshot(const SnapshotHandler& handle_snapshot) {
  selector_.restore_former_members();
  restart_pass(0, 0);
  selector_.close_connections();
  SnapshotSearch search{.network = network_,
                        .clock = clock_,
                        .timing = timing_,
                        .policy = policy_,
                        .cursor = cursor_,
                        .selector = selector_,
                        .rate_meter = rate_meter_,
                        .request = get_connection_options(StreamFrameType::kDownloadSnapshot),
                        .idle_timeout_ns = download_timeout_ns_,
                        .adopt_notice = [this](StreamConnection& connection) { adopt_notice(connection); },
                        .max_interruption_count = options_.max_interruption_count,
                        .avoids_snapshot = options_.avoids_snapshot,
                        .on_disconnect = options_.on_disconnect};
  search.request.stop_token = options_.stop_token;
  search.request.includes_code_history = options_.avoids_snapshot != nullptr;
  const std::optional<DownloadedSnapshot> snapshot = search.download_snapshot(handle_snapshot);
  if (!snapshot) return std::nullopt;
  CHECK_LE(search.request.first_index, snapshot->info.last_id.index);
  seek_after_entry(snapshot->info.last_id, snapshot->term_start);
  restart_pass(snapshot->source_id, 0);
  return snapshot->info;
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
    }
  }
  if (is_finished()) restart_pass(0, 0);
  return {};
}

std::optional<EntryBatch> EntryStream::read_batch(Nanoseconds timeout_ns) {
  CHECK(connection_ != nullptr || !is_source_healthy_);
  if (std::exchange(needs_new_connection_, false) && is_source_healthy_) restart_pass(get_source_id(), 0);
  if (is_source_healthy_) leave_slow_source();
  if (is_source_healthy_) poll_probes();
  while (!connection_) {
    if (is_finished()) return std::nullopt;  // A restored cluster starts above last_index.
    if (start_next_attempt()) continue;
    const Nanoseconds delay_ns = std::min(timeout_ns, selector_.get_retry_time_ns() - clock_.get_monotonic_ns());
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
  std::optional<EntryBatch> batch = EntryBatch();
  if (frame->get_type() == StreamFrameType::kHeartbeat) {
    handle_heartbeat(*frame);
  } else if (get_previous_id().checksum == 0 && !is_source_healthy_ && !timing_.is_current(header.staleness_ns) &&
             !selector_.is_pinned() && !connection_->get_source().is_fallback) {
    // No checksum ties the first entry to the cluster's history, and this node may have another one. A healthy
    // source has already sent a current heartbeat on this connection.
    selector_.defer_fallback(std::exchange(connection_, nullptr)->get_source());
    return batch;
  } else {
    batch = cursor_.accept_frame(*connection_, *frame);
    if (!batch) throw_conflict(header);
    mark_source_healthy();
    if (!timing_.is_stale(header.staleness_ns)) {
      is_source_stale_ = false;
    } else if (get_previous_id().index >= header.commit_index) {
      is_source_stale_ = true;
    }
  }
  raise_commit_index(header.commit_index);
  if (get_previous_id().index == header.commit_index || get_next_index() == kMaxIndex) update_up_to_date_time();
  return batch;
}

// Once the socket has been full, later frames have waited at the source for an unknown time. An observer passes its
// staleness on to its consumers, so it takes the next one from a new connection.
void EntryStream::update_up_to_date_time() {
  needs_new_connection_ =
      policy_.role == ReaderRole::kObserver && connection_->get_max_input_delay_ns() > timing_.idle_timeout_ns;
  if (!needs_new_connection_ && !is_assumed_staleness(connection_->get_last_header().staleness_ns))
    up_to_date_time_ns_ = std::max(up_to_date_time_ns_, connection_->get_up_to_date_time_ns());
}

void EntryStream::throw_conflict(const StreamHeader& header) {
  if (timing_.is_current(header.staleness_ns)) selector_.record_conflict();
  connection_->throw_failure(DisconnectReason::kCorrupt,
                             fmt::format("entry {} is corrupt or does not continue the log", get_next_index()));
}

void EntryStream::handle_heartbeat(const StreamFrame& frame) {
  const StreamHeader& header = frame.header;
  const Index previous_index = get_previous_id().index;
  const bool is_current = timing_.is_current(header.staleness_ns);
  const bool is_idle = header.commit_index <= previous_index;
  // A stream from kMaxIndex asks only for heartbeats.
  const bool is_behind =
      header.commit_index < previous_index && (get_next_index() != kMaxIndex || policy_.is_subscriber());
  if (cursor_.has_conflict(frame.get_heartbeat_state().committed_id)) throw_conflict(header);
  if (is_current) raise_commit_index(header.commit_index);
  if (is_behind && is_current && policy_.verifies_position()) check_log_end(frame);
  const bool is_commit_index_source = connection_->get_source().is_commit_index_source;
  if (is_idle && !is_behind && is_current && !is_commit_index_source) {
    selector_.restart_unavailable_timeout();
    if (!policy_.expects_entries()) return mark_source_healthy();
  }
  // After a pass without a better source, each one is kept for a while, which bounds the dial rate
  // while the cluster has no leader.
  const bool is_stale = timing_.is_stale(header.staleness_ns);
  const bool leaves_at_once =
      is_commit_index_source || (is_behind && is_current && get_commit_index() < previous_index) ||
      (is_idle && (is_stale || (is_behind && policy_.expects_entries())) && selector_.is_first_pass());
  // An observer replaces its own silent source before it becomes stale.
  const bool may_recover = is_idle && !is_behind && !is_current && !is_stale;
  if (leaves_at_once || (!may_recover && clock_.get_monotonic_ns() - progress_time_ns_ >= timing_.idle_timeout_ns)) {
    connection_->throw_failure(DisconnectReason::kStale,
                               fmt::format("it does not send index {}; commit_index={} staleness_ms={}",
                                           get_next_index(), header.commit_index, header.staleness_ns / kMillisecond));
  }
}

// Any other node may lag without knowing it, so only a leader whose quorum has answered since can tell the log's end.
void EntryStream::check_log_end(const StreamFrame& frame) {
  const Nanoseconds behind_time_ns = selector_.record_lagging_node();
  const std::optional<Nanoseconds> confirmed_time_ns = connection_->get_confirmed_time_ns(frame);
  if (confirmed_time_ns && *confirmed_time_ns >= behind_time_ns + timing_.max_staleness_ns) {
    restart_pass(0, 0);
    throw IndexBeyondLog(get_next_index(), frame.header.commit_index);
  }
}

void EntryStream::adopt_notice(StreamConnection& connection) {
  const LeaderNotice* notice = connection.take_new_notice();
  if (notice == nullptr) return;
  const bool is_current = timing_.is_current(connection.get_last_header().staleness_ns);
  selector_.adopt_notice(*notice, is_current, connection.get_source().id, get_source_id());
  if (is_current) cursor_.set_cluster_term_starts(connection.get_term_starts());
  if (options_.on_membership) options_.on_membership(notice->membership);
}

void EntryStream::mark_source_healthy() {
  CHECK(!connection_->get_source().is_commit_index_source);
  progress_time_ns_ = clock_.get_monotonic_ns();
  selector_.record_progress();
  if (std::exchange(is_source_healthy_, true)) return;
  selector_.record_success(get_source_id());
  source_rates_.discard_attempt(get_source_id());
}

bool EntryStream::start_next_attempt() {
  CHECK(connection_ == nullptr && !is_source_healthy_);
  progress_time_ns_ = clock_.get_monotonic_ns();
  probes_.restart_interval();
  connection_ = selector_.take_ready_connection();
  if (connection_) return true;
  if (selector_.has_finished_pass()) {
    close_connections();
    if (const std::optional<EntryId> restored_id = selector_.conclude_pass(get_previous_id())) {
      seek_after_entry(*restored_id);
      return true;
    }
  }
  if (progress_time_ns_ < selector_.get_retry_time_ns()) return false;
  connection_ = selector_.start_attempt(get_connection_options(StreamFrameType::kSubscribe));
  return true;
}

void EntryStream::handle_failure(const StreamFailure& failure) {
  CHECK(connection_ != nullptr);
  std::unique_ptr<StreamConnection> connection = std::move(connection_);
  const ReplicaId id = connection->get_source().id;
  const bool was_healthy = std::exchange(is_source_healthy_, false);
  adopt_notice(*connection);
  if (was_healthy) skip_source(id);
  if (failure.get_reason() == DisconnectReason::kNodeIsLeader) source_rates_.discard_attempt(id);
  if (selector_.record_failure(failure, std::move(connection), cursor_, progress_time_ns_, was_healthy) &&
      options_.on_disconnect) {
    options_.on_disconnect(failure.get_disconnect());
  }
}

void EntryStream::close_connections() {
  connection_.reset();
  probes_.close_probes();
  rate_meter_.discard_interval();
  is_source_healthy_ = false;
  is_source_stale_ = false;
  limited_bytes_per_s_ = 0;
}

void EntryStream::restart_pass(ReplicaId first_id, ReplicaId last_id) {
  selector_.restart_pass(first_id, last_id);
  close_connections();
}

void EntryStream::switch_source(ReplicaId id, std::string_view cause) {
  CHECK(is_source_healthy_ && id != get_source_id());
  const StreamFailure failure(connection_->get_source(), DisconnectReason::kStale, cause);
  selector_.select_source(id, get_source_id());
  close_connections();
  if (options_.on_disconnect) options_.on_disconnect(failure.get_disconnect());
}

void EntryStream::leave_slow_source() {
  if (!cursor_.has_backlog() && !connection_->has_buffered_input()) return rate_meter_.discard_interval();
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  const std::optional<SlowRate> rate =
      rate_meter_.find_slow_rate(*connection_, cursor_.get_last_timestamp_ns(), now_ns);
  if (!rate) return;
  // A subscriber that gains on the log stays, so that its replay does not move to the replicas' disks. A follower
  // compares the sources once, since repeated trials could cost more than it gains.
  const bool gains_on_log = rate->log_time_speedup >= kMinLogTimeSpeedup;
  if (!gains_on_log || policy_.expects_entries()) {
    if (gains_on_log) source_rates_.renew_rates(now_ns);
    const SourceRates previous_rates = source_rates_;
    const ReplicaId id = source_rates_.select_source(selector_.get_sources(), selector_.get_leader_id(),
                                                     get_source_id(), rate->bytes_per_s, now_ns);
    if (id != get_source_id()) {
      switch_source(id, fmt::format("it sends only {:.0f} bytes/s", rate->bytes_per_s));
      // A return to a measured source ends the trials, and needs no second measurement.
      if (!gains_on_log) limited_bytes_per_s_ = previous_rates.get_bytes_per_s(id, now_ns);
      return;
    }
  }
  if (rate->log_time_speedup < kSufficientLogTimeSpeedup) limited_bytes_per_s_ = rate->bytes_per_s;
}

// Any current source is better than a stale one; otherwise only a preferred one is.
void EntryStream::start_probes() {
  selector_.forget_failures();
  if (!is_source_stale_ && cursor_.has_backlog()) return;
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  const StreamSource& current = connection_->get_source();
  SourceList candidates = selector_.get_sources();
  std::erase_if(candidates, [&](const StreamSource& source) {
    return source.id == current.id ||
           (!is_source_stale_ && (source.rank >= current.rank || source_rates_.is_slow(source.id, now_ns)));
  });
  probes_.start_probes(candidates, is_source_stale_, get_previous_id().index);
}

void EntryStream::poll_probes() {
  if (probes_.is_due(is_source_stale_)) start_probes();
  const std::vector<ReplicaId> ids = probes_.poll_probes([this](StreamConnection& probe) { adopt_notice(probe); });
  if (ids.empty()) return;
  const ReplicaId id = ids.front() == selector_.get_leader_id() && ids.size() > 1 ? ids[1] : ids.front();
  if (is_source_stale_) return switch_source(id, fmt::format("it is behind node {}", id));
  restart_pass(id, 0);
}

}  // namespace flatlog
