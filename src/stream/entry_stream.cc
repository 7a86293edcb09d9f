#include "stream/entry_stream.h"

#include <algorithm>

#include "protocol/entry_chain.h"
#include "stream/restored_index.h"
#include "stream/snapshot_download.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kMaxSilenceTimeoutFactor = 32;
constexpr std::size_t kMaxRetryDoublingCount = 4;
constexpr std::size_t kMaxReportedDisconnectCount = 9;
constexpr std::size_t kMinConflictPassCount = 3;  // Corruption in transit does not recur.
constexpr const char* kRestoreHint =
    ". If the cluster was restored, it lacks the old one's commands above the restored index; reconcile those";

std::size_t count_reason(const std::map<ReplicaId, Disconnect>& disconnects, DisconnectReason reason) {
  return std::ranges::count_if(disconnects, [&](const auto& pair) { return pair.second.reason == reason; });
}

[[noreturn]] void throw_unavailable(const std::map<ReplicaId, Disconnect>& disconnects) {
  std::string message = "no node can serve the stream; check that the cluster runs and matches the configuration";
  std::size_t reported_count = 0;
  for (const auto& [id, disconnect] : disconnects) {
    if (++reported_count <= kMaxReportedDisconnectCount) message += "\n  " + disconnect.message;
  }
  throw ClusterUnavailable(message);
}

}  // namespace

IndexNotRetained::IndexNotRetained(Index requested_index, Index first_available_index)
    : Error(fmt::format("index {} is no longer retained; the first available index is {}. Start there, from a "
                        "snapshot, or from an archive{}",
                        requested_index, first_available_index,
                        first_available_index > requested_index + (kMinRestoreDistance / 2) ? kRestoreHint : "")),
      first_available_index_(first_available_index) {}

IndexBeyondLog::IndexBeyondLog(Index requested_index, Index commit_index)
    : Error(fmt::format("index {} is beyond the end of the log, whose commit index is {}; if the cluster was restored "
                        "or created anew, reconcile the commands that were read from the old one",
                        requested_index, commit_index)),
      commit_index_(commit_index) {}

EntryStream::EntryStream(const Config& config, Network& network, Clock& clock, EntryStreamOptions options)
    : network_(network),
      clock_(clock),
      timing_(config),
      cluster_id_(config.cluster_id),
      options_(std::move(options)),
      silence_timeout_ns_(timing_.silence_timeout_ns) {
  CHECK(!options_.sources.empty() && options_.max_batch_bytes >= kMaxEntryBytes);
  seek_to_index(options_.first_index);
}

void EntryStream::seek_to_index(Index index) {
  if (index == 0) throw_error("first_index=0 is invalid; the first entry has index 1");
  seek_after_entry({.index = index - 1});
}

void EntryStream::seek_after_entry(const EntryId& previous) {
  previous_ = previous;
  outage_ = {};
  restart_pass(get_source_id(), 0);
}

void EntryStream::restart_pass(ReplicaId first_id, ReplicaId last_id) {
  pass_ = SourcePass(options_.sources, first_id, last_id);
  connection_.reset();
  probe_.reset();
  is_source_healthy_ = false;
}

StreamConnectionOptions EntryStream::get_connection_options(StreamFrameType type) const {
  return {.type = type,
          .first_index = get_next_index(),
          .last_index = std::max(options_.last_index, get_next_index()),
          .max_payload_bytes = options_.max_batch_bytes,
          .silence_timeout_ns = silence_timeout_ns_};
}

EntryBatch EntryStream::read_entries(Nanoseconds timeout_ns) {
  const Nanoseconds start_time_ns = clock_.get_monotonic_ns();
  Nanoseconds remaining_ns = timeout_ns;
  while (!is_finished()) {
    if (!connection_ && pass_.is_finished()) finish_pass();
    try {
      const EntryBatch batch = read_batch(remaining_ns);
      if (!batch.entries.empty()) return batch;
    } catch (const StreamFailure& failure) {
      handle_failure(failure);
    }
    remaining_ns = timeout_ns - (clock_.get_monotonic_ns() - start_time_ns);
    if (remaining_ns <= 0) break;
  }
  if (is_finished()) restart_pass(0, 0);
  return {};
}

