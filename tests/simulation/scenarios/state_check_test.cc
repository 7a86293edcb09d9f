// A flipped bit that no result shows.
#include "simulation/scenarios/payment_scenario.h"
#include "simulation/scenarios/scenario.h"
#include "stream/entry_stream.h"
#include "support/known_issue.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kCheckIntervalNs = 60 * kSecond;

// Returns the checksum of its content. With a `pinned_id` of 0, the order of the nodes is a backup's.
std::optional<std::uint64_t> try_download_from_cluster(SimulatedCluster& cluster, ReplicaId pinned_id,
                                                       bool is_backup = false) {
  const Config& config = cluster.get_config();
  EntryStream stream(config, cluster.get_admin_network(), cluster.get_admin_clock(),
                     {.sources = get_subscriber_sources(config, pinned_id, /*random_seed=*/1),
                      .first_index = 1,
                      .unavailable_timeout_ns = kSecond,
                      .role = ReaderRole::kSubscriber,
                      .is_backup = is_backup});
  const auto read_content = [](Term /*term*/, const SnapshotInfo& info, SnapshotInput& input) {
    std::vector<std::byte> content(info.size_bytes);
    input.read_bytes(content);
  };
  try {
    const std::optional<SnapshotInfo> info = stream.download_snapshot(read_content);
    return info ? std::optional(info->checksum) : std::nullopt;
  } catch (const ClusterUnavailable&) {
    return std::nullopt;
  }
}

class StateCheckScenario : public Scenario {
 protected:
  void start_with_padding(ClusterOptions options) {
    options.config.state_machine_options["snapshot_padding_bytes"] = 40'000;
    start_cluster(options);
  }

  void start_with_flipped_bit(ReplicaId corrupt_id, const ClusterOptions& options = {.replica_count = 3}) {
    start_with_padding(options);
    flip_bit(corrupt_id);
  }

  // Node `corrupt_id` restarts and gets a flipped bit, and replica 1 leads.
  void flip_bit(ReplicaId corrupt_id) {
    corrupt_type = get_cluster().get_state_machine_type();
    corrupt_type.create = [this, create = corrupt_type.create](const StateMachineOptions& values,
                                                               std::pmr::memory_resource& memory) {
      std::unique_ptr<StateMachine> machine = create(values, memory);
      first_rows_.push_back(dynamic_cast<TableStateMachine&>(*machine).get_tables().get_tables().front()->rows);
      return machine;
    };
    crash_nodes({corrupt_id});
    get_node(corrupt_id).set_state_machine_type(corrupt_type);
    start_nodes({corrupt_id});
    converge_cluster();
    if (get_cluster().find_leader() != 1) {
      send_member_request(wait_for_leader(), RequestType::kTransferLeadership, 1);
      wait_until("replica 1 leads", [&] { return get_cluster().find_leader() == 1; });
    }
    get_history().allow_corrupt_state(corrupt_id);
    // Of the serving instance, and of the oracle's.
    for (std::byte* row : first_rows_) *row ^= std::byte{0x80};
  }

  void save_snapshots() {
    const CheckpointRequest request{.saves_snapshot = 1};
    const Index index = send_request(wait_for_leader(), RequestType::kCheckpoint, view_bytes(request)).header.index;
    wait_until("the running nodes have a snapshot", [&] {
      return std::ranges::all_of(get_cluster().get_nodes(), [&](const SimulatedNode& node) {
        return !node.is_running() || node.get_status().snapshot_index >= index;
      });
    });
  }

  std::optional<std::uint64_t> try_download_snapshot(ReplicaId pinned_id) {
    return try_download_from_cluster(get_cluster(), pinned_id);
  }

  // Stops replica 3, and starts replica 2 with a log that needs a snapshot. Returns the time until that is current.
  Nanoseconds complete_majority_with_snapshot() {
    crash_nodes({2});
    while (get_status(1).first_retained_index <= 50) {
      commit_commands(1, 1000);
      advance_time(10 * kMillisecond);
    }
    commit_commands(200, 1000);
    crash_nodes({3});
    start_nodes({2});
    const Nanoseconds start_ns = get_now_ns();
    const Index index = get_status(1).commit_index;
    wait_until("replica 2 is current", [&] { return get_status(2).applied_index >= index; });
    return get_now_ns() - start_ns;
  }

