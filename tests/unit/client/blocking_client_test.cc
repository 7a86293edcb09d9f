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
  EXPECT_EQ(client_->execute_command({}, 130 * kMillisecond).status, Status::kNotLeader);
  EXPECT_EQ((clock_.get_monotonic_ns() - start_ns) / kMillisecond, 130);
  elect_leader(2);
  EXPECT_EQ(client_->execute_command({}).status, Status::kOk);
}

TEST_F(BlockingClientTest, SessionThatExpiredWhileIdleIsReplaced) {
  client_->execute_command(view_text("a"));
  log_.open_sessions.clear();
  EXPECT_EQ(client_->execute_command(view_text("b")).status, Status::kOk);
  EXPECT_THAT(log_.commands, ElementsAre("a", "b"));
}

TEST_F(BlockingClientTest, RejectedHandshakeThrowsWithTheCause) {
  for (ReplicaId id = 1; id <= 3; ++id) start_replica(id, 42);
  EXPECT_THAT([&] { client_->execute_command({}, 100 * kMillisecond); },
              testing::ThrowsMessage<Error>(HasSubstr("replica 1 at node-1:7000: cluster_id differs")));
}

}  // namespace
}  // namespace flatlog
