#include "bench/collector.h"

#include <algorithm>

#include "os/linux_clock.h"

namespace flatlog::bench {

Collector::Collector(std::vector<RequestRing*> rings, VerificationPipeline& pipeline, const EventLog& events)
    : rings_(std::move(rings)), pipeline_(pipeline), events_(events), last_due_times_ns_(rings_.size()) {}

void Collector::collect_requests(Nanoseconds limit_ns) {
  const ClusterEvents events = events_.copy_events();
  outcomes_.clear();
  BatchBounds bounds;
  Nanoseconds min_future_send_time_ns = read_monotonic_ns();
  for (std::size_t index = 0; index < rings_.size(); ++index) {
    const bool is_closed = rings_[index]->is_closed();
    const RequestSlot* next = rings_[index]->consume_requests(limit_ns, [&](const RequestSlot& slot) {
      last_due_times_ns_[index] = slot.sample.due_time_ns;
      const Status status = slot.sample.status;
      if (status == Status::kOk || status == Status::kOutcomeUnknown) outcomes_.push_back(slot.outcome);
      // A late collection would otherwise grow the vector, and its page faults would make the next one later.
      if (outcomes_.size() == BatchPool<Outcome>::kBatchSize) {
        pipeline_.add_outcomes(outcomes_, min_future_index_);
        outcomes_.clear();
      }
      bounds = {std::max(bounds.max_finish_time_ns, slot.sample.finish_time_ns),
                std::max(bounds.max_index, slot.outcome.index)};
      if (!statistics_) return;
      statistics_->record_sample(slot.sample, events);
      ++request_count_;
      if (status != Status::kOk) ++miss_count_;
    });
    if (next == nullptr && is_closed) last_due_times_ns_[index] = kEndOfTime;
    if (next == nullptr) continue;
    last_due_times_ns_[index] = next->sample.due_time_ns;
    min_future_send_time_ns = std::min(min_future_send_time_ns, next->sample.due_time_ns);
  }
  if (statistics_) statistics_->close_windows(std::ranges::min(last_due_times_ns_));

  // A linearizable cluster gives no request an index below one that it acknowledged before the request was sent.
  batch_bounds_.push_back(bounds);
  for (; !batch_bounds_.empty() && batch_bounds_.front().max_finish_time_ns < min_future_send_time_ns;
       batch_bounds_.pop_front()) {
    min_future_index_ = std::max(min_future_index_, batch_bounds_.front().max_index);
  }
  pipeline_.add_outcomes(outcomes_, min_future_index_);
}

Json Collector::format_report(const CounterHistory& counters) {
  CHECK(statistics_.has_value());
  return statistics_->format_report(events_.copy_events(), counters);
}

}  // namespace flatlog::bench
