// Saves of the ledger while its packed rows change. Each node's SecondInstance checks the content of every snapshot.
#include <gtest/gtest.h>

#include "flatlog/ledger_card.h"
#include "simulation/raw_client.h"
#include "simulation/simulated_cluster.h"

namespace flatlog {
namespace {

namespace card = ledger::card;

class PackedHoldScenario : public testing::Test {
 protected:
  // A save takes several seconds, and the log needs none.
  static ClusterOptions make_options() {
    ClusterOptions options{.replica_count = 3, .state_machine_type = get_ledger_type()};
    options.config.state_machine_options = {{"max_accounts", 8},
                                            {"max_holds", 64},
                                            {"max_early_releases", 8},
                                            {"max_card_records", 1000},
                                            {"max_packed_holds", 1'000'000}};
    options.config.snapshot_bytes_per_s = 2000;
    options.config.segment_count = 40;
    return options;
  }

  void wait_until(std::string_view goal, const std::function<bool()>& condition) {
    require_property(cluster_.wait_until(condition, 60 * kSecond), "timeout: {}", goal);
  }

  void connect_client() {
    wait_until("a leader serves", [&] { return cluster_.find_leader() != 0; });
    client_.emplace(cluster_, cluster_.find_leader());
    session_id_ = client_->register_session();
    sequence_ = 0;
  }

  card::Result execute_command(const card::Request& request) {
    const card::EncodedRequest encoded = card::encode_request(request);
    ++sequence_;
    client_->send_request(RequestType::kCommand, {.session_id = session_id_, .sequence = sequence_, .mark = sequence_},
                          card::get_bytes(encoded));
    const card::Result result = card::decode_result(client_->receive_reply().payload).value();
    EXPECT_EQ(result.code, ledger::ResultCode::kOk);
    return result;
  }

  card::Result send_message(card::Operation operation, std::uint64_t hold_number, ledger::Amount amount,
                            std::uint32_t timeout_s = 0) {
    return execute_command(
        {.operation = operation,
         .id = {.low = ++last_message_id_},
         .origin_time_s = static_cast<std::uint32_t>(cluster_.get_node(1).get_clock().get_wall_ns() / kSecond),
         .account_id = 1,
         .counterparty_id = operation == card::Operation::kPost ? 2U : 0U,
         .hold_id = card::derive_id(std::to_string(hold_number)),
         .amount = amount,
         .timeout_s = timeout_s});
  }

  Index commit_checkpoint() {
    const NodeReply reply = cluster_.create_admin_client().send_to_node(
        cluster_.find_leader(), RequestType::kCheckpoint, view_bytes(CheckpointRequest{1}), kSecond);
    EXPECT_TRUE(reply.is_ok());
    return reply.header.index;
  }

  SimulatedCluster cluster_{make_options()};
  std::optional<RawClient> client_;
  SessionId session_id_ = 0;
  std::uint64_t sequence_ = 0;
  std::uint64_t last_message_id_ = 0;
};

TEST_F(PackedHoldScenario, SnapshotHasTheRowsOfItsIndexAfterEveryKindOfChange) {
  using enum card::Operation;
  connect_client();
  for (const ledger::AccountId id : {1, 2}) {
    execute_command({.operation = kSetAccount, .account_id = id, .version = 1, .credit_limit = 10'000});
  }
  for (std::uint64_t number = 0; number < 40; ++number) send_message(kHold, number, 100, number < 10 ? 1 : 1000);
  const Index snapshot_index = commit_checkpoint();
  for (std::uint64_t number = 10; number < 20; ++number) {
    send_message(kPost, number, 100);      // Frees the row.
    send_message(kPost, number + 10, 40);  // Moves the hold to a record.
    send_message(kAdjust, number + 20, 7);
    send_message(kHold, number + 30, 1);
  }
  SimulatedNode& leader = cluster_.get_node(cluster_.find_leader());
  wait_until("the first 10 holds expire", [&] { return leader.get_details().extra_occupancy == 20; });
  for (SimulatedNode& node : cluster_.get_nodes()) ASSERT_EQ(node.get_status().is_saving_snapshot, 1);
  for (SimulatedNode& node : cluster_.get_nodes()) {
    wait_until("the snapshot is published", [&] { return node.get_status().snapshot_index == snapshot_index; });
  }

  for (SimulatedNode& node : cluster_.get_nodes()) node.lose_power();
  for (SimulatedNode& node : cluster_.get_nodes()) node.start_process();
  connect_client();
  const card::Result result = send_message(kPost, 30, 7);
  EXPECT_TRUE(result.has_flag(card::kHoldWasOpen));
  EXPECT_EQ(result.held, 10 * 60 + 9 * 7 + 10 * 1);
  EXPECT_EQ(result.posted, -(10 * 100 + 10 * 40 + 7));
}

}  // namespace
}  // namespace flatlog
