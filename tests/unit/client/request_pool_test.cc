#include "client/request_pool.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <deque>
#include <fstream>

#include "support/storage_harness.h"

namespace flatlog {
namespace {

std::size_t read_address_space_bytes() {
  std::size_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count;
  return page_count * getpagesize();
}

// A program may have a blocking client for each of its threads.
TEST(RequestPoolTest, SmallestPoolTakesNoHugePage) {
  constexpr std::size_t kPoolCount = 256;
  const std::size_t initial_bytes = read_address_space_bytes();
  std::deque<RequestPool> pools;
  while (pools.size() < kPoolCount) pools.emplace_back(1, kMaxCommandBytes);
  EXPECT_LT(read_address_space_bytes(), initial_bytes + (kPoolCount * 256 * kKibibyte));
}

TEST(RequestPoolTest, PayloadsSurviveReuseOfAllBlocks) {
  for (const std::size_t pool_bytes : {4 * kMaxCommandBytes, kMebibyte}) {
    RequestPool pool(pool_bytes / 128, pool_bytes);
    std::deque<std::pair<Request*, std::vector<std::byte>>> requests;
    for (std::size_t count = 0; count < 5000; ++count) {
      const std::vector<std::byte> payload = make_random_bytes(count % 7 == 0 ? 0 : count * 97 % 1500, count);
      Request* request = nullptr;
      while ((request = pool.allocate_request(payload)) == nullptr) {
        std::swap(requests.front(), requests.at(count % requests.size()));
        const auto& [freed_request, expected] = requests.front();
        std::vector<std::byte> copy(freed_request->payload_size_bytes);
        pool.copy_payload(*freed_request, copy);
        ASSERT_EQ(copy, expected);
        pool.free_request(*freed_request);
        requests.pop_front();
      }
      requests.emplace_back(request, payload);
    }
  }
}

}  // namespace
}  // namespace flatlog
