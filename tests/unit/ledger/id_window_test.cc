#include "ledger/id_window.h"

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "base/random.h"

namespace flatlog::ledger::card {
namespace {

constexpr std::int64_t kRetentionS = 600;
constexpr std::int64_t kDayS = 86'400;

// The queue of outcomes, as the ledger keeps it.
class IdWindowTest : public testing::Test {
 protected:
  void advance_time(std::int64_t duration_s) {
    time_.now_s += duration_s;
    window_.advance_time(time_);
    while (!outcomes_.empty() && window_.may_remove_outcome(outcomes_.front(), time_)) {
      window_.record_removal(outcomes_.front(), time_);
      removed_times_s_.insert(outcomes_.front());
      outcomes_.pop_front();
    }
    // Otherwise an idle leader would append entries forever.
    if (!outcomes_.empty()) {
      EXPECT_GT(window_.get_removal_time_s(outcomes_.front(), time_), time_.now_s);
    }
  }

  bool try_add_outcome(std::int64_t origin_time_s) {
    if (window_.is_too_old(origin_time_s) || window_.may_remove_outcome(origin_time_s, time_)) return false;
    outcomes_.push_back(origin_time_s);
    return true;
  }

  // Sends one message per second with the wall clocks' time.
  void expect_service(std::int64_t duration_s) {
    for (std::int64_t count = 0; count < duration_s; ++count) {
      advance_time(1);
      ASSERT_TRUE(try_add_outcome(time_.now_s + window_.get_lag_s()));
    }
  }

  IdWindow window_;
  IdWindow::Time time_{1'800'000'000, kRetentionS};
  std::deque<std::int64_t> outcomes_;
  std::set<std::int64_t> removed_times_s_;
};

TEST_F(IdWindowTest, LagKeepsAtMostTwoRetentionsOfOutcomes) {
  for (const std::int64_t lag_s : {std::int64_t{0}, kRetentionS / 2, kRetentionS + 91, kRetentionS + 92, 7 * kDayS}) {
    advance_time(kDayS);
    window_.set_lag_s(lag_s);
    expect_service(4 * kRetentionS);
    EXPECT_EQ(outcomes_.size(), kRetentionS + 1 + (lag_s <= kRetentionS + 91 ? lag_s : kWallClockLagStepS)) << lag_s;
  }
}

TEST_F(IdWindowTest, LagThatIsLoggedTooHighDoesNotShortenTheRetention) {
  window_.set_lag_s(kDayS + kWallClockLagStepS);
  const std::int64_t origin_time_s = time_.now_s + kDayS;
  ASSERT_TRUE(try_add_outcome(origin_time_s));
  advance_time(kRetentionS);
  EXPECT_EQ(outcomes_.size(), 1);
  EXPECT_TRUE(try_add_outcome(origin_time_s));
}

TEST_F(IdWindowTest, PeriodsOfWrongClocksDeclineNoLaterMessage) {
  for (const std::int64_t lag_days : {365, 0, 1, 3650, 0, 2, 30, 0, 3}) {
    window_.set_lag_s(lag_days * kDayS);
    expect_service(2 * kRetentionS);
  }
}

TEST_F(IdWindowTest, RemovedOriginTimeIsNeverAcceptedAgain) {
  Random random(1);
  const auto draw_s = [&](std::int64_t limit_s) { return static_cast<std::int64_t>(random() % limit_s); };
  for (int step = 0; step < 20'000; ++step) {
    if (step % 50 == 0) window_.set_lag_s(draw_s(3) * draw_s(20'000));
    if (step % 700 == 0) time_.retention_s = 1 + draw_s(2 * kRetentionS);
    advance_time(draw_s(10));
    const std::int64_t origin_time_s = time_.now_s + (draw_s(2) * window_.get_lag_s()) + 100 - draw_s(300);
    if (try_add_outcome(origin_time_s)) {
      ASSERT_FALSE(removed_times_s_.contains(origin_time_s));
    }
    if (step % 100 != 0) continue;
    for (const std::int64_t time_s : removed_times_s_) ASSERT_TRUE(window_.is_too_old(time_s));
  }
  EXPECT_GT(removed_times_s_.size(), 1000);
}

}  // namespace
}  // namespace flatlog::ledger::card
