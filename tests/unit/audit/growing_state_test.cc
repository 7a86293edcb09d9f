#include "audit/growing_state.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "session/snapshot_buffer.h"
#include "support/known_issue.h"

namespace flatlog {
namespace {

class SizedStateMachine : public StateMachine {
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

// Its snapshot has kChunkCount chunks. A copy needs memory for each that is saved and not yet loaded.
class ChunkStateMachine final : public SizedStateMachine {
 public:
  static constexpr int kChunkCount = 64;

  ChunkStateMachine(std::uint64_t max_rows, std::atomic<int>& buffered_count, int& max_buffered_count)
      : SizedStateMachine(max_rows), buffered_count_(buffered_count), max_buffered_count_(max_buffered_count) {}

  void save_snapshot(SnapshotOutput& output) const override {
    for (int count = 0; count < kChunkCount; ++count) {
      output.write_bytes(chunk_);
      max_buffered_count_ = std::max(max_buffered_count_, ++buffered_count_);
    }
  }
  void load_snapshot(SnapshotInput& input) override {
    for (int count = 0; count < kChunkCount; ++count, --buffered_count_) input.read_bytes(chunk_);
  }

 private:
  std::vector<std::byte> chunk_{256 * kKibibyte};
  std::atomic<int>& buffered_count_;
  int& max_buffered_count_;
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

TEST_F(GrowingStateTest, KnownIssueCapacityIncreaseWithoutTablesBuffersNoWholeSnapshot) {
  std::atomic<int> buffered_count = 0;
  int max_buffered_count = 0;
  type.capacity_names = {"max_rows"};
  type.create = [&](const StateMachineOptions& values, std::pmr::memory_resource& /*memory*/) {
    return std::make_unique<ChunkStateMachine>(values.at("max_rows"), buffered_count, max_buffered_count);
  };
  GrowingState copy(type);
  ClusterSettings settings = origin.get_local_settings();
  for (const Index index : {1, 2}) {
    ++settings.state_machine.capacities[0];
    copy.apply_entry({{.index = index, .term = 1, .type = EntryType::kSettings}, view_bytes(settings)});
  }
  ASSERT_GT(max_buffered_count, 0);
  check_known_issue(max_buffered_count < ChunkStateMachine::kChunkCount, "the whole snapshot is in memory");
}

}  // namespace
}  // namespace flatlog
