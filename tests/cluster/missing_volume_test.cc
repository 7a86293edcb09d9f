// A renamed directory stands for a volume that is not mounted.
#include <csignal>
#include <fstream>
#include <regex>

#include "cluster/deposit_load.h"
#include "cluster/test_cluster.h"
#include "config/config_file.h"
#include "provision/external_files.h"
#include "provision/rebuild_record_files.h"
#include "support/known_issue.h"

namespace flatlog::cluster_test {
namespace {

constexpr ReplicaId kReplicaCount = 3;

class MissingVolumeTest : public testing::TestWithParam<std::string> {
 protected:
  void kill_replicas() {
    for (ReplicaId id = 1; id <= kReplicaCount; ++id) cluster_.get_nodes().kill_node(id);
  }

  // Gives each replica a snapshot directory of its own.
  void separate_snapshot_directories() {
    const std::string text = std::regex_replace(read_file(cluster_.get_config_path()), std::regex("\nid = (\\d+)\n"),
                                                "$&snapshot_directory = \"snapshots-$1\"\n");
    std::ofstream(cluster_.get_config_path()) << text;
  }

  [[nodiscard]] std::filesystem::path get_volume_path(ReplicaId id) const {
    return GetParam() == "Snapshot" ? cluster_.get_directory() / fmt::format("snapshots-{}", id)
                                    : cluster_.get_node(id).data_directory;
  }
  [[nodiscard]] std::filesystem::path get_hidden_path(ReplicaId id) const {
    return cluster_.get_directory() / fmt::format("unmounted-{}", id);
  }

  TestCluster cluster_{{.replica_count = kReplicaCount}};
};

TEST_P(MissingVolumeTest, ClusterServesEveryDepositOnceTheVolumeIsBack) {
  if (GetParam() != "Shared") separate_snapshot_directories();
  for (ReplicaId id = 1; id <= kReplicaCount; ++id) {
    ASSERT_THAT(cluster_.run_command({"format", "--replica", std::to_string(id)}), Succeeds());
  }
  cluster_.get_nodes().start_nodes();
  cluster_.wait_for_convergence();
  const std::uint64_t deposit_count = run_deposits(cluster_, kLogWrapDepositCount);
  kill_replicas();

  for (ReplicaId id = 1; id <= kReplicaCount; ++id) std::filesystem::rename(get_volume_path(id), get_hidden_path(id));
  cluster_.get_nodes().start_nodes();
  for (ReplicaId id = 1; id <= kReplicaCount; ++id) {
    wait_until("the damaged state",
               [&] { return cluster_.get_node_status(id).value("recovery_state", Json()) == "damaged"; });
  }
  kill_replicas();

  // The rename replaces a directory only if it is still empty.
  for (ReplicaId id = 1; id <= kReplicaCount; ++id) std::filesystem::rename(get_hidden_path(id), get_volume_path(id));
  cluster_.get_nodes().start_nodes();
  expect_consistent_state(cluster_, deposit_count, kReplicaCount);
}

TEST(DirectoryRecordTest, VolumesThatReturnAfterARebuildOfAllReplicasAreDamaged) {
  TestCluster cluster({.replica_count = kReplicaCount});
  const auto move_directory = [&](ReplicaId id, const char* old_suffix, const char* new_suffix) {
    const std::string path = cluster.get_node(id).data_directory;
    std::filesystem::rename(path + old_suffix, path + new_suffix);
  };
  const auto reboot_all = [&](const char* hidden_suffix, const char* visible_suffix) {
    for (ReplicaId id = 1; id <= kReplicaCount; ++id) {
      cluster.reboot_node(id);
      move_directory(id, "", hidden_suffix);
      move_directory(id, visible_suffix, "");
    }
    cluster.get_nodes().start_nodes();
  };
  cluster.start_cluster();
  for (ReplicaId id = 1; id <= kReplicaCount; ++id) {
    cluster.reboot_node(id);
    move_directory(id, "", ".volume");
    cluster.get_nodes().start_node(id);
    cluster.wait_for_convergence();
  }
  cluster.deposit_amount(1, 100);

  reboot_all(".rebuilt", ".volume");
  for (ReplicaId id = 1; id <= kReplicaCount; ++id) {
    wait_until("the damaged state",
               [&] { return cluster.get_node_status(id).value("recovery_state", Json()) == "damaged"; });
  }
  // The rebuild records suffice.
  const ClusterId cluster_id = load_config(cluster.get_config_path()).cluster_id;
  for (ReplicaId id = 1; id <= kReplicaCount; ++id) {
    cluster.reboot_node(id);
    ASSERT_TRUE(std::filesystem::remove(ExternalFiles(cluster.get_config_path(), cluster_id, id).directory_record));
    cluster.get_nodes().start_node(id);
    wait_until("the damaged state",
               [&] { return cluster.get_node_status(id).value("recovery_state", Json()) == "damaged"; });
  }
  reboot_all(".volume", ".rebuilt");
  EXPECT_EQ(cluster.read_balance(1), 100);
}

// A symbolic link stands for the mount.
class UnmountedVolumeTest : public testing::Test {
 protected:
  UnmountedVolumeTest() {
    const std::string text = std::regex_replace(read_file(cluster_.get_config_path()), std::regex("\nid = (\\d+)\n"),
                                                "$&data_directory = \"mount-$1/data\"\n");
    std::ofstream(cluster_.get_config_path()) << text;
    for (ReplicaId id = 1; id <= kReplicaCount; ++id) {
      std::filesystem::create_directory(get_path("volume", id));
      std::filesystem::create_directory_symlink(get_path("volume", id), get_path("mount", id));
      EXPECT_THAT(cluster_.run_command({"format", "--replica", std::to_string(id)}), Succeeds());
    }
    cluster_.get_nodes().start_nodes();
    cluster_.wait_for_convergence();
  }

