#include "tls/openssl_cleanup.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <thread>

namespace flatlog {
namespace {

TEST(OpensslCleanupGuardTest, ForkWaitsForAGuard) {
  std::atomic<bool> has_started = false;
  std::atomic<bool> has_finished = false;
  std::jthread thread([&] {
    const OpensslCleanupGuard guard;
    has_started = true;
    has_started.notify_one();
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    has_finished = true;
  });
  has_started.wait(false);
  const pid_t child = fork();
  if (child == 0) _exit(has_finished ? 0 : 1);
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace flatlog
