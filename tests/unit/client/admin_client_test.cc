#include "client/admin_client.h"

#include "client_fixture.h"

namespace flatlog {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

class AdminClientTest : public ClientFixture {
 protected:
  LeaderReply request_checkpoint() {
    return admin_.send_to_leader(RequestType::kCheckpoint, view_bytes(CheckpointRequest{}), kSecond);
  }
  void script_checkpoint(const ScriptedReply& reply) { get_replica(1).script_reply(RequestType::kCheckpoint, reply); }

  AdminClient admin_{config_, client_endpoint_, clock_};
};

TEST_F(AdminClientTest, StatusesTellUnreachableFromRejected) {
  kill_replica(2);
  start_replica(3, 42);
  const std::vector<NodeStatus> nodes = admin_.get_statuses(kSecond);
  ASSERT_THAT(nodes, SizeIs(3));
  EXPECT_EQ(nodes[0].reachability, Reachability::kAnswered);
  EXPECT_EQ(nodes[0].status.leader_id, 1);
  EXPECT_EQ(nodes[1].reachability, Reachability::kUnreachable);
  EXPECT_THAT(nodes[1].error, HasSubstr("refused"));
  EXPECT_EQ(nodes[2].reachability, Reachability::kRejected);
  EXPECT_THAT(nodes[2].error, HasSubstr("cluster_id"));
}

TEST_F(AdminClientTest, NodeThatRefusesDetailsKeepsItsStatus) {
  get_replica(1).script_reply(RequestType::kGetStatusDetails, {.status = Status::kInvalidRequest});
  std::vector<NodeStatus> nodes = admin_.get_statuses(kSecond);
  kill_replica(2);
  admin_.fetch_details(nodes, kSecond);
  EXPECT_EQ(nodes[0].reachability, Reachability::kAnswered);
  EXPECT_TRUE(nodes[0].is_version_0_1);
  EXPECT_FALSE(nodes[1].is_version_0_1);
  EXPECT_FALSE(nodes[0].details || nodes[1].details);
}

TEST_F(AdminClientTest, SilentNodesShareOneTimeout) {
  get_replica(1).set_paused(true);
  network_.block_link(kClientHost, 2);
  const Nanoseconds start_ns = clock_.get_monotonic_ns();
  const std::vector<NodeStatus> nodes = admin_.get_statuses(100 * kMillisecond);
  EXPECT_EQ((clock_.get_monotonic_ns() - start_ns) / kMillisecond, 100);
  EXPECT_THAT(nodes[0].error, HasSubstr("no reply"));
  EXPECT_THAT(nodes[1].error, HasSubstr("handshake"));
  EXPECT_EQ(nodes[2].reachability, Reachability::kAnswered);
}

TEST_F(AdminClientTest, SilentNodeGetsOnlyTheStragglerTimeoutOnceAnotherHasAnswered) {
  const auto measure_duration_ms = [this] {
    const Nanoseconds start_ns = clock_.get_monotonic_ns();
    admin_.get_statuses(500 * kMillisecond, 50 * kMillisecond);
    return (clock_.get_monotonic_ns() - start_ns) / kMillisecond;
  };
  get_replica(1).set_paused(true);
  EXPECT_EQ(measure_duration_ms(), 50);
  get_replica(2).set_paused(true);
  get_replica(3).set_paused(true);
  EXPECT_EQ(measure_duration_ms(), 500);
}

TEST_F(AdminClientTest, WaitHearsANodeThatIsSlowerThanTheFirstRounds) {
  network_.get_conditions().handshake_timeout_ns = 10 * kSecond;
  const auto has_answer_of_3 = [](const std::vector<NodeStatus>& nodes) {
    return nodes.at(2).reachability == Reachability::kAnswered;
  };
  for (const Nanoseconds delay_ns : {100 * kMillisecond, 1200 * kMillisecond}) {
    network_.set_host_delay(3, delay_ns);
    EXPECT_TRUE(has_answer_of_3(admin_.wait_for_statuses(20 * kSecond, 50 * kMillisecond, has_answer_of_3)))
        << "delay_ns=" << delay_ns;
  }
}

TEST_F(AdminClientTest, WaitForASilentNodeEndsAtItsTimeout) {
  get_replica(1).set_paused(true);
  const Nanoseconds start_ns = clock_.get_monotonic_ns();
  admin_.wait_for_statuses(10 * kSecond, 50 * kMillisecond, [](const std::vector<NodeStatus>&) { return false; });
  EXPECT_EQ((clock_.get_monotonic_ns() - start_ns) / (100 * kMillisecond), 100);
}

TEST_F(AdminClientTest, StatusesIncludeMembersOutsideTheConfiguration) {
  log_.membership.add_member({4, 0, get_address(4)});
  start_replica(4);
  get_replica(1).set_paused(true);
  EXPECT_EQ(admin_.get_statuses(kSecond).back().status.id, 4);
}

TEST_F(AdminClientTest, RequestGoesToTheNamedNodeOnly) {
  const FaultSettings faults{.is_partitioned = 1};
  EXPECT_TRUE(admin_.send_to_node(2, RequestType::kSetFaults, view_bytes(faults), kSecond).is_ok());
  EXPECT_EQ(get_replica(2).get_requests(RequestType::kSetFaults).at(0).payload, copy_text(view_bytes(faults)));
  EXPECT_EQ(get_replica(1).get_accepted_count(), 0);
  EXPECT_THROW(admin_.get_status(9, kSecond), Error);
}

TEST_F(AdminClientTest, LeaderRequestIsRetriedAfterRefusals) {
  script_checkpoint({Status::kNotLeader});
  script_checkpoint({Status::kBusy, Reason::kChangeInProgress});
  script_checkpoint({.status = Status::kOk, .index = 7});
  const LeaderReply reply = request_checkpoint();
  EXPECT_EQ(reply.status, Status::kOk);
  EXPECT_EQ(reply.index, 7);
}

TEST_F(AdminClientTest, LeaderRequestLeavesASilentLeader) {
  script_checkpoint({});
  scheduler_.schedule_after(100 * kMillisecond, [this] { elect_leader(2, 1); });
  const LeaderReply reply = request_checkpoint();
  EXPECT_EQ(reply.status, Status::kOk);
  EXPECT_EQ(reply.leader_id, 2);
}

TEST_F(AdminClientTest, RefusalIsReportedOnlyIfEveryAttemptWasRefused) {
  script_checkpoint({Status::kInvalidRequest, Reason::kReplicaIdUsed});
  EXPECT_EQ(request_checkpoint().reason, Reason::kReplicaIdUsed);
  script_checkpoint({Status::kOutcomeUnknown});
  script_checkpoint({Status::kInvalidRequest, Reason::kReplicaIdUsed});
  EXPECT_EQ(request_checkpoint().status, Status::kOutcomeUnknown);
  elect_leader(0);
  EXPECT_EQ(request_checkpoint().status, Status::kNotLeader);
}

}  // namespace
}  // namespace flatlog
