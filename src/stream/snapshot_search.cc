#include "stream/snapshot_search.h"

#include <algorithm>

#include "stream/snapshot_download.h"

namespace flatlog {
namespace {

// Abandons a download that is slow, and would take far longer to finish than it has taken.
class MonitoredDownload final : public SnapshotReader {
 public:
  MonitoredDownload(SnapshotDownload& download, StreamConnection& connection, const Clock& clock, RateMeter meter)
      : download_(download),
        connection_(connection),
        clock_(clock),
        meter_(meter),
        start_time_ns_(clock.get_monotonic_ns()),
        remaining_bytes_(download.get_info().size_bytes) {}

  void read_bytes(MutableBytes bytes) override {
    do {
      const MutableBytes chunk = bytes.first(std::min(bytes.size(), kChunkSizeBytes));
      download_.read_bytes(chunk);
      remaining_bytes_ -= chunk.size();
      bytes = bytes.subspan(chunk.size());
      check_rate();
    } while (!bytes.empty());
  }

  [[nodiscard]] const SnapshotInfo& get_info() const override { return download_.get_info(); }
  [[nodiscard]] TermStarts read_term_starts() const override { return download_.read_term_starts(); }
  [[nodiscard]] CodeHistory read_code_history() const override { return download_.read_code_history(); }
  // 0 unless it abandoned the download.
  [[nodiscard]] double get_slow_bytes_per_s() const { return slow_bytes_per_s_; }

 private:
  static constexpr std::size_t kChunkSizeBytes = 128 * kKibibyte;
  static constexpr double kMinRemainingTimeFactor = 8;

  void check_rate() {
    const Nanoseconds now_ns = clock_.get_monotonic_ns();
    const std::optional<SlowRate> rate = meter_.find_slow_rate(connection_, 0, now_ns);
    const double elapsed_s = static_cast<double>(now_ns - start_time_ns_) / kSecond;
    if (!rate || static_cast<double>(remaining_bytes_) < kMinRemainingTimeFactor * elapsed_s * rate->bytes_per_s)
      return;
    slow_bytes_per_s_ = rate->bytes_per_s;
    connection_.throw_failure(DisconnectReason::kStale, fmt::format("it sends only {:.0f} bytes/s", slow_bytes_per_s_));
  }

  SnapshotDownload& download_;
  StreamConnection& connection_;
  const Clock& clock_;
  RateMeter meter_;
  Nanoseconds start_time_ns_;
  std::uint64_t remaining_bytes_;
  double slow_bytes_per_s_ = 0;
};

// The sources whose snapshot EntryStreamOptions::avoids_snapshot selects. They get a second attempt after all others.
class AvoidedSources {
 public:
  explicit AvoidedSources(std::function<bool(const CodeHistory&)> is_avoided) : is_avoided_(std::move(is_avoided)) {}

  bool try_defer_source(const StreamSource& source, const SnapshotReader& snapshot) {
    if (!is_avoided_ || !is_avoided_(snapshot.read_code_history())) return false;
    sources_.push_back(source);
    return true;
  }

  // Returns false unless sources are deferred. None is deferred afterwards.
  bool try_restart_pass(SourcePass& pass) {
    if (sources_.empty()) return false;
    pass = SourcePass(std::exchange(sources_, {}));
    is_avoided_ = nullptr;
    return true;
  }

