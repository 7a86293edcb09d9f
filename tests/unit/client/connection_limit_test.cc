// A replica at max_connections closes connections, and goes on serving.
#include "client_fixture.h"

namespace flatlog {
namespace {

using ClientConnectionLimitTest = ClientFixture;

TEST_F(ClientConnectionLimitTest, SessionKeepsItsLeaderWhileTheWatchIsReplaced) {
  open_ready_session();
  network_.get_conditions().min_delay_ns = network_.get_conditions().max_delay_ns = 10 * kMillisecond;
  get_replica(1).close_watches();
  collect_completions(11 * kMillisecond);
  submit_command("a");
  EXPECT_EQ(wait_for_completion(21 * kMillisecond).status, Status::kOk);
}

TEST_F(ClientConnectionLimitTest, RefusedSessionReportsBusyUntilItHasAnotherConnection) {
  open_ready_session();
  script_command(1, {Status::kBusy, Reason::kSessionsFull});
  submit_command("a");
  ASSERT_EQ(wait_for_completion().reason, Reason::kSessionsFull);
  get_replica(1).close_session_connections();
  collect_completions(kMillisecond);
  submit_command("b");
  const Completion refusal = wait_for_completion(kMillisecond);
  EXPECT_EQ(std::pair(refusal.status, refusal.reason), std::pair(Status::kBusy, Reason::kSessionsFull));
  ASSERT_TRUE(loop_->wait_until_ready(50 * kMillisecond));
  submit_command("c");
  EXPECT_EQ(wait_for_completion().status, Status::kOk);
  EXPECT_THAT(log_.commands, testing::ElementsAre("c"));
}

TEST_F(ClientConnectionLimitTest, CommandWithAnUnknownOutcomeIsRetriedSlowlyAndDelaysNoRefusal) {
  constexpr std::size_t kRefusalCount = 20;
  open_ready_session();
  script_command(1, {.is_applied = true});
  for (std::size_t count = 0; count < kRefusalCount; ++count) script_command(1, {Status::kBusy, Reason::kSessionsFull});
  submit_command("a");
  collect_completions(10 * kMillisecond);
  get_replica(1).close_session_connections();
  ASSERT_THAT(collect_completions(kSecond + 50 * kMillisecond), testing::IsEmpty());
  EXPECT_LE(get_commands(1).size(), 12);

  ASSERT_TRUE(loop_->submit_query(session_, {}, {.timeout_ns = kMillisecond}).is_accepted());
  const Completion refusal = wait_for_completion();
  EXPECT_EQ(std::pair(refusal.status, refusal.reason), std::pair(Status::kBusy, Reason::kSessionsFull));
  EXPECT_EQ(wait_for_completion().status, Status::kOk);
  EXPECT_THAT(log_.commands, testing::ElementsAre("a"));
}

TEST_F(ClientConnectionLimitTest, CommandThatAwaitsItsReplyIsNotRefusedWithAnEarlierOne) {
  open_ready_session();
  script_command(1, {});
  script_command(1, {Status::kBusy, Reason::kSessionsFull});
  script_command(1, {.is_applied = true});
  submit_command("a");
  collect_completions(10 * kMillisecond);
  loop_->reconnect_session(session_);
  submit_command("b");
  EXPECT_THAT(get_statuses(collect_completions(5 * kSecond, 2)), testing::ElementsAre(Status::kOk, Status::kOk));
}

TEST_F(ClientConnectionLimitTest, ClosedStandbyConnectionsAreRedialedSlowlyAndAllReturn) {
  for (int count = 0; count < 100; ++count) open_ready_session();
  const std::uint64_t accepted_count = get_replica(2).get_accepted_count();
  for (int count = 0; count < 1000; ++count) {
    get_replica(2).close_session_connections();
    collect_completions(kMillisecond);
  }
  EXPECT_LE(get_replica(2).get_accepted_count() - accepted_count, 150);
  EXPECT_TRUE(loop_->wait_until_ready(kSecond));
}

}  // namespace
}  // namespace flatlog
