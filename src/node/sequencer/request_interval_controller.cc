#include "node/sequencer/request_interval_controller.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kMinLagNs = 3 * kMillisecond;
constexpr double kProportionalGain = 0.6;
constexpr double kMaxError = 1.5;
constexpr double kIntegralGain = 0.1;
// A longer queue drains by the proportional term and by refusals, and would only wind up the integral term.
constexpr double kMaxIntegralError = 0.4;
constexpr double kRefusalGain = 0.3;
// Without a queue, the delay does not show how much capacity is spare. So the interval falls ever faster, and
// after a few lags also by the part of the earlier rate that is now unused.
constexpr double kSpareGain = 0.02;
constexpr double kUnusedGain = 2;
constexpr double kUnusedLagCount = 1.5;
constexpr double kMinUnusedFraction = 0.1;
constexpr double kMaxDecrease = 0.7;  // Per lag. It bounds the overshoot when a bulk connection takes what is spare.
// The overload has ended when one connection's share is this multiple of all that is offered.
constexpr double kEndShareFactor = 4;

}  // namespace

Nanoseconds RequestIntervalController::update_interval(const Load& load) {
  const double lag_ns = steady_interval_ns_ + static_cast<double>(kMinLagNs + load.unloaded_delay_ns);
  const auto count_lags = [lag_ns](Nanoseconds duration_ns) { return static_cast<double>(duration_ns) / lag_ns; };
  const double error = std::min(count_lags(load.excess_ns - kTargetExcessNs), kMaxError);
  // A host that stalls has a delay at any rate. If that moved the integral term, the overload would never end.
  stall_allowance_ns_ = std::max(stall_allowance_ns_ - load.duration_ns, 2 * load.stall_ns);
  const bool has_queue = load.excess_ns >= kTargetExcessNs / 2;
  const bool is_stalled = has_queue && load.excess_ns < stall_allowance_ns_ + kTargetExcessNs / 2 &&
                          stall_allowance_ns_ > 2 * kTargetExcessNs;
  const double step = is_stalled ? 0 : std::min(count_lags(load.duration_ns), 0.5);
  if (!is_stalled) spare_duration_ns_ = has_queue ? spare_duration_ns_ * 3 / 4 : spare_duration_ns_ + load.duration_ns;
  if (has_queue) saturated_rate_ += (load.admission_rate - saturated_rate_) * step;

  const double increase = kIntegralGain * std::min(error, kMaxIntegralError) + kRefusalGain * load.refused_fraction;
  const double spare_lag_count = has_queue ? 0 : count_lags(spare_duration_ns_);
  double decrease = kSpareGain * spare_lag_count;
  if (spare_lag_count > kUnusedLagCount && saturated_rate_ > 0) {
    decrease += kUnusedGain * std::max(1 - kMinUnusedFraction - load.admission_rate / saturated_rate_, 0.0);
  }
  decrease = std::min(decrease, kMaxDecrease);
  // After a lull the interval may limit nobody, and the integral term would need many lags to return from there.
  if (error == kMaxError && !is_stalled) {
    steady_interval_ns_ =
        std::max(steady_interval_ns_, static_cast<double>(load.active_count) / (2 * load.request_rate));
  }
  // Clients that ignore the interval keep the delay high at any value, and must not starve those that follow it. So a
  // share is at least half of what the mean connection sends.
  const double max_interval_ns = std::min(2 * static_cast<double>(load.active_count) / load.request_rate,
                                          static_cast<double>(kMaxRequestIntervalNs));
  steady_interval_ns_ = std::min(steady_interval_ns_ * (1 + increase * step) / (1 + decrease * step), max_interval_ns);
  if (steady_interval_ns_ * load.request_rate * kEndShareFactor < 1 && !has_queue) return 0;
  return std::clamp<Nanoseconds>(static_cast<Nanoseconds>(steady_interval_ns_ * (1 + kProportionalGain * error)), 1,
                                 kMaxRequestIntervalNs);
}

}  // namespace flatlog
