#include "stream/archive_reporter.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kReportIntervalNs = 2 * kSecond;
constexpr Nanoseconds kReportTimeoutNs = 5 * kSecond;

}  // namespace

std::vector<ReplicaId> ArchiveReporter::report_index(Index synced_index, Index gap_index) {
  std::vector<ReplicaId> failed_ids;
  connections_.remove_if([&](StreamConnection& connection) {
    try {
      return connection.read_frame(0).has_value();
    } catch (const StreamFailure&) {
      failed_ids.push_back(connection.get_source().id);
      return true;
    }
  });
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  if (now_ns < next_report_ns_) return failed_ids;
  next_report_ns_ = now_ns + kReportIntervalNs;
  for (const NodeConfig& node : config_.nodes) {
    if (node.is_observer) continue;
    connections_.emplace_back(network_, clock_,
                              StreamSource{.id = node.id, .address = node.address, .avoids_leader = false},
                              StreamConnectionOptions{.type = StreamFrameType::kReportArchive,
                                                      .first_index = synced_index + 1,
                                                      .last_index = gap_index == 0 ? kMaxIndex : gap_index,
                                                      .silence_timeout_ns = kReportTimeoutNs});
  }
  return failed_ids;
}

}  // namespace flatlog