EntryBatch EntryStream::read_batch(Nanoseconds timeout_ns) {
  if (is_source_healthy_) probe_preferred_source();
  if (!connection_) {
    const Nanoseconds now_ns = clock_.get_monotonic_ns();
    if (now_ns < retry_time_ns_) {
      if (timeout_ns > 0) clock_.sleep_for(std::min(timeout_ns, retry_time_ns_ - now_ns));
      return {};
    }
    connection_.emplace(network_, clock_, pass_.take_source(), get_connection_options(StreamFrameType::kSubscribe));
    progress_time_ns_ = now_ns;
    probe_time_ns_ = now_ns + timing_.probe_interval_ns;
  }
  const std::optional<StreamFrame> frame = connection_->read_frame(timeout_ns);
  if (!frame) return {};

  EntryBatch batch;
  if (frame->get_type() == StreamFrameType::kHeartbeat) {
    handle_heartbeat(frame->header);
  } else {
    batch = verify_batch(*frame);
    progress_time_ns_ = clock_.get_monotonic_ns();
    mark_source_healthy();
  }
  commit_index_ = std::max(commit_index_, frame->header.commit_index);
  if (previous_.index >= frame->header.commit_index) {
    up_to_date_time_ns_ = std::max(up_to_date_time_ns_, clock_.get_monotonic_ns() - frame->header.staleness_ns);
  }
  return batch;
}

EntryBatch EntryStream::verify_batch(const StreamFrame& frame) {
  if (frame.get_type() != StreamFrameType::kEntries || frame.payload.empty()) {
    connection_->throw_failure(DisconnectReason::kCorrupt, "unexpected frame type");
  }
  const Index max_index = std::min(options_.last_index, frame.header.commit_index);
  EntryBatch batch{frame.payload, frame.header.term};
  EntryId previous = previous_;
  for (Bytes remaining = frame.payload; !remaining.empty();) {
    const std::optional<Entry> entry = take_entry(remaining);
    if (!entry || entry->header.index > max_index || !verify_successor(*entry, previous)) {
      connection_->throw_failure(DisconnectReason::kCorrupt,
                                 fmt::format("entry {} is corrupt or does not continue the log", previous.index + 1));
    }
    previous = entry->get_id();
    batch.last_timestamp_ns = entry->header.timestamp_ns;
  }
  previous_ = previous;
  return batch;
}

void EntryStream::handle_heartbeat(const StreamHeader& header) {
  outage_.start_time_ns.reset();
  const bool is_cut_off = header.staleness_ns > timing_.max_staleness_ns;
  const bool is_idle = header.commit_index <= previous_.index;
  if (options_.is_subscriber && !is_cut_off && std::max(commit_index_, header.commit_index) < previous_.index) {
    // The node may only lag behind the one that the consumer last read from, so the others are asked too.
    if (!outage_.beyond_log_time_ns) outage_.beyond_log_time_ns = clock_.get_monotonic_ns();
    outage_.is_beyond_log = true;
    commit_index_ = std::max(commit_index_, header.commit_index);
    connection_->throw_failure(DisconnectReason::kStale, fmt::format("its commit_index={} is below index {}",
                                                                     header.commit_index, previous_.index));
  }
  if (is_idle && !is_cut_off && !options_.expects_entries) {
    mark_source_healthy();
    return;
  }
  // After a pass without a better source, each one is kept for a while, which bounds the dial rate
  // while the cluster has no leader.
  const bool is_behind = options_.expects_entries && header.commit_index < previous_.index;
  const bool leaves_at_once = is_idle && (is_cut_off || is_behind) && outage_.pass_count == 0;
  if (leaves_at_once || clock_.get_monotonic_ns() - progress_time_ns_ >= silence_timeout_ns_) {
    connection_->throw_failure(DisconnectReason::kStale,
                               fmt::format("it does not send index {}; commit_index={} staleness_ms={}",
                                           get_next_index(), header.commit_index, header.staleness_ns / kMillisecond));
  }
}

void EntryStream::mark_source_healthy() {
  if (!is_source_healthy_) outage_ = {};
  is_source_healthy_ = true;
}

void EntryStream::handle_failure(const StreamFailure& failure) {
  const StreamSource source = connection_->get_source();
  const bool was_healthy = is_source_healthy_;
  if (was_healthy) skip_source(source.id);
  connection_.reset();
  if (failure.get_reason() == DisconnectReason::kNodeIsLeader && !was_healthy && source.avoids_leader) {
    pass_.defer_leader(source);
    return;
  }
  if (!outage_.start_time_ns) outage_.start_time_ns = clock_.get_monotonic_ns();
  if (failure.get_reason() == DisconnectReason::kNotRetained) {
    outage_.first_available_index =
        std::min(outage_.first_available_index.value_or(kMaxIndex), failure.get_first_available_index());
  }
  outage_.disconnects[source.id] = failure.get_disconnect();
  if (options_.on_disconnect) options_.on_disconnect(failure.get_disconnect());
}

