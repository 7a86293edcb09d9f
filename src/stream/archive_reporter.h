#pragma once

#include <list>
#include <vector>

#include "config/config.h"
#include "stream/stream_connection.h"

namespace flatlog {

// Tells every replica how far an archive is synced, so that their metrics show an archiver that stops or falls
// behind. What a node has sent says less: the socket buffers hold hours of a low rate.
class ArchiveReporter {
 public:
  // All three outlive it.
  ArchiveReporter(const Config& config, Network& network, Clock& clock)
      : config_(config), network_(network), clock_(clock) {}

  // Call it several times a second. It never blocks, and returns the replicas at which a report has failed.
  // `gap_index` is the first index of a gap to report, or 0.
  std::vector<ReplicaId> report_index(Index synced_index, Index gap_index);

 private:
  const Config& config_;
  Network& network_;
  Clock& clock_;
  std::list<StreamConnection> connections_;
  Nanoseconds next_report_ns_ = 0;
};

}  // namespace flatlog
