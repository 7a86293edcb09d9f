#include "kafka/buffer_budget.h"

#include <gtest/gtest.h>

#include <deque>

#include "kafka/wire.h"

namespace flatlog::kafka {
namespace {

TEST(BufferBudgetTest, FetchesShrinkAndLeaveHalfForOtherMessages) {
  constexpr std::size_t kConnectionCount = 1024;
  BufferBudget budget;
  std::deque<BufferReservation> reservations;
  std::size_t total_bytes = 0;
  for (std::size_t count = 0; count < kConnectionCount; ++count) {
    const std::size_t size_bytes = reservations.emplace_back(budget).reserve_records(8 * kMebibyte);
    EXPECT_GE(size_bytes, count == 0 ? 8 * kMebibyte : 100 * kKibibyte);
    total_bytes += size_bytes;
  }
  EXPECT_LE(total_bytes, (BufferBudget::kCapacityBytes / 2) + (kConnectionCount * BufferBudget::kUnreservedBytes));
  BufferReservation(budget).reserve_message(BufferBudget::kCapacityBytes / 2);
  reservations.clear();
  EXPECT_EQ(BufferReservation(budget).reserve_records(8 * kMebibyte), 8 * kMebibyte);
}

TEST(BufferBudgetTest, FullBudgetRefusesOnlyLargeMessages) {
  BufferBudget budget;
  BufferReservation first(budget);
  BufferReservation second(budget);
  first.reserve_message(BufferBudget::kCapacityBytes + BufferBudget::kUnreservedBytes);
  second.reserve_message(BufferBudget::kUnreservedBytes);
  EXPECT_THROW(second.reserve_message(BufferBudget::kUnreservedBytes + 1), ProtocolError);
  first.reserve_message(0);
  second.reserve_message(kMaxResponseBytes);
}

}  // namespace
}  // namespace flatlog::kafka
