#include "node/frontend/watcher_set.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/units.h"

namespace flatlog {
namespace {

TEST(WatcherSetTest, EachWatcherIsVisitedOncePerNoticeInBoundedSteps) {
  constexpr std::size_t kSlotCount = 100'000;
  for (const std::size_t distance : {1, 7, 33'333}) {
    Arena arena(kMebibyte);
    WatcherSet watchers(arena, kSlotCount);
    std::vector<std::size_t> expected_indexes;
    for (std::size_t index = 0; index < kSlotCount; index += distance) {
      watchers.add_watcher(expected_indexes.emplace_back(index));
    }
    watchers.remove_watcher(distance);
    std::erase(expected_indexes, distance);
    EXPECT_FALSE(watchers.may_have_due_watchers());
    for (int notice = 0; notice < 2; ++notice) {
      std::vector<std::size_t> indexes;
      std::size_t call_count = 0;
      for (watchers.mark_all_due(); watchers.may_have_due_watchers(); ++call_count) {
        const std::size_t previous_count = indexes.size();
        watchers.visit_due_watchers([&](std::size_t index) { indexes.push_back(index); });
        ASSERT_LT(indexes.size() - previous_count, WatcherSet::kMaxStepCount + WatcherSet::kSlotsPerWord);
      }
      EXPECT_EQ(indexes, expected_indexes);
      EXPECT_GT(call_count, kSlotCount / WatcherSet::kSlotsPerWord / WatcherSet::kMaxStepCount);
    }
  }
}

}  // namespace
}  // namespace flatlog
