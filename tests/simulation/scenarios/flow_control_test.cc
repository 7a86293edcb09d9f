// The limits on unanswered requests.
#include "protocol/datagram_messages.h"
#include "simulation/raw_client.h"
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

class FlowControlScenario : public Scenario {
 protected:
  static constexpr std::size_t kMaxInFlightBytes = 4 * kKibibyte;
  static constexpr std::size_t kCommandBytes = 500;
  static constexpr Sequence kFloodCount = 60;

  // Returns while the followers' disks are stalled, so that no command of the flood has a reply.
  void SetUp() override {
    ClusterOptions options{.replica_count = 3};
    options.config.max_in_flight_bytes = kMaxInFlightBytes / 12;  // The only active connection gets 12 shares.
    options.config.ring_size_bytes = 128 * kKibibyte;
    options.config.segment_size_bytes = 128 * kKibibyte;
    start_cluster(options);
    flooder_.emplace(get_cluster(), 1);
    other_.emplace(get_cluster(), 1);
    const SessionId flood_session_id = flooder_->register_session();
    other_session_id_ = other_->register_session();
    advance_time(2 * options.config.heartbeat_interval_ns);  // The status is published periodically.
    index_before_flood_ = get_status(1).last_index;
    stall_disks({2, 3}, 60 * kMillisecond);
    for (Sequence sequence = 1; sequence <= kFloodCount; ++sequence) {
      flooder_->send_command(flood_session_id, sequence,
                             flood_ids_.emplace_back(get_history().create_command(kCommandBytes)));
    }
    advance_time(20 * kMillisecond);
  }

  // Returns the number of the flood's replies with each reason. Exactly the accepted commands must be applied.
  std::map<Reason, Sequence> receive_flood_replies() {
    std::map<Sequence, ReplyHeader> replies;
    for (Sequence count = 0; count < kFloodCount; ++count) {
      const ReplyHeader header = flooder_->receive_reply().header;
      replies[header.sequence] = header;
    }
    EXPECT_EQ(replies.size(), kFloodCount);
    converge_cluster();
    std::map<Reason, Sequence> counts;
    for (const auto& [sequence, header] : replies) {
      EXPECT_EQ(header.status, get_history().is_applied(flood_ids_.at(sequence - 1)) ? Status::kOk : Status::kBusy);
      ++counts[header.reason];
    }
    return counts;
  }

  std::optional<RawClient> flooder_;
  std::optional<RawClient> other_;
  SessionId other_session_id_ = 0;
  Index index_before_flood_ = 0;
  std::vector<CommandId> flood_ids_;
};

TEST_F(FlowControlScenario, FloodingConnectionIsPausedWhileAnotherIsAnswered) {
  const std::size_t appended_bytes = (get_status(1).last_index - index_before_flood_) * kCommandBytes;
  EXPECT_GE(appended_bytes, kMaxInFlightBytes / 2);
  EXPECT_LE(appended_bytes, kMaxInFlightBytes + kMaxRequestBytes);

  other_->send_request(RequestType::kKeepAlive, {.session_id = other_session_id_});
  EXPECT_EQ(other_->receive_reply().header.status, Status::kOk);
  EXPECT_FALSE(flooder_->try_receive_reply(0));
  EXPECT_EQ(other_->execute_command(other_session_id_, 1, get_history().create_command(64)).status, Status::kOk);
  EXPECT_EQ(receive_flood_replies()[Reason::kNone], kFloodCount);
}

TEST_F(FlowControlScenario, ExcessOfAConnectionIsRefusedDuringOverload) {
  // A second flood fills the ring's share for uncommitted entries.
  std::deque<RawClient> clients;
  for (Sequence sequence = 1; sequence <= 4; ++sequence) {
    clients.emplace_back(get_cluster(), 1)
        .send_command(other_session_id_, sequence, get_history().create_command(kMaxCommandBytes));
  }
  ASSERT_EQ(clients.back().receive_reply().header.reason, Reason::kRingFull);

  std::map<Reason, Sequence> counts = receive_flood_replies();
  EXPECT_GT(counts[Reason::kNone], 0);
  EXPECT_GT(counts[Reason::kQueueFull], 0);
}

TEST_F(FlowControlScenario, BurstOfChannelRequestsIsRefused) {
  const auto count_opened_channels = [this](int request_count) {
    for (int count = 0; count < request_count; ++count) {
      other_->send_request(RequestType::kOpenDatagramChannel, {}, view_bytes(OpenChannelRequest{}));
    }
    std::map<Status, int> counts;
    for (int count = 0; count < request_count; ++count) ++counts[other_->receive_reply().header.status];
    EXPECT_EQ(counts[Status::kOk] + counts[Status::kBusy], request_count);
    return counts[Status::kOk];
  };
  EXPECT_EQ(count_opened_channels(100), 8);
  advance_time(2 * kMillisecond);
  EXPECT_EQ(count_opened_channels(1), 1);
}

using RingLimitScenario = Scenario;

TEST_F(RingLimitScenario, RequestsOfOneGroupStopAtTheLimitOfUncommittedEntries) {
  constexpr Sequence kCommandCount = 32;
  ClusterOptions options{.replica_count = 3};
  options.config.queue_size_bytes = kMebibyte;
  options.config.segment_size_bytes = 256 * kKibibyte;
  options.config.ring_size_bytes = 256 * kKibibyte;
  start_cluster(options);
  RawClient client(get_cluster(), 1);
  const SessionId session_id = client.register_session();
  get_node(1).pause_process(10 * kMillisecond);  // It then reads all commands at once.
  for (Sequence sequence = 1; sequence <= kCommandCount; ++sequence) {
    client.send_command(session_id, sequence, get_history().create_command(2 * kKibibyte - sizeof(EntryHeader)));
  }
  std::map<Reason, Sequence> counts;
  for (Sequence count = 0; count < kCommandCount; ++count) ++counts[client.receive_reply().header.reason];
  EXPECT_EQ(counts[Reason::kNone], 16);  // 1/8 of the ring.
  EXPECT_EQ(counts[Reason::kRingFull], 16);
}

}  // namespace
}  // namespace flatlog
