// Commands for which an embedded state machine throws, or returns too large a result.
#include <gmock/gmock.h>

#include "simulation/scenarios/payment_scenario.h"

namespace flatlog {
namespace {

constexpr std::uint64_t kThrowingAmount = PaymentStateMachine::kThrowingAmount;
constexpr std::uint64_t kOversizedResultAmount = PaymentStateMachine::kOversizedResultAmount;

class FailedCommandScenario : public PaymentScenario {
 protected:
  void start_session(bool is_embedded = true) {
    start_cluster(kVersion1, {.replica_count = 3, .node = {.is_embedded = is_embedded}});
    ASSERT_EQ(pay_amount(800).total, 800);
    session_id_ = RawClient(get_cluster(), wait_for_leader()).register_session();
  }

  void send_payment(RawClient& client, Sequence sequence, std::uint64_t amount) const {
    client.send_request(RequestType::kCommand, {.session_id = session_id_, .sequence = sequence, .mark = 1},
                        view_bytes(amount));
  }

  void expect_reply(std::uint64_t amount, Status status, Reason reason) {
    RawClient client(get_cluster(), wait_for_leader());
    send_payment(client, 1, amount);
    const RawClient::Reply reply = client.receive_reply();
    EXPECT_EQ(reply.header.status, status);
    EXPECT_EQ(reply.header.reason, reason);
    EXPECT_THAT(reply.payload, testing::IsEmpty());
  }

  // The nodes read it at their next start.
  void set_skipped_commands(const std::vector<Sequence>& sequences) {
    get_cluster().get_config().skipped_commands.clear();
    for (const Sequence sequence : sequences)
      get_cluster().get_config().skipped_commands.push_back({session_id_, sequence});
  }

 private:
  SessionId session_id_ = 0;
};

TEST_F(FailedCommandScenario, OversizedResultIsReportedAlsoToARetryAfterARestart) {
  start_session();
  expect_reply(kOversizedResultAmount, Status::kOutcomeUnknown, Reason::kResultTooLarge);
  EXPECT_EQ(pay_amount(100).total, 900);
  save_snapshots();
  restart_nodes({1, 2, 3}, kVersion1);
  expect_reply(kOversizedResultAmount, Status::kOutcomeUnknown, Reason::kResultTooLarge);
  for (const ReplicaId id : {1, 2, 3}) EXPECT_EQ(get_result_state(id), ResultState::kConsistent);
}

// Replies that are not held are sent in runs.
TEST_F(FailedCommandScenario, EachOversizedResultOfARunIsReported) {
  start_session(/*is_embedded=*/false);
  const std::array<std::uint64_t, 4> amounts{1, kOversizedResultAmount, kOversizedResultAmount, 1};
  RawClient client(get_cluster(), wait_for_leader());
  for (std::size_t index = 0; index < amounts.size(); ++index) send_payment(client, index + 1, amounts[index]);
  for (std::size_t count = 0; count < amounts.size(); ++count) {
    const ReplyHeader reply = client.receive_reply().header;
    EXPECT_EQ(reply.status, amounts.at(reply.sequence - 1) == 1 ? Status::kOk : Status::kOutcomeUnknown);
  }
}

TEST_F(FailedCommandScenario, ClusterResumesOnceAThrowingCommandIsSkipped) {
  start_session();
  for (const ReplicaId id : {1, 2, 3}) get_node(id).allow_error_exit("admin skip-command");
  RawClient client(get_cluster(), wait_for_leader());
  send_payment(client, 1, kThrowingAmount);
  get_cluster().advance_time(kSecond);
  for (const ReplicaId id : {1, 2, 3}) {
    get_node(id).crash_process();
    get_node(id).allow_error_exit("admin skip-command");
    get_node(id).start_process();
  }
  get_cluster().advance_time(kSecond);
  expect_no_service();

  for (const ReplicaId id : {1, 2, 3}) get_node(id).crash_process();
  set_skipped_commands({1});
  restart_nodes({1, 2, 3}, kVersion1);
  expect_reply(kThrowingAmount, Status::kInvalidRequest, Reason::kCommandSkipped);
  EXPECT_EQ(pay_amount(100).total, 900);

  save_snapshots();
  set_skipped_commands({});
  restart_nodes({1, 2, 3}, kVersion1);
  expect_reply(kThrowingAmount, Status::kInvalidRequest, Reason::kCommandSkipped);
  EXPECT_EQ(read_total(), 900);
}

// As when an exception has occurred on only one host.
TEST_F(FailedCommandScenario, SkippingAnAcknowledgedCommandDoesNotUndoIt) {
  start_session();
  allow_divergence();
  RawClient client(get_cluster(), wait_for_leader());
  send_payment(client, 1, 100);
  ASSERT_EQ(client.receive_reply().header.status, Status::kOk);
  get_cluster().advance_time(kSecond);

  set_skipped_commands({1});
  restart_nodes({1, 2, 3}, kVersion1);
  for (const ReplicaId id : {1, 2, 3}) EXPECT_EQ(get_result_state(id), ResultState::kDiverged);
  expect_no_service();

  set_skipped_commands({});
  restart_nodes({1, 2, 3}, kVersion1);
  EXPECT_EQ(read_total(), 900);
}

}  // namespace
}  // namespace flatlog
