#include "client_fixture.h"

namespace flatlog {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// Replica 2 takes over, and accepts no new connection until a test lets it.
class WatchLoansTest : public ClientFixture {
 protected:
  void fail_over(std::size_t session_count) {
    create_loop({.max_requests = 1024, .payload_pool_bytes = kMebibyte, .uses_standby_connections = false});
    while (sessions_.size() < session_count) sessions_.push_back(open_ready_session());
    collect_completions(10 * kMillisecond);
    get_replica(2).set_closes_new_connections(true);
    get_replica(1).set_paused(true);
    elect_leader(2, 1);
  }

  std::vector<SessionHandle> sessions_;
};

TEST_F(WatchLoansTest, SessionsNeedNoDialToReachTheNewLeader) {
  fail_over(100);
  const auto make_text = [](std::uint64_t token) { return fmt::format("{:64}", token); };
  std::uint64_t token = 0;
  for (const SessionHandle session : sessions_) {
    for (const auto submit : {&EventLoop::submit_command, &EventLoop::submit_query}) {
      ASSERT_TRUE(((*loop_).*submit)(session, view_text(make_text(token)), {.token = token}).is_accepted());
      ++token;
    }
  }
  const std::vector<Completion> completions = collect_completions(kSecond, token);
  ASSERT_THAT(completions, SizeIs(token));
  for (const Completion& completion : completions)
    EXPECT_EQ(copy_text(completion.get_result()), make_text(completion.token));
  for (const RequestType type : {RequestType::kCommand, RequestType::kQuery}) {
    for (const ReceivedRequest& request : get_replica(2).get_requests(type))
      EXPECT_EQ(request.connection_number, get_replica(2).get_requests(RequestType::kWatchLeader)[0].connection_number);
  }
}

TEST_F(WatchLoansTest, SessionMovesToItsOwnConnectionOnlyAfterTheReplies) {
  fail_over(1);
  get_replica(2).set_closes_new_connections(false);
  script_command(2, {.is_applied = true});
  submit_command("a");
  collect_completions(100 * kMillisecond);
  submit_command("b");
  EXPECT_THAT(collect_completions(100 * kMillisecond), IsEmpty());
  EXPECT_THAT(get_commands(2), SizeIs(1));
  get_replica(2).close_watches();
  EXPECT_THAT(get_statuses(collect_completions(100 * kMillisecond)), ElementsAre(Status::kOk, Status::kOk));
  EXPECT_THAT(log_.commands, ElementsAre("a", "b"));
  EXPECT_NE(get_commands(2).back().connection_number, get_commands(2).front().connection_number);
}

TEST_F(WatchLoansTest, ReplyToAnAbandonedLoanIsDiscarded) {
  fail_over(2);
  script_command(2, {Status::kBusy, Reason::kQueueFull});
  submit_command("a");
  while (get_commands(2).empty()) loop_->poll(kMicrosecond);
  loop_->reconnect_session(session_);
  // The other session's loan continues.
  ASSERT_TRUE(loop_->submit_command(sessions_[0], view_text("b"), {}).is_accepted());
  EXPECT_THAT(get_statuses(collect_completions(10 * kMillisecond)), ElementsAre(Status::kOk, Status::kOk));
  EXPECT_THAT(log_.commands, ElementsAre("b", "a"));
  ASSERT_THAT(get_commands(2), SizeIs(3));
  for (const ReceivedRequest& request : get_commands(2))
    EXPECT_EQ(request.connection_number, get_replica(2).get_requests(RequestType::kWatchLeader)[0].connection_number);
}

// Each dial takes at least a round trip, so the last of the sessions waits for 25 of them.
class DialBacklogTest : public WatchLoansTest {
 protected:
  static constexpr Nanoseconds kRoundTripNs = 10 * kMillisecond;

  // Returns when the first sessions have their own connections.
  void SetUp() override {
    fail_over(400);
    get_replica(2).set_closes_new_connections(false);
    network_.get_conditions().min_delay_ns = network_.get_conditions().max_delay_ns = kRoundTripNs / 2;
    collect_completions(5 * kRoundTripNs);
  }

  Nanoseconds measure_command_latency() {
    const Nanoseconds start_ns = clock_.get_monotonic_ns();
    submit_command("b");
    collect_completions(kSecond, 1);
    EXPECT_EQ(log_.commands.back(), "b");
    return clock_.get_monotonic_ns() - start_ns;
  }
};

TEST_F(DialBacklogTest, SessionThatLosesItsNewConnectionBorrowsAgain) {
  session_ = sessions_.front();
  loop_->reconnect_session(session_);
  EXPECT_LT(measure_command_latency(), kRoundTripNs * 3 / 2);
  EXPECT_EQ(get_commands(2).back().connection_number,
            get_replica(2).get_requests(RequestType::kWatchLeader)[0].connection_number);
}

TEST_F(DialBacklogTest, SessionWhoseLoanOwesAReplyDoesNotWaitForTheOtherDials) {
  submit_command("a");
  loop_->reconnect_session(session_);
  EXPECT_THAT(get_statuses(collect_completions(3 * kRoundTripNs)), ElementsAre(Status::kOk));
  EXPECT_THAT(log_.commands, ElementsAre("a"));
}

TEST_F(DialBacklogTest, NewSessionIsDialedBeforeTheBorrowers) {
  session_ = loop_->open_session();
  EXPECT_LT(measure_command_latency(), 6 * kRoundTripNs);
}

}  // namespace
}  // namespace flatlog
