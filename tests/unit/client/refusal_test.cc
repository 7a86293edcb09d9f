// What the library does when a request cannot be served.
#include "client_fixture.h"
#include "support/known_issue.h"

namespace flatlog {
namespace {

using RefusalTest = ClientFixture;

TEST_F(RefusalTest, RefusedKeepAliveIsRepeatedBeforeTheSessionExpires) {
  constexpr std::size_t kRefusalCount = 10;
  log_.session_timeout_ns = 4 * kSecond;
  open_ready_session();
  for (std::size_t count = 0; count < kRefusalCount; ++count) {
    get_replica(1).script_reply(RequestType::kKeepAlive, {Status::kBusy, Reason::kQueueFull});
  }
  collect_completions(log_.session_timeout_ns * 3 / 4);
  EXPECT_THAT(get_replica(1).get_requests(RequestType::kKeepAlive), testing::SizeIs(kRefusalCount + 1));
}

// A saturated link can drop the notices of the leader's watch connection while its replies arrive.
TEST_F(RefusalTest, KnownIssueFullPoolBesideASilentWatchConnectionIsBusy) {
  create_loop({.max_requests = 1, .payload_pool_bytes = kMaxCommandBytes});
  open_ready_session();
  for (int count = 0; count < 3; ++count) get_replica(1).script_reply(RequestType::kWatchLeader, {});
  bool is_always_busy = true;
  for (int count = 0; count < 300; ++count) {
    const bool is_accepted = loop_->submit_command(session_, {}).is_accepted();
    ASSERT_TRUE(is_accepted || count > 0);
    is_always_busy &= loop_->submit_command(session_, {}).status == Status::kBusy;
    collect_completions(10 * kMillisecond);
  }
  check_known_issue(is_always_busy, "a full pool is reported as not_leader while the leader answers commands");
}

TEST_F(RefusalTest, FullPoolWithoutALeaderIsNotLeader) {
  for (const bool is_power_loss : {false, true}) {
    create_loop({.max_requests = 1, .payload_pool_bytes = kMaxCommandBytes});
    open_ready_session();
    script_command(1, {});
    submit_command("unanswered", {.timeout_ns = 60 * kSecond});
    EXPECT_EQ(loop_->submit_command(session_, {}).status, Status::kBusy);
    if (is_power_loss) {
      for (auto& [id, node] : nodes_) node.replica.set_paused(true);
    } else {
      elect_leader(0);
    }
    collect_completions(is_power_loss ? 3 * kSecond : 20 * kMillisecond);
    EXPECT_EQ(loop_->submit_command(session_, {}).status, Status::kNotLeader) << "is_power_loss=" << is_power_loss;
    elect_leader(1);
  }
}

}  // namespace
}  // namespace flatlog
