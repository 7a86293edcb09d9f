// The interface of a replicated, deterministic state machine.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <memory_resource>
#include <optional>
#include <string>
#include <vector>

#include "flatlog/types.h"

namespace flatlog {

inline constexpr std::size_t kMaxPrefetchCommands = 64;
inline constexpr Nanoseconds kNoDeadline = std::numeric_limits<Nanoseconds>::max();
// See StateMachine::apply_wall_clock_lag.
inline constexpr std::int64_t kWallClockLagStepS = 30;

// Numbers a state machine's behavior: its results, its timer work and its snapshot format. The first is 1.
using StateMachineVersion = std::uint16_t;

// Values that affect results. They take effect through the log, never from a replica's own file.
struct StateMachineSettings {
  // Table sizes. The cluster uses the smallest value among its members, and never lowers one.
  std::array<std::uint64_t, 6> capacities{};
  // Other values. The cluster changes them once all members report the same ones.
  std::array<std::uint64_t, 6> parameters{};

  bool operator==(const StateMachineSettings&) const = default;
  // See StateMachineType::has_extra_capacity.
  [[nodiscard]] std::uint64_t get_extra_capacity() const { return parameters.back(); }
};

struct CommandContext {
  Index index = 0;
  Nanoseconds timestamp_ns = 0;  // Log time since the Unix epoch. It never decreases.
  SessionId session_id = 0;
  Sequence sequence = 0;
  // The bits of the CommandRoles that the sender's certificate lacks. It is 0 without TLS, and from a leader of 0.4.
  std::uint64_t withheld_roles = 0;

  [[nodiscard]] bool lacks_role(CommandRole role) const {
    return (withheld_roles & static_cast<std::uint8_t>(role)) != 0;
  }
};

using ResultBuffer = std::span<std::byte, kMaxResultBytes>;

// Both streams are buffered, may block, and throw on failure. Let exceptions propagate.
class SnapshotOutput {
 public:
  virtual ~SnapshotOutput() = default;
  virtual void write_bytes(Bytes bytes) = 0;
};

class SnapshotInput {
 public:
  virtual ~SnapshotInput() = default;
  // Fills all of `bytes`.
  virtual void read_bytes(MutableBytes bytes) = 0;

  // Calls task(0) to task(task_count - 1), on up to get_thread_count threads at once, and returns when all calls have.
  // After an exception no further task starts, and it is rethrown. Tasks may call read_bytes, but only one at a time.
  virtual void run_tasks(std::size_t task_count, const std::function<void(std::size_t)>& task) {
    for (std::size_t index = 0; index < task_count; ++index) task(index);
  }
  [[nodiscard]] virtual std::size_t get_thread_count() const { return 1; }
};

// Each replica runs two instances: one serves, and one applies the same log in the background and saves snapshots. A
// TableStateMachine (flatlog/table.h) needs only the first.
// Calls to one instance never overlap, but may change threads. All methods except save_snapshot and
// load_snapshot run on the hot path and must not allocate or block. Results and snapshot bytes must
// depend only on the sequence of calls, not on the capacity that the instance reserved.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Returns the number of bytes written to `result`. `command` is any bytes that a client sent.
  virtual std::size_t apply_command(const CommandContext& context, Bytes command, ResultBuffer result) = 0;

  // Answers a linearizable read. Returns the number of bytes written to `result`. An exception fails only this query.
  [[nodiscard]] virtual std::size_t execute_query(Bytes /*query*/, ResultBuffer /*result*/) const {
    throw Error("it overrides no query method for its max_query_result_bytes");
  }

  // Replaces execute_query if the type's max_query_result_bytes, which is the size of `result`, is above
  // kMaxResultBytes.
  [[nodiscard]] virtual std::size_t execute_long_query(Bytes query, MutableBytes result) const {
    return execute_query(query, result.first<kMaxResultBytes>());
  }

  // Called before each entry is applied. Does a bounded amount of timer work.
  virtual void advance_time(Nanoseconds /*timestamp_ns*/) {}

  // Returns the log time at which advance_time has work. An idle leader appends entries to reach it.
  [[nodiscard]] virtual Nanoseconds get_next_deadline() const { return kNoDeadline; }

