// Committed entries of all types, from whichever node can serve them. Subscribers, the fetcher, the
// archive and the benchmark's verifier all read through this.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "storage/storage.h"
#include "stream/silent_nodes.h"
#include "stream/source_rates.h"
#include "stream/stream_connection.h"
#include "stream/stream_timing.h"

namespace flatlog {

struct EntryStreamOptions {
  // Not empty. See get_subscriber_sources. The stream adds the members that the nodes report, unless it is pinned to
  // one source that does not avoid the leader.
  SourceList sources;
  Index first_index = 1;
  std::uint64_t previous_checksum = 0;  // See ReadPosition.
  Index last_index = kMaxIndex;
  std::size_t max_batch_bytes = 128 * kKibibyte;  // At least kMaxEntryBytes.
  Nanoseconds unavailable_timeout_ns = 10 * kSecond;
  // This many interrupted snapshot transfers restart that timeout. The limit ends a download that can never finish.
  std::size_t max_interruption_count = 8;
  // How long a node must have been silent before the stream concludes without it that an entry or a snapshot is absent.
  // With 0, it does not wait for a node that is full either. A subscriber waits as long for a stopped node.
  Nanoseconds retention_timeout_ns = 5 * kSecond;
  // A full node that may have the next entry counts as stopped. Otherwise it is awaited without a limit.
  bool skips_full_nodes = false;
  // The caller knows that the next entry is committed, so a source that stays without it is stale.
  bool expects_entries = false;
  // first_index is a position that an application saved, possibly from an earlier cluster. The stream throws
  // IndexBeyondLog if it is above the end of the log, and continues from a restored index to the new log's start.
  // It throws LogConflict if the cluster's log does not continue the last entry.
  bool is_subscriber = false;
  // The stream continues a node's log. It throws IndexBeyondLog and LogConflict too, and prefers IndexNotRetained,
  // and so a snapshot, to unverifiable entries from a source that is not current.
  bool is_fetcher = false;
  ReplicaId local_id = 0;                                // Of the node that reads, which is never a source.
  ConnectionOffers* offers = nullptr;                    // If set, it outlives the stream.
  std::function<void(const Membership&)> on_membership;  // Called with the membership that a node reports.
  std::function<void(const Disconnect&)> on_disconnect;
  // If set, downloads include the CodeHistory, and take a snapshot for which this is true only if no other is offered.
  std::function<bool(const CodeHistory&)> avoids_snapshot;
  std::stop_token stop_token;  // After a stop request, download_snapshot throws Error.
};

// Throws Error if `index` is 0.
void check_first_index(Index index);

struct EntryBatch {
  Bytes entries;  // Whole, verified entries: iterate with take_entry. Valid until the next call.
  Term term = 0;  // The source's StreamHeader::term.
  Nanoseconds last_timestamp_ns = 0;
};

// Reads exactly info.size_bytes from `content`, whose last read verifies info.checksum. It lets
// exceptions propagate, and is called again from the start if a download fails.
using SnapshotHandler = std::function<void(Term term, const SnapshotInfo& info, SnapshotReader& content)>;

// For one thread or Task, which reads without long pauses unless a source is healthy. It remains usable after
// IndexNotRetained and ClusterUnavailable.
class EntryStream {
 public:
  // Does no I/O. Throws Error if first_index is 0.
  EntryStream(const Config& config, Network& network, Clock& clock, EntryStreamOptions options);

  // Returns the next entries, or none after `timeout_ns` or once is_finished(). Throws IndexNotRetained,
  // IndexBeyondLog, LogConflict and ClusterUnavailable. Frames that have already arrived are read even with timeout 0.
  EntryBatch read_entries(Nanoseconds timeout_ns);

  // Passes a snapshot at or above get_next_index() to `handle_snapshot`, and continues after it. Returns
  // nullopt if every source that answered has none. Throws ClusterUnavailable if all fail otherwise
  // for unavailable_timeout_ns.
  std::optional<SnapshotInfo> download_snapshot(const SnapshotHandler& handle_snapshot);

