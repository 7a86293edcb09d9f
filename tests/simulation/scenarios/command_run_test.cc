// Commands that one read of a connection delivers together.
#include <map>
#include <set>

#include "simulation/raw_client.h"
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

// A command has two bytes: the size of its result, and the value of each byte of that.
class FillingStateMachine final : public StateMachine {
 public:
  std::size_t apply_command(const CommandContext& /*context*/, Bytes command, ResultBuffer result) override {
    const auto size_bytes = static_cast<std::size_t>(command[0]);
    std::ranges::fill(result.first(size_bytes), command[1]);
    return size_bytes;
  }
  [[nodiscard]] std::size_t execute_query(Bytes /*query*/, ResultBuffer /*result*/) const override { return 0; }
  void save_snapshot(SnapshotOutput& /*output*/) const override {}
  void load_snapshot(SnapshotInput& /*input*/) override {}
};

class CommandRunScenario : public testing::Test {
 protected:
  using Replies = std::map<Sequence, std::vector<ReplyHeader>>;

  void SetUp() override {
    ASSERT_TRUE(cluster_.wait_until([&] { return cluster_.is_converged(2); }));
    leader_id_ = cluster_.find_leader();
    session_id_ = client_.emplace(cluster_, leader_id_).register_session(64);
    ASSERT_NE(session_id_, 0);
  }

  static ClusterOptions make_options() {
    ClusterOptions options{.replica_count = 3};
    options.config.ring_size_bytes = kMebibyte;
    options.config.segment_size_bytes = kMebibyte;
    options.state_machine_type = {.name = "filling", .create = [](const auto& /*options*/, auto& /*memory*/) {
                                    return std::make_unique<FillingStateMachine>();
                                  }};
    return options;
  }

  // Three successive commands have the same size.
  static std::size_t get_result_size(Sequence sequence) { return std::array{17, 0, 64, 33, 8}[sequence / 3 % 5]; }

  void send_run(Sequence first_sequence, Sequence last_sequence, Sequence mark = 1) {
    for (Sequence sequence = first_sequence; sequence <= last_sequence; ++sequence) {
      const std::array command{static_cast<std::byte>(get_result_size(sequence)), static_cast<std::byte>(sequence)};
      const FrameHeader frame = make_frame_header(RequestType::kCommand, sizeof(RequestHeader) + command.size());
      ASSERT_TRUE(client_->get_connection().append_frame(RequestHeader{frame, session_id_, sequence, mark}, command));
    }
    ASSERT_TRUE(client_->get_connection().write_output());
  }

  // Also checks each result, and that no further reply arrives.
  Replies receive_replies(std::size_t count) {
    Replies replies;
    for (; count > 0; --count) {
      const auto [header, payload] = client_->receive_reply();
      const std::size_t size_bytes = header.status == Status::kOk ? get_result_size(header.sequence) : 0;
      EXPECT_EQ(payload, std::vector(size_bytes, static_cast<std::byte>(header.sequence))) << header.sequence;
      replies[header.sequence].push_back(header);
    }
    EXPECT_FALSE(client_->try_receive_reply(20 * kMillisecond));
    return replies;
  }

  static void expect_one_entry_each(const Replies& replies) {
    std::set<Index> indexes;
    for (const auto& [sequence, headers] : replies) {
      EXPECT_TRUE(indexes.insert(headers.front().index).second) << sequence;
      for (const ReplyHeader& header : headers) {
        EXPECT_EQ(header.status, Status::kOk) << sequence;
        EXPECT_EQ(header.index, headers.front().index) << sequence;
      }
    }
  }

  SimulatedCluster cluster_{make_options()};
  ReplicaId leader_id_ = 0;
  std::optional<RawClient> client_;
  SessionId session_id_ = 0;
};

TEST_F(CommandRunScenario, EachCommandGetsItsOwnIndexAndResultAlsoInARetry) {
  send_run(1, 64);
  const Replies replies = receive_replies(64);
  ASSERT_EQ(replies.size(), 64);
  send_run(1, 64);
  const Replies retries = receive_replies(64);
  for (const auto& [sequence, headers] : replies) {
    EXPECT_EQ(headers.front().index, replies.at(1).front().index + sequence - 1);
    EXPECT_EQ(retries.at(sequence).front().index, headers.front().index);
  }
}

TEST_F(CommandRunScenario, RetryInsideAnUnappliedRunIsNotAppended) {
  send_run(1, 40);
  send_run(2, 50);
  const Replies replies = receive_replies(89);
  EXPECT_EQ(replies.size(), 50);
  expect_one_entry_each(replies);
}

TEST_F(CommandRunScenario, RunThatFillsAGapSkipsTheLaterCommands) {
  send_run(5, 8);
  send_run(1, 12);
  const Replies replies = receive_replies(16);
  EXPECT_EQ(replies.size(), 12);
  expect_one_entry_each(replies);
}

// The commands from 65 on take the window slots of the first ones before those are applied.
TEST_F(CommandRunScenario, ReusedWindowSlotsChangeNoResultAndHideNoDuplicate) {
  send_run(1, 12);
  send_run(65, 70, 7);
  send_run(7, 12, 7);
  const Replies replies = receive_replies(24);
  EXPECT_EQ(replies.size(), 18);
  expect_one_entry_each(replies);
}

TEST_F(CommandRunScenario, CommandsBeyondTheWindowAreRefused) {
  send_run(60, 70);
  const Replies replies = receive_replies(11);
  ASSERT_EQ(replies.size(), 11);
  for (const auto& [sequence, headers] : replies) {
    EXPECT_EQ(headers.front().reason, sequence <= 64 ? Reason::kNone : Reason::kWindowFull) << sequence;
  }
}

TEST_F(CommandRunScenario, DeposedLeaderAnswersEveryCommandOfARun) {
  cluster_.partition_nodes({leader_id_});
  send_run(1, 40);
  const Replies replies = receive_replies(40);
  ASSERT_EQ(replies.size(), 40);
  for (const auto& [sequence, headers] : replies) {
    EXPECT_EQ(headers.front().status, Status::kOutcomeUnknown) << sequence;
    EXPECT_EQ(headers.front().index, 0) << sequence;
  }
}

}  // namespace
}  // namespace flatlog
