// Two client agents. The test is their sequencer.
#include "node/frontend/client_agent.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "node/sequencer/overload_controller.h"
#include "support/known_issue.h"
#include "support/simulated_clock.h"
#include "support/simulated_network.h"
#include "support/storage_harness.h"

namespace flatlog {
namespace {

using testing::ElementsAre;

class EmptyStatusSource final : public StatusSource {
  [[nodiscard]] ReplicaStatus get_status() const override { return {}; }
  [[nodiscard]] StatusDetails get_details() const override { return {}; }
};

class ClientAgentTest : public testing::Test {
 protected:
  static constexpr std::size_t kMaxConnections = 8;
  static constexpr ClientAgent::Limits kLimits{.admitted_count = 2000, .excess_count = 32};

  // The first connection belongs to agent 0.
  explicit ClientAgentTest(const ClientAgent::Limits& limits = kLimits) {
    config_.queue_size_bytes = 256 * kKibibyte;
    harness_.start_verified();
    published_.leader_notice.store({.term = 1, .leader_id = 1, .is_serving = 1});
    const ReplicaView view{config_, 1, published_, tasks_, *harness_.ring, *harness_.storage, server_, clock_};
    for (std::uint32_t index = 0; index < 2; ++index) {
      agents_.emplace_back(
          view, ClientAgent::SharedParts{status_, connections_, admitted_count_, active_count_, request_interval_},
          limits, index, arena_);
    }
    server_.start_listening();
    connection_ = dial_connection();
    poll_agents({0, 1});
  }

  ConnectionPointer dial_connection(Channel channel = Channel::kClient) {
    const auto dialer = client_.create_dialer();
    dialer->start_dial(address_, channel, 1);
    scheduler_.sleep_for(kMillisecond);
    return dialer->poll_dial().connection;
  }

  // Returns `count` connections of agent 1, which has accepted them.
  std::vector<ConnectionPointer> connect_to_second_agent(std::size_t count) {
    std::vector<ConnectionPointer> connections;
    while (connections.size() < count) {
      connections.push_back(dial_connection());
      const ConnectionPointer connection_of_agent_0 = dial_connection();
      agents_[1].poll(clock_.get_monotonic_ns());
    }
    return connections;
  }

  static void send_request(Connection& connection, RequestType type) {
    connection.write_bytes(view_bytes(RequestHeader{.frame = make_frame_header(type, sizeof(RequestHeader))}));
  }

  TransferResult read_input(Connection& connection) { return connection.read_bytes(input_); }

  // Polls agent 1 once per millisecond, and answers its requests. Each connection sends a query every 4 ms.
  // Returns the wait that the agent reported for its last request.
  Nanoseconds run_query_load(std::span<const ConnectionPointer> connections, int duration_ms) {
    for (int time_ms = 0; time_ms < duration_ms; ++time_ms) {
      for (const ConnectionPointer& connection : connections) {
        if (time_ms % 4 == 0) send_request(*connection, RequestType::kQuery);
        read_input(*connection);
      }
      scheduler_.sleep_for(kMillisecond);
      agents_[1].poll(clock_.get_monotonic_ns());
      take_requests(1);
      agents_[1].get_channel().requests.release_records();
      while (!unanswered_.empty()) queue_oldest_reply(Reason::kNone);
    }
    return last_wait_ns_;
  }

  // Polls for 20 ms.
  void poll_agents(std::initializer_list<std::size_t> indexes) {
    for (int count = 0; count < 20; ++count) {
      scheduler_.sleep_for(kMillisecond);
      for (const std::size_t index : indexes) agents_[index].poll(clock_.get_monotonic_ns());
    }
  }

  static RequestHeader make_request(Sequence sequence) {
    return {.frame = make_frame_header(RequestType::kCommand, sizeof(RequestHeader)), .sequence = sequence};
  }

