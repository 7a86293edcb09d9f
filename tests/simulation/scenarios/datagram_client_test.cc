// The client library's side of docs/reference/datagram-protocol.md, against real replicas.
#include <gmock/gmock.h>

#include "io/packet.h"
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

constexpr std::size_t kLargestDatagramCommandBytes = 1328;

class DatagramClientScenario : public Scenario {
 protected:
  struct SentPacket {
    PacketHeader header;
    std::size_t size_bytes = 0;
  };

  // Returns with an open channel and a measured response time.
  void start_client(const SimulatedClientOptions& options = {}, std::size_t max_segment_bytes = 1448) {
    ClusterOptions cluster_options{.replica_count = 3, .node = {.client_agent_count = 2}};
    cluster_options.config.queue_size_bytes = cluster_options.config.ring_size_bytes = 256 * kKibibyte;
    cluster_options.config.segment_size_bytes = 512 * kKibibyte;
    cluster_options.network.max_segment_bytes = max_segment_bytes;
    start_cluster(cluster_options);
    client_ = &get_cluster().add_client(options);
    get_network().set_datagram_filter([this](HostId source, HostId destination, Bytes bytes) {
      if (destination == client_->get_host_id()) {
        ++received_count_;
        return bytes.size() <= reply_limit_bytes_ && !take_drop(dropped_reply_count_);
      }
      if (source != client_->get_host_id()) return true;
      sent_packets_.push_back({load_struct<PacketHeader>(bytes), bytes.size()});
      return bytes.size() <= request_limit_bytes_ && !take_drop(dropped_request_count_);
    });
    advance_time(100 * kMillisecond);
    for (int count = 0; count < 20; ++count) commit_batch(1);
    sent_packets_.clear();
  }

  std::vector<CommandId> submit_batch(std::size_t count, std::size_t size_bytes = 64) {
    std::vector<CommandId> ids(count);
    for (CommandId& id : ids) id = client_->submit_command(size_bytes);
    return ids;
  }

  void expect_commits(const std::vector<CommandId>& ids) {
    for (const CommandId id : ids) EXPECT_EQ(wait_for_outcome(id), Status::kOk);
  }

  // Returns how many of the commands were sent in datagrams.
  std::uint64_t commit_batch(std::size_t count, std::size_t size_bytes = 64) {
    const std::uint64_t previous_count = get_history().get_datagram_counts().attempt_count;
    expect_commits(submit_batch(count, size_bytes));
    return get_history().get_datagram_counts().attempt_count - previous_count;
  }

  // Returns how many full packets the client sends before any reply can arrive.
  std::size_t measure_congestion_window() {
    sent_packets_.clear();
    const std::vector<CommandId> ids = submit_batch(30, kLargestDatagramCommandBytes);
    advance_time(30 * kMicrosecond);
    const std::size_t packet_count = sent_packets_.size();
    expect_commits(ids);
    return packet_count;
  }

  void set_network_delay(Nanoseconds delay_ns) {
    get_network().get_conditions().min_delay_ns = get_network().get_conditions().max_delay_ns = delay_ns;
  }

  SimulatedClient* client_ = nullptr;
  std::vector<SentPacket> sent_packets_;
  std::size_t received_count_ = 0;  // Datagrams.
  // Larger datagrams are dropped.
  std::size_t request_limit_bytes_ = kMaxBundleBytes;
  std::size_t reply_limit_bytes_ = kMaxBundleBytes;
  // The next packets to drop.
  std::size_t dropped_request_count_ = 0;
  std::size_t dropped_reply_count_ = 0;

 private:
  static bool take_drop(std::size_t& count) { return std::exchange(count, count == 0 ? 0 : count - 1) > 0; }
};

TEST_F(DatagramClientScenario, RetriesReachEachNewLeaderInDatagrams) {
  start_client();
  for (int count = 0; count < 4; ++count) {
    advance_time(1200 * kMillisecond);
    const ReplicaId leader_id = get_cluster().find_leader();
    get_node(leader_id).pause_process(300 * kMillisecond);
    EXPECT_EQ(commit_batch(3), 6) << "count=" << count;
  }
}

