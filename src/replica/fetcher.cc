#include "replica/fetcher.h"

#include <algorithm>
#include <vector>

#include "base/logging.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kPollIntervalNs = 2 * kMillisecond;
constexpr Nanoseconds kMaxBurstNs = 2 * kMillisecond;
constexpr Nanoseconds kLogIntervalNs = kSecond;
constexpr Nanoseconds kDiskFullRetryIntervalNs = kSecond;
constexpr double kLogTimeSpeedup = 2.5;
constexpr std::size_t kMaxRateDoublingCount = 4;

// Makes the fetcher start again from the replica's next index.
struct FetchInterrupted {};

Nanoseconds get_transfer_duration_ns(std::size_t size_bytes, std::size_t bytes_per_s) {
  return static_cast<Nanoseconds>(size_bytes * kSecond / bytes_per_s);
}

}  // namespace

Fetcher::Fetcher(const ReplicaView& replica, FetchTarget& target)
    : replica_(replica), target_(target), is_observer_(replica.config.get_node(replica.id).is_observer) {
  replica_.published.is_fetching = is_observer_;
}

void Fetcher::run_step() {
  const bool is_needed = target_.is_fetch_needed();
  replica_.published.is_fetching.store(is_needed, std::memory_order_relaxed);
  if (!is_needed) snapshot_attempt_count_ = 0;
  if (is_needed && !is_partitioned()) {
    open_stream();
  } else {
    stream_.reset();
  }
  if (!stream_) {
    replica_.clock.sleep_for(kPollIntervalNs);
    return;
  }
  try {
    if (is_probing_) return probe_sources();
    try {
      fetch_entries();
    } catch (const IndexNotRetained&) {
      fetch_snapshot();
    }
  } catch (const ClusterUnavailable&) {
    return;  // log_disconnect has reported the causes, and the stream delays its next pass.
  } catch (const FetchInterrupted&) {
    stream_.reset();
  } catch (const DiskFull& error) {
    log_message(LogLevel::kError, "replica {} cannot store a snapshot, and retries: {}", replica_.id, error.what());
    stream_.reset();
    replica_.clock.sleep_for(kDiskFullRetryIntervalNs);
  }
}

void Fetcher::open_stream() {
  const Membership membership = replica_.published.leader_notice.load().membership;
  const bool is_read_only = replica_.storage.is_read_only();
  if (stream_ && membership == stream_membership_ && is_probing_ == is_read_only) return;
  is_probing_ = is_read_only;
  stream_.reset();
  stream_membership_ = membership;
  SourceList sources = get_fetcher_sources(replica_.config, replica_.id, membership);
  if (sources.empty()) return;
  const std::size_t max_batch_bytes = std::max(replica_.config.transfer_size_bytes, kMaxEntryBytes);
  stream_.emplace(replica_.config, replica_.network, replica_.clock,
                  EntryStreamOptions{.sources = std::move(sources),
                                     .first_index = is_probing_ ? kMaxIndex : target_.wait_for_next_index(),
                                     .max_batch_bytes = std::min(max_batch_bytes, target_.get_max_submit_bytes()),
                                     .unavailable_timeout_ns = kNoDeadline,
                                     .expects_entries = !is_observer_,
                                     .on_disconnect = [this](const Disconnect& event) { log_disconnect(event); }});
}

// An observer has no leader to allow its repair. It waits for a source that follows one.
void Fetcher::probe_sources() {
  stream_->read_entries(kPollIntervalNs);
  const Nanoseconds up_to_date_time_ns = stream_->get_up_to_date_time_ns();
  const Nanoseconds staleness_ns = replica_.clock.get_monotonic_ns() - up_to_date_time_ns;
  if (up_to_date_time_ns != 0 && staleness_ns < StreamTiming(replica_.config).silence_timeout_ns) {
    replica_.published.is_repair_allowed = true;
  }
}

void Fetcher::fetch_entries() {
  const EntryBatch batch = stream_->read_entries(is_observer_ ? 5 * kPollIntervalNs : kPollIntervalNs);
  if (is_partitioned()) throw FetchInterrupted();
  if (!target_.submit_entries(batch.term, batch.entries)) {
    const ReplicaId source_id = stream_->get_source_id();
    stream_->seek_to_index(target_.wait_for_next_index());
    stream_->skip_source(source_id);
    replica_.clock.sleep_for(kPollIntervalNs);
    return;
  }
  replica_.published.up_to_date_time_ns.store(stream_->get_up_to_date_time_ns(), std::memory_order_relaxed);
  if (batch.entries.empty()) return;

  const Nanoseconds log_duration_ns =
      batch.last_timestamp_ns - std::exchange(last_timestamp_ns_, batch.last_timestamp_ns);
  if (stream_->get_next_index() > stream_->get_commit_index()) {
    snapshot_attempt_count_ = 0;
    return;
  }
  pace_work(std::min(get_transfer_duration_ns(batch.entries.size(), replica_.config.catch_up_bytes_per_s),
                     static_cast<Nanoseconds>(static_cast<double>(log_duration_ns) / kLogTimeSpeedup)));
}

void Fetcher::fetch_snapshot() {
  const auto info = stream_->download_snapshot([&](Term term, const SnapshotInfo& snapshot, SnapshotInput& input) {
    log_message(LogLevel::kInfo, "replica {} downloads a snapshot: index={} size_bytes={}", replica_.id,
                snapshot.last_id.index, snapshot.size_bytes);
    const auto download = [&](SnapshotOutput& output) { copy_snapshot(snapshot, input, output); };
    if (!target_.install_snapshot(term, snapshot, download)) throw FetchInterrupted();
  });
  if (!info) return;
  const Index next_index = target_.wait_for_next_index();
  if (next_index != stream_->get_next_index()) stream_->seek_to_index(next_index);
}

void Fetcher::copy_snapshot(const SnapshotInfo& info, SnapshotInput& input, SnapshotOutput& output) {
  // If the log wrapped during the previous download, the same rate would never catch up.
  const std::size_t bytes_per_s = replica_.config.catch_up_bytes_per_s
                                  << std::min(snapshot_attempt_count_++, kMaxRateDoublingCount);
  std::vector<std::byte> buffer(replica_.config.transfer_size_bytes);
  for (std::uint64_t remaining_bytes = info.size_bytes; remaining_bytes > 0;) {
    if (is_partitioned()) throw FetchInterrupted();
    const MutableBytes chunk = MutableBytes(buffer).first(std::min<std::uint64_t>(buffer.size(), remaining_bytes));
    input.read_bytes(chunk);
    output.write_bytes(chunk);
    remaining_bytes -= chunk.size();
    pace_work(get_transfer_duration_ns(chunk.size(), bytes_per_s));
  }
}

void Fetcher::pace_work(Nanoseconds duration_ns) {
  const Nanoseconds now_ns = replica_.clock.get_monotonic_ns();
  paced_time_ns_ = std::max(paced_time_ns_, now_ns - kMaxBurstNs) + std::max<Nanoseconds>(duration_ns, 0);
  if (paced_time_ns_ > now_ns) replica_.clock.sleep_for(paced_time_ns_ - now_ns);
}

void Fetcher::log_disconnect(const Disconnect& disconnect) {
  const Nanoseconds now_ns = replica_.clock.get_monotonic_ns();
  if (now_ns < log_time_ns_) return;
  log_time_ns_ = now_ns + kLogIntervalNs;
  log_message(LogLevel::kWarning, "replica {} cannot fetch from {}", replica_.id, disconnect.message);
}

}  // namespace flatlog
