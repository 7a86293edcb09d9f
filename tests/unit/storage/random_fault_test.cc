// Random appends, truncations, snapshots, installs, crashes and bit flips, checked against a model.
#include <gtest/gtest.h>

#include <map>

#include "base/logging.h"
#include "support/storage_harness.h"

namespace flatlog {
namespace {

constexpr std::uint64_t kSeedCount = 300;
constexpr int kStepCount = 400;
constexpr Index kMaxUncommittedCount = 6;

StorageOptions draw_options(Random& random) {
  StorageOptions options = kSmallStorageOptions;
  options.segment_count = draw_uniform(random, 4, 6);
  options.write_depth = draw_uniform(random, 1, 4);
  options.max_write_bytes = draw_uniform(random, 1, 32) * kKibibyte;
  return options;
}

class RandomRun {
 public:
  RandomRun(std::uint64_t seed, bool flips_bits)
      : random_(seed),
        harness_(draw_options(random_), {.seed = seed,
                                         .block_size_bytes = seed % 4 == 0 ? 1024U : 512U,
                                         .min_latency_ns = 10 * kMicrosecond,
                                         .max_latency_ns = 300 * kMicrosecond}),
        flips_bits_(flips_bits) {
    harness_.start_verified();
  }

  void run_steps() {
    for (int step = 0; step < kStepCount && !testing::Test::HasFailure(); ++step) {
      try {
        if (draw_percent() < 3) harness_.disk.crash_at_operation(draw_uniform(random_, 1, 10));
        run_step();
      } catch (const SimulatedCrash&) {
        crash_and_recover();
      }
    }
  }

  [[nodiscard]] Index get_last_index() const { return harness_.get_last_index(); }

 private:
  int draw_percent() { return draw_uniform(random_, 0, 99); }
  [[nodiscard]] Index get_snapshot_index() const {
    return harness_.storage->get_snapshot_store().get_newest_info().last_id.index;
  }

  void run_step() {
    const int choice = draw_percent();
    if (choice < 70) {
      append_and_poll();
    } else if (choice < 76) {
      truncate_log();
    } else if (choice < 86) {
      if (harness_.commit_index > get_snapshot_index())
        harness_.save_snapshot(harness_.appended_ids[harness_.commit_index], 500);
    } else if (choice < 87) {
      install_snapshot();
    } else if (choice < 95) {
      verify_reads();
    } else if (choice < 99) {
      throw SimulatedCrash{};
    } else if (flips_bits_) {
      harness_.disk.flip_random_bit();
      has_flipped_bit_ = true;
    }
  }

  void append_and_poll() {
    if (get_last_index() < harness_.commit_index + kMaxUncommittedCount) {
      const EntryId previous_id = harness_.ring->get_last_id();
      harness_.append_entries(1, draw_uniform<std::size_t>(random_, 0, kMaxCommandBytes));
      previous_ids_[harness_.ring->get_last_id().checksum] = previous_id;
    }
    harness_.clock.sleep_for(draw_uniform<Nanoseconds>(random_, 0, 150 * kMicrosecond));
    harness_.poll_writer();
    durable_index_ = harness_.get_writer().get_durable_index();
    if (draw_percent() < 50) harness_.commit_index = std::max(harness_.commit_index, durable_index_);
  }

  bool wait_until_idle() {
    harness_.drain_writer();
    durable_index_ = harness_.get_writer().get_durable_index();
    return durable_index_ == get_last_index();
  }

  void truncate_log() {
    if (!wait_until_idle()) return;
    durable_index_ = draw_uniform(random_, harness_.commit_index, get_last_index());
    harness_.truncate_log(durable_index_);
  }

  void install_snapshot() {
    if (!wait_until_idle()) return;
    durable_index_ = harness_.commit_index;
    const EntryId id{durable_index_ + draw_uniform<Index>(random_, 1, 10), ++harness_.term, random_()};
    harness_.install_snapshot(id);
    harness_.appended_ids[id.index] = id;
    durable_index_ = id.index;
  }