TEST_F(DatagramClientScenario, StandbyChannelWhosePingWasLostIsNotUsedUntilOneIsAnswered) {
  start_client();
  for (const ReplicaId id : {2, 3}) {
    crash_nodes({id});
    start_nodes({id});
  }
  get_network().set_datagram_filter(
      [&](HostId source, HostId destination, Bytes) { return source != client_->get_host_id() || destination == 1; });
  advance_time(2 * kSecond);
  crash_nodes({1});
  wait_for_leader(1);
  const Nanoseconds start_ns = get_now_ns();
  EXPECT_EQ(commit_batch(3), 0);
  EXPECT_LT(get_now_ns() - start_ns, 10 * kMillisecond);
}

TEST_F(DatagramClientScenario, DeferredCommandsShareOnePacket) {
  start_client();
  EXPECT_EQ(commit_batch(10), 10);
  ASSERT_FALSE(sent_packets_.empty());
  EXPECT_EQ(sent_packets_[0].size_bytes,
            sizeof(PacketHeader) + 10 * (sizeof(RequestHeader) + 64) + sizeof(PacketCipher::Tag));
}

TEST_F(DatagramClientScenario, SessionsOfOneLoopShareDatagramsInBothDirections) {
  start_client({.session_count = 8});
  received_count_ = 0;
  EXPECT_EQ(commit_batch(8), 8);
  ASSERT_EQ(sent_packets_.size(), 1);
  EXPECT_EQ(sent_packets_[0].header.channel_id, kBundleMarker);
  EXPECT_LE(received_count_, 2);
}

TEST_F(DatagramClientScenario, BundlesHaveTheSizeOfJumboFrames) {
  start_client({.session_count = 8}, 8948);
  EXPECT_EQ(commit_batch(12, kLargestDatagramCommandBytes), 12);
  ASSERT_EQ(sent_packets_.size(), 2);
  EXPECT_EQ(sent_packets_[0].size_bytes, sizeof(kBundleMarker) + 6 * (2 + kMaxDatagramBytes));
}

TEST_F(DatagramClientScenario, PathThatDropsLargeBundlesGetsSmallOnes) {
  start_client({.session_count = 8}, 8948);
  request_limit_bytes_ = kMaxDatagramBytes;
  for (const Nanoseconds end_ns = get_now_ns() + kSecond; get_now_ns() < end_ns;) commit_batch(8, 512);
  sent_packets_.clear();
  EXPECT_EQ(commit_batch(8, 512), 8);
  for (const SentPacket& packet : sent_packets_) EXPECT_LE(packet.size_bytes, kMaxDatagramBytes);
}

TEST_F(DatagramClientScenario, RepliesUseLargeBundlesOnlyAfterLargeRequestsAndWhileTheyArrive) {
  start_client({.session_count = 8}, 8948);
  set_network_delay(kMillisecond);
  const auto count_retransmissions = [this] {
    const std::uint64_t previous_count = get_history().get_datagram_counts().retransmission_count;
    commit_batch(40);
    return get_history().get_datagram_counts().retransmission_count - previous_count;
  };
  for (int count = 0; count < 10; ++count) commit_batch(40);
  EXPECT_EQ(count_retransmissions(), 0);
  reply_limit_bytes_ = kMaxDatagramBytes;
  EXPECT_GT(count_retransmissions(), 0);
  for (const Nanoseconds end_ns = get_now_ns() + kSecond; get_now_ns() < end_ns;) commit_batch(40);
  EXPECT_EQ(count_retransmissions(), 0);
}

TEST_F(DatagramClientScenario, OccasionalLossesKeepLargeBundles) {
  start_client({.session_count = 8}, 8948);
  for (int count = 0; count < 100; ++count, advance_time(10 * kMillisecond)) {
    dropped_request_count_ = count % 2;
    commit_batch(8, 512);
  }
  sent_packets_.clear();
  commit_batch(8, 512);
  EXPECT_GT(sent_packets_.at(0).size_bytes, kMaxDatagramBytes);
}

TEST_F(DatagramClientScenario, SustainedLoadOnALongPathSharesDatagrams) {
  start_client({.session_count = 8});
  set_network_delay(4 * kMillisecond);
  for (const Nanoseconds end_ns = get_now_ns() + 11 * kSecond; get_now_ns() < end_ns;) commit_batch(1);
  // New channels take the longer round trip for their shortest, so no session delays its packets.
  for (int count = 0; count < 50; ++count) client_->replace_session();
  advance_time(kSecond);
  sent_packets_.clear();
  std::vector<CommandId> ids;
  for (; ids.size() < 200; advance_time(30 * kMicrosecond)) ids.push_back(client_->submit_command());
  const Nanoseconds end_ns = get_now_ns();
  advance_time(300 * kMicrosecond);
  EXPECT_LE(sent_packets_.size(), 40);
  expect_commits(ids);
  EXPECT_LT(get_now_ns() - end_ns, 18 * kMillisecond);
}

