// Which sessions a full table gives up.
#include <list>

#include "simulation/raw_datagram_client.h"
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

// The table has room for two sessions beside that of the scenario's own client.
class SessionEvictionScenario : public Scenario {
 protected:
  void SetUp() override {
    options_.config.max_sessions = 3;
    options_.config.session_timeout_ns = 60 * kSecond;
    options_.node.client_agent_count = 3;
    start_cluster(options_);
  }

  RawClient& add_client() { return clients_.emplace_back(get_cluster(), 1); }
  void fill_last_slot() { ASSERT_NE(add_client().register_session(), 0); }
  void wait_for_reconnect_timeout() { advance_time(3 * options_.config.election_timeout_ns); }

  static void send_registration(RawClient& client) {
    client.send_request(RequestType::kRegisterSession, {}, view_bytes(RegisterRequest{64}));
  }

  static Status send_keep_alive(RawClient& client, SessionId session_id) {
    client.send_request(RequestType::kKeepAlive, {.session_id = session_id});
    return client.receive_reply().header.status;
  }

  ClusterOptions options_{.replica_count = 3};
  std::list<RawClient> clients_;
};

TEST_F(SessionEvictionScenario, SessionsWhoseRegistrationWasNotAnsweredAreEvicted) {
  stall_disks({1, 2, 3}, 50 * kMillisecond);
  for (int count = 0; count < 2; ++count) send_registration(add_client());
  advance_time(kMillisecond);
  clients_.clear();
  wait_for_reconnect_timeout();
  ASSERT_EQ(get_status(1).session_count, 3);
  for (int count = 0; count < 2; ++count) EXPECT_NE(add_client().register_session(), 0);
}

TEST_F(SessionEvictionScenario, EverySessionOfAClosedConnectionIsEvicted) {
  RawClient& client = add_client();
  for (int count = 0; count < 2; ++count) ASSERT_NE(client.register_session(), 0);
  clients_.clear();
  wait_for_reconnect_timeout();
  for (int count = 0; count < 2; ++count) EXPECT_NE(add_client().register_session(), 0);
}

TEST_F(SessionEvictionScenario, IdleSessionHasTimeToReconnect) {
  const SessionId session_id = add_client().register_session();
  fill_last_slot();
  wait_for_reconnect_timeout();
  clients_.pop_front();
  advance_time(options_.config.election_timeout_ns * 19 / 10);
  EXPECT_EQ(add_client().register_session(), 0);
  EXPECT_EQ(send_keep_alive(add_client(), session_id), Status::kOk);
}

TEST_F(SessionEvictionScenario, SessionIsKeptWhenItsOldConnectionCloses) {
  const SessionId session_id = add_client().register_session();
  fill_last_slot();
  RawClient& new_client = add_client();
  ASSERT_EQ(send_keep_alive(new_client, session_id), Status::kOk);
  ASSERT_EQ(send_keep_alive(clients_.front(), session_id), Status::kOk);  // As a delayed request would arrive.
  clients_.pop_front();
  wait_for_reconnect_timeout();
  EXPECT_EQ(add_client().register_session(), 0);
  EXPECT_EQ(send_keep_alive(new_client, session_id), Status::kOk);
}

TEST_F(SessionEvictionScenario, SessionIsConnectedWhileTheConnectionOfItsDatagramsIsOpen) {
  std::optional<RawDatagramClient> client(std::in_place, get_cluster(), 1);
  fill_last_slot();
  client->send_request({.payload = get_history().get_payload(get_history().create_command(64))});
  ASSERT_EQ(client->collect_replies(50 * kMillisecond).size(), 1);
  wait_for_reconnect_timeout();
  EXPECT_EQ(add_client().register_session(), 0);

  // The leader finds the datagram and the close together.
  get_node(1).pause_process(5 * kMillisecond);
  client->send_request(
      {.number = 2, .sequence = 2, .payload = get_history().get_payload(get_history().create_command(64))});
  client.reset();
  wait_for_reconnect_timeout();
  EXPECT_NE(add_client().register_session(), 0);
}

