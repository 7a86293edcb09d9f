#include "provision/peak_sizing.h"

#include <algorithm>
#include <bit>

#include "protocol/entry.h"

namespace flatlog {
namespace {

constexpr std::uint64_t kMeanEntryBytes = get_entry_size(200);
// A fast disk gets many small writes, and each is padded to a block.
constexpr std::uint64_t kMaxWritesPerSecond = 30'000;
constexpr std::uint64_t kMeanPaddingBytes = 3072;
constexpr std::uint64_t kFailoverS = 2;
// A snapshot is at most half of the state's memory, and a log below 8 snapshots makes them too frequent.
constexpr std::uint64_t kLogBytesPerStateByte = 4;
constexpr std::uint64_t kMaxSegmentCount = 1 << 16;
constexpr std::uint64_t kMaxHoldTableSize = 250'000'000;

std::uint64_t estimate_log_bytes_per_s(std::uint64_t rate) {
  return (rate * kMeanEntryBytes) + (std::min(rate, kMaxWritesPerSecond) * kMeanPaddingBytes);
}

void raise_value(std::size_t& value, std::uint64_t minimum) { value = std::max<std::size_t>(value, minimum); }

}  // namespace

void size_tables(Config& config, std::uint64_t peak_rate) {
  raise_value(config.ring_size_bytes, std::bit_ceil(kFailoverS * peak_rate * kMeanEntryBytes));
  // Each window is rounded up to a power of two.
  raise_value(config.max_window_slots, std::bit_ceil(2 * kFailoverS * peak_rate));
  // Every second command is a hold.
  const std::uint64_t hold_count = std::min(peak_rate / 2 * kPeakRetentionS, kMaxHoldTableSize);
  StateMachineOptions& options = config.state_machine_options;
  if (config.state_machine != "ledger" || hold_count <= options["max_holds"]) return;
  options["reserved_time_ordered_holds"] = options["max_remembered_ids"] = hold_count;
}

void size_log(Config& config, std::uint64_t peak_rate, std::uint64_t state_bytes) {
  const std::uint64_t log_bytes =
      std::max(kPeakRetentionS * estimate_log_bytes_per_s(peak_rate), kLogBytesPerStateByte * state_bytes);
  // One more, because a segment is recycled whole.
  const std::uint64_t segment_count = (round_up(log_bytes, config.segment_size_bytes) / config.segment_size_bytes) + 1;
  if (segment_count > kMaxSegmentCount) {
    throw_error("--peak-rate {} needs a log of {} GiB, which is over {} segments; raise segment_size_mib={}", peak_rate,
                log_bytes / kGibibyte, kMaxSegmentCount, config.segment_size_bytes / kMebibyte);
  }
  raise_value(config.segment_count, segment_count);
}

std::uint64_t estimate_retention_s(const Config& config, std::uint64_t rate) {
  return (config.segment_count - 1) * config.segment_size_bytes / estimate_log_bytes_per_s(rate);
}

}  // namespace flatlog
