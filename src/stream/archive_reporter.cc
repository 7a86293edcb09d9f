#include "stream/archive_reporter.h"

#include <utility>

#include "base/logging.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kReportIntervalNs = 2 * kSecond;
constexpr Nanoseconds kReportTimeoutNs = 5 * kSecond;
constexpr Nanoseconds kFinishTimeoutNs = kSecond;
// Above a download's timeouts, which a blocking report would shorten, and below the 30 s after which `status` warns.
constexpr Nanoseconds kOverdueIntervalNs = 10 * kSecond;

}  // namespace

void ArchiveReporter::poll_connections() {
  connections_.remove_if([&](StreamConnection& connection) {
    try {
      return connection.read_frame(0).has_value();
    } catch (const StreamFailure& failure) {
      if (failure.get_reason() == DisconnectReason::kInvalidRequest && !std::exchange(has_logged_refusal_, true)) {
        log_message(LogLevel::kWarning,
                    "replica {} refuses the archive's reports, so its status and metrics ignore this archiver; issue "
                    "subscriber.pem with `--role archiver`",
                    connection.get_source().id);
      }
      failed_ids_.push_back(connection.get_source().id);
      return true;
    }
  });
}

void ArchiveReporter::finish_reports() {
  const Nanoseconds deadline_ns = next_report_ns_ - kReportIntervalNs + kFinishTimeoutNs;
  for (poll_connections(); !connections_.empty() && clock_.get_monotonic_ns() < deadline_ns; poll_connections()) {
    clock_.sleep_for(kMillisecond);
  }
  for (const StreamConnection& connection : connections_) failed_ids_.push_back(connection.get_source().id);
  connections_.clear();
}

std::vector<ReplicaId> ArchiveReporter::report_index(Index synced_index, Index gap_index) {
  poll_connections();
  std::vector<ReplicaId> failed_ids = std::exchange(failed_ids_, {});
  if (clock_.get_monotonic_ns() >= next_report_ns_) start_reports(synced_index, gap_index);
  return failed_ids;
}

void ArchiveReporter::send_overdue_report(Index synced_index, Index gap_index) {
  const Nanoseconds last_report_ns = next_report_ns_ - kReportIntervalNs;
  if (next_report_ns_ != 0 && clock_.get_monotonic_ns() - last_report_ns < kOverdueIntervalNs) return;
  start_reports(synced_index, gap_index);
  finish_reports();
}

void ArchiveReporter::start_reports(Index synced_index, Index gap_index) {
  next_report_ns_ = clock_.get_monotonic_ns() + kReportIntervalNs;
  for (const NodeConfig& node : config_.nodes) {
    if (node.is_observer) continue;
    connections_.emplace_back(network_, clock_,
                              StreamSource{.id = node.id, .address = node.address, .avoids_leader = false},
                              StreamConnectionOptions{.type = StreamFrameType::kReportArchive,
                                                      .first_index = synced_index + 1,
                                                      .last_index = gap_index == 0 ? kMaxIndex : gap_index,
                                                      .idle_timeout_ns = kReportTimeoutNs});
  }
}

}  // namespace flatlog
