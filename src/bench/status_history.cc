#include "bench/status_history.h"

#include <algorithm>
#include <utility>

namespace flatlog::bench {
namespace {

void add_counters(ClusterCounters& totals, const ReplicaStatus& status, const ReplicaStatus& previous) {
  const auto get_increase = [&](std::uint64_t ReplicaStatus::* counter) {
    return status.*counter - std::min(status.*counter, previous.*counter);
  };
  totals.election_count += get_increase(&ReplicaStatus::election_count);
  totals.rollover_count += get_increase(&ReplicaStatus::rollover_count);
  totals.snapshot_count += get_increase(&ReplicaStatus::snapshot_count);
  totals.hot_path_allocations += get_increase(&ReplicaStatus::hot_path_allocations);
  totals.hot_path_page_faults += get_increase(&ReplicaStatus::hot_path_page_faults);
  totals.hot_path_blocking_switches += get_increase(&ReplicaStatus::hot_path_blocking_switches);
}

void add_counters(ClusterCounters& totals, const StatusDetails& details, const StatusDetails& previous) {
  totals.log_written_bytes += details.log_written_bytes - previous.log_written_bytes;
  totals.snapshot_written_bytes += details.snapshot_written_bytes - previous.snapshot_written_bytes;
}

void merge_interval(std::vector<Interval>& intervals, Interval interval) {
  for (; !intervals.empty() && intervals.back().end_ns >= interval.start_ns; intervals.pop_back()) {
    interval.start_ns = std::min(interval.start_ns, intervals.back().start_ns);
  }
  intervals.push_back(interval);
}

}  // namespace

void StatusHistory::record_status(const ReplicaStatus& status, Nanoseconds time_ns, const StatusDetails& details) {
  const auto [latest, is_first] = latest_.try_emplace(status.id, TimedStatus{status, time_ns, details});
  if (is_first) return;
  TimedStatus previous = std::exchange(latest->second, {status, time_ns, details});
  if (status.role == Role::kObserver) return;
  if (status.process_id != previous.status.process_id) previous = {{}, time_ns};
  const ClusterCounters previous_totals = totals_;
  add_counters(totals_, status, previous.status);
  add_counters(totals_, details, previous.details);
  if (totals_ != previous_totals) counter_history_[time_ns] = totals_;
  record_events(status, previous.status, {previous.time_ns, time_ns});
}

void StatusHistory::record_events(const ReplicaStatus& status, const ReplicaStatus& previous,
                                  const Interval& interval) {
  events_.update_events([&](ClusterEvents& events) {
    if (status.rollover_count > previous.rollover_count) {
      std::vector<Nanoseconds>& times_ns = events.rollover_times_ns;
      times_ns.insert(std::ranges::upper_bound(times_ns, status.last_rollover_time_ns), status.last_rollover_time_ns);
    }
    if (status.is_saving_snapshot != 0 || status.snapshot_count > previous.snapshot_count) {
      merge_interval(events.snapshots, interval);
    }
  });
}

std::vector<ReplicaStatus> StatusHistory::get_statuses_since(Nanoseconds time_ns) const {
  std::vector<ReplicaStatus> statuses;
  for (const auto& [id, latest] : latest_) {
    if (latest.time_ns >= time_ns) statuses.push_back(latest.status);
  }
  return statuses;
}

std::optional<ReplicaStatus> find_leader(const std::vector<ReplicaStatus>& statuses) {
  std::optional<ReplicaStatus> leader;
  for (const ReplicaStatus& status : statuses) {
    if (status.is_serving != 0 && (!leader || status.term > leader->term)) leader = status;
  }
  return leader;
}

}  // namespace flatlog::bench
