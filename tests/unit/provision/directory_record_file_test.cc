#include "provision/directory_record_file.h"

#include <gmock/gmock.h>

#include "support/io_test_support.h"

namespace flatlog {
namespace {

TEST(DirectoryRecordFileTest, RebuildWithoutAVolumeNeedsAPersistentOrEarlierRecord) {
  const TestDirectory directory("/dev/shm");
  Config config;
  NodeConfig& node = config.nodes.emplace_back();
  node.id = 1;
  node.data_directory = "/flatlog-missing-volume/data";
  const auto store = open_directory_record_file(directory.get_path() / "cluster.toml", config, 1, directory.get_path());
  EXPECT_THAT([&] { store->save_rebuilt_salt_hash(5); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("no mounted volume")));
  store->save_record({});
  store->save_rebuilt_salt_hash(6);
  EXPECT_EQ(store->load_rebuilt_salt_hash(), 6);
}

}  // namespace
}  // namespace flatlog
