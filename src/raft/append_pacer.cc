#include "raft/append_pacer.h"

#include <algorithm>

namespace flatlog {
namespace {

// The interval is the sum of a fraction of the minimum round trip and a fraction of the queue delay.
constexpr int kRoundTripDivisor = 32;
constexpr Nanoseconds kMaxUnloadedIntervalNs = 250 * kMicrosecond;
constexpr int kQueueDelayDivisor = 8;
constexpr Nanoseconds kMaxIntervalNs = kMillisecond;
// This many batches may follow each other at once, so that only a sustained load waits.
constexpr int kBurstBatchCount = 8;
// The estimate rises slowly and falls quickly, so that a stall does not count as a queue.
constexpr int kRiseDivisor = 8;
constexpr int kFallDivisor = 2;
constexpr Nanoseconds kMinimumPeriodNs = 5 * kSecond;

}  // namespace

void AppendPacer::record_batch(Index last_index, Nanoseconds now_ns, Nanoseconds min_interval_ns) {
  const Nanoseconds delay_share_ns = std::min(get_min_round_trip_ns() / kRoundTripDivisor, kMaxUnloadedIntervalNs) +
                                     get_queue_delay_ns() / kQueueDelayDivisor;
  const Nanoseconds interval_ns = std::clamp(delay_share_ns, min_interval_ns, kMaxIntervalNs);
  // A full batch is sent although it is not due, and does not postpone the next one further.
  next_batch_ns_ = std::clamp(next_batch_ns_, now_ns - kBurstBatchCount * interval_ns, now_ns) + interval_ns;
  if (last_index <= sent_index_) return;
  sent_index_ = last_index;
  if (next_batch_number_ - first_batch_number_ < batches_.size())
    batches_[next_batch_number_++ % batches_.size()] = {last_index, now_ns};
}

// A follower responds after a write. It has received its latest batch only a moment before that, unless no later one
// was sent.
void AppendPacer::record_response(Index received_index, Nanoseconds now_ns) {
  const Batch* latest = nullptr;
  while (first_batch_number_ != next_batch_number_ &&
         batches_[first_batch_number_ % batches_.size()].last_index <= received_index) {
    latest = &batches_[first_batch_number_++ % batches_.size()];
  }
  if (latest == nullptr) return;
  record_sample(std::max<Nanoseconds>(now_ns - latest->send_ns, 1), received_index >= sent_index_, now_ns);
}

void AppendPacer::record_sample(Nanoseconds sample_ns, bool is_upper_bound, Nanoseconds now_ns) {
  if (period_end_ns_ == 0) min_round_trips_ns_[0] = round_trip_ns_ = sample_ns;
  if (now_ns >= period_end_ns_) {
    min_round_trips_ns_ = {sample_ns, min_round_trips_ns_[0]};
    period_end_ns_ = now_ns + kMinimumPeriodNs;
  }
  min_round_trips_ns_[0] = std::min(min_round_trips_ns_[0], sample_ns);
  if (sample_ns < round_trip_ns_) {
    round_trip_ns_ -= (round_trip_ns_ - sample_ns) / kFallDivisor;
  } else if (!is_upper_bound) {
    round_trip_ns_ += (sample_ns - round_trip_ns_) / kRiseDivisor;
  }
}

void AppendPacer::forget_batches() {
  first_batch_number_ = next_batch_number_;
  next_batch_ns_ = 0;
}

Nanoseconds AppendPacer::get_min_round_trip_ns() const { return std::ranges::min(min_round_trips_ns_); }

Nanoseconds AppendPacer::get_queue_delay_ns() const {
  return std::max<Nanoseconds>(round_trip_ns_ - get_min_round_trip_ns(), 0);
}

}  // namespace flatlog
