#include "bench/verification_pipeline.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "bench/progress.h"
#include "os/cpu_set.h"

namespace flatlog::bench {
namespace {

// Memory for this much of the peak rate is pre-touched. Page faults would make the collector too slow for high rates.
constexpr double kPreTouchedSeconds = 4;
constexpr double kMaxDeferredBytes = 6 * kGibibyte;
constexpr Nanoseconds kIdleSleepNs = 50 * kMillisecond;

std::size_t count_pre_touched_requests(double expected_request_count, double peak_rate) {
  return static_cast<std::size_t>(std::min(expected_request_count, peak_rate * kPreTouchedSeconds));
}

template <typename T>
std::optional<T> take_front(std::mutex& mutex, std::deque<T>& queue) {
  const std::scoped_lock lock(mutex);
  if (queue.empty()) return std::nullopt;
  T front = std::move(queue.front());
  queue.pop_front();
  return front;
}

}  // namespace

VerificationPipeline::VerificationPipeline(const Config& config, Network& network, const VerifierOptions& options,
                                           std::uint64_t run_id, double expected_request_count, double peak_rate)
    : may_defer_(expected_request_count * (sizeof(LogRecord) + sizeof(Outcome)) <= kMaxDeferredBytes),
      record_pool_(count_pre_touched_requests(expected_request_count, peak_rate)),
      outcome_pool_(count_pre_touched_requests(expected_request_count, peak_rate)),
      unpublished_records_(record_pool_.take_batch()),
      verifier_(options),
      added_end_index_(options.first_index),
      follower_(config, network, {options.first_index, 0, [this, run_id](const Entry& entry, Nanoseconds /*time_ns*/) {
                                    add_record(make_log_record(entry, run_id));
                                  }}) {
  model_thread_.start_thread("bench-model", {}, [this](const std::stop_token& stop) {
    if (may_defer_) set_idle_priority();
    while (!stop.stop_requested()) {
      if (!verify_next_batch()) sleep_for(kIdleSleepNs);
    }
  });
}

void VerificationPipeline::add_record(const LogRecord& record) {
  unpublished_records_[unpublished_count_++] = record;
  if (unpublished_count_ == unpublished_records_.size()) publish_records();
}

void VerificationPipeline::publish_records() {
  const std::span<LogRecord> batch = std::exchange(unpublished_records_, record_pool_.take_batch());
  const std::scoped_lock lock(mutex_);
  record_batches_.push_back(batch.first(std::exchange(unpublished_count_, 0)));
}

void VerificationPipeline::add_outcomes(std::span<const Outcome> outcomes, Index min_future_index) {
  CHECK(outcomes.size() <= BatchPool<Outcome>::kBatchSize);
  if (outcomes.empty()) return;
  const std::span<Outcome> batch = outcome_pool_.take_batch().first(outcomes.size());
  std::ranges::copy(outcomes, batch.begin());
  const std::scoped_lock lock(mutex_);
  outcome_batches_.push_back({batch, min_future_index});
}

bool VerificationPipeline::has_competing_backlog() {
  const std::scoped_lock lock(mutex_);
  return !may_defer_ && !record_batches_.empty() && !outcome_batches_.empty();
}

// Takes input from the side that is behind, so that the verifier holds little. Returns false if it has none.
bool VerificationPipeline::verify_next_batch() {
  if (added_end_index_ < min_future_index_) {
    const std::optional<std::span<LogRecord>> records = take_front(mutex_, record_batches_);
    if (!records) return false;
    verifier_.add_records(*records);
    added_end_index_ += records->size();
    record_pool_.release_batch(*records);
  } else {
    const std::optional<OutcomeBatch> batch = take_front(mutex_, outcome_batches_);
    if (!batch) return false;
    verifier_.add_outcomes(batch->outcomes);
    min_future_index_ = batch->min_future_index;
    outcome_pool_.release_batch(batch->outcomes);
  }
  if (added_end_index_ >= min_future_index_) verifier_.check_records(min_future_index_);
  return true;
}

Verification VerificationPipeline::finish_verification() {
  follower_.stop_reading();
  model_thread_.stop_threads();
  publish_records();
  if (const std::optional<std::string> failure = follower_.get_failure()) {
    Verification verification;
    verification.add_error("the verifier could not read the whole log: " + *failure);
    return verification;
  }
  ProgressBar progress("Checking the replies against the model");
  const std::size_t batch_count = outcome_batches_.size();
  while (verify_next_batch()) {
    throw_if_interrupted();
    progress.show_progress(1 - (static_cast<double>(outcome_batches_.size()) / static_cast<double>(batch_count + 1)));
  }
  for (const std::span<LogRecord> records : record_batches_) verifier_.add_records(records);
  for (const OutcomeBatch& batch : outcome_batches_) verifier_.add_outcomes(batch.outcomes);
  return verifier_.finish_verification();
}

}  // namespace flatlog::bench
