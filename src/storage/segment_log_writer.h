#pragma once

#include <atomic>
#include <memory>
#include <span>

#include "storage/log_state.h"
#include "storage/marker.h"
#include "storage/metadata_file.h"
#include "storage/segment_set.h"

namespace flatlog {

class SegmentLogWriter final : public LogWriter {
 public:
  SegmentLogWriter(const StorageOptions& options, const StorageDevices& devices, const EntryRing& ring,
                   const SnapshotStore& snapshots, LogState& log_state, Arena& arena);

  // Continues the log after `last_batch`, with entry `last_index` + 1. Writes nothing.
  void open_log(SegmentSet& segments, const BatchHeader& last_batch, Index last_index, Index log_start_index);
  // Stores the marker. Until this returns, poll does nothing. Any thread.
  void start_writing(const MetadataFile& metadata, RecoveryState recovery_state);
  [[nodiscard]] bool is_writing() const { return is_writing_.load(std::memory_order_acquire); }

  std::size_t poll(Nanoseconds now_ns) override;
  [[nodiscard]] int get_wait_descriptor() const override { return queue_ ? queue_->get_wait_descriptor() : -1; }

  [[nodiscard]] Index get_durable_index() const override { return durable_index_.load(std::memory_order_acquire); }
  void restart_after(Index index) override;
  void save_hard_state(const HardState& state) override;
  [[nodiscard]] bool is_hard_state_pending() const override {
    return is_hard_state_pending_.load(std::memory_order_acquire);
  }
  [[nodiscard]] Nanoseconds get_oldest_write_time_ns() const override {
    return oldest_write_time_ns_.load(std::memory_order_relaxed);
  }

 private:
  struct WriteSlot {
    MutableBytes buffer;
    Nanoseconds submit_time_ns = 0;
    bool is_complete = false;
  };

  struct RestartRequest {
    Index last_index = 0;
    std::uint64_t ring_generation = 0;
  };

  [[nodiscard]] WriteSlot& get_slot(std::uint64_t write_number) const { return slots_[write_number % slots_.size()]; }
  [[nodiscard]] bool can_submit_batch(Nanoseconds now_ns) const;
  void raise_log_start_index(Index index);
  void accept_restart();

  std::size_t reap_completions(Nanoseconds now_ns);
  void complete_hard_state();
  void advance_durable_prefix();
  std::size_t submit_hard_state(Nanoseconds now_ns);
  std::size_t submit_batch(Nanoseconds now_ns);
  Bytes encode_batch(MutableBytes buffer, const EntryRing::Copy& copy);

  [[nodiscard]] Segment* find_free_segment() const;
  void start_segment(Segment& segment, Nanoseconds now_ns);
  void count_free_segments();
  void publish_free_bytes();
  void publish_oldest_write_time();

  const StorageOptions options_;
  Disk& disk_;
  const EntryRing& ring_;
  const SnapshotStore& snapshots_;
  LogState& log_state_;
  Marker marker_;
  std::size_t max_batch_bytes_;
  std::span<WriteSlot> slots_;
  MutableBytes metadata_buffer_;
  std::atomic<bool> is_writing_ = false;

  // ---- The disk thread ----
  SegmentSet* segments_ = nullptr;
  const MetadataFile* metadata_ = nullptr;
  std::unique_ptr<WriteQueue> queue_;
  MetadataRecord record_;
  MarkerState marker_state_;  // The durable positions.
  BatchHeader last_batch_;    // The last one submitted.
  File* segment_file_ = nullptr;
  Index next_index_ = 1;
  std::uint64_t ring_generation_ = 0;
  std::uint64_t restart_version_ = 0;
  std::uint64_t submitted_count_ = 0;
  std::uint64_t durable_count_ = 0;
  Index snapshot_index_ = 0;
  std::size_t free_segment_count_ = 0;
  Nanoseconds last_submit_time_ns_ = 0;
  Nanoseconds mean_latency_ns_ = kMillisecond;  // The disk counts as slow until it is measured.
  Nanoseconds metadata_submit_time_ns_ = 0;
  Nanoseconds segment_wait_time_ns_ = 0;
  bool is_metadata_in_flight_ = false;

  // ---- From the ring's owner ----
  alignas(kCacheLineBytes) Seqlock<RestartRequest> restart_request_;
  HardState requested_state_;
  std::atomic<bool> is_hard_state_pending_ = false;
  std::atomic<Index> log_start_index_ = 1;

  // ---- To the ring's owner ----
  alignas(kCacheLineBytes) std::atomic<Index> durable_index_ = 0;
  std::atomic<Nanoseconds> oldest_write_time_ns_ = 0;
};

}  // namespace flatlog
