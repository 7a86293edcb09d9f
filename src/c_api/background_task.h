#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "flatlog/types.h"
#include "os/file_descriptor.h"

namespace flatlog {

// Calls a function repeatedly, on a thread that receives no signals.
class BackgroundTask {
 public:
  // `run_work` returns the time until its next call, or kNoDeadline.
  explicit BackgroundTask(std::function<Nanoseconds()> run_work);
  // Waits for a call that is in progress.
  ~BackgroundTask();
  BackgroundTask(const BackgroundTask&) = delete;
  BackgroundTask& operator=(const BackgroundTask&) = delete;

  // Makes the next call due. Does not allocate or block.
  void wake_thread() {
    if (!is_wake_pending_ && !is_wake_pending_.exchange(true)) wake_signal_.increment();
  }

 private:
  void run_thread();

  std::function<Nanoseconds()> run_work_;
  EventSemaphore wake_signal_;
  std::atomic<bool> is_wake_pending_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace flatlog
