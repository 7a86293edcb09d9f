// Another process writes to the files of a running node.
#include <fstream>

#include "cluster/test_cluster.h"

namespace flatlog::cluster_test {
namespace {

class OverwrittenFileTest : public testing::Test {
 protected:
  [[nodiscard]] std::filesystem::path get_path(const char* name) const {
    return cluster_.get_node(1).data_directory / name;
  }

  // Overwrites `name` with up to `size_bytes` of its content from before the start.
  void expect_no_acknowledgement_after_overwrite(const char* name, std::size_t size_bytes = std::string::npos) {
    cluster_.get_nodes().format_replicas();
    const std::string old_content = read_file(get_path(name));
    cluster_.get_nodes().start_nodes();
    cluster_.deposit_amount(1, 1);
    std::ofstream(get_path(name)) << old_content.substr(0, size_bytes);
    EXPECT_THAT(cluster_.run_command({"submit", "--text", "lost", "--timeout-ms", "500"}), testing::Not(Succeeds()));
    wait_until("the report", [&] { return cluster_.get_node_status(1).at("has_deleted_file") == true; });
  }

  TestCluster cluster_{{.replica_count = 1}};
};

TEST_F(OverwrittenFileTest, CopyOntoTheCurrentSegment) { expect_no_acknowledgement_after_overwrite("segment-0000"); }

TEST_F(OverwrittenFileTest, CopyOntoTheMetadata) { expect_no_acknowledgement_after_overwrite("metadata"); }

TEST_F(OverwrittenFileTest, TruncationOfAnotherSegment) {
  expect_no_acknowledgement_after_overwrite("segment-0002", 0);
}

TEST_F(OverwrittenFileTest, NodeContinuesAfterAWriterThatChangedNothing) {
  cluster_.start_cluster();
  for (const char* name : {"segment-0000", "metadata"}) {
    ASSERT_TRUE(std::ofstream(get_path(name), std::ios::app).is_open());
    cluster_.deposit_amount(1, 1);
  }
  EXPECT_EQ(cluster_.read_balance(1), 2);
}

}  // namespace
}  // namespace flatlog::cluster_test
