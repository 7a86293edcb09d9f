#include "os/frozen_filesystem.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <vector>

#include "os/clone_process.h"
#include "os/linux_clock.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kPollIntervalNs = kMillisecond;

// Linux waits for the thaw before it looks up the name. That name does not exist, so a slow disk causes no wait.
[[gnu::no_sanitize("address", "thread", "undefined")]] int remove_missing_directory(void* path) {
  syscall(SYS_close_range, 0U, ~0U, 0);  // The parent's sockets and locks must not outlive it.
  return static_cast<int>(syscall(SYS_unlinkat, AT_FDCWD, path, AT_REMOVEDIR));
}

}  // namespace

bool is_filesystem_frozen(const std::filesystem::path& directory, Nanoseconds timeout_ns) {
  std::string path = directory / ".freeze-probe";
  std::vector<std::byte> stack(kCloneStackSizeBytes);
  const pid_t process_id = clone_process(remove_missing_directory, path.data(), stack);
  if (process_id < 0) return false;
  LinuxClock clock;
  // Counting the polls excludes a pause of this process or its host.
  for (Nanoseconds elapsed_ns = 0; elapsed_ns < timeout_ns; elapsed_ns += kPollIntervalNs) {
    if (waitpid(process_id, nullptr, WNOHANG | __WCLONE) != 0) return false;
    clock.sleep_for(kPollIntervalNs);
  }
  kill(process_id, SIGKILL);  // It must not return to `stack`.
  return true;
}

}  // namespace flatlog
