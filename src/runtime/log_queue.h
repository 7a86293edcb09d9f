#pragma once

#include <future>
#include <string_view>

#include "base/logging.h"

namespace flatlog {

// While it exists, log messages go to a fixed queue, and a thread passes them to the previous sink. So no other thread
// waits for the log's reader. A message that finds the queue full is counted and dropped.
class LogQueue {
 public:
  LogQueue();
  // If the sink takes no message for a second, this ends the process, because the blocked thread holds the lock of its
  // stream. The exit status is 1 while an exception unwinds, else 0.
  ~LogQueue();
  LogQueue(const LogQueue&) = delete;
  LogQueue& operator=(const LogQueue&) = delete;

  // Prints the queued messages and `cause`, for at most a second, and ends the process with exit status 1.
  [[noreturn]] static void exit_with_error(std::string_view cause);

 private:
  LogSink previous_sink_ = get_log_sink();
  std::promise<void> stop_request_;
  std::future<void> printer_;
};

}  // namespace flatlog
