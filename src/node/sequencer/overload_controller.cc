#include "node/sequencer/overload_controller.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace flatlog {
namespace {

// Fewer connections can build a queue only by pipelining, so their own windows bound it.
constexpr std::size_t kMinActiveCount = 12;
// A connection is active if it sent a request in this period or in the previous one.
constexpr Nanoseconds kPeriodNs = kMaxRequestIntervalNs;

// The commit delays above the normal one at which low-priority requests are refused, and at which all are.
constexpr Nanoseconds kLowPriorityExcessNs = RequestIntervalController::kTargetExcessNs * 3 / 4;
constexpr Nanoseconds kMaxExcessNs = RequestIntervalController::kTargetExcessNs * 2;
constexpr Nanoseconds kMaxLowPriorityInputDelayNs = 2500 * kMicrosecond;
constexpr Index kMinInFlightCount = 4;
// Refusals do not shorten the stalls of a disk or host. So the limit for commands also covers the longest recent one,
// which is forgotten at this fraction of the speed of time.
constexpr Nanoseconds kStallDecayDivisor = 8;
constexpr Nanoseconds kMaxStallNs = 40 * kMillisecond;

// The unloaded delay shows only with a short queue, so a long one is drained if it has not been short for this long.
constexpr Nanoseconds kMinDrainIntervalNs = 50 * kMillisecond;
// The interval doubles while the measurements agree, up to this plus a multiple of the unloaded delay.
constexpr Nanoseconds kSettledDrainIntervalNs = 400 * kMillisecond;
constexpr Nanoseconds kDrainIntervalFactor = 32;

// A disk's delay rises with the load long before its capacity. So the delay that was typical before an overload is
// normal too, or the overload would outlast a return to that load. The small steps ignore the overload's start.
constexpr Nanoseconds kMaxTypicalDelayNs = 4 * kMillisecond;
constexpr Nanoseconds kTypicalDelayStepNs = 2 * kMicrosecond;
constexpr Nanoseconds kTypicalDelayStepDivisor = 512;

constexpr Nanoseconds kRateAveragingNs = 8 * kMillisecond;

}  // namespace

OverloadController::OverloadController(Arena& arena, std::size_t connection_count)
    : meter_(arena),
      pacers_(arena.allocate_array<RequestPacer>(connection_count)),
      period_numbers_(arena.allocate_array<std::uint32_t>(connection_count)) {}

void OverloadController::restart(Nanoseconds now_ns, Index last_index, Index applied_index) {
  meter_.restart(now_ns, last_index, applied_index);
  detector_.restart();
  overload_.reset();
}

bool OverloadController::try_admit_in_overload(Overload& overload, const Request& request, Index in_flight_count,
                                               Nanoseconds now_ns) {
  // The burst is twice a client's, because the network and the queues compress it.
  const bool is_within_share = pacers_[request.connection_index].try_pass_request(
      now_ns - request.input_delay_ns, overload.interval_ns, 2 * RequestPacer::get_burst_ns(overload.interval_ns));
  const bool has_priority = is_within_share && !request.is_query;
  // A drain first refuses only low-priority requests, which is enough if they are the queue.
  const bool is_draining = overload.drain_start_ns > meter_.get_unloaded_append_time_ns() &&
                           (!has_priority || now_ns - overload.drain_start_ns > overload.drain_interval_ns / 8);
  const Index max_count = is_draining    ? overload.max_unloaded_count
                          : has_priority ? overload.max_count
                                         : overload.max_low_priority_count;
  // A request within its share is never refused for its wait, or a saturated thread could refuse all of them.
  if (in_flight_count < max_count && (is_within_share || request.input_delay_ns <= kMaxLowPriorityInputDelayNs)) {
    return true;
  }
  ++overload.refused_count;
  if (has_priority && !is_draining) ++overload.refused_share_count;
  return false;
}

void OverloadController::record_cycle(Nanoseconds now_ns, Index last_index, Index applied_index) {
  const std::optional<DelaySample> sample =
      meter_.record_cycle(now_ns, last_index, applied_index, overload_ ? overload_->max_unloaded_count : 0);
  if (!sample) return;
  if (now_ns >= period_end_ns_) {
    period_end_ns_ = now_ns + kPeriodNs;
    ++period_number_;
    previous_active_count_ = std::exchange(active_count_, 0);
  }
  update_rates(*sample);
  const bool has_many_clients = get_active_count() >= kMinActiveCount;
  if (!overload_ && has_many_clients) update_typical_delay(sample->get_longest_commit_delay_ns());
  if (!overload_ && detector_.record_sample(*sample, request_rate_, typical_delay_ns_) && has_many_clients) {
    // An equal share of what is applied drains the queue. With few entries, the overload is one of queries.
    // During a long stall that rate says nothing about the capacity, so the first interval limits few connections.
    const bool is_stalled = sample->longest_stall_ns > kMaxStallNs && sample->applied_count == 0 &&
                            sample->oldest_entry_age_ns < 2 * sample->longest_stall_ns;
    const double rate = is_stalled ? 16 * request_rate_ : std::max(peak_apply_rate_, request_rate_ / 16);
    const double interval_ns = static_cast<double>(get_active_count()) / rate;
    overload_ = Overload{.interval_controller = RequestIntervalController(interval_ns),
                         .unloaded_delay_ns = detector_.get_unloaded_delay_ns(),
                         .drain_interval_ns = kMinDrainIntervalNs};
  }
  if (overload_ && !update_overload(*overload_, *sample, now_ns)) {
    detector_.resume(overload_->unloaded_delay_ns);
    overload_.reset();
  }
}

