#pragma once

#include <atomic>
#include <memory>

#include "storage/identity/hard_state_writer.h"
#include "storage/log/segment_allocator.h"
#include "storage/log/write_window.h"
#include "storage/monitor/open_file_monitor.h"

namespace flatlog {

// Copies the ring's published entries into batches, and reports them as durable in order.
class SegmentLogWriter final : public LogWriter {
 public:
  SegmentLogWriter(const StorageOptions& options, const StorageDevices& devices, const EntryRing& ring,
                   const SnapshotSlots& snapshots, LogState& log_state, Arena& arena);

  // Continues the log after `last_batch`, with entry `last_index` + 1. Writes nothing.
  void open_log(SegmentSet& segments, const BatchHeader& last_batch, Index last_index, Index log_start_index);
  // Stores the marker. Until this returns, poll does nothing. Any thread, once, after open_log.
  void start_writing(const MetadataFile& metadata, RecoveryState recovery_state);
  [[nodiscard]] bool is_writing() const { return is_writing_.load(std::memory_order_acquire); }
  OpenFileMonitor& get_file_monitor() { return file_monitor_; }

  std::size_t poll(Nanoseconds now_ns) override;
  [[nodiscard]] bool has_queued_input() const override;
  [[nodiscard]] int get_wait_descriptor() const override { return queue_ ? queue_->get_wait_descriptor() : -1; }

  [[nodiscard]] Index get_durable_index() const override { return durable_index_.load(std::memory_order_acquire); }
  [[nodiscard]] bool has_deleted_file() const override { return file_monitor_.has_deleted_file(); }
  [[nodiscard]] bool is_file_check_due() const override { return file_monitor_.has_unchecked_write(); }
  [[nodiscard]] bool try_pause(Index durable_index) override;
  void restart_after(Index index) override;
  void save_hard_state(const HardState& state) override;
  [[nodiscard]] bool is_hard_state_pending() const override { return hard_state_.is_pending(); }
  [[nodiscard]] Nanoseconds get_oldest_write_time_ns() const override {
    return oldest_write_time_ns_.load(std::memory_order_relaxed);
  }

 private:
  struct RestartRequest {
    Index last_index = 0;
    std::uint64_t ring_generation = 0;
  };

  // Only the disk thread enters and leaves kRunning, and only the ring's owner enters and leaves kPaused. In the other
  // two states, every submitted entry is in durable_index_.
  enum class SubmitState : std::uint8_t { kRunning, kAwaitingSegment, kPaused };

  bool try_change_state(SubmitState expected, SubmitState desired) {
    return submit_state_.compare_exchange_strong(expected, desired);
  }
  void raise_log_start_index(Index index);
  void accept_restart();
  std::size_t reap_completions(Nanoseconds now_ns);
  void publish_durable_batch(const BatchHeader& header, Nanoseconds now_ns);
  void publish_durable_index(Nanoseconds now_ns);
  std::size_t submit_next_batch(Nanoseconds now_ns);
  void submit_last_batch(Bytes batch, Nanoseconds now_ns);
  void publish_oldest_write_time();

  const StorageOptions options_;
  Disk& disk_;
  const EntryRing& ring_;
  const SnapshotStore& snapshots_;
  LogState& log_state_;
  std::size_t max_batch_bytes_;
  std::atomic<bool> is_writing_ = false;
  OpenFileMonitor file_monitor_;

  // ---- The disk thread ----
  alignas(kCacheLineBytes) WriteWindow window_;
  const SegmentSet* segments_ = nullptr;
  std::unique_ptr<SegmentAllocator> allocator_;
  std::unique_ptr<WriteQueue> queue_;  // Waits for its writes when it is destroyed.
  Marker marker_;
  MarkerState marker_state_;      // The durable positions.
  BatchHeader last_batch_;        // The last one submitted.
  File* segment_file_ = nullptr;  // That of last_batch_.
  Index next_index_ = 1;          // Valid in ring_generation_.
  std::uint64_t ring_generation_ = 0;
  std::atomic<std::uint64_t> restart_version_ = 0;
  std::atomic<Index> awaited_index_ = 0;  // The next poll can submit a batch once the ring has published it.
  Index snapshot_index_ = 0;
  Nanoseconds segment_wait_time_ns_ = 0;  // Since when an entry has waited for a free segment, or 0.
  Nanoseconds event_poll_time_ns_ = 0;    // Of the next poll for external writes that follows no batch.
  LogPosition name_check_position_ = 0;   // Of the last batch whose file names were checked during its write.
  Nanoseconds name_check_expiry_ns_ = 0;  // A completion from then on needs another check.
  HardStateWriter hard_state_;

  // ---- From the ring's owner ----
  alignas(kCacheLineBytes) Seqlock<RestartRequest> restart_request_;
  std::atomic<Index> log_start_index_ = 1;
  std::atomic<SubmitState> submit_state_ = SubmitState::kRunning;

  // ---- To the ring's owner ----
  alignas(kCacheLineBytes) std::atomic<Index> durable_index_ = 0;
  std::atomic<Nanoseconds> oldest_write_time_ns_ = 0;
  Index unpublished_index_ = 0;             // Durable, but not yet in durable_index_; or 0.
  Nanoseconds file_check_deadline_ns_ = 0;  // 0 unless a file check is due.
  Index held_index_ = 0;                    // unpublished_index_ when that check became due; 0 after the deadline.
  std::uint64_t held_write_count_ = 0;      // The external write count at that time.
};

}  // namespace flatlog
