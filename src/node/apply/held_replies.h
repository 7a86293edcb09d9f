#pragma once

#include <array>
#include <utility>
#include <vector>

#include "base/fixed_queue.h"
#include "flatlog/subscriber.h"
#include "node/channels.h"
#include "raft/raft.h"
#include "session/replicated_state.h"

namespace flatlog {

struct HeldReply {
  ResultProbe applied;  // The leader's when it computed the reply.
  Requester requester;
  Index index = 0;
  Nanoseconds commit_time_ns = 0;
  CommandFailure failure = CommandFailure::kNone;
  std::uint32_t payload_size_bytes = 0;
  std::array<std::byte, kMaxResultBytes> payload{};
};

// The results that one voter has reported at indexes that the leader has yet to apply.
class ProbeQueue {
 public:
  explicit ProbeQueue(Arena& arena) : probes_(arena, kCapacity) {}

  // `probe` is the latest one of `incarnation_id` in `term`, and `applied_index` is the leader's.
  void record_probe(Term term, std::uint64_t incarnation_id, const ResultProbe& probe, Index applied_index);
  // Returns the latest recorded probe whose index the leader has applied.
  [[nodiscard]] const ResultProbe& get_reached_probe() const { return reached_probe_; }

 private:
  // A poll adds at most one probe, and a slow leader's poll takes a heartbeat interval. Dropping one only delays
  // replies until the next.
  static constexpr std::size_t kCapacity = 256;

  FixedQueue<ResultProbe> probes_;  // Ordered by index.
  ResultProbe reached_probe_;
  std::pair<Term, std::uint64_t> source_;  // The term and incarnation id of the probes.
};

// A leader's replies whose results the voters with other builds could still outvote. See "Result checks" in
// docs/internals/consensus.md.
class HeldReplies {
 public:
  HeldReplies(const Raft& raft, const ReplicatedState& state, Nanoseconds election_timeout_ns, std::size_t capacity,
              Arena& arena)
      : raft_(raft),
        state_(state),
        election_timeout_ns_(election_timeout_ns),
        capacity_(capacity),
        replies_(arena, capacity) {
    for (std::size_t index = 0; index < kPeerSlotCount; ++index) probe_queues_.emplace_back(arena);
  }

  // Call on a leader, after it has advanced the commit index and before it applies entries.
  void update_agreed_index() {
    if (confirmed_term_ != raft_.get_vote_state().term && !confirm_term_start()) return;
    const bool may_differ = raft_.get_options().is_embedded || raft_.get_replicator().has_seen_other_build();
    agreed_index_ = may_differ ? compute_agreed_index() : kMaxIndex;
  }
  // Returns whether a reply whose result was computed at `index` must be held.
  [[nodiscard]] bool is_holding(Index index) const { return index > std::max(agreed_index_, released_index_); }
  [[nodiscard]] bool may_hold() const { return agreed_index_ != kMaxIndex; }
  // Returns an index up to which the checksums in the responses of `peer` have equaled the leader's in this term.
  [[nodiscard]] Index get_matching_index(const Peer& peer) const {
    return matching_indexes_[raft_.get_peers().get_slot_index(peer)];
  }
  [[nodiscard]] std::size_t get_count() const { return replies_.size(); }
  [[nodiscard]] bool has_agreed_reply() const {
    return !replies_.empty() && replies_.front().applied.index <= agreed_index_;
  }

  // Returns false if `capacity` replies are held.
  [[nodiscard]] bool push_reply(const Requester& requester, Index index, Nanoseconds commit_time_ns, Bytes payload,
                                CommandFailure failure);
  [[nodiscard]] const HeldReply& get_first_reply() const { return replies_.front(); }
  HeldReply pop_reply() { return replies_.pop(); }
  // Precondition: has_agreed_reply().
  HeldReply release_reply() {
    released_index_ = replies_.front().applied.index;
    return pop_reply();
  }

 private:
  // Returns whether a majority has the results with which this leader started. Until then, an equal build proves
  // nothing: the results may have differed under an earlier leader or process.
  bool confirm_term_start();
  [[nodiscard]] Index compute_agreed_index();
  // Returns the index up to which `peer` counts as having the leader's results.
  [[nodiscard]] Index find_confirmed_index(const Peer& peer);
  // Returns an index up to which a replica with `results` is known to have the leader's, or 0.
  [[nodiscard]] Index find_matching_index(const ResultProbe& results) const;

  const Raft& raft_;
  const ReplicatedState& state_;
  const Nanoseconds election_timeout_ns_;
  const std::size_t capacity_;
  FixedQueue<HeldReply> replies_;         // Ordered by applied.index.
  std::vector<ProbeQueue> probe_queues_;  // By peer slot.
  PerPeer<Index> matching_indexes_{};
  Index agreed_index_ = kMaxIndex;  // It can decrease once the reply that a voter's checksum matched is released.
  Index released_index_ = 0;        // The applied index of the last reply that was released in this term.
  ResultProbe term_start_;          // At the first entry of the last term that this replica led.
  Term confirmed_term_ = 0;
};

}  // namespace flatlog
