#include "os/executable_id.h"

#include <dlfcn.h>
#include <gnu/libc-version.h>
#include <gtest/gtest.h>
#include <link.h>
#include <unistd.h>

#include <bit>
#include <filesystem>

namespace flatlog {
namespace {

TEST(ExecutableIdTest, CoversALibraryOnlyIfItContainsTheAddress) {
  const std::uint64_t id = compute_executable_id("a string of the executable");
  EXPECT_NE(id, 0);
  EXPECT_EQ(compute_executable_id(nullptr), id);
  EXPECT_NE(compute_executable_id(gnu_get_libc_version()), id);
}

TEST(ExecutableIdTest, TargetAddressOfAFunctionPointerIsTheFunction) {
  const auto* expected = std::bit_cast<const void*>(&gnu_get_libc_version);
  EXPECT_EQ(get_target_address(std::function<const char*()>(gnu_get_libc_version)), expected);
  EXPECT_EQ(get_target_address(std::function<std::string()>(gnu_get_libc_version)), expected);
  const std::function<int()> lambda = [] { return 0; };
  EXPECT_EQ(get_target_address(lambda), &lambda.target_type());
}

TEST(ExecutableIdTest, UnreadableFileGivesAUniqueId) {
  namespace fs = std::filesystem;
  Dl_info libc{};
  ASSERT_NE(dladdr(gnu_get_libc_version(), &libc), 0);
  const fs::path path = testing::TempDir() + "flatlog-library-" + std::to_string(getpid());
  fs::copy_file(fs::path(libc.dli_fname).replace_filename("libdl.so.2"), path);
  void* library = dlopen(path.c_str(), RTLD_NOW);
  fs::remove(path);  // Root could read it with any mode.
  ASSERT_NE(library, nullptr);
  link_map* map = nullptr;
  ASSERT_EQ(dlinfo(library, RTLD_DI_LINKMAP, static_cast<void*>(&map)), 0);
  EXPECT_NE(compute_executable_id(map->l_ld), compute_executable_id(map->l_ld));
  dlclose(library);
}

}  // namespace
}  // namespace flatlog
