// Rates are a tenth of production's and come from a tenth of its gateways, so all times are realistic.
#include "simulation/overload_model.h"

#include <gtest/gtest.h>

#include "support/known_issue.h"

namespace flatlog {
namespace {

using Conditions = OverloadModel::Conditions;
using Result = OverloadModel::Result;

constexpr double kPeakRate = 30'000;
constexpr double kCapacity = 70'000;
constexpr std::size_t kGatewayCount = 200;

// The library refuses no session without unfinished requests, so one request of each gateway waits in addition.
constexpr Nanoseconds compute_round_ns(double capacity) {
  return static_cast<Nanoseconds>(kGatewayCount * kSecond / capacity);
}

// A queue that only the gateways see is held at their target.
constexpr Nanoseconds kMaxNetworkP99Ns = ConcurrencyLimiter::kMaxQueueNs + 50 * kMillisecond;

void check_short_network_queue(Nanoseconds p99_ns, Nanoseconds goal_ns) {
  EXPECT_LE(p99_ns, kMaxNetworkP99Ns);
  check_known_issue(p99_ns <= goal_ns, "a queue in the network stays at 250 ms");
}

double get_capacity(const Conditions& conditions) {
  return std::min({conditions.network_capacity, conditions.input_capacity, conditions.commit_capacity});
}

class OverloadControllerTest : public testing::Test {
 protected:
  // Returns when the allowance of a new leader has ended.
  void start_model(const Conditions& conditions) {
    model_.conditions = conditions;
    ASSERT_EQ(model_.run_for(kSecond).count_refusals(), 0);
  }

  Result run_at(double offered_rate, Nanoseconds duration_ns) {
    model_.conditions.offered_rate = offered_rate;
    return model_.run_for(duration_ns);
  }

  // Returns the number of refusals.
  std::size_t stall_for(bool Conditions::* flag, Nanoseconds duration_ns, Nanoseconds recovery_ns) {
    model_.conditions.*flag = true;
    const std::size_t count = model_.run_for(duration_ns).count_refusals();
    model_.conditions.*flag = false;
    return count + model_.run_for(recovery_ns).count_refusals();
  }

  [[nodiscard]] bool is_overloaded() const { return model_.get_controller().get_request_interval_ns() != 0; }

