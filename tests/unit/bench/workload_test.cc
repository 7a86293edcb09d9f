#include "bench/workload.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <regex>

#include "base/units.h"

namespace flatlog::bench {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view kWorkload = R"(seed = 1
connection_count = 20
account_count = 1000
warmup_s = 0.5

[[phase]]
duration_s = 30
rate = 300000
arrival = "poisson"
account_zipf = 0.99
mix = { hold = 50, release = 10, settle = 40 }
sizes = [[64, 3], [512, 1]]

[[fault]]
at_s = 10.0
kind = "slow_disk"
target = "leader"
duration_ms = 40
delay_us = 7
)";

std::string replace_text(std::string_view old_text, std::string_view new_text) {
  std::string text(kWorkload);
  return text.replace(text.find(old_text), old_text.size(), new_text);
}

void expect_refusal(std::string_view old_text, std::string_view new_text, const std::string& message) {
  EXPECT_THAT([&] { parse_workload(replace_text(old_text, new_text), "w.toml"); },
              ThrowsMessage<Error>(HasSubstr("w.toml: " + message)));
}

TEST(WorkloadTest, CountsOnlyTheSessionsOfStormsThatCanOverlap) {
  Workload workload = parse_workload(kWorkload, "w.toml");
  EXPECT_EQ(workload.count_sessions(), 20);
  Fault storm;
  storm.kind = FaultKind::kSessionStorm;
  for (; storm.start_ns < 900 * kSecond; storm.start_ns += 20 * kSecond) workload.faults.push_back(storm);
  EXPECT_EQ(workload.count_sessions(), 20 + (3 * kStormSessionCount));
}

TEST(WorkloadTest, ReadsValuesAndDefaults) {
  const Workload workload = parse_workload(kWorkload, "w.toml");
  EXPECT_EQ(workload.connection_count, 20);
  EXPECT_EQ(workload.warmup_ns, 500 * kMillisecond);
  EXPECT_EQ(workload.get_duration_ns(), 30 * kSecond);
  const Phase& phase = workload.phases.at(0);
  EXPECT_THAT(phase.mix, testing::ElementsAre(0.5, 0.1, 0.4, 0, 0, 0, 0, 0, 0, 0, 0));
  EXPECT_EQ(phase.get_mean_command_bytes(), 176);
  EXPECT_EQ(phase.burst_size, 1);
  EXPECT_EQ(phase.connection_zipf, 0);
  const Fault& fault = workload.faults.at(0);
  EXPECT_EQ(fault.kind, FaultKind::kSlowDisk);
  EXPECT_EQ(fault.start_ns, 10 * kSecond);
  EXPECT_EQ(fault.duration_ns, 40 * kMillisecond);
  EXPECT_EQ(fault.delay_ns, 7 * kMicrosecond);
}

TEST(WorkloadTest, SiteKeysNeedSeveralSites) {
  expect_refusal("seed = 1", "site_round_trip_us = 5\nseed = 1", "line 1: site_round_trip_us needs a site_count");
  expect_refusal("\"leader\"", "\"leader_site\"", "line 17: target = \"leader_site\" needs a site_count");
}

TEST(WorkloadTest, AcceptsByteOrderMarkAndCrlf) {
  const std::string text = "\xEF\xBB\xBF" + std::regex_replace(std::string(kWorkload), std::regex("\n"), "\r\n\r\n");
  EXPECT_EQ(parse_workload(text, "w.toml").faults.at(0).delay_ns, 7 * kMicrosecond);
}

TEST(WorkloadTest, RefusesUnknownKeyWithItsLine) {
  expect_refusal("seed", "sed", "line 1: unknown key \"sed\"");
  expect_refusal("rate", "rates", "line 8: unknown key \"rates\" in [[phase]]");
  expect_refusal("settle", "refund", "line 11: unknown key \"refund\" in mix");
  expect_refusal("delay_us", "delay_ms", "line 19: unknown key \"delay_ms\" in [[fault]]");
}

TEST(WorkloadTest, RefusesImpossibleValueWithItsLine) {
  expect_refusal("count = 20", "count = 0", "line 2: connection_count = 0 must be an integer from 1");
  expect_refusal("count = 20", "count = 2.5", "line 2: connection_count = 2.5 must be an integer");
  expect_refusal("300000", "-1", "line 8: rate = -1 must be a number");
  expect_refusal("300000", "nan", "line 8: rate = nan");
  expect_refusal("300000", "true", "line 8: rate = true");
  expect_refusal("300000", "300,000", "line 8: ");
  expect_refusal("poisson", "steady", "line 9: arrival = 'steady' must be one of");
  expect_refusal("hold = 50, release = 10, settle = 40", "hold = 0", "line 11: all weights of mix are 0");
  expect_refusal("[512, 1]", "[513, 1]", "line 12: command bytes = 513");
  expect_refusal("[512, 1]", "512", "line 12: 512 in sizes must be [command bytes, weight]");
  expect_refusal("at_s = 10.0", "at_s = 31", "line 15: at_s = 31 must be a number from 0 to 30");
  expect_refusal("slow_disk", "pause", "line 19: delay_us needs");
  expect_refusal("leader", "observer", "line 17: target = \"observer\" needs");
}

TEST(WorkloadTest, RefusesMissingKeyAndFile) {
  expect_refusal("rate = 300000", "", "line 6: [[phase]] needs the key rate");
  EXPECT_THAT([] { parse_workload("", "w.toml"); }, ThrowsMessage<Error>(HasSubstr("needs the key seed")));
  EXPECT_THAT([] { load_workload("missing.toml"); }, ThrowsMessage<Error>(HasSubstr("missing.toml")));
}

TEST(WorkloadTest, LoadsEveryShippedWorkload) {
  std::size_t file_count = 0;
  for (const auto& file : std::filesystem::directory_iterator(FLATLOG_WORKLOAD_DIRECTORY)) {
    EXPECT_GT(load_workload(file.path()).get_duration_ns(), 0) << file.path();
    ++file_count;
  }
  EXPECT_GE(file_count, 5);
}

}  // namespace
}  // namespace flatlog::bench
