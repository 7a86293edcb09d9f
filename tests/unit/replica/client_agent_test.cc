// Two client agents. The test is their sequencer.
#include "replica/client_agent.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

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

  // The first connection belongs to agent 0.
  ClientAgentTest() {
    config_.queue_size_bytes = 256 * kKibibyte;
    harness_.start_verified();
    published_.leader_notice.store({.term = 1, .leader_id = 1, .is_serving = 1});
    const ReplicaView view{config_, 1, published_, *harness_.ring, *harness_.storage, server_, clock_};
    for (std::uint32_t index = 0; index < 2; ++index) {
      agents_.emplace_back(view, ClientAgent::SharedParts{status_, admitted_count_}, kMaxConnections, index, arena_);
    }
    server_.start_listening();
    connection_ = dial_connection();
    poll_agents({0, 1});
  }

  ConnectionPointer dial_connection() {
    const auto dialer = client_.create_dialer();
    dialer->start_dial(address_, Channel::kClient, 1);
    scheduler_.sleep_for(kMillisecond);
    return dialer->poll_dial().connection;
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
      sequences.push_back(unanswered_.emplace_back(load_struct<RequestRecord>(queue.peek_record()).requester).sequence);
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

  Scheduler scheduler_;
  SimulatedClock clock_{scheduler_};
  SimulatedNetwork network_{scheduler_};
  Address address_ = make_address("node-1", 7000);
  SimulatedEndpoint server_{network_, {.host_id = 1, .replica_id = 1, .address = address_}};
  SimulatedEndpoint client_{network_, {.host_id = 100}};
  PublishedState published_;
  EmptyStatusSource status_;
  std::atomic<std::size_t> admitted_count_ = 0;
  StorageHarness harness_;
  Config config_;
  Arena arena_{kGibibyte};
  std::deque<ClientAgent> agents_;
  ConnectionPointer connection_;
  std::deque<Requester> unanswered_;
};

TEST_F(ClientAgentTest, HasWorkOnlyWithInputOrRepliesOrAfterAnInterval) {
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

TEST_F(ClientAgentTest, RepliesYieldToAReadBacklogOnlyInAnOverload) {
  std::vector<ConnectionPointer> connections;
  connections.push_back(std::move(connection_));
  while (connections.size() < kMaxConnections) {
    const ConnectionPointer connection_of_agent_1 = dial_connection();
    connections.push_back(dial_connection());
  }
  poll_agents({0});
  const auto count_replies_after_poll = [&] {
    agents_[0].poll(clock_.get_monotonic_ns());
    scheduler_.sleep_for(kMillisecond);
    return std::ranges::count_if(connections, [](const ConnectionPointer& connection) {
      ReplyHeader reply;
      return connection->read_bytes(view_mutable_bytes(reply)).size_bytes > 0;
    });
  };
  for (const Reason reason : {Reason::kNone, Reason::kRingFull}) {
    for (const ConnectionPointer& connection : connections) connection->write_bytes(view_bytes(make_request(1)));
    scheduler_.sleep_for(kMillisecond);
    ASSERT_EQ(count_replies_after_poll(), 0);
    ASSERT_EQ(take_requests(0).size(), kMaxConnections);
    while (!unanswered_.empty()) queue_oldest_reply(reason);
    const std::size_t first_count = count_replies_after_poll();
    EXPECT_EQ(first_count, reason == Reason::kNone ? kMaxConnections : 1);
    EXPECT_EQ(first_count + count_replies_after_poll(), kMaxConnections);
  }
}

}  // namespace
}  // namespace flatlog
