// A state checksum is read through before-images while commands change the state, so a missing one changes it.
#include <cstdlib>
#include <list>

#include "cluster/deposit_load.h"
#include "cluster/test_cluster.h"

namespace flatlog::cluster_test {
namespace {

class BeforeImageTest : public testing::Test {
 protected:
  ~BeforeImageTest() override { unsetenv("FLATLOG_MUTATION"); }  // NOLINT(concurrency-mt-unsafe)

  void start_load(const std::filesystem::path& node_executable) {
    cluster_ = std::make_unique<TestCluster>(TestClusterOptions{.node_executable = node_executable});
    cluster_->start_cluster();
    for (int count = 0; count < 2; ++count) loads_.emplace_back(*cluster_, 1024);
  }

  bool are_checksums_equal() {
    loads_.front().wait_for_acknowledgements(1);
    const Arguments arguments{"admin", "checksum", "--timeout-ms", std::to_string(kTimeoutNs / kMillisecond)};
    const CommandResult result = cluster_->run_command(arguments);
    if (result.output.empty()) throw_error("admin checksum failed: {}", result.error);
    return result.parse_json().at("equal");
  }

  std::unique_ptr<TestCluster> cluster_;
  std::list<DepositLoad> loads_;
};

TEST_F(BeforeImageTest, StateChecksumsAgreeUnderLoad) {
  start_load(FLATLOG_EXECUTABLE);
  for (int count = 0; count < 10; ++count) ASSERT_TRUE(are_checksums_equal());
}

TEST_F(BeforeImageTest, StateChecksumsDifferWithTheMutationOmitBeforeImage) {
  ASSERT_EQ(setenv("FLATLOG_MUTATION", "omit_before_image", 1), 0);  // NOLINT(concurrency-mt-unsafe)
  start_load(FLATLOG_MUTATION_SERVER);
  EXPECT_NO_THROW(wait_until("different state checksums", [&] { return !are_checksums_equal(); }));
}

}  // namespace
}  // namespace flatlog::cluster_test
