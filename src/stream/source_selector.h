// Which node a stream tries next, and what it has learned about each.
#pragma once

#include "stream/gap_memory.h"
#include "stream/outage.h"
#include "stream/stream_cursor.h"

namespace flatlog {

// A pass tries each source once. It ends when one serves the stream, or with a decision when all have failed.
class SourceSelector {
 public:
  // `sources` is not empty. `local_id` is never added to them.
  SourceSelector(const Config& config, Network& network, Clock& clock, const StreamPolicy& policy, SourceList sources,
                 ReplicaId local_id);

  // Continues the waits of a recent gap below `first_index`, and stores its own gaps. `memory` outlives it.
  void use_gap_memory(GapMemory& memory, Index first_index);

  // ---- The sources ----
  void add_members(const Membership& membership);
  // `reporter_id` has sent `notice`, and `source_id`, unless 0, serves the stream.
  void adopt_notice(const LeaderNotice& notice, bool is_current, ReplicaId reporter_id, ReplicaId source_id);
  // Adds them to the sources and to the end of the pass, until a source serves the stream or it seeks.
  void restore_former_members();

  // ---- The pass ----
  // `first_id` and `last_id`, unless 0, are moved to its ends.
  void restart_pass(ReplicaId first_id, ReplicaId last_id) { pass_ = SourcePass(sources_, first_id, last_id); }
  // The same, and `first_id` serves even if it leads.
  void select_source(ReplicaId first_id, ReplicaId last_id);
  void defer_fallback(const StreamSource& source) { pass_.defer_fallback(source); }
  // Returns the connection of a silent node that has received input, or null. Does not block.
  std::unique_ptr<StreamConnection> take_ready_connection();
  // Before it returns true, it adds the former members if they may have what the others lack.
  bool has_finished_pass();
  // Starts the next pass after a delay. Returns the entry before a restored cluster's log if the stream, which is
  // after `previous`, must continue there. Throws LogConflict, IndexNotRetained and ClusterUnavailable.
  std::optional<EntryId> conclude_pass(const EntryId& previous);
  // Dials the next source of the pass. Returns null if it skips that source, or waits for it in the background.
  // Precondition: the pass is not finished.
  std::unique_ptr<StreamConnection> start_attempt(StreamConnectionOptions options);

  // ---- What the sources did ----
  // `connection` was dialed or last served the stream at `attempt_time_ns`. Returns whether the failure is one to
  // report to the caller.
  bool record_failure(const StreamFailure& failure, std::unique_ptr<StreamConnection> connection,
                      const StreamCursor& cursor, Nanoseconds attempt_time_ns, bool was_healthy);
  // A current node does not continue the last entry.
  void record_conflict() { ++outage_.conflict_count; }
  // A current node has not committed the last entry. Returns since when that has been so.
  Nanoseconds record_lagging_node();
  // The source has served the stream, so no node is known to lag behind the position.
  void record_progress() { behind_time_ns_.reset(); }
  // A current node has no further entry, so the cluster is available.
  void restart_unavailable_timeout() { outage_.start_time_ns.reset(); }
  // Node `id` has started to serve the stream.
  void record_success(ReplicaId id);
  // The stream has moved. Returns the node that last had the oldest entries, or 0.
  ReplicaId record_seek(bool has_source);
  // A source has served the stream for long enough that the others may have recovered.
  void forget_failures();
  // Closes the connections to the silent nodes.
  void close_connections();
  // Ignores any other failure of node `id`. After a few timeouts, the replicas are the next sources of `pass`.
  void count_observer_timeout(ReplicaId id, DisconnectReason reason, std::size_t& observer_timeout_count,
                              SourcePass& pass) const;

  [[nodiscard]] const SourceList& get_sources() const { return sources_; }
  // It has one source, which may be the leader.
  [[nodiscard]] bool is_pinned() const { return !sources_.front().avoids_leader; }
  [[nodiscard]] ReplicaId get_leader_id() const { return leader_id_; }  // As last reported, or 0.
  [[nodiscard]] bool is_unresponsive(ReplicaId id) const {
    return states_.contains(id) && states_.at(id).unresponsive_node;
  }
  [[nodiscard]] bool is_observer(ReplicaId id) const { return states_.contains(id) && states_.at(id).is_observer; }
  [[nodiscard]] bool lacks_next_entry(ReplicaId id) const {
    return states_.contains(id) && states_.at(id).lacks_next_entry();
  }
  [[nodiscard]] bool is_first_pass() const { return outage_.pass_count == 0; }
  [[nodiscard]] Nanoseconds get_retry_time_ns() const { return retry_time_ns_; }
  // See EntryStream.
  [[nodiscard]] std::optional<Index> get_first_available_index() const { return previous_available_index_; }
  [[nodiscard]] Index get_gap_commit_index() const { return gap_commit_index_; }

 private:
  void store_gap(Index missing_index) const;
  // Returns the index at which a reader that skips a gap from `next_index` can continue.
  Index select_resume_index(Index next_index, Index first_available_index, Nanoseconds now_ns);
  void remove_former_members(const Membership& membership, ReplicaId reporter_id, ReplicaId source_id);
  // Returns false if the source is only deferred, or is asked only for its commit index.
  bool update_pass(const StreamFailure& failure, const StreamSource& source, bool was_healthy);
  void record_answer(const StreamFailure& failure);
  // Whether the reader itself may have been partitioned until `failure`: before the first not_retained answer, or
  // during an interruption of those answers.
  bool has_partition_ended(const StreamFailure& failure);
  void restart_waits();
  void end_outage();

  Network& network_;
  Clock& clock_;
  StreamTiming timing_;
  StreamPolicy policy_;
  ClusterId cluster_id_;
  ReplicaId local_id_;
  SourceList sources_;
  SourceList commit_index_sources_;  // Of a pinned stream: the replicas, whose leader knows the end of the log.
  SourceStates states_;
  ReplicaId leader_id_ = 0;
  ReplicaId retaining_id_ = 0;  // The node that last reported the lowest first available index.
  SourcePass pass_;
  Nanoseconds retry_time_ns_ = 0;
  GapAnswer gap_answer_;
  GapMemory* gap_memory_ = nullptr;
  struct {
    Index index = 0;
    Nanoseconds time_ns = 0;
    std::size_t miss_count = 0;  // Of the consecutive earlier ones that were recycled before the reader asked for them.
  } last_resume_;                // What select_resume_index returned.
  Index gap_commit_index_ = 0;   // Of the last current node that answered not_retained.

  // ---- Since a source last served the stream or it was moved ----
  Outage outage_;
  bool needs_former_members_ = false;
  std::optional<Nanoseconds> behind_time_ns_;      // When a current node had first not committed the last entry.
  std::optional<Index> previous_available_index_;  // Of the last pass, unless it found a conflict.
};

}  // namespace flatlog
