// The contents of a workload file. docs/operations/benchmarking.md describes the format.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "flatlog/types.h"

namespace flatlog::bench {

inline constexpr std::size_t kMinCommandBytes = 64;
inline constexpr std::size_t kMinCardCommandBytes = 72;  // A random word tells a repeat from its original.
inline constexpr std::size_t kMaxLedgerCommandBytes = 512;
inline constexpr std::size_t kStormSessionCount = 2000;

enum class Arrival : std::uint8_t { kPoisson, kUniform, kBurst };

enum class CommandSet : std::uint8_t { kVersion2, kCard };

// Indexes Phase::mix. Those after kRead need CommandSet::kCard.
enum class Operation : std::uint8_t {
  kHold,
  kRelease,
  kSettle,
  kRead,
  kIncrement,
  kPartialRelease,
  kPartialSettle,
  kPurchase,
  kRefund,
  kReverse,
  kRepeat,
};
inline constexpr std::size_t kOperationCount = static_cast<std::size_t>(Operation::kRepeat) + 1;

struct CommandSize {
  std::size_t size_bytes = 0;
  double weight = 0;
};

struct Phase {
  Nanoseconds duration_ns = 0;
  double rate = 0;
  Arrival arrival = Arrival::kPoisson;
  std::uint64_t burst_size = 1;
  double account_zipf = 0;
  double connection_zipf = 0;
  std::array<double, kOperationCount> mix{};  // Sums to 1.
  std::vector<CommandSize> sizes;
  double duplicate_fraction = 0;
  double reconnects_per_s = 0;

  [[nodiscard]] double get_fraction(Operation operation) const { return mix.at(static_cast<std::size_t>(operation)); }
  [[nodiscard]] double get_mean_command_bytes() const;
};

enum class FaultKind : std::uint8_t {
  kPause,
  kKill,
  kWipe,
  kPartition,
  kSlowDisk,
  kNetworkDelay,
  kTransfer,
  kRestart,
  kFlood,
  kStopReading,
  kThreadStall,
  kSessionStorm,
};

enum class FaultTarget : std::uint8_t { kLeader, kFollower, kObserver, kLeaderSite, kFollowerSite };

const char* get_name(FaultKind kind);
const char* get_name(FaultTarget target);

struct Fault {
  Nanoseconds start_ns = 0;  // After warmup.
  FaultKind kind = FaultKind::kPause;
  FaultTarget target = FaultTarget::kLeader;
  Nanoseconds duration_ns = 0;
  Nanoseconds delay_ns = 0;

  [[nodiscard]] bool targets_site() const { return target >= FaultTarget::kLeaderSite; }
};

struct Workload {
  std::uint64_t seed = 0;
  CommandSet commands = CommandSet::kVersion2;
  std::size_t connection_count = 0;
  std::uint64_t account_count = 0;
  Nanoseconds warmup_ns = 0;
  Nanoseconds hold_timeout_ns = 2 * kSecond;
  std::uint64_t initial_hold_count = 0;
  std::size_t observer_count = 0;
  std::size_t subscriber_count = 0;
  bool shares_datagrams = false;  // Within each gateway group.
  std::vector<Phase> phases;
  std::vector<Fault> faults;  // Sorted by start_ns.
  std::size_t site_count = 0;
  Nanoseconds site_round_trip_ns = 0;

  // Of the phases, without warmup.
  [[nodiscard]] Nanoseconds get_duration_ns() const;
  [[nodiscard]] double get_peak_rate() const;
  // Returns the requests of warmup and all phases.
  [[nodiscard]] double count_requests() const;
  // Returns connection_count plus the sessions of the session_storm faults that can be active at once.
  [[nodiscard]] std::size_t count_sessions() const;
  // Returns the holds per second of the phase that creates the most.
  [[nodiscard]] double get_peak_hold_rate() const;
  // Returns a duration such that the holds that are open at once, without the initial ones, are at most those created
  // during it at the peak hold rate.
  [[nodiscard]] Nanoseconds estimate_hold_backlog_ns() const;
};

// Both throw Error, with the file name and line, for a syntax error, an unknown key or an impossible value.
Workload parse_workload(std::string_view text, std::string_view file_name);
Workload load_workload(const std::filesystem::path& path);

}  // namespace flatlog::bench
