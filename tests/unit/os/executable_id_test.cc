#include "os/executable_id.h"

#include <dlfcn.h>
#include <gnu/libc-version.h>
#include <gtest/gtest.h>
#include <link.h>
#include <unistd.h>

#include <filesystem>

namespace flatlog {
namespace {

class ExecutableIdTest : public testing::Test {
 protected:
  void load_library() {
    Dl_info libc{};
    ASSERT_NE(dladdr(gnu_get_libc_version(), &libc), 0);
    std::filesystem::copy_file(std::filesystem::path(libc.dli_fname).replace_filename("libdl.so.2"), library_path_);
    library_ = dlopen(library_path_.c_str(), RTLD_NOW);
    ASSERT_NE(library_, nullptr);
  }

  void remove_library_file() const { std::filesystem::remove(library_path_); }

  void TearDown() override {
    remove_library_file();
    if (library_ != nullptr) dlclose(library_);
  }

 private:
  std::filesystem::path library_path_ = testing::TempDir() + "flatlog-library-" + std::to_string(getpid());
  void* library_ = nullptr;
};

TEST_F(ExecutableIdTest, CoversEveryLibraryOrNone) {
  const std::uint64_t id_without_libraries = compute_executable_id(false);
  const std::uint64_t id_with_libraries = compute_executable_id(true);
  EXPECT_NE(id_without_libraries, 0);
  load_library();
  EXPECT_EQ(compute_executable_id(false), id_without_libraries);
  EXPECT_NE(compute_executable_id(true), id_with_libraries);
  EXPECT_EQ(compute_executable_id(true), compute_executable_id(true));
}

TEST_F(ExecutableIdTest, UnreadableFileGivesAUniqueId) {
  load_library();
  remove_library_file();  // Root could read it with any mode.
  EXPECT_NE(compute_executable_id(true), compute_executable_id(true));
}

}  // namespace
}  // namespace flatlog
