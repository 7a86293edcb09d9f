#pragma once

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/resource.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <thread>

#include "base/allocation_counter.h"
#include "base/check.h"
#include "os/scoped_directory.h"

namespace flatlog {

// A new directory that is removed with its contents at the end of the test.
class TestDirectory : public ScopedDirectory {
 public:
  explicit TestDirectory(const std::filesystem::path& parent = std::filesystem::temp_directory_path())
      : ScopedDirectory(create_unique_directory(parent, "flatlog-io-test")) {}
};

// The timeout only ends a test that would hang.
template <typename Predicate>
[[nodiscard]] bool wait_until(Predicate predicate) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(30);
  while (!predicate()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::microseconds(50));
  }
  return true;
}

inline bool is_readable(int descriptor, int timeout_ms = 0) {
  pollfd request{.fd = descriptor, .events = POLLIN};
  return wait_until([&] { return poll(&request, 1, timeout_ms) >= 0; }) && request.revents != 0;
}

inline auto match_error(const std::string& text) { return testing::ThrowsMessage<Error>(testing::HasSubstr(text)); }

[[gnu::noinline]] inline void touch_stack() {
  std::array<char, 1 << 17> stack;
  explicit_bzero(stack.data(), stack.size());
}

// glibc maps a thread's heap at its first call of malloc or free. The server's hot threads make it at startup.
inline void create_thread_heap() {
  void* volatile block = std::malloc(1);
  std::free(block);
}

// Runs `work`, and expects that it neither allocates nor page-faults on this thread.
template <typename Work>
void expect_no_allocation_or_fault(Work work) {
  const auto count_page_faults = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_minflt + usage.ru_majflt;
  };
  touch_stack();
  create_thread_heap();
  std::atomic<std::uint64_t> allocation_count = 0;
  count_thread_allocations(&allocation_count);
  [[maybe_unused]] const auto initial_fault_count = count_page_faults();
  work();
  [[maybe_unused]] const auto final_fault_count = count_page_faults();
  count_thread_allocations(nullptr);
  EXPECT_EQ(allocation_count.load(), 0);
#ifndef FLATLOG_SANITIZER_ALLOCATOR
  EXPECT_EQ(final_fault_count - initial_fault_count, 0);  // A sanitizer faults in its shadow memory.
#endif
}

}  // namespace flatlog