TEST_F(DatagramClientScenario, SessionsKeepTheirOwnDatagramsOnRequest) {
  start_client({.session_count = 8, .shares_datagrams = false});
  received_count_ = 0;
  EXPECT_EQ(commit_batch(8), 8);
  EXPECT_GT(sent_packets_.size(), 2);
  EXPECT_GE(received_count_, sent_packets_.size());
}

TEST_F(DatagramClientScenario, LostBundleIsSentAgainByEachSession) {
  start_client({.session_count = 8});
  dropped_request_count_ = 1;
  const std::vector<CommandId> ids = submit_batch(8);
  advance_time(3 * kMillisecond);
  for (const CommandId id : ids) EXPECT_EQ(get_history().get_outcome(id), Status::kOk);
}

TEST_F(DatagramClientScenario, CommandsSharePacketsOnlyWhileTheRoundTripIsLongerThanUsual) {
  start_client();
  const auto count_packets_of_100_commands = [this] {
    sent_packets_.clear();
    std::vector<CommandId> ids;
    for (; ids.size() < 100; advance_time(200 * kMicrosecond)) ids.push_back(client_->submit_command());
    expect_commits(ids);
    return sent_packets_.size();
  };
  set_network_delay(20 * kMicrosecond);
  commit_batch(1);
  EXPECT_GE(count_packets_of_100_commands(), 100);
  set_network_delay(kMillisecond);
  count_packets_of_100_commands();
  EXPECT_LE(count_packets_of_100_commands(), 25);

  // No request is unanswered.
  sent_packets_.clear();
  const CommandId id = client_->submit_command();
  advance_time(30 * kMicrosecond);
  EXPECT_EQ(sent_packets_.size(), 1);
  expect_commits({id});

  set_network_delay(20 * kMicrosecond);
  commit_batch(1);
  EXPECT_GE(count_packets_of_100_commands(), 100);
}

TEST_F(DatagramClientScenario, VaryingRoundTripCausesFewRetransmissions) {
  start_client();
  constexpr std::size_t kCommandCount = 400;
  for (std::size_t count = 0; count < kCommandCount; ++count) {
    set_network_delay(count % 10 == 0 ? 4 * kMillisecond : kMillisecond);
    commit_batch(1);
  }
  EXPECT_LE(sent_packets_.size(), kCommandCount + kCommandCount / 25);
}

TEST_F(DatagramClientScenario, LostRequestOrReplyCostsOneRetransmission) {
  start_client();
  for (std::size_t* dropped_count : {&dropped_request_count_, &dropped_reply_count_}) {
    sent_packets_.clear();
    *dropped_count = 1;
    const CommandId id = client_->submit_command();
    advance_time(3 * kMillisecond);
    EXPECT_EQ(get_history().get_outcome(id), Status::kOk);
    ASSERT_EQ(sent_packets_.size(), 2);
    EXPECT_EQ(sent_packets_[1].header.min_request_number, sent_packets_[0].header.min_request_number);
    EXPECT_GT(sent_packets_[1].header.packet_number, sent_packets_[0].header.packet_number);
  }
}

TEST_F(DatagramClientScenario, LossOfTheFirstPacketKeepsTheSendOrder) {
  start_client();
  dropped_request_count_ = 1;
  const std::vector<CommandId> ids = submit_batch(5, kLargestDatagramCommandBytes);
  expect_commits(ids);
  std::vector<CommandId> applied_ids;
  for (const AppliedCommand& applied : std::span(get_history().get_applied_commands()).last(ids.size())) {
    applied_ids.push_back(applied.id);
  }
  EXPECT_EQ(applied_ids, ids);
}

TEST_F(DatagramClientScenario, BurstOfLossesCostsTwoTimeouts) {
  start_client();
  dropped_request_count_ = 10;
  const std::vector<CommandId> ids = submit_batch(10, kLargestDatagramCommandBytes);
  advance_time(5 * kMillisecond);
  EXPECT_EQ(get_history().get_outcome(ids.back()), Status::kOk);
}