  // Rebuilds replica 3 while no comparison ends, and the logs wrap within a download's timeout.
  void rebuild_under_load_without_checksums() {
    const auto commit_next_command = [&] {
      wait_for_outcome(get_client().submit_command(1000));
      advance_time(2 * kMillisecond);
    };
    crash_nodes({3});
    while (get_status(1).first_retained_index <= 50 || get_status(2).first_retained_index <= 50) commit_next_command();
    for (const ReplicaId id : {1, 2}) get_node(id).pause_task("image-collector", 1000 * kSecond);
    get_node(3).replace_disk({});
    start_nodes({3});
    const Nanoseconds end_ns = get_now_ns() + (15 * kSecond);
    while (get_status(3).recovery_state != RecoveryState::kVerified && get_now_ns() < end_ns) commit_next_command();
    EXPECT_EQ(get_status(3).recovery_state, RecoveryState::kVerified);
  }

  ReplicaIds list_diverged_nodes() {
    ReplicaIds ids;
    for (const SimulatedNode& node : get_cluster().get_nodes()) {
      if (node.get_details().result_state == ResultState::kDiverged) ids.push_back(node.get_id());
    }
    return ids;
  }

 private:
  static inline StateMachineType corrupt_type;  // It must outlive the nodes.
  std::vector<std::byte*> first_rows_;
};

class MinorityScenario : public StateCheckScenario, public testing::WithParamInterface<ReplicaId> {};

TEST_P(MinorityScenario, IdleClusterFindsTheNodeByItself) {
  start_with_flipped_bit(GetParam(), {.replica_count = 3, .observer_count = 1});
  advance_time(kCheckIntervalNs + kSecond);
  EXPECT_EQ(list_diverged_nodes(), ReplicaIds{GetParam()});
  EXPECT_NE(wait_for_leader(), GetParam());
  commit_commands(1);
}

// The leader, a follower and an observer.
INSTANTIATE_TEST_SUITE_P(StateCheck, MinorityScenario, testing::Values(1, 2, 4));

TEST_F(StateCheckScenario, EqualStatesCostTwoEntriesPerInterval) {
  start_cluster({.replica_count = 3});
  converge_cluster();
  advance_time(kCheckIntervalNs + kSecond);
  const Index first_index = get_status(1).state_checksum_index;
  ASSERT_NE(first_index, 0);
  EXPECT_EQ(get_status(1).commit_index, first_index + 1);
  advance_time(kCheckIntervalNs / 2);
  EXPECT_EQ(get_status(1).state_checksum_index, first_index);
  advance_time(kCheckIntervalNs / 2);
  EXPECT_GT(get_status(1).state_checksum_index, first_index);
  EXPECT_EQ(list_diverged_nodes(), ReplicaIds{});
}

TEST_F(StateCheckScenario, SnapshotOfTheMinorityCannotBeDownloaded) {
  start_with_flipped_bit(2);
  save_snapshots();
  EXPECT_FALSE(try_download_snapshot(2));
  EXPECT_EQ(list_diverged_nodes(), ReplicaIds{2});
  EXPECT_TRUE(try_download_snapshot(3));
}

TEST_F(StateCheckScenario, TwoVotersThatDifferServeNoSnapshotUntilAThirdDecides) {
  start_with_flipped_bit(2);
  crash_nodes({3});
  save_snapshots();
  EXPECT_FALSE(try_download_snapshot(2));
  EXPECT_FALSE(try_download_snapshot(1));
  EXPECT_EQ(list_diverged_nodes(), ReplicaIds{});
  start_nodes({3});
  advance_time(kCheckIntervalNs + kSecond);
  EXPECT_EQ(list_diverged_nodes(), ReplicaIds{2});
  EXPECT_TRUE(try_download_snapshot(1));
}

TEST_F(StateCheckScenario, LastSurvivorServesItsSnapshot) {
  start_cluster({.replica_count = 3});
  save_snapshots();
  crash_nodes({1, 3});
  EXPECT_TRUE(try_download_snapshot(2));
}

