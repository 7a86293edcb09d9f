#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "bench/log_readers.h"
#include "bench/thread_group.h"
#include "bench/verifier.h"

namespace flatlog::bench {

// Feeds a Verifier with the log and the outcomes while a run goes on. One thread reduces the log to compact
// records before it wraps. Another, at the lowest priority, runs the model: it keeps memory bounded where CPU
// time is spare, and otherwise leaves its work until after the run.
class VerificationPipeline {
 public:
  // `config` and `network` outlive the pipeline.
  VerificationPipeline(const Config& config, Network& network, const VerifierOptions& options, std::uint64_t run_id);

  // No `ok` outcome of a later batch has an index below `min_future_index`.
  void add_outcomes(std::vector<Outcome> outcomes, Index min_future_index);

  [[nodiscard]] const LogFollower& get_log_follower() const { return follower_; }

  // Call after the last add_outcomes, once the log follower has finished. Waits for the model.
  Verification finish_verification();

 private:
  struct OutcomeBatch {
    std::vector<Outcome> outcomes;
    Index min_future_index = 0;
  };

  void add_record(const LogRecord& record);
  void publish_records();
  bool verify_next_batch();

  std::vector<LogRecord> unpublished_records_;  // The log follower's.

  std::mutex mutex_;
  std::deque<std::vector<LogRecord>> record_batches_;
  std::deque<OutcomeBatch> outcome_batches_;

  Verifier verifier_;
  Index added_end_index_;  // After the last record that the verifier has.
  Index min_future_index_ = 0;

  ThreadGroup model_thread_;
  LogFollower follower_;
};

}  // namespace flatlog::bench
