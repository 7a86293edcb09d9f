#include <gtest/gtest.h>

#include "support/storage_harness.h"

namespace flatlog {
namespace {

StorageOptions make_pipelined_options() {
  StorageOptions options = kSmallStorageOptions;
  options.write_depth = 3;
  return options;
}

// Submits one entry as a batch that completes after `latency_ns`.
void submit_batch(StorageHarness& harness, Nanoseconds latency_ns) {
  harness.disk.set_extra_latency(latency_ns);
  harness.append_entries(1);
  harness.poll_writer();
  harness.disk.set_extra_latency(0);
}

TEST(LogWriterTest, DurableIndexCoversOnlyTheCompletedPrefix) {
  StorageHarness harness(make_pipelined_options());
  harness.start_verified();
  const Nanoseconds start_ns = harness.clock.get_monotonic_ns();
  submit_batch(harness, 1 * kMillisecond);
  submit_batch(harness, 3 * kMillisecond);
  submit_batch(harness, 2 * kMillisecond);
  EXPECT_EQ(harness.disk.get_queued_write_count(), 3);
  EXPECT_EQ(harness.get_writer().get_durable_index(), 0);
  EXPECT_EQ(harness.get_writer().get_oldest_write_time_ns(), start_ns);

  harness.clock.sleep_for(2 * kMillisecond);
  harness.poll_writer();
  EXPECT_EQ(harness.get_writer().get_durable_index(), 1);
  harness.drain_writer();
  EXPECT_EQ(harness.get_writer().get_durable_index(), 3);
  EXPECT_EQ(harness.get_writer().get_oldest_write_time_ns(), 0);
}

TEST(LogWriterTest, PacesOnlyWhileAnotherWriteIsInFlight) {
  StorageOptions options = make_pipelined_options();
  options.min_write_interval_ns = kMillisecond;
  StorageHarness harness(options);
  harness.start_verified();
  submit_batch(harness, 0);
  submit_batch(harness, kSecond);
  EXPECT_EQ(harness.get_writer().get_durable_index(), 1);
  submit_batch(harness, kSecond);
  EXPECT_EQ(harness.disk.get_queued_write_count(), 1);
  harness.clock.sleep_for(kMillisecond);
  harness.poll_writer();
  EXPECT_EQ(harness.disk.get_queued_write_count(), 2);
}

TEST(LogWriterTest, AutomaticDepthOverlapsWritesOnlyWhileTheyAreFast) {
  StorageOptions options = kSmallStorageOptions;
  options.write_depth = 0;
  StorageHarness harness(options);
  harness.start_verified();
  // Completes many writes of `latency_ns`, and returns how many of four further ones start at once.
  const auto measure_depth = [&](Nanoseconds latency_ns) {
    for (int count = 0; count < 80; ++count) {
      submit_batch(harness, 0);
      harness.clock.sleep_for(latency_ns);
      harness.poll_writer();
    }
    for (int count = 0; count < 4; ++count) submit_batch(harness, kMillisecond);
    const std::size_t depth = harness.disk.get_queued_write_count();
    harness.drain_writer();
    return depth;
  };
  EXPECT_EQ(measure_depth(20 * kMicrosecond), 3);
  EXPECT_EQ(measure_depth(200 * kMicrosecond), 1);
}

class FastWriteTest : public testing::Test, public StorageHarness {
 protected:
  static constexpr Nanoseconds kLatencyNs = 20 * kMicrosecond;

  FastWriteTest() {
    start_verified();
    for (int count = 0; count < 80; ++count) {
      submit_batch(*this, 0);
      finish_write(kLatencyNs);
    }
  }

