#include "client_fixture.h"

namespace flatlog {
namespace {

class ConcurrencyLimitTest : public ClientFixture {
 protected:
  // Submits one command per millisecond, and returns how many the library has refused.
  std::size_t count_refusals(int command_count) {
    std::size_t refused_count = 0;
    for (int count = 0; count < command_count; ++count) {
      const SubmitResult result = loop_->submit_command(session_, view_text("command"));
      EXPECT_EQ(result.reason, result.is_accepted() ? Reason::kNone : Reason::kQueueFull);
      ++(result.is_accepted() ? accepted_count_ : refused_count);
      collect_completions(kMillisecond);
    }
    return refused_count;
  }

  // The leader states an interval of 20 ms, and then answers only every 20 ms.
  std::size_t count_refusals_in_overload() {
    get_replica(1).set_request_interval(20 * kMillisecond);
    std::size_t refused_count = count_refusals(1);
    for (int count = 0; count < 10; ++count) {
      get_replica(1).set_paused(true);
      refused_count += count_refusals(20);
      resume_leader();
    }
    return refused_count;
  }

  void resume_leader() {
    get_replica(1).set_paused(false);
    get_replica(1).serve_requests();
    collect_completions(kMillisecond);
  }

  std::size_t accepted_count_ = 0;
};

TEST_F(ConcurrencyLimitTest, RequestsAboveTheLimitAreRefusedWithoutASendUntilTheOverloadEnds) {
  open_ready_session();
  EXPECT_GE(count_refusals_in_overload(), 140);
  EXPECT_GE(accepted_count_, 10);
  get_replica(1).set_request_interval(0);
  EXPECT_EQ(count_refusals(100), 0);
  EXPECT_EQ(get_commands(1).size(), accepted_count_);
}

TEST_F(ConcurrencyLimitTest, LimitEndsWhileTheSessionIsIdle) {
  open_ready_session();
  ASSERT_GT(count_refusals_in_overload(), 0);
  collect_completions(300 * kMillisecond);
  for (int count = 0; count < 200; ++count) submit_command("command");
}

TEST_F(ConcurrencyLimitTest, SessionThatWaitsInAnOverloadIsNotRefused) {
  open_ready_session({.waits_in_overload = true});
  EXPECT_EQ(count_refusals_in_overload(), 0);
}

TEST_F(ConcurrencyLimitTest, RequestsAreRefusedAfterOneSecondWithoutAReply) {
  open_ready_session({.window_size = 4096});
  count_refusals(1);
  get_replica(1).set_paused(true);
  EXPECT_EQ(count_refusals(990), 0);
  count_refusals(20);
  ASSERT_NE(loop_->get_cluster_state().leader_id, 0);
  EXPECT_EQ(count_refusals(100), 100);
  resume_leader();
  collect_completions(kSecond);
  EXPECT_EQ(count_refusals(100), 0);
}

TEST_F(ConcurrencyLimitTest, WindowHoldsTheRequestsOfALongFailover) {
  create_loop({.max_requests = 4096});
  open_ready_session({.window_size = 4096});
  elect_leader(0);
  EXPECT_EQ(count_refusals(2500), 0);
}

}  // namespace
}  // namespace flatlog
