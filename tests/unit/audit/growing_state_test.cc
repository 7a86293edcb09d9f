#include "audit/growing_state.h"

#include <gtest/gtest.h>

#include "session/snapshot_buffer.h"

namespace flatlog {
namespace {

class SizedStateMachine final : public StateMachine {
 public:
  explicit SizedStateMachine(std::uint64_t max_rows) : max_rows_(max_rows) {}

  std::size_t apply_command(const CommandContext& /*context*/, Bytes /*command*/, ResultBuffer /*result*/) override {
    return 0;
  }
  [[nodiscard]] StateMachineSettings get_local_settings() const override { return {.capacities = {max_rows_}}; }
  void save_snapshot(SnapshotOutput& /*output*/) const override {}
  void load_snapshot(SnapshotInput& /*input*/) override {}

 private:
  std::uint64_t max_rows_;
};

struct GrowingStateTest : testing::Test {
  void apply_entry(EntryHeader header, Bytes payload = {}) {
    header.index = origin.get_applied_id().index + 1;
    header.term = 1;
    origin.apply_entry({header, payload});
  }

  void expect_snapshot_loads(GrowingState copy) const {
    SnapshotBuffer snapshot;
    origin.save_snapshot(snapshot);
    copy.load_snapshot(snapshot);
    EXPECT_EQ(copy.get_state().compute_state_checksum(), origin.compute_state_checksum());
    EXPECT_EQ(copy.get_state().get_operator_records().get_revocations().size(),
              origin.get_operator_records().get_revocations().size());
  }

  StateMachineType type{.name = "sized",
                        .default_options = {{"max_rows", 10}},
                        .create = [](const StateMachineOptions& values, std::pmr::memory_resource& /*memory*/) {
                          return std::make_unique<SizedStateMachine>(values.at("max_rows"));
                        }};
  StateMachineOptions options{{"max_rows", 50}};
  Arena arena;
  ReplicatedState origin{type, options, {.max_sessions = 4, .max_window_slots = 256}, arena};
};

TEST_F(GrowingStateTest, UnnamedCapacityComesFromTheOptions) {
  apply_entry({.type = EntryType::kSettings}, view_bytes(origin.get_local_settings()));
  expect_snapshot_loads(GrowingState(type, PageSize::kNormal, {.state_machine_options = options}));
}

TEST_F(GrowingStateTest, LoadsASnapshotWithAFullRevocationList) {
  type.capacity_names = {"max_rows"};
  apply_entry({.type = EntryType::kSettings}, view_bytes(origin.get_local_settings()));
  for (std::uint64_t number = 1; number <= kMaxRevocations; ++number)
    apply_entry(encode_operator_record(CertificateStamp{number, 1}));
  ASSERT_EQ(origin.get_operator_records().get_revocations().size(), kMaxRevocations);
  expect_snapshot_loads(GrowingState(type));
}

}  // namespace
}  // namespace flatlog