  void finish_write(Nanoseconds latency_ns) {
    clock.sleep_for(latency_ns);
    poll_writer();
    ASSERT_EQ(get_writer().get_durable_index(), ring->get_last_index());
  }
};

TEST_F(FastWriteTest, CompletionIsReportedOnePollBeforeTheNextSubmission) {
  submit_batch(*this, 0);
  clock.sleep_for(kLatencyNs);
  append_entries(1);
  EXPECT_GT(poll_writer(), 0);
  EXPECT_EQ(get_writer().get_durable_index(), ring->get_last_index() - 1);
  EXPECT_EQ(disk.get_queued_write_count(), 0);
  poll_writer();
  EXPECT_EQ(disk.get_queued_write_count(), 1);
}

TEST_F(FastWriteTest, DeletionBeforeAWriteIsReportedWithIt) {
  disk.delete_file("metadata");
  submit_batch(*this, 0);
  finish_write(kLatencyNs);
  EXPECT_TRUE(get_writer().has_deleted_file());
}

TEST_F(FastWriteTest, DeletionDuringAWriteThatTurnsOutSlowIsReportedWithIt) {
  submit_batch(*this, 0);
  disk.delete_file("metadata");
  finish_write(kMillisecond);
  EXPECT_TRUE(get_writer().has_deleted_file());
}

TEST(LogWriterTest, HasQueuedInputOnlyIfItCanWrite) {
  StorageHarness harness(make_pipelined_options());
  harness.start_verified();
  harness.poll_writer();
  harness.disk.set_extra_latency(kSecond);
  const LogWriter& writer = harness.get_writer();
  EXPECT_FALSE(writer.has_queued_input());
  for (int count = 0; count < 3; ++count) {
    harness.append_entries(1);
    EXPECT_TRUE(writer.has_queued_input());
    harness.poll_writer();
    EXPECT_FALSE(writer.has_queued_input());
  }
  harness.append_entries(1);
  EXPECT_FALSE(writer.has_queued_input());  // The next completion wakes its thread.
}

TEST(LogWriterTest, RequestsAYieldTimeoutOnlyForBatchesLargerThanATransfer) {
  std::vector<Index> middle_indices;
  StorageOptions options = kSmallStorageOptions;
  options.max_write_bytes = 2 * options.transfer_size_bytes;
  options.get_yield_timeout_ns = [&](Index middle_index) {
    middle_indices.push_back(middle_index);
    return kSecond;
  };
  StorageHarness harness(options);
  harness.start_verified();
  harness.commit_batches(1);
  harness.append_entries(9, 1000);
  harness.drain_writer();
  EXPECT_EQ(middle_indices, std::vector<Index>{6});
  EXPECT_EQ(harness.get_writer().get_durable_index(), 10);
}

TEST(LogWriterTest, TruncationLowersTheDurableIndexUntilTheReplacementIsWritten) {
  StorageHarness harness;
  harness.start_verified();
  harness.append_entries(9);
  harness.drain_writer();
  harness.truncate_log(4);
  EXPECT_EQ(harness.get_writer().get_durable_index(), 4);
  submit_batch(harness, kMillisecond);
  harness.poll_writer();
  EXPECT_EQ(harness.get_writer().get_durable_index(), 4);
  harness.drain_writer();
  EXPECT_EQ(harness.get_writer().get_durable_index(), 5);
}

TEST(LogWriterTest, WritesNothingBetweenTruncationAndRestart) {
  StorageHarness harness;
  harness.start_verified();
  harness.append_entries(5);
  harness.drain_writer();
  harness.ring->truncate_entries(2);
  ++harness.term;
  harness.append_entries(6);
  EXPECT_EQ(harness.poll_writer(), 0);

  harness.get_writer().restart_after(2);
  harness.drain_writer();
  harness.start_process();
  EXPECT_EQ(harness.replayed_ids, harness.get_appended_ids(1, 8));
}

TEST(LogWriterTest, HardStateIsDurableBeforeLaterEntriesAndOvertakesEarlierOnes) {
  StorageHarness harness(make_pipelined_options());
  harness.start_verified();
  submit_batch(harness, kSecond);
  const HardState state{.term = 5, .voted_for = 77, .recovery_state = RecoveryState::kVerified};
  harness.get_writer().save_hard_state(state);
  harness.term = 5;
  submit_batch(harness, kMillisecond);
  EXPECT_TRUE(harness.get_writer().is_hard_state_pending());
  EXPECT_EQ(harness.disk.get_queued_write_count(), 2);

  harness.clock.sleep_for(kMillisecond);
  harness.poll_writer();
  EXPECT_FALSE(harness.get_writer().is_hard_state_pending());
  EXPECT_EQ(harness.get_writer().get_durable_index(), 0);
  harness.reboot_host(0);
  harness.start_process();
  EXPECT_EQ(harness.hard_state.term, 5);
  EXPECT_EQ(harness.hard_state.voted_for, 77);
}

TEST(LogWriterTest, ClockLagSurvivesTheRecordsOfLaterStarts) {
  StorageHarness harness(make_pipelined_options());
  harness.start_verified();
  harness.hard_state.clock_lag_ns = 3000 * kSecond;
  harness.save_hard_state();
  for (int count = 0; count < 3; ++count) {
    harness.reboot_host(0);
    harness.start_process();
    EXPECT_EQ(harness.hard_state.clock_lag_ns, 3000 * kSecond);
  }
}

TEST(LogWriterTest, WriteErrorStopsTheWriterWithoutReportingDurability) {
  StorageHarness harness;
  harness.start_verified();
  harness.disk.set_write_failure(true);
  harness.append_entries(1);
  EXPECT_THROW(harness.drain_writer(), Error);
  EXPECT_EQ(harness.get_writer().get_durable_index(), 0);
}

TEST(LogWriterTest, NeverRewritesALiveBlock) {
  StorageHarness harness;
  harness.start_verified();
  harness.append_entries(3);
  harness.drain_writer();
  const auto location = harness.find_batch(3);
  const auto copy_batch = [&] {
    std::vector<std::byte> content = harness.disk.copy_image().at(location.file_name);
    content.resize(location.header.size_bytes);
    return content;
  };
  const std::vector<std::byte> expected = copy_batch();
  harness.commit_batches(1);
  harness.commit_index = 0;
  harness.truncate_log(1);
  harness.commit_batches(1);
  EXPECT_EQ(copy_batch(), expected);
  EXPECT_EQ(harness.get_statistics().written_bytes.get(), location.header.size_bytes + (2 * 512));
}

TEST(LogWriterTest, RolloverTakesOneWritePerBatchAndExtendsNoFile) {
  StorageHarness harness;
  harness.start_verified();
  const std::uint64_t free_disk_bytes = harness.disk.get_free_bytes();
  std::size_t operation_count = 0;
  harness.disk.set_operation_hook([&] { ++operation_count; });
  harness.commit_batches(150);
  EXPECT_EQ(harness.get_statistics().rollover_count.get(), 2);
  EXPECT_EQ(operation_count, 150);
  EXPECT_EQ(harness.disk.get_free_bytes(), free_disk_bytes);
}

TEST(LogWriterTest, FullLogWaitsForASnapshotAndThenRecyclesOnlyTheOldestSegment) {
  StorageHarness harness;
  harness.start_verified();
  EXPECT_EQ(harness.get_statistics().free_bytes, harness.get_statistics().capacity_bytes);
  while (harness.get_statistics().free_bytes > 0) harness.commit_batches(1);
  const Index full_index = harness.get_last_index();
  harness.commit_batches(1);
  EXPECT_EQ(harness.get_writer().get_durable_index(), full_index);
  EXPECT_NE(harness.get_writer().get_oldest_write_time_ns(), 0);
  EXPECT_EQ(harness.read_ids(1, full_index), harness.get_appended_ids(1, full_index));

  harness.save_snapshot(harness.appended_ids[full_index]);
  harness.drain_writer();
  EXPECT_EQ(harness.get_writer().get_durable_index(), full_index + 1);
  EXPECT_EQ(harness.get_writer().get_oldest_write_time_ns(), 0);
  EXPECT_EQ(harness.get_statistics().first_retained_index, (full_index / 4) + 1);
}

TEST(LogWriterTest, PausesOnlyWhileItWaitsForASegmentAndThenWritesOnlyTheReplacedEntries) {
  StorageHarness harness;
  harness.start_verified();
  LogWriter& writer = harness.get_writer();
  EXPECT_FALSE(writer.try_pause(0));
  while (harness.get_statistics().free_bytes > 0) harness.commit_batches(1);
  const Index full_index = harness.get_last_index();
  harness.commit_batches(3);
  EXPECT_FALSE(writer.try_pause(full_index - 1));
  ASSERT_TRUE(writer.try_pause(full_index));

  harness.save_snapshot(harness.appended_ids[full_index + 1]);
  harness.drain_writer();
  EXPECT_EQ(writer.get_durable_index(), full_index);

  harness.ring->truncate_entries(full_index + 1);
  writer.restart_after(full_index);
  ++harness.term;
  harness.append_entries(1);
  harness.drain_writer();
  EXPECT_EQ(writer.get_durable_index(), full_index + 2);
  EXPECT_FALSE(writer.try_pause(full_index + 2));
  harness.start_process();
  EXPECT_EQ(harness.replayed_ids, harness.get_appended_ids(full_index + 2, full_index + 2));
}

}  // namespace
}  // namespace flatlog
