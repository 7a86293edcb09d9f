#pragma once

#include <atomic>

#include "storage/identity/marker.h"
#include "storage/identity/metadata_file.h"

namespace flatlog {

// Takes one hard state at a time from the ring's owner, and writes it as a metadata record on the disk thread.
class HardStateWriter {
 public:
  HardStateWriter(const StorageOptions& options, const Disk& disk, Arena& arena);

  // Continues after the newest record of `metadata`.
  void open_file(const MetadataFile& metadata);

  // ---- The ring's owner ----

  // Precondition: !is_pending().
  void request_write(const HardState& state);
  // From request_write until complete_write. Also for the disk thread.
  [[nodiscard]] bool is_pending() const { return is_pending_.load(std::memory_order_acquire); }

  // ---- The disk thread ----

  [[nodiscard]] bool is_in_flight() const { return is_in_flight_; }
  // Returns 0 if no write is in flight.
  [[nodiscard]] Nanoseconds get_submit_time_ns() const { return is_in_flight_ ? submit_time_ns_ : 0; }
  [[nodiscard]] std::uint64_t get_write_generation() const { return record_.write_generation; }
  // Writes the current state to both copies, because one is corrupt. is_pending does not change.
  void request_rewrite() { rewrite_count_ = MetadataFile::kCopyCount; }
  [[nodiscard]] bool is_write_due() const { return !is_in_flight_ && (is_pending() || rewrite_count_ > 0); }
  // Precondition: is_write_due().
  void submit_write(WriteQueue& queue, std::uint64_t token, Index log_start_index, Nanoseconds now_ns);
  // Stores the durable record in the marker, and only then lets the ring's owner depend on it.
  void complete_write(Marker& marker, MarkerState& marker_state);

 private:
  const StorageOptions& options_;
  MutableBytes buffer_;
  const MetadataFile* metadata_ = nullptr;
  MetadataRecord record_;         // The last one submitted.
  Nanoseconds clock_lag_ns_ = 0;  // Of record_.
  Nanoseconds submit_time_ns_ = 0;
  std::size_t rewrite_count_ = 0;  // Writes that request_rewrite still needs.
  bool is_in_flight_ = false;
  bool is_request_in_flight_ = false;  // The write in flight has requested_state_.

  alignas(kCacheLineBytes) HardState requested_state_;  // Unchanged while is_pending_.
  std::atomic<bool> is_pending_ = false;
};

}  // namespace flatlog
