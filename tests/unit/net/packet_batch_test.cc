#include "io/packet_batch.h"

#include <gmock/gmock.h>

#include <vector>

namespace flatlog {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using ChannelIds = std::vector<std::uint64_t>;

constexpr PacketRoute kRoute{.remote = {.host = {1}, .port = 1}, .accepts_bundles = true};

// The body of each packet repeats its channel id.
ChannelIds get_channel_ids(const Datagram& datagram) {
  ChannelIds ids;
  visit_packets(datagram, [&](const Datagram& packet) {
    ids.push_back(load_struct<PacketHeader>(packet.bytes).channel_id);
    EXPECT_THAT(packet.bytes.subspan(sizeof(PacketHeader)), testing::Each(static_cast<std::byte>(ids.back())));
    EXPECT_EQ(packet.remote, datagram.remote);
  });
  return ids;
}

class PacketBatchTest : public testing::Test {
 protected:
  void add_packet(std::uint64_t channel_id, std::size_t size_bytes = 100, const PacketRoute& route = kRoute) {
    std::ranges::fill(batch_.get_next_body(), static_cast<std::byte>(channel_id));
    batch_.add_packet(route, nullptr, {}, {.channel_id = channel_id}, size_bytes - sizeof(PacketHeader));
  }

  std::vector<ChannelIds> take_channel_ids() {
    std::vector<ChannelIds> ids;
    for (const Datagram& datagram : batch_.take_datagrams()) ids.push_back(get_channel_ids(datagram));
    return ids;
  }

  PacketBatch<8> batch_;
};

TEST_F(PacketBatchTest, SinglePacketIsNoBundle) {
  add_packet(1);
  EXPECT_EQ(batch_.take_datagrams().front().bytes.size(), 100);
  EXPECT_TRUE(batch_.is_empty());
}

TEST_F(PacketBatchTest, BundleIsAZeroChannelIdAndEachPacketAfterItsSize) {
  add_packet(1, 30);
  add_packet(2, 300);
  const Bytes bytes = batch_.take_datagrams().front().bytes;
  ASSERT_EQ(bytes.size(), 342);
  EXPECT_EQ(load_struct<std::uint64_t>(bytes), 0);
  EXPECT_EQ(load_struct<std::uint16_t>(bytes.subspan(8)), 30);
  EXPECT_EQ(load_struct<std::uint64_t>(bytes.subspan(10)), 1);
  EXPECT_EQ(load_struct<std::uint16_t>(bytes.subspan(40)), 300);
  EXPECT_EQ(load_struct<std::uint64_t>(bytes.subspan(42)), 2);
}

TEST_F(PacketBatchTest, BundleHasAtMostTheSizeOfADatagramAndKeepsTheOrder) {
  for (const std::size_t size_bytes : {694, 694}) add_packet(1, size_bytes);
  for (const std::size_t size_bytes : {694, 695}) add_packet(2, size_bytes);
  add_packet(3);
  EXPECT_THAT(take_channel_ids(), ElementsAre(ChannelIds{1, 1}, ChannelIds{2}, ChannelIds{2, 3}));
}

TEST(BundleTest, SizeFollowsTheSegmentSizeWithinItsLimits) {
  for (const std::size_t segment_bytes : {0, 536, 1448, 1460}) EXPECT_EQ(get_max_bundle_bytes(segment_bytes), 1400);
  EXPECT_EQ(get_max_bundle_bytes(8960), 8900);
  EXPECT_EQ(get_max_bundle_bytes(65'483), 8900);
}

TEST(BundleTest, PacketAboveTheMaximumSizeIsIgnored) {
  BundleBuffer buffer{};
  store_struct(MutableBytes(buffer).subspan(sizeof(kBundleMarker)), BundledPacketSize{kMaxDatagramBytes + 1});
  EXPECT_THAT(get_channel_ids({buffer}), IsEmpty());
  buffer.fill(std::byte{1});
  EXPECT_THAT(get_channel_ids({MutableBytes(buffer).first(kMaxDatagramBytes + 1)}), IsEmpty());
}

TEST_F(PacketBatchTest, OnlyPacketsOfOneRouteShareABundle) {
  add_packet(1);
  add_packet(2, 100, {{{1}, 2}, {}, true});
  add_packet(3, 100, {{{2}, 1}, {}, true});
  add_packet(4, 100, {kRoute.remote, {3}, true});
  add_packet(5);
  EXPECT_THAT(take_channel_ids(), ElementsAre(ChannelIds{1, 5}, ChannelIds{2}, ChannelIds{3}, ChannelIds{4}));
}

TEST_F(PacketBatchTest, PacketOfAChannelWithoutBundlesStaysAlone) {
  add_packet(1);
  add_packet(2, 100, {kRoute.remote});
  add_packet(3);
  EXPECT_THAT(take_channel_ids(), ElementsAre(ChannelIds{1}, ChannelIds{2}, ChannelIds{3}));
}

TEST_F(PacketBatchTest, TruncatedBundleHasOnlyItsCompletePackets) {
  add_packet(1);
  add_packet(2);
  const MutableBytes bytes = batch_.take_datagrams().front().bytes;
  for (std::size_t size_bytes = 0; size_bytes < bytes.size(); ++size_bytes) {
    EXPECT_EQ(get_channel_ids({bytes.first(size_bytes)}).size(), size_bytes < 110 ? 0 : 1) << size_bytes;
  }
  store_struct(bytes.subspan(sizeof(kBundleMarker)), BundledPacketSize{sizeof(PacketHeader) - 1});
  EXPECT_THAT(get_channel_ids({bytes}), IsEmpty());
}

}  // namespace
}  // namespace flatlog