void OverloadController::update_typical_delay(Nanoseconds commit_delay_ns) {
  const Nanoseconds step_ns = kTypicalDelayStepNs + typical_delay_ns_ / kTypicalDelayStepDivisor;
  typical_delay_ns_ = std::min(typical_delay_ns_ + std::clamp(commit_delay_ns - typical_delay_ns_, -step_ns, step_ns),
                               kMaxTypicalDelayNs);
}

void OverloadController::update_rates(const DelaySample& sample) {
  // An average must span several commits, which are far apart on a slow disk.
  const Nanoseconds unloaded_delay_ns = overload_ ? overload_->unloaded_delay_ns : detector_.get_unloaded_delay_ns();
  const auto averaging_ns = static_cast<double>(kRateAveragingNs + 4 * unloaded_delay_ns);
  const auto duration_ns = static_cast<double>(sample.duration_ns);
  const auto update_rate = [&](double& rate, std::uint64_t count) {
    rate = (rate * averaging_ns + static_cast<double>(count)) / (averaging_ns + duration_ns);
  };
  const std::uint64_t refused_count = overload_ ? std::exchange(overload_->refused_count, 0) : 0;
  update_rate(request_rate_, sample.request_count);
  update_rate(admission_rate_, sample.request_count - std::min(refused_count, sample.request_count));
  update_rate(apply_rate_, sample.applied_count);
  peak_apply_rate_ = std::max(apply_rate_, peak_apply_rate_ / (1 + duration_ns / (4 * averaging_ns)));
}

void OverloadController::update_unloaded_delay(Overload& overload, Nanoseconds measured_delay_ns) {
  Nanoseconds& delay_ns = overload.unloaded_delay_ns;
  // One stall at most doubles the estimate. While it changes much, the next measurement follows sooner.
  const Nanoseconds error_ns = std::min(measured_delay_ns, 3 * delay_ns + kMillisecond) - delay_ns;
  const bool is_settled = 2 * std::abs(error_ns) < delay_ns + kLowPriorityExcessNs;
  delay_ns += error_ns / 2;
  overload.drain_interval_ns =
      is_settled ? std::min(2 * overload.drain_interval_ns, kSettledDrainIntervalNs + kDrainIntervalFactor * delay_ns)
                 : 0;
  overload.drain_interval_ns = std::max({overload.drain_interval_ns, 2 * delay_ns, kMinDrainIntervalNs});
}

bool OverloadController::update_overload(Overload& overload, const DelaySample& sample, Nanoseconds now_ns) const {
  if (sample.unloaded_delay_ns) update_unloaded_delay(overload, *sample.unloaded_delay_ns);
  const Nanoseconds unloaded_delay_ns = overload.unloaded_delay_ns;
  const Nanoseconds stall_ns = sample.get_waited_stall_ns() - unloaded_delay_ns;
  overload.recent_stall_ns =
      std::clamp(std::max(overload.recent_stall_ns - sample.duration_ns / kStallDecayDivisor, stall_ns), Nanoseconds{0},
                 kMaxStallNs);
  // Little's law.
  const auto count_entries_within = [this](Nanoseconds delay_ns) {
    return std::max(static_cast<Index>(peak_apply_rate_ * static_cast<double>(delay_ns)), kMinInFlightCount);
  };
  const Nanoseconds normal_delay_ns =
      OverloadDetector::kNormalDelayFactor * std::max(unloaded_delay_ns, typical_delay_ns_);
  overload.max_count = count_entries_within(normal_delay_ns + overload.recent_stall_ns + kMaxExcessNs);
  overload.max_low_priority_count = count_entries_within(normal_delay_ns + kLowPriorityExcessNs);
  overload.max_unloaded_count = count_entries_within(unloaded_delay_ns / 8);

  // A thread that runs all agents in turn makes a request wait for up to two of its rounds, as it does a commit.
  const Nanoseconds normal_input_delay_ns = std::min(2 * sample.longest_stall_ns, unloaded_delay_ns);
  const Nanoseconds commit_excess_ns = std::max<Nanoseconds>(sample.get_longest_commit_delay_ns() - normal_delay_ns, 0);
  const Nanoseconds measurement_time_ns = meter_.get_unloaded_append_time_ns();
  if (commit_excess_ns > 0 && overload.drain_start_ns <= measurement_time_ns &&
      now_ns - measurement_time_ns > overload.drain_interval_ns) {
    overload.drain_start_ns = now_ns;
  }
  overload.interval_ns = overload.interval_controller.update_interval(
      {.duration_ns = sample.duration_ns,
       .excess_ns = std::max<Nanoseconds>(sample.input_delay_ns - normal_input_delay_ns, 0) + commit_excess_ns,
       .stall_ns = stall_ns,
       .unloaded_delay_ns = unloaded_delay_ns,
       .request_rate = request_rate_,
       .admission_rate = admission_rate_,
       .refused_fraction = static_cast<double>(std::exchange(overload.refused_share_count, 0)) /
                           static_cast<double>(sample.request_count + 1),
       .active_count = get_active_count()});
  return overload.interval_ns != 0;
}

}  // namespace flatlog
