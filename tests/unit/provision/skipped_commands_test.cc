#include "provision/skipped_commands.h"

#include <gmock/gmock.h>

#include <fstream>

#include "config/config_file.h"
#include "support/io_test_support.h"

namespace flatlog {
namespace {

constexpr std::string_view kText =
    "cluster_id = 1\n# skipped_commands = []\n[[replica]]\nid = 1\nhost = '127.0.0.1'\nport = 7400\n";

TEST(SkippedCommandsTest, EachIdIsAddedOnceAndOtherTextIsKept) {
  const TestDirectory directory;
  const std::filesystem::path path = directory.get_path() / "cluster.toml";
  std::ofstream(path) << "skipped_commands = [\n  '5:6',\n]\n" << kText;
  for (int count = 0; count < 2; ++count) add_skipped_command(path, {UINT64_MAX, 7});
  std::ifstream file(path);
  EXPECT_EQ(std::string(std::istreambuf_iterator<char>(file), {}),
            "skipped_commands = [\"5:6\", \"18446744073709551615:7\"]\n" + std::string(kText));
  EXPECT_THAT(load_config(path).skipped_commands,
              testing::ElementsAre(SessionCommandId{5, 6}, SessionCommandId{UINT64_MAX, 7}));
}

TEST(SkippedCommandsTest, MalformedIdIsRefused) {
  for (const std::string value : {"'5:6'", "[5]", "['']", "['5']", "['5:']", "[':6']", "['0:6']", "['5:6x']",
                                  "['-5:6']", "['18446744073709551616:6']"}) {
    EXPECT_THAT([&] { parse_config("skipped_commands = " + value + "\n" + std::string(kText), "/cluster.toml"); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("line 1: skipped_commands")))
        << value;
  }
}

}  // namespace
}  // namespace flatlog
