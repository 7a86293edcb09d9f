#include "node/control/archive_monitor.h"

#include <gtest/gtest.h>

#include "stream_cluster.h"

namespace flatlog {
namespace {

class ArchiveMonitorTest : public ::testing::Test, public StreamCluster {
 protected:
  void send_report(ReplicaId id, Index next_index, Index gap_index = kMaxIndex) {
    StreamConnection connection(client, clock, get_sources({id}).front(),
                                {.type = StreamFrameType::kReportArchive,
                                 .first_index = next_index,
                                 .last_index = gap_index,
                                 .idle_timeout_ns = kSecond});
    ASSERT_TRUE(connection.read_frame(kSecond).has_value());
    scheduler.sleep_for(kSecond);
  }

  StatusDetails get_details(ReplicaId id) {
    StatusDetails details;
    nodes[id]->server.fill_details(details, clock.get_monotonic_ns());
    return details;
  }

  // Returns what a new process would report from the node's storage.
  StatusDetails get_details_after_restart(ReplicaId id) {
    ArchiveMonitor monitor(nodes[id]->view);
    monitor.update_lag(clock.get_monotonic_ns(), /*is_current=*/true);
    StatusDetails details;
    monitor.fill_details(details, clock.get_monotonic_ns());
    return details;
  }
};

TEST_F(ArchiveMonitorTest, SecondRestartKeepsTheSilenceSinceTheFirst) {
  commit_entries(10);
  nodes[3]->storage.archive_report.next_index = 9;  // Saved by a process that stopped before it noticed the silence.
  ArchiveMonitor monitor(nodes[3]->view);
  monitor.update_lag(clock.get_monotonic_ns(), /*is_current=*/true);
  scheduler.sleep_for(40 * kSecond);
  monitor.save_report(clock.get_monotonic_ns());
  const StatusDetails details = get_details_after_restart(3);
  EXPECT_EQ(details.archive.next_index, 9);
  EXPECT_EQ(details.archive.report_age_ns / kSecond, 40);
  EXPECT_EQ(details.lacks_archive_report_time, 1);
  EXPECT_FALSE(details.archive.has_lag());
  monitor.record_report({.first_index = 9, .last_index = kMaxIndex}, /*commit_index=*/10, clock.get_monotonic_ns());
  monitor.save_report(clock.get_monotonic_ns());
  EXPECT_EQ(get_details_after_restart(3).archive.report_age_ns, 0);
}

TEST_F(ArchiveMonitorTest, RestartKeepsTheAgeAndTheLagOfASilentArchiverOnly) {
  commit_entries(10);
  send_report(3, 5);
  send_report(3, 9);
  EXPECT_EQ(get_details_after_restart(3).lacks_archive_report_time, 1);
  scheduler.sleep_for(40 * kSecond);
  const StatusDetails details = get_details_after_restart(3);
  EXPECT_EQ(details.lacks_archive_report_time, 0);
  EXPECT_EQ(details.archive.report_age_ns / kSecond, 41);
  EXPECT_EQ(details.archive.next_index, 9);
  EXPECT_TRUE(details.archive.has_lag());
  send_report(3, 9);
  EXPECT_EQ(get_details_after_restart(3).lacks_archive_report_time, 1);
}

TEST_F(ArchiveMonitorTest, CutOffReplicaReportsNoLag) {
  commit_entries(10);
  send_report(3, 5);
  EXPECT_TRUE(get_details(3).archive.has_lag());
  nodes[3]->set_leader(0);
  send_report(3, 5);
  EXPECT_FALSE(get_details(3).archive.has_lag());
}

TEST_F(ArchiveMonitorTest, FullReplicaRecordsAReport) {
  commit_entries(10);
  config.max_subscribers = 1;
  const ConnectionPointer connection = dial_node(3);
  send_report(3, 9);
  EXPECT_EQ(get_details(3).archive.next_index, 9);
}

TEST_F(ArchiveMonitorTest, IndexFallsOnceNoArchiverReportsIt) {
  commit_entries(10);
  send_report(3, 9);
  send_report(3, 5);
  EXPECT_EQ(get_details(3).archive.next_index, 9);
  scheduler.sleep_for(2 * kSecond);
  send_report(3, 5);
  EXPECT_EQ(get_details(3).archive.next_index, 5);
}

TEST_F(ArchiveMonitorTest, ArchiversWithDifferentGapsCauseOneSave) {
  commit_entries(10);
  for (int round = 0; round < 10; ++round) {
    send_report(3, 9, /*gap_index=*/2);
    send_report(3, 9, /*gap_index=*/5);
  }
  EXPECT_EQ(nodes[3]->storage.archive_save_count, 1);
  scheduler.sleep_for(kSecond);
  send_report(3, 9, /*gap_index=*/5);
  EXPECT_EQ(get_details(3).archive_gap_index, 5);
  EXPECT_EQ(nodes[3]->storage.archive_save_count, 2);
}

}  // namespace
}  // namespace flatlog