  [[nodiscard]] std::filesystem::path get_path(const char* prefix, ReplicaId id) const {
    return cluster_.get_directory() / fmt::format("{}-{}", prefix, id);
  }
  void reboot_without_volume(ReplicaId id) {
    cluster_.reboot_node(id);
    std::filesystem::remove(get_path("mount", id));
    std::filesystem::create_directory(get_path("mount", id));
  }

  TestCluster cluster_{{.replica_count = kReplicaCount}};
};

TEST_F(UnmountedVolumeTest, ReplicaIsRebuiltBelowItOnlyAfterTheMark) {
  cluster_.deposit_amount(1, 100);
  reboot_without_volume(1);
  const ClusterId cluster_id = load_config(cluster_.get_config_path()).cluster_id;
  EXPECT_THAT(cluster_.run_command({"format", "--join", "--replica", "1"}), FailsWith("--abandon-volume"));
  for (const char* reason : {"another volume", "does not show where"}) {
    EXPECT_THAT(run_flatlog({"serve", "--config", cluster_.get_config_path(), "--replica", "1"}), FailsWith(reason));
    EXPECT_TRUE(std::filesystem::is_empty(get_path("mount", 1) / "data"));
    std::filesystem::remove(ExternalFiles(cluster_.get_config_path(), cluster_id, 1).directory_record);
  }
  ASSERT_THAT(cluster_.run_command({"format", "--join", "--replica", "1"}), Succeeds());
  cluster_.get_nodes().start_node(1);
  cluster_.wait_for_convergence();
  EXPECT_FALSE(std::filesystem::exists(get_path("mount", 1) / "data/metadata.join"));
}

TEST_F(UnmountedVolumeTest, ReplicaIsRebuiltBelowAnAbandonedVolume) {
  reboot_without_volume(1);
  ASSERT_THAT(cluster_.run_command({"format", "--join", "--abandon-volume", "--replica", "1"}), Succeeds());
  cluster_.get_nodes().start_node(1);
  cluster_.wait_for_convergence();
}

TEST_F(UnmountedVolumeTest, KnownIssueReplicasWithoutRecordsResumeFromAbandonedVolumes) {
  cluster_.deposit_amount(1, 1);
  for (ReplicaId id = 1; id <= kReplicaCount; ++id) {
    reboot_without_volume(id);
    ASSERT_THAT(cluster_.run_command({"format", "--join", "--abandon-volume", "--replica", std::to_string(id)}),
                Succeeds());
    cluster_.get_nodes().start_node(id);
    cluster_.wait_for_convergence();
  }
  cluster_.deposit_amount(1, 100);
  const ClusterId cluster_id = load_config(cluster_.get_config_path()).cluster_id;
  for (ReplicaId id = 1; id <= kReplicaCount; ++id) {
    cluster_.reboot_node(id);
    std::filesystem::remove(ExternalFiles(cluster_.get_config_path(), cluster_id, id).directory_record);
    std::filesystem::remove_all(get_path("mount", id));
    std::filesystem::create_directory_symlink(get_path("volume", id), get_path("mount", id));
  }
  remove_rebuild_records(cluster_id);
  cluster_.get_nodes().start_nodes();
  check_known_issue(cluster_.read_balance(1) == 101, "the deposit after the rebuilds is lost");
}

TEST_F(UnmountedVolumeTest, OnlyACopyFromAfterACleanStopSurvivesAReboot) {
  cluster_.deposit_amount(1, 100);
  for (const ReplicaId id : {1, 2}) {
    cluster_.get_nodes().signal_node(id, id == 1 ? SIGTERM : SIGKILL);
    ASSERT_TRUE(cluster_.get_nodes().wait_for_exit(id, 60 * kSecond).has_value());
    cluster_.reboot_node(id);
    std::filesystem::copy(get_path("volume", id) / "data", get_path("copy", id));
    std::filesystem::remove_all(get_path("volume", id) / "data");
    std::filesystem::rename(get_path("copy", id), get_path("volume", id) / "data");
  }
  // Without a leader, the states do not change.
  cluster_.reboot_node(3);
  for (const auto& [id, state] : {std::pair<ReplicaId, const char*>{1, "unverified"}, {2, "damaged"}}) {
    cluster_.get_nodes().start_node(id);
    wait_until(state, [&] { return cluster_.get_node_status(id).value("recovery_state", Json()) == state; });
  }
}

TEST_F(UnmountedVolumeTest, OnlyTheFirstDirectoryOfANewMemberNeedsNoMark) {
  cluster_.configure_new_replica(4);
  std::ofstream(cluster_.get_config_path(), std::ios::app) << "data_directory = \"mount-4/data\"\n";
  cluster_.get_nodes().reload_config();
  cluster_.run_request({"admin", "add-learner", "--replica", "4"});
  cluster_.get_nodes().start_node(4);
  wait_until("the verification", [&] { return cluster_.get_node_status(4).at("verified") == true; });
  cluster_.reboot_node(4);
  std::filesystem::remove_all(get_path("mount", 4));
  const ClusterId cluster_id = load_config(cluster_.get_config_path()).cluster_id;
  ASSERT_TRUE(std::filesystem::remove(ExternalFiles(cluster_.get_config_path(), cluster_id, 4).directory_record));
  EXPECT_THAT(run_flatlog({"serve", "--config", cluster_.get_config_path(), "--replica", "4"}),
              FailsWith("does not show where"));
}

TEST_F(UnmountedVolumeTest, OldCopiesBelowAllVolumesAreDamaged) {
  for (ReplicaId id = 1; id <= kReplicaCount; ++id) {
    cluster_.get_nodes().kill_node(id);
    std::filesystem::copy(get_path("volume", id) / "data", get_path("copy", id));
    cluster_.get_nodes().start_node(id);
    cluster_.wait_for_convergence();
  }
  for (ReplicaId id = 1; id <= kReplicaCount; ++id) {
    reboot_without_volume(id);
    std::filesystem::rename(get_path("copy", id), get_path("mount", id) / "data");
  }
  cluster_.get_nodes().start_nodes();
  for (ReplicaId id = 1; id <= kReplicaCount; ++id) {
    wait_until("a recovery state",
               [&] { return cluster_.get_node_status(id).value("recovery_state", Json()).is_string(); });
    EXPECT_EQ(cluster_.get_node_status(id).at("recovery_state"), "damaged");
  }
}

void expect_no_format_after_reboot_without_volume(TestCluster& cluster) {
  cluster.get_nodes().wipe_node(1);
  cluster.get_nodes().remove_marker(1);

  FlatlogProcess second_run({"cluster", "--directory", cluster.get_directory()});
  wait_until("a recovery state",
             [&] { return cluster.get_node_status(1).value("recovery_state", Json()).is_string(); });
  EXPECT_EQ(cluster.get_node_status(1).at("recovery_state"), "damaged");
  EXPECT_TRUE(std::filesystem::is_empty(cluster.get_node(1).data_directory));
  second_run.send_signal(SIGTERM);
  EXPECT_THAT(second_run.wait_for_result(), Succeeds());
}

TEST(ClusterCommandTest, FormatsNothingAfterARebootWithoutAnyVolume) {
  TestCluster cluster({.replica_count = 1});
  FlatlogProcess first_run({"cluster", "--directory", cluster.get_directory()});
  first_run.wait_for_output("ready");
  first_run.send_signal(SIGTERM);
  ASSERT_THAT(first_run.wait_for_result(), Succeeds());
  expect_no_format_after_reboot_without_volume(cluster);
}

TEST(ClusterCommandTest, FormatsNoReplicaThatWasFormattedOrRestoredBefore) {
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  cluster.deposit_amount(1, 100);
  const std::string backup = cluster.get_directory() / "backup";
  ASSERT_THAT(cluster.run_command({"backup", "--directory", backup}), Succeeds());
  cluster.get_nodes().kill_node(1);
  expect_no_format_after_reboot_without_volume(cluster);

  TestCluster restored({.replica_count = 1});
  ASSERT_THAT(restored.run_command({"restore", "--from", backup}), Succeeds());
  expect_no_format_after_reboot_without_volume(restored);
}

TEST(DeletedFileTest, RunningNodeRestoresItsSnapshots) {
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  const std::uint64_t deposit_count = run_deposits(cluster, kLogWrapDepositCount);
  cluster.run_request({"admin", "snapshot"});
  for (const char* name : {"snapshot-0", "snapshot-1"}) {
    ASSERT_TRUE(std::filesystem::remove(cluster.get_node(1).snapshot_directory / name));
    wait_until("the copy", [&] { return std::filesystem::exists(cluster.get_node(1).snapshot_directory / name); });
  }
  // The thread that copies also computes the checksum.
  cluster.run_request({"admin", "checksum"});
  EXPECT_EQ(cluster.get_node_status(1).at("has_deleted_file"), false);
  cluster.restart_node(1);
  EXPECT_EQ(cluster.read_balance(DepositLoad::kAccountId), deposit_count);
}

// The status can report a deleted file one heartbeat before admission does.
void expect_refused_deposit(const TestCluster& cluster) {
  wait_until("a refused deposit", [&] {
    const CommandResult result =
        cluster.run_command({"ledger", "deposit", "--account", "999", "--amount", "1", "--timeout-ms", "500"});
    return result.exit_status != 0 && (result.output + result.error).find("log_full") != std::string::npos;
  });
}

void delete_metadata_file(const TestCluster& cluster, ReplicaId id) {
  ASSERT_TRUE(std::filesystem::remove(cluster.get_node(id).data_directory / "metadata"));
  wait_until("the detection", [&] { return cluster.get_node_status(id).at("has_deleted_file") == true; });
}

TEST(DeletedFileTest, SingleReplicaRefusesCommandsAndServesABackup) {
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  cluster.deposit_amount(1, 100);
  delete_metadata_file(cluster, 1);
  expect_refused_deposit(cluster);
  const std::string backup = cluster.get_directory() / "backup";
  ASSERT_THAT(cluster.run_command({"backup", "--directory", backup}), Succeeds());

  TestCluster restored({.replica_count = 1});
  ASSERT_THAT(restored.run_command({"restore", "--from", backup}), Succeeds());
  restored.get_nodes().start_nodes();
  EXPECT_EQ(restored.read_balance(1), 100);
}

TEST(DeletedFileTest, StatusAdvisesARestartOnlyIfTheOthersAreAMajority) {
  for (const std::size_t replica_count : {1, 2, 3}) {
    TestCluster cluster({.replica_count = replica_count});
    const ReplicaId leader_id = cluster.start_cluster();
    const auto id = static_cast<ReplicaId>((leader_id % replica_count) + 1);
    delete_metadata_file(cluster, id);
    const auto wait_for_advice = [&](const char* advice) {
      wait_until(advice, [&] { return cluster.get_status().at("warnings").dump().find(advice) != std::string::npos; });
    };
    if (replica_count == 3) {
      wait_for_advice("restart one such node at a time");
      cluster.get_nodes().kill_node(6 - leader_id - id);
    }
    wait_for_advice(replica_count == 3 ? "restart no such voter" : "restore it as a new cluster");
  }
}

TEST(DeletedFileTest, StatusCountsNoPartitionedVoterTowardARebuild) {
  TestCluster cluster({.overrides = {"fault_injection=true"}});
  cluster.start_cluster();
  const ReplicaId id = cluster.find_follower();
  cluster.run_request({"admin", "inject-fault", "--replica", std::to_string(id), "--partition"});
  cluster.deposit_amount(1, 1);
  delete_metadata_file(cluster, id);
  delete_metadata_file(cluster, 6 - id - cluster.wait_for_leader());  // The ids add up to 6.
  wait_until("the advice under a leader", [&] {
    const std::string warnings = cluster.get_status().at("warnings").dump();
    return warnings.find("has a deleted file and is cut off") != std::string::npos &&
           warnings.find("restart no such voter") != std::string::npos;
  });
}

TEST(DeletedFileTest, StatusAdvisesARestartAfterAnElectionDuringAPendingCommand) {
  TestCluster cluster({.overrides = {"fault_injection=true"}});
  const ReplicaId leader_id = cluster.start_cluster();
  const ReplicaId follower_id = (leader_id % 3) + 1;
  std::array follower_ids{follower_id, static_cast<ReplicaId>((follower_id % 3) + 1)};
  const auto set_disk_delays = [&](const char* delay_us) {
    for (const ReplicaId id : follower_ids)
      cluster.run_request({"admin", "inject-fault", "--replica", std::to_string(id), "--disk-delay-us", delay_us});
  };
  const auto has_advice = [&](const char* advice) {
    return cluster.get_status().at("warnings").dump().find(advice) != std::string::npos;
  };
  DepositLoad load(cluster);
  load.wait_for_acknowledgements(1);
  set_disk_delays("3000000");
  wait_until("pending commands", [&] {
    const Json status = cluster.get_node_status(leader_id);
    return status.at("durable_index") >= status.at("commit_index").get<Index>() + 64;
  });
  for (const ReplicaId id : follower_ids) delete_metadata_file(cluster, id);
  set_disk_delays("0");
  const Json term = cluster.get_node_status(leader_id).at("term");
  cluster.get_nodes().kill_node(leader_id);
  wait_until("an election", [&] {
    const Json status = cluster.get_node_status(follower_id);
    return status.at("term") > term && !status.at("leader_id").is_null();
  });
  EXPECT_FALSE(has_advice("restart one such node"));

  cluster.get_nodes().start_node(leader_id);
  wait_until("the advice to restart", [&] { return has_advice("restart one such node"); });
  EXPECT_TRUE(cluster.get_status().at("leader_id").is_null());
  ASSERT_THAT(cluster.run_command({"backup", "--directory", cluster.get_directory() / "backup"}), Succeeds());
  // A rolling restart ends with the leader.
  if (cluster.get_node_status(follower_id).at("role") == "leader") std::ranges::reverse(follower_ids);
  for (const ReplicaId id : follower_ids) cluster.restart_node(id);
  expect_consistent_state(cluster, load.finish_load(), 3);
}

TEST(DeletedFileTest, RenamedDirectoryAcknowledgesNothingUntilItIsBack) {
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  cluster.deposit_amount(1, 100);
  const std::string path = cluster.get_node(1).data_directory;
  std::filesystem::rename(path, path + ".old");
  EXPECT_THAT(cluster.run_command({"submit", "--text", "first", "--timeout-ms", "500"}), testing::Not(Succeeds()));
  expect_refused_deposit(cluster);
  std::filesystem::rename(path + ".old", path);
  wait_until("an accepted command",
             [&] { return cluster.run_command({"submit", "--text", "second"}).exit_status == 0; });
  cluster.deposit_amount(1, 1);
  cluster.restart_node(1);
  EXPECT_EQ(cluster.read_balance(1), 101);
}

TEST(DeletedFileTest, CommandsNeedAMajorityWithoutDeletedFiles) {
  TestCluster cluster({.replica_count = kReplicaCount});
  const ReplicaId first_leader_id = cluster.start_cluster();
  delete_metadata_file(cluster, first_leader_id);
  wait_until("the leadership transfer", [&] { return cluster.wait_for_leader() != first_leader_id; });
  cluster.deposit_amount(1, 100);

  // The ids add up to 6.
  const ReplicaId follower_id = 6 - first_leader_id - cluster.wait_for_leader();
  delete_metadata_file(cluster, follower_id);
  expect_refused_deposit(cluster);
  cluster.restart_node(follower_id);
  cluster.wait_for_convergence();
  cluster.deposit_amount(1, 1);
  EXPECT_EQ(cluster.read_balance(1), 101);
}

TEST(DeletedFileTest, StatusNamesTheNodesAndARollingRestartLosesNothing) {
  TestCluster cluster({.replica_count = kReplicaCount});
  cluster.start_cluster();
  const std::uint64_t deposit_count = run_deposits(cluster, kLogWrapDepositCount);
  // A running save may create a file during the removal.
  wait_until("the removal", [&] {
    std::error_code error;
    std::filesystem::remove_all(cluster.get_node(1).data_directory, error);
    return !error;
  });
  std::filesystem::remove(cluster.get_node(2).data_directory / "metadata");
  std::filesystem::remove(cluster.get_node(3).data_directory / "segment-0001");
  wait_until("the warning", [&] {
    return cluster.get_status().at("warnings").dump().find("deleted on nodes 1, 2, 3") != std::string::npos;
  });
  expect_refused_deposit(cluster);
  for (ReplicaId id = 1; id <= kReplicaCount; ++id) {
    cluster.restart_node(id);
    cluster.wait_for_convergence();
    EXPECT_EQ(cluster.get_node_status(id).at("has_deleted_file"), false);
  }
  expect_consistent_state(cluster, deposit_count, kReplicaCount);
}

INSTANTIATE_TEST_SUITE_P(Volumes, MissingVolumeTest, testing::Values("Data", "Snapshot", "Shared"),
                         [](const auto& parameter) { return parameter.param; });

}  // namespace
}  // namespace flatlog::cluster_test
