#include "node/monitor/storage_monitor.h"

#include <utility>

namespace flatlog {
namespace {

// Between passes, which are short while the files are small.
constexpr Nanoseconds kPassIntervalNs = kSecond;

}  // namespace

void StorageMonitor::run_step() {
  replica_.clock.sleep_for(kPassIntervalNs);
  if (replica_.storage.is_read_only()) return;
  replica_.storage.scrub_files([this](std::size_t size_bytes) { pace_read(size_bytes); });
}

// The time of the reads is not subtracted, so a busy disk lowers the rate.
void StorageMonitor::pace_read(std::size_t size_bytes) {
  unpaced_bytes_ += size_bytes;
  if (unpaced_bytes_ < replica_.config.transfer_size_bytes) return;
  const std::size_t duration_ns = std::exchange(unpaced_bytes_, 0) * kSecond / replica_.config.scrub_bytes_per_s;
  replica_.clock.sleep_for(static_cast<Nanoseconds>(duration_ns));
}

}  // namespace flatlog
