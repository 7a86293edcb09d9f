#include "node/snapshot/snapshot_schedule.h"

#include <algorithm>

namespace flatlog {
namespace {

constexpr Nanoseconds kRateIntervalNs = 250 * kMillisecond;
// The headroom covers a save that is this much slower than the previous one, and a stall.
constexpr double kSaveDurationFactor = 1.5;
constexpr Nanoseconds kStallNs = kSecond;
// It is at least this fraction of the log, and the snapshot's size, for a peak that is higher than any before.
constexpr std::uint64_t kMinHeadroomDivisor = 8;
// Replicas have one of these thresholds by their id, so that their saves do not coincide for long.
constexpr ReplicaId kStaggerStepCount = 5;
constexpr double kSizeGrowthFactor = 1.25;

std::uint64_t subtract_or_zero(std::uint64_t left, std::uint64_t right) { return left - std::min(left, right); }

// Of the space above the reserve, two thirds. With much space, two fifths of all leave time to catch up afterwards.
std::uint64_t compute_log_budget_bytes(const StorageStatistics& statistics) {
  const std::uint64_t free_bytes = statistics.free_bytes;
  const std::uint64_t usable_bytes = subtract_or_zero(free_bytes, get_log_reserve_bytes(statistics.capacity_bytes));
  return std::min(usable_bytes * 2 / 3, free_bytes * 2 / 5);
}

}  // namespace

bool is_log_space_low(const StorageStatistics& statistics) {
  const std::uint64_t capacity_bytes = statistics.capacity_bytes;
  return statistics.free_bytes < get_log_reserve_bytes(capacity_bytes) + (capacity_bytes / kMinHeadroomDivisor / 3);
}

void SnapshotSchedule::record_log_progress(Nanoseconds now_ns, std::uint64_t written_bytes, bool is_catching_up) {
  if (sample_time_ns_ != 0 && !is_catching_up) {
    // An unfinished interval gives a lower bound, because a burst can fill a small log before it ends.
    const Nanoseconds elapsed_ns = now_ns - sample_time_ns_;
    const double bytes_per_ns = static_cast<double>(written_bytes - sample_written_bytes_) /
                                static_cast<double>(std::max(elapsed_ns, kRateIntervalNs));
    peak_bytes_per_ns_ = std::max(peak_bytes_per_ns_, bytes_per_ns);
    if (elapsed_ns < kRateIntervalNs) return;
  }
  sample_time_ns_ = now_ns;
  sample_written_bytes_ = written_bytes;
}

void SnapshotSchedule::record_save(std::uint64_t size_bytes, Nanoseconds busy_ns) {
  snapshot_size_bytes_ = size_bytes;
  save_busy_ns_ = busy_ns;
}

std::uint64_t SnapshotSchedule::get_early_threshold_bytes(std::uint64_t capacity_bytes) const {
  return capacity_bytes / 100 * (30 + (3 * (id_ % kStaggerStepCount)));
}

std::uint64_t SnapshotSchedule::get_threshold_bytes(std::uint64_t capacity_bytes) const {
  if (snapshot_size_bytes_ == 0) return get_early_threshold_bytes(capacity_bytes);
  const double duration_ns = (kSaveDurationFactor * static_cast<double>(save_busy_ns_)) + kStallNs;
  const std::uint64_t headroom_bytes = std::max({capacity_bytes / kMinHeadroomDivisor, snapshot_size_bytes_,
                                                 static_cast<std::uint64_t>(peak_bytes_per_ns_ * duration_ns)});
  const std::uint64_t stagger_bytes = capacity_bytes / 100 * (id_ % kStaggerStepCount);
  return std::max(
      subtract_or_zero(capacity_bytes, get_log_reserve_bytes(capacity_bytes) + headroom_bytes + stagger_bytes),
      get_early_threshold_bytes(capacity_bytes));
}

SnapshotPacer::SnapshotPacer(Clock& clock, const StorageStatistics& statistics, std::size_t bytes_per_s,
                             std::uint64_t expected_bytes, std::function<bool()> is_urgent)
    : clock_(clock),
      statistics_(statistics),
      bytes_per_s_(bytes_per_s),
      expected_bytes_(expected_bytes),
      is_urgent_(std::move(is_urgent)),
      start_written_bytes_(statistics.written_bytes.get()),
      log_budget_bytes_(compute_log_budget_bytes(statistics)),
      due_ns_(clock.get_monotonic_ns()) {}

void SnapshotPacer::wait_before_write(std::size_t size_bytes) {
  const auto interval_ns = static_cast<Nanoseconds>(size_bytes * kSecond / bytes_per_s_);
  const Nanoseconds start_ns = clock_.get_monotonic_ns();
  Nanoseconds now_ns = start_ns;
  for (; now_ns < due_ns_ && is_ahead_of_log(); now_ns = clock_.get_monotonic_ns()) {
    clock_.sleep_for(std::min(due_ns_ - now_ns, std::clamp(interval_ns / 8, 100 * kMicrosecond, 10 * kMillisecond)));
  }
  paused_ns_ += now_ns - start_ns;
  due_ns_ = now_ns + interval_ns;
  saved_bytes_ += size_bytes;
}

// A log that is full, or nearly, grows no further, and must not make the save look early.
bool SnapshotPacer::is_ahead_of_log() const {
  if (is_log_space_low(statistics_) || (is_urgent_ && is_urgent_())) return false;
  const auto log_bytes = static_cast<double>(statistics_.written_bytes.get() - start_written_bytes_);
  const auto saved_bytes = static_cast<double>(saved_bytes_);
  const double expected_bytes = kSizeGrowthFactor * std::max(static_cast<double>(expected_bytes_), saved_bytes);
  return saved_bytes / expected_bytes * static_cast<double>(log_budget_bytes_) >= log_bytes;
}

}  // namespace flatlog
