#pragma once

#include <atomic>
#include <mutex>

#include "flatlog/client.h"
#include "flatlog/flatlog.h"
#include "os/file_descriptor.h"

namespace flatlog {

// An event loop with one session, behind a mutex. The polling thread sleeps without the mutex, so a submitting
// thread writes to the socket itself and no thread is woken on the way out. The methods are those of flatlog.h.
class SharedSession {
 public:
  SharedSession(const std::filesystem::path& config_path, const flatlog_client_options& options);

  // Returns false after `timeout_ns`, or as soon as the replicas reject the client. Call before sharing the object.
  bool wait_until_ready(Nanoseconds timeout_ns);

  std::int32_t submit_request(Bytes payload, std::uint64_t token, Nanoseconds timeout_ns, std::uint32_t flags);
  std::int32_t poll_completions(std::span<flatlog_completion> completions, Nanoseconds timeout_ns);
  void describe_cluster(flatlog_error* error);
  void shut_down();
  void close_session();

 private:
  std::unique_lock<std::mutex> acquire_mutex();

  // The caller of these two holds mutex_.
  std::int32_t take_completions(std::span<flatlog_completion> completions);
  void wake_poller();

  // Returns false if a signal ended the sleep.
  bool sleep_until_readable(Nanoseconds timeout_ns);

  Client client_;
  std::unique_ptr<EventLoop> loop_;
  SessionHandle session_;
  int wait_descriptor_;
  EventSemaphore wake_signal_;
  std::atomic<std::uint32_t> contender_count_ = 0;  // Threads inside acquire_mutex. Each sends what is due.

  std::mutex mutex_;                     // Guards *loop_ and the following fields.
  std::span<const Completion> untaken_;  // The rest of the last EventLoop::poll.
  std::size_t unfinished_count_ = 0;
  Nanoseconds wake_time_ns_ = 0;  // When the polling thread's sleep ends; 0 if it is awake or signaled.
  Nanoseconds last_write_time_ns_ = 0;
  bool is_flush_due_ = false;  // An undeferred request waits for a contender's write.
  bool is_shut_down_ = false;
};

}  // namespace flatlog
