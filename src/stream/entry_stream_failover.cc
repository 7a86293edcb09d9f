// When an EntryStream changes its source, and what it concludes when no source serves it.
#include <algorithm>

#include "stream/entry_stream.h"
#include "stream/restored_index.h"

namespace flatlog {
namespace {

constexpr std::size_t kMaxRetryDoublingCount = 4;
constexpr std::size_t kMaxReportedDisconnectCount = 9;
constexpr std::size_t kMinConflictPassCount = 3;  // Corruption in transit does not recur.
constexpr std::size_t kStaleSourceProbeCount = 4;
constexpr double kMinLogTimeSpeedup = 1.1;  // From this value, a source gains on the log.
constexpr double kSufficientLogTimeSpeedup = 2;

std::string describe_disconnects(const std::map<ReplicaId, Disconnect>& disconnects) {
  std::string text;
  std::size_t reported_count = 0;
  for (const auto& [id, disconnect] : disconnects) {
    if (++reported_count <= kMaxReportedDisconnectCount) text += "\n  " + disconnect.message;
  }
  return text;
}

}  // namespace

std::size_t EntryStream::count_reason(const std::map<ReplicaId, Disconnect>& disconnects, DisconnectReason reason) {
  return std::ranges::count_if(disconnects, [&](const auto& pair) { return pair.second.reason == reason; });
}

void EntryStream::throw_unavailable(const std::map<ReplicaId, Disconnect>& disconnects) const {
  const std::string message =
      "no node can serve the stream; check that the cluster runs and matches the configuration" +
      describe_disconnects(disconnects);
  if (count_reason(disconnects, DisconnectReason::kRejected) == options_.sources.size())
    throw SubscriberRejected(message);
  throw ClusterUnavailable(message);
}

Nanoseconds EntryStream::get_retry_delay_ns(std::size_t pass_count) const {
  return timing_.heartbeat_interval_ns / 2 << std::min(pass_count, kMaxRetryDoublingCount);
}

void EntryStream::restart_pass(ReplicaId first_id, ReplicaId last_id) {
  pass_ = SourcePass(options_.sources, first_id, last_id);
  connection_.reset();
  probes_.clear();
  rate_meter_.discard_interval();
  is_source_healthy_ = false;
  is_source_stale_ = false;
  limited_bytes_per_s_ = 0;
}

bool EntryStream::start_next_attempt() {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  progress_time_ns_ = now_ns;
  probe_time_ns_ = now_ns;
  connection_ = silent_nodes_.take_ready_connection(now_ns);
  if (connection_) return true;
  if (pass_.is_finished() &&
      (outage_.first_available_index || count_reason(outage_.disconnects, DisconnectReason::kUnreadable) > 0)) {
    restore_former_members();
  }
  if (pass_.is_finished()) finish_pass();
  if (now_ns < retry_time_ns_) return false;

  const StreamSource source = pass_.take_source();
  if (source.is_fallback && options_.is_fetcher && outage_.first_available_index) return true;
  const auto connect = [&] {
    StreamConnectionOptions options = get_connection_options(StreamFrameType::kSubscribe);
    if (source.is_witness) options.first_index = options.last_index = kMaxIndex;
    return std::make_unique<StreamConnection>(network_, clock_, source, options);
  };
  if (!silent_nodes_.contains_node(source.id)) {
    connection_ = connect();
    return true;
  }
  if (!silent_nodes_.has_connection(source.id)) silent_nodes_.add_connection(connect(), now_ns);
  const Nanoseconds silence_ns = timing_.silence_timeout_ns + silent_nodes_.get_silence_ns(source.id, now_ns);
  if (!outage_.start_time_ns) outage_.start_time_ns = now_ns;
  outage_.disconnects[source.id] =
      StreamFailure(source, DisconnectReason::kTimeout, fmt::format("no input for {} ms", silence_ns / kMillisecond))
          .get_disconnect();
  return true;
}

void EntryStream::handle_failure(const StreamFailure& failure) {
  using enum DisconnectReason;
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  const DisconnectReason reason = failure.get_reason();
  std::unique_ptr<StreamConnection> connection = std::move(connection_);
  const StreamSource source = connection->get_source();
  const bool was_healthy = std::exchange(is_source_healthy_, false);
  adopt_notice(*connection);
  if (was_healthy) skip_source(source.id);
  if (reason == kNotRetained && timing_.is_current(connection->get_last_header().staleness_ns)) {
    outage_.membership = connection->get_notice().value_or(LeaderNotice()).membership;
    if (connection->get_term_starts().has_conflict(previous_, term_start_)) ++outage_.conflict_count;
  }
  if (reason == kTimeout) {
    silent_nodes_.add_connection(std::move(connection), now_ns);
  } else {
    silent_nodes_.remove_node(source.id);
    outage_.attempt_times_ns[source.id] = progress_time_ns_;
  }
  if (reason == kNodeIsLeader) {
    leader_id_ = source.id;
    source_rates_.discard_attempt(source.id);
    if (!was_healthy && source.avoids_leader) return pass_.defer_leader(source);
  }
  if (reason == kStale && outage_.behind_time_ns && !source.is_witness) {
    for (const StreamSource& witness : witnesses_) {
      if (witness.id != source.id) pass_.add_witness(witness);
    }
  }
  if (!outage_.start_time_ns) outage_.start_time_ns = now_ns;
  if (source.is_witness) return;
  record_answer(source.id, reason);
  if (reason == kNotRetained &&
      failure.get_first_available_index() < outage_.first_available_index.value_or(kMaxIndex)) {
    outage_.first_available_index = failure.get_first_available_index();
    retaining_id_ = source.id;
  }
  outage_.disconnects[source.id] = failure.get_disconnect();
  if (options_.on_disconnect) options_.on_disconnect(failure.get_disconnect());
}

void EntryStream::record_answer(ReplicaId id, DisconnectReason reason) {
  using enum DisconnectReason;
  outage_.lacking_ids.erase(id);
  if (reason == kUnreadable || reason == kStale || reason == kCorrupt) outage_.lacking_ids.insert(id);
  if (reason != kNotRetained || !outage_.not_retained_ids.insert(id).second) return;
  // These nodes may have fetched the entry after their answer and before node `id` recycled it.
  const std::set<ReplicaId> expired_ids = std::exchange(outage_.lacking_ids, {});
  if (options_.retention_timeout_ns == 0) return;
  for (const StreamSource& source : options_.sources) {
    if (expired_ids.contains(source.id) && outage_.disconnects.contains(source.id)) pass_.append_source(source);
  }
}

Nanoseconds EntryStream::get_last_failure_time_ns(ReplicaId id) const {
  if (silent_nodes_.contains_node(id)) return silent_nodes_.get_last_failure_time_ns(id);
  return outage_.attempt_times_ns.contains(id) ? outage_.attempt_times_ns.at(id) : 0;
}

bool EntryStream::awaits_silent_node(ReplicaId id) const {
  if (!options_.is_subscriber || !silent_nodes_.contains_node(id) || lacks_next_entry(id)) return false;
  return get_last_failure_time_ns(id) - silent_nodes_.get_first_timeout_ns(id) < options_.retention_timeout_ns;
}

// A node that is full or slow may still have the next entry.
bool EntryStream::has_undecided_source(const std::map<ReplicaId, Disconnect>& disconnects) const {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  return std::ranges::any_of(disconnects, [&](const auto& pair) {
    const auto& [id, disconnect] = pair;
    if (lacks_next_entry(id) || options_.retention_timeout_ns == 0) return false;
    if (disconnect.reason == DisconnectReason::kClosed) return outage_.pass_count < kMinConflictPassCount;
    return (disconnect.reason == DisconnectReason::kTooManySubscribers && !options_.skips_full_nodes) ||
           (disconnect.reason == DisconnectReason::kTimeout &&
            silent_nodes_.get_silence_ns(id, now_ns) < options_.retention_timeout_ns);
  });
}

bool EntryStream::may_retain_next_entry(ReplicaId id) const {
  const std::optional<Membership>& membership = outage_.membership;
  const bool is_removed = membership && membership->member_count > 0 && membership->find_member(id) == nullptr;
  return !lacks_next_entry(id) && !former_members_.contains(id) && (observer_ids_.contains(id) || !is_removed);
}

// Only a subscriber may skip entries. Any other caller continues from a snapshot, and so waits for no stopped node.
bool EntryStream::report_gap(Index first_available_index, std::map<ReplicaId, Disconnect> disconnects) {
  std::erase_if(disconnects, [&](const auto& pair) { return !may_retain_next_entry(pair.first); });
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  std::vector<ReplicaId> ids;
  Nanoseconds shortest_wait_ns = kNoDeadline;
  for (const auto& [id, disconnect] : disconnects) {
    // Without a leader no entry is recycled, so waiting for a replica loses nothing.
    if (options_.is_subscriber && !outage_.membership && !observer_ids_.contains(id)) {
      failure_times_ns_.clear();
      return false;
    }
    ids.push_back(id);
    const Nanoseconds time_ns = now_ns - silent_nodes_.get_silence_ns(id, now_ns);
    const Nanoseconds wait_ns = get_last_failure_time_ns(id) - failure_times_ns_.try_emplace(id, time_ns).first->second;
    shortest_wait_ns = std::clamp<Nanoseconds>(wait_ns, 0, shortest_wait_ns);
  }
  if (options_.is_subscriber && !ids.empty() &&
      shortest_wait_ns < std::min(options_.retention_timeout_ns, options_.unavailable_timeout_ns)) {
    return true;
  }
  throw IndexNotRetained(get_next_index(), first_available_index, std::move(ids), describe_disconnects(disconnects));
}

void EntryStream::finish_pass() {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  auto disconnects = std::exchange(outage_.disconnects, {});
  const auto first_available_index = std::exchange(outage_.first_available_index, std::nullopt);
  restart_pass(0, 0);
  retry_time_ns_ = now_ns + get_retry_delay_ns(outage_.pass_count++);
  bool is_decided = !has_undecided_source(disconnects);
  bool awaits_first_answer = false;  // That wait has a limit, unlike one for a node that answers and times out in turn.
  for (const auto& [id, disconnect] : disconnects) {
    if (!awaits_silent_node(id)) continue;
    is_decided = false;
    if (!outage_.attempt_times_ns.contains(id)) awaits_first_answer = true;
  }
  // A log that wraps after a conflict does not turn the conflict into a gap.
  const bool has_conflict =
      verifies_position() && (outage_.conflict_count >= (first_available_index ? 1 : kMinConflictPassCount) ||
                              count_reason(disconnects, DisconnectReason::kCorrupt) > options_.sources.size() / 2);
  outage_.previous_available_index = has_conflict ? std::nullopt : first_available_index;
  if (is_decided && has_conflict && outage_.pass_count >= kMinConflictPassCount) throw LogConflict(previous_.index);
  if (is_decided && !has_conflict && first_available_index) {
    if (options_.is_subscriber &&
        *first_available_index == compute_restored_first_index(get_next_index(), cluster_id_)) {
      return seek_after_entry({*first_available_index - 1, previous_.term, previous_.checksum});
    }
    if (report_gap(*first_available_index, disconnects)) return;
  }
  // The longer timeout must not preempt the report of a gap.
  if (first_available_index && awaits_first_answer && options_.retention_timeout_ns < options_.unavailable_timeout_ns) {
    return;
  }
  const bool has_timed_out =
      outage_.start_time_ns && now_ns - *outage_.start_time_ns >= options_.unavailable_timeout_ns;
  if (has_timed_out || count_reason(disconnects, DisconnectReason::kRejected) == options_.sources.size()) {
    outage_.start_time_ns.reset();
    throw_unavailable(disconnects);
  }
}

void EntryStream::switch_source(ReplicaId id, std::string_view cause) {
  const StreamFailure failure(connection_->get_source(), DisconnectReason::kStale, cause);
  restart_pass(id, get_source_id());
  if (id == leader_id_) pass_.accept_leader();
  if (options_.on_disconnect) options_.on_disconnect(failure.get_disconnect());
}

void EntryStream::leave_slow_source() {
  if (previous_.index >= commit_index_ && !connection_->has_buffered_input()) return rate_meter_.discard_interval();
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  const std::optional<SlowRate> rate = rate_meter_.find_slow_rate(*connection_, last_timestamp_ns_, now_ns);
  if (!rate) return;
  // A subscriber that gains on the log stays, so that its replay does not move to the replicas' disks. A follower
  // compares the sources once, since repeated trials could cost more than it gains.
  const bool gains_on_log = rate->log_time_speedup >= kMinLogTimeSpeedup;
  if (!gains_on_log || options_.expects_entries) {
    if (gains_on_log) source_rates_.renew_rates(now_ns);
    const SourceRates previous_rates = source_rates_;
    const ReplicaId id =
        source_rates_.select_source(options_.sources, leader_id_, get_source_id(), rate->bytes_per_s, now_ns);
    if (id != get_source_id()) {
      switch_source(id, fmt::format("it sends only {:.0f} bytes/s", rate->bytes_per_s));
      // A return to a measured source ends the trials, and needs no second measurement.
      if (!gains_on_log) limited_bytes_per_s_ = previous_rates.get_bytes_per_s(id, now_ns);
      return;
    }
  }
  if (rate->log_time_speedup < kSufficientLogTimeSpeedup) limited_bytes_per_s_ = rate->bytes_per_s;
}

// A probe is a second connection that asks for heartbeats only, so that the stream is not interrupted for a source that
// is no better. Any current source is better than a stale one; otherwise only a preferred one is.
void EntryStream::start_probes() {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  if (now_ns - probe_time_ns_ < (is_source_stale_ ? timing_.silence_timeout_ns : timing_.probe_interval_ns)) return;
  silent_nodes_.remove_all_nodes();
  failure_times_ns_.clear();
  if (!is_source_stale_ && previous_.index < commit_index_) return;
  probe_time_ns_ = now_ns;
  probe_index_ = previous_.index;
  const StreamSource& current = connection_->get_source();
  SourceList candidates = options_.sources;
  std::erase_if(candidates, [&](const StreamSource& source) {
    return source.id == current.id ||
           (!is_source_stale_ && (source.rank >= current.rank || source_rates_.is_slow(source.id, now_ns)));
  });
  const std::size_t count = std::min(candidates.size(), is_source_stale_ ? kStaleSourceProbeCount : 1);
  for (std::size_t number = 0; number < count; ++number) {
    StreamSource source = candidates[probe_count_++ % candidates.size()];
    source.avoids_leader = !is_source_stale_;
    probes_.emplace_back(
        network_, clock_, source,
        StreamConnectionOptions{.first_index = kMaxIndex, .silence_timeout_ns = 2 * timing_.max_staleness_ns});
  }
}

void EntryStream::poll_probes() {
  start_probes();
  ReplicaId better_id = 0;
  probes_.remove_if([&](StreamConnection& probe) {
    try {
      const std::optional<StreamFrame> frame = probe.read_frame(0);
      adopt_notice(probe);
      if (frame && timing_.is_current(frame->header.staleness_ns) && frame->header.commit_index >= probe_index_ &&
          (better_id == 0 || better_id == leader_id_)) {
        better_id = probe.get_source().id;
      }
      return frame.has_value();
    } catch (const StreamFailure&) {
      return true;
    }
  });
  if (better_id == 0) return;
  if (is_source_stale_) return switch_source(better_id, fmt::format("it is behind node {}", better_id));
  restart_pass(better_id, 0);
}

}  // namespace flatlog
