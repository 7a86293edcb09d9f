#pragma once

namespace flatlog {

// While it exists, log messages go to a fixed queue, so that no thread waits for standard error.
// A message that finds the queue full is counted and dropped.
class LogQueue {
 public:
  LogQueue();
  ~LogQueue();
  LogQueue(const LogQueue&) = delete;
  LogQueue& operator=(const LogQueue&) = delete;

  // Prints the queued messages. Any thread but a hot one.
  static void print_messages();
};

}  // namespace flatlog
