#include "base/parallel.h"

#include <gmock/gmock.h>

#include <atomic>
#include <vector>

#include "base/progress_log.h"

namespace flatlog {
namespace {

TEST(ParallelTest, RunsEachTaskOnce) {
  for (const std::size_t task_count : {0, 1, 1000}) {
    std::vector<int> run_counts(task_count);
    run_in_parallel(task_count, [&](std::size_t index) { ++run_counts[index]; });
    EXPECT_THAT(run_counts, testing::Each(1));
  }
}

TEST(ParallelTest, ExceptionStopsFurtherTasksAndReachesTheCaller) {
  std::atomic<std::size_t> run_count = 0;
  const auto fail_task = [&](std::size_t /*index*/) {
    ++run_count;
    throw Error("task failed");
  };
  EXPECT_THROW(run_in_parallel(1000, fail_task), Error);
  EXPECT_LE(run_count, count_parallel_threads());
}

TEST(ProgressLogTest, StopEndsOnlyALongOperation) {
  ProgressLog progress("copying", 0, [] { throw Error("stopped"); });
  progress.add_bytes(kMebibyte);
  progress.report_progress();
  EXPECT_THROW(progress.add_bytes(16 * kMebibyte), Error);
  EXPECT_THROW(progress.report_progress(), Error);
}

}  // namespace
}  // namespace flatlog
