#include "node/frontend/datagram_channel_table.h"

#include <gtest/gtest.h>

#include <thread>

#include "protocol/datagram_messages.h"
#include "support/memory_connection.h"

namespace flatlog {
namespace {

class DatagramChannelTableTest : public testing::Test {
 protected:
  DatagramChannelTableTest() { connection_.info = {.identity = 42, .remote = {.host = {1}}}; }

  std::uint64_t open_channel(std::size_t slot_index) { return table_.open_channel(slot_index, connection_, 1, {7}); }

  Arena arena_{kGibibyte};
  MemoryConnection connection_;
  DatagramChannelTable table_{arena_, 2, UINT64_MAX};
};

TEST_F(DatagramChannelTableTest, FindsOnlyTheCurrentChannelOfASlot) {
  EXPECT_FALSE(table_.find_channel(0));
  const std::uint64_t old_id = open_channel(1);
  const std::uint64_t new_id = open_channel(1);
  EXPECT_GT(new_id, old_id);
  const DatagramChannelInfo info = table_.find_channel(new_id).value_or(DatagramChannelInfo{});
  EXPECT_EQ(std::tuple(info.identity, info.client_token, info.remote_host), std::tuple(42, 7, IpAddress{1}));
  for (const std::uint64_t id : {old_id, new_id - 1, new_id + 1}) EXPECT_FALSE(table_.find_channel(id));
  table_.close_channel(1);
  EXPECT_FALSE(table_.find_channel(new_id));
  EXPECT_GT(open_channel(1), new_id);
}

TEST_F(DatagramChannelTableTest, ReplayWindowAcceptsEachOfTheLast32NumbersOnce) {
  const std::uint64_t id = open_channel(0);
  EXPECT_FALSE(table_.accept_packet_number(id, 0));
  for (const std::uint64_t number : {2, 1, 33, 100, 69, 99, 101, (1 << 24) - 1}) {
    EXPECT_TRUE(table_.accept_packet_number(id, number)) << number;
    EXPECT_FALSE(table_.accept_packet_number(id, number)) << number;
    EXPECT_FALSE(table_.accept_packet_number(id, number < 100 ? 2 : 68)) << number;
  }
  EXPECT_FALSE(table_.accept_packet_number(open_channel(0), kChannelNumberLimit + 1));
}

// A worker can stall between find_channel and accept_packet_number.
TEST_F(DatagramChannelTableTest, PacketOfAReplacedChannelDoesNotMoveTheNewWindow) {
  for (int other_count = 0; other_count < 300; ++other_count) {
    const std::uint64_t old_id = open_channel(0);
    for (int count = 0; count < other_count; ++count) open_channel(1);
    const std::uint64_t new_id = open_channel(0);
    ASSERT_FALSE(table_.accept_packet_number(old_id, 1000)) << "other_count=" << other_count;
    ASSERT_TRUE(table_.accept_packet_number(new_id, 1));
  }
}

TEST_F(DatagramChannelTableTest, ConcurrentWorkersAcceptEachNumberOnce) {
  constexpr std::uint64_t kPacketCount = 100'000;
  const std::uint64_t id = open_channel(0);
  std::atomic<std::uint64_t> accepted_count = 0;
  const auto accept_packets = [&] {
    for (std::uint64_t number = 1; number <= kPacketCount; ++number) {
      if (table_.accept_packet_number(id, number)) accepted_count.fetch_add(1, std::memory_order_relaxed);
    }
  };
  {
    const std::array workers{std::jthread(accept_packets), std::jthread(accept_packets), std::jthread(accept_packets)};
  }
  EXPECT_EQ(accepted_count, kPacketCount);
}

TEST_F(DatagramChannelTableTest, ConcurrentReaderNeverSeesTheKeysOfAnotherChannel) {
  std::atomic<std::uint64_t> current_id = open_channel(0);
  const std::jthread owner([&](const std::stop_token& stop_token) {
    for (std::size_t count = 0; !stop_token.stop_requested(); ++count) {
      if (count % 2 == 0) table_.close_channel(0);
      current_id.store(open_channel(0), std::memory_order_relaxed);
      if (count % 4 == 0) std::this_thread::yield();
    }
  });
  for (int found_count = 0; found_count < 10'000;) {
    const std::uint64_t id = current_id.load(std::memory_order_relaxed);
    const std::optional<DatagramChannelInfo> info = table_.find_channel(id);
    if (!info) continue;
    ++found_count;
    ASSERT_EQ(info->keys.receiving, connection_.derive_packet_keys(id).receiving);
  }
}

TEST_F(DatagramChannelTableTest, PacketIsRejectedAfterAnyNumberOfReplacements) {
  const std::uint64_t old_id = open_channel(0);
  for (int count = 1; count <= 600; ++count) {
    open_channel(0);
    ASSERT_FALSE(table_.accept_packet_number(old_id, 1000)) << "count=" << count;
  }
}

}  // namespace
}  // namespace flatlog
