#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <set>

#include "bench/arrival_schedule.h"
#include "bench/cluster_sizing.h"
#include "bench/request_batch.h"
#include "bench/request_factory.h"
#include "bench/request_ring.h"

namespace flatlog::bench {
namespace {

constexpr std::uint64_t kUnlimitedSlots = std::numeric_limits<std::uint64_t>::max();

Workload load_example(const std::string& name) {
  return load_workload(std::filesystem::path(FLATLOG_WORKLOAD_DIRECTORY) / (name + ".toml"));
}

// Returns the number of requests of all groups by due time, for one second without warmup.
std::map<Nanoseconds, std::size_t> draw_due_times(Arrival arrival, std::uint64_t burst_size) {
  Workload workload = load_example("peak");
  workload.warmup_ns = 0;
  workload.phases = {
      {.duration_ns = kSecond, .rate = 90'000, .arrival = arrival, .burst_size = burst_size, .connection_zipf = 1}};
  std::map<Nanoseconds, std::size_t> counts;
  for (const GroupPlan& plan : plan_groups(workload, 250, kUnlimitedSlots)) {
    FastRandom random(derive_seed(1, plan.group_index, 0));
    ArrivalSchedule schedule(workload, plan);
    while (const std::optional<DueRequest> request = schedule.draw_request(random)) ++counts[request->offset_ns];
  }
  return counts;
}

double count_requests(const std::map<Nanoseconds, std::size_t>& counts) {
  return std::accumulate(counts.begin(), counts.end(), 0.0,
                         [](double sum, const auto& entry) { return sum + static_cast<double>(entry.second); });
}

TEST(ZipfSamplerTest, MatchesTheExactProbabilities) {
  constexpr int kDrawCount = 200'000;
  for (const double exponent : {0.0, 0.5, 0.99, 1.0, 1.5, 3.0, 100.0}) {
    const std::vector<double> probabilities = compute_zipf_probabilities(20, exponent);
    const ZipfSampler sampler(probabilities.size(), exponent);
    FastRandom random(1);
    std::vector<double> frequencies(probabilities.size());
    for (int draw = 0; draw < kDrawCount; ++draw) frequencies.at(sampler.draw_rank(random)) += 1.0 / kDrawCount;
    EXPECT_THAT(frequencies, testing::Pointwise(testing::DoubleNear(0.004), probabilities)) << exponent;
  }
}

TEST(ZipfSamplerTest, CoversOneRankAndFiftyMillion) {
  FastRandom random(1);
  EXPECT_EQ(ZipfSampler(1, 0.99).draw_rank(random), 0);
  const ZipfSampler sampler(50'000'000, 0.99);
  std::uint64_t max_rank = 0;
  for (int draw = 0; draw < 10'000; ++draw) max_rank = std::max(max_rank, sampler.draw_rank(random));
  EXPECT_THAT(max_rank, testing::AllOf(testing::Gt(45'000'000), testing::Lt(50'000'000)));
}

TEST(ArrivalScheduleTest, GroupsTogetherOfferTheRate) {
  EXPECT_NEAR(count_requests(draw_due_times(Arrival::kPoisson, 1)), 90'000, 1'000);
  const std::map<Nanoseconds, std::size_t> counts = draw_due_times(Arrival::kUniform, 1);
  EXPECT_EQ(count_requests(counts), 90'000);
  for (Nanoseconds previous_ns = -11'111; const auto& [offset_ns, count] : counts) {
    ASSERT_THAT(offset_ns - std::exchange(previous_ns, offset_ns), testing::AnyOf(11'111, 11'112));
  }
}

TEST(ArrivalScheduleTest, BurstIsDueAtOneInstantInAllGroups) {
  const std::map<Nanoseconds, std::size_t> counts = draw_due_times(Arrival::kBurst, 300);
  EXPECT_EQ(counts.size(), 300);
  for (const auto& [offset_ns, count] : counts) EXPECT_EQ(count, 300) << offset_ns;
}

TEST(LoadPlanTest, BalancesSkewedConnections) {
  const std::vector<GroupPlan> plans = plan_groups(load_example("peak"), 9, kUnlimitedSlots);
  std::size_t session_count = 0;
  for (const GroupPlan& plan : plans) {
    EXPECT_NEAR(plan.peak_rate, 300'000.0 / 9, 200);
    session_count += plan.window_sizes.size();
  }
  EXPECT_EQ(session_count, 2000);
}

TEST(LoadPlanTest, WindowsCoverHalfASecondWithinTheLimits) {
  Workload workload = load_example("peak");
  const std::vector<std::uint32_t> windows = compute_window_sizes(workload, kUnlimitedSlots);
  EXPECT_EQ(windows.front(), 2048);  // 3,400 requests per second.
  EXPECT_EQ(compute_window_sizes(workload, 200'000).front(), 1024);
  workload.connection_count = 1;
  const std::vector<GroupPlan> plans = plan_groups(workload, 9, kUnlimitedSlots);
  ASSERT_EQ(plans.size(), 1);
  EXPECT_THAT(plans[0].window_sizes, testing::ElementsAre(kMaxWindowSize));
}

TEST(RequestFactoryTest, FollowsTheMixAndClosesEachOpenHoldOnce) {
  const Workload workload = load_example("peak");
  Arena arena(kGibibyte);
  RequestFactory factory(workload, plan_groups(workload, 1, kUnlimitedSlots).front(), {.run_id = 1}, arena);
  std::map<std::uint64_t, ledger::Amount> open_holds;
  std::set<std::uint64_t> command_ids;
  std::map<ledger::Operation, double> counts;
  for (int count = 0; count < 50'000; ++count) {
    const PreparedRequest& prepared = factory.make_request(0, 0);
    const ledger::Request& request = prepared.request;
    ++counts[request.operation];
    if (prepared.is_query()) continue;
    ASSERT_TRUE(command_ids.insert(prepared.subject_id).second);
    if (request.operation == ledger::Operation::kHold) {
      open_holds[request.hold_id.high] = request.amount;
      factory.add_open_hold({request.hold_id.high, request.amount, 0});
    } else {
      ASSERT_LE(request.amount, open_holds.at(request.hold_id.high));
      open_holds.erase(request.hold_id.high);
    }
  }
  EXPECT_NEAR(counts[ledger::Operation::kHold], 25'000, 500);
  EXPECT_NEAR(counts[ledger::Operation::kSettle], 19'000, 500);
  EXPECT_NEAR(counts[ledger::Operation::kBalance], 1'000, 150);
}

TEST(RequestFactoryTest, NeverNamesAHoldThatIsAboutToExpire) {
  Workload workload = load_example("peak");
  workload.phases[0].mix = {0, 0, 1, 0};
  Arena arena(kGibibyte);
  RequestFactory factory(workload, plan_groups(workload, 1, kUnlimitedSlots).front(), {.run_id = 1}, arena);
  factory.add_open_hold({1000, 5, 0});
  factory.add_open_hold({2000, 5, kSecond});
  EXPECT_EQ(factory.make_request(0, workload.hold_timeout_ns - kMillisecond).request.hold_id.high, 2000);
}

TEST(RequestFactoryTest, WithInitialHoldsClosesEachOpenHoldOnceInRandomOrder) {
  Workload workload = load_example("production");
  workload.initial_hold_count = 1000;
  workload.phases[0].mix = {0, 1, 0, 0};
  Arena arena(kGibibyte);
  RequestFactory factory(workload, plan_groups(workload, 1, kUnlimitedSlots).front(), {.run_id = 1}, arena);
  std::vector<std::uint64_t> opened_ids;
  while (opened_ids.size() < workload.initial_hold_count) {
    const ledger::Request& hold = factory.make_initial_hold().request;
    ASSERT_EQ(hold.timeout_ms, 604'800'000);
    opened_ids.push_back(hold.hold_id.high);
    factory.add_open_hold({hold.hold_id.high, hold.amount, 0});
  }
  std::vector<std::uint64_t> closed_ids(opened_ids.size());
  for (std::uint64_t& id : closed_ids) id = factory.make_request(0, 3600 * kSecond).request.hold_id.high;
  const auto is_in_newer_half = [&](std::uint64_t id) { return id >= opened_ids[500]; };
  EXPECT_NEAR(static_cast<double>(std::ranges::count_if(std::span(closed_ids).first(200), is_in_newer_half)), 100, 30);
  std::ranges::sort(closed_ids);
  EXPECT_EQ(closed_ids, opened_ids);
}

TEST(LoadPlanTest, GroupsTogetherHaveAllInitialHolds) {
  std::uint64_t hold_count = 0;
  for (const GroupPlan& plan : plan_groups(load_example("production"), 250, kUnlimitedSlots))
    hold_count += plan.initial_hold_count;
  EXPECT_EQ(hold_count, 20'000'000);
}

TEST(RequestBatchTest, GroupsRequestsBySessionAndKeepsTheirOrder) {
  RequestBatch batch(5, 3);
  for (int round = 0; round < 2; ++round) {
    std::uint64_t number = 0;
    for (const std::size_t session_index : {2, 0, 2, 1, 0})
      batch.add_request({.number = number++, .session_index = session_index});
    EXPECT_TRUE(batch.is_full());
    std::vector<std::vector<std::uint64_t>> groups(1);
    while (const std::optional<BatchedRequest> request = batch.take_request()) {
      groups.back().push_back(request->number);
      if (request->is_last_of_session) groups.emplace_back();
    }
    EXPECT_EQ(groups, (std::vector<std::vector<std::uint64_t>>{{0, 2}, {1, 4}, {3}, {}}));
  }
}

TEST(RequestRingTest, ConsumesInOrderUpToTheFirstUnfinishedRequest) {
  Arena arena(kGibibyte);
  RequestRing ring(arena, 4);
  for (Nanoseconds due_ns = 0; !ring.is_full(); ++due_ns)
    ring.get_slot(ring.add_request(due_ns)).is_finished = due_ns != 2;
  std::vector<Nanoseconds> due_times_ns;
  const auto consume = [&](const RequestSlot& slot) { due_times_ns.push_back(slot.sample.due_time_ns); };
  EXPECT_EQ(ring.consume_requests(1, consume), &ring.get_slot(1));
  EXPECT_EQ(ring.consume_requests(10, consume), &ring.get_slot(2));
  EXPECT_FALSE(ring.is_full());
  ring.get_slot(2).is_finished = true;
  EXPECT_EQ(ring.consume_requests(10, consume), nullptr);
  EXPECT_THAT(due_times_ns, testing::ElementsAre(0, 1, 2, 3));
}

TEST(RequestRingTest, FindsTheOldestUnfinishedRequestAfterItsSlotsWereReused) {
  Arena arena(kGibibyte);
  RequestRing ring(arena, 4);
  constexpr Nanoseconds kUnfinishedDueNs = 7;
  for (Nanoseconds due_ns = 0; due_ns < 10; ++due_ns) {
    ring.consume_requests(due_ns, [](const RequestSlot& /*slot*/) {});
    ASSERT_FALSE(ring.is_full());
    ring.get_slot(ring.add_request(due_ns)).is_finished = due_ns < kUnfinishedDueNs;
  }
  EXPECT_EQ(ring.find_oldest_unfinished().sample.due_time_ns, kUnfinishedDueNs);
  ring.get_slot(kUnfinishedDueNs).is_finished = true;
  EXPECT_EQ(ring.find_oldest_unfinished().sample.due_time_ns, kUnfinishedDueNs + 1);
}

std::uint64_t find_override(const std::vector<std::string>& overrides, const std::string& key) {
  const auto match = std::ranges::find_if(overrides, [&](const auto& text) { return text.starts_with(key + "="); });
  return match == overrides.end() ? 0 : std::stoull(match->substr(key.size() + 1));
}

TEST(ClusterSizingTest, PeakHasTwoSecondsOfRingAndALogThatWraps) {
  const auto overrides = size_cluster(load_example("peak"), {Profile::kDisk, 5}, {128 * kGibibyte, 60 * kGibibyte});
  EXPECT_EQ(find_override(overrides, "ring_size_mib"), 256);
  EXPECT_EQ(find_override(overrides, "segment_size_mib"), 128);
  EXPECT_LT(find_override(overrides, "segment_count"), 22);  // The entries of the 30 s alone fill 22 segments.
  EXPECT_GT(find_override(overrides, "max_sessions"), 2000);
}

TEST(ClusterSizingTest, LongLivedHoldsNeedRoomOnlyForTheirGrowthDuringTheRun) {
  const auto overrides =
      size_cluster(load_example("production"), {Profile::kDisk, 5}, {128 * kGibibyte, 60 * kGibibyte});
  // 18,000 more holds are opened than closed in each of 65 s.
  EXPECT_THAT(find_override(overrides, "ledger.reserved_time_ordered_holds"),
              testing::AllOf(testing::Gt(21'170'000), testing::Lt(23'000'000)));
}

TEST(ClusterSizingTest, HighPipelinedRateKeepsMoreGeneratorCpus) {
  HostCpus host{.allowed = CpuList(32)};
  std::iota(host.allowed.begin(), host.allowed.end(), 0);
  Workload workload = load_example("capacity");
  const auto count_generator_cpus = [&] {
    return std::ranges::count(plan_cpus(workload, {.replica_count = 5}, host).at(1), ',') + 1;
  };
  EXPECT_EQ(count_generator_cpus(), 8);
  workload.phases.front().rate = 2'000'000;
  EXPECT_EQ(count_generator_cpus(), 7);
}

TEST(ClusterSizingTest, HighRateOfSeparateGatewaysGetsMoreLeaderCpus) {
  HostCpus host{.allowed = CpuList(32)};
  std::iota(host.allowed.begin(), host.allowed.end(), 0);
  Workload workload = load_example("peak");
  const auto count_leader_cpus = [&] {
    return std::ranges::count(plan_cpus(workload, {.replica_count = 5}, host).at(0), ',') + 1;
  };
  EXPECT_EQ(count_leader_cpus(), kDefaultIoThreadCount);
  workload.phases.front().rate = 1'200'000;
  EXPECT_EQ(count_leader_cpus(), 10);
  workload.shares_datagrams = true;
  EXPECT_EQ(count_leader_cpus(), 7);
}

TEST(ClusterSizingTest, RingAndEmulatedLogShrinkToFitMemory) {
  const auto overrides =
      size_cluster(load_example("capacity"), {Profile::kEmulated, 5}, {24 * kGibibyte, 64 * kGibibyte});
  const std::uint64_t log_mib =
      find_override(overrides, "segment_size_mib") * find_override(overrides, "segment_count");
  EXPECT_LT(5 * (log_mib + find_override(overrides, "ring_size_mib")), 12 * 1024);
  EXPECT_EQ(find_override(overrides, "emulated_write_latency_us"), 20);
}

}  // namespace
}  // namespace flatlog::bench
