#pragma once

#include "node/replica_view.h"
#include "node/sequencer/freshness_tracker.h"
#include "raft/raft.h"

namespace flatlog {

// The part of the sequencer that tells the stream server and the fetcher how current the log is.
class FreshnessPublisher {
 public:
  // All four outlive it.
  FreshnessPublisher(const Config& config, Raft& raft, const ReplicatedLog& log, PublishedState& published)
      : config_(config), raft_(raft), log_(log), published_(published) {}

  // Precondition: PublishedState::commit_index is the log's.
  void publish_freshness(Nanoseconds now_ns) {
    const bool has_fetched = raft_.is_fetch_needed() && freshness_.committed_id.index != log_.get_commit_index();
    if (has_fetched || now_ns >= next_time_ns_) update_freshness(now_ns);
  }
  void publish_fetching_members(const ReplicaStatus& status);
  // After a recovery or a snapshot install, sets the terms up to the first entry of the ring, or beyond.
  void reset_term_starts(const TermStarts& term_starts);

 private:
  void update_freshness(Nanoseconds now_ns);
  void publish_term_starts();
  void confirm_leadership(Nanoseconds now_ns);

  const Config& config_;
  Raft& raft_;
  const ReplicatedLog& log_;
  PublishedState& published_;
  LogFreshness freshness_;
  FreshnessTracker tracker_;
  TermStarts term_starts_;
  Nanoseconds next_time_ns_ = 0;
  // The read round that was last requested, in the term round_term_.
  Term round_term_ = 0;
  std::uint64_t read_round_ = 0;
  Nanoseconds round_time_ns_ = 0;
};

}  // namespace flatlog
