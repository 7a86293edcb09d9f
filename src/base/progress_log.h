#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <string>
#include <utility>

#include "base/logging.h"
#include "base/units.h"

namespace flatlog {

// Logs the progress of an operation every few seconds, and lets a stop end it. A short operation does neither.
class ProgressLog {
 public:
  // `total_bytes` is 0 if it is unknown. `check_stop`, if set, throws to end the operation.
  explicit ProgressLog(std::string operation, std::uint64_t total_bytes = 0, std::function<void()> check_stop = {})
      : operation_(std::move(operation)), total_bytes_(total_bytes), check_stop_(std::move(check_stop)) {}

  void add_bytes(std::uint64_t size_bytes) {
    const std::uint64_t previous_bytes = std::exchange(done_bytes_, done_bytes_ + size_bytes);
    if (done_bytes_ / kStepBytes != previous_bytes / kStepBytes) report_progress();
  }

  // Also for work between two calls of add_bytes.
  void report_progress() {
    if (done_bytes_ < kStepBytes) return;
    if (check_stop_) check_stop_();
    const auto now = std::chrono::steady_clock::now();
    if (now - last_time_ < kInterval) return;
    last_time_ = now;
    log_message(LogLevel::kInfo, "{}: {}{} MiB", operation_, done_bytes_ / kMebibyte,
                total_bytes_ == 0 ? "" : fmt::format(" of {}", total_bytes_ / kMebibyte));
  }

 private:
  static constexpr std::uint64_t kStepBytes = 16 * kMebibyte;
  static constexpr std::chrono::seconds kInterval{5};

  std::string operation_;
  std::uint64_t total_bytes_;
  std::function<void()> check_stop_;
  std::uint64_t done_bytes_ = 0;
  std::chrono::steady_clock::time_point last_time_ = std::chrono::steady_clock::now();
};

}  // namespace flatlog
