#include <gtest/gtest.h>

#include "audit/growing_state.h"
#include "base/arena.h"

namespace flatlog {
namespace {

constexpr std::size_t kRowCount = (5 * kTableBlockRowCount) + 7;

// Counts the rows that it has saved and that have then lost their content.
class RowStateMachine final : public TableStateMachine {
 public:
  RowStateMachine(std::size_t max_rows, std::pmr::memory_resource& memory, std::size_t& discarded_count)
      : TableStateMachine(memory), rows_(max_rows, get_tables()), discarded_count_(discarded_count) {
    std::ranges::fill(rows_.edit_rows(0, std::min(kRowCount, max_rows)), max_rows);
  }

  std::size_t apply_command(const CommandContext& /*context*/, Bytes /*command*/, ResultBuffer /*result*/) override {
    return 0;
  }
  [[nodiscard]] StateMachineSettings get_local_settings() const override {
    return {.capacities = {rows_.get_capacity()}};
  }
  void save_view(SnapshotView& view, SnapshotOutput& output) const override {
    RowScanner scanner(view, rows_);
    for (std::size_t index = 0; index < kRowCount; ++index) output.write_bytes(view_bytes(scanner.read_row()));
    discarded_count_ = static_cast<std::size_t>(std::ranges::count(rows_.get_rows(), 0));
  }
  void load_snapshot(SnapshotInput& input) override {
    input.read_bytes(std::as_writable_bytes(rows_.edit_rows(0, kRowCount)));
  }
  [[nodiscard]] std::span<const std::size_t> get_rows() const { return rows_.get_rows(); }

 private:
  Table<std::size_t> rows_;
  std::size_t& discarded_count_;
};

TEST(DiscardingViewTest, CapacityIncreaseFreesTheRowsThatItHasSaved) {
  std::size_t discarded_count = 0;
  const StateMachineType type{.name = "rows",
                              .default_options = {{"max_rows", 1}},
                              .capacity_names = {"max_rows"},
                              .create = [&](const StateMachineOptions& values, std::pmr::memory_resource& memory) {
                                return std::make_unique<RowStateMachine>(values.at("max_rows"), memory,
                                                                         discarded_count);
                              }};
  GrowingState state(type);
  ClusterSettings settings = state.get_state().get_local_settings();
  for (const Index index : {1, 2}) {
    settings.state_machine.capacities[0] = kRowCount + index - 1;
    EntryHeader header{.type = EntryType::kSettings};
    header.index = index;
    header.term = 1;
    state.apply_entry({header, view_bytes(settings)});
  }
  EXPECT_GT(discarded_count, 0);
  const auto& machine = dynamic_cast<const RowStateMachine&>(state.get_state().get_state_machine());
  EXPECT_EQ(std::ranges::count(machine.get_rows(), kRowCount), kRowCount);
}

}  // namespace
}  // namespace flatlog
