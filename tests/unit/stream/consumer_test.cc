#include "node/stream_server/consumer.h"

#include <gtest/gtest.h>

#include "support/memory_connection.h"

namespace flatlog {
namespace {

TEST(ConsumerTest, HostThatAcknowledgesNothingLosesItsSlot) {
  const Config config;
  MemoryConnection connection;
  std::atomic<std::uint64_t> active_count = 0;
  Consumer consumer(ConnectionPointer(&connection), config, active_count, 0);
  connection.unacknowledged_duration_ns = config.subscriber_timeout_ns - 1;
  consumer.poll_connection({.now_ns = 0});
  EXPECT_EQ(active_count, 1);
  connection.unacknowledged_duration_ns += 2 * kSecond;
  consumer.poll_connection({.now_ns = 2 * kSecond});
  EXPECT_EQ(active_count, 0);
  EXPECT_TRUE(consumer.is_closed());
}

}  // namespace
}  // namespace flatlog
