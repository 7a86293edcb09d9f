#include "base/record_queue.h"

#include <deque>
#include <thread>
#include <vector>

#include "support/property.h"

namespace flatlog {
namespace {

using Record = std::vector<std::byte>;

class RecordQueueTest : public ::testing::Test {
 protected:
  Arena arena_{kMebibyte};
  RecordQueue queue_{arena_, 256};
};

TEST_F(RecordQueueTest, RecordIsVisibleOnlyAfterPublication) {
  ASSERT_TRUE(queue_.push_record(std::uint64_t{7}));
  EXPECT_TRUE(queue_.peek_record().empty());
  EXPECT_FALSE(queue_.has_records());
  queue_.publish_records();
  EXPECT_TRUE(queue_.has_records());
  EXPECT_EQ(load_struct<std::uint64_t>(queue_.peek_record()), 7);
}

TEST_F(RecordQueueTest, SpaceIsReusableOnlyAfterRelease) {
  for (std::uint64_t value = 0; value < 16; ++value) ASSERT_TRUE(queue_.push_record(value));
  queue_.publish_records();
  ASSERT_FALSE(queue_.peek_record().empty());
  queue_.pop_record();
  EXPECT_FALSE(queue_.push_record(std::uint64_t{16}));
  queue_.release_records();
  EXPECT_TRUE(queue_.push_record(std::uint64_t{16}));
}

TEST_F(RecordQueueTest, PreloadVisitsUnreleasedRecordsUpToTheWrap) {
  const auto preload_values = [&] {
    std::vector<std::uint64_t> values;
    const bool has_records = RecordQueue::preload_queues<std::uint64_t>(
        std::array{&queue_},
        [&](const std::byte* record) { values.push_back(load_optimistically<std::uint64_t>(record)); });
    EXPECT_EQ(has_records, queue_.has_records());
    return values;
  };
  const Record payload(60);
  for (const std::uint64_t value : {1, 2, 3}) ASSERT_TRUE(queue_.push_record(value, payload));
  EXPECT_TRUE(preload_values().empty());
  queue_.publish_records();
  EXPECT_EQ(preload_values(), (std::vector<std::uint64_t>{1, 2, 3}));
  ASSERT_FALSE(queue_.peek_record().empty());
  queue_.pop_record();
  queue_.release_records();
  ASSERT_TRUE(queue_.push_record(std::uint64_t{4}, payload));
  queue_.publish_records();
  EXPECT_EQ(preload_values(), (std::vector<std::uint64_t>{2, 3}));
}

TEST(RecordQueuePropertyTest, DeliversRecordsInOrderAndAcceptsAnySizeWhenEmpty) {
  expect_property([] {
    Arena arena(kMebibyte);
    RecordQueue queue(arena, generate_uniform<std::size_t>(32, 600));
    std::deque<Record> expected;
    for (const auto& [size_choice, other_choice] :
         *rc::gen::arbitrary<std::vector<std::pair<std::size_t, std::size_t>>>()) {
      const MutableBytes space = queue.append_record(1 + size_choice % queue.get_max_record_bytes());
      RC_ASSERT(!(space.empty() && expected.empty()));
      if (!space.empty()) {
        expected.emplace_back(space.size(), static_cast<std::byte>(other_choice));
        copy_bytes(space, expected.back());
        queue.publish_records();
      }
      for (std::size_t count = other_choice % 3; count > 0 && !expected.empty(); --count) {
        RC_ASSERT(std::ranges::equal(queue.peek_record(), expected.front()));
        queue.pop_record();
        expected.pop_front();
      }
      queue.release_records();
      RC_ASSERT(queue.has_records() == !expected.empty());
    }
  });
}

TEST(RecordQueueConcurrencyTest, ConsumerThreadReceivesEveryRecordIntact) {
  constexpr std::uint64_t kRecordCount = 50'000;
  const auto make_payload = [](std::uint64_t value) { return Record(value % 100, static_cast<std::byte>(value)); };
  Arena arena(kMebibyte);
  RecordQueue queue(arena, 16 * kKibibyte);
  const std::jthread producer([&] {
    for (std::uint64_t value = 0; value < kRecordCount; ++value) {
      while (!queue.push_record(value, make_payload(value))) std::this_thread::yield();
      queue.publish_records();
    }
  });
  std::size_t mismatch_count = 0;
  for (std::uint64_t value = 0; value < kRecordCount; ++value) {
    while (queue.peek_record().empty()) std::this_thread::yield();
    const Bytes record = queue.peek_record();
    if (load_struct<std::uint64_t>(record) != value ||
        !std::ranges::equal(record.subspan(sizeof(value)), make_payload(value))) {
      ++mismatch_count;
    }
    queue.pop_record();
    queue.release_records();
  }
  EXPECT_EQ(mismatch_count, 0);
}

}  // namespace
}  // namespace flatlog
