// Committed entries of all types, from whichever node can serve them. Subscribers, the fetcher, the
// archive and the benchmark's verifier all read through this.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "stream/snapshot_search.h"
#include "stream/source_probes.h"
#include "stream/source_selector.h"
#include "stream/stream_cursor.h"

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
  ReaderRole role = ReaderRole::kTool;
  // Lets a subscriber skip the entries between the last command before a restore and the restored index.
  bool needs_only_commands = false;
  ReplicaId local_id = 0;                                // Of the node that reads, which is never a source.
  ConnectionOffers* offers = nullptr;                    // If set, it outlives the stream.
  GapMemory* gap_memory = nullptr;                       // The same.
  std::function<void(const Membership&)> on_membership;  // Called with the membership that a node reports.
  std::function<void(const Disconnect&)> on_disconnect;
  // If set, downloads include the CodeHistory, and take a snapshot for which this is true only if no other is offered.
  std::function<bool(const CodeHistory&)> avoids_snapshot;
  std::stop_token stop_token;  // After a stop request, download_snapshot throws Error.
  bool is_backup = false;      // See StreamConnectionOptions.
};

// Throws Error if `index` is 0.
void check_first_index(Index index);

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
  void set_last_index(Index index) { cursor_.set_last_index(index); }
  // Reconnects, and tries the source `id` last.
  void skip_source(ReplicaId id) { restart_pass(0, id); }
  // The caller knows that `index` is committed.
  void raise_commit_index(Index index) { cursor_.raise_commit_index(index); }
  void add_members(const Membership& membership) { selector_.add_members(membership); }
  // Returns the source's bytes per second, once, if the stream stays on it below twice the log's rate. Otherwise 0.
  double take_limited_rate() { return std::exchange(limited_bytes_per_s_, 0); }

  [[nodiscard]] bool is_finished() const { return cursor_.is_finished(); }
  [[nodiscard]] Index get_next_index() const { return cursor_.get_next_index(); }
  [[nodiscard]] Index get_last_index() const { return cursor_.get_last_index(); }
  [[nodiscard]] const EntryId& get_previous_id() const { return cursor_.get_previous_id(); }
  // The highest commit index that a source has reported.
  [[nodiscard]] Index get_commit_index() const { return cursor_.get_commit_index(); }
  // The commit index of the last current node that lacked a requested entry, or 0. A stale source reports a lower one.
  [[nodiscard]] Index get_gap_commit_index() const { return selector_.get_gap_commit_index(); }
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
  [[nodiscard]] bool has_healthy_source() const {
    return is_source_healthy_ && get_commit_index() >= get_previous_id().index;
  }
  [[nodiscard]] bool is_source_current() const {
    return connection_ && timing_.is_current(connection_->get_last_header().staleness_ns);
  }
  // Returns the lowest first available index of the last pass, if a node lacked the next entry and none sent it.
  // Another node may still send it.
  [[nodiscard]] std::optional<Index> get_first_available_index() const { return selector_.get_first_available_index(); }
  // Whether node `id` has answered that it cannot send the next entry.
  [[nodiscard]] bool lacks_next_entry(ReplicaId id) const { return selector_.lacks_next_entry(id); }

 private:
  [[nodiscard]] StreamConnectionOptions get_connection_options(StreamFrameType type) const;
  // Returns nullopt if there is nothing to do within `timeout_ns`.
  std::optional<EntryBatch> read_batch(Nanoseconds timeout_ns);
  // The same for one frame of connection_.
  std::optional<EntryBatch> receive_batch(Nanoseconds timeout_ns);
  void update_up_to_date_time();
  [[noreturn]] void throw_conflict(const StreamHeader& header);
  void handle_heartbeat(const StreamFrame& frame);
  void check_log_end(const StreamFrame& frame);
  void adopt_notice(StreamConnection& connection);
  void mark_source_healthy();

  // Returns false if no attempt is due.
  bool start_next_attempt();
  void handle_failure(const StreamFailure& failure);
  void close_connections();
  void restart_pass(ReplicaId first_id, ReplicaId last_id);
  void switch_source(ReplicaId id, std::string_view cause);
  void leave_slow_source();
  void start_probes();
  void poll_probes();

  Network& network_;
  Clock& clock_;
  StreamTiming timing_;
  EntryStreamOptions options_;  // The members below have the current sources, range and timeouts.
  StreamPolicy policy_;
  StreamCursor cursor_;
  SourceSelector selector_;
  SourceProbes probes_;
  RateMeter rate_meter_;
  SourceRates source_rates_;
  Nanoseconds download_timeout_ns_;
  Nanoseconds up_to_date_time_ns_ = 0;

  std::unique_ptr<StreamConnection> connection_;
  Nanoseconds progress_time_ns_ = 0;   // When the source last served the stream, or of the dial.
  bool is_source_healthy_ = false;     // Only while there is a connection_.
  bool needs_new_connection_ = false;  // connection_ has the last batch, so only the next read can replace it.
  bool is_source_stale_ = false;       // It still sends entries, but has no more, and is far behind the leader.
  double limited_bytes_per_s_ = 0;
};

}  // namespace flatlog
