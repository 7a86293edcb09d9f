#include "io/tls_memory.h"

#include <gtest/gtest.h>
#include <openssl/err.h>

#include <atomic>
#include <latch>
#include <thread>
#include <vector>

#include "base/allocation_counter.h"

namespace flatlog {
namespace {

// OpenSSL's list of threads grows at only some thread counts, so many threads must be alive at once.
TEST(TlsMemoryTest, FirstCallOfPreparedThreadDoesNotAllocate) {
  constexpr int kThreadCount = 32;
  prepare_tls_memory();
  prepare_tls_thread();
  std::atomic<std::uint64_t> allocation_count = 0;
  std::latch finished(kThreadCount);
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      prepare_tls_thread();
      count_thread_allocations(&allocation_count);
      const TlsPoolScope pool_scope;
      EXPECT_EQ(ERR_peek_error(), 0U);
      count_thread_allocations(nullptr);
      finished.arrive_and_wait();
    });
  }
  threads.clear();
  EXPECT_EQ(allocation_count, 0U);
}

}  // namespace
}  // namespace flatlog