TEST_F(DatagramClientScenario, CommandsThatWaitForALostOneDoNotRaiseTheTimeout) {
  start_client();
  for (int round = 0; round < 10; ++round) {
    dropped_request_count_ = 1;
    std::vector<CommandId> ids = submit_batch(1);
    advance_time(30 * kMicrosecond);
    std::ranges::copy(submit_batch(20), std::back_inserter(ids));
    advance_time(3 * kMillisecond);
    ASSERT_EQ(get_history().get_outcome(ids.back()), Status::kOk) << "round=" << round;
  }
}

TEST_F(DatagramClientScenario, RefusedSessionKeepsUsingDatagrams) {
  start_client();
  stall_disks({2, 3}, 30 * kMillisecond);
  for (int count = 0; count < 64; ++count) get_client().submit_command(kLargestDatagramCommandBytes + 1);
  advance_time(10 * kMillisecond);
  EXPECT_EQ(wait_for_outcome(client_->submit_command(kLargestDatagramCommandBytes)), Status::kBusy);
  advance_time(100 * kMillisecond);
  EXPECT_EQ(commit_batch(1), 1);
}

TEST_F(DatagramClientScenario, PauseOfTheLeaderCausesFewRetransmissions) {
  start_client();
  get_node(1).pause_process(40 * kMillisecond);
  const std::vector<CommandId> ids = submit_batch(8, kLargestDatagramCommandBytes);
  advance_time(40 * kMillisecond);
  EXPECT_THAT(sent_packets_.size() - ids.size(), testing::AllOf(testing::Ge(2), testing::Le(5)));
  expect_commits(ids);
  EXPECT_EQ(commit_batch(1), 1);
}

TEST_F(DatagramClientScenario, CongestionWindowGrowsToItsLimitAndIsHalvedByATimeout) {
  start_client();
  EXPECT_EQ(measure_congestion_window(), 10);
  std::size_t packet_count = 0;
  for (int round = 0; round < 40; ++round) packet_count = std::max(packet_count, measure_congestion_window());
  EXPECT_EQ(packet_count, 24);
  for (const std::size_t max_count : {12, 7, 4, 3, 2, 2}) {
    dropped_request_count_ = 1;
    commit_batch(1);
    sent_packets_.clear();
    const std::vector<CommandId> ids = submit_batch(max_count + 1, kLargestDatagramCommandBytes);
    advance_time(30 * kMicrosecond);
    EXPECT_THAT(sent_packets_.size(), testing::AllOf(testing::Ge(2), testing::Le(max_count)));
    expect_commits(ids);
  }
}

TEST_F(DatagramClientScenario, SessionReturnsToDatagramsAfterABacklogAlthoughItsCommandsOverlap) {
  start_client();
  set_network_delay(500 * kMicrosecond);
  std::vector<CommandId> ids = submit_batch(33);
  const std::uint64_t previous_count = get_history().get_datagram_counts().attempt_count;
  for (int count = 0; count < 100; ++count) {
    advance_time(400 * kMicrosecond);
    ids.push_back(client_->submit_command());
  }
  expect_commits(ids);
  EXPECT_GE(get_history().get_datagram_counts().attempt_count - previous_count, 90);
}

TEST_F(DatagramClientScenario, CommandDoesNotWaitForTheReplyToAnOversizedOne) {
  start_client();
  set_network_delay(5 * kMillisecond);
  client_->submit_command(kLargestDatagramCommandBytes + 1);
  const CommandId id = client_->submit_command();
  advance_time(30 * kMillisecond);
  EXPECT_EQ(get_history().get_outcome(id), Status::kOk);
}

TEST_F(DatagramClientScenario, OversizedAndBulkCommandsUseTheConnection) {
  start_client();
  EXPECT_EQ(commit_batch(1, kLargestDatagramCommandBytes), 1);
  EXPECT_EQ(sent_packets_.at(0).size_bytes, kMaxDatagramBytes);
  EXPECT_EQ(commit_batch(1, kLargestDatagramCommandBytes + 1), 0);
  EXPECT_EQ(commit_batch(32), 32);
  EXPECT_EQ(commit_batch(33), 0);
  EXPECT_EQ(commit_batch(1), 1);
}

TEST_F(DatagramClientScenario, OversizedCommandWaitsForALostDatagram) {
  start_client();
  dropped_request_count_ = 2;
  const std::vector<CommandId> ids = {client_->submit_command(), client_->submit_command(kMaxCommandBytes)};
  expect_commits(ids);
  EXPECT_EQ(get_history().get_applied_commands().back().id, ids.back());
}

