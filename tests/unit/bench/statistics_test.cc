#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>

#include "bench/run_statistics.h"
#include "bench/sampling.h"
#include "bench/status_history.h"
#include "bench/text_report.h"

namespace flatlog::bench {
namespace {

constexpr Nanoseconds kStartNs = 1000 * kSecond;

Sample make_sample(Nanoseconds due_offset_ns, Nanoseconds latency_ns, Status status = Status::kOk) {
  const Nanoseconds due_time_ns = kStartNs + due_offset_ns;
  return {.due_time_ns = due_time_ns,
          .send_time_ns = due_time_ns,
          .finish_time_ns = due_time_ns + latency_ns,
          .arrival_time_ns = due_time_ns + (latency_ns / 2),
          .status = status};
}

Nanoseconds compute_longest_gap(std::initializer_list<Sample> samples) {
  ReplyTimeline timeline(kStartNs);
  for (const Sample& sample : samples) timeline.record_sample(sample);
  return find_longest_gap(timeline.find_gaps(), {kStartNs});
}

TEST(HistogramTest, QuantilesAreWithinOnePercentAndMaximumIsExact) {
  FastRandom random(1);
  std::vector<Nanoseconds> values(100'000);
  std::array<Histogram, 2> halves;
  for (Nanoseconds& value : values) {
    value = static_cast<Nanoseconds>(std::exp(random.draw_fraction() * 25));
    halves.at(random.draw_below(2)).record_duration(value);
  }
  halves[0].merge_histogram(halves[1]);
  std::ranges::sort(values);
  for (const std::size_t rank : {1, 100, 25'000, 50'000, 99'000, 99'990, 100'000}) {
    const Nanoseconds quantile_ns = halves[0].get_quantile_ns(static_cast<double>(rank) / 1e5);
    EXPECT_GE(quantile_ns, values[rank - 1]);
    EXPECT_LE(quantile_ns, values[rank - 1] + (values[rank - 1] / 100));
  }
  EXPECT_EQ(halves[0].get_quantile_ns(1), values.back());
  EXPECT_EQ(Histogram().get_quantile_ns(0.5), 0);
}

TEST(ReplyTimelineTest, GapExcludesTimeWithoutDueRequests) {
  EXPECT_EQ(compute_longest_gap({make_sample(0, kMillisecond), make_sample(kSecond, 3 * kMillisecond)}),
            3 * kMillisecond);
}

TEST(ReplyTimelineTest, GapEndsOnlyAtAnOkReply) {
  EXPECT_EQ(compute_longest_gap({make_sample(0, 50 * kMillisecond), make_sample(0, 10 * kMillisecond),
                                 make_sample(20 * kMillisecond, kMillisecond, Status::kBusy)}),
            40 * kMillisecond);
  EXPECT_EQ(compute_longest_gap({make_sample(0, kMillisecond), make_sample(kSecond, 2 * kSecond, Status::kNotLeader)}),
            2 * kSecond);
}

TEST(StageStatisticsTest, SplitsLatencyOnOneClockAndAcrossHosts) {
  Sample sample{.due_time_ns = 100,
                .send_time_ns = 101,
                .finish_time_ns = 121,
                .read_time_ns = 103,
                .append_delay_ns = 3,
                .commit_delay_ns = 7,
                .send_delay_ns = 12};
  EXPECT_EQ(split_latency(sample), (StageTimes{1, 2, 3, 4, 5, 6}));
  sample.read_time_ns = kSecond;
  EXPECT_EQ(split_latency(sample), (StageTimes{1, 4, 3, 4, 5, 4}));
}

TEST(StageStatisticsTest, ReportsOverlappingSlowRequestsAsOneStall) {
  StageStatistics statistics(kStartNs);
  for (Nanoseconds due_ns = 0; due_ns < 40 * kMillisecond; due_ns += kMillisecond) {
    statistics.record_sample(make_sample(due_ns, (40 * kMillisecond) - due_ns));
  }
  statistics.record_sample(make_sample(kSecond, kMillisecond));
  const Json stalls = statistics.format_report().at("stalls");
  ASSERT_EQ(stalls.size(), 2);
  EXPECT_EQ(stalls[0]["latency_us"], 40'000);
  EXPECT_EQ(stalls[1]["at_s"], 1);
}

// Two phases of 1 s with one request per millisecond, which takes 100 µs unless it is due in an event.
Json make_example_report() {
  const Workload workload{.phases = {{.duration_ns = kSecond}, {.duration_ns = kSecond}}, .faults = {{}}};
  const Interval fault{kStartNs + (1200 * kMillisecond), kStartNs + (1300 * kMillisecond)};
  const ClusterEvents events{.rollover_times_ns = {kStartNs + (500 * kMillisecond)},
                             .snapshots = {{kStartNs, kStartNs + (10 * kMillisecond)}},
                             .faults = {{{}, 2, fault, fault.end_ns - (30 * kMillisecond), true}}};
  RunStatistics statistics(workload, kStartNs);
  statistics.record_sample(make_sample(-1, kSecond), events);
  for (Nanoseconds due_ns = 0; due_ns < 2 * kSecond; due_ns += kMillisecond) {
    const bool is_faulted = fault.contains_time(kStartNs + due_ns);
    statistics.record_sample(
        make_sample(due_ns, (is_faulted ? 900 : 100) * kMicrosecond, is_faulted ? Status::kBusy : Status::kOk), events);
    statistics.close_windows(kStartNs + due_ns);
  }
  return statistics.format_report(events,
                                  {{kStartNs - 1, {.election_count = 1}}, {fault.start_ns + 1, {.election_count = 3}}});
}

TEST(RunStatisticsTest, CountsEverySampleAfterWarmup) {
  const Json report = make_example_report();
  EXPECT_EQ(report["request_count"], 2000);
  EXPECT_EQ(report["busy_count"], 100);
  EXPECT_EQ(report["offered_rate"], 1000);
  EXPECT_EQ(report["achieved_rate"], 950);
  EXPECT_EQ(report["client_us"]["max"], 900);
  EXPECT_EQ(report["wire_us"]["max"], 450);
  EXPECT_EQ(report["max_commit_gap_ms"], 100.1);
  EXPECT_EQ(report["election_count"], 2);
  EXPECT_EQ(report["timeline"].size(), 20);
}

TEST(RunStatisticsTest, AttributesSamplesToPhasesSecondsAndEvents) {
  const Json report = make_example_report();
  EXPECT_EQ(report["phases"][0]["miss_count"], 0);
  EXPECT_EQ(report["phases"][0]["election_count"], 0);
  EXPECT_EQ(report["phases"][1]["achieved_rate"], 900);
  EXPECT_EQ(report["seconds"][1]["miss_count"], 100);
  EXPECT_EQ(report["worst_second"]["start_s"], 1);
  EXPECT_EQ(report["faults"][0]["request_count"], 100);
  EXPECT_EQ(report["seconds"][0]["wire_us"]["max"], 50);
  EXPECT_EQ(report["faults"][0]["wire_us"]["max"], 450);
  EXPECT_EQ(report["faults"][0]["recovery_ms"], 30);
  EXPECT_EQ(report["faults"][0]["election_count"], 2);
  EXPECT_EQ(report["outside_faults"]["client_us"]["max"], 100);
  EXPECT_EQ(report["near_rollover"]["request_count"], 3);
  EXPECT_EQ(report["during_snapshot"]["request_count"], 10);
  EXPECT_EQ(report["outside_events"]["request_count"], 1887);
}

TEST(RunStatisticsTest, ReconnectingSessionIsLeftOutOfOnlyItsOwnFigure) {
  RunStatistics statistics({.phases = {{.duration_ns = kSecond}}}, kStartNs);
  Sample reconnecting = make_sample(0, 5 * kMillisecond);
  reconnecting.is_reconnecting = true;
  for (const Sample& sample : {reconnecting, make_sample(1, kMillisecond)}) statistics.record_sample(sample, {});
  const Json phase = statistics.format_report({}, {})["phases"][0];
  EXPECT_EQ(phase["client_us"]["max"], 5000);
  EXPECT_EQ(phase["not_reconnecting"]["client_us"]["max"], 1000);
}

TEST(RunStatisticsTest, RequestInFlightAtTheInjectionBelongsToTheFault) {
  const ClusterEvents events{.faults = {{{}, 2, {kStartNs + kMillisecond, kStartNs + kSecond}}}};
  RunStatistics statistics({.phases = {{.duration_ns = kSecond}}, .faults = {{}}}, kStartNs);
  statistics.record_sample(make_sample(0, 50 * kMillisecond), events);
  const Json report = statistics.format_report(events, {});
  EXPECT_EQ(report["faults"][0]["request_count"], 1);
  EXPECT_EQ(report["outside_faults"]["request_count"], 0);
}

TEST(TextReportTest, ShowsMissesFaultsAndVerificationErrors) {
  Json report = make_example_report();
  report.update(Json{{"profile", "emulated"},
                     {"durable", false},
                     {"replica_count", 5},
                     {"connection_count", 2000},
                     {"tls", false},
                     {"session_open_ms", 1},
                     {"generator_threads", Json::array()},
                     {"verified", false},
                     {"verification", {{"errors", {"a wrong result"}}}}});
  const std::string text = format_benchmark_report(report);
  for (const char* expected : {"NOT durable", "2,000 connections", "100 busy", "pause leader", "a wrong result"}) {
    EXPECT_THAT(text, testing::HasSubstr(expected));
  }
}

TEST(StatusHistoryTest, KeepsTheCountersOfAKilledProcess) {
  EventLog events;
  StatusHistory history(events);
  history.record_status({.id = 1, .process_id = 10, .rollover_count = 5}, 1);
  history.record_status({.id = 1, .process_id = 10, .rollover_count = 8, .last_rollover_time_ns = 2}, 2);
  history.record_status({.id = 1, .process_id = 11}, 3);
  history.record_status({.id = 1, .process_id = 11, .rollover_count = 1, .last_rollover_time_ns = 4}, 4);
  EXPECT_EQ(history.get_counter_history().rbegin()->second.rollover_count, 4);
  EXPECT_THAT(events.copy_events().rollover_times_ns, testing::ElementsAre(2, 4));
}

TEST(StatusHistoryTest, SumsTheWrittenBytesOfAllProcesses) {
  EventLog events;
  StatusHistory history(events);
  history.record_status({.id = 1, .process_id = 10}, 1, {.log_written_bytes = 100, .snapshot_written_bytes = 10});
  history.record_status({.id = 1, .process_id = 10}, 2, {.log_written_bytes = 300, .snapshot_written_bytes = 30});
  history.record_status({.id = 1, .process_id = 11}, 3, {.log_written_bytes = 50, .snapshot_written_bytes = 5});
  EXPECT_EQ(history.get_counter_history().rbegin()->second.log_written_bytes, 250);
  EXPECT_EQ(history.get_counter_history().rbegin()->second.snapshot_written_bytes, 25);
}

TEST(StatusHistoryTest, MergesOverlappingSnapshots) {
  EventLog events;
  StatusHistory history(events);
  for (Nanoseconds time_ns = 0; time_ns <= 50; time_ns += 10) {
    history.record_status({.id = 1, .is_saving_snapshot = time_ns == 20 ? 1U : 0U}, time_ns);
    history.record_status({.id = 2, .is_saving_snapshot = time_ns == 30 ? 1U : 0U}, time_ns);
  }
  EXPECT_THAT(events.copy_events().snapshots, testing::ElementsAre(testing::FieldsAre(10, 30)));
}

}  // namespace
}  // namespace flatlog::bench
