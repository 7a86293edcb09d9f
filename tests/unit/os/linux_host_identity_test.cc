#include "os/linux_host_identity.h"

#include <fstream>

#include "support/io_test_support.h"

namespace flatlog {
namespace {

class HostIdentityTest : public testing::Test {
 protected:
  struct Host {
    std::string machine_id = "1";
    std::string name = "first";
    std::string data_directory = "data";
    std::string marker_directory = "/dev/shm";
  };

  [[nodiscard]] bool is_same_host(const Host& first, const Host& second) const {
    return read_identity(first).is_same_host(read_identity(second));
  }

 private:
  [[nodiscard]] HostIdentity read_identity(const Host& host) const {
    const std::filesystem::path& root = directory_.get_path();
    for (const char* name : {"etc", "proc/sys/kernel", host.data_directory.c_str()}) {
      std::filesystem::create_directories(root / name);
    }
    std::ofstream(root / "etc/machine-id") << host.machine_id;
    std::ofstream(root / "proc/sys/kernel/hostname") << host.name;
    return read_host_identity(root / host.data_directory, host.marker_directory, root);
  }

  TestDirectory directory_;
};

TEST_F(HostIdentityTest, MachineIdIdentifiesTheHost) {
  EXPECT_TRUE(is_same_host({}, {.name = "second", .data_directory = "copy"}));
  EXPECT_FALSE(is_same_host({}, {.machine_id = "2", .data_directory = "copy"}));
  EXPECT_FALSE(is_same_host({}, {.machine_id = "2", .name = "second"}));
}

TEST_F(HostIdentityTest, OtherMarkerDirectoryIsAnotherHost) {
  EXPECT_FALSE(is_same_host({}, {.marker_directory = "/run"}));
}

TEST_F(HostIdentityTest, MachineIdMayChangeAtEachBoot) { EXPECT_TRUE(is_same_host({}, {.machine_id = "2"})); }

TEST_F(HostIdentityTest, DirectoryDecidesWithoutAMachineId) {
  EXPECT_TRUE(is_same_host({.machine_id = ""}, {.machine_id = "", .name = "second"}));
  EXPECT_FALSE(is_same_host({.machine_id = ""}, {.machine_id = "", .data_directory = "copy"}));
}

}  // namespace
}  // namespace flatlog
