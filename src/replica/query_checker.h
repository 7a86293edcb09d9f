#pragma once

#include <array>
#include <optional>
#include <span>

#include "raft/raft.h"
#include "replica/channels.h"
#include "session/replicated_state.h"

namespace flatlog {

// Executes each query of an embedded state machine on all voters at one index, and finds the result of a majority.
// See "Query checks" in docs/consensus.md.
class QueryChecker {
 public:
  // The checks in progress take less than half of a peer's queue of this size.
  static constexpr std::size_t kMinPeerQueueBytes = 128 * kKibibyte;

  struct Outcome {
    Requester requester;
    std::optional<QueryResult> result;  // Nullopt if the voters disagree, and no result has a majority.
  };

  QueryChecker(const Raft& raft, RaftHost& host, const ReplicatedState& state, Arena& arena);

  // Precondition: `frame` is a QueryRequest or QueryResponse of the current term.
  void handle_frame(const Peer& peer, Bytes frame);
  // Call before entries are applied, and after each one. Never call it while a snapshot is being installed.
  void execute_due_queries() {
    if (next_execution_id_ != next_id_) [[unlikely]] {
      execute_queries();
    }
  }
  // Call whenever leadership starts or ends, until it returns nullopt. Returns the requester of a discarded check.
  std::optional<Requester> abort_check();

  // ---- Leader ----
  [[nodiscard]] bool has_room() const { return next_id_ - first_id_ < kMaxCheckCount && query_bytes_ < kMaxQueryBytes; }
  // Precondition: has_room().
  void start_check(const Requester& requester, Bytes query, Index commit_index);
  // Returns the outcome of the oldest check, if it has one. Restarts that check if its frames were lost.
  std::optional<Outcome> finish_check(Index commit_index);

 private:
  static constexpr std::size_t kMaxCheckCount = 256;
  static constexpr std::size_t kMaxQueryBytes = 16 * kKibibyte;  // Of all checks in progress.

  struct Check {
    Requester requester;
    ReplicaId leader_id = 0;  // On a follower, the sender of the request. 0 on the leader.
    std::uint64_t query_id = 0;
    Index index = 0;
    Nanoseconds start_ns = 0;
    Nanoseconds timeout_ns = 0;
    PerPeer<QueryResult> results;  // applied.index is 0 until the voter responds.
    std::size_t query_size_bytes = 0;
    std::array<std::byte, kMaxCommandBytes> query;

    [[nodiscard]] Bytes get_query() const { return Bytes(query).first(query_size_bytes); }
  };

  Check& get_check(std::uint64_t id) { return checks_[id % checks_.size()]; }
  Check& push_check(Bytes query, Index index);
  const Check& pop_check();
  void execute_queries();
  // Returns the number of voters that have not diverged, and for which `predicate(peer, result)` is true.
  template <typename Predicate>
  [[nodiscard]] std::size_t count_votes(const Check& check, Predicate predicate) const;
  [[nodiscard]] std::optional<QueryResult> find_majority_result(const Check& check, std::size_t quorum_size) const;

  const Raft& raft_;
  RaftHost& host_;
  const ReplicatedState& state_;
  const std::size_t local_slot_index_ = raft_.get_peers().get_slot_index(raft_.get_peers().get_local());
  std::span<Check> checks_;  // A ring, with the ids from first_id_ to below next_id_.
  std::uint64_t first_id_ = 0;
  std::uint64_t next_execution_id_ = 0;
  std::uint64_t next_id_ = 0;
  std::size_t query_bytes_ = 0;
};

}  // namespace flatlog
