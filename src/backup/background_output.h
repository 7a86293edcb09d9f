#pragma once

#include <future>
#include <vector>

#include "base/units.h"
#include "flatlog/state_machine.h"

namespace flatlog {

// Writes to another output on a second thread, so that the caller encodes while the disk writes.
class BackgroundOutput final : public SnapshotOutput {
 public:
  explicit BackgroundOutput(SnapshotOutput& output) : output_(output) {}

  void write_bytes(Bytes bytes) override {
    buffer_.insert(buffer_.end(), bytes.begin(), bytes.end());
    if (buffer_.size() >= kBufferBytes) start_write();
  }

  void flush_bytes() {
    start_write();
    write_.get();
  }

 private:
  static constexpr std::size_t kBufferBytes = 16 * kMebibyte;

  void start_write() {
    if (write_.valid()) write_.get();
    written_buffer_.swap(buffer_);
    buffer_.clear();
    write_ = std::async(std::launch::async | std::launch::deferred, [this] { output_.write_bytes(written_buffer_); });
  }

  SnapshotOutput& output_;
  std::vector<std::byte> buffer_;
  std::vector<std::byte> written_buffer_;
  std::future<void> write_;  // Last, because its destructor waits for the thread.
};

}  // namespace flatlog