 private:
  std::function<bool(const CodeHistory&)> is_avoided_;
  SourceList sources_;
};

void check_snapshot_index(const StreamConnection& connection, Index index, Index commit_index) {
  if (index <= commit_index) return;
  connection.throw_failure(DisconnectReason::kStale, fmt::format("its snapshot at index {} is beyond the log", index));
}

// If this many sources are slow, the consumer's own link is the likely limit.
constexpr std::size_t kMaxAbandonedDownloadCount = 3;

bool is_interrupted_transfer(const std::optional<SnapshotDownload>& download, DisconnectReason reason) {
  return download && (reason == DisconnectReason::kTimeout || reason == DisconnectReason::kClosed);
}

}  // namespace

std::optional<DownloadedSnapshot> SnapshotSearch::download_snapshot(const SnapshotHandler& handle_snapshot) {
  using enum DisconnectReason;
  Nanoseconds start_time_ns = clock.get_monotonic_ns();  // Of the wait for silent nodes.
  bool had_answer = false;                               // In the previous pass.
  std::optional<Nanoseconds> failure_time_ns;            // A download that fails may have taken any time.
  std::size_t interrupted_pass_count = 0;
  for (std::size_t pass_count = 0;; ++pass_count) {
    Disconnects disconnects;
    const std::size_t source_count = selector.get_sources().size();
    bool was_interrupted = false;
    if (const auto info = run_download_pass(handle_snapshot, disconnects, was_interrupted)) return info;
    if (selector.get_sources().size() > source_count) continue;
    const Nanoseconds now_ns = clock.get_monotonic_ns();
    if ((was_interrupted && ++interrupted_pass_count <= max_interruption_count) || !failure_time_ns) {
      failure_time_ns = now_ns;
    }
    const bool has_refusal = count_reason(disconnects, kTooManySubscribers) + count_reason(disconnects, kClosed) > 0;
    const bool has_answer = count_reason(disconnects, kNoSnapshot) > 0;
    bool is_decided = !has_refusal;
    if (count_reason(disconnects, kTimeout) > 0) {
      idle_timeout_ns = std::min(2 * idle_timeout_ns, timing.max_idle_timeout_ns / 2);
      is_decided &= had_answer && now_ns - start_time_ns + idle_timeout_ns > policy.retention_timeout_ns;
    }
    // A timeout before the first answer may be due to the reader's own partition.
    had_answer = has_answer;
    if (!has_answer) start_time_ns = now_ns;
    if ((is_decided || policy.is_node() || policy.retention_timeout_ns == 0) && has_answer) return std::nullopt;
    // Each call restarts retention_timeout_ns, so a shorter unavailable_timeout_ns must not interrupt that wait.
    const bool awaits_only_unresponsive_nodes = has_answer && !has_refusal;
    if ((!awaits_only_unresponsive_nodes && now_ns - *failure_time_ns >= policy.unavailable_timeout_ns) ||
        count_reason(disconnects, kRejected) == selector.get_sources().size()) {
      throw_unavailable(disconnects, selector.get_sources().size());
    }
    clock.sleep_for(timing.get_retry_delay_ns(pass_count));
  }
}

void SnapshotSearch::check_snapshot_history(const StreamConnection& connection, const EntryId& last_id) const {
  cursor.check_source_history(connection, last_id);
  if (policy.verifies_position() && cursor.has_conflict(connection.get_term_starts())) {
    if (timing.is_current(connection.get_last_header().staleness_ns)) throw LogConflict(cursor.get_previous_id().index);
    connection.throw_failure(DisconnectReason::kStale,
                             fmt::format("its snapshot does not continue entry {}", cursor.get_previous_id().index));
  }
}

std::optional<DownloadedSnapshot> SnapshotSearch::run_download_pass(const SnapshotHandler& handle_snapshot,
                                                                    Disconnects& disconnects, bool& was_interrupted) {
  SourceList sources = selector.get_sources();
  std::ranges::stable_partition(sources, [&](const auto& source) { return !selector.is_unresponsive(source.id); });
  SourcePass pass(sources);
  std::multimap<double, StreamSource, std::greater<>> slow_sources;  // By bytes per second.
  std::size_t abandoned_count = 0;
  std::size_t observer_timeout_count = 0;
  std::optional<Index> current_commit_index;  // The highest of the current nodes.
  AvoidedSources avoided_sources(avoids_snapshot);
  while (!pass.is_finished() || !slow_sources.empty() || avoided_sources.try_restart_pass(pass)) {
    const bool is_monitored =
        !pass.is_finished() && !selector.is_pinned() && abandoned_count < kMaxAbandonedDownloadCount;
    const StreamSource source =
        is_monitored || slow_sources.empty() ? pass.take_source() : slow_sources.extract(slow_sources.begin()).mapped();
    request.idle_timeout_ns = idle_timeout_ns;
    StreamConnection connection(network, clock, source, request);
    std::optional<SnapshotDownload> download;
    std::optional<MonitoredDownload> monitored;
    try {
      const SnapshotInfo info = download.emplace(connection, cursor.get_next_index()).get_info();
      adopt_notice(connection);
      if (avoided_sources.try_defer_source(source, *download)) continue;
      // No checksum ties a snapshot to the cluster's history, and a node that is not current may have another one.
      if (!timing.is_current(connection.get_last_header().staleness_ns) && !selector.is_pinned()) {
        if (!source.is_fallback) {
          pass.defer_fallback(source);
          continue;
        }
        check_snapshot_index(connection, info.last_id.index, current_commit_index.value_or(kMaxIndex));
      }
      check_snapshot_history(connection, info.last_id);
      SnapshotReader* content = &*download;
      if (is_monitored) content = &monitored.emplace(*download, connection, clock, rate_meter);
      handle_snapshot(download->get_term(), info, *content);
      idle_timeout_ns = timing.max_staleness_ns;
      return DownloadedSnapshot{info, connection.get_term_starts().find_start(info.last_id.term), source.id};
    } catch (const StreamFailure& failure) {
      adopt_notice(connection);
      if (const StreamHeader& header = connection.get_last_header(); timing.is_current(header.staleness_ns)) {
        current_commit_index = std::max(current_commit_index.value_or(0), header.commit_index);
      }
      if (monitored && monitored->get_slow_bytes_per_s() > 0) {
        slow_sources.emplace(monitored->get_slow_bytes_per_s(), source);
        ++abandoned_count;
      }
      disconnects[source.id] = failure.get_disconnect();
      was_interrupted |= is_interrupted_transfer(download, failure.get_reason());
      selector.count_observer_timeout(source.id, failure.get_reason(), observer_timeout_count, pass);
      if (failure.get_reason() == DisconnectReason::kNodeIsLeader) {
        pass.defer_leader(source);
      } else if (on_disconnect) {
        on_disconnect(failure.get_disconnect());
      }
    }
  }
  return std::nullopt;
}

}  // namespace flatlog
