#include "stream/background_stream.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>

#include "os/linux_clock.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kTimeoutNs = 60 * kSecond;

// Each read runs the next step of the test. An entry is one byte, which equals the low byte of its index.
class ScriptedStream final : public LogStream {
 public:
  Bytes read_entries(Nanoseconds /*timeout_ns*/) override {
    batch_.clear();
    const std::size_t number = started_read_count++;
    if (number < steps.size()) {
      steps[number]();
    } else {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    return batch_;
  }
  void seek_after_entry(const EntryId& previous) override { status.previous = previous; }
  std::optional<SnapshotInfo> download_snapshot(const SnapshotHandler& /*handle_snapshot*/) override {
    return SnapshotInfo{.last_id = status.previous};
  }
  [[nodiscard]] LogStreamStatus get_status() const override { return status; }
  [[nodiscard]] const ArchiveReader* get_archive() const override { return nullptr; }
  [[nodiscard]] Nanoseconds get_monotonic_ns() const override { return read_monotonic_ns(); }

  void add_batch(std::size_t entry_count) {
    steps.emplace_back([this, entry_count] {
      while (batch_.size() < entry_count) batch_.push_back(static_cast<std::byte>(++status.previous.index));
    });
  }
  template <typename Exception>
  void add_error(const Exception& error) {
    steps.emplace_back([error] { throw error; });
  }

  std::vector<std::function<void()>> steps;
  std::atomic<std::size_t> started_read_count = 0;
  LogStreamStatus status;

 private:
  std::vector<std::byte> batch_;
};

struct BackgroundStreamTest : ::testing::Test {
  // The first step waits for run_steps, so that the read that starts the thread returns nothing.
  BackgroundStreamTest() {
    source->steps.emplace_back([this] { is_released.wait(false); });
  }

  // Returns once the thread has started its read number `read_count`, while the caller does not read.
  void run_steps(std::size_t read_count) {
    const Bytes entries = stream.read_entries(0);
    is_released = true;
    is_released.notify_all();
    ASSERT_TRUE(entries.empty());
    for (const Nanoseconds start_time_ns = read_monotonic_ns(); source->started_read_count <= read_count;) {
      ASSERT_LT(read_monotonic_ns() - start_time_ns, kTimeoutNs);
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }
  void run_all_steps() { run_steps(source->steps.size()); }

  std::atomic<bool> is_released = false;
  ScriptedStream* source = nullptr;
  BackgroundStream::DisconnectHandler report_disconnect;
  std::vector<std::thread::id> handler_threads;
  BackgroundStream stream{[this](BackgroundStream::DisconnectHandler handler) {
                            report_disconnect = std::move(handler);
                            auto result = std::make_unique<ScriptedStream>();
                            source = result.get();
                            return result;
                          },
                          [this](const Disconnect&) { handler_threads.push_back(std::this_thread::get_id()); }};
};

TEST_F(BackgroundStreamTest, ReadReturnsEverythingThatArrivedAndOnlyThenMovesThePosition) {
  for (const std::size_t count : {3, 4}) source->add_batch(count);
  run_all_steps();
  EXPECT_EQ(stream.get_status().previous.index, 0);
  EXPECT_EQ(stream.read_entries(0).size(), 7);
  EXPECT_EQ(stream.get_status().previous.index, 7);
}

TEST_F(BackgroundStreamTest, QueueIsBoundedAndLosesNothing) {
  constexpr std::size_t kBatchBytes = 100'001;
  for (int count = 0; count < 100; ++count) source->add_batch(kBatchBytes);
  run_steps(1 + (BackgroundStream::kQueueLimitBytes / kBatchBytes));
  stream.stop_thread();
  EXPECT_EQ(source->status.previous.index, round_up(BackgroundStream::kQueueLimitBytes, kBatchBytes));
  for (Index index = 0; index < 100 * kBatchBytes;) {
    const Bytes entries = stream.read_entries(kTimeoutNs);
    ASSERT_THAT(entries.size(),
                testing::AllOf(testing::Gt(0), testing::Lt(BackgroundStream::kQueueLimitBytes + kBatchBytes)));
    ASSERT_EQ(entries.front(), static_cast<std::byte>(index + 1));
    index += entries.size();
    ASSERT_EQ(stream.get_status().previous.index, index);
  }
}

TEST_F(BackgroundStreamTest, GapThatHasClosedIsNotReported) {
  source->add_error(IndexNotRetained(1, 500));
  source->add_batch(3);
  run_all_steps();
  EXPECT_EQ(stream.read_entries(0).size(), 3);
  EXPECT_TRUE(stream.read_entries(0).empty());
}

TEST_F(BackgroundStreamTest, OutageThatHasEndedIsNotReported) {
  source->add_error(ClusterUnavailable("down"));
  source->steps.emplace_back([&] { source->status.is_served = true; });
  run_all_steps();
  EXPECT_TRUE(stream.read_entries(0).empty());
}

TEST_F(BackgroundStreamTest, LatestGapIsReportedOnceAfterTheEntriesBeforeIt) {
  source->add_batch(3);
  for (const Index index : {500, 600}) source->add_error(IndexNotRetained(4, index));
  run_all_steps();
  EXPECT_EQ(stream.read_entries(0).size(), 3);
  EXPECT_THAT([&] { stream.read_entries(0); },
              testing::Throws<IndexNotRetained>(testing::Property(&IndexNotRetained::get_first_available_index, 600)));
  EXPECT_TRUE(stream.read_entries(0).empty());
}

TEST_F(BackgroundStreamTest, OtherErrorIsNotSupersededByLaterEntries) {
  source->add_error(IndexBeyondLog(9, 1));
  source->add_batch(3);
  run_steps(1);
  stream.stop_thread();
  EXPECT_THROW(stream.read_entries(kTimeoutNs), IndexBeyondLog);
  EXPECT_EQ(stream.get_status().previous.index, 0);
}

TEST_F(BackgroundStreamTest, SeekAndDownloadDiscardWhatWasReadAhead) {
  source->add_batch(3);
  source->add_error(ClusterUnavailable("down"));
  run_all_steps();
  EXPECT_EQ(stream.download_snapshot({}).value_or(SnapshotInfo{.last_id = {9}}).last_id.index, 0);
  stream.seek_after_entry({.index = 40});
  source->steps.resize(source->started_read_count);
  source->add_batch(1);
  EXPECT_THAT(stream.read_entries(kTimeoutNs), testing::ElementsAre(std::byte{41}));
}

TEST_F(BackgroundStreamTest, LatestDisconnectsAreReportedOnTheCallersThread) {
  for (int count = 0; count < 300; ++count) source->steps.emplace_back([&] { report_disconnect({}); });
  run_all_steps();
  EXPECT_TRUE(handler_threads.empty());
  stream.read_entries(0);
  EXPECT_EQ(handler_threads, std::vector(BackgroundStream::kMaxQueuedDisconnectCount, std::this_thread::get_id()));
}

}  // namespace
}  // namespace flatlog
