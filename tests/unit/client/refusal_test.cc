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
TEST_F(RefusalTest, FullPoolBesideASilentWatchConnectionIsBusy) {
  create_loop({.max_requests = 1, .payload_pool_bytes = kMaxCommandBytes});
  open_ready_session();
  for (int count = 0; count < 3; ++count) get_replica(1).script_reply(RequestType::kWatchLeader, {});
  for (int count = 0; count < 300; ++count) {
    submit_command("a");
    ASSERT_EQ(loop_->submit_command(session_, {}).status, Status::kBusy) << "count=" << count;
    ASSERT_THAT(get_statuses(collect_completions(10 * kMillisecond)), testing::ElementsAre(Status::kOk));
  }
}

TEST_F(RefusalTest, SilentWatchConnectionIsReplacedOnceTheRepliesEnd) {
  open_ready_session();
  get_replica(1).script_reply(RequestType::kWatchLeader, {});
  const std::uint64_t accepted_count = get_replica(1).get_accepted_count();
  for (int count = 0; count < 30; ++count) {
    submit_command("a");
    collect_completions(100 * kMillisecond);
  }
  EXPECT_EQ(get_replica(1).get_accepted_count(), accepted_count);
  collect_completions(kSecond + 100 * kMillisecond);
  EXPECT_EQ(get_replica(1).get_accepted_count(), accepted_count + 1);
  EXPECT_EQ(loop_->get_cluster_state().leader_id, 1);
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

class OverdueNoticeTest : public ClientFixture {
 protected:
  // Returns when only the leader's replies keep its silent watch connection open.
  void SetUp() override {
    open_ready_session();
    get_replica(1).silence_watches();
    const std::uint64_t accepted_count = get_replica(1).get_accepted_count();
    for (int count = 0; count < 30; ++count) {
      submit_command("a");
      ASSERT_THAT(get_statuses(collect_completions(100 * kMillisecond)), testing::ElementsAre(Status::kOk));
    }
    ASSERT_EQ(get_replica(1).get_accepted_count(), accepted_count);
  }
};

TEST_F(OverdueNoticeTest, NewTermReplacesTheWatchConnection) {
  elect_leader(1);
  collect_completions(10 * kMillisecond);
  EXPECT_EQ(loop_->get_cluster_state().leader_id, 1);
  EXPECT_EQ(loop_->get_cluster_state().term, term_);
}

TEST_F(OverdueNoticeTest, RefusalAsANonLeaderReplacesTheWatchConnection) {
  script_command(1, {Status::kNotLeader});
  submit_command("b");
  EXPECT_THAT(get_statuses(collect_completions(10 * kMillisecond)), testing::ElementsAre(Status::kOk));
}

class QueryBacklogTest : public ClientFixture {
 protected:
  // The leader answers each attempt after `delay_ns`, unless the library has replaced its connection by then.
  Status run_query_behind_backlog(Nanoseconds delay_ns) {
    ScriptedReplica& leader = get_replica(1);
    for (int count = 0; count < 10; ++count) leader.script_reply(RequestType::kQuery, {});
    EXPECT_TRUE(loop_->submit_query(session_, {}).is_accepted());
    std::vector<Completion> completions = collect_completions(kMillisecond);
    while (completions.empty()) {
      const ReceivedRequest attempt = leader.get_requests(RequestType::kQuery).back();
      const std::uint64_t accepted_count = leader.get_accepted_count();
      completions = collect_completions(delay_ns);
      if (!completions.empty() || leader.get_accepted_count() != accepted_count) continue;
      ReplyHeader reply{.frame = make_frame_header(RequestType::kQuery, sizeof(ReplyHeader))};
      reply.sequence = attempt.header.sequence;
      leader.inject_bytes(view_bytes(reply));
      return wait_for_completion().status;
    }
    return completions.front().status;
  }
};

TEST_F(QueryBacklogTest, KnownIssueQueryBehindABacklogOfOverOneSecondTimesOut) {
  open_ready_session();
  ASSERT_EQ(run_query_behind_backlog(800 * kMillisecond), Status::kOk);
  check_known_issue(run_query_behind_backlog(1200 * kMillisecond) == Status::kOk,
                    "the library replaces its connection before each reply");
}

}  // namespace
}  // namespace flatlog
