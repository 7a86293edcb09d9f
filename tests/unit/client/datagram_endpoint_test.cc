#include "client/datagram_endpoint.h"

#include <gmock/gmock.h>

#include <deque>

namespace flatlog {
namespace {

class MergeEqualPacketsTest : public testing::Test {
 protected:
  using PacketNumbers = std::vector<std::uint64_t>;

  // Packets are numbered from 1.
  void add_packet(std::uint64_t channel_id, std::size_t size_bytes, std::uint16_t port = 1) {
    const MutableBytes bytes = MutableBytes(buffers_.emplace_back()).first(size_bytes);
    store_struct(bytes, PacketHeader{.channel_id = channel_id, .packet_number = buffers_.size()});
    packets_.push_back({bytes, {.port = port}});
  }

  // Returns the numbers of the segments of each merged datagram.
  std::vector<PacketNumbers> merge_packets() {
    std::vector<std::byte> buffer(packets_.size() * kMaxDatagramBytes);
    std::vector<PacketNumbers> result;
    for (Datagram& datagram : merge_equal_packets(packets_, buffer)) {
      PacketNumbers& numbers = result.emplace_back();
      while (!datagram.bytes.empty()) {
        const Bytes segment = take_segment(datagram.bytes, datagram.segment_size_bytes);
        numbers.push_back(load_struct<PacketHeader>(segment).packet_number);
      }
    }
    return result;
  }

 private:
  std::deque<PacketBuffer> buffers_;
  std::vector<Datagram> packets_;
};

TEST_F(MergeEqualPacketsTest, MergesOnlyPacketsOfOneSizeAndDestination) {
  add_packet(1, 100);
  add_packet(2, 200);
  add_packet(3, 100);
  add_packet(4, 100, 2);
  add_packet(5, 200);
  add_packet(6, 100);
  EXPECT_THAT(merge_packets(), testing::ElementsAre(PacketNumbers{1, 3, 6}, PacketNumbers{2, 5}, PacketNumbers{4}));
}

TEST_F(MergeEqualPacketsTest, KeepsTheOrderOfAChannel) {
  add_packet(1, 100);
  add_packet(2, 200);
  add_packet(2, 100);
  add_packet(2, 100);
  add_packet(3, 100);
  EXPECT_THAT(merge_packets(), testing::ElementsAre(PacketNumbers{1, 5}, PacketNumbers{2}, PacketNumbers{3, 4}));
}

}  // namespace
}  // namespace flatlog
