#include "bench/verification_pipeline.h"

#include <optional>
#include <utility>

#include "bench/progress.h"
#include "io/cpu_set.h"

namespace flatlog::bench {
namespace {

constexpr std::size_t kRecordBatchSize = 16'384;
constexpr double kMaxDeferredBytes = 6 * kGibibyte;
constexpr Nanoseconds kIdleSleepNs = 50 * kMillisecond;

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
                                           std::uint64_t run_id, double expected_request_count)
    : verifier_(options),
      added_end_index_(options.first_index),
      follower_(config, network, {options.first_index, 0, [this, run_id](const Entry& entry, Nanoseconds /*time_ns*/) {
                                    add_record(make_log_record(entry, run_id));
                                  }}) {
  const bool may_defer = expected_request_count * (sizeof(LogRecord) + sizeof(Outcome)) <= kMaxDeferredBytes;
  model_thread_.start_thread("bench-model", {}, [this, may_defer](const std::stop_token& stop) {
    if (may_defer) set_idle_priority();
    while (!stop.stop_requested()) {
      if (!verify_next_batch()) sleep_for(kIdleSleepNs);
    }
  });
}

void VerificationPipeline::add_record(const LogRecord& record) {
  if (unpublished_records_.empty()) unpublished_records_.reserve(kRecordBatchSize);
  unpublished_records_.push_back(record);
  if (unpublished_records_.size() == kRecordBatchSize) publish_records();
}

void VerificationPipeline::publish_records() {
  const std::scoped_lock lock(mutex_);
  record_batches_.push_back(std::exchange(unpublished_records_, {}));
}

void VerificationPipeline::add_outcomes(std::vector<Outcome> outcomes, Index min_future_index) {
  const std::scoped_lock lock(mutex_);
  outcome_batches_.push_back({std::move(outcomes), min_future_index});
}

// Takes input from the side that is behind, so that the verifier holds little. Returns false if it has none.
bool VerificationPipeline::verify_next_batch() {
  if (added_end_index_ < min_future_index_) {
    const std::optional<std::vector<LogRecord>> records = take_front(mutex_, record_batches_);
    if (!records) return false;
    verifier_.add_records(*records);
    added_end_index_ += records->size();
  } else {
    const std::optional<OutcomeBatch> batch = take_front(mutex_, outcome_batches_);
    if (!batch) return false;
    verifier_.add_outcomes(batch->outcomes);
    min_future_index_ = batch->min_future_index;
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
  for (const std::vector<LogRecord>& records : record_batches_) verifier_.add_records(records);
  for (const OutcomeBatch& batch : outcome_batches_) verifier_.add_outcomes(batch.outcomes);
  return verifier_.finish_verification();
}

}  // namespace flatlog::bench
