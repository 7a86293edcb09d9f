// The record of a rebuild in /var/tmp.
#include <fstream>
#include <regex>

#include "cluster/test_cluster.h"
#include "config/config_file.h"

namespace flatlog::cluster_test {
namespace {

namespace fs = std::filesystem;

std::ptrdiff_t count_rebuild_records(ClusterId cluster_id) {
  return std::ranges::count_if(fs::directory_iterator("/var/tmp"), [&](const fs::path& path) {
    return path.filename().native().starts_with(fmt::format("flatlog-{}-", cluster_id));
  });
}

TEST(RebuildRecordTest, RebuiltFilesCanMoveBackToAnEarlierDataDirectory) {
  ClusterId cluster_id = 0;
  {
    TestCluster cluster;
    cluster_id = load_config(cluster.get_config_path()).cluster_id;
    const fs::path first_path = cluster.get_node(1).data_directory;
    const std::string first_config = read_file(cluster.get_config_path());
    const std::string second_config =
        std::regex_replace(first_config, std::regex("\nid = 1\n"), "$&data_directory = \"second\"\n");
    cluster.start_cluster();
    for (const std::string& config : {first_config, second_config}) {
      cluster.get_nodes().kill_node(1);
      cluster.get_nodes().wipe_node(1);
      std::ofstream(cluster.get_config_path()) << config;
      ASSERT_THAT(cluster.run_command({"format", "--join", "--replica", "1"}), Succeeds());
      cluster.get_nodes().start_node(1);
      cluster.wait_for_convergence();
    }

    // Without a leader, a damaged replica stays so.
    for (const ReplicaId id : {1, 2, 3}) cluster.get_nodes().kill_node(id);
    fs::rename(cluster.get_directory() / "second", first_path);
    std::ofstream(cluster.get_config_path()) << first_config;
    cluster.get_nodes().start_node(1);
    wait_until("a recovery state",
               [&] { return cluster.get_node_status(1).value("recovery_state", Json()).is_string(); });
    EXPECT_EQ(cluster.get_node_status(1).at("recovery_state"), "verified");
    EXPECT_EQ(count_rebuild_records(cluster_id), 1);
  }
  EXPECT_EQ(count_rebuild_records(cluster_id), 0);
}

}  // namespace
}  // namespace flatlog::cluster_test
