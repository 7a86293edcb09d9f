#include "stream/command_reader.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "stream/chained_stream.h"
#include "stream_cluster.h"

namespace flatlog {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class ByteCounter : public StateMachine {
 public:
  std::size_t apply_command(const CommandContext& /*context*/, Bytes command, ResultBuffer /*result*/) override {
    byte_count_ += command.size();
    return 0;
  }
  [[nodiscard]] std::size_t execute_query(Bytes /*query*/, ResultBuffer /*result*/) const override { return 0; }
  void save_snapshot(SnapshotOutput& output) const override { output.write_bytes(view_bytes(byte_count_)); }
  void load_snapshot(SnapshotInput& input) override { input.read_bytes(view_mutable_bytes(byte_count_)); }
  [[nodiscard]] std::array<std::uint64_t, 6> get_occupancy() const override { return {byte_count_}; }

 private:
  std::uint64_t byte_count_ = 0;
};

// The log starts with a settings entry and a session registration.
struct CommandReaderTest : ::testing::Test, StreamCluster {
  CommandReaderTest() {
    config.state_machine = type.name;
    origin = std::make_unique<LocalState>(config, type);
    apply_entry({.type = EntryType::kSettings}, view_bytes(origin->state.get_local_settings()));
    session_id = apply_entry({.type = EntryType::kRegisterSession}, view_bytes(SessionRegistration{0, 64}));
  }

  SessionId apply_entry(const EntryHeader& header, Bytes payload) {
    commit_entry(header, payload);
    return origin->state.apply_entry(nodes[1]->ring.get_entry(ids.back().index));
  }

  void commit_commands(std::size_t count) {
    for (std::size_t number = 0; number < count; ++number) {
      apply_entry({.timestamp_ns = 5, .session_id = session_id, .sequence = ++sequence, .type = EntryType::kCommand},
                  ByteVector(100));
    }
  }

  std::unique_ptr<LogStream> open_log(const std::vector<ReplicaId>& node_ids, EntryStreamOptions options = {}) {
    return std::make_unique<ChainedStream>(open_stream(node_ids, std::move(options)));
  }

