#include "provision/peak_sizing.h"

#include <algorithm>
#include <bit>

#include "flatlog/ledger_card.h"
#include "protocol/entry.h"

namespace flatlog {
namespace {

constexpr std::uint64_t kMeanEntryBytes = get_entry_size(200);
// A fast disk gets many small writes, and each is padded to a block.
constexpr std::uint64_t kMaxWritesPerSecond = 30'000;
constexpr std::uint64_t kMeanPaddingBytes = 3072;
constexpr std::uint64_t kFailoverS = 2;
// A snapshot is half to three quarters of the state's memory, and a smaller log makes them too frequent.
constexpr std::uint64_t kLogBytesPerStateByte = 4;
constexpr std::uint64_t kMaxSegmentCount = 1 << 16;
constexpr std::uint64_t kMaxHoldTableSize = 250'000'000;
constexpr std::uint64_t kMaxCardTableSize = 4'290'000'000;
constexpr std::uint64_t kMaxDefaultCardRecordCount = 2'000'000;
// One hold in this many takes a card record: after a partial capture, for its amount, or in a full partition.
constexpr std::uint64_t kHoldsPerUnpackedHold = 25;

std::uint64_t estimate_log_bytes_per_s(std::uint64_t rate) {
  return (rate * kMeanEntryBytes) + (std::min(rate, kMaxWritesPerSecond) * kMeanPaddingBytes);
}

void raise_value(std::size_t& value, std::uint64_t minimum) { value = std::max<std::size_t>(value, minimum); }

}  // namespace

ExpectedLoad complete_load(ExpectedLoad load) {
  if (load.peak_rate == 0) load.peak_rate = load.average_rate;
  if (load.average_rate > load.peak_rate) {
    throw_error("--average-rate {} is above --peak-rate {}; both are commands per second", load.average_rate,
                load.peak_rate);
  }
  return load;
}

// The expected holds fill 80% of the result, from which on the alert TableAlmostFull fires.
std::uint64_t estimate_open_hold_count(const ExpectedLoad& load) {
  const std::uint64_t average_count = load.average_rate * load.hold_lifetime_h * 3600 / 2;
  return (average_count * 5 / 4) + ((load.peak_rate - load.average_rate) * kPeakRetentionS / 2);
}

void size_tables(Config& config, const ExpectedLoad& load) {
  const std::uint64_t peak_rate = load.peak_rate;
  raise_value(config.ring_size_bytes, std::bit_ceil(kFailoverS * peak_rate * kMeanEntryBytes));
  // Each window is rounded up to a power of two.
  raise_value(config.max_window_slots, std::bit_ceil(2 * kFailoverS * peak_rate));
  if (config.state_machine != "ledger") return;
  StateMachineOptions& options = config.state_machine_options;
  const std::uint64_t card_hold_count = estimate_open_hold_count(load);
  if (card_hold_count > kMaxCardTableSize) {
    throw_error(
        "--average-rate {} and --hold-lifetime-h {} need room for {} holds, and a cluster has at most {}; divide the "
        "accounts between several clusters",
        load.average_rate, load.hold_lifetime_h, card_hold_count, kMaxCardTableSize);
  }
  raise_value(options["max_packed_holds"], card_hold_count);
  const std::uint64_t version_2_hold_count = std::min(peak_rate / 2 * kPeakRetentionS, kMaxHoldTableSize);
  if (version_2_hold_count <= options["max_holds"]) return;
  options["reserved_time_ordered_holds"] = options["max_remembered_ids"] = version_2_hold_count;
}

void size_card_records(Config& config, const ExpectedLoad& load) {
  if (config.state_machine != "ledger") return;
  StateMachineOptions& options = config.state_machine_options;
  const std::uint64_t hold_count = estimate_open_hold_count(load);
  const std::uint64_t packed_count =
      std::min(options["max_packed_holds"], hold_count - (hold_count / kHoldsPerUnpackedHold));
  // Beyond the peak's duration, the retention holds the average rate.
  const auto retention = options.find("id_retention_s");
  const std::uint64_t retention_s =
      (retention != options.end() ? retention->second : kPeakRetentionS) + ledger::card::kMaxClockLeadS;
  const std::uint64_t peak_s =
      load.average_rate == 0 ? retention_s : std::min(retention_s, kPeakRetentionS + ledger::card::kMaxClockLeadS);
  const std::uint64_t outcome_count = (load.peak_rate * peak_s) + (load.average_rate * (retention_s - peak_s));
  const std::uint64_t record_count =
      ledger::card::add_record_reserves(outcome_count + hold_count - packed_count, packed_count);
  raise_value(options["max_card_records"], std::clamp(record_count, kMaxDefaultCardRecordCount, kMaxCardTableSize));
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
