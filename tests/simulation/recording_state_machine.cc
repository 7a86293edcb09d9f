#include "simulation/recording_state_machine.h"

#include <algorithm>

namespace flatlog {
namespace {

class RecordingStateMachine final : public StateMachine {
 public:
  RecordingStateMachine(History& history, const StateMachineOptions& options)
      : history_(history),
        local_capacity_(options.at("capacity")),
        padding_bytes_(options.at("snapshot_padding_bytes")),
        timer_interval_ns_(static_cast<Nanoseconds>(options.at("timer_interval_ns"))) {}

  std::size_t apply_command(const CommandContext& context, Bytes command, ResultBuffer result) override {
    require_property(capacity_ > 0 && version_ > 0, "command applied before the settings: index={}", context.index);
    const std::array<std::uint64_t, 4> inputs{state_.digest.checksum, state_.time_checksum, capacity_, version_};
    state_.digest = {state_.digest.command_count + 1, compute_checksum(command, compute_checksum(view_bytes(inputs)))};
    history_.record_apply(context, command, state_.digest);
    return execute_query({}, result);
  }

  [[nodiscard]] std::size_t execute_query(Bytes /*query*/, ResultBuffer result) const override {
    store_struct(result, state_.digest);
    return sizeof(state_.digest);
  }

  void advance_time(Nanoseconds timestamp_ns) override {
    require_property(timestamp_ns >= state_.timestamp_ns, "log time decreased: from {} to {}", state_.timestamp_ns,
                     timestamp_ns);
    history_.record_log_time(timestamp_ns);
    state_.timestamp_ns = timestamp_ns;
    state_.time_checksum = compute_checksum(view_bytes(timestamp_ns), state_.time_checksum);
  }

  [[nodiscard]] Nanoseconds get_next_deadline() const override {
    return timer_interval_ns_ == 0 ? kNoDeadline : state_.timestamp_ns + timer_interval_ns_;
  }

  [[nodiscard]] Nanoseconds get_query_deadline(Bytes query) const override {
    if (query.size() != sizeof(TimerQuery)) return get_next_deadline();
    const auto timer = load_struct<TimerQuery>(query);
    if (state_.digest.command_count != timer.command_count) return get_next_deadline();
    return timer.deadline_ns == 0 ? state_.timestamp_ns + 1 : timer.deadline_ns;
  }

  void save_snapshot(SnapshotOutput& output) const override {
    output.write_bytes(view_bytes(state_));
    output.write_bytes(create_padding());
  }

  void load_snapshot(SnapshotInput& input) override {
    input.read_bytes(view_mutable_bytes(state_));
    std::vector<std::byte> padding(padding_bytes_);
    input.read_bytes(padding);
    require_property(padding == create_padding(), "loaded a corrupt snapshot: command_count={}",
                     state_.digest.command_count);
  }

  [[nodiscard]] StateMachineSettings get_local_settings() const override { return {.capacities = {local_capacity_}}; }

  void apply_settings(const StateMachineSettings& settings) override {
    require_property(settings.capacities[0] <= local_capacity_, "capacity={} exceeds local_capacity={}",
                     settings.capacities[0], local_capacity_);
    capacity_ = settings.capacities[0];
  }

  void apply_version(StateMachineVersion version) override { version_ = version; }

 private:
  struct State {
    StateDigest digest;
    Nanoseconds timestamp_ns = 0;
    std::uint64_t time_checksum = 0;  // Chained over the timestamps of all entries.
  };

  [[nodiscard]] std::vector<std::byte> create_padding() const {
    return {padding_bytes_, static_cast<std::byte>(state_.time_checksum)};
  }

  History& history_;
  std::uint64_t local_capacity_;
  std::size_t padding_bytes_;
  Nanoseconds timer_interval_ns_;
  std::uint64_t capacity_ = 0;
  StateMachineVersion version_ = 0;
  State state_;
};

}  // namespace

StateMachineType create_recording_type(History& history) {
  return {.name = "recording",
          .default_options = {{"capacity", 1}, {"snapshot_padding_bytes", 0}, {"timer_interval_ns", 0}},
          .capacity_names = {"capacity"},
          .create = [&history](const StateMachineOptions& options, std::pmr::memory_resource& /*memory*/) {
            return std::make_unique<RecordingStateMachine>(history, options);
          }};
}

}  // namespace flatlog
