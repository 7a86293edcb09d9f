#include "node/catch_up/fetcher.h"

#include <algorithm>
#include <vector>

#include "base/logging.h"
#include "node/channels.h"
#include "storage/files.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kPollIntervalNs = 2 * kMillisecond;
constexpr Nanoseconds kMaxBurstNs = 2 * kMillisecond;
constexpr Nanoseconds kLogIntervalNs = kSecond;
constexpr Nanoseconds kDiskErrorRetryIntervalNs = kSecond;
constexpr Nanoseconds kParallelFetchRetryIntervalNs = 20 * kSecond;
constexpr double kLogTimeSpeedup = 2.5;
constexpr std::size_t kMaxRateDoublingCount = 4;

// Makes the fetcher start again from the replica's next index.
struct FetchInterrupted {};
// The stored copy of a download differs from the snapshot that was received.
struct DownloadDamaged {};

[[noreturn]] void throw_other_history(bool is_observer, Index commit_index) {
  throw_error(
      "the cluster's log conflicts with this {0}'s committed entry {1}, so the cluster recovered from old disks and "
      "lost "
      "commands, or was created anew; this {0} stops and preserves its data directory: examine it with `flatlog "
      "inspect`",
      is_observer ? "observer" : "replica", commit_index);
}

Nanoseconds get_transfer_duration_ns(std::size_t size_bytes, std::size_t bytes_per_s) {
  return static_cast<Nanoseconds>(size_bytes * kSecond / bytes_per_s);
}

void seek_after_committed_entry(EntryStream& stream, FetchTarget& target, const PublishedState& published) {
  const EntryId id = target.wait_for_committed_id();
  stream.seek_after_entry(id, published.term_starts.load().find_start(id.term));
}

}  // namespace

Fetcher::Fetcher(const ReplicaView& replica, FetchTarget& target, ConfigLoader load_changed_config,
                 const CodeTracker* code_tracker)
    : replica_(replica),
      target_(target),
      is_observer_(replica.config.get_node(replica.id).is_observer),
      load_changed_config_(std::move(load_changed_config)),
      code_tracker_(code_tracker) {
  replica_.tasks.fetcher.is_fetching = is_observer_;
}

void Fetcher::run_step() {
  // A rebuild downloads while its log is created.
  const bool is_needed = target_.is_fetch_needed() || replica_.storage.is_creating_log();
  replica_.tasks.fetcher.is_fetching.store(is_needed, std::memory_order_relaxed);
  if (!is_needed) snapshot_attempt_count_ = 0;
  if (!is_needed && stream_) offers_.discard_connection();
  if (is_needed && !is_partitioned()) {
    reload_sources();
    open_stream();
  } else {
    stream_.reset();
  }
  if (!stream_) {
    parallel_fetch_.reset();
    replica_.clock.sleep_for(kPollIntervalNs);
    return;
  }
  try {
    if (is_probing_) return probe_sources();
    if (needs_first_snapshot_) fetch_snapshot();
    needs_first_snapshot_ = false;
    if (replica_.storage.is_read_only()) return replica_.clock.sleep_for(kPollIntervalNs);
    try {
      fetch_entries();
    } catch (const IndexNotRetained&) {
      fetch_snapshot();
    } catch (const SnapshotNeeded&) {
      parallel_fetch_.reset();
      replica_.clock.sleep_for(replica_.config.election_timeout_ns);  // This repeats until a source has a later one.
      seek_after_committed_entry(*stream_, target_, replica_.published);
      fetch_snapshot();
    }
  } catch (const LogConflict&) {
    throw_other_history(is_observer_, replica_.published.commit_index);
  } catch (const IndexBeyondLog&) {
    throw_other_history(is_observer_, replica_.published.commit_index);
  } catch (const ClusterUnavailable&) {
    // log_disconnect has reported the causes, and the stream delays its next pass for entries.
    if (needs_first_snapshot_) replica_.clock.sleep_for(replica_.config.election_timeout_ns / 2);
  } catch (const FetchInterrupted&) {
    stream_.reset();
  } catch (const DownloadDamaged&) {
    postpone_download();
  } catch (const DiskFull& error) {
    log_message(LogLevel::kError, "replica {} cannot store a snapshot, and retries: {}", replica_.id, error.what());
    postpone_download();
  }
}