  StateMachineType type{.name = "counter",
                        .create = [](const auto&, auto&) { return std::make_unique<ByteCounter>(); }};
  std::unique_ptr<LocalState> origin;
  SessionId session_id = 0;
  Sequence sequence = 0;
};

TEST_F(CommandReaderTest, WaitsPastEntriesThatAreNotCommands) {
  CommandReader reader(open_log({2}), config, nullptr);
  scheduler.schedule_after(50 * kMillisecond, [&] { commit_commands(1); });
  const std::span<const CommittedCommand> commands = reader.read_commands(kSecond);
  ASSERT_EQ(commands.size(), 1);
  EXPECT_EQ(commands[0].context.index, 3);
  EXPECT_EQ(commands[0].context.timestamp_ns, 5);
  EXPECT_EQ(commands[0].context.session_id, session_id);
  EXPECT_EQ(commands[0].context.sequence, 1);
  EXPECT_EQ(commands[0].payload.size(), 100);
}

TEST_F(CommandReaderTest, StateMachineContinuesFromSnapshot) {
  commit_commands(1000);
  VectorOutput snapshot;
  origin->state.save_snapshot(snapshot);
  for (const auto& [id, node] : nodes) node->storage.compact_log(ids.back(), snapshot.content);
  commit_commands(500);

  CommandReader reader(open_log({1, 2, 3}, {.last_index = ids.back().index}), config, &type);
  EXPECT_THROW(reader.read_commands(kSecond), IndexNotRetained);
  const auto* state_machine = &reader.get_state_machine();
  EXPECT_EQ(reader.load_snapshot(), 1002);
  EXPECT_EQ(&reader.get_state_machine(), state_machine);
  std::size_t command_count = 0;
  while (const std::size_t count = reader.read_commands(kSecond).size()) command_count += count;
  EXPECT_EQ(command_count, 500);
  EXPECT_EQ(reader.get_state_machine().get_occupancy()[0], 150'000);
}

// Computes for longer than subscriber_timeout_ms between the two parts of its snapshot.
class SlowLoader final : public ByteCounter {
 public:
  static constexpr std::size_t kSecondPartBytes = 40 * kMebibyte;

  SlowLoader(Clock& clock, Nanoseconds delay_ns) : clock_(clock), delay_ns_(delay_ns) {}

  void load_snapshot(SnapshotInput& input) override {
    ByteCounter::load_snapshot(input);
    clock_.sleep_for(delay_ns_);
    ByteVector second_part(kSecondPartBytes);
    input.read_bytes(second_part);
    EXPECT_EQ(second_part.back(), std::byte{7});
  }

 private:
  Clock& clock_;
  Nanoseconds delay_ns_;
};

TEST_F(CommandReaderTest, SlowLoadDoesNotTimeOutTheDownload) {
  commit_commands(10);
  VectorOutput snapshot;
  origin->state.save_snapshot(snapshot);
  snapshot.content.resize(snapshot.content.size() + SlowLoader::kSecondPartBytes, std::byte{7});
  nodes[2]->storage.compact_log(ids.back(), snapshot.content);
  StateMachineType slow_type = type;
  slow_type.create = [&](const auto&, auto&) {
    return std::make_unique<SlowLoader>(clock, 2 * config.subscriber_timeout_ns);
  };
  CommandReader reader(open_log({2}), config, &slow_type);
  EXPECT_EQ(reader.load_snapshot(), ids.back().index);
  EXPECT_EQ(reader.get_state_machine().get_occupancy()[0], 1000);
}

TEST_F(CommandReaderTest, StateMachineIsUnusableAfterFailedLoad) {
  VectorOutput snapshot;
  origin->state.save_snapshot(snapshot);
  nodes[2]->storage.compact_log(ids.back(), snapshot.content);
  nodes[2]->storage.snapshot.back() ^= std::byte{1};
  CommandReader reader(open_log({2}), config, &type);
  EXPECT_THROW(reader.load_snapshot(), ClusterUnavailable);
  EXPECT_THAT([&] { reader.read_commands(0); }, ThrowsMessage<Error>(HasSubstr("incomplete")));
}

TEST_F(CommandReaderTest, StateMachineCannotSkipEntries) {
  EXPECT_THROW(CommandReader(open_log({2}, {.first_index = 2}), config, &type), Error);
  CommandReader reader(open_log({2}), config, &type);
  EXPECT_THROW(reader.seek_to_index(2), Error);
}

TEST_F(CommandReaderTest, FailedReadDoesNotAdvanceTheNextIndex) {
  commit_commands(1);
  const ClusterSettings unknown_settings{.state_machine_id = 1};
  commit_entry({.timestamp_ns = kSecond, .type = EntryType::kSettings}, view_bytes(unknown_settings));
  CommandReader reader(open_log({2}, {.last_index = ids.back().index}), config, &type);
  EXPECT_THROW(reader.read_commands(kSecond), Error);
  EXPECT_EQ(reader.get_next_index(), 1);
  EXPECT_FALSE(reader.is_finished());
}

// A caller may keep the reference, so a larger instance must not replace it.
TEST_F(CommandReaderTest, RaisedCapacityFailsTheReadAndKeepsTheStateMachine) {
  commit_commands(10);
  CommandReader reader(open_log({2}), config, &type);
  const StateMachine& state_machine = reader.get_state_machine();
  while (reader.get_next_index() < ids.size()) reader.read_commands(kSecond);
  ClusterSettings settings = origin->state.get_local_settings();
  settings.max_sessions *= 2;
  commit_entry({.timestamp_ns = 5, .type = EntryType::kSettings}, view_bytes(settings));
  ASSERT_THAT([&] { reader.read_commands(kSecond); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("and start again")));
  EXPECT_EQ(state_machine.get_occupancy()[0], 1000);

  config.max_sessions = settings.max_sessions;
  CommandReader larger_reader(open_log({2}, {.last_index = ids.back().index}), config, &type);
  while (!larger_reader.is_finished()) larger_reader.read_commands(kSecond);
  EXPECT_EQ(larger_reader.get_state_machine().get_occupancy()[0], 1000);
}

}  // namespace
}  // namespace flatlog
