#include <gtest/gtest.h>

#include <functional>

#include "protocol/incarnation_table.h"
#include "storage/identity/metadata_file.h"
#include "storage/inspect.h"
#include "support/storage_harness.h"

namespace flatlog {
namespace {

using enum RecoveryState;
using Step = std::function<void(StorageHarness&)>;

// Runs `prepare`, interrupts `action` at each of its disk operations by a kill and by three kinds of
// power loss, and runs `verify`.
void crash_at_every_operation(const Step& prepare, const Step& action, const Step& verify) {
  for (std::uint64_t operation = 1;; ++operation) {
    for (const std::optional<double> survival_probability : {std::optional<double>(), {0.0}, {0.5}, {1.0}}) {
      SCOPED_TRACE(testing::Message() << "operation=" << operation
                                      << " survival=" << survival_probability.value_or(-1));
      StorageHarness harness(kSmallStorageOptions, {.seed = operation});
      prepare(harness);
      harness.disk.crash_at_operation(operation);
      try {
        action(harness);
        EXPECT_GT(operation, 1);
        return;
      } catch (const SimulatedCrash&) {
        if (survival_probability) harness.reboot_host(*survival_probability);
      }
      verify(harness);
    }
  }
}

void do_nothing(StorageHarness& /*harness*/) {}

TEST(CrashTest, InterruptedFormatIsCompleteOrCanBeRepeated) {
  crash_at_every_operation(do_nothing, &StorageHarness::format_directory, [](StorageHarness& harness) {
    if (!harness.disk.copy_image().contains("metadata")) harness.format_directory();
    EXPECT_EQ(harness.start_process(), kUnverified);
    EXPECT_EQ(harness.recovered.founding_membership.member_count, 1);
  });
}

TEST(CrashTest, CompletedFormatSurvivesPowerLossOfBothDisks) {
  StorageHarness harness;
  SimulatedDisk snapshot_disk(harness.clock);
  format_storage(
      harness.options, harness.disk, snapshot_disk, {},
      InitialSnapshot{{500, 3, 99}, [](SnapshotOutput& output) { output.write_bytes(make_random_bytes(9000, 1)); }});
  harness.disk.lose_power(0);
  snapshot_disk.lose_power(0);
  const DirectoryReport report = inspect_directory(harness.disk, snapshot_disk);
  EXPECT_TRUE(report.problems.empty());
  EXPECT_EQ(report.last_id.index, 500);
}

TEST(CrashTest, SnapshotHeaderIsDurableOnlyAfterTheContent) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    StorageHarness harness(kSmallStorageOptions, {.seed = seed});
    harness.start_verified();
    harness.commit_batches(1);
    auto writer = harness.storage->get_snapshot_store().create_writer({});
    writer->write_bytes(make_random_bytes(20'000, 1));
    writer->finish_content(harness.appended_ids[1]);
    harness.disk.crash_at_operation(2);  // Between the header's write and its sync.
    EXPECT_THROW(writer->publish_snapshot(), SimulatedCrash);
    writer.reset();
    harness.reboot_host(0.5);
    EXPECT_TRUE(inspect_directory(harness.disk, harness.disk).warnings.empty()) << "seed=" << seed;
  }
}

TEST(CrashTest, InterruptedPreparationStaysDamaged) {
  crash_at_every_operation(do_nothing, &StorageHarness::start_process, [](StorageHarness& harness) {
    EXPECT_EQ(harness.start_process(), kDamaged);
    harness.commit_batches(3);
    EXPECT_EQ(harness.get_writer().get_durable_index(), 3);
  });
}

TEST(CrashTest, InterruptedRepairStaysDamaged) {
  const auto corrupt_log = [](StorageHarness& harness) {
    harness.start_verified();
    harness.commit_batches(130);
    harness.disk.flip_bit(harness.find_batch(56).file_name, harness.find_batch(56).offset + 200);
  };
  crash_at_every_operation(corrupt_log, &StorageHarness::start_process, [](StorageHarness& harness) {
    EXPECT_EQ(harness.start_process(), kDamaged);
    EXPECT_EQ(harness.replayed_ids, harness.get_appended_ids(1, 55));
  });
}

TEST(CrashTest, RebootAfterAnInterruptedFirstStartIsNoMove) {
  crash_at_every_operation(&StorageHarness::format_directory, &StorageHarness::start_process,
                           [](StorageHarness& harness) {
                             harness.start_process();
                             const std::uint64_t incarnation_id = harness.recovered.incarnation_id;
                             harness.reboot_host(0);
                             EXPECT_EQ(harness.start_process(), kUnverified);
                             EXPECT_TRUE(is_same_location(harness.recovered.incarnation_id, incarnation_id));
                           });
}

// Without a matching marker, version 0.2 draws a whole incarnation id, and leaves the host record unchanged.
TEST(CrashTest, InterruptedStartAfterARebootIsAMoveOnlyIfAnEarlierVersionChangedTheLocation) {
  for (const bool is_moved : {false, true}) {
    std::uint64_t previous_id = 0;
    const auto prepare = [&](StorageHarness& harness) {
      harness.start_verified();
      harness.reboot_host(1);
      std::optional<MetadataFile> metadata = MetadataFile::open_file(harness.disk);
      if (!metadata) FAIL() << "the directory has no metadata file";
      MetadataRecord record = metadata->get_record();
      ++record.write_generation;
      if (is_moved) record.incarnation_id = ~record.incarnation_id;
      metadata->save_record(record);
      previous_id = record.incarnation_id;
    };
    crash_at_every_operation(prepare, &StorageHarness::start_process, [&](StorageHarness& harness) {
      EXPECT_EQ(harness.start_process(), kUnverified);
      EXPECT_NE(is_same_location(harness.recovered.incarnation_id, previous_id), is_moved);
    });
  }
}

TEST(CrashTest, InterruptedGrowthLosesNothing) {
  const auto prepare = [](StorageHarness& harness) {
    harness.start_verified();
    harness.commit_batches(60);
    harness.options.segment_count = 6;
  };
  crash_at_every_operation(prepare, &StorageHarness::start_process, [](StorageHarness& harness) {
    EXPECT_NE(harness.start_process(), kDamaged);
    EXPECT_EQ(harness.replayed_ids, harness.get_appended_ids(1, 60));
  });
}

TEST(CrashTest, InterruptedSnapshotOrSegmentReuseLosesNothing) {
  const auto snapshot_and_wrap = [](StorageHarness& harness) {
    for (int round = 0; round < 6; ++round) {
      harness.commit_batches(12, 3000);
      harness.save_snapshot(harness.ring->get_last_id());
    }
  };
  crash_at_every_operation(&StorageHarness::start_verified, snapshot_and_wrap, [](StorageHarness& harness) {
    const Index commit_index = harness.commit_index;
    EXPECT_NE(harness.start_process(), kDamaged);
    EXPECT_GE(harness.get_last_index(), commit_index);
    const Index snapshot_index = harness.loaded_snapshot_id.index;
    EXPECT_EQ(harness.replayed_ids, harness.get_appended_ids(snapshot_index + 1, harness.get_last_index()));
    EXPECT_TRUE(snapshot_index == 0 || harness.loaded_snapshot == make_random_bytes(20'000, snapshot_index));
  });
}

TEST(CrashTest, InterruptedInstallLeavesTheOldLogOrTheSnapshot) {
  constexpr EntryId kSnapshotId{20, 2, 1234};
  std::vector<EntryId> old_ids;
  const auto prepare = [&](StorageHarness& harness) {
    harness.start_verified();
    harness.append_entries(30);
    harness.drain_writer();
    old_ids = harness.get_appended_ids(1, 30);
  };
  const auto install = [&](StorageHarness& harness) {
    harness.install_snapshot(kSnapshotId);
    harness.commit_batches(3);
  };
  crash_at_every_operation(prepare, install, [&](StorageHarness& harness) {
    EXPECT_NE(harness.start_process(), kDamaged);
    if (harness.loaded_snapshot_id == kSnapshotId) {
      EXPECT_LE(harness.get_last_index(), 23);
      EXPECT_EQ(harness.replayed_ids, harness.get_appended_ids(21, harness.get_last_index()));
      EXPECT_EQ(harness.get_statistics().first_retained_index, 21);
    } else {
      EXPECT_EQ(harness.replayed_ids, old_ids);
    }
  });
}

}  // namespace
}  // namespace flatlog
