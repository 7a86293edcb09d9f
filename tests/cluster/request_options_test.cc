// The options of the commands that send requests.
#include "test_cluster.h"

namespace flatlog::cluster_test {
namespace {

TEST(RequestOptionsTest, EmptyValueDoesNotConsumeTheNextArgument) {
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  cluster.run_request({"submit", "--text=", "--query"});
  const std::string index = cluster.run_request({"submit", "--text", "--a="}).at("index").dump();
  const std::vector<Json> commands =
      parse_json_lines(cluster.run_command({"tail", "--from", "1", "--to", index}).output);
  ASSERT_EQ(commands.size(), 1);
  EXPECT_EQ(commands[0].at("payload_hex"), "2d2d613d");
}

}  // namespace
}  // namespace flatlog::cluster_test
