// Finds and downloads a snapshot for an EntryStream.
#pragma once

#include <functional>

#include "storage/storage.h"
#include "stream/source_rates.h"
#include "stream/source_selector.h"

namespace flatlog {

// Reads exactly info.size_bytes from `content`, whose last read verifies info.checksum. It lets
// exceptions propagate, and is called again from the start if a download fails.
using SnapshotHandler = std::function<void(Term term, const SnapshotInfo& info, SnapshotReader& content)>;

struct DownloadedSnapshot {
  SnapshotInfo info;
  TermStart term_start;  // Of its last entry's term.
  ReplicaId source_id = 0;
};

// One call of EntryStream::download_snapshot, and the parts of the stream that it uses.
struct SnapshotSearch {
  // Returns nullopt if every source that answered has none. Throws ClusterUnavailable and LogConflict.
  std::optional<DownloadedSnapshot> download_snapshot(const SnapshotHandler& handle_snapshot);

  Network& network;
  Clock& clock;
  const StreamTiming& timing;
  const StreamPolicy& policy;
  const StreamCursor& cursor;
  const SourceSelector& selector;
  const RateMeter& rate_meter;
  StreamConnectionOptions request;
  Nanoseconds& idle_timeout_ns;  // Doubles after a pass with a timeout, until a download succeeds.
  std::function<void(StreamConnection&)> adopt_notice;
  // See EntryStreamOptions.
  std::size_t max_interruption_count;
  const std::function<bool(const CodeHistory&)>& avoids_snapshot;
  const std::function<void(const Disconnect&)>& on_disconnect;

 private:
  // Throws LogConflict or StreamFailure if the snapshot is of another history than the stream or the cluster.
  void check_snapshot_history(const StreamConnection& connection, const EntryId& last_id) const;
  // Sets `was_interrupted` if a source went silent or closed the connection during its transfer.
  std::optional<DownloadedSnapshot> run_download_pass(const SnapshotHandler& handle_snapshot, Disconnects& disconnects,
                                                      bool& was_interrupted);
};

}  // namespace flatlog
