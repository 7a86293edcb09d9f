#include "os/thread_stall.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <bit>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <string>

#include "os/file_descriptor.h"
#include "os/linux_clock.h"

namespace flatlog {
namespace {

constexpr int kStallSignal = SIGURG;  // Its default action is to ignore it.

// NOLINTBEGIN(cppcoreguidelines-pro-type-union-access): the fields of siginfo_t and sigaction are in unions.
void handle_stall_signal(int /*signal_number*/, siginfo_t* info, void* /*context*/) {
  if (info->si_code != SI_QUEUE) return;
  const Nanoseconds start_ns = read_monotonic_ns();
  while (read_monotonic_ns() - start_ns < std::bit_cast<Nanoseconds>(info->si_value)) {
  }
}

}  // namespace

void install_thread_stall_handler() {
  struct sigaction action{};
  action.sa_sigaction = handle_stall_signal;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  CHECK(sigaction(kStallSignal, &action, nullptr) == 0);
}

void stall_thread(pid_t process_id, pid_t thread_id, Nanoseconds duration_ns) {
  siginfo_t info{};
  info.si_code = SI_QUEUE;
  info.si_value = std::bit_cast<sigval>(duration_ns);
  if (syscall(SYS_rt_tgsigqueueinfo, process_id, thread_id, kStallSignal, &info) != 0 && errno != ESRCH) {
    throw_system_error("cannot signal thread {} of process {}", thread_id, process_id);
  }
}
// NOLINTEND(cppcoreguidelines-pro-type-union-access)

std::vector<pid_t> find_spinning_threads(pid_t process_id) {
  std::vector<pid_t> runnable_ids;
  std::vector<pid_t> sleeping_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", process_id), error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    pid_t thread_id = 0;
    std::string name;  // In parentheses.
    char state = 0;
    std::ifstream(entry->path() / "stat") >> thread_id >> name >> state;
    if (name.starts_with("(hot-") || name.starts_with("(disk-")) {
      (state == 'R' ? runnable_ids : sleeping_ids).push_back(thread_id);
    }
  }
  return runnable_ids.empty() ? sleeping_ids : runnable_ids;
}

}  // namespace flatlog
