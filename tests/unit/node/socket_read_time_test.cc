#include "node/frontend/socket_read_time.h"

#include <gtest/gtest.h>

#include <array>

namespace flatlog {
namespace {

TEST(SocketReadTimeTest, EveryOtherWorkerSelectsTheSocketWithTheOldestBacklog) {
  const std::array<SocketReadTime, 4> read_times{{{900, 0}, {990, 800}, {995, 100}, {700, 0}}};
  for (const std::size_t own_index : {0, 1, 3}) EXPECT_EQ(find_oldest_socket(read_times, own_index, 1000), 2);
  EXPECT_EQ(find_oldest_socket(read_times, 2, 1000), 3);
}

TEST(SocketReadTimeTest, SocketsWithinTheLimitAreLeftToTheirWorkers) {
  const std::array<SocketReadTime, 3> read_times{{{100, 0}, {990, 800}, {900, 0}}};
  EXPECT_EQ(find_oldest_socket(read_times, 0, 800), std::nullopt);
  EXPECT_EQ(find_oldest_socket(read_times, 0, 801), 1);
}

}  // namespace
}  // namespace flatlog
