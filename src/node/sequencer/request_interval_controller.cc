#include "node/sequencer/request_interval_controller.h"

#include <utility>

namespace flatlog {
namespace {

constexpr Nanoseconds kMinLagNs = 3 * kMillisecond;
// The limit of the entries in flight drains a longer queue of commits, which would only wind up the integral term.
constexpr Nanoseconds kMaxCommitExcessNs = 4 * RequestIntervalController::kTargetExcessNs;
// The rate follows the interval only as far as that limits it, so the gains rise as the limited fraction falls to this.
constexpr double kMinLimitedFraction = 0.3;
constexpr double kProportionalGain = 0.6;
constexpr double kMaxError = 1.5;
constexpr double kIntegralGain = 0.1;
// A longer queue drains by the proportional term and by refusals.
constexpr double kMaxIntegralError = 0.4;
constexpr double kRefusalGain = 0.3;
// Without a queue, the delay does not show how much capacity is spare. So the interval falls ever faster, and
// after a few lags also by the part of the earlier rate that is now unused.
constexpr double kSpareGain = 0.02;
constexpr double kUnusedGain = 2;
constexpr double kUnusedLagCount = 1.5;
constexpr double kMinUnusedFraction = 0.1;
constexpr double kSmallShareGain = 0.2;
constexpr double kMaxDecrease = 0.7;  // Per lag. It bounds the overshoot when a bulk connection takes what is spare.
// The overload has ended when one connection's share is this multiple of all that is offered.
constexpr double kEndShareFactor = 4;

}  // namespace

Nanoseconds RequestIntervalController::update_standing_excess(Nanoseconds excess_ns, double lag_count) {
  min_excess_ns_ = std::min(min_excess_ns_, excess_ns);
  const Nanoseconds standing_excess_ns = std::min(min_excess_ns_, previous_min_excess_ns_);
  window_lag_count_ += lag_count;
  if (window_lag_count_ >= 1) {
    window_lag_count_ = 0;
    previous_min_excess_ns_ = std::exchange(min_excess_ns_, INT64_MAX);
  }
  return standing_excess_ns;
}

Nanoseconds RequestIntervalController::update_interval(const Load& load) {
  const double lag_ns = steady_interval_ns_ + static_cast<double>(kMinLagNs + load.unloaded_delay_ns);
  const auto count_lags = [lag_ns](Nanoseconds duration_ns) { return static_cast<double>(duration_ns) / lag_ns; };
  const double lag_count = count_lags(load.duration_ns);
  const Nanoseconds excess_ns = std::max(load.input_excess_ns, std::min(load.commit_excess_ns, kMaxCommitExcessNs));
  limited_fraction_ += (load.limited_fraction - limited_fraction_) * std::min(lag_count, 1.0);
  const double error_scale = 1 / std::max(limited_fraction_, kMinLimitedFraction);
  const double error = std::min(error_scale * count_lags(excess_ns - kTargetExcessNs), kMaxError);
  // A host that stalls has a delay at any rate. So only a queue that never empties raises the integral term, and not
  // while a long stall explains it.
  const Nanoseconds standing_excess_ns = update_standing_excess(excess_ns, lag_count);
  const double standing_error = error_scale * count_lags(standing_excess_ns - kTargetExcessNs / 2);
  stall_allowance_ns_ = std::max(stall_allowance_ns_ - load.duration_ns, 2 * load.stall_ns);
  const bool has_queue = excess_ns >= kTargetExcessNs / 2;
  const bool is_stalled =
      has_queue && excess_ns < stall_allowance_ns_ + kTargetExcessNs / 2 && stall_allowance_ns_ > 2 * kTargetExcessNs;
  const double step = is_stalled || load.commit_excess_ns > kMaxCommitExcessNs ? 0 : std::min(lag_count, 0.5);
  if (!is_stalled) spare_duration_ns_ = has_queue ? spare_duration_ns_ * 3 / 4 : spare_duration_ns_ + load.duration_ns;
  if (has_queue) saturated_rate_ += (load.admission_rate - saturated_rate_) * step;

  const double increase =
      kIntegralGain * std::min(standing_error, kMaxIntegralError) + kRefusalGain * load.refused_fraction;
  const double spare_lag_count = has_queue ? 0 : count_lags(spare_duration_ns_);
  double decrease = kSpareGain * spare_lag_count;
  if (spare_lag_count > kUnusedLagCount && saturated_rate_ > 0) {
    decrease += kUnusedGain * std::max(1 - kMinUnusedFraction - load.admission_rate / saturated_rate_, 0.0);
  }
  const double mean_gap_ns = static_cast<double>(load.active_count) / load.request_rate;
  // Requests above their share, such as a session's only one, can keep a queue at any interval.
  const double equal_interval_ns = static_cast<double>(load.active_count) / load.admission_rate;
  if (steady_interval_ns_ > std::max(2 * mean_gap_ns, equal_interval_ns)) decrease += kSmallShareGain;
  decrease = std::min(decrease, kMaxDecrease);
  // After a lull the interval may limit nobody, and the integral term would need many lags to return from there.
  // With a long lag, the error stays below its maximum.
  if ((error == kMaxError || load.commit_excess_ns > kMaxCommitExcessNs) && !is_stalled)
    steady_interval_ns_ = std::max(steady_interval_ns_, mean_gap_ns / 2);
  // Clients that ignore the interval keep the delay high at any value, and must not starve those that follow it. So a
  // share stops falling at half of what the mean connection sends. At the start of a surge, all still send more.
  const double max_interval_ns =
      std::min(std::max(2 * mean_gap_ns, steady_interval_ns_), static_cast<double>(kMaxRequestIntervalNs));
  steady_interval_ns_ = std::min(steady_interval_ns_ * (1 + increase * step) / (1 + decrease * step), max_interval_ns);
  if (steady_interval_ns_ * load.request_rate * kEndShareFactor < 1 && !has_queue) return 0;
  return std::clamp<Nanoseconds>(static_cast<Nanoseconds>(steady_interval_ns_ * (1 + kProportionalGain * error)), 1,
                                 kMaxRequestIntervalNs);
}

}  // namespace flatlog