// A higher rate does not help against a failing disk, and would only load the source.
void Fetcher::postpone_download() {
  stream_.reset();
  snapshot_attempt_count_ = 0;
  replica_.clock.sleep_for(kDiskErrorRetryIntervalNs);
}

// Only the file has the new address of a node that has moved, and no leader dials an observer.
void Fetcher::reload_sources() {
  if (!is_observer_ || !load_changed_config_) return;
  std::optional<Config> config = load_changed_config_(replica_.clock.get_monotonic_ns());
  if (!config || config->cluster_id != replica_.config.cluster_id ||
      config->tls.is_enabled != replica_.config.tls.is_enabled ||
      std::ranges::count(config->nodes, replica_.id, &NodeConfig::id) == 0) {
    return;
  }
  const auto is_same_node = [](const NodeConfig& left, const NodeConfig& right) {
    return left.id == right.id && left.address == right.address;
  };
  if (std::ranges::equal(config->nodes, get_source_config().nodes, is_same_node)) return;
  reloaded_config_ = std::move(config);
  stream_.reset();
}

void Fetcher::open_stream() {
  const LeaderNotice notice = replica_.published.leader_notice.load();
  const bool is_read_only = !replica_.storage.is_creating_log() && replica_.storage.is_read_only();
  const bool is_leader_known = notice.membership.find_member(notice.leader_id) != nullptr ||
                               std::ranges::count(replica_.config.nodes, notice.leader_id, &NodeConfig::id) > 0;
  const ReplicaId unknown_leader_id = is_leader_known ? 0 : notice.leader_id;
  if (stream_ && notice.membership == stream_membership_ && is_probing_ == is_read_only &&
      unknown_leader_id == unknown_leader_id_) {
    return;
  }
  is_probing_ = is_read_only;
  stream_.reset();
  parallel_fetch_.reset();
  stream_membership_ = notice.membership;
  unknown_leader_id_ = unknown_leader_id;
  open_time_ns_ = replica_.clock.get_monotonic_ns();
  SourceList sources = get_fetcher_sources(get_source_config(), replica_.id, notice.membership);
  // Its address is in the entries to fetch, so only its offer can connect them.
  if (unknown_leader_id != 0) sources.push_back({.id = unknown_leader_id, .rank = sources.size()});
  if (sources.empty()) return;
  EntryStreamOptions options = get_stream_options(std::move(sources));
  options.first_index = kMaxIndex;
  options.unavailable_timeout_ns = 0;
  if (!is_probing_) options.role = is_observer_ ? ReaderRole::kObserver : ReaderRole::kFollower;
  if (code_tracker_ != nullptr && code_tracker_->is_enabled()) {
    options.avoids_snapshot = std::bind_front(&CodeTracker::has_later_code, code_tracker_);
  }
  stream_.emplace(replica_.config, replica_.network, replica_.clock, std::move(options));
  if (!is_probing_) seek_after_committed_entry(*stream_, target_, replica_.published);
  // This executable may be unable to reproduce the results of the oldest entries.
  needs_first_snapshot_ = stream_->get_next_index() == 1;
}

EntryStreamOptions Fetcher::get_stream_options(SourceList sources) {
  const std::size_t max_batch_bytes = std::max(replica_.config.transfer_size_bytes, kMaxEntryBytes);
  return {.sources = std::move(sources),
          .max_batch_bytes = std::min(max_batch_bytes, target_.get_max_submit_bytes()),
          .retention_timeout_ns = 0,
          .local_id = replica_.id,
          .offers = &offers_,
          .on_disconnect = [this](const Disconnect& event) {
            // If no copy of the snapshot is intact, the entries from index 1 may still be.
            if (event.reason == DisconnectReason::kUnreadable || event.reason == DisconnectReason::kCorrupt) {
              needs_first_snapshot_ = false;
            }
            log_disconnect(event);
          }};
}