  // Returns the log time at which advance_time may change the answer to `query`. From then on, the query waits for the
  // commit of an entry with the present time.
  [[nodiscard]] virtual Nanoseconds get_query_deadline(Bytes /*query*/) const { return get_next_deadline(); }

  // Announces up to kMaxPrefetchCommands commands that will probably be applied soon, for cache prefetching.
  // Must not change state.
  virtual void prefetch_commands(std::span<const Bytes> /*commands*/) const {}

  virtual void save_snapshot(SnapshotOutput& output) const = 0;

  // Replaces the whole state. apply_version and apply_settings are called first, with the snapshot's values.
  virtual void load_snapshot(SnapshotInput& input) = 0;

  // Returns the capacities that this instance reserved and the parameters that it was created with.
  [[nodiscard]] virtual StateMachineSettings get_local_settings() const { return {}; }

  // Called before the first command and on each change. No capacity exceeds get_local_settings().
  virtual void apply_settings(const StateMachineSettings& /*settings*/) {}

  // Sets the version that all later calls must follow, within the type's range. Called before the first
  // apply_settings, at the log entry that raises the version, and before load_snapshot. It may skip versions.
  virtual void apply_version(StateMachineVersion /*version*/) {}

  // Called after apply_version at the entry that sets or raises the version, with a random value from that entry, such
  // as for a hash key. Only readers of the log can learn it. Save it in snapshots.
  virtual void apply_version_secret(std::uint64_t /*secret*/) {}

  // For a state machine that compares times in commands with log time, which can be far behind the wall clocks after an
  // outage or a restore. Returns the last value of apply_wall_clock_lag, 0 at first, or nullopt to receive none.
  [[nodiscard]] virtual std::optional<Nanoseconds> get_wall_clock_lag() const { return std::nullopt; }

  // Called at the entry that states a majority's wall clocks minus log time. The leader appends one when that differs
  // from get_wall_clock_lag by kWallClockLagStepS. The wall clocks may be wrong, so the value can also fall. Save it in
  // snapshots.
  virtual void apply_wall_clock_lag(Nanoseconds /*lag_ns*/) {}

  // Returns the used amount of each capacity, for metrics.
  [[nodiscard]] virtual std::array<std::uint64_t, 6> get_occupancy() const { return {}; }
  [[nodiscard]] virtual std::uint64_t get_extra_occupancy() const { return 0; }
};

// The integer keys of the configuration table that has the state machine's name.
using StateMachineOptions = std::map<std::string, std::uint64_t>;

struct StateMachineType {
  std::string name;
  StateMachineOptions default_options;        // Also the set of valid keys.
  std::array<std::string, 6> capacity_names;  // The option behind each capacity, for messages and metrics.
  // `memory` returns zero-filled memory, is pre-touched after creation, and never frees. Leave large
  // tables untouched here, so that the server can check its memory budget first. Throws Error.
  std::function<std::unique_ptr<StateMachine>(const StateMachineOptions& options, std::pmr::memory_resource& memory)>
      create;
  // The versions that this build implements. Raise max_version with every change of behavior, and keep the
  // earlier behavior for the earlier versions. The cluster moves to the highest version that all members support.
  StateMachineVersion min_version = 1;
  StateMachineVersion max_version = 1;
  // If not empty, the first byte of a command's result is a position in this list, and metrics count the commands
  // by these names. At most 32. Position 0 is success, and every other one a decline.
  std::vector<std::string> result_names;
  std::array<std::string, 6> parameter_names;  // The option behind each parameter, for `status` and metrics.
  // If set, the leader refuses a command with kPermissionDenied unless the client's certificate has this role. It runs
  // on the hot path, and `command` is any bytes that a client sent.
  CommandRole (*get_required_role)(Bytes command) noexcept = nullptr;
  // Makes the last parameter a seventh capacity. It must have been 0 in earlier builds.
  bool has_extra_capacity = false;
  // Up to kMaxQueryResultBytes; see StateMachine::execute_long_query. Results are not logged, so a new build may change
  // it.
  std::size_t max_query_result_bytes = kMaxResultBytes;
};

}  // namespace flatlog
