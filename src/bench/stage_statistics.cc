#include "bench/stage_statistics.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/units.h"

namespace flatlog::bench {
namespace {

constexpr Nanoseconds kStallWindowNs = 10 * kMillisecond;
constexpr std::size_t kMaxStallCount = 20;

Json format_split(const StageTimes& times_ns, std::int64_t divisor) {
  Json split = Json::object();
  for (std::size_t stage = 0; stage < times_ns.size(); ++stage) {
    split[kStageNames.at(stage)] = convert_to_microseconds(times_ns.at(stage) / divisor);
  }
  return split;
}

}  // namespace

StageTimes split_latency(const Sample& sample) {
  const Nanoseconds outside_server_ns = sample.finish_time_ns - sample.send_time_ns - sample.send_delay_ns;
  Nanoseconds send_to_read_ns = sample.read_time_ns - sample.send_time_ns;
  if (send_to_read_ns < 0 || send_to_read_ns > outside_server_ns) send_to_read_ns = outside_server_ns / 2;
  const Nanoseconds append_ns = sample.append_delay_ns;
  const Nanoseconds commit_ns = sample.commit_delay_ns > 0 ? sample.commit_delay_ns : sample.send_delay_ns;
  return {sample.send_time_ns - sample.due_time_ns,
          send_to_read_ns,
          append_ns,
          commit_ns - append_ns,
          sample.send_delay_ns - commit_ns,
          outside_server_ns - send_to_read_ns};
}

void StageStatistics::record_sample(const Sample& sample) {
  const Nanoseconds latency_ns = sample.get_latency_ns();
  latency_.record_duration(latency_ns);

  const std::size_t bucket_index = Histogram::get_bucket_index(latency_ns);
  if (bucket_index >= sums_by_latency_.size()) sums_by_latency_.resize(bucket_index + 1);
  StageSums& sums = sums_by_latency_[bucket_index];
  const StageTimes times_ns = split_latency(sample);
  for (std::size_t stage = 0; stage < times_ns.size(); ++stage) {
    stages_.at(stage).record_duration(times_ns.at(stage));
    sums.total_ns.at(stage) += times_ns.at(stage);
  }
  ++sums.count;

  const auto window_index = static_cast<std::size_t>((sample.due_time_ns - start_ns_) / kStallWindowNs);
  if (window_index >= slowest_by_window_.size()) slowest_by_window_.resize(window_index + 1);
  if (latency_ns > slowest_by_window_[window_index].get_latency_ns()) slowest_by_window_[window_index] = sample;
}

Json StageStatistics::format_mean_split(double low_quantile, double high_quantile) const {
  const std::size_t first_index = Histogram::get_bucket_index(latency_.get_quantile_ns(low_quantile));
  const std::size_t last_index = Histogram::get_bucket_index(latency_.get_quantile_ns(high_quantile));
  StageSums sums;
  for (std::size_t index = first_index; index <= last_index && index < sums_by_latency_.size(); ++index) {
    std::ranges::transform(sums.total_ns, sums_by_latency_[index].total_ns, sums.total_ns.begin(), std::plus());
    sums.count += sums_by_latency_[index].count;
  }
  return format_split(sums.total_ns, std::max<std::int64_t>(sums.count, 1));
}

// Requests that were in flight at the same time belong to one stall, which its slowest request represents.
Json StageStatistics::format_stalls() const {
  std::vector<Sample> candidates = slowest_by_window_;
  std::ranges::sort(candidates, std::greater(), &Sample::get_latency_ns);
  std::vector<Sample> selected;
  Json stalls = Json::array();
  for (const Sample& sample : candidates) {
    if (selected.size() == kMaxStallCount || sample.get_latency_ns() == 0) break;
    const auto overlaps_sample = [&](const Sample& other) {
      return sample.due_time_ns < other.finish_time_ns && other.due_time_ns < sample.finish_time_ns;
    };
    if (std::ranges::any_of(selected, overlaps_sample)) continue;
    selected.push_back(sample);
    stalls.push_back({{"at_s", convert_to_seconds(sample.due_time_ns - start_ns_)},
                      {"monotonic_ns", sample.due_time_ns},
                      {"thread", sample.thread_index},
                      {"latency_us", convert_to_microseconds(sample.get_latency_ns())},
                      {"split_us", format_split(split_latency(sample), 1)}});
  }
  return stalls;
}

Json StageStatistics::format_report() const {
  Json stages = Json::object();
  for (std::size_t stage = 0; stage < stages_.size(); ++stage) {
    stages[std::string(kStageNames.at(stage)) + "_us"] = stages_.at(stage).format_percentiles();
  }
  return {{"stages", stages},
          {"median_split_us", format_mean_split(0.45, 0.55)},
          {"tail_split_us", format_mean_split(0.9999, 1)},
          {"stalls", format_stalls()}};
}

}  // namespace flatlog::bench
