#include "provision/consensus_records.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>

#include "storage/identity/metadata_file.h"
#include "support/io_test_support.h"
#include "support/system_call_failure.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;

TEST(ConsensusRecordsTest, SealIsSavedAndCopiedAtTheLimitOfTasks) {
  constexpr SealGeneration kGeneration = 7;
  const TestDirectory directory;
  Config config;
  NodeConfig& node = config.nodes.emplace_back();
  node.id = 1;
  node.address = make_address("log-1", 7400);
  node.data_directory = directory.get_path();
  ASSERT_TRUE(std::ofstream(node.data_directory / kMetadataFileName).is_open());
  const ExternalFiles files(directory.get_path() / "cluster.toml", config.cluster_id, node.id);

  const auto seal_without_threads = [&] {
    TaskState tasks;
    ConsensusRecords records(files, config, node.id, tasks);
    fail_system_call(SYS_clone, EAGAIN);
    fail_system_call(SYS_clone3, EAGAIN);
    tasks.seal.generation = kGeneration;
    records.save_changes({}, kSecond);
    _exit(tasks.seal.saved_generation == kGeneration ? 0 : 1);
  };
  // The child must write to this process's directory.
  GTEST_FLAG_SET(death_test_style, "fast");
  EXPECT_EXIT(seal_without_threads(), testing::ExitedWithCode(0), "");

  ASSERT_TRUE(fs::remove(files.seal_record));
  TaskState tasks;
  const ConsensusRecords records(files, config, node.id, tasks);
  EXPECT_EQ(tasks.seal.generation, kGeneration);
}

}  // namespace
}  // namespace flatlog
