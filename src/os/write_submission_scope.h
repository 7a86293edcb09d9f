#pragma once

#include <sys/resource.h>

#include <cstdint>

namespace flatlog {

// Encloses the system call that submits a log write, which is the only place where a spinning thread may block: a
// file system can wait for its journal there.
class WriteSubmissionScope {
 public:
  WriteSubmissionScope() = default;
  ~WriteSubmissionScope() { get_switch_count() += read_switch_count() - initial_switch_count_; }
  WriteSubmissionScope(const WriteSubmissionScope&) = delete;
  WriteSubmissionScope& operator=(const WriteSubmissionScope&) = delete;

  // The calling thread's voluntary context switches inside such scopes.
  static std::uint64_t& get_switch_count() {
    static thread_local std::uint64_t count = 0;
    return count;
  }

 private:
  static std::uint64_t read_switch_count() {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return static_cast<std::uint64_t>(usage.ru_nvcsw);
  }

  std::uint64_t initial_switch_count_ = read_switch_count();
};

}  // namespace flatlog