  // Continues at `index`, whose header checksum cannot be verified unless it is 1.
  void seek_to_index(Index index);
  // Continues with the successor of `previous`, and verifies that it is one unless its checksum is 0. The start of its
  // term reveals a conflict even after the nodes have recycled that successor.
  void seek_after_entry(const EntryId& previous, const TermStart& term_start = {});
  // Call it directly after a seek.
  void set_last_index(Index index) { options_.last_index = index; }
  // Reconnects, and tries the source `id` last.
  void skip_source(ReplicaId id) { restart_pass(0, id); }
  // The caller knows that `index` is committed.
  void raise_commit_index(Index index) { commit_index_ = std::max(commit_index_, index); }
  void add_members(const Membership& membership);
  // Returns the source's bytes per second, once, if the stream stays on it below twice the log's rate. Otherwise 0.
  double take_limited_rate() { return std::exchange(limited_bytes_per_s_, 0); }

  [[nodiscard]] bool is_finished() const { return previous_.index >= options_.last_index; }
  [[nodiscard]] Index get_next_index() const { return previous_.index + 1; }
  [[nodiscard]] Index get_last_index() const { return options_.last_index; }
  [[nodiscard]] const EntryId& get_previous_id() const { return previous_; }
  // The highest commit index that a source has reported.
  [[nodiscard]] Index get_commit_index() const { return commit_index_; }
  // The last monotonic time at which nothing that a leader had committed was known to be unread, or 0.
  [[nodiscard]] Nanoseconds get_up_to_date_time_ns() const { return up_to_date_time_ns_; }
  [[nodiscard]] const Clock& get_clock() const { return clock_; }
  // 0 while there is no connection.
  [[nodiscard]] ReplicaId get_source_id() const { return connection_ ? connection_->get_source().id : 0; }
  // Precondition: get_source_id() is not 0.
  [[nodiscard]] const StreamSource& get_source() const { return connection_->get_source(); }
  // See StreamConnection. Precondition: get_source_id() is not 0.
  [[nodiscard]] Nanoseconds get_startup_duration_ns() const { return connection_->get_startup_duration_ns(); }
  // Whether the current source has continued the stream, or is up to date and has no further entry.
  [[nodiscard]] bool has_healthy_source() const { return is_source_healthy_ && commit_index_ >= previous_.index; }
  [[nodiscard]] bool is_source_current() const {
    return connection_ && timing_.is_current(connection_->get_last_header().staleness_ns);
  }
  // Returns the lowest first available index of the last pass, if a node lacked the next entry and none sent it.
  // Another node may still send it.
  [[nodiscard]] std::optional<Index> get_first_available_index() const { return outage_.previous_available_index; }
  // Whether node `id` has answered that it cannot send the next entry.
  [[nodiscard]] bool lacks_next_entry(ReplicaId id) const {
    return outage_.not_retained_ids.contains(id) || outage_.lacking_ids.contains(id);
  }

 private:
  // What went wrong since a source last served the stream.
  struct Outage {
    std::optional<Nanoseconds> start_time_ns;
    std::map<ReplicaId, Nanoseconds> attempt_times_ns;  // Of each node's last failure other than a timeout.
    std::size_t pass_count = 0;
    std::set<ReplicaId> not_retained_ids;  // That answer is final.
    std::set<ReplicaId> lacking_ids;  // Stale, unreadable or corrupt at their last attempt, after all of those answers.
    bool needs_former_members = false;
    std::optional<Membership> membership;  // Of a current node that lacks the next entry. Empty before version 0.3.
    std::size_t conflict_count = 0;        // Answers of current nodes that did not continue the last entry.
    std::optional<Nanoseconds> behind_time_ns;      // When a current node had first not committed the last entry.
    std::optional<Index> previous_available_index;  // Of the last pass, unless it found a conflict.
    // ---- Of this pass ----
    std::optional<Index> first_available_index;
    std::map<ReplicaId, Disconnect> disconnects;
  };

  // entry_stream.cc
  [[nodiscard]] bool verifies_position() const { return options_.is_subscriber || options_.is_fetcher; }
  [[nodiscard]] bool is_pinned() const { return !options_.sources.front().avoids_leader; }
  [[nodiscard]] StreamConnectionOptions get_connection_options(StreamFrameType type) const;
  // Returns nullopt if there is nothing to do within `timeout_ns`.
  std::optional<EntryBatch> read_batch(Nanoseconds timeout_ns);
  // The same for one frame of connection_.
  std::optional<EntryBatch> receive_batch(Nanoseconds timeout_ns);
  void update_up_to_date_time();
  EntryBatch verify_batch(const StreamFrame& frame);
  [[noreturn]] void throw_conflict(const StreamHeader& header);
  // Throws StreamFailure if the node is not current, and a current one has reported a log without its entry `id`.
  void check_source_history(const StreamConnection& connection, const EntryId& id) const;
  void handle_heartbeat(const StreamFrame& frame);
  void check_log_end(const StreamFrame& frame);
  void adopt_notice(StreamConnection& connection);
  void remove_former_members(const Membership& membership, ReplicaId reporter_id);
  // Adds them to the sources and to the end of the pass, until a source serves the stream or it seeks.
  void restore_former_members();
  void mark_source_healthy();

