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

TEST(RandomRunTest, DatagramFaultRunsAreRepeatableAndExerciseTheDatagramPath) {
  std::uint64_t command_count = 0;
  DatagramCounts total;
  for (std::uint64_t seed = kFirstDatagramFaultSeed; seed < kFirstDatagramFaultSeed + 10; ++seed) {
    const RunSummary summary = run_random_simulation(seed);
    EXPECT_EQ(run_random_simulation(seed), summary) << "seed " << seed;
    command_count += summary.command_count;
    total.attempt_count += summary.datagrams.attempt_count;
    total.retransmission_count += summary.datagrams.retransmission_count;
    total.preemption_count += summary.datagrams.preemption_count;
  }
  EXPECT_GT(total.attempt_count, command_count / 5);
  EXPECT_GT(total.retransmission_count, total.attempt_count / 10);
  EXPECT_GT(total.preemption_count, 50);
}

TEST(RandomRunTest, EmbeddedStateMachineKeepsAllProperties) {
  for (std::uint64_t seed = kEmbeddedSeedOffset; seed < kEmbeddedSeedOffset + 20; ++seed) {
    EXPECT_NO_THROW(run_random_simulation(seed)) << "seed " << seed;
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
