#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "flatlog/types.h"

namespace flatlog {

struct ProcessOptions {
  std::vector<std::string> arguments;  // The first is the executable's path.
  // Files to append to. Empty: inherit the stream.
  std::filesystem::path output_path;
  std::filesystem::path error_path;
};

// A process in its own process group. The kernel kills it when the thread that started it ends, and the
// destructor kills it too. An exit status is the exit code, or 128 plus the number of the fatal signal.
class ChildProcess {
 public:
  // Throws Error if the process cannot be started.
  explicit ChildProcess(const ProcessOptions& options);
  ~ChildProcess();
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;

  [[nodiscard]] pid_t get_process_id() const { return process_id_; }

  // Does nothing once the exit status has been collected.
  void send_signal(int signal_number);

  // Returns the exit status, or nullopt if the process is still running after `timeout_ns`.
  std::optional<int> wait_for_exit(Nanoseconds timeout_ns);
  int wait_for_exit();

 private:
  void collect_exit_status(int wait_flags);

  pid_t process_id_ = 0;
  std::optional<int> exit_status_;
};

}  // namespace flatlog