// An observer has no leader to allow its repair. It waits for a source that follows one long after this start, since a
// leader that has lost its quorum steps down only after an election timeout.
void Fetcher::probe_sources() {
  stream_->read_entries(kPollIntervalNs);
  if (stream_->get_up_to_date_time_ns() > open_time_ns_ + StreamTiming(replica_.config).max_staleness_ns &&
      stream_->is_source_current()) {
    replica_.tasks.latches.is_repair_allowed = true;
  }
}

void Fetcher::fetch_entries() {
  stream_->raise_commit_index(replica_.published.freshness.load().leader_commit_index);
  const EntryBatch batch = read_entries();
  publish_source();
  if (is_partitioned()) throw FetchInterrupted();
  if (!target_.submit_entries(batch.term, batch.entries)) {
    parallel_fetch_.reset();
    const ReplicaId source_id = stream_->get_source_id();
    seek_after_committed_entry(*stream_, target_, replica_.published);
    stream_->skip_source(source_id);
    replica_.clock.sleep_for(kPollIntervalNs);
    return;
  }
  publish_up_to_date_time();
  if (batch.entries.empty()) return;

  const Nanoseconds log_duration_ns =
      batch.last_timestamp_ns - std::exchange(last_timestamp_ns_, batch.last_timestamp_ns);
  if (stream_->get_next_index() > stream_->get_commit_index()) {
    snapshot_attempt_count_ = 0;
    return;
  }
  pace_work(std::min(get_transfer_duration_ns(batch.entries.size(), replica_.config.catch_up_bytes_per_s),
                     static_cast<Nanoseconds>(static_cast<double>(log_duration_ns) / kLogTimeSpeedup)),
            kMaxBurstNs);
}

EntryBatch Fetcher::read_entries() {
  if (parallel_fetch_) return read_parallel_entries();
  const Index first_index = stream_->get_next_index();
  const EntryBatch batch = stream_->read_entries(is_observer_ ? 5 * kPollIntervalNs : kPollIntervalNs);
  const double limited_bytes_per_s = batch.entries.empty() ? 0 : stream_->take_limited_rate();
  if (limited_bytes_per_s > 0 && replica_.clock.get_monotonic_ns() >= next_parallel_fetch_ns_ &&
      ParallelFetch::can_exceed_rate(limited_bytes_per_s, stream_->get_startup_duration_ns())) {
    const StreamSource source = stream_->get_source();
    EntryStreamOptions options =
        get_stream_options({{.id = source.id, .address = source.address, .avoids_leader = false}});
    options.first_index = stream_->get_next_index();
    const std::size_t entry_size_bytes = batch.entries.size() / (options.first_index - first_index);
    parallel_fetch_ = std::make_unique<ParallelFetch>(replica_.config, replica_.network, replica_.clock,
                                                      std::move(options), limited_bytes_per_s, entry_size_bytes);
  }
  return batch;
}

EntryBatch Fetcher::read_parallel_entries() {
  bool has_failed = false;
  std::optional<DisconnectReason> reason;
  try {
    const EntryBatch batch = parallel_fetch_->read_entries(stream_->get_commit_index());
    if (!batch.entries.empty()) return batch;
  } catch (const StreamFailure& failure) {
    has_failed = true;
    reason = failure.get_reason();
  } catch (const Error&) {
    has_failed = true;  // stream_ meets the same cause, and has other sources.
  }
  if ((has_failed && reason != DisconnectReason::kClosed) || parallel_fetch_->is_ineffective()) {
    next_parallel_fetch_ns_ = replica_.clock.get_monotonic_ns() + kParallelFetchRetryIntervalNs;
  }
  if (has_failed || parallel_fetch_->is_finished()) {
    parallel_fetch_.reset();
    seek_after_committed_entry(*stream_, target_, replica_.published);
  }
  replica_.clock.sleep_for(kPollIntervalNs);
  return {};
}

