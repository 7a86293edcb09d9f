#include "raft/relay_schedule.h"

#include <algorithm>
#include <utility>

namespace flatlog {
namespace {

// A burst or jitter costs only the minimum. The duration grows each time that a trial fails.
constexpr Nanoseconds kMinDurationNs = 100 * kMillisecond;
constexpr Nanoseconds kMaxDurationNs = 100 * kSecond;
constexpr int kDurationFactor = 10;
// A trial fails if the queue returns within this time plus some round trips.
constexpr Nanoseconds kTrialDurationNs = 50 * kMillisecond;
constexpr int kTrialRoundTripCount = 8;
// A stall of a third of a window, and the burst after it, look like a load that has halved. So the windows grow with
// the evidence that the link is too slow.
constexpr Nanoseconds kMaxWindowNs = kSecond;

}  // namespace

void RelaySchedule::record_sample(const Sample& sample) {
  const Nanoseconds now_ns = sample.time_ns;
  if (is_relaying_) {
    const bool has_lower_load = detect_lower_load(sample);
    if (sample.is_link_saturated) {
      end_ns_ = std::max(end_ns_, now_ns + kMinDurationNs);
    } else if (now_ns >= end_ns_ || has_lower_load) {
      is_relaying_ = false;
      end_ns_ = now_ns;
    }
  } else if (sample.is_link_saturated) {
    const bool has_trial_failed = now_ns < end_ns_ + kTrialDurationNs + (kTrialRoundTripCount * sample.round_trip_ns);
    is_relaying_ = true;
    duration_ns_ = std::clamp(has_trial_failed ? kDurationFactor * duration_ns_ : 0, kMinDurationNs, kMaxDurationNs);
    end_ns_ = now_ns + duration_ns_;
    window_start_ns_ = now_ns;
    window_bytes_ = 0;
    max_bytes_per_ns_ = 0;
  }
}

// Relays save about half of the leader's copies, so the link has already carried such a load's direct replication.
bool RelaySchedule::detect_lower_load(const Sample& sample) {
  window_bytes_ += sample.appended_bytes;
  const Nanoseconds window_ns = std::clamp(duration_ns_ / kDurationFactor, kMinDurationNs, kMaxWindowNs);
  if (sample.time_ns < window_start_ns_ + window_ns) return false;
  const double bytes_per_ns = static_cast<double>(std::exchange(window_bytes_, 0)) /
                              static_cast<double>(sample.time_ns - std::exchange(window_start_ns_, sample.time_ns));
  max_bytes_per_ns_ = std::max(max_bytes_per_ns_, bytes_per_ns);
  return 2 * bytes_per_ns < max_bytes_per_ns_;
}

}  // namespace flatlog
