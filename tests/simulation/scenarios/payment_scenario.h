// A simulated cluster whose nodes run exchangeable builds of the PaymentStateMachine.
#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "simulation/raw_client.h"
#include "simulation/scenarios/scenario.h"
#include "support/payment_state_machine.h"

namespace flatlog {

inline constexpr PaymentBuild kVersion1;
inline constexpr PaymentBuild kVersion2{.max_version = 2};

// The History checks that all replicas have equal result checksums, unless a test exceeds the fault bound.
class PaymentScenario : public testing::Test {
 protected:
  void start_cluster(const PaymentBuild& build, ClusterOptions options = {.replica_count = 3}) {
    cluster_.reset();
    options.state_machine_type = add_type(build);
    cluster_ = std::make_unique<SimulatedCluster>(options);
  }

  SimulatedCluster& get_cluster() { return *cluster_; }
  SimulatedNode& get_node(ReplicaId id) { return cluster_->get_node(id); }
  StateMachineVersion get_version(ReplicaId id) { return get_node(id).get_details().state_machine_version; }
  ResultState get_result_state(ReplicaId id) { return get_node(id).get_details().result_state; }
  StateMachineSettings get_settings(ReplicaId id) { return get_node(id).get_status().settings.state_machine; }
  void allow_divergence() { cluster_->get_history().exceed_fault_bound(); }

  void wait_until(std::string_view goal, const std::function<bool()>& condition) {
    require_property(cluster_->wait_until(condition), "timeout: expected that {}{}", goal, cluster_->describe_nodes());
  }

  ReplicaId wait_for_leader() {
    wait_until("a leader serves", [&] { return cluster_->find_leader() != 0; });
    return cluster_->find_leader();
  }

  // Returns the build, which a test may change while the process runs.
  PaymentBuild& restart_node(ReplicaId id, const PaymentBuild& build, Nanoseconds wait_ns = kSecond) {
    get_node(id).crash_process();
    get_node(id).set_state_machine_type(add_type(build));
    get_node(id).set_executable_id(build.executable_id);
    get_node(id).start_process();
    cluster_->advance_time(wait_ns);
    return builds_.back();
  }

  void restart_nodes(const ReplicaIds& ids, const PaymentBuild& build) {
    for (const ReplicaId id : ids) restart_node(id, build);
  }

  // The simulated nodes share one configuration, whose last node is the observer. It must be stopped or paused.
  void upgrade_members_without_observer(const ReplicaIds& ids = {1, 2, 3}) {
    std::vector<NodeConfig>& nodes = cluster_->get_config().nodes;
    const NodeConfig observer = nodes.back();
    nodes.pop_back();
    restart_nodes(ids, kVersion2);
    nodes.push_back(observer);
  }

  PaymentResult pay_amount(std::uint64_t amount) {
    RawClient client(*cluster_, wait_for_leader());
    const SessionId session_id = client.register_session();
    client.send_request(RequestType::kCommand, {.session_id = session_id, .sequence = 1, .mark = 1},
                        view_bytes(amount));
    const PaymentResult result = receive_result(client);
    client.send_request(RequestType::kCloseSession, {.session_id = session_id});
    cluster_->advance_time(5 * cluster_->get_config().election_timeout_ns);
    return result;
  }

  void pay_2400() {
    for (const std::uint64_t total : {800, 1600, 2400}) ASSERT_EQ(pay_amount(800).total, total);
  }

  std::uint64_t read_total() {
    RawClient client(*cluster_, wait_for_leader());
    client.send_request(RequestType::kQuery, {});
    return receive_result(client).total;
  }

  bool transfer_leadership(ReplicaId id) {
    const bool is_started = send_request(RequestType::kTransferLeadership, MemberRequest{id}).is_ok();
    cluster_->advance_time(kSecond);
    return is_started && cluster_->find_leader() == id;
  }

  void save_snapshots() {
    ASSERT_TRUE(send_request(RequestType::kCheckpoint, CheckpointRequest{1}).is_ok());
    cluster_->advance_time(kSecond);
  }

  NodeReply send_request(RequestType type, const FixedLayout auto& payload) {
    const ReplicaId leader_id = wait_for_leader();
    return cluster_->create_admin_client().send_to_node(leader_id, type, view_bytes(payload), kSecond);
  }

  void expect_no_service() {
    EXPECT_FALSE(cluster_->wait_until([&] { return cluster_->find_leader() != 0; }, 3 * kSecond))
        << cluster_->describe_nodes();
  }

  void expect_refusal(ReplicaId id, const PaymentBuild& build, const std::string& text) {
    get_node(id).crash_process();
    get_node(id).allow_error_exit(text);
    restart_node(id, build);
    EXPECT_FALSE(get_node(id).is_running());
    EXPECT_THAT(get_node(id).get_last_error(), testing::HasSubstr(text));
  }

 private:
  const StateMachineType& add_type(const PaymentBuild& build) {
    return types_.emplace_back(make_payment_type(builds_.emplace_back(build)));
  }

  static PaymentResult receive_result(RawClient& client) {
    const RawClient::Reply reply = client.receive_reply();
    require_property(reply.header.status == Status::kOk, "status={}, expected ok", get_name(reply.header.status));
    return load_struct<PaymentResult>(reply.payload);
  }

  std::deque<PaymentBuild> builds_;
  std::deque<StateMachineType> types_;
  std::unique_ptr<SimulatedCluster> cluster_;
};

}  // namespace flatlog
