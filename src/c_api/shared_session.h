#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "c_api/background_task.h"
#include "c_api/submission_queue.h"
#include "flatlog/client.h"
#include "flatlog/flatlog.h"
#include "os/file_descriptor.h"

namespace flatlog {

// An event loop with one session, behind a mutex. The polling thread sleeps without the mutex, so a submitting
// thread writes to the socket itself and no thread is woken on the way out. One that finds the mutex locked leaves its
// request in a queue for the holder. The methods are those of flatlog.h. See journal/language-clients.md.
class SharedSession {
 public:
  SharedSession(const std::filesystem::path& config_path, const flatlog_client_options& options);

  // Returns false after `timeout_ns`, or as soon as the replicas reject the client.
  bool wait_until_ready(Nanoseconds timeout_ns);

  std::int32_t submit_request(const Submission& submission);
  std::int32_t submit_batch(const std::byte* payloads, std::span<const std::uint64_t> offsets,
                            std::uint64_t first_token, Nanoseconds timeout_ns, std::uint32_t flags,
                            std::size_t& accepted_count);
  void expire_requests();
  std::int32_t poll_completions(std::span<flatlog_completion> completions, Nanoseconds timeout_ns);
  void describe_cluster(flatlog_error* error);
  void shut_down();
  void close_session();

 private:
  // Holds mutex_. It passes the queued submissions to the loop at both ends, and makes a write that is due at the end.
  class Lock {
   public:
    Lock(SharedSession& session, std::unique_lock<std::mutex> lock);
    explicit Lock(SharedSession& session) : Lock(session, session.acquire_mutex()) {}
    ~Lock();
    Lock(const Lock&) = delete;
    Lock& operator=(const Lock&) = delete;

   private:
    SharedSession& session_;
    std::unique_lock<std::mutex> lock_;
  };

  enum class SendMode : std::uint8_t { kDeferred, kPaced };

  // Of a queued submission, whose caller was told that a completion follows.
  struct Refusal {
    std::uint64_t token;
    Status status;
    Reason reason;
  };

  std::unique_lock<std::mutex> acquire_mutex();
  // Fails also if another thread waits in acquire_mutex.
  std::unique_lock<std::mutex> try_acquire_mutex();
  // Call after each push and each unlock. Either this thread or another then drains the queue.
  void serve_submissions();
  // Returns the time until it is due again.
  Nanoseconds run_background_work();
  // Returns false if a signal ended the sleep.
  bool sleep_until_readable(Nanoseconds timeout_ns);

  // The caller of these holds mutex_.
  SubmitResult pass_to_loop(const Submission& submission, SendMode mode = SendMode::kDeferred);
  Reason submit_and_schedule_write(const Submission& submission);
  void drain_submissions();
  void schedule_write(std::uint32_t flags);
  void prepare_unlock();
  void flush_requests();
  std::size_t take_completions(std::span<flatlog_completion> completions);
  void wake_poller();

  Client client_;
  std::unique_ptr<EventLoop> loop_;
  SessionHandle session_;
  std::size_t window_size_;
  int wait_descriptor_;
  bool polls_in_background_;
  EventSemaphore wake_signal_;
  SubmissionQueue submissions_;

  alignas(kCacheLineBytes) std::atomic<std::uint32_t> contender_count_ = 0;  // Threads inside acquire_mutex.
  std::mutex mutex_;                                                         // Guards *loop_ and the following fields.
  alignas(kCacheLineBytes) std::span<const Completion> untaken_;             // The rest of the last EventLoop::poll.
  std::vector<Refusal> refusals_;
  std::vector<std::shared_ptr<const void>> long_results_;  // Of the completions that were taken last.
  std::size_t unfinished_count_ = 0;                       // Includes those of untaken_ and refusals_.
  Nanoseconds wake_time_ns_ = 0;  // When the polling thread's sleep ends; 0 if it is awake or signaled.
  Nanoseconds last_write_time_ns_ = 0;
  Nanoseconds last_submit_time_ns_ = 0;
  std::size_t burst_submit_count_ = 0;  // Consecutive submits at intervals below kMinWriteIntervalNs.
  bool has_deferred_requests_ = false;
  bool is_flush_due_ = false;        // The last of the threads that contend for the mutex writes for all.
  bool has_burst_requests_ = false;  // Unsent, and no caller has promised to poll.
  bool is_flush_timer_running_ = false;
  bool is_connecting_allowed_;  // False until the first request of a lazy client.
  bool has_polled_ = false;     // Since the last background work.
  bool is_poller_waiting_ = false;
  bool is_shut_down_ = false;

  BackgroundTask background_task_;  // Last, because its thread uses the other fields.
};

}  // namespace flatlog
