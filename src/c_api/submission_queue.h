#pragma once

#include <atomic>
#include <cstring>
#include <mutex>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"
#include "c_api/spinning_lock.h"

namespace flatlog {

// The arguments of flatlog_client_submit.
struct Submission {
  Bytes payload;
  std::uint64_t token = 0;
  Nanoseconds timeout_ns = 0;
  std::uint32_t flags = 0;
};

// Takes the submissions of threads that find their session locked. Any thread may push, and one at a time may drain.
// Neither allocates.
class SubmissionQueue {
 public:
  explicit SubmissionQueue(std::size_t capacity_bytes) : pushed_(capacity_bytes), drained_(capacity_bytes) {}

  [[nodiscard]] bool is_empty() const { return count_ == 0; }

  // Limits the number of queued submissions. It is 0 at first.
  void set_max_count(std::size_t max_count) { max_count_.store(max_count, std::memory_order_relaxed); }

  // Copies the payload. Returns false if the queue is full.
  bool try_push(const Submission& submission) {
    const std::size_t record_bytes = sizeof(Submission) + submission.payload.size();
    const std::unique_lock lock = spin_or_wait_for_mutex(mutex_);
    if (count_ >= max_count_.load(std::memory_order_relaxed) || record_bytes > pushed_.size() - size_bytes_)
      return false;
    const MutableBytes record = std::span(pushed_).subspan(size_bytes_, record_bytes);
    const MutableBytes payload = record.subspan(sizeof(Submission));
    copy_bytes(payload, submission.payload);
    const Submission header{payload, submission.token, submission.timeout_ns, submission.flags};
    std::memcpy(record.data(), &header, sizeof(header));
    size_bytes_ += record_bytes;
    ++count_;
    return true;
  }

  // Passes the submissions to `visit` in order. Pushes continue meanwhile, into the other buffer.
  template <typename Visitor>
  void drain_submissions(Visitor visit) {
    std::unique_lock lock = spin_or_wait_for_mutex(mutex_);
    pushed_.swap(drained_);
    Bytes records = std::span(drained_).first(std::exchange(size_bytes_, 0));
    count_ = 0;
    lock.unlock();
    while (!records.empty()) {
      Submission submission;
      std::memcpy(&submission, records.data(), sizeof(submission));
      visit(submission);
      records = records.subspan(sizeof(Submission) + submission.payload.size());
    }
  }

 private:
  alignas(kCacheLineBytes) std::mutex mutex_;  // Guards the next three fields.
  std::size_t size_bytes_ = 0;
  std::atomic<std::size_t> count_ = 0;
  std::vector<std::byte> pushed_;
  std::vector<std::byte> drained_;
  alignas(kCacheLineBytes) std::atomic<std::size_t> max_count_ = 0;
};

}  // namespace flatlog
