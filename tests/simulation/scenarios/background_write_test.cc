// How much a replica writes besides its log, and how fast.
#include "simulation/raw_client.h"
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

class BackgroundWriteScenario : public Scenario {
 protected:
  static constexpr std::size_t kLogBytes = 4 * kMebibyte;
  static constexpr std::size_t kCommandsPerWrap = kLogBytes / (4 * kKibibyte);

  // The snapshot is a tenth of the log, and would take longer than a wrap at its configured rate.
  void start_with_large_snapshots() {
    ClusterOptions options{.replica_count = 3};
    options.config.segment_size_bytes = kLogBytes / 64;
    options.config.segment_count = 64;
    options.config.snapshot_bytes_per_s = 16 * kKibibyte;
    options.config.state_machine_options = {{"capacity", 1}, {"snapshot_padding_bytes", kLogBytes / 10}};
    start_cluster(options);
    client_.emplace(get_cluster(), 1);
    session_id_ = client_->register_session();
  }

  void write_log(std::size_t wrap_count, Nanoseconds gap_ns) {
    for (std::size_t count = 0; count < wrap_count * kCommandsPerWrap; ++count) {
      ++sequence_;
      const ReplyHeader reply =
          client_->execute_command(session_id_, sequence_, get_history().create_command(3800), sequence_);
      ASSERT_EQ(reply.status, Status::kOk) << get_name(reply.reason);
      advance_time(gap_ns);
    }
  }

  // Returns the time from a start on an empty disk until the replica is verified.
  Nanoseconds measure_rebuild_ns(bool is_alone_on_host) {
    ClusterOptions options{.replica_count = 3, .node = {.is_alone_on_host = is_alone_on_host}};
    options.config.catch_up_bytes_per_s = 64 * kKibibyte;  // 3 s for the segments.
    start_cluster(options);
    const Nanoseconds start_ns = get_now_ns();
    reboot_with_disk(3, {});
    converge_cluster();
    return get_now_ns() - start_ns;
  }

 private:
  std::optional<RawClient> client_;
  SessionId session_id_ = 0;
  Sequence sequence_ = 0;
};

TEST_F(BackgroundWriteScenario, TwoWrapsOfTheLogTakeAboutThreeSnapshots) {
  start_with_large_snapshots();
  write_log(1, 10 * kMillisecond);
  const ReplicaStatus start = get_status(1);
  write_log(4, 10 * kMillisecond);
  const ReplicaStatus end = get_status(1);
  const double wrap_count = static_cast<double>(end.rollover_count - start.rollover_count) / 64;
  EXPECT_LT(static_cast<double>(end.snapshot_count - start.snapshot_count) / wrap_count, 1.6);
}

TEST_F(BackgroundWriteScenario, TenfoldPeakAfterALowRateFindsLogSpace) {
  start_with_large_snapshots();
  write_log(1, 10 * kMillisecond);
  write_log(3, 0);
}

TEST_F(BackgroundWriteScenario, OnlyAReplicaThatSharesItsHostPacesItsNewSegments) {
  EXPECT_GT(measure_rebuild_ns(false), 2 * kSecond);
  EXPECT_LT(measure_rebuild_ns(true), kSecond);
}

}  // namespace
}  // namespace flatlog
