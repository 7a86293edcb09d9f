#include "os/child_process.h"

#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "base/units.h"

namespace flatlog {
namespace {

const ProcessOptions kSleepOptions{.arguments = {"/bin/sleep", "600"}};

TEST(ChildProcessTest, ReturnsTheExitCode) {
  EXPECT_EQ(ChildProcess({.arguments = {"/bin/sh", "-c", "exit 7"}}).wait_for_exit(), 7);
}

TEST(ChildProcessTest, ReportsTheFatalSignal) {
  ChildProcess process(kSleepOptions);
  EXPECT_EQ(process.wait_for_exit(0), std::nullopt);
  process.send_signal(SIGTERM);
  EXPECT_EQ(process.wait_for_exit(), 128 + SIGTERM);
}

TEST(ChildProcessTest, IsKilledWhenItsParentThreadEnds) {
  std::optional<ChildProcess> process;
  std::thread([&] { process.emplace(kSleepOptions); }).join();
  EXPECT_EQ(process->wait_for_exit(60 * kSecond), 128 + SIGKILL);
}

TEST(ChildProcessTest, MissingExecutableIsAnError) {
  EXPECT_THAT([] { ChildProcess({.arguments = {"/nonexistent"}}); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("cannot start /nonexistent")));
}

}  // namespace
}  // namespace flatlog