  // Returns the sequence numbers of the requests that the agent has forwarded since the last call.
  std::vector<Sequence> take_requests(std::size_t agent_index) {
    std::vector<Sequence> sequences;
    RecordQueue& queue = agents_[agent_index].get_channel().requests;
    for (; !queue.peek_record().empty(); queue.pop_record()) {
      const auto record = load_struct<RequestRecord>(queue.peek_record());
      Requester requester = record.requester;
      for (std::size_t count = std::exchange(requester.request_count, 1); count > 0; --count, ++requester.sequence) {
        sequences.push_back(unanswered_.emplace_back(requester).sequence);
      }
      last_wait_ns_ = clock_.get_monotonic_ns() - record.wait_start_ns;
      max_wait_ns_ = std::max(max_wait_ns_, last_wait_ns_);
      if (observe_request_) observe_request_(record);
    }
    return sequences;
  }

  // Returns the sequence number of the request.
  Sequence queue_oldest_reply(Reason reason) {
    const Requester requester = unanswered_.at(0);
    unanswered_.pop_front();
    const ReplyHeader header{.frame = make_frame_header(requester.type, sizeof(ReplyHeader)),
                             .sequence = requester.sequence,
                             .reason = reason};
    RecordQueue& queue = agents_[requester.channel_index].get_channel().replies;
    EXPECT_TRUE(queue.push_record(ReplyRecord{requester.connection_token, header}));
    queue.publish_records();
    return requester.sequence;
  }

