#include "simulation/recorded_ledger.h"

#include "ledger/ledger_machine.h"
#include "simulation/recording_state_machine.h"

namespace flatlog {
namespace {

using ledger::Ledger;

// Within the few seconds of a run, holds expire and outcomes leave the window.
StateMachineSettings make_settings(const StateMachineOptions& options) {
  constexpr std::uint64_t kHoldTimeoutMs = 2000;
  constexpr std::uint64_t kIdRetentionS = 1;
  return {.capacities = {ledger::card::CardGenerator::kAccountCount, CardChecker::kMaxOldHoldCount, 1, 1, 1,
                         options.at("card_record_count") + options.at("capacity")},
          .parameters = {1, kHoldTimeoutMs, kIdRetentionS, 0, 0, options.at("max_packed_holds")}};
}

Bytes get_body(Bytes command) { return command.subspan(History::kMinCommandBytes, ledger::card::kRequestBytes); }

class RecordedLedger final : public Ledger {
 public:
  RecordedLedger(History& history, CardChecker& checker, const StateMachineOptions& options,
                 std::pmr::memory_resource& memory)
      : Ledger(make_settings(options), {}, memory),
        checker_(checker),
        recorder_(create_recorder(history, options, get_tables())) {
    get_tables().add_value(entry_count_);
    Ledger::apply_version(kMaxVersion);
    recorder_->apply_settings({.capacities = {1}});
  }

  std::size_t apply_command(const CommandContext& context, Bytes command, ResultBuffer result) override {
    const std::size_t size_bytes = Ledger::apply_command(context, get_body(command), result);
    checker_.check_command(entry_count_, context.index, get_body(command), result.first(size_bytes), *this);
    return recorder_->apply_command(context, command, result);
  }
  [[nodiscard]] std::size_t execute_query(Bytes query, ResultBuffer result) const override {
    const bool is_card_query = query.size() == ledger::card::kRequestBytes;  // Only the checker sends those.
    return is_card_query ? Ledger::execute_query(query, result) : recorder_->execute_query(query, result);
  }
  void prefetch_commands(std::span<const Bytes> commands) const override {
    std::array<Bytes, kMaxPrefetchCommands> bodies;
    std::ranges::transform(commands, bodies.begin(), get_body);
    Ledger::prefetch_commands(std::span(bodies).first(commands.size()));
  }

  void advance_time(Nanoseconds timestamp_ns) override {
    recorder_->advance_time(timestamp_ns);
    Ledger::advance_time(timestamp_ns);
    checker_.record_entry(++entry_count_, timestamp_ns);
  }
  [[nodiscard]] Nanoseconds get_next_deadline() const override {
    return std::min(Ledger::get_next_deadline(), recorder_->get_next_deadline());
  }
  [[nodiscard]] Nanoseconds get_query_deadline(Bytes query) const override {
    return recorder_->get_query_deadline(query);
  }

  void apply_settings(const StateMachineSettings& settings) override {
    Ledger::apply_settings(settings);
    checker_.record_settings(entry_count_, settings);
  }
  void apply_version(StateMachineVersion version) override { recorder_->apply_version(version); }
  void apply_wall_clock_lag(Nanoseconds lag_ns) override {
    Ledger::apply_wall_clock_lag(lag_ns);
    checker_.record_lag(entry_count_, lag_ns);
  }

  void save_view(SnapshotView& view, SnapshotOutput& output) const override {
    output.write_bytes(view_bytes(view.read_value(entry_count_)));
    Ledger::save_view(view, output);
    recorder_->save_view(view, output);
  }
  void load_snapshot(SnapshotInput& input) override {
    input.read_bytes(view_mutable_bytes(entry_count_));
    Ledger::load_snapshot(input);
    recorder_->load_snapshot(input);
  }

 private:
  CardChecker& checker_;
  std::unique_ptr<TableStateMachine> recorder_;
  std::uint64_t entry_count_ = 0;
};

}  // namespace

StateMachineType create_recorded_ledger_type(History& history, CardChecker& checker) {
  history.set_body_source([&checker] {
    const ledger::card::EncodedRequest command = checker.draw_command();
    return std::vector(get_bytes(command).begin(), get_bytes(command).end());
  });
  StateMachineType type = create_recording_type(history);
  type.default_options.insert({{"card_record_count", 0}, {"max_packed_holds", 0}});
  type.capacity_names = get_ledger_type().capacity_names;
  type.has_extra_capacity = true;
  type.create = [&history, &checker](const StateMachineOptions& options, std::pmr::memory_resource& memory) {
    return std::make_unique<RecordedLedger>(history, checker, options, memory);
  };
  return type;
}

}  // namespace flatlog
