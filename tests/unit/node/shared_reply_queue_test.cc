#include "node/frontend/shared_reply_queue.h"

#include <gtest/gtest.h>

#include <thread>

namespace flatlog {
namespace {

// The size and every byte of the payload depend on `sequence`.
DatagramReply create_reply(std::uint64_t channel_id, Sequence sequence) {
  DatagramReply reply{.channel_id = channel_id, .header = {.sequence = sequence}, .payload = {}};
  reply.remote_port = channel_id;
  reply.header.frame = make_frame_header(RequestType::kCommand, sizeof(ReplyHeader) + sequence % (kMaxResultBytes + 1));
  reply.payload.fill(static_cast<std::byte>(sequence));
  return reply;
}

class SharedReplyQueueTest : public testing::Test {
 protected:
  static constexpr std::size_t kCapacity = 16;

  Arena arena_{kGibibyte};
  SharedReplyQueue queue_{arena_, kCapacity};
  std::array<DatagramReply, 2 * kCapacity> replies_{};
};

TEST_F(SharedReplyQueueTest, TakesOneChannelOrAShareOfThePublishedReplies) {
  for (const std::uint64_t channel_id : {1, 1, 2, 3, 4, 5, 6, 7}) queue_.push_reply(create_reply(channel_id, 1));
  EXPECT_EQ(queue_.take_replies(replies_, 1), 0);
  queue_.publish_replies();
  EXPECT_EQ(queue_.take_replies(replies_, 100), 2);
  EXPECT_EQ(queue_.take_replies(replies_, 2), 3);
  EXPECT_EQ(queue_.take_replies(std::span(replies_).first(1), 1), 1);
  EXPECT_EQ(replies_[0].channel_id, 5);
}

TEST_F(SharedReplyQueueTest, TakesOneBundleOfRepliesToOnePort) {
  for (std::uint64_t channel_id = 1; channel_id <= 13; ++channel_id) {
    DatagramReply reply = create_reply(channel_id, 1);
    reply.remote_port = channel_id / 13;
    queue_.push_reply(reply);
  }
  queue_.publish_replies();
  for (const std::size_t count : {10, 2, 1}) EXPECT_EQ(queue_.take_replies(replies_, 100), count);
}

TEST_F(SharedReplyQueueTest, SlowCommitLetsOneWorkerFillTheDatagramsOfInterleavedClients) {
  for (const std::uint32_t commit_delay_ns : {50 * kMicrosecond, 300 * kMicrosecond}) {
    for (std::uint64_t channel_id = 1; channel_id <= 12; ++channel_id) {
      DatagramReply reply = create_reply(channel_id, 1);
      reply.remote_port = channel_id % 3;
      reply.header.commit_delay_ns = commit_delay_ns;
      queue_.push_reply(reply);
    }
    queue_.publish_replies();
    EXPECT_EQ(queue_.take_replies(replies_, 100), commit_delay_ns < 100 * kMicrosecond ? 1 : 12);
    queue_.take_replies(replies_, 1);
  }
}

TEST_F(SharedReplyQueueTest, FullQueueDropsTheNewReplies) {
  for (Sequence sequence = 1; sequence <= kCapacity + 3; ++sequence) queue_.push_reply(create_reply(1, sequence));
  queue_.publish_replies();
  ASSERT_EQ(queue_.take_replies(replies_, 1), kCapacity);
  EXPECT_EQ(replies_[0].header.sequence, 1);
  EXPECT_EQ(replies_[kCapacity - 1].header.sequence, kCapacity);
}

TEST_F(SharedReplyQueueTest, ConcurrentWorkersTakeEachReplyOnceAndIntact) {
  constexpr std::size_t kReplyCount = 50'000;
  std::vector<std::atomic<int>> take_counts(kReplyCount);
  std::atomic<std::size_t> taken_count = 0;
  const auto take_replies = [&] {
    std::array<DatagramReply, 4> replies{};
    while (taken_count.load(std::memory_order_relaxed) < kReplyCount) {
      const std::size_t count = queue_.take_replies(replies, 3);
      for (const DatagramReply& reply : std::span(replies).first(count)) {
        const Sequence sequence = reply.header.sequence;
        const DatagramReply expected = create_reply(sequence / 2, sequence);
        EXPECT_TRUE(reply.channel_id == expected.channel_id &&
                    std::ranges::equal(reply.get_frame(), expected.get_frame()));
        take_counts.at(sequence).fetch_add(1, std::memory_order_relaxed);
      }
      taken_count += count;
      if (count == 0) std::this_thread::yield();
    }
  };
  {
    const std::array workers{std::jthread(take_replies), std::jthread(take_replies), std::jthread(take_replies)};
    for (Sequence sequence = 0; sequence < kReplyCount; ++sequence) {
      while (sequence - taken_count >= kCapacity) std::this_thread::yield();
      queue_.push_reply(create_reply(sequence / 2, sequence));
      queue_.publish_replies();
    }
  }
  EXPECT_EQ(std::count(take_counts.begin(), take_counts.end(), 1), kReplyCount);
}

}  // namespace
}  // namespace flatlog