  std::function<void(const RequestRecord&)> observe_request_;
  Scheduler scheduler_;
  SimulatedClock clock_{scheduler_};
  SimulatedNetwork network_{scheduler_};
  Address address_ = make_address("node-1", 7000);
  SimulatedEndpoint server_{network_, {.host_id = 1, .replica_id = 1, .address = address_}};
  SimulatedEndpoint client_{network_, {.host_id = 100}};
  PublishedState published_;
  TaskState tasks_;
  EmptyStatusSource status_;
  std::atomic<std::size_t> admitted_count_ = 0;
  std::atomic<std::size_t> active_count_ = 0;
  SharedRequestInterval request_interval_;
  StorageHarness harness_;
  Config config_;
  Arena arena_{kGibibyte};
  ConnectionTable connections_{arena_, 2 * kLimits.get_slot_count()};
  std::deque<ClientAgent> agents_;
  ConnectionPointer connection_;
  std::deque<Requester> unanswered_;
  Nanoseconds last_wait_ns_ = 0;
  Nanoseconds max_wait_ns_ = 0;
  std::vector<std::byte> input_{kMebibyte};
};

// Each agent admits kMaxConnections.
class SmallClientAgentTest : public ClientAgentTest {
 protected:
  SmallClientAgentTest() : ClientAgentTest({.admitted_count = kMaxConnections, .excess_count = kLimits.excess_count}) {}
};

TEST_F(SmallClientAgentTest, HasWorkOnlyWithInputOrRepliesOrAfterAnInterval) {
  ClientAgent& agent = agents_[0];
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  EXPECT_FALSE(agent.has_work(now_ns));
  EXPECT_TRUE(agent.has_work(now_ns + kMillisecond));
  connection_->write_bytes(view_bytes(make_request(1)));
  scheduler_.sleep_for(kMillisecond);
  EXPECT_TRUE(agent.has_work(now_ns));
  poll_agents({0});
  EXPECT_THAT(take_requests(0), ElementsAre(1));
  EXPECT_FALSE(agent.has_work(now_ns));
  queue_oldest_reply(Reason::kNone);
  EXPECT_TRUE(agent.has_work(now_ns));
}

TEST_F(SmallClientAgentTest, RepliesCarryTheRequestInterval) {
  request_interval_.code = 1234;
  connection_->write_bytes(view_bytes(make_request(1)));
  poll_agents({0});
  take_requests(0);
  queue_oldest_reply(Reason::kNone);
  poll_agents({0});
  ASSERT_EQ(read_input(*connection_).size_bytes, sizeof(ReplyHeader));
  EXPECT_EQ(load_struct<ReplyHeader>(input_).request_interval, 1234);
}

TEST_F(ClientAgentTest, PartialWriteIsContinuedWhileOtherConnectionsSaturateTheAgent) {
  constexpr std::size_t kRequestCount = 20;
  network_.get_conditions().buffer_size_bytes = 4 * kKibibyte;
  const std::vector<ConnectionPointer> connections = connect_to_second_agent(33);
  for (std::size_t count = 0; count < kRequestCount; ++count) send_request(*connections[0], RequestType::kWatchLeader);
  std::size_t received_bytes = 0;
  for (int poll_count = 0; poll_count < 200; ++poll_count) {
    for (const ConnectionPointer& other : std::span(connections).subspan(1)) {
      send_request(*other, RequestType::kCheckpoint);  // The agent refuses it.
      read_input(*other);
    }
    scheduler_.sleep_for(kMillisecond);
    agents_[1].poll(clock_.get_monotonic_ns());
    received_bytes += read_input(*connections[0]).size_bytes;
  }
  EXPECT_EQ(received_bytes, kRequestCount * (sizeof(ReplyHeader) + sizeof(LeaderNotice)));
}

TEST_F(ClientAgentTest, EveryWatcherGetsTheLastOfManyNotices) {
  constexpr Term kLastTerm = 10;
  const std::vector<ConnectionPointer> connections = connect_to_second_agent(1000);
  for (const ConnectionPointer& connection : connections) send_request(*connection, RequestType::kWatchLeader);
  for (int count = 0; count < 10; ++count) poll_agents({1});
  for (Term term = 2; term <= kLastTerm; ++term) {
    published_.leader_notice.store({.term = term});
    agents_[1].poll(clock_.get_monotonic_ns());
  }
  for (int count = 0; count < 10; ++count) poll_agents({1});
  ASSERT_EQ(agents_[1].get_connection_count(), connections.size());
  for (const ConnectionPointer& connection : connections) {
    const Bytes input = Bytes(input_).first(read_input(*connection).size_bytes);
    ASSERT_EQ(load_struct<LeaderNotice>(input.last(sizeof(LeaderNotice))).term, kLastTerm);
  }
}

TEST_F(ClientAgentTest, ExcessConnectionsAreRefusedAtOnceAndDelayNoAdminConnection) {
  config_.max_connections = 1;
  std::vector<ConnectionPointer> connections;
  while (connections.size() < 400) send_request(*connections.emplace_back(dial_connection()), RequestType::kQuery);
  const ConnectionPointer admin = dial_connection(Channel::kAdmin);
  send_request(*admin, RequestType::kGetStatus);
  scheduler_.sleep_for(kMillisecond);
  for (ClientAgent& agent : agents_) {
    while (agent.poll(clock_.get_monotonic_ns()) > 0) EXPECT_LE(agent.get_connection_count(), kLimits.excess_count + 2);
  }
  scheduler_.sleep_for(kMillisecond);
  EXPECT_EQ(read_input(*admin).size_bytes, sizeof(ReplyHeader) + sizeof(ReplicaStatus));
  for (const ConnectionPointer& connection : connections) {
    ASSERT_EQ(read_input(*connection).size_bytes, sizeof(ReplyHeader));
    ASSERT_EQ(load_struct<ReplyHeader>(input_).reason, Reason::kSessionsFull);
  }
}

TEST_F(ClientAgentTest, WatchAboveTheLimitOutlivesOtherExcessConnections) {
  config_.max_connections = 1;
  const ConnectionPointer watch = std::move(connect_to_second_agent(1).front());
  send_request(*watch, RequestType::kWatchLeader);
  const std::vector<ConnectionPointer> connections = connect_to_second_agent(4 * kLimits.excess_count);
  EXPECT_GT(read_input(*watch).size_bytes, 0);
  EXPECT_FALSE(read_input(*watch).is_closed);
  EXPECT_TRUE(read_input(*connections.front()).is_closed);
}

TEST_F(ClientAgentTest, FloodIsLimitedBesideTheClientsOfAnotherAgent) {
  const std::vector<ConnectionPointer> others = connect_to_second_agent(12);
  std::vector<std::byte> frame(kMaxRequestBytes);
  store_struct(frame, RequestHeader{.frame = make_frame_header(RequestType::kQuery, frame.size())});
  std::size_t written_bytes = 0;
  const auto run_flood_for_30_ms = [&] {
    const std::size_t initial_bytes = written_bytes;
    for (int step = 0; step < 300; ++step) {
      send_request(*others[step % others.size()], RequestType::kQuery);
      for (int count = 0; count < 8; ++count) {
        written_bytes += connection_->write_bytes(Bytes(frame).subspan(written_bytes % frame.size())).size_bytes;
      }
      scheduler_.sleep_for(100 * kMicrosecond);
      for (const std::size_t index : {0, 1}) {
        agents_[index].poll(clock_.get_monotonic_ns());
        take_requests(index);
        agents_[index].get_channel().requests.release_records();
      }
      while (!unanswered_.empty()) queue_oldest_reply(Reason::kNone);
      read_input(*connection_);
    }
    return static_cast<double>(written_bytes - initial_bytes) / 0.03;
  };
  run_flood_for_30_ms();
  EXPECT_NEAR(run_flood_for_30_ms(), 82e6, 3e6);
}

// The agent reads 8 connections per millisecond, so a round takes 50 ms.
TEST_F(ClientAgentTest, BacklogInTheSocketsIsReportedAsItBuildsUp) {
  const std::vector<ConnectionPointer> connections = connect_to_second_agent(400);
  EXPECT_NEAR(run_query_load(connections, 12), 10 * kMillisecond, kMillisecond);
  EXPECT_NEAR(run_query_load(connections, 100), 50 * kMillisecond, kMillisecond);
}

TEST_F(ClientAgentTest, KnownIssueLastingBacklogInTheSocketsIsRefusedLate) {
  const std::vector<ConnectionPointer> connections = connect_to_second_agent(400);
  OverloadController controller(arena_, 2 * kLimits.get_slot_count());
  controller.restart(clock_.get_monotonic_ns(), 0, 0);
  std::size_t refusal_count = 0;
  observe_request_ = [&](const RequestRecord& record) {
    const Nanoseconds now_ns = clock_.get_monotonic_ns();
    const OverloadController::Request request{ConnectionTable::get_slot_index(record.connection_token),
                                              now_ns - record.wait_start_ns, true};
    controller.record_cycle(now_ns, 0, 0);
    controller.record_request(request, now_ns);
    refusal_count += controller.try_admit_request(request, 0, now_ns) ? 0 : 1;
  };
  run_query_load(std::span(connections).first(16), 1000);
  EXPECT_EQ(refusal_count, 0);
  run_query_load(connections, 120);
  EXPECT_GT(controller.get_request_interval_ns(), 0);  // The library refuses from now on.
  const bool has_refused = refusal_count > 0;
  run_query_load(connections, 280);
  EXPECT_GT(refusal_count, 0);
  check_known_issue(has_refused, "clients without the library are not refused within 120 ms");
}

TEST_F(ClientAgentTest, ShortRoundOverAllConnectionsIsNoWaitInAnOverload) {
  const std::vector<ConnectionPointer> connections = connect_to_second_agent(20);
  request_interval_.code = 1234;
  const auto run_rounds = [&](Nanoseconds round_ns) {
    for (int count = 0; count < 10; ++count) {
      for (const ConnectionPointer& connection : connections) send_request(*connection, RequestType::kQuery);
      scheduler_.sleep_for(round_ns);
      agents_[1].poll(clock_.get_monotonic_ns());
      take_requests(1);
    }
    return last_wait_ns_;
  };
  EXPECT_EQ(run_rounds(kMillisecond), 0);
  EXPECT_GE(run_rounds(4 * kMillisecond), 2 * kMillisecond);
}

TEST_F(ClientAgentTest, BurstOfAnIdleConnectionHasTheWaitOfTheBusyOnes) {
  const std::vector<ConnectionPointer> connections = connect_to_second_agent(65);
  run_query_load(std::span(connections).subspan(1), 300);
  for (int count = 0; count < 20; ++count) send_request(*connections[0], RequestType::kQuery);
  run_query_load(std::span(connections).subspan(1), 30);
  EXPECT_LE(max_wait_ns_, 9 * kMillisecond);
}

}  // namespace
}  // namespace flatlog
