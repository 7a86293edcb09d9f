#include "stream/archive_reporter.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kReportIntervalNs = 2 * kSecond;
constexpr Nanoseconds kReportTimeoutNs = 5 * kSecond;

bool is_report_finished(StreamConnection& connection) {
  try {
    return connection.read_frame(0).has_value();
  } catch (const StreamFailure&) {
    return true;
  }
}

}  // namespace

void ArchiveReporter::report_index(Index synced_index, Index gap_index) {
  connections_.remove_if(is_report_finished);
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  if (now_ns < next_report_ns_) return;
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
}

}  // namespace flatlog
