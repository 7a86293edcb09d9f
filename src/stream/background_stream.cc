#include "stream/background_stream.h"

#include <pthread.h>

#include <csignal>

namespace flatlog {
namespace {

constexpr Nanoseconds kSourceTimeoutNs = 10 * kMillisecond;  // Bounds the wait for the thread's end.
constexpr std::size_t kBufferBytes = BackgroundStream::kQueueLimitBytes + (512 * kKibibyte);

}  // namespace

BackgroundStream::BackgroundStream(const SourceFactory& open_source, DisconnectHandler on_disconnect)
    : on_disconnect_(std::move(on_disconnect)),
      source_(open_source([this](const Disconnect& disconnect) { handle_disconnect(disconnect); })),
      status_(source_->get_status()),
      queue_{.status = status_} {  // NOLINT(bugprone-throw-keyword-missing)
  // The source is past a batch when the thread appends it, so that must not fail.
  entries_.reserve(kBufferBytes);
  queue_.entries.reserve(kBufferBytes);
}

Bytes BackgroundStream::read_entries(Nanoseconds timeout_ns) {
  entries_.clear();
  const Nanoseconds start_time_ns = get_monotonic_ns();
  for (Nanoseconds remaining_ns = std::max<Nanoseconds>(timeout_ns, 0); !status_.is_finished;) {
    if (!is_running_ && !queue_.is_error_final) start_thread();
    report_disconnects();
    if (take_queue(remaining_ns)) {
      stop_thread();
      report_disconnects();
      // The thread may have succeeded in the meantime.
      if (take_queue(0)) {
        queue_.is_error_final = false;
        std::rethrow_exception(std::exchange(queue_.error, nullptr));
      }
    }
    remaining_ns = std::max<Nanoseconds>(timeout_ns, 0) - (get_monotonic_ns() - start_time_ns);
    if (!entries_.empty() || remaining_ns <= 0) break;
  }
  return entries_;
}

bool BackgroundStream::take_queue(Nanoseconds timeout_ns) {
  std::unique_lock lock(mutex_);
  // The limit keeps the deadline from overflowing.
  has_news_.wait_for(lock, std::chrono::nanoseconds(std::min(timeout_ns, kNoDeadline / 2)), [&] {
    return !queue_.entries.empty() || queue_.error || !queue_.disconnects.empty() || queue_.status.is_finished;
  });
  // They are reported first, because their handler may throw.
  if (!queue_.disconnects.empty() && timeout_ns > 0) return false;
  CHECK(entries_.empty() && queue_.status.previous.index >= status_.previous.index);
  entries_.swap(queue_.entries);
  status_ = queue_.status;
  if (entries_.size() >= kQueueLimitBytes) has_space_.notify_one();
  return entries_.empty() && queue_.error;
}

void BackgroundStream::start_thread() {
  is_running_ = true;
  try {
    thread_ = std::jthread([this](const std::stop_token& stop_token) { run_thread(stop_token); });
  } catch (...) {
    is_running_ = false;
    throw;
  }
}

void BackgroundStream::stop_thread() {
  thread_ = {};
  is_running_ = false;
}

void BackgroundStream::run_thread(const std::stop_token& stop_token) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  pthread_setname_np(pthread_self(), "subscription");
  do {
    std::unique_lock lock(mutex_);
    has_space_.wait(lock, stop_token, [&] { return queue_.entries.size() < kQueueLimitBytes; });
  } while (!stop_token.stop_requested() && receive_entries());
}

bool BackgroundStream::receive_entries() {
  Bytes entries;
  std::exception_ptr error;
  bool is_final = false;
  try {
    entries = source_->read_entries(kSourceTimeoutNs);
  } catch (const IndexNotRetained&) {
    error = std::current_exception();
  } catch (const ClusterUnavailable&) {
    error = std::current_exception();
  } catch (...) {
    error = std::current_exception();
    is_final = true;
  }
  const LogStreamStatus status = source_->get_status();
  {
    const std::scoped_lock lock(mutex_);
    CHECK_LE(queue_.entries.size() + entries.size(), queue_.entries.capacity());
    queue_.entries.insert(queue_.entries.end(), entries.begin(), entries.end());
    if (error || status.is_served || status.previous != queue_.status.previous) queue_.error = error;
    queue_.status = status;
    queue_.is_error_final = is_final;
  }
  if (!entries.empty() || error || status.is_finished) has_news_.notify_one();
  return !is_final && !status.is_finished;
}

void BackgroundStream::handle_disconnect(const Disconnect& disconnect) {
  if (!on_disconnect_) return;
  if (!is_running_) return on_disconnect_(disconnect);
  const std::scoped_lock lock(mutex_);
  if (queue_.disconnects.size() == kMaxQueuedDisconnectCount) queue_.disconnects.pop_front();
  queue_.disconnects.push_back(disconnect);
  has_news_.notify_one();
}

void BackgroundStream::report_disconnects() {
  for (std::size_t count = 0; count < kMaxQueuedDisconnectCount; ++count) {
    std::unique_lock lock(mutex_);
    if (queue_.disconnects.empty()) return;
    const Disconnect disconnect = std::move(queue_.disconnects.front());
    queue_.disconnects.pop_front();
    lock.unlock();
    on_disconnect_(disconnect);
  }
}

void BackgroundStream::seek_after_entry(const EntryId& previous) {
  stop_thread();
  source_->seek_after_entry(previous);
  discard_queue();
}

void BackgroundStream::discard_queue() {
  queue_.entries.clear();
  queue_.error = nullptr;
  queue_.is_error_final = false;
  status_ = queue_.status = source_->get_status();
}

std::optional<SnapshotInfo> BackgroundStream::download_snapshot(const SnapshotHandler& handle_snapshot) {
  stop_thread();
  // A needless seek would make the source forget what it knows of the position's term.
  if (queue_.status.previous != status_.previous) source_->seek_after_entry(status_.previous);
  discard_queue();
  report_disconnects();
  const std::optional<SnapshotInfo> info = source_->download_snapshot(handle_snapshot);
  discard_queue();
  return info;
}

}  // namespace flatlog
