#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <numeric>

#include "support/fiber.h"
#include "support/simulated_network.h"

namespace flatlog {
namespace {

TEST(FiberTest, FibersRunInTheOrderOfSimulatedTime) {
  Scheduler scheduler;
  std::vector<int> order;
  const Fiber slow(scheduler, [&] {
    scheduler.sleep_for(2 * kMillisecond);
    order.push_back(2);
  });
  const Fiber fast(scheduler, [&] {
    scheduler.sleep_for(kMillisecond);
    order.push_back(1);
  });
  scheduler.schedule_after(3 * kMillisecond, [&] { order.push_back(3); });
  scheduler.sleep_for(kSecond);
  EXPECT_THAT(order, testing::ElementsAre(1, 2, 3));
}

TEST(FiberTest, DestructionUnwindsAFiberThatBlocksInACatchClause) {
  Scheduler scheduler;
  auto token = std::make_shared<int>();
  std::optional<Fiber> fiber(std::in_place, scheduler, [&] {
    const std::vector<std::shared_ptr<int>> copies = {token};
    try {
      throw Error("first");
    } catch (const Error&) {
      scheduler.sleep_for(kSecond);
    }
    *copies.front() = 1;
  });
  scheduler.sleep_for(kMillisecond);
  EXPECT_EQ(token.use_count(), 2);
  EXPECT_FALSE(std::current_exception());
  fiber.reset();
  EXPECT_EQ(token.use_count(), 1);
  EXPECT_EQ(*token, 0);
}

TEST(FiberTest, ExceptionReachesTheTest) {
  Scheduler scheduler;
  const Fiber fiber(scheduler, [] { throw Error("failed"); });
  EXPECT_THROW(scheduler.sleep_for(kMillisecond), Error);
}

class SimulatedNetworkTest : public testing::Test {
 protected:
  DialResult dial_server(Channel channel) {
    const auto dialer = client_.create_dialer();
    dialer->start_dial(address_, channel, 1);
    scheduler_.sleep_for(2 * kSecond);
    return dialer->poll_dial();
  }

  void connect_pair(Channel channel) {
    server_.start_listening();
    outgoing_ = dial_server(channel).connection;
    incoming_ = listener_->accept_connection();
  }

  TransferResult read_after(Nanoseconds delay_ns) {
    scheduler_.sleep_for(delay_ns);
    std::array<std::byte, 256> buffer{};
    return incoming_->read_bytes(buffer);
  }

  Scheduler scheduler_;
  SimulatedNetwork network_{scheduler_};
  Address address_ = make_address("node-1", 7000);
  SimulatedEndpoint server_{network_, {.host_id = 1, .replica_id = 1, .address = address_}};
  SimulatedEndpoint client_{network_, {.host_id = 2, .replica_id = 2}};
  std::unique_ptr<Listener> listener_ = server_.create_listener(std::array{Channel::kClient, Channel::kPeer});
  ConnectionPointer outgoing_;
  ConnectionPointer incoming_;
  FrameHeader frame_{.size_bytes = sizeof(FrameHeader)};
};

TEST_F(SimulatedNetworkTest, DialIsRefusedByAHostAndTimesOutWithoutOne) {
  EXPECT_EQ(dial_server(Channel::kClient).status, DialStatus::kRefused);
  network_.power_off_host(1);
  EXPECT_EQ(dial_server(Channel::kClient).status, DialStatus::kFailed);
}

TEST_F(SimulatedNetworkTest, ShortTransfersAndSmallBuffersKeepTheByteOrder) {
  network_.get_conditions().buffer_size_bytes = 16;
  network_.get_conditions().short_transfer_probability = 0.5;
  connect_pair(Channel::kClient);
  std::array<std::uint8_t, 200> sent{};
  std::iota(sent.begin(), sent.end(), 0);
  const Fiber writer(scheduler_, [&] {
    for (Bytes rest = view_bytes(sent); !rest.empty(); scheduler_.sleep_for(kMicrosecond)) {
      rest = rest.subspan(outgoing_->write_bytes(rest).size_bytes);
    }
    outgoing_.reset();
  });
  const auto poller = server_.create_poller();
  poller->add_connection(*incoming_, 7);
  std::array<std::uint8_t, 200> received{};
  std::array<std::uint64_t, 1> tokens{};
  for (MutableBytes rest = view_mutable_bytes(received); !rest.empty();) {
    ASSERT_EQ(poller->wait_readable(tokens, kSecond), 1);
    const std::size_t size_bytes = incoming_->read_bytes(rest).size_bytes;
    EXPECT_LE(size_bytes, 16);
    rest = rest.subspan(size_bytes);
  }
  EXPECT_EQ(received, sent);
  EXPECT_TRUE(read_after(kMillisecond).is_closed);
  incoming_.reset();
}

TEST_F(SimulatedNetworkTest, BlockedLinkHoldsBytesUntilItHeals) {
  connect_pair(Channel::kClient);
  network_.block_link(2, 1);
  outgoing_->write_bytes(view_bytes(frame_));
  EXPECT_EQ(read_after(kSecond).size_bytes, 0);
  network_.unblock_all_links();
  EXPECT_EQ(read_after(kMillisecond).size_bytes, sizeof(frame_));
}

TEST_F(SimulatedNetworkTest, LostHostIsNoticedOnlyAfterTheKeepaliveTimeout) {
  connect_pair(Channel::kClient);
  network_.power_off_host(2);
  outgoing_.reset();
  EXPECT_FALSE(read_after(kSecond).is_closed);
  EXPECT_TRUE(read_after(network_.get_conditions().keepalive_timeout_ns).is_closed);
}

TEST_F(SimulatedNetworkTest, PeerFramesAreLostAndDuplicatedWhole) {
  connect_pair(Channel::kPeer);
  network_.get_conditions().frame_duplication_probability = 1;
  outgoing_->write_bytes(view_bytes(frame_).first(3));
  outgoing_->write_bytes(view_bytes(frame_).subspan(3));
  EXPECT_EQ(read_after(kSecond).size_bytes, 2 * sizeof(frame_));
  network_.get_conditions().frame_loss_probability = 1;
  outgoing_->write_bytes(view_bytes(frame_));
  EXPECT_EQ(read_after(kSecond).size_bytes, 0);
}

}  // namespace
}  // namespace flatlog