TEST_F(SessionEvictionScenario, CloseFreesItsSlotWhileARegistrationIsInFlight) {
  RawClient& client = add_client();
  const SessionId session_id = client.register_session();
  stall_disks({1, 2, 3}, 50 * kMillisecond);
  send_registration(client);
  client.send_request(RequestType::kCloseSession, {.session_id = session_id});
  send_registration(client);
  send_registration(client);
  EXPECT_EQ(client.receive_reply().header.reason, Reason::kSessionsFull);
  for (int count = 0; count < 3; ++count) EXPECT_EQ(client.receive_reply().header.status, Status::kOk);
}

// More sessions than one cycle of the sequencer visits.
class LargeSessionTableScenario : public Scenario {
 protected:
  static constexpr std::size_t kSessionCount = 1000;

  void start_with_timeout(Nanoseconds session_timeout_ns) {
    options_.config.max_sessions = kSessionCount;
    options_.config.max_window_slots = 128 * kSessionCount;
    options_.config.session_timeout_ns = session_timeout_ns;
    options_.config.segment_size_bytes = options_.config.ring_size_bytes = kMebibyte;
    start_cluster(options_);
  }

  static void register_sessions(RawClient& client, std::size_t count) {
    for (std::size_t number = 0; number < count; ++number) ASSERT_NE(client.register_session(), 0);
  }

  ClusterOptions options_{.replica_count = 1};
};

TEST_F(LargeSessionTableScenario, RegistrationEvictsTheOnlyAbandonedSession) {
  start_with_timeout(600 * kSecond);
  RawClient client(get_cluster(), 1);
  register_sessions(client, kSessionCount - 2);
  ASSERT_NE(RawClient(get_cluster(), 1).register_session(), 0);
  advance_time(3 * options_.config.election_timeout_ns);
  EXPECT_NE(client.register_session(), 0);
  EXPECT_EQ(client.register_session(), 0);
}

TEST_F(LargeSessionTableScenario, EachConcurrentRegistrationGetsASessionOrARefusal) {
  constexpr std::size_t kAbandonedCount = 40;
  constexpr std::size_t kRequestCount = 100;
  start_with_timeout(600 * kSecond);
  RawClient client(get_cluster(), 1);
  register_sessions(client, kSessionCount - 1 - kAbandonedCount);
  {
    RawClient crashed_client(get_cluster(), 1);
    register_sessions(crashed_client, kAbandonedCount);
  }
  advance_time(3 * options_.config.election_timeout_ns);
  for (std::size_t count = 0; count < kRequestCount; ++count) {
    client.send_request(RequestType::kRegisterSession, {}, view_bytes(RegisterRequest{.window_size = 64}));
  }
  std::size_t refusal_count = 0;
  for (std::size_t count = 0; count < kRequestCount; ++count) {
    const ReplyHeader header = client.receive_reply().header;
    if (header.status == Status::kOk) continue;
    EXPECT_EQ(header.reason, Reason::kSessionsFull);
    ++refusal_count;
  }
  EXPECT_EQ(refusal_count, kRequestCount - kAbandonedCount);
}

TEST_F(LargeSessionTableScenario, ExpiryKeepsPaceWithAShortTimeout) {
  constexpr Nanoseconds kTimeoutNs = 2 * kSecond;
  options_.config.heartbeat_interval_ns = kTimeoutNs / 8;  // The whole table is due at each timer.
  options_.config.election_timeout_ns = options_.config.recovery_timeout_ns = kTimeoutNs / 2;
  start_with_timeout(kTimeoutNs);
  RawClient client(get_cluster(), 1);
  register_sessions(client, kSessionCount - 1);
  advance_time(kTimeoutNs + 2 * options_.config.heartbeat_interval_ns + 50 * kMillisecond);
  EXPECT_LE(get_status(1).session_count, 1);
}

}  // namespace
}  // namespace flatlog