void EntryStream::finish_pass() {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  const auto disconnects = std::exchange(outage_.disconnects, {});
  const auto first_available_index = std::exchange(outage_.first_available_index, std::nullopt);
  restart_pass(0, 0);
  retry_time_ns_ = now_ns + (timing_.heartbeat_interval_ns / 2 << std::min(outage_.pass_count, kMaxRetryDoublingCount));
  ++outage_.pass_count;
  if (count_reason(disconnects, DisconnectReason::kTimeout) > 0) {
    silence_timeout_ns_ = std::min(2 * silence_timeout_ns_, kMaxSilenceTimeoutFactor * timing_.silence_timeout_ns);
  }
  // A node that is full may still retain the entry.
  if (first_available_index && count_reason(disconnects, DisconnectReason::kTooManySubscribers) == 0) {
    if (!options_.is_subscriber ||
        *first_available_index != compute_restored_first_index(get_next_index(), cluster_id_)) {
      throw IndexNotRetained(get_next_index(), *first_available_index);
    }
    seek_after_entry({*first_available_index - 1, previous_.term, previous_.checksum});
    return;
  }
  if (!std::exchange(outage_.is_beyond_log, false)) outage_.beyond_log_time_ns.reset();
  // A leader that is deposed or cannot commit steps down within this time.
  if (outage_.beyond_log_time_ns && now_ns - *outage_.beyond_log_time_ns >= timing_.max_staleness_ns) {
    throw IndexBeyondLog(get_next_index(), commit_index_);
  }
  if (options_.is_subscriber && outage_.pass_count >= kMinConflictPassCount &&
      count_reason(disconnects, DisconnectReason::kCorrupt) > options_.sources.size() / 2) {
    throw_error(
        "no node continues the log after index {}, so the cluster was rolled back to old disks or has a corrupt entry; "
        "reconcile the commands that were read up to that index",
        previous_.index);
  }
  const bool has_timed_out =
      outage_.start_time_ns && now_ns - *outage_.start_time_ns >= options_.unavailable_timeout_ns;
  if (has_timed_out || count_reason(disconnects, DisconnectReason::kRejected) == options_.sources.size()) {
    outage_.start_time_ns.reset();
    throw_unavailable(disconnects);
  }
}

// The probe is a second connection that asks for heartbeats only, so that the stream is not
// interrupted for a source that is still unavailable.
void EntryStream::probe_preferred_source() {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  if (!probe_) {
    if (now_ns < probe_time_ns_ || previous_.index < commit_index_) return;
    probe_time_ns_ = now_ns + timing_.probe_interval_ns;
    silence_timeout_ns_ = std::max(silence_timeout_ns_ / 2, timing_.silence_timeout_ns);
    const StreamSource& current = connection_->get_source();
    SourceList preferred = options_.sources;
    std::erase_if(preferred,
                  [&](const auto& source) { return source.rank >= current.rank || source.id == current.id; });
    if (preferred.empty()) return;
    probe_.emplace(network_, clock_, preferred[probe_count_++ % preferred.size()],
                   StreamConnectionOptions{.first_index = kMaxIndex, .silence_timeout_ns = silence_timeout_ns_});
  }
  try {
    const std::optional<StreamFrame> frame = probe_->read_frame(0);
    if (!frame) return;
    if (frame->header.staleness_ns < timing_.silence_timeout_ns) restart_pass(probe_->get_source().id, 0);
    probe_.reset();
  } catch (const StreamFailure&) {
    probe_.reset();
  }
}

std::optional<SnapshotInfo> EntryStream::download_snapshot(const SnapshotHandler& handle_snapshot) {
  restart_pass(0, 0);
  std::map<ReplicaId, Disconnect> disconnects;
  for (SourcePass pass(options_.sources); !pass.is_finished();) {
    StreamConnectionOptions options = get_connection_options(StreamFrameType::kDownloadSnapshot);
    options.silence_timeout_ns = std::max(silence_timeout_ns_, timing_.max_staleness_ns);
    StreamConnection connection(network_, clock_, pass.take_source(), options);
    try {
      SnapshotDownload download(connection, get_next_index());
      handle_snapshot(download.get_term(), download.get_info(), download);
      seek_after_entry(download.get_info().last_id);
      restart_pass(connection.get_source().id, 0);
      retry_time_ns_ = 0;
      return download.get_info();
    } catch (const StreamFailure& failure) {
      disconnects[connection.get_source().id] = failure.get_disconnect();
      if (failure.get_reason() == DisconnectReason::kNodeIsLeader) {
        pass.defer_leader(connection.get_source());
      } else if (options_.on_disconnect) {
        options_.on_disconnect(failure.get_disconnect());
      }
    }
  }
  if (count_reason(disconnects, DisconnectReason::kNoSnapshot) == 0) throw_unavailable(disconnects);
  return std::nullopt;
}

}  // namespace flatlog
