// When the client library's requests leave, for a caller that blocks elsewhere after its submits.
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

// The parameter is EventLoopOptions::paces_requests.
class ClientFlushScenario : public Scenario, public testing::WithParamInterface<bool> {
 protected:
  // Returns with an open channel and a measured response time.
  void SetUp() override {
    ClusterOptions options{.replica_count = 3, .node = {.client_agent_count = 2}};
    options.config.queue_size_bytes = options.config.ring_size_bytes = 256 * kKibibyte;
    options.config.segment_size_bytes = 512 * kKibibyte;
    start_cluster(options);
    client_ = &get_cluster().add_client({.window_size = 128, .paces_requests = GetParam()});
    get_network().set_datagram_filter([this](HostId source, HostId, Bytes) {
      if (source != client_->get_host_id()) return true;
      ++packet_count_;
      return !drops_packets_;
    });
    advance_time(100 * kMillisecond);
    for (int count = 0; count < 20; ++count) wait_for_outcome(client_->submit_command());
  }

  void submit_commands(std::size_t count, std::size_t size_bytes) {
    while (count-- > 0) ids_.push_back(client_->submit_command(size_bytes, SimulatedClient::SendMode::kImmediate));
  }

  // Only a paced loop is flushed, and neither polls until the replicas have applied the commands.
  void expect_commands_in_log_without_poll() {
    if (GetParam()) client_->flush_requests();
    client_->pause_process(100 * kMillisecond);
    advance_time(90 * kMillisecond);
    std::vector<CommandId> applied_ids;
    for (const AppliedCommand& applied : get_history().get_applied_commands()) {
      if (applied.id >= ids_.front()) applied_ids.push_back(applied.id);
    }
    EXPECT_EQ(applied_ids, ids_);
    drops_packets_ = false;
    for (const CommandId id : std::exchange(ids_, {})) EXPECT_EQ(wait_for_outcome(id), Status::kOk);
  }

  void set_network_delay(Nanoseconds delay_ns) {
    get_network().get_conditions().min_delay_ns = get_network().get_conditions().max_delay_ns = delay_ns;
  }

  void receive_late_reply() {
    get_node(1).pause_process(40 * kMillisecond);
    ASSERT_EQ(wait_for_outcome(client_->submit_command()), Status::kOk);
  }

  void submit_queries(std::size_t count) {
    while (count-- > 0) client_->submit_query();
    client_->flush_requests();
  }

  void wait_for_completions() {
    wait_until("all requests are finished", [this] { return client_->get_unfinished_count() == 0; });
  }

  SimulatedClient* client_ = nullptr;
  std::vector<CommandId> ids_;
  std::size_t packet_count_ = 0;
  bool drops_packets_ = false;
};

TEST_P(ClientFlushScenario, CommandsLeaveAfterALateReply) {
  receive_late_reply();
  submit_commands(2, 64);
  expect_commands_in_log_without_poll();
}

TEST_P(ClientFlushScenario, UndeferredSubmitAfterDeferredOnesKeepsThePacing) {
  // A round trip that has risen looks like a queue.
  set_network_delay(2 * kMillisecond);
  for (int count = 0; count < 20; ++count) wait_for_outcome(client_->submit_command());
  submit_commands(1, 64);
  packet_count_ = 0;
  ids_.push_back(client_->submit_command());
  submit_commands(1, 64);
  EXPECT_EQ(packet_count_, GetParam() ? 0 : 1);
  expect_commands_in_log_without_poll();
}

TEST_P(ClientFlushScenario, LateReplyDelaysNoCommandAfterAnIdleTime) {
  receive_late_reply();
  advance_time(kSecond);
  packet_count_ = 0;
  submit_commands(2, 64);
  EXPECT_EQ(packet_count_, 2);
}

TEST_P(ClientFlushScenario, CommandsLeaveUnderASustainedLoadOnASlowPath) {
  set_network_delay(2 * kMillisecond);
  for (int count = 0; count < 101; ++count) {
    advance_time(200 * kMicrosecond);
    submit_commands(1, 64);
  }
  expect_commands_in_log_without_poll();
}

TEST_P(ClientFlushScenario, LargeCommandLeavesAfterSmallOnes) {
  submit_commands(3, 64);
  submit_commands(1, 2000);
  submit_commands(1, 64);
  expect_commands_in_log_without_poll();
}

TEST_P(ClientFlushScenario, LargeCommandDoesNotOvertakeLostDatagrams) {
  drops_packets_ = true;
  submit_commands(3, 64);
  submit_commands(1, 2000);
  expect_commands_in_log_without_poll();
}

TEST_P(ClientFlushScenario, CommandsLeaveBeyondTheCongestionWindow) {
  submit_commands(20, 1000);
  expect_commands_in_log_without_poll();
}

TEST_P(ClientFlushScenario, DeferredBatchLeavesAfterADatagram) {
  submit_commands(1, 64);
  for (int count = 0; count < 100; ++count) ids_.push_back(client_->submit_command());
  client_->flush_requests();
  expect_commands_in_log_without_poll();
}

TEST_P(ClientFlushScenario, SessionReturnsToDatagramsWithoutDelayingACommand) {
  set_network_delay(500 * kMicrosecond);
  for (int count = 0; count < 33; ++count) ids_.push_back(client_->submit_command());
  const std::uint64_t previous_count = get_history().get_datagram_counts().attempt_count;
  for (int count = 0; count < 50; ++count) {
    advance_time(400 * kMicrosecond);
    submit_commands(1, 64);
    client_->flush_requests();
  }
  EXPECT_GE(get_history().get_datagram_counts().attempt_count - previous_count, 45);
  expect_commands_in_log_without_poll();
}

TEST_P(ClientFlushScenario, BlockedDatagramsDoNotKeepARepeatedCommandUnfinished) {
  drops_packets_ = true;
  submit_commands(1, 64);
  submit_commands(1, 2000);
  for (const CommandId id : ids_) EXPECT_EQ(wait_for_outcome(id), Status::kOk);
}

TEST_P(ClientFlushScenario, ChangeOfTheTransportRepeatsNoQuery) {
  submit_queries(10);
  submit_commands(1, 2000);
  wait_for_completions();
  EXPECT_EQ(client_->get_query_attempt_count(), 10);
}

TEST_P(ClientFlushScenario, BacklogOfQueriesIsNotSplitBetweenTheTransports) {
  drops_packets_ = true;
  submit_commands(9, 1300);  // These nearly fill the congestion window.
  submit_queries(111);
  advance_time(40 * kMillisecond);
  EXPECT_EQ(client_->get_unfinished_count(), 120);
  drops_packets_ = false;
  wait_for_completions();
}

INSTANTIATE_TEST_SUITE_P(Pacing, ClientFlushScenario, testing::Bool(), testing::PrintToStringParamName());

}  // namespace
}  // namespace flatlog
