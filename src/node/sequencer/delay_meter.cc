#include "node/sequencer/delay_meter.h"

#include <algorithm>
#include <utility>

namespace flatlog {

void DelayMeter::restart(Nanoseconds now_ns, Index last_index, Index applied_index) {
  while (!probes_.empty()) probes_.pop();
  last_probe_ = {.index = last_index};
  applied_index_ = applied_index;
  progress_time_ns_ = now_ns;
  finish_sample(now_ns, last_index);
  last_commit_delay_ns_ = 0;
  recent_input_delay_ = {};
}

std::optional<DelaySample> DelayMeter::record_cycle(Nanoseconds now_ns, Index last_index, Index applied_index) {
  longest_stall_ns_ = std::max(longest_stall_ns_, now_ns - progress_time_ns_);
  const bool has_applied = std::exchange(applied_index_, applied_index) != applied_index;
  // Queries make progress without entries.
  if (has_applied || (probes_.empty() && input_delay_.count > 0)) progress_time_ns_ = now_ns;
  while (!probes_.empty() && probes_.front().index <= applied_index) {
    commit_delay_.add_value(now_ns - probes_.pop().append_time_ns);
  }
  const bool is_probe_due = probes_.empty() || now_ns - last_probe_.append_time_ns >= kProbeIntervalNs;
  if (last_index > last_probe_.index && is_probe_due && probes_.size() < kMaxProbeCount) {
    last_probe_ = {last_index, now_ns};
    probes_.push(last_probe_);
  }
  if (now_ns - start_time_ns_ < kSampleIntervalNs) return std::nullopt;
  return finish_sample(now_ns, last_index);
}

DelaySample DelayMeter::finish_sample(Nanoseconds now_ns, Index last_index) {
  const std::optional<Nanoseconds> commit_delay_ns = std::exchange(commit_delay_, {}).get_value();
  last_commit_delay_ns_ = commit_delay_ns.value_or(probes_.empty() ? 0 : last_commit_delay_ns_);
  // One sample may have no requests, or only those of the shortest of several queues.
  const Mean input_delay = std::exchange(input_delay_, {});
  recent_input_delay_ = {recent_input_delay_.total_ns / 2 + input_delay.total_ns,
                         recent_input_delay_.count / 2 + input_delay.count};
  if (recent_input_delay_.count == 0) recent_input_delay_ = {};
  const std::uint64_t applied_count = applied_index_ - std::exchange(start_index_, applied_index_);
  return {
      .duration_ns = now_ns - std::exchange(start_time_ns_, now_ns),
      .request_count = static_cast<std::uint64_t>(input_delay.count),
      .overflow_count = std::exchange(overflow_count_, 0),
      .applied_count = applied_count,
      .served_count = applied_count + std::exchange(query_count_, 0),
      .in_flight_count = last_index - applied_index_,
      .longest_stall_ns = std::exchange(longest_stall_ns_, 0),
      .input_delay_ns = recent_input_delay_.get_value().value_or(0),
      .commit_delay_ns = std::max(last_commit_delay_ns_, probes_.empty() ? 0 : now_ns - probes_.front().append_time_ns),
      .has_commit = commit_delay_ns.has_value()};
}

}  // namespace flatlog