  void verify_reads() {
    const std::atomic<Index>& first_retained_index = harness_.get_statistics().first_retained_index;
    ASSERT_LE(first_retained_index, get_snapshot_index() + 1);
    if (first_retained_index > harness_.commit_index) return;
    const Index first_index = draw_uniform(random_, first_retained_index.load(), harness_.commit_index);
    const std::vector<EntryId> ids = harness_.read_ids(first_index, harness_.commit_index);
    const Index end_index = first_index + ids.size();
    ASSERT_EQ(ids, harness_.get_appended_ids(first_index, end_index - 1));
    ASSERT_TRUE(end_index > harness_.commit_index || end_index < first_retained_index || has_flipped_bit_);
  }

  void crash_and_recover() {
    const Index commit_index = harness_.commit_index;
    bool has_rebooted = false;
    for (bool is_running = false; !is_running;) {
      if (draw_percent() < 50) {
        harness_.reboot_host(draw_percent() / 99.0);
        has_rebooted = true;
      }
      harness_.disk.crash_at_operation(draw_percent() < 30 ? draw_uniform(random_, 1, 15) : 0);
      try {
        harness_.start_process();
        is_running = true;
      } catch (const SimulatedCrash&) {
        harness_.kill_process();
      }
    }
    harness_.disk.crash_at_operation(0);
    verify_recovery(has_rebooted);
    adopt_recovered_log(commit_index);
  }

  // Corruption can return the log to an earlier state, which includes a suffix whose replacement was lost.
  void verify_recovery(bool has_rebooted) {
    // Even a damaged log continues its snapshot without a gap, and is never a mix of two logs.
    EntryId previous_id = harness_.loaded_snapshot_id;
    for (const EntryId& id : harness_.replayed_ids) {
      ASSERT_TRUE(previous_ids_.contains(id.checksum));
      ASSERT_EQ(previous_ids_[id.checksum], std::exchange(previous_id, id));
    }
    ASSERT_EQ(harness_.ring->get_last_id(), previous_id);
    ASSERT_EQ(harness_.get_writer().get_durable_index(), get_last_index());
    if (harness_.hard_state.recovery_state == RecoveryState::kDamaged) {
      ASSERT_TRUE(has_flipped_bit_);
      return;
    }
    // Without a marker, corruption of the last writes is indistinguishable from a torn tail.
    ASSERT_TRUE(!has_rebooted || harness_.hard_state.recovery_state == RecoveryState::kUnverified);
    if (has_flipped_bit_ && has_rebooted) return;
    ASSERT_GE(get_last_index(), durable_index_);
    for (const EntryId& id : harness_.replayed_ids) {
      ASSERT_TRUE(id.index > durable_index_ || id == harness_.appended_ids[id.index]);
    }
  }

  void adopt_recovered_log(Index commit_index) {
    for (const EntryId& id : harness_.replayed_ids) harness_.appended_ids[id.index] = id;
    harness_.appended_ids[harness_.loaded_snapshot_id.index] = harness_.loaded_snapshot_id;
    durable_index_ = get_last_index();
    harness_.commit_index = std::clamp(commit_index, harness_.loaded_snapshot_id.index, durable_index_);
    harness_.hard_state.recovery_state = RecoveryState::kVerified;
    ++harness_.term;
    harness_.save_hard_state();
  }

  Random random_;
  StorageHarness harness_;
  bool flips_bits_;
  bool has_flipped_bit_ = false;
  Index durable_index_ = 0;
  std::map<std::uint64_t, EntryId> previous_ids_;  // By the checksum of each entry ever appended.
};

void run_seeds(bool flips_bits) {
  const LogSink sink = get_log_sink();
  set_log_sink([](LogLevel /*level*/, std::string_view /*message*/) {});
  Index entry_count = 0;
  for (std::uint64_t seed = 1; seed <= kSeedCount && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    RandomRun run(seed, flips_bits);
    run.run_steps();
    entry_count += run.get_last_index();
  }
  set_log_sink(sink);
  EXPECT_GT(entry_count, kSeedCount * 50);
}

TEST(RandomFaultTest, CrashesAndPowerLossLoseNoDurableEntryAndCauseNoDamage) { run_seeds(false); }
TEST(RandomFaultTest, BitFlipsYieldNoWrongEntryAndNoLossThatTheMarkerMisses) { run_seeds(true); }

}  // namespace
}  // namespace flatlog
