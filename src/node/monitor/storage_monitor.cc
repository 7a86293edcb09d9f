#include "node/monitor/storage_monitor.h"

#include <algorithm>
#include <utility>

#include "base/logging.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kCheckIntervalNs = kSecond;
constexpr Nanoseconds kRetryIntervalNs = kSecond;
// Between the passes of the scrub, which are short while the files are small.
constexpr Nanoseconds kPassIntervalNs = kSecond;
constexpr int kMaxRestoreAttemptCount = 3;

}  // namespace

void StorageMonitor::run_step() {
  if (replica_.storage.is_read_only()) return begin_repair_if_allowed();
  monitor_files_for(kPassIntervalNs);
  if (replica_.config.scrub_bytes_per_s == 0) return;
  replica_.storage.scrub_files([this](std::size_t size_bytes) { pace_read(size_bytes); });
}

void StorageMonitor::begin_repair_if_allowed() {
  if (!replica_.tasks.latches.is_repair_allowed) return replica_.clock.sleep_for(replica_.config.heartbeat_interval_ns);
  log_message(LogLevel::kInfo, "replica {} begins the repair of its directory", replica_.id);
  replica_.storage.begin_repair(replica_.tasks.latches.is_new_member);
}

void StorageMonitor::monitor_files_for(Nanoseconds duration_ns) {
  const Nanoseconds end_time_ns = replica_.clock.get_monotonic_ns() + duration_ns;
  while (true) {
    if (is_check_due()) check_files();
    save_min_ring_size();
    const Nanoseconds remaining_ns = end_time_ns - replica_.clock.get_monotonic_ns();
    // Only a sleep notices that the node stops.
    replica_.clock.sleep_for(std::clamp<Nanoseconds>(remaining_ns, 1, replica_.config.heartbeat_interval_ns));
    if (remaining_ns <= replica_.config.heartbeat_interval_ns) return;
  }
}

// The time of the reads is not subtracted, so a busy disk lowers the rate.
void StorageMonitor::pace_read(std::size_t size_bytes) {
  unpaced_bytes_ += size_bytes;
  if (unpaced_bytes_ < replica_.config.transfer_size_bytes) return;
  const std::size_t duration_ns = std::exchange(unpaced_bytes_, 0) * kSecond / replica_.config.scrub_bytes_per_s;
  monitor_files_for(static_cast<Nanoseconds>(duration_ns));
}

bool StorageMonitor::is_check_due() const {
  const LogWriter& writer = replica_.storage.get_log_writer();
  return writer.is_file_check_due() || (writer.has_deleted_file() && !has_deleted_file()) ||
         replica_.clock.get_monotonic_ns() >= check_time_ns_;
}

// The replica keeps running, because its descriptors may be the only way to the data. Its log counts as full.
void StorageMonitor::check_files() {
  std::string path = replica_.storage.find_deleted_file();
  bool is_restore_postponed = false;
  // Another file may be deleted during a restore.
  for (int attempt = 0; attempt < kMaxRestoreAttemptCount && !path.empty(); ++attempt) {
    bool has_restored_file = false;
    is_restore_postponed = !snapshotter_.try_run_between_writes([&] { has_restored_file = restore_snapshot_files(); });
    if (!has_restored_file) break;
    path = replica_.storage.find_deleted_file();
  }
  if (!path.empty() && !has_deleted_file()) {
    log_message(
        LogLevel::kError,
        "{} was deleted while in use, or replaced, truncated, corrupted, mounted over or made inaccessible, and "
        "replica {} loses it when it stops; run `flatlog backup`, and then follow the advice of `flatlog status`",
        path, replica_.id);
  }
  replica_.tasks.files.has_deleted_file = !path.empty();
  if (path.empty() || !is_restore_postponed) snapshotter_.set_unrestorable_file(!path.empty());
  const bool awaits_snapshotter = is_restore_postponed && snapshotter_.is_using_files();
  check_time_ns_ = replica_.clock.get_monotonic_ns() + (awaits_snapshotter ? 0 : kCheckIntervalNs);
}

bool StorageMonitor::restore_snapshot_files() {
  try {
    return replica_.storage.get_snapshot_store().restore_deleted_files();
  } catch (const Error& error) {
    if (!snapshotter_.has_unrestorable_file()) {
      log_message(LogLevel::kError, "replica {} cannot restore a deleted snapshot: {}", replica_.id, error.what());
    }
    return false;
  }
}

void StorageMonitor::save_min_ring_size() {
  const std::size_t size_bytes = replica_.published.min_ring_size_bytes;
  const Nanoseconds now_ns = replica_.clock.get_monotonic_ns();
  if (size_bytes == 0 || has_deleted_file() || now_ns < min_ring_retry_time_ns_) return;
  try {
    replica_.storage.save_min_ring_size(size_bytes);
  } catch (const Error& error) {
    if (std::exchange(min_ring_retry_time_ns_, now_ns + kRetryIntervalNs) != 0) return;
    log_message(LogLevel::kWarning, "replica {} cannot save min_ring_size_bytes={}, and retries: {}", replica_.id,
                size_bytes, error.what());
  }
}

}  // namespace flatlog
