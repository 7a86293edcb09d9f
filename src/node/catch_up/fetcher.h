#pragma once

#include <optional>

#include "base/agent.h"
#include "node/replica_view.h"
#include "node/sequencer/freshness_tracker.h"
#include "node/snapshot/code_tracker.h"
#include "stream/parallel_fetch.h"

namespace flatlog {

// While FetchTarget::is_fetch_needed, copies committed entries from other nodes into the target, or a
// snapshot if it is empty or none retains them. It is paced, because the disk may be shared with the majority.
class Fetcher final : public Task {
 public:
  // Does no I/O. `code_tracker` may be null.
  Fetcher(const ReplicaView& replica, FetchTarget& target, ConfigLoader load_changed_config = {},
          const CodeTracker* code_tracker = nullptr);

  // Throws Error if the cluster's log does not continue this node's committed entries.
  void run_step() override;
  ConnectionOffers& get_offers() { return offers_; }

 private:
  [[nodiscard]] bool is_partitioned() const { return replica_.published.faults.load().is_partitioned != 0; }
  [[nodiscard]] const Config& get_source_config() const {
    return reloaded_config_ ? *reloaded_config_ : replica_.config;
  }
  void reload_sources();
  void open_stream();
  void probe_sources();
  [[nodiscard]] EntryStreamOptions get_stream_options(SourceList sources);
  void fetch_entries();
  EntryBatch read_entries();
  EntryBatch read_parallel_entries();
  void publish_source();
  void publish_up_to_date_time();
  void fetch_snapshot();
  void postpone_download();
  void copy_snapshot(const SnapshotInfo& info, SnapshotInput& input, SnapshotOutput& output);
  void log_disconnect(const Disconnect& disconnect);
  // Sleeps as needed for the work so far to have taken the sum of its `duration_ns`.
  // Regains at most `max_burst_ns` of the time that earlier work has lost.
  void pace_work(Nanoseconds duration_ns, Nanoseconds max_burst_ns);

  ReplicaView replica_;
  FetchTarget& target_;
  bool is_observer_;
  ConfigLoader load_changed_config_;
  const CodeTracker* code_tracker_;
  std::optional<Config> reloaded_config_;  // Only for its nodes.
  ConnectionOffers offers_;
  std::optional<EntryStream> stream_;
  Nanoseconds open_time_ns_ = 0;     // Of stream_.
  ReplicaId unknown_leader_id_ = 0;  // A source of stream_ whose address is unknown, or 0.
  FreshnessTracker freshness_;
  Membership stream_membership_;       // From which stream_ took its sources.
  bool is_probing_ = false;            // stream_ carries only heartbeats, because the storage is read-only.
  bool needs_first_snapshot_ = false;  // The node is empty, and has not asked the sources for a snapshot yet.
  std::unique_ptr<ParallelFetch> parallel_fetch_;  // While it is set, stream_ is not read.
  Nanoseconds next_parallel_fetch_ns_ = 0;
  Nanoseconds paced_time_ns_ = 0;
  Nanoseconds last_timestamp_ns_ = 0;
  std::size_t snapshot_attempt_count_ = 0;  // Since the replica last caught up.
  Nanoseconds log_time_ns_ = 0;
};

}  // namespace flatlog
