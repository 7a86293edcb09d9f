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
  // Call it before a blocking request, because a report holds a subscriber slot until it is sent. It blocks for at most
  // 1 s after the reports started, and cancels those that have not finished by then.
  void finish_reports();
  // Call it between blocking requests. If no report has started for 10 s, it starts one and calls finish_reports. The
  // next report_index returns its failures.
  void send_overdue_report(Index synced_index, Index gap_index);

 private:
  void poll_connections();
  void start_reports(Index synced_index, Index gap_index);

  const Config& config_;
  Network& network_;
  Clock& clock_;
  std::list<StreamConnection> connections_;
  std::vector<ReplicaId> failed_ids_;  // Since the last report_index.
  Nanoseconds next_report_ns_ = 0;
  bool has_logged_refusal_ = false;
};

}  // namespace flatlog
