// The limits on connections and sessions.
#include <list>

#include "simulation/raw_client.h"
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

class CapacityScenario : public Scenario {
 protected:
  static constexpr std::size_t kMaxSessions = 4;

  void SetUp() override {
    options_.config.max_sessions = kMaxSessions;
    options_.config.session_timeout_ns = 60 * kSecond;
    options_.node.client_agent_count = 3;
    start_cluster(options_);
  }

  // Adds clients of `leader_id` until a registration is refused, and returns their sessions.
  std::vector<SessionId> fill_session_table(ReplicaId leader_id) {
    std::vector<SessionId> ids;
    while (const SessionId id = clients_.emplace_back(get_cluster(), leader_id).register_session()) ids.push_back(id);
    return ids;
  }

  void wait_for_reconnect_timeout() { advance_time(3 * options_.config.election_timeout_ns); }

  ClusterOptions options_{.replica_count = 3};
  std::list<RawClient> clients_;
};

TEST_F(CapacityScenario, RestartedClientsReplaceTheirSessions) {
  const std::size_t session_count = fill_session_table(1).size();
  ASSERT_GT(session_count, 1);
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    clients_.clear();
    wait_for_reconnect_timeout();
    EXPECT_EQ(fill_session_table(1).size(), session_count);
  }
  commit_commands(1);
}

TEST_F(CapacityScenario, RestartedClientsReplaceTheirSessionsAtANewLeader) {
  const std::size_t session_count = fill_session_table(1).size();
  clients_.clear();
  crash_nodes({1});
  const ReplicaId leader_id = wait_for_leader(1);
  wait_for_reconnect_timeout();
  EXPECT_EQ(fill_session_table(leader_id).size(), session_count);
  commit_commands(1);  // The library's idle session has announced itself.
}

TEST_F(CapacityScenario, ConnectedIdleSessionsAreKept) {
  const std::vector<SessionId> ids = fill_session_table(1);
  wait_for_reconnect_timeout();
  EXPECT_EQ(clients_.back().register_session(), 0);
  EXPECT_EQ(clients_.front().execute_command(ids.front(), 1, get_history().create_command(64)).status, Status::kOk);
}

TEST_F(CapacityScenario, ConnectionsAboveTheLimitGetBusyAndStatus) {
  const auto execute_request = [](RawClient& client, RequestType type) {
    client.send_request(type, {}, view_bytes(std::uint64_t{0}).first(type == RequestType::kQuery ? 8 : 0));
    return client.receive_reply().header;
  };
  std::size_t served_count = 0;
  for (std::size_t count = 0; count < 10 * options_.config.max_connections; ++count) {
    RawClient& client = clients_.emplace_back(get_cluster(), 1);
    const ReplyHeader reply = execute_request(client, RequestType::kQuery);
    served_count += reply.status == Status::kOk ? 1 : 0;
    EXPECT_EQ(reply.reason, reply.status == Status::kOk ? Reason::kNone : Reason::kSessionsFull);
    EXPECT_EQ(execute_request(client, RequestType::kGetStatus).status, Status::kOk);
  }
  // The scenario's own client has a watch and a session.
  EXPECT_EQ(served_count, options_.config.max_connections - 2);
  clients_.pop_front();
  advance_time(kMillisecond);
  EXPECT_EQ(execute_request(clients_.back(), RequestType::kQuery).status, Status::kOk);
}

}  // namespace
}  // namespace flatlog