TEST_F(StateCheckScenario, SealedVoterServesItsSnapshotAtOnce) {
  start_cluster({.replica_count = 3});
  save_snapshots();
  crash_nodes({1, 3});
  ASSERT_TRUE(send_request(2, RequestType::kSetSeal, view_bytes(SealRequest{.generation = 1})).is_ok());
  const Nanoseconds start_ns = get_now_ns();
  EXPECT_TRUE(try_download_snapshot(2));
  EXPECT_LT(get_now_ns() - start_ns, get_cluster().get_config().election_timeout_ns);
}

TEST_F(StateCheckScenario, FollowerThatCompletesTheMajorityGetsASnapshotAtOnce) {
  start_cluster({.replica_count = 3});
  EXPECT_LT(complete_majority_with_snapshot(), 10 * get_cluster().get_config().election_timeout_ns);
}

// The leader gets no second checksum, as among voters of version 0.4, so only the timeout ends the wait.
TEST_F(StateCheckScenario, FurtherCheckpointsDoNotDelayADownload) {
  ClusterOptions options{.replica_count = 3};
  options.config.state_machine_options["snapshot_padding_bytes"] = 40'000;
  start_cluster(options);
  save_snapshots();
  set_drop_rule([](const PeerFrame& frame) { return frame.type == PeerMessageType::kSettingsReport; });
  const Nanoseconds end_ns = get_now_ns() + (10 * kSecond);
  const Fiber checkpoints(get_cluster().get_scheduler(), [&] {
    for (; get_now_ns() < end_ns; advance_time(kMillisecond))
      send_request(1, RequestType::kCheckpoint, view_bytes(CheckpointRequest{}));
  });
  EXPECT_TRUE(try_download_snapshot(2));
  EXPECT_LT(get_now_ns(), end_ns);
}

TEST_F(StateCheckScenario, ComparisonsThatTimeOutDoNotStarveARebuild) {
  start_cluster({.replica_count = 3});
  rebuild_under_load_without_checksums();
}

TEST_F(StateCheckScenario, SubscriberStillWaitsAfterAnOutdatedDownload) {
  start_cluster({.replica_count = 3});
  rebuild_under_load_without_checksums();
  advance_time(5 * kSecond);
  for (const ReplicaId id : {1, 2}) {
    save_snapshots();
    const Nanoseconds start_ns = get_now_ns();
    EXPECT_TRUE(try_download_snapshot(id));
    EXPECT_GT(get_now_ns() - start_ns, 10 * get_cluster().get_config().election_timeout_ns);
  }
}

TEST_F(StateCheckScenario, SaveDuringASuccessfulRebuildDoesNotExemptTheNextOne) {
  start_cluster({.replica_count = 3});
  for (const ReplicaId id : {1, 2}) get_node(id).pause_task("image-collector", 1000 * kSecond);
  const Nanoseconds election_timeout_ns = get_cluster().get_config().election_timeout_ns;
  save_snapshots();
  for (int count = 0; count < 3; ++count) {
    crash_nodes({3});
    get_node(3).replace_disk({});
    start_nodes({3});
    advance_time(10 * election_timeout_ns);
    ASSERT_EQ(get_status(3).snapshot_index, 0) << count;
    send_request(1, RequestType::kCheckpoint, view_bytes(CheckpointRequest{.saves_snapshot = 1}));
    wait_until("replica 3 is rebuilt", [&] { return get_status(3).recovery_state == RecoveryState::kVerified; });
    advance_time(30 * election_timeout_ns);
    save_snapshots();
  }
}

TEST_F(StateCheckScenario, BackupFromALeaderWaitsForVotersThatFetch) {
  ClusterOptions options{.replica_count = 3};
  options.config.segment_count = 200;
  start_with_flipped_bit(1, options);
  save_snapshots();
  crash_nodes({2});
  commit_commands(2 * options.config.ring_size_bytes / 1000, 1000);
  start_nodes({2});
  wait_until("replica 2 runs", [&] { return get_status(2).id != 0; });
  get_node(2).pause_task("fetcher", 600 * kMillisecond);
  wait_until("replica 2 fetches",
             [&] { return std::ranges::count(get_status(1).peers, 1, &PeerStatus::is_catching_up) == 1; });
  crash_nodes({3});
  advance_time(200 * kMillisecond);
  EXPECT_FALSE(try_download_from_cluster(get_cluster(), 1, /*is_backup=*/true));
}