void Fetcher::publish_source() {
  if (stream_->get_source_id() == 0) return;
  replica_.tasks.fetcher.source.store({.id = stream_->get_source_id(), .address = stream_->get_source().address});
}

// The submitted entries may wait in the queue for as long as the ring is full.
void Fetcher::publish_up_to_date_time() {
  const bool is_parallel = parallel_fetch_ && parallel_fetch_->get_commit_time_ns() != 0;
  const Index index = is_parallel ? parallel_fetch_->get_commit_index() : stream_->get_next_index() - 1;
  const Nanoseconds time_ns = is_parallel ? parallel_fetch_->get_commit_time_ns() : stream_->get_up_to_date_time_ns();
  replica_.tasks.fetcher.up_to_date_time_ns =
      freshness_.update_time_ns(index, time_ns, replica_.published.commit_index);
}

void Fetcher::fetch_snapshot() {
  const auto info = stream_->download_snapshot([&](Term term, const SnapshotInfo& snapshot, SnapshotReader& input) {
    publish_source();
    log_message(LogLevel::kInfo, "replica {} downloads a snapshot: index={} size_bytes={}", replica_.id,
                snapshot.last_id.index, snapshot.size_bytes);
    const auto download = [&](SnapshotOutput& output) { copy_snapshot(snapshot, input, output); };
    if (!target_.install_snapshot(term, input, download)) throw DownloadDamaged();
  });
  if (info && target_.wait_for_committed_id() != info->last_id)
    seek_after_committed_entry(*stream_, target_, replica_.published);
}

void Fetcher::copy_snapshot(const SnapshotInfo& info, SnapshotInput& input, SnapshotOutput& output) {
  // If the log wrapped during the previous download, the same rate would never catch up.
  const std::size_t bytes_per_s = replica_.config.catch_up_bytes_per_s
                                  << std::min(snapshot_attempt_count_++, kMaxRateDoublingCount);
  std::vector<std::byte> buffer(replica_.config.transfer_size_bytes);
  // The writes between two syncs make up for the time of a sync.
  const Nanoseconds max_burst_ns = get_transfer_duration_ns(kTransfersPerSync * buffer.size(), bytes_per_s);
  for (std::uint64_t remaining_bytes = info.size_bytes; remaining_bytes > 0;) {
    if (is_partitioned()) throw FetchInterrupted();
    const MutableBytes chunk = MutableBytes(buffer).first(std::min<std::uint64_t>(buffer.size(), remaining_bytes));
    input.read_bytes(chunk);
    output.write_bytes(chunk);
    remaining_bytes -= chunk.size();
    pace_work(get_transfer_duration_ns(chunk.size(), bytes_per_s), max_burst_ns);
  }
}

void Fetcher::pace_work(Nanoseconds duration_ns, Nanoseconds max_burst_ns) {
  const Nanoseconds now_ns = replica_.clock.get_monotonic_ns();
  paced_time_ns_ = std::max(paced_time_ns_, now_ns - max_burst_ns) + std::max<Nanoseconds>(duration_ns, 0);
  if (paced_time_ns_ > now_ns) replica_.clock.sleep_for(paced_time_ns_ - now_ns);
}

void Fetcher::log_disconnect(const Disconnect& disconnect) {
  const Nanoseconds now_ns = replica_.clock.get_monotonic_ns();
  if (now_ns < log_time_ns_ || (needs_first_snapshot_ && disconnect.reason == DisconnectReason::kNoSnapshot)) return;
  log_time_ns_ = now_ns + kLogIntervalNs;
  log_message(LogLevel::kWarning, "replica {} cannot fetch from {}", replica_.id, disconnect.message);
}

}  // namespace flatlog
