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
using testing::IsEmpty;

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
    for (std::uint32_t index = 0; index < shares_.size(); ++index) {
      agents_.emplace_back(view, status_, kMaxConnections, admitted_count_, shares_, index, arena_);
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

  // Polls for 20 ms, in which agent 0 counts as busy and agent 1 as idle.
  void poll_agents(std::initializer_list<std::size_t> indexes) {
    for (int count = 0; count < 20; ++count) {
      scheduler_.sleep_for(kMillisecond);
      shares_[0].busy_fraction = 1;
      shares_[1].busy_fraction = 0;
      for (const std::size_t index : indexes) agents_[index].poll(clock_.get_monotonic_ns());
    }
  }

  static RequestHeader make_request(Sequence sequence) {
    return {.frame = make_frame_header(RequestType::kCommand, sizeof(RequestHeader)), .sequence = sequence};
  }

  void send_bytes(Bytes bytes) {
    ASSERT_EQ(connection_->write_bytes(bytes).size_bytes, bytes.size());
    poll_agents({0, 1});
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

  void answer_oldest_request() {
    const std::size_t agent_index = unanswered_.at(0).channel_index;
    const Sequence sequence = queue_oldest_reply(Reason::kNone);
    poll_agents({agent_index});
    ReplyHeader reply;
    ASSERT_EQ(connection_->read_bytes(view_mutable_bytes(reply)).size_bytes, sizeof(reply));
    EXPECT_EQ(reply.sequence, sequence);
  }

  Scheduler scheduler_;
  SimulatedClock clock_{scheduler_};
  SimulatedNetwork network_{scheduler_};
  Address address_ = make_address("node-1", 7000);
  SimulatedEndpoint server_{network_, {.host_id = 1, .replica_id = 1, .address = address_}};
  SimulatedEndpoint client_{network_, {.host_id = 100}};
  PublishedState published_;
  EmptyStatusSource status_;
  std::array<AgentShare, 2> shares_;
  std::atomic<std::size_t> admitted_count_ = 0;
  StorageHarness harness_;
  Config config_;
  Arena arena_{kGibibyte};
  std::deque<ClientAgent> agents_;
  ConnectionPointer connection_;
  std::deque<Requester> unanswered_;
};

TEST_F(ClientAgentTest, ConnectionMovesOnlyAfterItsLastReply) {
  send_bytes(view_bytes(std::array{make_request(1), make_request(2)}));
  EXPECT_THAT(take_requests(0), ElementsAre(1, 2));
  answer_oldest_request();
  send_bytes(view_bytes(make_request(3)));
  EXPECT_THAT(take_requests(0), ElementsAre(3));
  answer_oldest_request();
  answer_oldest_request();
  send_bytes(view_bytes(make_request(4)));
  EXPECT_THAT(take_requests(0), IsEmpty());
  EXPECT_THAT(take_requests(1), ElementsAre(4));
  answer_oldest_request();
}

TEST_F(ClientAgentTest, ConnectionWithAPartialRequestDoesNotMove) {
  const std::array requests{make_request(1), make_request(2)};
  send_bytes(view_bytes(requests).first(sizeof(requests) - 1));
  EXPECT_THAT(take_requests(0), ElementsAre(1));
  answer_oldest_request();
  send_bytes(view_bytes(requests).last(1));
  EXPECT_THAT(take_requests(0), ElementsAre(2));
}

TEST_F(ClientAgentTest, ConnectionStaysOpenIfItsTargetFillsDuringTheMove) {
  std::vector<ConnectionPointer> others(2 * kMaxConnections);
  for (ConnectionPointer& other : others) other = dial_connection();
  poll_agents({1});
  ASSERT_EQ(agents_[1].get_connection_count(), kMaxConnections);
  // Agent 0 sees an outdated count, as if agent 1 had accepted these after the check in reserve_move.
  shares_[1].connection_count = 0;
  ASSERT_EQ(connection_->write_bytes(view_bytes(make_request(1))).size_bytes, sizeof(RequestHeader));
  poll_agents({0});
  EXPECT_THAT(take_requests(0), ElementsAre(1));
  answer_oldest_request();
  shares_[1].connection_count = kMaxConnections;
  send_bytes(view_bytes(make_request(2)));
  EXPECT_THAT(take_requests(1), ElementsAre(2));
}

TEST_F(ClientAgentTest, RepliesYieldToAReadBacklogOnlyInAnOverload) {
  std::vector<ConnectionPointer> connections;
  connections.push_back(std::move(connection_));
  while (connections.size() < kMaxConnections) {
    const ConnectionPointer connection_of_agent_1 = dial_connection();
    connections.push_back(dial_connection());
  }
  poll_agents({0});
  shares_[1].connection_count = kMaxConnections;  // Prevents moves.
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