TEST_F(StateCheckScenario, KnownIssueLastSurvivorServesADivergedSnapshot) {
  start_with_flipped_bit(2);
  save_snapshots();
  crash_nodes({1, 3});
  check_known_issue(!try_download_from_cluster(get_cluster(), 2, /*is_backup=*/true),
                    "a backup gets a diverged snapshot");
}

TEST_F(StateCheckScenario, KnownIssueDownloadWithoutAMajorityWaitsForItsTimeout) {
  start_cluster({.replica_count = 3});
  save_snapshots();
  crash_nodes({1, 3});
  const Nanoseconds start_ns = get_now_ns();
  ASSERT_TRUE(try_download_snapshot(2));
  check_known_issue(get_now_ns() - start_ns < 10 * get_cluster().get_config().election_timeout_ns,
                    "the download waits for a check that cannot commit");
}

TEST_F(StateCheckScenario, KnownIssueStarvedRebuildCopiesAnUncheckedState) {
  start_cluster({.replica_count = 3});
  rebuild_under_load_without_checksums();
  check_known_issue(get_status(1).state_checksum_index != 0, "replica 3 has a snapshot that no check has confirmed");
}

// The History fails if a node loads the snapshot with the flipped bit.
class RebuildScenario : public MinorityScenario {};

TEST_P(RebuildScenario, RebuiltReplicaGetsTheStateOfTheMajority) {
  start_with_flipped_bit(GetParam(), {.replica_count = 5});
  while (get_status(GetParam()).first_retained_index <= 1) {
    commit_commands(1, 1000);
    advance_time(10 * kMillisecond);
  }
  commit_commands(200, 1000);
  get_node(5).replace_disk({});
  start_nodes({5});
  const Index index = get_status(1).commit_index;
  wait_until("replica 5 is rebuilt", [&] { return get_status(5).applied_index >= index; });
  EXPECT_EQ(list_diverged_nodes(), ReplicaIds{GetParam()});
}

INSTANTIATE_TEST_SUITE_P(StateCheck, RebuildScenario, testing::Values(1, 2, 3, 4));

TEST_F(StateCheckScenario, SubscriberPrefersAReplicaToAnObserversUnconfirmedSnapshot) {
  start_with_flipped_bit(4, {.replica_count = 3, .observer_count = 1});
  save_snapshots();
  const std::optional<std::uint64_t> checksum = try_download_snapshot(0);
  ASSERT_TRUE(checksum);
  EXPECT_EQ(checksum, try_download_snapshot(2));
}

TEST_F(StateCheckScenario, PinnedObserverServesNoUnconfirmedSnapshot) {
  start_with_flipped_bit(4, {.replica_count = 3, .observer_count = 1});
  save_snapshots();
  EXPECT_FALSE(try_download_snapshot(4));
  EXPECT_EQ(list_diverged_nodes(), ReplicaIds{4});
}

TEST_F(StateCheckScenario, ObserverBehindAnObserverGetsItsSnapshotConfirmed) {
  start_cluster({.replica_count = 3, .observer_count = 2});
  crash_nodes({5});
  get_cluster().get_config().nodes.back().parents = {4};
  start_nodes({5});
  converge_cluster();
  save_snapshots();
  const Nanoseconds start_ns = get_now_ns();
  EXPECT_TRUE(try_download_snapshot(5));
  EXPECT_LT(get_now_ns() - start_ns, 10 * get_cluster().get_config().election_timeout_ns);
  EXPECT_GT(get_status(5).state_checksum_index, get_status(5).snapshot_index);
}

TEST_F(StateCheckScenario, ObserverWithoutASourceServesItsSnapshot) {
  start_cluster({.replica_count = 3, .observer_count = 1});
  converge_cluster();
  save_snapshots();
  crash_nodes({1, 2, 3});
  EXPECT_TRUE(try_download_snapshot(4));
  start_nodes({1, 2, 3});
}

TEST_F(StateCheckScenario, MajorityWithACopyServesASnapshotWithoutATimeout) {
  start_cluster({.replica_count = 3});
  complete_majority_with_snapshot();
  save_snapshots();
  const Nanoseconds start_ns = get_now_ns();
  EXPECT_TRUE(try_download_snapshot(2));
  EXPECT_LT(get_now_ns() - start_ns, 10 * get_cluster().get_config().election_timeout_ns);
}

