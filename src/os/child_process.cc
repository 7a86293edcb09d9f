#include "os/child_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <csignal>
#include <system_error>
#include <thread>
#include <tuple>

#include "base/check.h"
#include "os/file_descriptor.h"

namespace flatlog {
namespace {

constexpr int kExecFailureStatus = 127;
constexpr int kSignalStatusBase = 128;

bool redirect_stream(int stream, const char* path) {
  if (*path == '\0') return true;
  const int descriptor = open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, S_IRUSR | S_IWUSR);
  return descriptor >= 0 && dup2(descriptor, stream) >= 0;
}

// Runs in the child, which shares the parent's memory, so it makes system calls only.
[[noreturn]] void execute_child(const ProcessOptions& options, char* const* arguments, pid_t parent_id,
                                int error_pipe) {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  // A process outside the terminal's foreground group may be stopped when it writes to the terminal.
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_id && setpgid(0, 0) == 0 &&
      std::signal(SIGTTOU, SIG_IGN) != SIG_ERR && redirect_stream(STDOUT_FILENO, options.output_path.c_str()) &&
      redirect_stream(STDERR_FILENO, options.error_path.c_str()) &&
      pthread_sigmask(SIG_SETMASK, &no_signals, nullptr) == 0) {
    execv(arguments[0], arguments);
  }
  const int error_number = errno;
  std::ignore = write(error_pipe, &error_number, sizeof(error_number));
  _exit(kExecFailureStatus);
}

}  // namespace

ChildProcess::ChildProcess(const ProcessOptions& options) {
  std::vector<std::string> argument_texts = options.arguments;
  std::vector<char*> arguments;
  arguments.reserve(argument_texts.size() + 1);
  for (std::string& text : argument_texts) arguments.push_back(text.data());
  arguments.push_back(nullptr);

  const pid_t parent_id = getpid();
  // A pipe returns the child's error also where vfork is a fork, as under ThreadSanitizer.
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) throw_system_error("cannot start {}", options.arguments.front());
  const FileDescriptor read_end(pipe_ends[0]);
  FileDescriptor write_end(pipe_ends[1]);
  // fork would write-protect the parent's memory and make its threads page-fault, and posix_spawn cannot
  // set the parent-death signal.
  // NOLINTBEGIN(bugprone-unsafe-functions)
  const pid_t process_id = vfork();
  if (process_id == 0) execute_child(options, arguments.data(), parent_id, write_end.get());
  // NOLINTEND(bugprone-unsafe-functions)
  if (process_id < 0) throw_system_error("cannot start {}", options.arguments.front());
  process_id_ = process_id;
  write_end = {};
  int error_number = 0;
  if (TEMP_FAILURE_RETRY(read(read_end.get(), &error_number, sizeof(error_number))) <= 0) return;
  wait_for_exit();
  throw_error("cannot start {}: {}", options.arguments.front(), std::generic_category().message(error_number));
}

ChildProcess::~ChildProcess() {
  send_signal(SIGKILL);
  collect_exit_status(0);
}

void ChildProcess::send_signal(int signal_number) {
  if (!exit_status_) kill(process_id_, signal_number);
}

std::optional<int> ChildProcess::wait_for_exit(Nanoseconds timeout_ns) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::nanoseconds(timeout_ns);
  for (;;) {
    collect_exit_status(WNOHANG);
    if (exit_status_ || std::chrono::steady_clock::now() >= deadline) return exit_status_;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

int ChildProcess::wait_for_exit() {
  collect_exit_status(0);
  CHECK(exit_status_);
  return *exit_status_;
}

void ChildProcess::collect_exit_status(int wait_flags) {
  int status = 0;
  if (exit_status_ || TEMP_FAILURE_RETRY(waitpid(process_id_, &status, wait_flags)) != process_id_) return;
  exit_status_ = WIFEXITED(status) ? WEXITSTATUS(status) : kSignalStatusBase + WTERMSIG(status);
}

}  // namespace flatlog
