#pragma once

#include <atomic>
#include <exception>
#include <functional>
#include <mutex>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "config/config.h"

namespace flatlog::bench {

// Threads whose exceptions reach their owner. The destructor requests a stop and joins them, so
// declare it after everything that they use.
class ThreadGroup {
 public:
  using Function = std::function<void(const std::stop_token&)>;

  ThreadGroup() = default;
  ~ThreadGroup();
  ThreadGroup(const ThreadGroup&) = delete;
  ThreadGroup& operator=(const ThreadGroup&) = delete;

  // With empty `cpus`, the thread inherits the caller's affinity.
  void start_thread(std::string name, CpuList cpus, Function function);

  // Rethrows the first exception of any thread.
  void throw_if_failed() const;
  [[nodiscard]] bool is_finished() const { return running_count_ == 0; }
  void request_stop() { stop_source_.request_stop(); }
  // Requests a stop, joins the threads and calls throw_if_failed.
  void stop_threads();

 private:
  mutable std::mutex mutex_;
  std::exception_ptr failure_;
  std::atomic<std::size_t> running_count_ = 0;
  std::stop_source stop_source_;
  std::vector<std::jthread> threads_;
};

}  // namespace flatlog::bench
