// A snapshot with a memory error, which a state record in the log after it contradicts.
#include "backup/archive_replay.h"
#include "backup/backup.h"
#include "flatlog/table.h"
#include "os/scoped_directory.h"
#include "simulation/scenarios/payment_scenario.h"
#include "stream/local_state.h"

namespace flatlog {
namespace {

// Its state is one value that no result shows.
class HiddenValue final : public TableStateMachine {
 public:
  explicit HiddenValue(std::pmr::memory_resource& memory) : TableStateMachine(memory) {
    get_tables().add_value(value_);
  }

  std::size_t apply_command(const CommandContext& /*context*/, Bytes /*command*/, ResultBuffer /*result*/) override {
    return 0;
  }
  void save_view(SnapshotView& view, SnapshotOutput& output) const override {
    output.write_bytes(view_bytes(view.read_value(value_)));
  }
  void load_snapshot(SnapshotInput& input) override { input.read_bytes(view_mutable_bytes(value_)); }
  void flip_bit() { value_ ^= 1U; }

 private:
  std::uint64_t value_ = 0;
};

struct HiddenValueType {
  std::vector<HiddenValue*> instances;
  StateMachineType type{.name = "payments", .create = [this](const auto& /*options*/, auto& memory) {
                          auto instance = std::make_unique<HiddenValue>(memory);
                          instances.push_back(instance.get());
                          return instance;
                        }};
};

// The type outlives the cluster.
class RefutedSnapshotScenario : protected HiddenValueType, public PaymentScenario {
 protected:
  void start_with_error_in_replica_2() {
    start_cluster(kVersion1);
    allow_divergence();
    for (const ReplicaId id : {1, 3, 2}) {
      instances.clear();
      get_node(id).set_state_machine_type(type);
      restart_replica(id);
    }
    ASSERT_TRUE(transfer_leadership(1));
    for (HiddenValue* instance : instances) instance->flip_bit();
  }

  void restart_replica(ReplicaId id) {
    get_node(id).crash_process();
    get_node(id).start_process();
    get_cluster().advance_time(kSecond);
  }

  void commit_commands(Sequence count) {
    RawClient client(get_cluster(), wait_for_leader());
    const SessionId session_id = client.register_session();
    const std::array<std::byte, 1000> command{};
    for (Sequence sequence = 1; sequence <= count; ++sequence) {
      client.send_request(RequestType::kCommand, {.session_id = session_id, .sequence = sequence, .mark = sequence},
                          command);
      ASSERT_EQ(client.receive_reply().header.status, Status::kOk);
      get_cluster().advance_time(10 * kMillisecond);
    }
  }

  void restart_with_executable(std::uint64_t executable_id) {
    instances.clear();
    for (const ReplicaId id : {1, 2, 3}) {
      get_node(id).set_state_machine_type(type);
      get_node(id).set_executable_id(executable_id);
      restart_replica(id);
    }
  }

  // With executable 2.
  void start_embedded_cluster() {
    ClusterOptions options{.replica_count = 3};
    options.node.is_embedded = true;
    start_cluster(kVersion1, options);
    allow_divergence();
    restart_with_executable(2);
  }

  // The defective executable 3 runs on all nodes until a state check.
  void expect_repair_by_executable(std::uint64_t executable_id) {
    start_embedded_cluster();
    save_snapshots();
    restart_with_executable(3);
    for (HiddenValue* instance : instances) instance->flip_bit();
    get_cluster().advance_time(61 * kSecond);
    commit_commands(3);
    for (int count = 0; count < 2; ++count) {
      restart_with_executable(executable_id);
      for (const ReplicaId id : {1, 2, 3}) ASSERT_EQ(get_result_state(id), ResultState::kConsistent) << id;
      commit_commands(1);
    }
  }

  void wait_for_divergence() {
    get_cluster().advance_time(61 * kSecond);
    commit_commands(3);
    get_cluster().advance_time(kSecond);
    ASSERT_EQ(get_result_state(2), ResultState::kDiverged);
  }

  // Replica 2 restarts as the only survivor, with a log that no longer starts at index 1.
  void restart_with_refuted_snapshot() {
    start_with_error_in_replica_2();
    commit_commands(500);
    ASSERT_GT(get_node(2).get_status().first_retained_index, 1);
    save_snapshots();
    wait_for_divergence();
    for (const ReplicaId id : {1, 3}) get_node(id).crash_process();
    restart_replica(2);
  }

  void replay_backup_of_replica_2(bool allows_unconfirmed_backup, bool allows_refuted_state) {
    const ScopedDirectory directory(create_unique_directory(std::filesystem::temp_directory_path(), "flatlog-state-"));
    const std::array paths{directory.get_path() / "backup"};
    SimulatedCluster& cluster = get_cluster();
    RemoteLog log(cluster.get_config(), cluster.get_admin_network(), cluster.get_admin_clock(), /*random_seed=*/1);
    create_backup(log, paths[0], {.lost_replica_ids = {1, 3}, .allows_unconfirmed_state = allows_unconfirmed_backup});
    Config config = cluster.get_config();
    config.state_machine = type.name;
    config.state_machine_options = {};
    LocalState local(config, type);
    replay_archive(ArchiveReader(paths), kMaxIndex, local.state, allows_refuted_state);
    EXPECT_EQ(local.state.get_applied_id().index, get_node(2).get_status().last_index);
  }
};

TEST_F(RefutedSnapshotScenario, RestartFindsTheDivergenceAgain) {
  restart_with_refuted_snapshot();
  EXPECT_EQ(get_result_state(2), ResultState::kDiverged);
  for (const ReplicaId id : {1, 3}) restart_replica(id);
  for (const ReplicaId id : {1, 3}) EXPECT_EQ(get_result_state(id), ResultState::kConsistent);
  commit_commands(1);
}

TEST_F(RefutedSnapshotScenario, RestartRepairsAnErrorThatNoSnapshotHas) {
  start_with_error_in_replica_2();
  wait_for_divergence();
  restart_replica(2);
  EXPECT_EQ(get_result_state(2), ResultState::kConsistent);
}

TEST_F(RefutedSnapshotScenario, StateRecordOfARolledBackExecutableRefutesNoSnapshot) { expect_repair_by_executable(2); }

TEST_F(RefutedSnapshotScenario, StateRecordOfAnEarlierExecutableRefutesNoSnapshot) { expect_repair_by_executable(4); }

TEST_F(RefutedSnapshotScenario, RestartOfTheSameEmbeddedExecutableFindsTheDivergenceAgain) {
  start_embedded_cluster();
  instances.clear();
  restart_replica(3);
  for (HiddenValue* instance : instances) instance->flip_bit();
  save_snapshots();
  get_cluster().advance_time(61 * kSecond);
  commit_commands(3);
  get_cluster().advance_time(kSecond);
  ASSERT_EQ(get_result_state(3), ResultState::kDiverged);
  restart_replica(3);
  EXPECT_EQ(get_result_state(3), ResultState::kDiverged);
}

TEST_F(RefutedSnapshotScenario, OnlySurvivorIsRestoredOnlyIfTheOperatorAcceptsItsState) {
  restart_with_refuted_snapshot();
  const auto has_message = [](const char* text) { return testing::ThrowsMessage<Error>(testing::HasSubstr(text)); };
  EXPECT_THAT([&] { replay_backup_of_replica_2(false, false); }, has_message("diverged"));
  EXPECT_THAT([&] { replay_backup_of_replica_2(true, false); }, has_message("the one that a majority recorded"));
  replay_backup_of_replica_2(true, true);
}

}  // namespace
}  // namespace flatlog
