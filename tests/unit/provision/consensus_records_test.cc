#include "provision/consensus_records.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>
#include <iterator>

#include "os/small_file.h"
#include "storage/identity/metadata_file.h"
#include "support/io_test_support.h"
#include "support/known_issue.h"
#include "support/system_call_failure.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kVersion04SizeBytes = 24;

Config make_config(const fs::path& data_directory) {
  Config config;
  NodeConfig& node = config.nodes.emplace_back();
  node.id = 1;
  node.address = make_address("log-1", 7400);
  node.data_directory = data_directory;
  replace_file(data_directory / kMetadataFileName, {});
  return config;
}

TEST(ConsensusRecordsTest, SealIsSavedAndCopiedAtTheLimitOfTasks) {
  constexpr SealGeneration kGeneration = 7;
  const TestDirectory directory;
  const Config config = make_config(directory.get_path());
  const NodeConfig& node = config.nodes.front();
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

std::string read_content(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

// Returns the content of both files after a new replica has had each of `generations`, each in another run.
std::string make_seal_file(const std::vector<SealGeneration>& generations) {
  const TestDirectory directory;
  const Config config = make_config(directory.get_path());
  const ExternalFiles files(directory.get_path() / "cluster.toml", config.cluster_id, 1);
  const fs::path copy_path = directory.get_path() / fmt::format("metadata.seal-{}", config.cluster_id);
  for (const SealGeneration generation : generations) {
    TaskState tasks;
    ConsensusRecords records(files, config, 1, tasks);
    tasks.seal.generation = generation;
    records.save_changes({}, kSecond);
    EXPECT_TRUE(wait_until([&] { return read_content(copy_path) == read_content(files.seal_record); }));
  }
  return read_content(copy_path);
}

SealGeneration load_generation(const std::string& original, const std::string& copy) {
  const TestDirectory directory;
  const Config config = make_config(directory.get_path());
  const ExternalFiles files(directory.get_path() / "cluster.toml", config.cluster_id, 1);
  std::ofstream(files.seal_record) << original;
  std::ofstream(directory.get_path() / fmt::format("metadata.seal-{}", config.cluster_id)) << copy;
  TaskState tasks;
  const ConsensusRecords records(files, config, 1, tasks);
  return tasks.seal.generation;
}

void expect_generation(const std::string& first, const std::string& second, SealGeneration expected) {
  EXPECT_EQ(load_generation(first, second), expected);
  EXPECT_EQ(load_generation(second, first), expected);
}

TEST(ConsensusRecordsTest, OutdatedFileDoesNotRestoreAnEndedSeal) {
  const std::string outdated = make_seal_file({11});
  expect_generation(outdated, make_seal_file({11, 12, 21, 22}), 22);
  expect_generation(outdated, make_seal_file({11, 12, 21}), 21);
}

TEST(ConsensusRecordsTest, SealHoldsUnlessTheOtherFileIsBothLaterAndHigher) {
  expect_generation(make_seal_file({22}), make_seal_file({22, 11}), 11);
  expect_generation(make_seal_file({31}), make_seal_file({11, 12, 21, 22}), 31);
}

TEST(ConsensusRecordsTest, SealWithoutASequenceEndsOnlyWithTheNextGeneration) {
  const std::string sealed = make_seal_file({11}).substr(0, kVersion04SizeBytes);
  expect_generation(sealed, make_seal_file({21, 22}), 11);
  expect_generation(sealed, make_seal_file({12}), 12);
}

TEST(ConsensusRecordsTest, KnownIssueCopyRestoresASealThatVersion04HasEnded) {
  const std::string unsealed = make_seal_file({11, 12, 21, 22}).substr(0, kVersion04SizeBytes);
  check_known_issue(load_generation(unsealed, make_seal_file({11})) == 22, "version 0.4 does not update the copy");
}

}  // namespace
}  // namespace flatlog
