#pragma once

#include <deque>
#include <mutex>
#include <span>

#include "bench/batch_pool.h"
#include "bench/log_readers.h"
#include "bench/thread_group.h"
#include "bench/verifier.h"

namespace flatlog::bench {

// Feeds a Verifier with the log and the outcomes while a run goes on. One thread reduces the log to compact
// records before it wraps, and another runs the model. If the input of the whole run fits in a few GiB, the
// model uses only spare CPU time and finishes afterwards; otherwise it competes for the CPUs, to bound memory.
class VerificationPipeline {
 public:
  // `config` and `network` outlive the pipeline.
  VerificationPipeline(const Config& config, Network& network, const VerifierOptions& options, std::uint64_t run_id,
                       double expected_request_count, double peak_rate);

  // Takes at most BatchPool::kBatchSize outcomes. No `ok` outcome of a later batch has an index below
  // `min_future_index`.
  void add_outcomes(std::span<const Outcome> outcomes, Index min_future_index);

  // Returns whether the model has input left and takes CPU time from others for it.
  [[nodiscard]] bool has_competing_backlog();

  [[nodiscard]] const LogFollower& get_log_follower() const { return follower_; }

  // Call after the last add_outcomes, once the log follower has finished. Waits for the model.
  Verification finish_verification();

 private:
  struct OutcomeBatch {
    std::span<Outcome> outcomes;
    Index min_future_index = 0;
  };

  void add_record(const LogRecord& record);
  void publish_records();
  bool verify_next_batch();

  bool may_defer_;
  BatchPool<LogRecord> record_pool_;
  BatchPool<Outcome> outcome_pool_;
  std::span<LogRecord> unpublished_records_;  // The log follower's.
  std::size_t unpublished_count_ = 0;

  std::mutex mutex_;
  std::deque<std::span<LogRecord>> record_batches_;
  std::deque<OutcomeBatch> outcome_batches_;

  Verifier verifier_;
  Index added_end_index_;  // After the last record that the verifier has.
  Index min_future_index_ = 0;

  ThreadGroup model_thread_;
  LogFollower follower_;
};

}  // namespace flatlog::bench
