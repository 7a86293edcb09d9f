#include "bench/group_scheduler.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <thread>

namespace flatlog::bench {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Nanoseconds kDelayNs = GroupScheduler::kTakeoverDelayNs;

// Returns the groups that the thread acquires, in order, without releasing any.
std::vector<std::size_t> acquire_all_groups(GroupScheduler& scheduler, std::size_t thread_index, Nanoseconds now_ns) {
  std::vector<std::size_t> group_indexes;
  for (int attempt = 0; attempt < 100; ++attempt) {
    if (const auto group_index = scheduler.acquire_group(thread_index, now_ns)) group_indexes.push_back(*group_index);
  }
  return group_indexes;
}

TEST(GroupSchedulerTest, ThreadTakesItsDueGroupsByEarliestDeadline) {
  GroupScheduler scheduler(1, 4);
  EXPECT_THAT(acquire_all_groups(scheduler, 0, 100), IsEmpty());
  scheduler.release_group(0, 30);
  scheduler.release_group(1, 101);
  scheduler.release_group(2, 10);
  EXPECT_THAT(acquire_all_groups(scheduler, 0, 100), ElementsAre(2, 0));
}

TEST(GroupSchedulerTest, StalledThreadDelaysOnlyTheGroupThatItHolds) {
  GroupScheduler scheduler(3, 9);
  for (const std::size_t group_index : {1, 4, 7}) scheduler.release_group(group_index, 0);
  ASSERT_EQ(scheduler.acquire_group(1, 0), 1);
  EXPECT_THAT(acquire_all_groups(scheduler, 2, kDelayNs - 1), IsEmpty());
  EXPECT_THAT(acquire_all_groups(scheduler, 2, kDelayNs), ElementsAre(4, 7));
}

TEST(GroupSchedulerTest, BackloggedThreadTakesOverOnlyAMuchLaterGroup) {
  GroupScheduler scheduler(2, 4);
  scheduler.release_group(0, 90 * kDelayNs);
  scheduler.release_group(1, 85 * kDelayNs);
  scheduler.release_group(3, 70 * kDelayNs);
  EXPECT_THAT(acquire_all_groups(scheduler, 0, 100 * kDelayNs), ElementsAre(3, 0, 1));
}

TEST(GroupSchedulerTest, NoTwoThreadsHoldOneGroup) {
  constexpr std::size_t kThreadCount = 4;
  constexpr int kStepCount = 100'000;
  std::array<int, 5> step_counts{};
  GroupScheduler scheduler(kThreadCount, step_counts.size());
  for (std::size_t index = 0; index < step_counts.size(); ++index) scheduler.release_group(index, 0);
  const auto run_steps = [&](std::size_t thread_index) {
    for (int count = 0; count < kStepCount;) {
      const std::optional<std::size_t> group_index = scheduler.acquire_group(thread_index, kSecond);
      if (!group_index) continue;
      ++step_counts.at(*group_index);
      scheduler.release_group(*group_index, ++count % 2 == 0 ? 0 : kSecond);
    }
  };
  {
    std::array<std::jthread, kThreadCount> threads;
    for (std::size_t index = 0; index < kThreadCount; ++index) threads.at(index) = std::jthread(run_steps, index);
  }
  EXPECT_EQ(std::reduce(step_counts.begin(), step_counts.end()), kThreadCount * kStepCount);
}

}  // namespace
}  // namespace flatlog::bench
