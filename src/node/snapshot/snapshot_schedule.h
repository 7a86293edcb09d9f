// When a snapshot starts, and how fast it is written. See journal/snapshot-schedule.md.
#pragma once

#include <cstdint>
#include <functional>

#include "storage/storage.h"

namespace flatlog {

// The log space that commands may not use, so that consensus can still append.
constexpr std::uint64_t get_log_reserve_bytes(std::uint64_t capacity_bytes) { return capacity_bytes / 8; }

// How far a follower applies beyond what its log can store, unless a snapshot awaits its confirmation. The rest of the
// ring stays free for the entries up to that result record.
constexpr std::size_t get_max_unstorable_bytes(std::size_t ring_size_bytes) { return ring_size_bytes / 8; }

// Returns whether the free space is so near the reserve that a snapshot on schedule would have been finished.
bool is_log_space_low(const StorageStatistics& statistics);

// Starts a snapshot as late as leaves enough log space to finish it at the highest log rate so far.
class SnapshotSchedule {
 public:
  explicit SnapshotSchedule(ReplicaId id) : id_(id) {}

  // `written_bytes` is the total of the log. A catch-up says nothing about the rate of commands.
  void record_log_progress(Nanoseconds now_ns, std::uint64_t written_bytes, bool is_catching_up);
  // `busy_ns` is the duration of a completed save without the pauses that paced it.
  void record_save(std::uint64_t size_bytes, Nanoseconds busy_ns);

  // Both return the log bytes above the newest snapshot at which the next one is due. The early threshold assumes
  // nothing about the save, and keeps the log after the older snapshot too.
  [[nodiscard]] std::uint64_t get_early_threshold_bytes(std::uint64_t capacity_bytes) const;
  [[nodiscard]] std::uint64_t get_threshold_bytes(std::uint64_t capacity_bytes) const;

 private:
  ReplicaId id_;
  Nanoseconds sample_time_ns_ = 0;  // 0 before the first sample.
  std::uint64_t sample_written_bytes_ = 0;
  double peak_bytes_per_ns_ = 0;
  std::uint64_t snapshot_size_bytes_ = 0;  // 0 before the first save.
  Nanoseconds save_busy_ns_ = 0;
};

// Spreads one snapshot's writes at `bytes_per_s`, or faster if the log would otherwise fill first, or while
// `is_urgent`, if set, returns true.
class SnapshotPacer {
 public:
  SnapshotPacer(Clock& clock, const StorageStatistics& statistics, std::size_t bytes_per_s,
                std::uint64_t expected_bytes, std::function<bool()> is_urgent = {});

  void wait_before_write(std::size_t size_bytes);
  [[nodiscard]] Nanoseconds get_paused_ns() const { return paused_ns_; }

 private:
  [[nodiscard]] bool is_ahead_of_log() const;

  Clock& clock_;
  const StorageStatistics& statistics_;
  std::size_t bytes_per_s_;
  std::uint64_t expected_bytes_;
  std::function<bool()> is_urgent_;
  std::uint64_t start_written_bytes_;
  std::uint64_t log_budget_bytes_;  // What the log may grow by during the save.
  Nanoseconds due_ns_;
  Nanoseconds paused_ns_ = 0;
  std::uint64_t saved_bytes_ = 0;
};

}  // namespace flatlog
