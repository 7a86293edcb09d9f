// What the client library does when the replies of a working leader take long.
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

class LateReplyScenario : public Scenario {
 protected:
  // A single replica has no peers that a delay would affect. Returns with an open channel and a measured response time.
  void SetUp() override {
    start_cluster({.replica_count = 1});
    client_ = &get_cluster().add_client({.paces_requests = false});
    advance_time(100 * kMillisecond);
    for (int count = 0; count < 20; ++count) wait_for_outcome(submit_command(64));
  }

  CommandId submit_command(std::size_t size_bytes) {
    return client_->submit_command(size_bytes, SimulatedClient::SendMode::kImmediate);
  }

  void set_network_delay(Nanoseconds delay_ns) {
    get_network().get_conditions().min_delay_ns = get_network().get_conditions().max_delay_ns = delay_ns;
  }

  SimulatedClient* client_ = nullptr;
};

// Growing delays stand for the execution of slow queries, behind which the command waits for 1.5 s.
TEST_F(LateReplyScenario, RepliesToEarlierDatagramsKeepASilentConnection) {
  for (int count = 1; count <= 14; ++count) {
    set_network_delay(count * 100 * kMillisecond);
    client_->submit_query();
    client_->flush_requests();
  }
  set_network_delay(1500 * kMillisecond);
  const CommandId id = submit_command(2000);
  set_network_delay(50 * kMicrosecond);
  // A retransmission would overtake the delayed queries.
  get_network().set_datagram_filter([this](HostId source, HostId, Bytes) { return source != client_->get_host_id(); });
  advance_time(1450 * kMillisecond);
  // A replacement of the connection would have delivered the command at once.
  EXPECT_EQ(get_history().get_outcome(id), std::nullopt);
  EXPECT_EQ(client_->get_unfinished_count(), 1);
  EXPECT_EQ(wait_for_outcome(id), Status::kOk);
}

// The round trip exceeds all timeouts of a channel, so no reply to a datagram yields a sample.
TEST_F(LateReplyScenario, SessionReturnsToDatagramsOnAPathThatHasBecomeLong) {
  set_network_delay(135 * kMillisecond);
  for (int count = 0; count < 400; ++count) {
    submit_command(64);
    advance_time(50 * kMillisecond);
  }
  const std::uint64_t previous_count = get_history().get_datagram_counts().attempt_count;
  for (int count = 0; count < 100; ++count) {
    submit_command(64);
    advance_time(50 * kMillisecond);
    ASSERT_LE(client_->get_unfinished_count(), 6) << "count=" << count;
  }
  EXPECT_EQ(get_history().get_datagram_counts().attempt_count - previous_count, 100);
}

}  // namespace
}  // namespace flatlog
