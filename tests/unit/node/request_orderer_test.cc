#include "node/sequencer/request_orderer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

namespace flatlog {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint64_t kGenerationStep = 1U << 24U;
constexpr std::uint64_t kChannelId = kGenerationStep;

class RequestOrdererTest : public testing::Test {
 protected:
  static constexpr std::size_t kBufferBytes = 4096;

  struct Record {
    RequestRecord header;
    std::array<std::uint32_t, 16> payload{};
  };

  // Returns the numbers that are admitted as a result. Payloads differ in size and content.
  std::vector<std::uint32_t> deliver_request(std::uint32_t number, std::uint32_t min_number = 1,
                                             std::uint64_t channel_id = kChannelId) {
    Record record{{{.connection_token = channel_id,
                    .request_number = number,
                    .request_number_offset = static_cast<std::uint16_t>(number - min_number)}}};
    record.payload.fill(number);
    const Bytes bytes = std::as_bytes(std::span(&record, 1)).first(sizeof(RequestRecord) + number % 16 * 4);
    std::vector<std::uint32_t> numbers;
    if (orderer_.order_request(bytes) == RequestOrderer::Position::kNext) numbers.push_back(number);
    for (Bytes held; !(held = orderer_.take_successor(record.header.requester)).empty();) {
      const Requester& requester = RecordQueue::get_header<RequestRecord>(held).requester;
      numbers.push_back(requester.request_number);
      const std::vector<std::uint32_t> expected(numbers.back() % 16, numbers.back());
      EXPECT_EQ(requester.connection_token, channel_id);
      EXPECT_TRUE(std::ranges::equal(held.subspan(sizeof(RequestRecord)), std::as_bytes(std::span(expected))));
    }
    return numbers;
  }

  Arena arena_{kGibibyte};
  Counter repeat_count_;
  RequestOrderer orderer_{arena_, 2, kBufferBytes, repeat_count_};
};

TEST_F(RequestOrdererTest, AdmitsEachNumberOnceAndInOrder) {
  EXPECT_THAT(deliver_request(3), IsEmpty());
  EXPECT_THAT(deliver_request(3), IsEmpty());
  EXPECT_THAT(deliver_request(1), ElementsAre(1));
  EXPECT_THAT(deliver_request(2), ElementsAre(2, 3));
  EXPECT_EQ(repeat_count_.get(), 0);
  for (const std::uint32_t number : {1, 2, 3}) EXPECT_THAT(deliver_request(number), IsEmpty());
  EXPECT_EQ(repeat_count_.get(), 3);
}

TEST_F(RequestOrdererTest, MinimumSkipsMissingAndHeldNumbers) {
  EXPECT_THAT(deliver_request(2), IsEmpty());
  EXPECT_THAT(deliver_request(3), IsEmpty());
  EXPECT_THAT(deliver_request(5, 3), ElementsAre(3));
  EXPECT_THAT(deliver_request(2), IsEmpty());
  EXPECT_THAT(deliver_request(4), ElementsAre(4, 5));
}

TEST_F(RequestOrdererTest, LaterChannelOfASlotStartsAgainAndEndsTheEarlierOne) {
  EXPECT_THAT(deliver_request(2), IsEmpty());
  EXPECT_THAT(deliver_request(1, 1, kChannelId + kGenerationStep), ElementsAre(1));
  EXPECT_THAT(deliver_request(1), IsEmpty());
  EXPECT_THAT(deliver_request(2), IsEmpty());
  EXPECT_THAT(deliver_request(2, 1, kChannelId + kGenerationStep), ElementsAre(2));
}

TEST_F(RequestOrdererTest, OverwrittenRequestIsAdmittedOnlyWhenItIsSentAgain) {
  EXPECT_THAT(deliver_request(2), IsEmpty());
  for (std::size_t count = 0; count < kBufferBytes / sizeof(RequestRecord); ++count)
    deliver_request(9, 1, kChannelId + 1);
  EXPECT_THAT(deliver_request(1), ElementsAre(1));
  EXPECT_THAT(deliver_request(2), ElementsAre(2));
}

TEST_F(RequestOrdererTest, RandomCopiesOfTwoChannelsThatOverflowTheBufferKeepTheOrder) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is repeatable.
  std::array<std::uint32_t, 2> next_numbers{1, 1};
  for (int step = 0; step < 100'000; ++step) {
    const std::size_t slot_index = random() % 2;
    std::uint32_t& next_number = next_numbers.at(slot_index);
    const std::uint32_t min_number = next_number - std::min<std::uint32_t>(next_number - 1, random() % 8);
    for (const std::uint32_t number :
         deliver_request(min_number + random() % 64, min_number, kChannelId + slot_index)) {
      ASSERT_EQ(number, next_number++);
    }
  }
  EXPECT_THAT(next_numbers, testing::Each(testing::Gt(500)));
}

}  // namespace
}  // namespace flatlog