  // entry_stream_failover.cc
  // Returns false if no attempt is due.
  bool start_next_attempt();
  void handle_failure(const StreamFailure& failure);
  void record_answer(ReplicaId id, DisconnectReason reason);
  // Returns the time up to which node `id` is known to have failed. It may have recovered since.
  [[nodiscard]] Nanoseconds get_last_failure_time_ns(ReplicaId id) const;
  // Whether node `id` may have the next entry, and its attempts show less than retention_timeout_ns of silence.
  [[nodiscard]] bool awaits_silent_node(ReplicaId id) const;
  [[nodiscard]] bool has_undecided_source(const std::map<ReplicaId, Disconnect>& disconnects) const;
  [[nodiscard]] bool may_retain_next_entry(ReplicaId id) const;
  // Throws IndexNotRetained, unless one of the nodes of `disconnects` is to be awaited. Returns whether that wait has
  // a limit.
  bool report_gap(Index first_available_index, std::map<ReplicaId, Disconnect> disconnects);
  void finish_pass();
  void restart_pass(ReplicaId first_id, ReplicaId last_id);
  void switch_source(ReplicaId id, std::string_view cause);
  void leave_slow_source();
  void start_probes();
  void poll_probes();
  [[nodiscard]] Nanoseconds get_retry_delay_ns(std::size_t pass_count) const;
  static std::size_t count_reason(const std::map<ReplicaId, Disconnect>& disconnects, DisconnectReason reason);
  [[noreturn]] void throw_unavailable(const std::map<ReplicaId, Disconnect>& disconnects) const;

  // entry_stream_snapshot.cc
  // Throws LogConflict or StreamFailure if the snapshot is of another history than the stream or the cluster.
  void check_snapshot_history(const StreamConnection& connection, const EntryId& last_id) const;
  // Sets `was_interrupted` if a source went silent or closed the connection during its transfer.
  std::optional<SnapshotInfo> run_download_pass(const SnapshotHandler& handle_snapshot,
                                                std::map<ReplicaId, Disconnect>& disconnects, bool& was_interrupted);

  Network& network_;
  Clock& clock_;
  StreamTiming timing_;
  ClusterId cluster_id_;
  EntryStreamOptions options_;
  std::set<ReplicaId> observer_ids_;
  std::map<ReplicaId, StreamSource> former_members_;
  SourceList witnesses_;        // Of a pinned stream: the replicas, whose leader knows the end of the log.
  ReplicaId leader_id_ = 0;     // As last reported, or 0.
  ReplicaId retaining_id_ = 0;  // The node that last reported the lowest first available index.

  EntryId previous_;
  TermStart term_start_;            // Of previous_.term, or zeros.
  TermStarts cluster_term_starts_;  // As a current node last reported them.
  Nanoseconds last_timestamp_ns_ = 0;
  Index commit_index_ = 0;
  Nanoseconds up_to_date_time_ns_ = 0;

  std::unique_ptr<StreamConnection> connection_;
  Nanoseconds progress_time_ns_ = 0;  // When the source last served the stream, or of the dial.
  bool is_source_healthy_ = false;
  bool needs_new_connection_ = false;  // connection_ has the last batch, so only the next read can replace it.
  bool is_source_stale_ = false;       // It still sends entries, but has no more, and is far behind the leader.
  SourcePass pass_;
  Nanoseconds retry_time_ns_ = 0;
  Outage outage_;
  SilentNodes silent_nodes_;
  std::map<ReplicaId, Nanoseconds> failure_times_ns_;  // Since when report_gap has awaited a node. It outlasts a seek.
  RateMeter rate_meter_;
  SourceRates source_rates_;
  double limited_bytes_per_s_ = 0;
  Nanoseconds download_timeout_ns_;  // Doubles after a pass with a timeout, until a download succeeds.

  std::list<StreamConnection> probes_;
  Nanoseconds probe_time_ns_ = 0;  // Of the last probes, or of the dial.
  Index probe_index_ = 0;          // The last entry at that time.
  std::size_t probe_count_ = 0;
};

}  // namespace flatlog
