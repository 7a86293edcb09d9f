#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>

#include <filesystem>
#include <functional>
#include <future>

#include "support/io_test_support.h"

namespace flatlog {

// Calls `body` on a thread whose mounts are private and end with it. Skips the test if this user cannot mount.
inline void run_in_mount_namespace(const std::function<void()>& body) {
  const auto enter_and_run = [&] {
    if (unshare(CLONE_NEWNS) != 0 || mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0) return false;
    body();
    return true;
  };
  if (!std::async(std::launch::async, enter_and_run).get()) GTEST_SKIP() << "this user cannot mount";
}

// Calls `body` with the root of a new overlay whose layers are under `parent`.
inline void run_on_overlay(const std::filesystem::path& parent, const std::string& extra_options,
                           const std::function<void(const std::filesystem::path&)>& body) {
  const TestDirectory directory(parent);
  const std::filesystem::path& root = directory.get_path();
  for (const char* name : {"lower", "upper", "work", "merged"}) std::filesystem::create_directory(root / name);
  const std::string options =
      fmt::format("lowerdir={0}/lower,upperdir={0}/upper,workdir={0}/work{1}", root.native(), extra_options);
  run_in_mount_namespace([&] {
    if (mount("overlay", (root / "merged").c_str(), "overlay", 0, options.c_str()) != 0) {
      GTEST_SKIP() << "this user cannot mount an overlay";
    }
    body(root / "merged");
  });
}

inline void bind_directory(const std::filesystem::path& source, const std::filesystem::path& target) {
  ASSERT_EQ(mount(source.c_str(), target.c_str(), nullptr, MS_BIND | MS_REC, nullptr), 0) << target;
}

// Mounts an empty filesystem.
inline void mount_new_volume(const std::filesystem::path& target) {
  ASSERT_EQ(mount("volume", target.c_str(), "tmpfs", 0, nullptr), 0) << target;
}

inline void unmount_directory(const std::filesystem::path& target) {
  ASSERT_EQ(umount2(target.c_str(), MNT_DETACH), 0) << target;
}

}  // namespace flatlog
