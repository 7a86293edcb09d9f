#include "node/sequencer/overload_controller.h"

#include <algorithm>
#include <utility>

namespace flatlog {
namespace {

// A connection is active if it sent a request in this period or in the previous one.
constexpr Nanoseconds kPeriodNs = kMaxRequestIntervalNs;

// With group commit, an entry waits for the write before its own. So a multiple of the unloaded delay is normal.
constexpr Nanoseconds kNormalDelayFactor = 2;
// A slow network's delay varies, and rises with the load long before its capacity. So a multiple of the round trip
// above a threshold is normal too. See journal/separate-machines.md.
constexpr Nanoseconds kMinSlowRoundTripNs = 250 * kMicrosecond;
constexpr Nanoseconds kJitterFactor = 8;
constexpr Nanoseconds kMaxJitterNs = 12 * kMillisecond;
constexpr Nanoseconds kInitialUnloadedDelayNs = kSecond;  // Until the first commit.

constexpr Nanoseconds kTargetExcessNs = RequestIntervalController::kTargetExcessNs;
// The commit delays above the normal one at which requests above their connection's share are refused, and at which
// the others are.
constexpr Nanoseconds kLowPriorityExcessNs = kTargetExcessNs * 3 / 4;
constexpr Nanoseconds kMaxExcessNs = 2 * kTargetExcessNs;
constexpr Nanoseconds kMaxInputDelayNs = 4 * kTargetExcessNs;  // For requests above the share.
constexpr double kLateShareFraction = 0.25;
// A request was sent with the interval of an earlier reply, so a rise counts only after this time and two delays.
constexpr Nanoseconds kEnforcementLagNs = 8 * kMillisecond;
constexpr Index kMinInFlightCount = 4;
// A connection is far below its share if its requests are this many intervals apart.
constexpr Nanoseconds kLightIntervalCount = 2;
// Refusals do not shorten the stalls of a disk or host. So the higher limit also covers the longest recent one, which
// is forgotten at this fraction of the speed of time.
constexpr Nanoseconds kStallDecayDivisor = 8;
constexpr Nanoseconds kMaxStallNs = 40 * kMillisecond;

// A commit delay is no queue if it stays for this time plus a multiple of itself, while the rate falls to this
// fraction.
constexpr Nanoseconds kMinSteadyDurationNs = 40 * kMillisecond;
constexpr Nanoseconds kSteadyDelayFactor = 4;
constexpr double kUnsaturatedRateFraction = 0.75;
constexpr Nanoseconds kUnloadedDelayStepDivisor = 16;
constexpr double kUnloadedDelayDecayNs = 8 * kSecond;

// A disk's delay rises with the load long before its capacity. So the delay that was typical before an overload is
// normal too, or the overload would outlast a return to that load. The small steps ignore the overload's start.
constexpr Nanoseconds kMaxTypicalDelayNs = 4 * kMillisecond;
constexpr Nanoseconds kTypicalDelayStepNs = 2 * kMicrosecond;
constexpr Nanoseconds kTypicalDelayStepDivisor = 512;

constexpr Nanoseconds kRateAveragingNs = 8 * kMillisecond;

}  // namespace

OverloadController::OverloadController(Arena& arena, std::size_t connection_count)
    : meter_(arena), connections_(arena.allocate_array<ConnectionState>(connection_count)) {}

void OverloadController::restart(Nanoseconds now_ns, Index last_index, Index applied_index) {
  meter_.restart(now_ns, last_index, applied_index);
  detector_ = OverloadDetector(true);
  overload_.reset();
  backlog_duration_ns_ = 0;
  unloaded_delay_ns_ = min_delay_ns_ = kInitialUnloadedDelayNs;
}

Nanoseconds OverloadController::get_base_delay_ns() const { return std::max(unloaded_delay_ns_, typical_delay_ns_); }

Nanoseconds OverloadController::get_normal_delay_ns() const {
  return kNormalDelayFactor * get_base_delay_ns() +
         std::clamp<Nanoseconds>(kJitterFactor * (std::min(round_trip_ns_, unloaded_delay_ns_) - kMinSlowRoundTripNs),
                                 0, kMaxJitterNs);
}

bool OverloadController::try_admit_in_overload(Overload& overload, const Request& request, Index in_flight_count,
                                               Nanoseconds now_ns) {
  ConnectionState& connection = connections_[request.connection_index];
  const Nanoseconds interval_ns = overload.interval_ns;
  const Nanoseconds arrival_time_ns = now_ns - request.input_delay_ns;
  if (2 * connection.mean_gap_ns < 3 * interval_ns) ++overload.limited_count;
  // The burst is twice a client's, because the network and the queues compress it.
  const bool is_within_share = connection.pacer.try_pass_request(arrival_time_ns, overload.enforced_interval_ns,
                                                                 2 * RequestPacer::get_burst_ns(interval_ns),
                                                                 request.is_query ? interval_ns : 0);
  // A refusal costs a worker as much as a commit, so it only helps against clients that have ignored the interval.
  const bool is_late = request.input_delay_ns > kMaxInputDelayNs &&
                       arrival_time_ns > overload.start_ns + kMaxInputDelayNs + 2 * interval_ns;
  // At first the gaps are still those from before the overload.
  const bool is_light = connection.mean_gap_ns > kLightIntervalCount * interval_ns &&
                        now_ns > overload.start_ns + kGapAveragingCount * interval_ns;
  const bool is_admitted = is_within_share ? in_flight_count < overload.max_count || is_light
                                           : in_flight_count < overload.max_low_priority_count && !is_late;
  if (is_admitted && !overload.refuses_all) return true;
  ++overload.refused_count;
  if (is_within_share) ++overload.refused_share_count;
  return false;
}

// Too few connections for an overload can still fill the sockets. Each keeps a part of an equal share.
bool OverloadController::try_admit_late_request(const Request& request, Nanoseconds now_ns) {
  const auto interval_ns =
      static_cast<Nanoseconds>(std::min(static_cast<double>(get_active_count()) / (kLateShareFraction * request_rate_),
                                        static_cast<double>(kMaxRequestIntervalNs)));
  return connections_[request.connection_index].pacer.try_pass_request(now_ns, interval_ns,
                                                                       2 * RequestPacer::get_burst_ns(interval_ns));
}

void OverloadController::record_cycle(Nanoseconds now_ns, Index last_index, Index applied_index) {
  const std::optional<DelaySample> sample = meter_.record_cycle(now_ns, last_index, applied_index);
  if (!sample) return;
  if (now_ns >= period_start_ns_ + kPeriodNs) {
    period_start_ns_ = now_ns;
    previous_active_count_ = std::exchange(active_count_, 0);
  }
  if (sample->has_commit && sample->commit_delay_ns < unloaded_delay_ns_) {
    min_delay_ns_ = std::min(min_delay_ns_, sample->commit_delay_ns);
    // In an overload, one fast commit must not lower the limits of a disk whose delay varies.
    unloaded_delay_ns_ -= (unloaded_delay_ns_ - sample->commit_delay_ns) / (overload_ ? kUnloadedDelayStepDivisor : 1);
  }
  update_rates(*sample);
  const bool has_backlog = sample->input_delay_ns > kMaxInputDelayNs && sample->longest_stall_ns < kMaxStallNs / 2;
  backlog_duration_ns_ = has_backlog ? backlog_duration_ns_ + sample->duration_ns : 0;
  const bool has_overflow =
      std::exchange(has_agent_overflow_, false) && get_active_count() >= OverloadDetector::kMinActiveCount;
  if (!overload_) {
    if (get_active_count() >= OverloadDetector::kMinActiveCount) update_typical_delay(sample->commit_delay_ns);
    // After an idle time, the typical delay is 0.
    const Nanoseconds typical_delay_ns = std::min(get_base_delay_ns(), kMaxTypicalDelayNs);
    if (!detector_.record_sample(*sample, {typical_delay_ns, get_normal_delay_ns(), get_active_count()}) &&
        !has_overflow)
      return;
    start_overload(*sample, now_ns);
  }
  if (overload_ && !update_overload(*overload_, *sample)) {
    detector_ = OverloadDetector(false);
    overload_.reset();
  }
}

// An equal share of what is applied drains the queue. With few entries, the overload is one of queries. During a long
// stall that rate says nothing about the capacity, so the first interval limits few connections.
void OverloadController::start_overload(const DelaySample& sample, Nanoseconds now_ns) {
  const bool is_stalled = sample.longest_stall_ns > OverloadDetector::kMaxExplainedDelayNs / 2;
  const double rate = is_stalled ? 16 * request_rate_ : std::max(peak_apply_rate_, request_rate_ / 16);
  overload_ = Overload{RequestIntervalController(static_cast<double>(get_active_count()) / rate), now_ns};
}

void OverloadController::update_typical_delay(Nanoseconds commit_delay_ns) {
  const Nanoseconds step_ns = kTypicalDelayStepNs + typical_delay_ns_ / kTypicalDelayStepDivisor;
  typical_delay_ns_ = std::min(typical_delay_ns_ + std::clamp(commit_delay_ns - typical_delay_ns_, -step_ns, step_ns),
                               kMaxTypicalDelayNs);
}

void OverloadController::update_rates(const DelaySample& sample) {
  // An average must span several commits, which are far apart on a slow disk.
  const auto averaging_ns =
      static_cast<double>(kRateAveragingNs + 4 * std::min(get_base_delay_ns(), sample.commit_delay_ns));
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

// A commit delay that the request interval cannot lower is no queue: the network or a disk has become slower. The
// estimate also decays, so that one which is too high does not allow a queue for ever.
void OverloadController::revise_unloaded_delay(Overload& overload, const DelaySample& sample) {
  const double decay_divisor = 1 + static_cast<double>(sample.duration_ns) / kUnloadedDelayDecayNs;
  unloaded_delay_ns_ =
      std::max(static_cast<Nanoseconds>(static_cast<double>(unloaded_delay_ns_) / decay_divisor), min_delay_ns_);
  SteadyExcess& excess = overload.excess;
  excess.duration_ns += sample.duration_ns;
  if (!sample.has_commit) return;
  const Nanoseconds delay_ns = sample.commit_delay_ns;
  if (delay_ns <= get_normal_delay_ns() + kTargetExcessNs / 2 || delay_ns > 2 * excess.delay_ns ||
      2 * delay_ns < excess.delay_ns) {
    excess = {delay_ns, apply_rate_};
  } else if (excess.duration_ns > kMinSteadyDurationNs + kSteadyDelayFactor * delay_ns &&
             (peak_apply_rate_ < kUnsaturatedRateFraction * excess.initial_apply_rate ||
              overload.max_count == kMinInFlightCount)) {
    unloaded_delay_ns_ = delay_ns;
  }
}

bool OverloadController::update_overload(Overload& overload, const DelaySample& sample) {
  revise_unloaded_delay(overload, sample);
  const Nanoseconds stall_ns = std::min(sample.longest_stall_ns, sample.get_total_delay_ns()) - unloaded_delay_ns_;
  overload.recent_stall_ns =
      std::clamp(std::max(overload.recent_stall_ns - sample.duration_ns / kStallDecayDivisor, stall_ns), Nanoseconds{0},
                 kMaxStallNs);
  // Little's law.
  const auto count_entries_within = [this](Nanoseconds delay_ns) {
    return std::max(static_cast<Index>(peak_apply_rate_ * static_cast<double>(delay_ns)), kMinInFlightCount);
  };
  const Nanoseconds normal_delay_ns = get_normal_delay_ns();
  overload.max_count = count_entries_within(normal_delay_ns + overload.recent_stall_ns + kMaxExcessNs);
  overload.max_low_priority_count = count_entries_within(normal_delay_ns + kLowPriorityExcessNs);
  const Nanoseconds commit_excess_ns = std::max<Nanoseconds>(sample.commit_delay_ns - normal_delay_ns, 0);
  overload.refuses_all = commit_excess_ns > OverloadDetector::kMaxExplainedDelayNs;

  const auto take_fraction = [&](std::uint64_t& count) {
    return static_cast<double>(std::exchange(count, 0)) / static_cast<double>(sample.request_count + 1);
  };
  // A thread that runs all agents in turn makes a request wait for up to two of its rounds, as it does a commit.
  const Nanoseconds normal_input_delay_ns = std::min(2 * sample.longest_stall_ns, unloaded_delay_ns_);
  overload.interval_ns = overload.interval_controller.update_interval(
      {.duration_ns = sample.duration_ns,
       .input_excess_ns = std::max<Nanoseconds>(sample.input_delay_ns - normal_input_delay_ns, 0),
       .commit_excess_ns = commit_excess_ns,
       .stall_ns = stall_ns,
       .unloaded_delay_ns = std::min(unloaded_delay_ns_, sample.commit_delay_ns),
       .request_rate = request_rate_,
       .admission_rate = admission_rate_,
       .refused_fraction = take_fraction(overload.refused_share_count),
       .limited_fraction = take_fraction(overload.limited_count),
       .active_count = get_active_count()});
  const Nanoseconds rise_ns = overload.interval_ns - overload.enforced_interval_ns;
  const Nanoseconds lag_ns = kEnforcementLagNs + 2 * sample.get_total_delay_ns();
  overload.enforced_interval_ns += rise_ns < 0 ? rise_ns : rise_ns * sample.duration_ns / (sample.duration_ns + lag_ns);
  return overload.interval_ns != 0;
}

}  // namespace flatlog
