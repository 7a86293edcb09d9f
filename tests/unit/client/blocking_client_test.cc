#include <thread>

#include "client_fixture.h"

namespace flatlog {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class BlockingClientTest : public ClientFixture {
 protected:
  std::optional<BlockingClient> client_{create_event_loop(config_, client_endpoint_, clock_, kBlockingLoopOptions)};
};

TEST_F(BlockingClientTest, OneCommandIsQuickWithADeadAndASilentReplica) {
  kill_replica(1);
  network_.block_link(kClientHost, 2);
  elect_leader(3);
  const Nanoseconds start_ns = clock_.get_monotonic_ns();
  EXPECT_EQ(copy_text(client_->execute_command(view_text("a")).get_result()), "a");
  client_.reset();
  EXPECT_LT(clock_.get_monotonic_ns() - start_ns, 2 * kMillisecond);
  EXPECT_THAT(log_.open_sessions, IsEmpty());
}

TEST_F(BlockingClientTest, QueryRegistersNoSession) {
  EXPECT_EQ(copy_text(client_->execute_query(view_text("balance")).get_result()), "balance");
  client_.reset();
  EXPECT_THAT(get_replica(1).get_requests(RequestType::kRegisterSession), IsEmpty());
}

TEST_F(BlockingClientTest, TimeoutWithoutALeaderIsNotLeader) {
  elect_leader(0);
  const Nanoseconds start_ns = clock_.get_monotonic_ns();
  const auto real_deadline = std::chrono::steady_clock::now() + std::chrono::milliseconds(130);
  EXPECT_EQ(client_->execute_command({}, 130 * kMillisecond).status, Status::kNotLeader);
  const Nanoseconds elapsed_ns = clock_.get_monotonic_ns() - start_ns;
  EXPECT_LT(elapsed_ns, 131 * kMillisecond);
  // If the process is descheduled, the deadline passes on the real clock first.
  EXPECT_TRUE(elapsed_ns >= 130 * kMillisecond || std::chrono::steady_clock::now() >= real_deadline) << elapsed_ns;
  elect_leader(2);
  EXPECT_EQ(client_->execute_command({}).status, Status::kOk);
}

TEST_F(BlockingClientTest, OverloadedLeaderCausesNoRefusalByTheLibrary) {
  get_replica(1).set_request_interval(kMaxRequestIntervalNs);
  for (int count = 0; count < 100; ++count) ASSERT_EQ(client_->execute_command(view_text("a")).status, Status::kOk);
}

TEST_F(BlockingClientTest, SessionThatExpiredWhileIdleIsReplaced) {
  client_->execute_command(view_text("a"));
  log_.open_sessions.clear();
  EXPECT_EQ(client_->execute_command(view_text("b")).status, Status::kOk);
  EXPECT_THAT(log_.commands, ElementsAre("a", "b"));
}

// BlockingClient measures the remaining time with the real clock, and the event loop with the simulated one.
TEST_F(BlockingClientTest, RetryAfterSessionExpiryGetsOnlyTheRemainingTimeout) {
  client_->execute_command(view_text("a"));
  script_command(1, {Status::kSessionExpired});
  script_command(1, {});
  const Nanoseconds start_ns = clock_.get_monotonic_ns();
  Timer delay_timer(scheduler_, [] { std::this_thread::sleep_for(std::chrono::milliseconds(100)); });
  delay_timer.schedule_at(start_ns + 1);
  EXPECT_NE(client_->execute_command(view_text("b"), 900 * kMillisecond).status, Status::kOk);
  EXPECT_LT(clock_.get_monotonic_ns() - start_ns, 810 * kMillisecond);
}

// The parameter is the number of leader changes that the idle client has not read.
class IdleBlockingClientTest : public BlockingClientTest, public testing::WithParamInterface<int> {};

TEST_P(IdleBlockingClientTest, SendsNothingToARestartedReplicaThatNoLongerLeads) {
  client_->execute_command(view_text("a"));
  for (int count = 0; count < GetParam(); ++count) {
    elect_leader(1);
    scheduler_.sleep_for(kMillisecond);
  }
  for (ReplicaId id = 1; id <= 3; ++id) kill_replica(id);
  for (ReplicaId id = 1; id <= 3; ++id) start_replica(id);
  elect_leader(2);
  log_.open_sessions.clear();
  scheduler_.sleep_for(kMillisecond);
  EXPECT_EQ(client_->execute_command(view_text("b")).status, Status::kOk);
  EXPECT_THAT(get_commands(1), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Notices, IdleBlockingClientTest, testing::Values(0, 40));

TEST_F(BlockingClientTest, SessionOfAPreviousCertificateSubjectIsReplaced) {
  const SessionId session_id = client_->execute_command(view_text("a")).session_id;
  script_command(1, {Status::kInvalidRequest, Reason::kSessionOfOtherIdentity});
  const Completion completion = client_->execute_command(view_text("b"));
  EXPECT_EQ(completion.status, Status::kOk);
  EXPECT_NE(completion.session_id, session_id);
}

TEST_F(BlockingClientTest, RejectedHandshakeThrowsWithTheCause) {
  for (ReplicaId id = 1; id <= 3; ++id) start_replica(id, 42);
  EXPECT_THAT([&] { client_->execute_command({}, 100 * kMillisecond); },
              testing::ThrowsMessage<Error>(HasSubstr("replica 1 at node-1:7000: cluster_id differs")));
}

TEST_F(BlockingClientTest, InfrequentCallsShorterThanAHandshakeReportTheRejection) {
  network_.get_conditions().min_delay_ns = network_.get_conditions().max_delay_ns = 30 * kMillisecond;
  for (ReplicaId id = 1; id <= 3; ++id) start_replica(id, 42);
  EXPECT_EQ(client_->execute_command({}, kMillisecond).status, Status::kNotLeader);
  for (int call_count = 0; call_count < 3; ++call_count) {
    scheduler_.sleep_for(3 * kSecond);
    EXPECT_THROW(client_->execute_command({}, kMillisecond), Error);
  }
}

// The pause advances only the real clock, so any further wait shows on the simulated one.
TEST_F(BlockingClientTest, WaitForALeaderEndsAfterAPauseBeyondTheDeadline) {
  elect_leader(0);
  const Nanoseconds start_ns = clock_.get_monotonic_ns();
  Timer pause_timer(scheduler_, [] { std::this_thread::sleep_for(std::chrono::milliseconds(200)); });
  pause_timer.schedule_at(start_ns + 1);
  EXPECT_EQ(client_->execute_command({}, 200 * kMillisecond).status, Status::kNotLeader);
  EXPECT_LT(clock_.get_monotonic_ns() - start_ns, 40 * kMillisecond);
}

// The parameter is the first call's timeout. With the short one, the rejections arrive after that call.
class RejectedBlockingClientTest : public BlockingClientTest, public testing::WithParamInterface<Nanoseconds> {};

TEST_P(RejectedBlockingClientTest, OutdatedRejectionIsNotReported) {
  network_.get_conditions().min_delay_ns = network_.get_conditions().max_delay_ns = 30 * kMillisecond;
  for (ReplicaId id = 1; id <= 3; ++id) start_replica(id, 42);
  if (GetParam() == kSecond) {
    EXPECT_THROW(client_->execute_command({}, GetParam()), Error);
  } else {
    EXPECT_EQ(client_->execute_command({}, GetParam()).status, Status::kNotLeader);
  }
  scheduler_.sleep_for(200 * kMillisecond);
  for (ReplicaId id = 1; id <= 3; ++id) start_replica(id);
  elect_leader(1);
  scheduler_.sleep_for(2 * kSecond);
  EXPECT_EQ(client_->execute_command({}).status, Status::kOk);
}

INSTANTIATE_TEST_SUITE_P(Timeouts, RejectedBlockingClientTest, testing::Values(kMillisecond, kSecond));

}  // namespace
}  // namespace flatlog
