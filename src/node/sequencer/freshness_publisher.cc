#include "node/sequencer/freshness_publisher.h"

#include <numeric>

#include "stream/stream_timing.h"

namespace flatlog {

void FreshnessPublisher::update_freshness(Nanoseconds now_ns) {
  next_time_ns_ = now_ns + config_.heartbeat_interval_ns;
  const Index commit_index = log_.get_commit_index();
  const LeaderCommit leader_commit = raft_.get_leader_commit();
  freshness_.committed_id = log_.get_ring().get_entry_id(commit_index);
  freshness_.leader_commit_index = leader_commit.index;
  if (freshness_.committed_id.term > term_starts_.get_last_term()) publish_term_starts();
  // Until an entry of its term commits, a leader does not know which entries are committed (Raft paper, section 8).
  if (freshness_.committed_id.term == raft_.get_vote_state().term) {
    if (raft_.is_leader()) confirm_leadership(now_ns);
    freshness_.follower_time_ns = tracker_.update_time_ns(leader_commit.index, leader_commit.time_ns, commit_index);
  }
  published_.freshness.store(freshness_);
}

void FreshnessPublisher::reset_term_starts(const TermStarts& term_starts) {
  term_starts_ = term_starts;
  published_.term_starts.store(term_starts_);
}

void FreshnessPublisher::publish_term_starts() {
  const EntryRing& ring = log_.get_ring();
  for (Index first_index = log_.get_base_index(); term_starts_.get_last_term() < freshness_.committed_id.term;) {
    for (Index last_index = freshness_.committed_id.index; first_index < last_index;) {
      const Index middle_index = std::midpoint(first_index, last_index);
      if (ring.get_entry_id(middle_index).term > term_starts_.get_last_term()) {
        last_index = middle_index;
      } else {
        first_index = middle_index + 1;
      }
    }
    const Index previous_index = std::max(first_index - 1, log_.get_base_index());
    term_starts_.add_start({ring.get_entry_id(first_index), ring.get_entry_id(previous_index).term});
  }
  published_.term_starts.store(term_starts_);
}

// This is the proof that a query needs: no later leader had committed anything when a confirmed round was requested.
void FreshnessPublisher::confirm_leadership(Nanoseconds now_ns) {
  const Term term = raft_.get_vote_state().term;
  if (round_term_ == term) {
    if (raft_.get_confirmed_read_round() < read_round_) return;
    freshness_.confirmed_time_ns = round_time_ns_;
    if (now_ns - round_time_ns_ < StreamTiming(config_).heartbeat_interval_ns) return;
  }
  round_term_ = term;
  read_round_ = raft_.request_read_round();
  round_time_ns_ = now_ns;
}

void FreshnessPublisher::publish_fetching_members(const ReplicaStatus& status) {
  std::uint32_t mask = 0;
  for (std::size_t index = 0; index < status.membership.get_members().size(); ++index) {
    if (status.peers[index].is_catching_up != 0 && status.peers[index].is_answering != 0) mask |= 1U << index;
  }
  published_.fetching_member_mask.store(mask, std::memory_order_relaxed);
}

}  // namespace flatlog