TEST_F(DatagramClientScenario, BlockedDatagramsFallBackToTheConnectionAndReturn) {
  start_client();
  for (std::size_t* dropped_count : {&dropped_request_count_, &dropped_reply_count_}) {
    *dropped_count = SIZE_MAX;
    const CommandId id = client_->submit_command();
    advance_time(250 * kMillisecond);
    EXPECT_EQ(get_history().get_outcome(id), Status::kOk);
    EXPECT_EQ(commit_batch(1), 0);
    *dropped_count = 0;
    advance_time(1100 * kMillisecond);
    EXPECT_EQ(commit_batch(1), 1);
  }
}

TEST_F(DatagramClientScenario, BlockedDatagramsFallBackAlthoughEachRequestTimesOutFirst) {
  start_client({.request_timeout_ns = 100 * kMillisecond});
  dropped_request_count_ = SIZE_MAX;
  EXPECT_EQ(wait_for_outcome(client_->submit_command()), Status::kOutcomeUnknown);
  advance_time(50 * kMillisecond);
  EXPECT_EQ(wait_for_outcome(client_->submit_command()), Status::kOk);
}

TEST_F(DatagramClientScenario, SlowCommitsRaiseTheTimeoutOnlyToItsMaximum) {
  start_client();
  for (Nanoseconds delay_ns = kMillisecond; delay_ns < 380 * kMillisecond; delay_ns += delay_ns / 20) {
    stall_disks({2, 3}, delay_ns);
    commit_batch(1);
  }
  advance_time(2 * kSecond);
  dropped_request_count_ = 1;
  const CommandId id = client_->submit_command();
  advance_time(140 * kMillisecond);  // A third of retransmission_timeout_ns, and a commit.
  EXPECT_EQ(dropped_request_count_, 0);
  EXPECT_EQ(get_history().get_outcome(id), Status::kOk);
}

TEST_F(DatagramClientScenario, UnansweredPingsCostNoTimeAndBackOff) {
  dropped_request_count_ = SIZE_MAX;
  start_client();
  const CommandId id = client_->submit_command();
  advance_time(2 * kMillisecond);
  EXPECT_EQ(get_history().get_outcome(id), Status::kOk);
  advance_time(10 * kSecond);
  EXPECT_THAT(sent_packets_.size(), testing::AllOf(testing::Ge(1), testing::Le(5)));
  EXPECT_THAT(sent_packets_, testing::Each(testing::Field(&SentPacket::size_bytes, kMaxDatagramBytes)));
  dropped_request_count_ = 0;
  advance_time(30 * kSecond);
  EXPECT_EQ(commit_batch(1), 1);
}

// The datagram waits in the socket of a paused leader, and the retry on the connection is never answered.
TEST_F(DatagramClientScenario, AbandonedDatagramIsNeverReportedAsRefused) {
  start_client({.request_timeout_ns = 220 * kMillisecond});
  get_node(1).pause_process(kSecond);
  crash_nodes({2, 3});
  EXPECT_EQ(wait_for_outcome(client_->submit_command()), Status::kOutcomeUnknown);
}

TEST_F(DatagramClientScenario, ExhaustedChannelIsReplaced) {
  start_client({.channel_number_limit = 8});
  std::uint64_t datagram_count = 0;
  for (int count = 0; count < 40; ++count) datagram_count += commit_batch(1);
  EXPECT_GE(datagram_count, 30);
  std::set<std::uint64_t> channel_ids;
  std::set<std::pair<std::uint64_t, std::uint64_t>> nonces;
  for (const SentPacket& packet : sent_packets_) {
    channel_ids.insert(packet.header.channel_id);
    EXPECT_TRUE(nonces.emplace(packet.header.channel_id, packet.header.packet_number).second);
    EXPECT_LE(packet.header.packet_number, 10);
  }
  EXPECT_GE(channel_ids.size(), 5);
}

TEST_F(DatagramClientScenario, NewLeaderGetsAChannel) {
  start_client();
  const std::vector<CommandId> ids = submit_batch(4);
  advance_time(200 * kMicrosecond);
  crash_nodes({1});
  expect_commits(ids);
  advance_time(100 * kMillisecond);
  EXPECT_EQ(commit_batch(1), 1);
}

}  // namespace
}  // namespace flatlog
