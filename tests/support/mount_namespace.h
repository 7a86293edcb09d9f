#pragma once

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>

#include <filesystem>
#include <functional>
#include <future>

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