  OverloadModel model_{kGatewayCount};
};

struct Bottleneck {
  const char* name;
  Conditions conditions;
  double overload_factor = 10;  // Of the normal rate.
  Nanoseconds max_p99_ns = 5 * kMillisecond;
  Nanoseconds max_recovery_ns = 100 * kMillisecond;
  Nanoseconds max_onset_ns = 300 * kMillisecond;
};

void PrintTo(const Bottleneck& bottleneck, std::ostream* stream) { *stream << bottleneck.name; }

class BottleneckTest : public OverloadControllerTest, public testing::WithParamInterface<Bottleneck> {};

TEST_P(BottleneckTest, WaitIsBoundedAtNearlyFullGoodputAndRefusalsEndSoon) {
  const auto& [name, conditions, overload_factor, max_p99_ns, max_recovery_ns, max_onset_ns] = GetParam();
  start_model(conditions);
  run_at(overload_factor * conditions.offered_rate, max_onset_ns);
  for (int second = 0; second < 10; ++second) {
    const Result result = model_.run_for(kSecond);
    EXPECT_LE(result.ok_p99_ns, max_p99_ns) << "second=" << second;
    EXPECT_GE(result.goodput, 0.9 * get_capacity(conditions)) << "second=" << second;
    EXPECT_GT(result.count_refusals(), 0);
  }

  run_at(conditions.offered_rate, max_recovery_ns);
  EXPECT_EQ(model_.run_for(500 * kMillisecond).count_refusals(), 0);
  EXPECT_FALSE(is_overloaded());
}

TEST_P(BottleneckTest, GatewayFarBelowItsShareIsNotRefused) {
  const Conditions& conditions = GetParam().conditions;
  start_model(conditions);
  run_at(GetParam().overload_factor * conditions.offered_rate, GetParam().max_onset_ns);
  model_.conditions.light_rate = get_capacity(conditions) / kGatewayCount / 5;
  OverloadModel::Counts light;
  for (int count = 0; count < 20; ++count) {
    model_.conditions.is_disk_paused = count % 2 == 1;
    const Result result = model_.run_for(count % 2 == 1 ? 5 * kMillisecond : 400 * kMillisecond);
    light = {light.offered_count + result.light.offered_count, light.refused_count + result.light.refused_count};
  }
  EXPECT_GT(light.offered_count, 20);
  EXPECT_LE(light.refused_count, light.offered_count / 100);
}

const Conditions kNetworkBottleneck{.offered_rate = 12'000,
                                    .network_capacity = 15'000,
                                    .round_trip_ns = 3 * kMillisecond,
                                    .reply_delay_ns = 2 * kMillisecond};

const Bottleneck kBottlenecks[] = {
    {"Worker", {.input_capacity = kCapacity}},
    {"WorkerJustBelowTheRate", {.input_capacity = kCapacity}, 2.6},
    {"Sequencer", {.input_capacity = 200'000, .commit_capacity = kCapacity}},
    {"Link", {.offered_rate = 10'000, .commit_capacity = 20'000}},
    // A gateway hears from the leader only every 25 ms.
    {"SlowLink", {.offered_rate = 4'000, .commit_capacity = 7'500}, 10, 5 * kMillisecond, 200 * kMillisecond},
    {"Disk", {.commit_capacity = kCapacity, .write_duration_ns = 500 * kMicrosecond}},
    // Without load, a commit takes 3 to 6 ms.
    {"SlowDisk", {.commit_capacity = kCapacity, .write_duration_ns = 3 * kMillisecond}, 10, 16 * kMillisecond},
    {"LinkWithGatewaysThatIgnoreTheInterval",
     {.offered_rate = 10'000, .commit_capacity = 20'000, .has_limiters = false}},
    {"WorkerWithTheOldLibrary", {.input_capacity = kCapacity, .has_old_library = true}},
    {"LinkWithTheOldLibrary", {.offered_rate = 10'000, .commit_capacity = 20'000, .has_old_library = true}},
    {"NetworkInFrontOfTheLeader", kNetworkBottleneck, 2.5, kMaxNetworkP99Ns, 2 * kSecond, 3 * kSecond},
};

INSTANTIATE_TEST_SUITE_P(All, BottleneckTest, testing::ValuesIn(kBottlenecks), testing::PrintToStringParamName());

TEST_F(OverloadControllerTest, KnownIssueQueueInFrontOfTheLeaderIsLong) {
  start_model(kNetworkBottleneck);
  run_at(30'000, 3 * kSecond);
  check_short_network_queue(model_.run_for(kSecond).ok_p99_ns, 80 * kMillisecond + compute_round_ns(15'000));
}

TEST_F(OverloadControllerTest, GoodputWithAVaryingWriteDurationStaysInALongOverloadOfTheWorkers) {
  // This load is too low to give a typical delay.
  start_model({.offered_rate = 20, .input_capacity = kCapacity, .write_duration_ns = 3 * kMillisecond});
  run_at(2 * kCapacity, kSecond);
  for (int second = 0; second < 15; ++second) {
    double goodput = 0;
    for (int count = 0; count < 50; ++count) {
      model_.conditions.write_duration_ns = (count % 2 == 0 ? 2 : 4) * kMillisecond;
      goodput += model_.run_for(20 * kMillisecond).goodput / 50;
    }
    EXPECT_GE(goodput, 0.9 * kCapacity) << "second=" << second;
  }
}

TEST_F(OverloadControllerTest, LoadThatStartsAfterAnIdleTimeOnASlowDiskCausesNoRefusal) {
  start_model({.query_fraction = 0.02, .write_duration_ns = 6 * kMillisecond});
  for (int count = 0; count < 10; ++count) {
    run_at(0, kSecond);
    ASSERT_EQ(run_at(10 * kPeakRate, 100 * kMillisecond).count_refusals(), 0) << "count=" << count;
  }
}

TEST_F(OverloadControllerTest, RepeatedStallsAndBurstsCauseNoRefusal) {
  start_model({.input_capacity = kCapacity});
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(stall_for(&Conditions::is_disk_paused, 40 * kMillisecond, 10 * kMillisecond), 0);
  }
  for (int count = 0; count < 50; ++count) {
    EXPECT_EQ(stall_for(&Conditions::are_gateways_paused, 20 * kMillisecond, 100 * kMicrosecond), 0);
  }
}

TEST_F(OverloadControllerTest, LongerCommitsWithSpareCapacityCauseNoRefusal) {
  start_model({});
  for (const Nanoseconds round_trip_ns : {10 * kMillisecond, 18 * kMillisecond, 60 * kMillisecond, kMillisecond}) {
    model_.conditions.round_trip_ns = round_trip_ns;
    EXPECT_EQ(model_.run_for(kSecond).count_refusals(), 0) << round_trip_ns;
  }
  model_.conditions.write_duration_ns = 40 * kMillisecond;
  EXPECT_EQ(model_.run_for(kSecond).count_refusals(), 0);
}

TEST_F(OverloadControllerTest, GraduallyRisingCommitDelayCausesNoRefusal) {
  for (const double rate : {2'000.0, kPeakRate}) {
    for (const int duration_ms : {3'000, 1'000, 500, 100}) {
      start_model({.offered_rate = rate});
      std::size_t refusal_count = 0;
      for (int count = 0; count < duration_ms; ++count) {
        model_.conditions.round_trip_ns += 30 * kMillisecond / duration_ms;
        refusal_count += model_.run_for(kMillisecond).count_refusals();
      }
      EXPECT_EQ(refusal_count + model_.run_for(kSecond).count_refusals(), 0) << rate << " " << duration_ms;
    }
  }
}

TEST_F(OverloadControllerTest, ConstantCommitDelayOf400MsCausesNoRefusal) {
  start_model({.round_trip_ns = 400 * kMillisecond});
  EXPECT_EQ(model_.run_for(5 * kSecond).count_refusals(), 0);
}

TEST_F(OverloadControllerTest, RefusalsEndAfterCommitsBecomeLongerThan200Ms) {
  start_model({});
  model_.conditions.round_trip_ns = 250 * kMillisecond;
  model_.run_for(5 * kSecond);
  EXPECT_EQ(model_.run_for(3 * kSecond).count_refusals(), 0);
}

TEST_F(OverloadControllerTest, RandomStallsAndDipsOfANoisyHostCauseNoRefusal) {
  const Conditions quiet{
      .input_capacity = kCapacity, .commit_capacity = kCapacity, .write_duration_ns = 300 * kMicrosecond};
  start_model(quiet);
  std::minstd_rand random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int count = 0; count < 600; ++count) {
    Conditions& conditions = model_.conditions;
    const auto fault = random() % 5;
    const double capacity = kPeakRate * static_cast<double>(random() % 100) / 100;
    conditions.is_leader_paused = fault == 0;
    conditions.is_disk_paused = fault == 1;
    conditions.are_gateways_paused = fault == 2;
    if (fault == 3) conditions.input_capacity = capacity;
    if (fault == 4) conditions.commit_capacity = capacity;
    ASSERT_EQ(model_.run_for(static_cast<Nanoseconds>(1 + random() % 25) * kMillisecond).count_refusals(), 0) << count;
    conditions = quiet;
    ASSERT_EQ(model_.run_for(static_cast<Nanoseconds>(1 + random() % 70) * kMillisecond).count_refusals(), 0) << count;
  }
}

TEST_F(OverloadControllerTest, ShortPeriodOfLowThroughputOnASlowDiskCausesNoRefusal) {
  start_model({.commit_capacity = kCapacity, .write_duration_ns = 2 * kMillisecond});
  model_.conditions.commit_capacity = kPeakRate / 2;
  EXPECT_EQ(model_.run_for(40 * kMillisecond).count_refusals(), 0);
  model_.conditions.commit_capacity = kCapacity;
  EXPECT_EQ(model_.run_for(kSecond).count_refusals(), 0);
}

TEST_F(OverloadControllerTest, ShortDipOfCapacityAtAnUnchangedLoadCausesNoRefusal) {
  for (const double capacity : {kPeakRate / 8, kPeakRate / 2}) {
    start_model({.commit_capacity = kCapacity, .write_duration_ns = 300 * kMicrosecond});
    model_.conditions.commit_capacity = capacity;
    EXPECT_EQ(model_.run_for(40 * kMillisecond).count_refusals(), 0) << capacity;
    model_.conditions.commit_capacity = kCapacity;
    EXPECT_EQ(model_.run_for(kSecond).count_refusals(), 0) << capacity;
  }
}

TEST_F(OverloadControllerTest, ShortDipOfASlowDiskAfterARiseOfTheLoadCausesNoRefusal) {
  start_model({.offered_rate = kPeakRate / 3, .commit_capacity = kCapacity, .write_duration_ns = 2 * kMillisecond});
  EXPECT_EQ(run_at(kPeakRate, 100 * kMillisecond).count_refusals(), 0);
  model_.conditions.commit_capacity = kPeakRate / 2;
  EXPECT_EQ(model_.run_for(40 * kMillisecond).count_refusals(), 0);
  model_.conditions.commit_capacity = kCapacity;
  EXPECT_EQ(model_.run_for(kSecond).count_refusals(), 0);
}

TEST_F(OverloadControllerTest, WorkersThatLoseTheirCpusBrieflyCauseNoRefusal) {
  for (const double capacity : {kPeakRate / 8, kPeakRate / 2}) {
    start_model({.input_capacity = kCapacity});
    model_.conditions.input_capacity = capacity;
    EXPECT_EQ(model_.run_for(40 * kMillisecond).count_refusals(), 0) << capacity;
    model_.conditions.input_capacity = kCapacity;
    EXPECT_EQ(model_.run_for(kSecond).count_refusals(), 0) << capacity;
  }
}

TEST_F(OverloadControllerTest, LastingLossOfCapacityAtAnUnchangedLoadIsAnOverload) {
  for (const double capacity : {kPeakRate / 4, kPeakRate * 0.9}) {
    start_model({.commit_capacity = kCapacity});
    model_.conditions.commit_capacity = capacity;
    model_.run_for(300 * kMillisecond);
    EXPECT_TRUE(is_overloaded()) << capacity;
    model_.run_for(kSecond);
    EXPECT_LE(model_.run_for(kSecond).ok_p99_ns, 5 * kMillisecond) << capacity;
    model_.conditions.commit_capacity = kCapacity;
    model_.run_for(kSecond);
  }
}

TEST_F(OverloadControllerTest, SurgeIsDetectedAtOnceIfTheWorkersWereNearlySaturated) {
  start_model({.offered_rate = 0.85 * kCapacity, .input_capacity = kCapacity});
  model_.run_for(kSecond);
  run_at(10 * kCapacity, 15 * kMillisecond);
  EXPECT_TRUE(is_overloaded());
}

TEST_F(OverloadControllerTest, DelayOfTheDiskDoesNotExplainAQueueInFrontOfTheLog) {
  start_model({.input_capacity = kCapacity, .write_duration_ns = kMillisecond});
  model_.run_for(kSecond);
  run_at(2 * kCapacity, 30 * kMillisecond);
  EXPECT_TRUE(is_overloaded());
}

// Each refusal of the leader takes capacity from the backlog.
TEST_F(OverloadControllerTest, FirstIntervalOfALargeSurgeIsAnEqualShareOfTheCapacity) {
  start_model({.offered_rate = 10'000, .commit_capacity = 15'000});
  run_at(10 * kPeakRate, 12 * kMillisecond);
  EXPECT_GE(model_.get_controller().get_request_interval_ns(), 200 * kSecond / 15'000 / 2);
}

// Such a refusal would have waited as long as a commit.
TEST_F(OverloadControllerTest, SaturatedWorkersDoNotRefuseGatewaysThatFollowTheInterval) {
  start_model({.input_capacity = kCapacity});
  const Result result = run_at(2 * kCapacity, 500 * kMillisecond);
  EXPECT_GT(result.count_refusals(), 0);
  EXPECT_EQ(result.leader_refusal_count, 0);
}

TEST_F(OverloadControllerTest, SurgeSoonAfterAFallOfTheLoadIsDetectedAtOnce) {
  start_model({.input_capacity = kCapacity});
  run_at(kPeakRate / 10, 130 * kMillisecond);
  run_at(10 * kPeakRate, 20 * kMillisecond);
  EXPECT_TRUE(is_overloaded());
}

TEST_F(OverloadControllerTest, CommitsThatStopCauseRefusalsAfter200Ms) {
  start_model({});
  model_.conditions.is_disk_paused = true;
  EXPECT_EQ(model_.run_for(200 * kMillisecond).count_refusals(), 0);
  model_.run_for(20 * kMillisecond);
  const Result result = model_.run_for(kSecond);
  EXPECT_EQ(result.commands.refused_count, result.commands.offered_count);
  model_.conditions.is_disk_paused = false;
  model_.run_for(kSecond);
  EXPECT_FALSE(is_overloaded());
}

TEST_F(OverloadControllerTest, RefusalsEndSoonAfterALongStallAtAnyRate) {
  for (const double rate : {2'000.0, kPeakRate}) {
    start_model({.offered_rate = rate});
    EXPECT_GT(stall_for(&Conditions::is_disk_paused, 300 * kMillisecond, 100 * kMillisecond), 0) << rate;
    EXPECT_EQ(model_.run_for(kSecond).count_refusals(), 0) << rate;
  }
}

TEST_F(OverloadControllerTest, OverloadEndsOnAHostThatKeepsStalling) {
  for (const auto flag : {&Conditions::is_leader_paused, &Conditions::is_disk_paused}) {
    start_model({.input_capacity = kCapacity});
    run_at(10 * kPeakRate, 300 * kMillisecond);
    ASSERT_TRUE(is_overloaded());
    model_.conditions.offered_rate = kPeakRate;
    for (int count = 0; count < 40; ++count) stall_for(flag, 5 * kMillisecond, 10 * kMillisecond);
    EXPECT_FALSE(is_overloaded());
  }
}

TEST_F(OverloadControllerTest, FrequentShortStallsDoNotLowerTheGoodputBelowTheCapacity) {
  std::minstd_rand random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (const Conditions& conditions :
       {Conditions{.input_capacity = kCapacity}, Conditions{.commit_capacity = kCapacity}}) {
    start_model(conditions);
    run_at(4 * kPeakRate, 300 * kMillisecond);
    // Only the stalls of the bottleneck lower the capacity.
    const bool stalls_leader = conditions.input_capacity == kCapacity;
    double ok_count = 0;
    double capacity_count = 0;
    for (int count = 0; count < 400; ++count) {
      const bool is_stalled = count % 2 == 1;
      const bool pauses_leader = is_stalled && random() % 4 == 0;
      model_.conditions.is_leader_paused = pauses_leader;
      model_.conditions.is_disk_paused = is_stalled && !pauses_leader;
      const auto duration_ns = static_cast<Nanoseconds>(1 + random() % (is_stalled ? 30 : 120)) * 100 * kMicrosecond;
      const double duration_s = static_cast<double>(duration_ns) / kSecond;
      ok_count += model_.run_for(duration_ns).goodput * duration_s;
      if (!is_stalled || (stalls_leader && !pauses_leader)) capacity_count += kCapacity * duration_s;
    }
    EXPECT_GE(ok_count, 0.95 * capacity_count) << stalls_leader;
    model_.conditions = conditions;
    model_.run_for(kSecond);
  }
}

TEST_F(OverloadControllerTest, OverloadEndsOnADiskWhoseDelayRisesWithTheLoad) {
  // A write takes 2.7 ms at the peak, and 0.3 ms without load.
  start_model({.commit_capacity = kCapacity, .write_growth_ns = 300 * kMicrosecond});
  model_.run_for(kSecond);
  EXPECT_GT(run_at(10 * kPeakRate, 500 * kMillisecond).count_refusals(), 0);
  run_at(kPeakRate, 200 * kMillisecond);
  EXPECT_EQ(model_.run_for(kSecond).count_refusals(), 0);
}

TEST_F(OverloadControllerTest, OverloadThatReturnsAfterALullIsBoundedAgainAtOnce) {
  start_model({.input_capacity = kCapacity});
  run_at(4 * kPeakRate, 300 * kMillisecond);
  model_.conditions.offered_rate = kPeakRate;
  while (model_.get_controller().get_request_interval_ns() > 50 * kMicrosecond) model_.run_for(kMillisecond);
  ASSERT_TRUE(is_overloaded());
  run_at(4 * kPeakRate, 100 * kMillisecond);
  EXPECT_LE(model_.run_for(100 * kMillisecond).ok_p99_ns, 5 * kMillisecond);
}

TEST_F(OverloadControllerTest, StallAtTheStartOfAnOverloadDoesNotRaiseTheBoundForLong) {
  start_model({.commit_capacity = kCapacity});
  model_.conditions.offered_rate = 4 * kPeakRate;
  stall_for(&Conditions::is_disk_paused, 30 * kMillisecond, 1500 * kMillisecond);
  EXPECT_LE(model_.run_for(500 * kMillisecond).ok_p99_ns, 5 * kMillisecond);
}

TEST_F(OverloadControllerTest, GoodputReturnsWhenCommitsBecomeLongerInAnOverload) {
  start_model({.commit_capacity = kCapacity});
  run_at(4 * kPeakRate, 300 * kMillisecond);
  model_.conditions.round_trip_ns = 10 * kMillisecond;
  model_.run_for(2 * kSecond);
  EXPECT_GE(model_.run_for(kSecond).goodput, 0.9 * kCapacity);
}

TEST_F(OverloadControllerTest, BulkGatewayGivesWayWhetherOrNotItFollowsTheInterval) {
  for (const bool has_limiters : {true, false}) {
    start_model({.offered_rate = 10'000, .commit_capacity = kCapacity, .has_limiters = has_limiters});
    model_.conditions.bulk_rate = 3 * kCapacity;
    model_.run_for(500 * kMillisecond);
    const Result result = model_.run_for(kSecond);
    EXPECT_LE(result.commands.refused_count, result.commands.offered_count / 100) << has_limiters;
    EXPECT_GE(result.goodput, 0.9 * kCapacity) << has_limiters;
    EXPECT_LE(result.ok_p99_ns, 5 * kMillisecond) << has_limiters;
    model_.conditions.bulk_rate = 0;
    model_.run_for(500 * kMillisecond);
  }
}

// Half of the requests to saturated workers are queries. Returns how many commands are served for each.
double measure_commands_per_query(std::size_t gateway_count, bool has_old_library) {
  OverloadModel model(gateway_count);
  model.conditions = {.query_fraction = 0.5, .input_capacity = kCapacity, .has_old_library = has_old_library};
  model.run_for(kSecond);
  model.conditions.offered_rate = 10 * kPeakRate;
  model.run_for(300 * kMillisecond);
  const Result result = model.run_for(kSecond);
  EXPECT_GE(result.goodput, 0.9 * kCapacity);
  const auto count_served = [](const OverloadModel::Counts& counts) {
    return static_cast<double>(counts.offered_count - counts.refused_count);
  };
  return count_served(result.commands) / count_served(result.queries);
}

TEST(QueryPriorityTest, QueriesGiveWayToCommands) {
  EXPECT_GT(measure_commands_per_query(kGatewayCount, true), 5);
  EXPECT_GT(measure_commands_per_query(20, false), 5);
}

// The library sends a session's only request, and a refusal costs the workers as much as an answer.
TEST(QueryPriorityTest, KnownIssueQueriesOfSessionsWithOneRequestDoNotGiveWay) {
  check_known_issue(measure_commands_per_query(kGatewayCount, false) > 5, "queries get as much as commands");
}

TEST_F(OverloadControllerTest, OverloadOfOnlyQueriesIsBounded) {
  start_model({.query_fraction = 1, .input_capacity = kCapacity});
  run_at(10 * kPeakRate, kSecond);
  const Result result = model_.run_for(kSecond);
  EXPECT_LE(result.ok_p99_ns, 5 * kMillisecond);
  EXPECT_GE(result.goodput, 0.9 * kCapacity);
}

TEST(OverloadControllerFewGatewaysTest, BurstOrLongStallIsNotRefused) {
  OverloadModel model(8);
  model.conditions = {.offered_rate = kPeakRate / 10, .commit_capacity = kPeakRate};
  model.run_for(kSecond);
  model.conditions.bulk_rate = 500 * kPeakRate;  // Work for 500 ms.
  EXPECT_EQ(model.run_for(kMillisecond).count_refusals(), 0);
  model.conditions.bulk_rate = 0;
  EXPECT_EQ(model.run_for(kSecond).count_refusals(), 0);
  model.conditions.is_disk_paused = true;
  EXPECT_EQ(model.run_for(kSecond).count_refusals(), 0);
  model.conditions.is_disk_paused = false;
  EXPECT_EQ(model.run_for(kSecond).count_refusals(), 0);
}

TEST(OverloadControllerFewGatewaysTest, PipeliningWithFullWindowsIsNotRefused) {
  for (const std::size_t gateway_count : {1, 8, 11}) {
    for (const std::size_t window_size : {256, 1024, 16'384}) {
      OverloadModel model(gateway_count);
      model.conditions = {.offered_rate = kPeakRate / 10, .commit_capacity = kPeakRate / 2};
      model.run_for(kSecond);
      model.conditions.offered_rate = 100 * kPeakRate;
      model.conditions.max_unanswered_count = static_cast<double>(gateway_count * window_size) / 10;
      EXPECT_EQ(model.run_for(2 * kSecond).count_refusals(), 0)
          << "gateway_count=" << gateway_count << " window_size=" << window_size;
    }
  }
}

TEST(OverloadControllerFewGatewaysTest, WindowsThatFillSlowlyAreNotRefused) {
  OverloadModel model(2);
  model.conditions = {.offered_rate = kPeakRate / 2, .commit_capacity = kPeakRate};
  model.run_for(kSecond);
  model.conditions.offered_rate = 1.25 * kPeakRate;
  EXPECT_EQ(model.run_for(500 * kMillisecond).count_refusals(), 0);
  model.conditions.offered_rate = kPeakRate;
  EXPECT_EQ(model.run_for(kSecond).count_refusals(), 0);
}

TEST(OverloadControllerFewGatewaysTest, QueueThatKeepsGrowingIsAnOverload) {
  for (const std::size_t gateway_count : {2, 4, 11}) {
    OverloadModel model(gateway_count);
    model.conditions = {.offered_rate = kPeakRate / 4, .commit_capacity = kPeakRate / 2};
    model.run_for(kSecond);
    model.conditions.offered_rate = kPeakRate;
    model.run_for(kSecond);
    const Result result = model.run_for(kSecond);
    EXPECT_LE(result.ok_p99_ns, 5 * kMillisecond) << gateway_count;
    EXPECT_GE(result.goodput, 0.9 * kPeakRate / 2) << gateway_count;
  }
}

TEST_F(OverloadControllerTest, StallOf40MsAnywhereCausesNoRefusalWithAnySpareCapacity) {
  for (const double utilization : {0.5, 0.75, 0.9, 0.97}) {
    const double capacity = kPeakRate / utilization;
    for (const Conditions& conditions :
         {Conditions{.network_capacity = capacity}, Conditions{.input_capacity = capacity},
          Conditions{.commit_capacity = capacity}}) {
      start_model(conditions);
      for (const auto flag :
           {&Conditions::is_leader_paused, &Conditions::is_disk_paused, &Conditions::are_gateways_paused}) {
        EXPECT_EQ(stall_for(flag, 40 * kMillisecond, 2 * kSecond), 0)
            << "utilization=" << utilization << " input_capacity=" << conditions.input_capacity
            << " commit_capacity=" << conditions.commit_capacity
            << " pauses_gateways=" << (flag == &Conditions::are_gateways_paused);
      }
    }
  }
}

TEST_F(OverloadControllerTest, FrequentShortPausesOfTheLeaderCauseNoRefusal) {
  start_model({.input_capacity = kCapacity});
  for (int count = 0; count < 500; ++count) {
    ASSERT_EQ(stall_for(&Conditions::is_leader_paused, 900 * kMicrosecond, 19 * kMillisecond), 0) << count;
  }
}

TEST_F(OverloadControllerTest, RefusalsEndAfterThePathHasGraduallyBecomeLonger) {
  for (const auto delay : {&Conditions::round_trip_ns, &Conditions::reply_delay_ns}) {
    start_model({});
    for (int count = 0; count < 300; ++count) {
      model_.conditions.*delay += 400 * kMicrosecond;
      model_.run_for(kMillisecond);
    }
    model_.run_for(5 * kSecond);
    EXPECT_EQ(model_.run_for(3 * kSecond).count_refusals(), 0);
  }
}

TEST_F(OverloadControllerTest, KnownIssueLongPausesOfTheLeaderCauseRefusalsBelowItsCapacity) {
  start_model({.input_capacity = 3 * kPeakRate});
  std::size_t refusal_count = 0;
  for (int count = 1; count <= 24; ++count) {
    refusal_count +=
        stall_for(&Conditions::is_leader_paused, 30 * kMillisecond, (count % 12 == 0 ? 600 : 5) * kMillisecond);
  }
  check_known_issue(refusal_count == 0, "a series of pauses causes refusals at half of the mean capacity");
}

TEST_F(OverloadControllerTest, KnownIssueRisingCommitDelayCausesRefusals) {
  start_model({});
  std::size_t refusal_count = 0;
  for (int count = 0; count < 300; ++count) {
    model_.conditions.round_trip_ns += 400 * kMicrosecond;
    refusal_count += model_.run_for(kMillisecond).count_refusals();
  }
  check_known_issue(refusal_count == 0, "a rising commit delay looks like an overload");
}

TEST(OverloadControllerFewGatewaysTest, KnownIssueCallerThatQuicklyRaisesItsDepthIsRefused) {
  OverloadModel model(1);
  model.conditions = {.offered_rate = 0, .network_capacity = 5'000, .window_size = 1, .fills_windows = true};
  model.run_for(kSecond);
  for (int count = 0; count < 200; ++count) {
    model.conditions.window_size += 20;
    model.run_for(kMillisecond);
  }
  model.run_for(5 * kSecond);
  check_known_issue(model.run_for(kSecond).count_refusals() == 0, "the retries of a constant depth keep the limit");
}

TEST_F(OverloadControllerTest, KnownIssueQueueStaysLongInALongOverloadOfTheNetwork) {
  start_model({.offered_rate = 7'000, .network_capacity = 8'000, .round_trip_ns = kMillisecond});
  run_at(16'000, 3 * kSecond);
  Nanoseconds p99_ns = 0;
  for (int second = 0; second < 60; ++second) p99_ns = std::max(p99_ns, model_.run_for(kSecond).ok_p99_ns);
  check_short_network_queue(p99_ns, 4 * compute_round_ns(8'000));
}

TEST(OverloadControllerSlowQueriesTest, WaitIsBoundedForAnyNumberOfGateways) {
  for (const std::size_t gateway_count : {2, 32, 2000}) {
    OverloadModel model(gateway_count);
    model.conditions = {.offered_rate = 200, .query_fraction = 1, .query_capacity = 100};
    model.run_for(kSecond);
    const Result result = model.run_for(5 * kSecond);
    EXPECT_LE(result.ok_p99_ns, (gateway_count == 2 ? 700 : 300) * kMillisecond) << gateway_count;
    EXPECT_GE(result.goodput, 90) << gateway_count;
  }
}

TEST(OverloadControllerSlowQueriesTest, WaitOfOneGatewayAtALowRateIsBounded) {
  OverloadModel model(2);
  model.conditions = {.offered_rate = 40, .query_fraction = 1, .query_capacity = 20};
  EXPECT_LE(model.run_for(10 * kSecond).ok_p99_ns, 1500 * kMillisecond);
  EXPECT_GE(model.run_for(10 * kSecond).goodput, 18);
}

TEST(OverloadControllerFewGatewaysTest, KnownIssueQueueOfOverflowingWindowsIsLong) {
  OverloadModel model(4);
  model.conditions = {.offered_rate = 100, .network_capacity = 2'000, .window_size = 1024};
  model.run_for(kSecond);
  model.conditions.offered_rate = 1e6;
  model.run_for(4 * kSecond);
  const Result result = model.run_for(kSecond);
  EXPECT_GE(result.goodput, 1'800);
  check_short_network_queue(result.ok_p99_ns, 60 * kMillisecond);
}

TEST(OverloadControllerFewGatewaysTest, GatewayIsNotStarvedByACallerWithAFullWindow) {
  OverloadModel model(3);
  model.conditions = {.offered_rate = 1'000, .commit_capacity = 20'000};
  model.run_for(kSecond);
  model.conditions.bulk_window_size = 4'000;
  EXPECT_EQ(model.run_for(5 * kSecond).count_refusals(), 0);
}

TEST(OverloadControllerFewGatewaysTest, QueriesAreNotStarvedByACallerWithAFullWindowOfQueries) {
  OverloadModel model(2);
  model.conditions = {.offered_rate = 200, .query_fraction = 1, .query_capacity = 2'000};
  model.run_for(kSecond);
  model.conditions.offered_rate = 0;
  model.run_for(kSecond);
  model.conditions.offered_rate = 200;
  model.conditions.bulk_window_size = 1'600;
  EXPECT_EQ(model.run_for(10 * kSecond).count_refusals(), 0);
}

TEST(OverloadControllerFewGatewaysTest, QueueThatGrowsSlowlyIsBounded) {
  OverloadModel model(4);
  model.conditions = {.offered_rate = 10'300, .network_capacity = 10'000};
  for (int second = 0; second < 30; ++second) EXPECT_LE(model.run_for(kSecond).ok_p99_ns, 350 * kMillisecond) << second;
}

bool has_refusals_on_slower_path(int delay_ms) {
  OverloadModel model(2);
  model.conditions = {.offered_rate = 3'000};
  model.run_for(kSecond);
  model.conditions.network_capacity = 0;
  model.run_for(400 * kMillisecond);
  // The connection starts slowly, so a queue stands at first.
  model.conditions = {.offered_rate = 3'000, .network_capacity = 1'000, .reply_delay_ns = delay_ms * kMillisecond};
  model.run_for(kSecond);
  model.conditions.network_capacity = 1e6;
  model.run_for((delay_ms < 250 ? 5 : 40) * kSecond);
  return model.run_for(5 * kSecond).count_refusals() > 0;
}

TEST(OverloadControllerFewGatewaysTest, PathThatIsSlowerAfterAnOutageCarriesTheWholeLoad) {
  for (const int delay_ms : {20, 70, 150, 350, 700}) {
    EXPECT_FALSE(has_refusals_on_slower_path(delay_ms)) << "delay_ms=" << delay_ms;
  }
}

TEST(OverloadControllerFewGatewaysTest, PathNearTheTargetDelayCarriesTheWholeLoad) {
  for (const int delay_ms : {205, 230, 250, 265, 280}) {
    EXPECT_FALSE(has_refusals_on_slower_path(delay_ms)) << "delay_ms=" << delay_ms;
  }
}

// A retransmission on the connection delays all later replies.
TEST(OverloadControllerFewGatewaysTest, KnownIssueLongPathWithLossesStaysLimited) {
  OverloadModel model(2);
  model.conditions = {.offered_rate = 3'000};
  model.run_for(kSecond);
  std::size_t refusal_count = 0;
  for (int count = 0; count < 30; ++count) {
    model.conditions.reply_delay_ns = 1200 * kMillisecond;
    model.run_for(100 * kMillisecond);
    model.conditions.reply_delay_ns = 275 * kMillisecond;
    refusal_count = model.run_for(1200 * kMillisecond).count_refusals();
  }
  check_known_issue(refusal_count == 0, "a session takes the retransmissions on an idle path for a queue");
}

// Sessions near their minimum limit cannot shorten the queue, so a probe with a lower target alone would mislead them.
TEST(OverloadControllerManyGatewaysTest, QueueOfSessionsNearTheirMinimumLimitIsNotTakenForAPath) {
  OverloadModel model(200);
  model.conditions = {.offered_rate = 1'400, .network_capacity = 2'000};
  model.run_for(2 * kSecond);
  model.conditions.offered_rate = 2'200;
  for (int second = 0; second < 60; ++second) EXPECT_LE(model.run_for(kSecond).ok_p99_ns, 400 * kMillisecond) << second;
}

TEST(OverloadControllerFewGatewaysTest, WritesOf250MsDoNotStopTheAdmissions) {
  OverloadModel model(20);
  model.conditions = {.offered_rate = 3'000, .query_fraction = 0.1};
  model.run_for(kSecond);
  model.conditions.write_duration_ns = 250 * kMillisecond;
  model.run_for(10 * kSecond);
  EXPECT_GE(model.run_for(5 * kSecond).goodput, 1'400);
}

TEST(OverloadControllerFewGatewaysTest, CallersThatReplaceEachFinishedRequestAreNotRefused) {
  for (const std::size_t gateway_count : {1, 8, 10}) {
    for (const std::size_t window_size : {256, 1024, 16'384}) {
      OverloadModel model(gateway_count);
      model.conditions = {.offered_rate = kPeakRate / 10, .commit_capacity = kPeakRate / 2};
      model.run_for(kSecond);
      model.conditions.offered_rate = 0;
      model.conditions.fills_windows = true;
      model.conditions.window_size = window_size / 10;
      EXPECT_EQ(model.run_for(2 * kSecond).count_refusals(), 0)
          << "gateway_count=" << gateway_count << " window_size=" << window_size;
    }
  }
}

}  // namespace
}  // namespace flatlog
