#include "flatlog/subscriber.h"

#include <list>

#include "base/bytes.h"
#include "base/checksum.h"
#include "cluster/deposit_load.h"
#include "cluster/test_cluster.h"
#include "flatlog/audit.h"

namespace flatlog::cluster_test {
namespace {

// Reads from index 1 on a thread of its own, and chains a checksum over the commands.
class ChecksumSubscriber {
 public:
  explicit ChecksumSubscriber(const TestCluster& cluster)
      : subscriber_(cluster.get_config_path(), {.unavailable_timeout_ns = kTimeoutNs}),
        thread_([this](const std::stop_token& stop_token) {
          while (!stop_token.stop_requested()) read_commands();
        }) {}

  [[nodiscard]] std::uint64_t get_command_count() const { return command_count_; }
  [[nodiscard]] std::uint64_t get_checksum() const { return checksum_; }

 private:
  void read_commands() {
    for (const CommittedCommand& command : subscriber_.read_commands(20 * kMillisecond)) {
      checksum_ = compute_checksum(command.payload, compute_checksum(view_bytes(command.context), checksum_));
      ++command_count_;
    }
  }

  Subscriber subscriber_;
  std::atomic<std::uint64_t> checksum_ = 0;
  std::atomic<std::uint64_t> command_count_ = 0;
  std::jthread thread_;
};

// Commits each deposit in a frame of its own while the consumer does not read.
void check_frames_are_merged(const TestCluster& cluster, const std::function<std::size_t()>& read_command_count) {
  constexpr std::size_t kDepositCount = 20;
  cluster.deposit_amount(1, 1);
  ASSERT_EQ(read_command_count(), 1);
  for (std::size_t count = 0; count < kDepositCount; ++count) cluster.deposit_amount(1, 1);
  std::size_t read_count = 0;
  for (std::size_t command_count = 0; command_count < kDepositCount; command_count += read_command_count()) {
    ASSERT_LT(++read_count, kDepositCount / 2);
  }
}

TEST(SubscriberTest, ReadReturnsTheCommandsOfSeveralFrames) {
  TestCluster cluster;
  cluster.start_cluster();
  Subscriber subscriber(cluster.get_config_path(), {.unavailable_timeout_ns = kTimeoutNs});
  check_frames_are_merged(cluster, [&] { return subscriber.read_commands(kTimeoutNs).size(); });
}

TEST(SubscriberTest, AuditReadReturnsTheEventsOfSeveralFrames) {
  TestCluster cluster;
  cluster.start_cluster();
  AuditReader reader({.config_path = cluster.get_config_path(), .unavailable_timeout_ns = kTimeoutNs});
  check_frames_are_merged(cluster, [&] { return reader.read_events(kTimeoutNs).size(); });
}

TEST(SubscriberTest, OneReadWithTimeoutZeroConnectsAndFailsOver) {
  TestCluster cluster;
  cluster.start_cluster();
  const auto find_source_id = [&] {
    ReplicaId source_id = 0;
    wait_until("a subscriber", [&] {
      for (const ReplicaId id : {1, 2, 3}) {
        if (fetch_http(cluster.get_node(id).metrics_port, "/metrics").find("\nflatlog_subscribers 1") !=
            std::string::npos)
          source_id = id;
      }
      return source_id != 0;
    });
    return source_id;
  };
  Subscriber subscriber(cluster.get_config_path(), {.unavailable_timeout_ns = kTimeoutNs});
  EXPECT_TRUE(subscriber.read_commands(0).empty());
  const ReplicaId first_id = find_source_id();
  cluster.reboot_node(first_id);
  EXPECT_NE(find_source_id(), first_id);
  const Index index = cluster.deposit_amount(1, 1).at("index");
  EXPECT_EQ(subscriber.read_commands(kTimeoutNs).back().context.index, index);
}

TEST(SubscriberTest, AllEndWithOneChecksumWhileObserversAndTheLeaderAreKilled) {
  TestCluster cluster({.overrides = {"segment_size_mib=16", "election_timeout_ms=300"},
                       .init_arguments = {"--observers", "4", "--fan-out", "1"}});
  cluster.start_cluster();
  std::list<ChecksumSubscriber> subscribers;
  while (subscribers.size() < 12) subscribers.emplace_back(cluster);

  std::uint64_t deposit_count = 0;
  for (const ReplicaId id : {ReplicaId{4}, cluster.wait_for_leader(), ReplicaId{5}, ReplicaId{7}}) {
    DepositLoad load(cluster);
    load.wait_for_acknowledgements(500);
    cluster.get_nodes().kill_node(id);
    load.wait_for_acknowledgements(500);
    deposit_count += load.finish_load();
    cluster.wait_for_convergence();
    cluster.get_nodes().start_node(id);
    cluster.wait_for_convergence();
  }
  for (const ChecksumSubscriber& subscriber : subscribers) {
    wait_until("a subscriber", [&] { return subscriber.get_command_count() >= deposit_count; });
    EXPECT_EQ(subscriber.get_command_count(), deposit_count);
    EXPECT_EQ(subscriber.get_checksum(), subscribers.front().get_checksum());
  }
  expect_consistent_state(cluster, deposit_count, 7);
}

TEST(SubscriberTest, StartsFromSnapshotAfterTheLogWrapped) {
  TestCluster cluster;
  cluster.start_cluster();
  const std::uint64_t deposit_count = run_deposits(cluster, 2 * kLogWrapDepositCount);
  const StateMachineType& type = get_ledger_type();
  Subscriber subscriber(cluster.get_config_path(),
                        {.last_index = cluster.deposit_amount(1, 1).at("index"), .state_machine_type = &type});
  EXPECT_THROW(subscriber.read_commands(kTimeoutNs), IndexNotRetained);
  EXPECT_GT(subscriber.load_snapshot(), 0);
  while (!subscriber.is_finished()) subscriber.read_commands(kTimeoutNs);

  std::array<std::byte, ledger::kMaxRequestBytes> query{};
  std::array<std::byte, kMaxResultBytes> result{};
  ledger::encode_request({.operation = ledger::Operation::kBalance, .account_id = DepositLoad::kAccountId}, query);
  const std::size_t size_bytes = subscriber.get_state_machine().execute_query(query, result);
  const std::uint64_t available = ledger::decode_result(Bytes(result).first(size_bytes)).value().available;
  EXPECT_EQ(available, deposit_count);
}

TEST(SubscriberTest, SnapshotLoopContinuesWhileAReplicaIsDown) {
  TestCluster cluster;
  cluster.start_cluster();
  const ReplicaId stopped_id = cluster.find_follower();
  cluster.get_nodes().kill_node(stopped_id);
  run_deposits(cluster, 2 * kLogWrapDepositCount);
  Subscriber subscriber(cluster.get_config_path(), {.last_index = cluster.deposit_amount(1, 1).at("index"),
                                                    .state_machine_type = &get_ledger_type()});
  while (!subscriber.is_finished()) {
    try {
      subscriber.read_commands(100 * kMillisecond);
    } catch (const IndexNotRetained& error) {
      EXPECT_THAT(error.get_unanswered_node_ids(), testing::Contains(stopped_id));
      subscriber.load_snapshot();
    }
  }
}

TEST(SubscriberTest, StalledSubscriberIsToldWhyAndResumes) {
  TestCluster cluster({.overrides = {"segment_size_mib=16", "subscriber_timeout_ms=100"}});
  cluster.start_cluster();
  const ReplicaId node_id = cluster.find_follower();
  std::vector<DisconnectReason> reasons;
  Subscriber subscriber(cluster.get_config_path(), {.node_id = node_id, .on_disconnect = [&](const Disconnect& event) {
                                                      reasons.push_back(event.reason);
                                                    }});
  cluster.deposit_amount(1, 1);
  ASSERT_EQ(subscriber.read_commands(kTimeoutNs).size(), 1);
  DepositLoad load(cluster);
  wait_until("the disconnect", [&] {
    return read_file(cluster.get_nodes().get_log_path(node_id)).find("read nothing") != std::string::npos;
  });
  for (std::uint64_t remaining_count = load.finish_load(); remaining_count > 0;) {
    const std::size_t count = subscriber.read_commands(kTimeoutNs).size();
    ASSERT_TRUE(count > 0 && count <= remaining_count);
    remaining_count -= count;
  }
  cluster.deposit_amount(1, 1);
  EXPECT_EQ(subscriber.read_commands(kTimeoutNs).size(), 1);
  EXPECT_THAT(reasons, testing::Contains(DisconnectReason::kTooSlow));
}

TEST(SubscriberTest, ObserverFollowsAReplicaToANewAddress) {
  TestCluster cluster({.replica_count = 1, .init_arguments = {"--observers=1"}});
  cluster.start_cluster();
  cluster.get_nodes().kill_node(1);
  cluster.set_key("host", R"("127.0.0.2")");
  cluster.get_nodes().reload_config();
  ASSERT_EQ(cluster.get_node(1).address.get_host(), "127.0.0.2");
  cluster.get_nodes().start_node(1);
  const Json index = cluster.deposit_amount(1, 5).at("index");
  wait_until("the observer", [&] { return cluster.get_node_status(2).at("commit_index") >= index; });
}

}  // namespace
}  // namespace flatlog::cluster_test
