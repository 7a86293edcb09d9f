#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "stream/log_stream.h"

namespace flatlog {

// Reads another stream on its own thread, from the first read on, so that dials and timeouts do not depend on how often
// the caller reads. A read returns all entries that have arrived, and the thread waits while that is kQueueLimitBytes.
// After IndexNotRetained or ClusterUnavailable the thread keeps trying, and a read throws only what is still true.
class BackgroundStream final : public LogStream {
 public:
  using DisconnectHandler = std::function<void(const Disconnect&)>;
  using SourceFactory = std::function<std::unique_ptr<LogStream>(DisconnectHandler)>;

  static constexpr std::size_t kQueueLimitBytes = kMebibyte;
  static constexpr std::size_t kMaxQueuedDisconnectCount = 256;  // Beyond it, the oldest are dropped.

  // `on_disconnect` may be empty. It is called within this object's methods, on their thread.
  BackgroundStream(const SourceFactory& open_source, DisconnectHandler on_disconnect);
  ~BackgroundStream() override { stop_thread(); }
  BackgroundStream(const BackgroundStream&) = delete;
  BackgroundStream& operator=(const BackgroundStream&) = delete;

  Bytes read_entries(Nanoseconds timeout_ns) override;
  void seek_after_entry(const EntryId& previous) override;
  std::optional<SnapshotInfo> download_snapshot(const SnapshotHandler& handle_snapshot) override;
  // Until the next read, the caller may then use what the source uses. The queue stays.
  void stop_thread();

  [[nodiscard]] LogStreamStatus get_status() const override { return status_; }
  [[nodiscard]] const ArchiveReader* get_archive() const override { return source_->get_archive(); }
  [[nodiscard]] Nanoseconds get_monotonic_ns() const override { return source_->get_monotonic_ns(); }

 private:
  // What the thread has received since the last read.
  struct Queue {
    std::vector<std::byte> entries;
    LogStreamStatus status;       // After them.
    std::exception_ptr error;     // After them.
    bool is_error_final = false;  // It has ended the thread.
    std::deque<Disconnect> disconnects;
  };

  void start_thread();
  void run_thread(const std::stop_token& stop_token);
  // Returns false if the thread must end.
  bool receive_entries();
  void handle_disconnect(const Disconnect& disconnect);
  void report_disconnects();
  // Continues at the position of the source.
  void discard_queue();
  // Moves the queue's entries and status to the caller. Returns whether an error is next.
  bool take_queue(Nanoseconds timeout_ns);

  DisconnectHandler on_disconnect_;
  std::unique_ptr<LogStream> source_;  // The thread's while is_running_.
  std::vector<std::byte> entries_;     // Of the last read.
  LogStreamStatus status_;             // After them.
  bool is_running_ = false;            // Changes only while there is no thread.

  std::mutex mutex_;
  std::condition_variable has_news_;
  std::condition_variable_any has_space_;
  Queue queue_;
  std::jthread thread_;
};

}  // namespace flatlog
