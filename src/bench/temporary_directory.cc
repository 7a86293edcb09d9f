#include "bench/temporary_directory.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <system_error>

#include "base/check.h"
#include "base/units.h"
#include "bench/progress.h"

namespace flatlog::bench {
namespace {

constexpr int kRemovalAttemptCount = 50;

[[noreturn]] void remove_on_pipe_close(int read_descriptor, const std::filesystem::path& path) {
  setsid();  // A signal to the parent's process group must not end the cleaner.
  dup2(read_descriptor, STDIN_FILENO);
  closefrom(STDERR_FILENO + 1);
  char byte = 0;
  TEMP_FAILURE_RETRY(read(STDIN_FILENO, &byte, 1));
  // After the parent was killed, its dying children can still create files for a moment.
  for (int attempt = 0; attempt < kRemovalAttemptCount; ++attempt) {
    std::error_code error;
    std::filesystem::remove_all(path, error);
    if (!error) _exit(0);
    sleep_for(100 * kMillisecond);
  }
  _exit(1);
}

std::filesystem::path create_directory_in(const std::filesystem::path& parent) {
  try {
    std::error_code error;
    std::filesystem::create_directories(parent, error);
    if (error) throw_error("cannot create a directory in {}: {}", parent.string(), error.message());
    return create_unique_directory(parent, "flatlog-bench");
  } catch (const Error& error) {
    throw_error("{}; pass a writable --directory", error.what());
  }
}

}  // namespace

TemporaryDirectory::TemporaryDirectory(const std::filesystem::path& parent)
    : ScopedDirectory(create_directory_in(parent)) {
  std::array<int, 2> descriptors{};
  CHECK(pipe2(descriptors.data(), O_CLOEXEC) == 0);
  cleaner_process_id_ = fork();
  CHECK(cleaner_process_id_ >= 0);
  if (cleaner_process_id_ == 0) remove_on_pipe_close(descriptors[0], get_path());
  close(descriptors[0]);
  pipe_descriptor_ = descriptors[1];
}

TemporaryDirectory::~TemporaryDirectory() {
  close(pipe_descriptor_);
  TEMP_FAILURE_RETRY(waitpid(cleaner_process_id_, nullptr, 0));
}

}  // namespace flatlog::bench
