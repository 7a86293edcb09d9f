#pragma once

#include <algorithm>

#include "base/logging.h"
#include "base/seqlock.h"
#include "node/replica_view.h"
#include "protocol/status_details.h"
#include "protocol/stream_messages.h"

namespace flatlog {

// Compares what archivers report with the log that this node retains.
class ArchiveMonitor {
 public:
  explicit ArchiveMonitor(const ReplicaView& replica)
      : storage_(replica.storage), clock_(replica.clock), report_{.time_ns = replica.clock.get_monotonic_ns()} {
    published_report_.store(report_);
  }

  // ---- One Task ----

  // An index above `commit_index` is not taken, since it would hide every later report.
  void record_report(const StreamRequest& request, Index commit_index, Nanoseconds now_ns) {
    // A gap stays until it expires, which limits the rate of save_report's syncs.
    const Index gap_index = request.last_index == kMaxIndex ? 0 : request.last_index;
    if (report_.gap_index == 0 || report_.gap_index == gap_index || now_ns >= gap_expiry_ns_) {
      report_.gap_index = gap_index;
      gap_expiry_ns_ = now_ns + kGapRetentionNs;
    }
    // An archive whose files were lost continues from a lower index.
    const Index next_index = std::min(request.first_index, commit_index + 1);
    if (next_index >= report_.status.next_index || now_ns >= index_expiry_ns_) {
      report_.status.next_index = next_index;
      index_expiry_ns_ = now_ns + kGapRetentionNs;
    }
    report_.time_ns = now_ns;
    report_.has_time = 1;
    next_update_ns_ = now_ns;
    update_lag(now_ns, is_current_);
  }

  // A node that is not current does not know how long the log is, and reports no lag.
  void update_lag(Nanoseconds now_ns, bool is_current) {
    is_current_ = is_current;
    if (!std::exchange(is_started_, true) && report_.has_time == 0) publish_recovered_report(now_ns);
    ArchiveStatus& status = report_.status;
    if (status.next_index == 0 || now_ns < next_update_ns_) return;
    next_update_ns_ = now_ns + kUpdateIntervalNs;
    const SegmentCounts counts = is_current ? storage_.count_segments_above(status.next_index) : SegmentCounts();
    const bool is_retained = status.next_index >= storage_.get_statistics().first_retained_index;
    status.lag_segment_count = is_retained ? counts.above_count : counts.total_count;
    status.segment_count = counts.total_count;
    published_report_.store(report_);
  }

  // ---- One other Task, which may block ----

  // Saves the first report, each change of its gap, and the start and end of a silence at once, so that a restart hides
  // neither a gap nor an archiver that has stopped.
  void save_report(Nanoseconds now_ns) {
    const Report report = published_report_.load();
    if (storage_.is_read_only()) return;
    const ArchiveReport current{report.status.next_index, report.gap_index};
    const ArchiveReport saved = saved_report_.value_or(storage_.get_recovered_archive_report());
    const Nanoseconds age_ns = now_ns - report.time_ns;
    const Index silent_index = age_ns < kSilenceNs    ? 0
                               : report.has_time != 0 ? current.next_index
                                                      : kUnknownReportIndex;
    const bool has_silence_changed =
        silent_index != silent_index_.value_or(storage_.get_recovered_archive_silence().next_index);
    const bool is_urgent = has_silence_changed || saved.next_index == 0 || current.gap_index != saved.gap_index;
    if (current.next_index == 0 || (!is_urgent && current.next_index == saved.next_index)) return;
    if (now_ns < next_save_ns_ && (!is_urgent || has_save_failed_)) return;
    next_save_ns_ = now_ns + kSaveIntervalNs;
    try {
      if (current.next_index != saved.next_index || current.gap_index != saved.gap_index)
        storage_.save_archive_report(current);
      saved_report_ = current;
      if (has_silence_changed) storage_.save_archive_silence({silent_index, clock_.get_wall_ns() - age_ns});
      silent_index_ = silent_index;
      has_save_failed_ = false;
    } catch (const Error& error) {
      has_save_failed_ = true;
      log_message(LogLevel::kWarning, "cannot save the archiver's report: {}", error.what());
    }
  }

  // ---- Any thread ----

  void fill_details(StatusDetails& details, Nanoseconds now_ns) const {
    Report report = published_report_.load();
    report.status.report_age_ns = std::max<Nanoseconds>(now_ns - report.time_ns, 0);
    details.archive = report.status;
    details.archive_gap_index = report.gap_index;
    details.lacks_archive_report_time = 1 - report.has_time;
  }

 private:
  static constexpr Nanoseconds kUpdateIntervalNs = 100 * kMillisecond;
  // Above the report interval, so that one archiver's report does not clear the gap or the index of another.
  static constexpr Nanoseconds kGapRetentionNs = 3 * kSecond;
  static constexpr Nanoseconds kSaveIntervalNs = 600 * kSecond;  // Each save syncs on the log's disk.
  static constexpr Nanoseconds kSilenceNs = 10 * kSecond;        // After it, a report is probably the archiver's last.
  // The next_index of an ArchiveSilence whose time is a process's start, since the last report's is unknown.
  static constexpr Index kUnknownReportIndex = kMaxIndex;

  struct Report {
    ArchiveStatus status;
    Nanoseconds time_ns = 0;
    Index gap_index = 0;
    std::uint64_t has_time = 0;  // If it is 0, time_ns is the start of this or an earlier process.
  };

  // Unless it was the last before a silence, its time is unknown and its index may be outdated, so it has no lag.
  void publish_recovered_report(Nanoseconds now_ns) {
    const ArchiveReport recovered = storage_.get_recovered_archive_report();
    const ArchiveSilence silence = storage_.get_recovered_archive_silence();
    Report report{{.next_index = recovered.next_index}, report_.time_ns, recovered.gap_index};
    const bool is_last_report = silence.next_index != 0 && silence.next_index == recovered.next_index;
    if (is_last_report || silence.next_index == kUnknownReportIndex)
      report.time_ns = now_ns - std::max(clock_.get_wall_ns() - silence.wall_time_ns, kSilenceNs);
    if (is_last_report) {
      report.has_time = 1;
      report_ = report;
    }
    published_report_.store(report);
  }

  Storage& storage_;
  const Clock& clock_;
  Report report_;
  Nanoseconds next_update_ns_ = 0;
  Nanoseconds gap_expiry_ns_ = 0;
  Nanoseconds index_expiry_ns_ = 0;
  bool is_current_ = false;
  bool is_started_ = false;
  Seqlock<Report> published_report_;

  // For save_report.
  std::optional<ArchiveReport> saved_report_;
  std::optional<Index> silent_index_;  // Of the saved ArchiveSilence.
  Nanoseconds next_save_ns_ = 0;
  bool has_save_failed_ = false;
};

}  // namespace flatlog
