#include "base/logging.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <string>

namespace flatlog {
namespace {

[[noreturn]] void log_and_exit() {
  log_message(LogLevel::kInfo, "index={}", 7);
  _exit(0);
}

// Returns the descriptor of the pipe's read end.
int redirect_standard_error_to_pipe() {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0 || dup2(descriptors[1], STDERR_FILENO) < 0) _exit(1);
  return descriptors[0];
}

[[noreturn]] void log_to_full_pipe() {
  const std::string content(fcntl(redirect_standard_error_to_pipe(), F_GETPIPE_SZ), ' ');
  if (write(STDERR_FILENO, content.data(), content.size()) != std::ssize(content)) _exit(1);
  alarm(20);
  log_and_exit();
}

[[noreturn]] void log_to_closed_pipe() {
  close(redirect_standard_error_to_pipe());
  log_and_exit();
}

TEST(LoggingDeathTest, DefaultSinkPrintsToStandardError) {
  EXPECT_EXIT(log_and_exit(), testing::ExitedWithCode(0), "INFO index=7");
}

TEST(LoggingDeathTest, DefaultSinkDoesNotBlockOnAFullPipe) {
  EXPECT_EXIT(log_to_full_pipe(), testing::ExitedWithCode(0), "");
}

TEST(LoggingDeathTest, DefaultSinkDoesNotRaiseSigpipe) {
  EXPECT_EXIT(log_to_closed_pipe(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace flatlog
