// Requests that reach a new leader before its first entry is committed.
#include "simulation/raw_client.h"
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

class NewLeaderScenario : public Scenario {
 protected:
  void SetUp() override {
    start_cluster({.replica_count = 3});
    raw_client_.emplace(get_cluster(), 2);
    session_id_ = RawClient(get_cluster(), 1).register_session();
  }

  void transfer_to_second_replica() {
    require_property(send_member_request(1, RequestType::kTransferLeadership, 2).is_ok(), "the transfer was refused");
    require_property(get_cluster().get_scheduler().wait_until([&] { return get_node(2).is_leader(); }, kSecond),
                     "replica 2 was not elected");
  }

  // Returns while replica 2 leads, and cannot commit for `stall_ns`.
  void elect_with_stalled_followers(Nanoseconds stall_ns) {
    set_drop_rule(
        [](const PeerFrame& frame) { return frame.source == 2 && frame.type == PeerMessageType::kAppendRequest; });
    transfer_to_second_replica();
    advance_time(5 * kMillisecond);
    stall_disks({1, 3}, stall_ns);
    heal_network();
  }

  std::optional<RawClient> raw_client_;
  SessionId session_id_ = 0;
};

TEST_F(NewLeaderScenario, ClientIsServedWithoutDelayAfterTheFirstCommit) {
  constexpr Nanoseconds kDelayNs = 10 * kMillisecond;
  get_network().get_conditions().min_delay_ns = kDelayNs;
  get_network().get_conditions().max_delay_ns = kDelayNs;
  transfer_to_second_replica();
  const Nanoseconds election_ns = get_now_ns();
  commit_commands(1);
  // Seven messages are serial: the first entry and its acknowledgement, the notice, the request, the append, its
  // acknowledgement and the reply.
  EXPECT_LT(get_now_ns() - election_ns, 8 * kDelayNs);
}

TEST_F(NewLeaderScenario, RetriedCommandIsRefusedUntilTheFirstCommitAndIsAppliedOnce) {
  const CommandId id = get_history().create_command(64);
  const ReplyHeader first_reply = RawClient(get_cluster(), 1).execute_command(session_id_, 1, id);
  elect_with_stalled_followers(40 * kMillisecond);
  raw_client_->send_command(session_id_, 1, id);
  EXPECT_EQ(raw_client_->try_receive_reply(5 * kMillisecond).value_or(RawClient::Reply{}).header.status,
            Status::kNotLeader);
  EXPECT_EQ(get_status(2).is_serving, 0);
  ASSERT_EQ(wait_for_leader(1), 2);
  const ReplyHeader reply = raw_client_->execute_command(session_id_, 1, id);
  EXPECT_EQ(reply.status, Status::kOk);
  EXPECT_EQ(reply.index, first_reply.index);
}

TEST_F(NewLeaderScenario, RequestIsRefusedWithoutACommit) {
  elect_with_stalled_followers(180 * kMillisecond);
  EXPECT_EQ(raw_client_->execute_command(session_id_, 1, get_history().create_command(64)).status, Status::kNotLeader);
  EXPECT_TRUE(get_node(2).is_leader());
}

TEST_F(NewLeaderScenario, RequestsThatWouldFillTheQueueAreNotRefusedAsBusy) {
  constexpr Sequence kCommandCount = 48;
  elect_with_stalled_followers(80 * kMillisecond);
  for (Sequence sequence = 1; sequence <= kCommandCount; ++sequence) {
    raw_client_->send_command(session_id_, sequence, get_history().create_command(kKibibyte));
  }
  for (Sequence count = 0; count < kCommandCount; ++count) {
    EXPECT_EQ(raw_client_->receive_reply().header.status, Status::kNotLeader);
  }
}

}  // namespace
}  // namespace flatlog
