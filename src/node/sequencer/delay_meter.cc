#include "node/sequencer/delay_meter.h"

#include <algorithm>
#include <utility>

namespace flatlog {

std::optional<Nanoseconds> DelayMeter::Mean::take_value() {
  if (count == 0) return std::nullopt;
  return std::exchange(total_ns, 0) / std::exchange(count, 0);
}

void DelayMeter::restart(Nanoseconds now_ns, Index last_index, Index applied_index) {
  while (!probes_.empty()) probes_.pop();
  last_probe_ = {.index = last_index};
  applied_index_ = applied_index;
  progress_time_ns_ = now_ns;
  finish_sample(now_ns, last_index);
}

std::optional<DelaySample> DelayMeter::record_cycle(Nanoseconds now_ns, Index last_index, Index applied_index,
                                                    Index max_unloaded_count) {
  longest_stall_ns_ = std::max(longest_stall_ns_, now_ns - progress_time_ns_);
  const bool has_applied = std::exchange(applied_index_, applied_index) != applied_index;
  // Queries make progress without entries.
  if (has_applied || (probes_.empty() && input_delay_.count > 0)) progress_time_ns_ = now_ns;
  while (!probes_.empty() && probes_.front().index <= applied_index) {
    const Probe probe = probes_.pop();
    commit_delay_.add_value(now_ns - probe.append_time_ns);
    if (probe.is_unloaded) unloaded_delay_.add_value(now_ns - probe.append_time_ns);
  }
  const bool is_probe_due = probes_.empty() || now_ns - last_probe_.append_time_ns >= kProbeIntervalNs;
  if (last_index > last_probe_.index && is_probe_due && probes_.size() < kMaxProbeCount) {
    last_probe_ = {last_index, now_ns, last_index - applied_index <= max_unloaded_count};
    probes_.push(last_probe_);
    if (last_probe_.is_unloaded) unloaded_append_time_ns_ = now_ns;
  }
  if (now_ns - start_time_ns_ < kSampleIntervalNs) return std::nullopt;
  return finish_sample(now_ns, last_index);
}

DelaySample DelayMeter::finish_sample(Nanoseconds now_ns, Index last_index) {
  return {.duration_ns = now_ns - std::exchange(start_time_ns_, now_ns),
          .request_count = static_cast<std::uint64_t>(input_delay_.count),
          .applied_count = applied_index_ - std::exchange(start_index_, applied_index_),
          .in_flight_count = last_index - applied_index_,
          .input_delay_ns = input_delay_.take_value().value_or(0),
          .longest_stall_ns = std::exchange(longest_stall_ns_, 0),
          .oldest_entry_age_ns = probes_.empty() ? 0 : now_ns - probes_.front().append_time_ns,
          .commit_delay_ns = commit_delay_.take_value(),
          .unloaded_delay_ns = unloaded_delay_.take_value()};
}

}  // namespace flatlog
