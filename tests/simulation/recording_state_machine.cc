#include "simulation/recording_state_machine.h"

#include <algorithm>

namespace flatlog {
namespace {

class RecordingStateMachine final : public TableStateMachine {
 public:
  RecordingStateMachine(History& history, const StateMachineOptions& options, std::pmr::memory_resource& memory,
                        TableSet* outer_tables = nullptr)
      : TableStateMachine(memory),
        tables_(outer_tables != nullptr ? *outer_tables : get_tables()),
        history_(history),
        local_capacity_(options.at("capacity")),
        padding_(options.at("snapshot_padding_bytes"), tables_),
        timer_interval_ns_(static_cast<Nanoseconds>(options.at("timer_interval_ns"))) {
    tables_.add_value(state_);
    history_.record_padding(state_.digest, padding_checksum_);
  }

  std::size_t apply_command(const CommandContext& context, Bytes command, ResultBuffer result) override {
    require_property(capacity_ > 0 && version_ > 0, "command applied before the settings: index={}", context.index);
    const std::array<std::uint64_t, 4> inputs{state_.digest.checksum, state_.time_checksum, capacity_, version_};
    state_.digest = {state_.digest.command_count + 1, compute_checksum(command, compute_checksum(view_bytes(inputs)))};
    if (padding_.get_capacity() != 0) increment_padding_row(state_.digest.checksum % padding_.get_capacity());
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

  void save_view(SnapshotView& view, SnapshotOutput& output) const override {
    output.write_bytes(view_bytes(view.read_value(state_)));
    for (std::size_t index = 0; index < padding_.get_capacity(); index += kTableBlockRowCount) {
      std::vector<std::uint8_t> block(std::min(kTableBlockRowCount, padding_.get_capacity() - index));
      view.read_rows(padding_, index, std::span(block));
      view.release_rows(padding_, index, index + block.size());
      output.write_bytes(std::as_bytes(std::span(block)));
    }
  }

  void load_snapshot(SnapshotInput& input) override {
    input.read_bytes(view_mutable_bytes(state_));
    const std::span<std::uint8_t> padding = padding_.edit_rows(0, padding_.get_capacity());
    input.read_bytes(std::as_writable_bytes(padding));
    padding_checksum_ = 0;
    for (std::size_t index = 0; index < padding.size(); ++index) {
      if (padding[index] != 0) padding_checksum_ += compute_row_checksum(index);
    }
    history_.record_padding(state_.digest, padding_checksum_);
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

  [[nodiscard]] std::uint64_t compute_row_checksum(std::size_t index) const {
    return padding_[index] * (compute_checksum(view_bytes(index)) | 1);
  }

  void increment_padding_row(std::size_t index) {
    padding_checksum_ -= compute_row_checksum(index);
    ++padding_.edit_row(index);
    padding_checksum_ += compute_row_checksum(index);
    history_.record_padding(state_.digest, padding_checksum_);
  }

  TableSet& tables_;
  History& history_;
  std::uint64_t local_capacity_;
  Table<std::uint8_t> padding_;         // Each command increments one row.
  std::uint64_t padding_checksum_ = 0;  // The sum of compute_row_checksum. It is not saved.
  Nanoseconds timer_interval_ns_;
  std::uint64_t capacity_ = 0;
  StateMachineVersion version_ = 0;
  State state_;
};

}  // namespace

std::unique_ptr<TableStateMachine> create_recorder(History& history, const StateMachineOptions& options,
                                                   TableSet& tables) {
  return std::make_unique<RecordingStateMachine>(history, options, tables.get_memory(), &tables);
}

StateMachineType create_recording_type(History& history) {
  return {.name = "recording",
          .default_options = {{"capacity", 1}, {"snapshot_padding_bytes", 0}, {"timer_interval_ns", 0}},
          .capacity_names = {"capacity"},
          .create = [&history](const StateMachineOptions& options, std::pmr::memory_resource& memory) {
            return std::make_unique<RecordingStateMachine>(history, options, memory);
          }};
}

}  // namespace flatlog
