#include "storage/log/write_window.h"

#include <algorithm>

namespace flatlog {
namespace {

// With write_depth = 0, writes overlap while they take less than kFastWriteNs. A device that is slower
// flushes a cache for each write, and two flushes delay each other. See journal/write-depth.md.
constexpr std::size_t kAutomaticDepth = 3;
constexpr Nanoseconds kLatencyWeightDivisor = 16;  // Of one write in the moving average.

}  // namespace

WriteWindow::WriteWindow(const StorageOptions& options, std::size_t buffer_size_bytes, Arena& arena)
    : is_depth_automatic_(options.write_depth == 0),
      min_interval_ns_(options.min_write_interval_ns),
      slots_(arena.allocate_array<Slot>(is_depth_automatic_ ? kAutomaticDepth : options.write_depth)) {
  for (Slot& slot : slots_) slot.buffer = arena.allocate_array<std::byte>(buffer_size_bytes, kDiskBufferAlignment);
}

bool WriteWindow::can_overlap(Nanoseconds now_ns) const {
  if (is_depth_automatic_ && !are_writes_fast()) return false;
  return get_in_flight_count() < slots_.size() && now_ns - last_submit_time_ns_ >= min_interval_ns_;
}

std::uint64_t WriteWindow::add_write(Nanoseconds now_ns) {
  CHECK_LT(get_in_flight_count(), slots_.size());
  Slot& slot = get_slot(submitted_count_);
  slot.is_complete = false;
  slot.submit_time_ns = now_ns;
  last_submit_time_ns_ = now_ns;
  return submitted_count_++;
}

Nanoseconds WriteWindow::complete_write(std::uint64_t write_number, Nanoseconds now_ns) {
  CHECK_GE(write_number, durable_count_);
  CHECK_LT(write_number, submitted_count_);
  Slot& slot = get_slot(write_number);
  CHECK(!slot.is_complete);
  slot.is_complete = true;
  const Nanoseconds latency_ns = now_ns - slot.submit_time_ns;
  // The bound keeps one stalled write from deciding the average.
  mean_latency_ns_ += (std::min(latency_ns, 2 * kFastWriteNs) - mean_latency_ns_) / kLatencyWeightDivisor;
  return latency_ns;
}

std::optional<BatchHeader> WriteWindow::take_durable_batch() {
  if (get_in_flight_count() == 0 || !get_slot(durable_count_).is_complete) return std::nullopt;
  return load_struct<BatchHeader>(get_slot(durable_count_++).buffer);
}

}  // namespace flatlog