TEST_F(StateCheckScenario, CopyCountsOnceAllVotersHaveAgreed) {
  start_with_padding({.replica_count = 3});
  complete_majority_with_snapshot();
  start_nodes({3});
  advance_time(kCheckIntervalNs + kSecond);
  flip_bit(3);
  advance_time(kCheckIntervalNs + kSecond);
  EXPECT_EQ(list_diverged_nodes(), ReplicaIds{3});
}

TEST_F(StateCheckScenario, EmbeddedStateIsCompared) {
  start_with_flipped_bit(2, {.replica_count = 3, .node = {.is_embedded = true}});
  advance_time(kCheckIntervalNs + kSecond);
  EXPECT_EQ(list_diverged_nodes(), ReplicaIds{2});
}

TEST_F(StateCheckScenario, SecondInstanceServesNoDivergedSnapshot) {
  start_with_flipped_bit(2, {.replica_count = 3, .node = {.is_embedded = true, .forces_second_instance = true}});
  save_snapshots();
  EXPECT_FALSE(try_download_snapshot(2));
  EXPECT_EQ(list_diverged_nodes(), ReplicaIds{2});
  EXPECT_TRUE(try_download_snapshot(3));
}

// Its state is one value that no result shows. The History would not let a node load a flipped bit of the usual
// machine.
class ConstantStateMachine final : public StateMachine {
 public:
  template <std::uint64_t kValue>
  static const StateMachineType& get_type() {
    static const StateMachineType type{.name = "payments", .create = [](const auto& /*options*/, auto& /*memory*/) {
                                         return std::make_unique<ConstantStateMachine>(kValue);
                                       }};
    return type;
  }

  explicit ConstantStateMachine(std::uint64_t value) : value_(value) {}
  std::size_t apply_command(const CommandContext& /*context*/, Bytes /*command*/, ResultBuffer /*result*/) override {
    return 0;
  }
  void save_snapshot(SnapshotOutput& output) const override { output.write_bytes(view_bytes(value_)); }
  void load_snapshot(SnapshotInput& input) override { input.read_bytes(view_mutable_bytes(value_)); }

 private:
  std::uint64_t value_;
};

using CopiedStateScenario = PaymentScenario;

TEST_F(CopiedStateScenario, CopyOfADivergedSnapshotDoesNotOutvoteTheThirdVoter) {
  start_cluster(kVersion1);
  allow_divergence();
  for (const ReplicaId id : {1, 2, 3}) {
    get_node(id).crash_process();
    get_node(id).set_state_machine_type(id == 1 ? ConstantStateMachine::get_type<1>()
                                                : ConstantStateMachine::get_type<0>());
    get_node(id).start_process();
    get_cluster().advance_time(kSecond);
  }
  ASSERT_TRUE(transfer_leadership(1));
  get_node(2).crash_process();
  RawClient client(get_cluster(), 1);
  const SessionId session_id = client.register_session();
  const std::array<std::byte, 1000> command{};
  for (Sequence sequence = 1; sequence < 1000; ++sequence) {
    client.send_request(RequestType::kCommand, {.session_id = session_id, .sequence = sequence, .mark = sequence},
                        command);
    ASSERT_EQ(client.receive_reply().header.status, Status::kOk);
    get_cluster().advance_time(10 * kMillisecond);
  }
  get_node(3).crash_process();
  get_node(2).start_process();
  get_cluster().advance_time(5 * kSecond);
  ASSERT_GT(get_node(2).get_status().first_retained_index, 100);
  get_node(2).crash_process();
  get_node(2).start_process();
  get_cluster().advance_time(kSecond);
  save_snapshots();
  get_cluster().advance_time(kCheckIntervalNs);

  get_node(3).start_process();
  get_cluster().advance_time(kSecond);
  for (const ReplicaId id : {1, 2, 3}) EXPECT_EQ(get_node(id).get_details().has_independent_state, id != 2);
  save_snapshots();
  for (const ReplicaId id : {1, 2, 3}) {
    EXPECT_FALSE(try_download_from_cluster(get_cluster(), id)) << id;
    EXPECT_EQ(get_result_state(id), ResultState::kConsistent);
  }
}

}  // namespace
}  // namespace flatlog
