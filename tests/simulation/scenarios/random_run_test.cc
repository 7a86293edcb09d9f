#include "simulation/random_run.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>

#include "simulation/history.h"
#include "simulation/seed_sweep.h"

namespace flatlog {
namespace {

TEST(RandomRunTest, SameSeedGivesTheSameRun) {
  RunSummary previous;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    const RunSummary summary = run_random_simulation(seed);
    EXPECT_EQ(run_random_simulation(seed), summary) << "seed " << seed;
    EXPECT_NE(summary, previous);
    previous = summary;
  }
}

TEST(SeedSweepTest, ReportsExceptionsAndSignalsAndRunsTheOtherSeeds) {
  const SweepResult result = run_sweep({.first_seed = 1, .last_seed = 20, .job_count = 2}, [](std::uint64_t seed) {
    require_property(seed != 3, "expected failure");
    if (seed == 7) CHECK(std::raise(SIGKILL) == 0);
  });
  EXPECT_EQ(result.seed_count, 20);
  EXPECT_THAT(result.failures, testing::ElementsAre(testing::FieldsAre(3, "expected failure"),
                                                    testing::FieldsAre(7, testing::HasSubstr("signal 9"))));
}

}  // namespace
}  // namespace flatlog
