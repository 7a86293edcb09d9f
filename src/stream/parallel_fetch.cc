#include "stream/parallel_fetch.h"

#include <algorithm>

namespace flatlog {
namespace {

constexpr std::size_t kConnectionCount = 8;
constexpr std::size_t kRangeSizeBytes = StreamConnection::kStartupSizeBytes;
constexpr std::size_t kMaxStoredBytes = 2 * kRangeSizeBytes;  // Of a range whose entries are larger than expected.
constexpr double kMinSpeedup = 1.5;
constexpr double kMinSpeedupToFinishRanges = 0.5;

}  // namespace

ParallelFetch::ParallelFetch(const Config& config, Network& network, Clock& clock, EntryStreamOptions options,
                             double single_bytes_per_s, std::size_t entry_size_bytes)
    : config_(config),
      network_(network),
      clock_(clock),
      options_(std::move(options)),
      single_bytes_per_s_(single_bytes_per_s),
      max_range_entry_count_(kRangeSizeBytes / entry_size_bytes),
      heartbeat_connection_(network, clock, options_.sources.front(),
                            {.first_index = kMaxIndex,
                             .idle_timeout_ns = 2 * StreamTiming(config).max_staleness_ns,
                             .offers = options_.offers}),
      interval_start_ns_(clock.get_monotonic_ns()) {}

bool ParallelFetch::can_exceed_rate(double single_bytes_per_s, Nanoseconds startup_duration_ns) {
  const double single_bytes = single_bytes_per_s * static_cast<double>(startup_duration_ns) / kSecond;
  return kMinSpeedup * single_bytes <= kConnectionCount * kRangeSizeBytes;
}

EntryBatch ParallelFetch::read_entries(Index commit_index) {
  commit_index_ = std::max(commit_index_, commit_index);
  receive_heartbeats();
  if (!ranges_.empty() && ranges_.front().stream.is_finished() && ranges_.front().batches.empty()) ranges_.pop_front();
  if (!is_ineffective_) start_ranges();
  for (Range& range : ranges_) receive_entries(range);
  check_rate();
  if (ranges_.empty() || ranges_.front().batches.empty()) return {};
  Range& range = ranges_.front();
  returned_batch_ = std::move(range.batches.front());
  range.batches.pop_front();
  range.stored_bytes -= returned_batch_.entries.size();
  returned_batch_.batch.entries = returned_batch_.entries;
  return returned_batch_.batch;
}

void ParallelFetch::receive_heartbeats() {
  while (const std::optional<StreamFrame> frame = heartbeat_connection_.read_frame(0)) {
    commit_index_ = std::max(commit_index_, frame->header.commit_index);
    if (is_assumed_staleness(frame->header.staleness_ns)) continue;
    commit_time_ns_ = std::max(commit_time_ns_, heartbeat_connection_.get_up_to_date_time_ns());
  }
}

void ParallelFetch::start_ranges() {
  while (ranges_.size() < kConnectionCount && options_.first_index + (max_range_entry_count_ / 4) <= commit_index_) {
    options_.last_index = std::min(options_.first_index + max_range_entry_count_ - 1, commit_index_);
    ranges_.push_back({EntryStream(config_, network_, clock_, options_)});
    options_.first_index = options_.last_index + 1;
  }
}

void ParallelFetch::receive_entries(Range& range) {
  while (range.stored_bytes < kMaxStoredBytes && !range.stream.is_finished()) {
    const EntryBatch batch = range.stream.read_entries(0);
    if (batch.entries.empty()) return;
    range.batches.push_back({batch, {batch.entries.begin(), batch.entries.end()}});
    range.stored_bytes += batch.entries.size();
    interval_bytes_ += batch.entries.size();
    commit_index_ = std::max(commit_index_, range.stream.get_commit_index());
  }
}

void ParallelFetch::check_rate() {
  const Nanoseconds duration_ns = clock_.get_monotonic_ns() - interval_start_ns_;
  if (duration_ns < StreamTiming(config_).probe_interval_ns) return;
  const double single_bytes = single_bytes_per_s_ * static_cast<double>(duration_ns) / kSecond;
  const double speedup = static_cast<double>(std::exchange(interval_bytes_, 0)) / single_bytes;
  is_ineffective_ |= speedup < kMinSpeedup;
  if (speedup < kMinSpeedupToFinishRanges && !ranges_.empty() && !ranges_.front().stream.is_finished()) ranges_.clear();
  interval_start_ns_ += duration_ns;
}

}  // namespace flatlog
