// Committed entries of all types, from whichever node can serve them. Subscribers, the fetcher, the
// archive and the benchmark's verifier all read through this.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "storage/storage.h"
#include "stream/stream_connection.h"
#include "stream/stream_timing.h"

namespace flatlog {

struct EntryStreamOptions {
  SourceList sources;  // Not empty. See get_subscriber_sources.
  Index first_index = 1;
  Index last_index = kMaxIndex;
  std::size_t max_batch_bytes = 128 * kKibibyte;  // At least kMaxEntryBytes.
  Nanoseconds unavailable_timeout_ns = 10 * kSecond;
  // The caller knows that the next entry is committed, so a source that stays without it is stale.
  bool expects_entries = false;
  // first_index is a position that an application saved, possibly from an earlier cluster. The stream throws
  // IndexBeyondLog if it is above the end of the log, and continues from a restored index to the new log's start.
  // It throws Error if most sources have a log that does not continue the last entry.
  bool is_subscriber = false;
  std::function<void(const Disconnect&)> on_disconnect;
};

struct EntryBatch {
  Bytes entries;  // Whole, verified entries: iterate with take_entry. Valid until the next call.
  Term term = 0;  // The source's StreamHeader::term.
  Nanoseconds last_timestamp_ns = 0;
};

// Reads exactly info.size_bytes from `content`, whose last read verifies info.checksum. It lets
// exceptions propagate, and is called again from the start if a download fails.
using SnapshotHandler = std::function<void(Term term, const SnapshotInfo& info, SnapshotInput& content)>;

// For one thread or Task. It remains usable after IndexNotRetained and ClusterUnavailable.
class EntryStream {
 public:
  // Does no I/O. Throws Error if first_index is 0.
  EntryStream(const Config& config, Network& network, Clock& clock, EntryStreamOptions options);

  // Returns the next entries, or none after `timeout_ns` or once is_finished(). Throws IndexNotRetained,
  // IndexBeyondLog and ClusterUnavailable.
  EntryBatch read_entries(Nanoseconds timeout_ns);

  // Passes a snapshot at or above get_next_index() to `handle_snapshot`, and continues after it. Returns
  // nullopt if every source that answered has none. Throws ClusterUnavailable if all failed otherwise.
  std::optional<SnapshotInfo> download_snapshot(const SnapshotHandler& handle_snapshot);

  // Continues at `index`, whose header checksum cannot be verified unless it is 1.
  void seek_to_index(Index index);
  // Continues with the successor of `previous`, and verifies that it is one, as verify_successor does.
  void seek_after_entry(const EntryId& previous);
  // Reconnects, and tries the source `id` last.
  void skip_source(ReplicaId id) { restart_pass(0, id); }

  [[nodiscard]] bool is_finished() const { return previous_.index >= options_.last_index; }
  [[nodiscard]] Index get_next_index() const { return previous_.index + 1; }
  // The highest commit index that a source has reported.
  [[nodiscard]] Index get_commit_index() const { return commit_index_; }
  // The last monotonic time at which nothing that a leader had committed was known to be unread, or 0.
  [[nodiscard]] Nanoseconds get_up_to_date_time_ns() const { return up_to_date_time_ns_; }
  [[nodiscard]] const Clock& get_clock() const { return clock_; }
  // 0 while there is no connection.
  [[nodiscard]] ReplicaId get_source_id() const { return connection_ ? connection_->get_source().id : 0; }
  // Whether the current source has continued the stream, or is up to date and has no further entry.
  [[nodiscard]] bool has_healthy_source() const { return is_source_healthy_ && commit_index_ >= previous_.index; }

 private:
  // What went wrong since a source last served the stream.
  struct Outage {
    std::optional<Nanoseconds> start_time_ns;  // Of the time in which no node answered.
    std::size_t pass_count = 0;
    std::optional<Index> first_available_index;
    bool is_beyond_log = false;  // In this pass, a node with a leader had not committed the previous entry.
    std::optional<Nanoseconds> beyond_log_time_ns;  // Since when that has happened in every pass.
    std::map<ReplicaId, Disconnect> disconnects;
  };

  [[nodiscard]] StreamConnectionOptions get_connection_options(StreamFrameType type) const;
  EntryBatch read_batch(Nanoseconds timeout_ns);
  EntryBatch verify_batch(const StreamFrame& frame);
  void handle_heartbeat(const StreamHeader& header);
  void handle_failure(const StreamFailure& failure);
  void finish_pass();
  void restart_pass(ReplicaId first_id, ReplicaId last_id);
  void mark_source_healthy();
  void probe_preferred_source();

  Network& network_;
  Clock& clock_;
  StreamTiming timing_;
  ClusterId cluster_id_;
  EntryStreamOptions options_;

  EntryId previous_;
  Index commit_index_ = 0;
  Nanoseconds up_to_date_time_ns_ = 0;

  std::optional<StreamConnection> connection_;
  Nanoseconds progress_time_ns_ = 0;  // Of the last entries, or of the dial.
  bool is_source_healthy_ = false;
  SourcePass pass_;
  Nanoseconds retry_time_ns_ = 0;
  Outage outage_;
  Nanoseconds silence_timeout_ns_;  // Doubles after a pass with a timeout, and decays while up to date.

  std::optional<StreamConnection> probe_;
  Nanoseconds probe_time_ns_ = 0;
  std::size_t probe_count_ = 0;
};

}  // namespace flatlog
