#include "bench/run_statistics.h"

#include <algorithm>
#include <cmath>

#include "base/units.h"
#include "protocol/membership.h"

namespace flatlog::bench {
namespace {

constexpr Nanoseconds kTimelineWindowNs = 100 * kMillisecond;
constexpr Nanoseconds kRolloverDistanceNs = kMillisecond;

double compute_rate(std::uint64_t count, Nanoseconds duration_ns) {
  if (duration_ns <= 0) return 0;
  return std::round(static_cast<double>(count) * 1e10 / static_cast<double>(duration_ns)) / 10;
}

ClusterCounters get_counters_at(const CounterHistory& history, Nanoseconds time_ns) {
  const auto next = history.upper_bound(time_ns);
  return next == history.begin() ? ClusterCounters{} : std::prev(next)->second;
}

Json format_counters(const CounterHistory& history, const Interval& interval) {
  const ClusterCounters first = get_counters_at(history, interval.start_ns);
  const ClusterCounters last = get_counters_at(history, interval.end_ns);
  return {{"election_count", last.election_count - first.election_count},
          {"rollover_count", last.rollover_count - first.rollover_count},
          {"snapshot_count", last.snapshot_count - first.snapshot_count},
          {"log_written_bytes", last.log_written_bytes - first.log_written_bytes},
          {"snapshot_written_bytes", last.snapshot_written_bytes - first.snapshot_written_bytes},
          {"hot_path_allocations", last.hot_path_allocations - first.hot_path_allocations},
          {"hot_path_page_faults", last.hot_path_page_faults - first.hot_path_page_faults},
          {"hot_path_blocking_switches", last.hot_path_blocking_switches - first.hot_path_blocking_switches}};
}

Json format_latencies(const Histogram& client) {
  return {{"request_count", client.get_count()}, {"client_us", client.format_percentiles()}};
}

bool is_near_rollover(const ClusterEvents& events, Nanoseconds time_ns) {
  const auto rollover = std::ranges::lower_bound(events.rollover_times_ns, time_ns - kRolloverDistanceNs);
  return rollover != events.rollover_times_ns.end() && *rollover <= time_ns + kRolloverDistanceNs;
}

bool is_during_snapshot(const ClusterEvents& events, Nanoseconds time_ns) {
  const auto snapshot = std::ranges::upper_bound(events.snapshots, time_ns, {}, &Interval::end_ns);
  return snapshot != events.snapshots.end() && snapshot->contains_time(time_ns);
}

// A fault of a site has a record for each of its nodes.
std::size_t count_max_fault_records(const Workload& workload) {
  const std::size_t site_fault_count = std::ranges::count_if(workload.faults, &Fault::targets_site);
  return workload.faults.size() + (site_fault_count * (kMaxVoters + workload.observer_count));
}

}  // namespace

void RequestStatistics::record_sample(const Sample& sample) {
  client.record_duration(sample.get_latency_ns());
  wire.record_duration(sample.arrival_time_ns - sample.due_time_ns);
  generator_lag.record_duration(sample.send_time_ns - sample.due_time_ns);
  if (sample.is_retransmitted) ++retransmitted_count;
  if (sample.status == Status::kOk) {
    ok.record_duration(sample.get_latency_ns());
    if (sample.commit_delay_ns > 0) commit.record_duration(sample.commit_delay_ns);
    if (sample.is_declined) ++declined_count;
    return;
  }
  ++miss_count;
  ++miss_counts[{sample.status, sample.reason}];
  if (sample.status != Status::kBusy) return;
  ++busy_count;
  all_busy.record_duration(sample.finish_time_ns - sample.send_time_ns);
  if (sample.read_time_ns != 0) busy.record_duration(sample.finish_time_ns - sample.send_time_ns);
}

void RequestStatistics::merge_statistics(const RequestStatistics& other) {
  client.merge_histogram(other.client);
  ok.merge_histogram(other.ok);
  wire.merge_histogram(other.wire);
  commit.merge_histogram(other.commit);
  busy.merge_histogram(other.busy);
  all_busy.merge_histogram(other.all_busy);
  generator_lag.merge_histogram(other.generator_lag);
  declined_count += other.declined_count;
  retransmitted_count += other.retransmitted_count;
  miss_count += other.miss_count;
  busy_count += other.busy_count;
  for (const auto& [cause, count] : other.miss_counts) miss_counts[cause] += count;
}

Json RequestStatistics::format_report() const {
  Json misses = Json::array();
  for (const auto& [cause, count] : miss_counts) {
    misses.push_back({{"status", get_name(cause.first)}, {"reason", get_name(cause.second)}, {"count", count}});
  }
  return {{"request_count", client.get_count()},
          {"declined_count", declined_count},
          {"retransmitted_count", retransmitted_count},
          {"miss_count", miss_count},
          {"busy_count", busy_count},
          {"server_busy_count", busy.get_count()},
          {"misses", misses},
          {"client_us", client.format_percentiles()},
          {"ok_us", ok.format_percentiles()},
          {"wire_us", wire.format_percentiles()},
          {"commit_us", commit.format_percentiles()},
          {"busy_us", busy.format_percentiles()},
          {"all_busy_us", all_busy.format_percentiles()},
          {"generator_lag_us", generator_lag.format_percentiles()}};
}

RunStatistics::RunStatistics(const Workload& workload, Nanoseconds start_ns)
    : run_{start_ns, start_ns + workload.get_duration_ns()},
      phases_(workload.phases.size()),
      not_reconnecting_(workload.phases.size()),
      faults_(count_max_fault_records(workload)),
      seconds_((workload.get_duration_ns() + kSecond - 1) / kSecond),
      timeline_((workload.get_duration_ns() + kTimelineWindowNs - 1) / kTimelineWindowNs),
      replies_(start_ns),
      stages_(start_ns) {
  for (const Phase& phase : workload.phases) {
    phase_intervals_.push_back({start_ns, start_ns + phase.duration_ns});
    start_ns += phase.duration_ns;
  }
}

// A sample's four durations go into about 20 histograms. Flattened, and with a copy that no count aliases, it computes
// each bucket index once.
[[gnu::flatten]] void RunStatistics::record_sample(const Sample& input, const ClusterEvents& events) {
  const Sample sample = input;
  const Nanoseconds offset_ns = sample.due_time_ns - run_.start_ns;
  if (offset_ns < 0) return;
  const auto phase = std::ranges::upper_bound(phase_intervals_, sample.due_time_ns, {}, &Interval::end_ns);
  const auto phase_index = static_cast<std::size_t>(phase - phase_intervals_.begin());
  phases_.at(phase_index).record_sample(sample);
  if (!sample.is_reconnecting) not_reconnecting_[phase_index].record_duration(sample.get_latency_ns());
  if (sample.is_first_after_reconnect) first_after_reconnect_.record_duration(sample.get_latency_ns());
  seconds_[offset_ns / kSecond].record_sample(sample);
  TimelineWindow& window = timeline_[offset_ns / kTimelineWindowNs];
  window.client.record_duration(sample.get_latency_ns());
  replies_.record_sample(input);
  record_event_sample(sample, events);
  if (sample.status == Status::kOk) {
    stages_.record_sample(input);
    last_ok_time_ns_ = std::max(last_ok_time_ns_, sample.finish_time_ns);
  } else {
    ++window.miss_count;
  }
}

void RunStatistics::record_event_sample(const Sample& sample, const ClusterEvents& events) {
  bool is_during_fault = false;
  for (std::size_t index = 0; index < events.faults.size(); ++index) {
    const Interval& fault = events.faults[index].interval;
    if (sample.finish_time_ns < fault.start_ns || sample.due_time_ns >= fault.end_ns) continue;
    faults_.at(index).record_sample(sample);
    is_during_fault = true;
  }
  if (is_during_fault) return;
  outside_faults_.record_sample(sample);
  const bool has_rollover = is_near_rollover(events, sample.due_time_ns);
  const bool has_snapshot = is_during_snapshot(events, sample.due_time_ns);
  if (has_rollover) near_rollover_.record_duration(sample.get_latency_ns());
  if (has_snapshot) during_snapshot_.record_sample(sample);
  if (!has_rollover && !has_snapshot) outside_events_.record_sample(sample);
}

Interval RunStatistics::get_window(std::size_t window_index, Nanoseconds window_ns) const {
  const Nanoseconds start_ns = run_.start_ns + (static_cast<Nanoseconds>(window_index) * window_ns);
  return {start_ns, std::min(start_ns + window_ns, run_.end_ns)};
}

void RunStatistics::close_windows(Nanoseconds time_ns) {
  for (std::size_t index = closed_seconds_.size(); index < seconds_.size(); ++index) {
    if (get_window(index, kSecond).end_ns > time_ns) break;
    closed_seconds_.push_back(std::exchange(seconds_[index], {}).format_report());
  }
  for (std::size_t index = closed_timeline_.size(); index < timeline_.size(); ++index) {
    const Interval interval = get_window(index, kTimelineWindowNs);
    if (interval.end_ns > time_ns) break;
    const TimelineWindow window = std::exchange(timeline_[index], {});
    Json point{{"start_s", convert_to_seconds(interval.start_ns - run_.start_ns)}, {"miss_count", window.miss_count}};
    point.update(format_latencies(window.client));
    closed_timeline_.push_back(std::move(point));
  }
}

Json RunStatistics::format_interval(const Interval& interval, const Json& requests,
                                    const CounterHistory& counters) const {
  const Nanoseconds duration_ns = interval.end_ns - interval.start_ns;
  Json report{{"start_s", convert_to_seconds(interval.start_ns - run_.start_ns)},
              {"duration_s", convert_to_seconds(duration_ns)},
              {"offered_rate", compute_rate(requests.at("request_count"), duration_ns)},
              {"achieved_rate", compute_rate(replies_.count_ok_replies(interval), duration_ns)}};
  report.update(requests);
  report["max_commit_gap_ms"] = convert_to_milliseconds(find_longest_gap(gaps_, interval));
  report.update(format_counters(counters, interval));
  return report;
}

// Unlike the other intervals, the whole run includes the replies that arrive after its last phase.
Json RunStatistics::format_total(const RequestStatistics& total, const CounterHistory& counters) const {
  Json report = format_interval(run_, total.format_report(), counters);
  report.erase("start_s");
  report["achieved_rate"] = compute_rate(total.client.get_count() - total.miss_count,
                                         std::max(run_.end_ns, last_ok_time_ns_) - run_.start_ns);
  report["max_commit_gap_ms"] = convert_to_milliseconds(find_longest_gap(gaps_, {run_.start_ns}));
  report.update(format_counters(counters, {run_.start_ns}));
  return report;
}

Json RunStatistics::format_faults(const ClusterEvents& events, const CounterHistory& counters) {
  Json faults = Json::array();
  for (std::size_t index = 0; index < events.faults.size(); ++index) {
    const FaultRecord& record = events.faults[index];
    Json report{{"kind", get_name(record.fault.kind)},
                {"target", get_name(record.fault.target)},
                {"replica_id", record.replica_id},
                {"recovery_ms", nullptr}};
    if (record.fault.kind == FaultKind::kSessionStorm) {
      report["session_open_ms"] = convert_to_milliseconds(record.session_open_duration_ns);
    }
    if (record.has_recovered) {
      report["recovery_ms"] = convert_to_milliseconds(record.interval.end_ns - record.heal_time_ns);
    }
    const Interval interval{std::min(record.interval.start_ns, run_.end_ns),
                            std::min(record.interval.end_ns, run_.end_ns)};
    report.update(format_interval(interval, faults_.at(index).format_report(), counters));
    faults.push_back(std::move(report));
  }
  return faults;
}

Json RunStatistics::format_report(const ClusterEvents& events, const CounterHistory& counters) {
  close_windows(kEndOfTime);
  gaps_ = replies_.find_gaps();
  RequestStatistics total;
  Json phases = Json::array();
  for (std::size_t index = 0; index < phases_.size(); ++index) {
    total.merge_statistics(phases_[index]);
    phases.push_back(format_interval(phase_intervals_[index], phases_[index].format_report(), counters));
    phases.back()["not_reconnecting"] = format_latencies(not_reconnecting_[index]);
  }
  Json seconds = Json::array();
  for (std::size_t index = 0; index < closed_seconds_.size(); ++index) {
    seconds.push_back(format_interval(get_window(index, kSecond), closed_seconds_[index], counters));
  }
  Json report = format_total(total, counters);
  report["worst_second"] = *std::max_element(seconds.begin(), seconds.end(), [](const Json& left, const Json& right) {
    return left.at("client_us").at("p9999") < right.at("client_us").at("p9999");
  });
  report["outside_faults"] = outside_faults_.format_report();
  report["first_after_reconnect"] = format_latencies(first_after_reconnect_);
  report["near_rollover"] = format_latencies(near_rollover_);
  report["during_snapshot"] = during_snapshot_.format_report();
  report["outside_events"] = outside_events_.format_report();
  report["slowest"] = stages_.format_report();
  report["phases"] = std::move(phases);
  report["faults"] = format_faults(events, counters);
  report["seconds"] = std::move(seconds);
  report["percentile_curve"] = {{"client", total.client.format_curve()}, {"commit", total.commit.format_curve()}};
  report["timeline"] = closed_timeline_;
  return report;
}

}  // namespace flatlog::bench
