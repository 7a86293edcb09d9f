#include <gtest/gtest.h>

#include <array>
#include <cerrno>
#include <vector>

#include "base/units.h"
#include "disk/write_backend.h"
#include "os/linux_clock.h"

namespace flatlog {
namespace {

constexpr std::size_t kPartBytes = 4096;
constexpr std::uint64_t kOffset = 10 * kPartBytes;
constexpr Nanoseconds kLongTimeoutNs = 3600 * kSecond;

// Records its requests, and completes one when the test sets `completion`.
class RecordingBackend final : public WriteBackend {
 public:
  std::optional<std::int64_t> start_write(const WriteRequest& request) override {
    requests.push_back(request);
    return std::nullopt;
  }
  std::optional<WriteCompletion> reap_completion() override { return std::exchange(completion, std::nullopt); }
  [[nodiscard]] int get_wait_descriptor() const override { return -1; }

  std::vector<WriteRequest> requests;
  std::optional<WriteCompletion> completion;
};

class SplittingBackendTest : public testing::Test {
 protected:
  SplittingBackendTest() {
    auto recorder = std::make_unique<RecordingBackend>();
    recorder_ = recorder.get();
    backend_ = create_splitting_backend(std::move(recorder), 2, kPartBytes);
  }

  void start_write(std::size_t size_bytes, Nanoseconds yield_timeout_ns, std::size_t slot_index = 0) {
    EXPECT_EQ(backend_->start_write({3, kOffset, Bytes(bytes_).first(size_bytes), slot_index, yield_timeout_ns}),
              std::nullopt);
  }

  // Returns the result that the splitting back end reports after the inner one has reported `result`.
  std::optional<std::int64_t> complete_request(std::int64_t result, std::size_t slot_index = 0) {
    recorder_->completion = {slot_index, result};
    const std::optional<WriteCompletion> completion = backend_->reap_completion();
    if (!completion) return std::nullopt;
    EXPECT_EQ(completion->slot_index, slot_index);
    return completion->result;
  }

  // Expects exactly one new request.
  void expect_request(WriteOperation operation, std::size_t start_bytes, std::size_t size_bytes) {
    const std::vector<WriteRequest> requests = std::exchange(recorder_->requests, {});
    ASSERT_EQ(requests.size(), 1);
    EXPECT_EQ(requests[0].operation, operation);
    EXPECT_EQ(requests[0].offset, kOffset + start_bytes);
    EXPECT_EQ(requests[0].bytes.data(), Bytes(bytes_).subspan(start_bytes).data());
    EXPECT_EQ(requests[0].bytes.size(), size_bytes);
  }

  // Completes each part of a write of three parts, and expects the sync.
  void complete_three_parts() {
    for (std::size_t index = 0; index < 3; ++index) {
      expect_request(WriteOperation::kVolatileWrite, index * kPartBytes, kPartBytes);
      EXPECT_EQ(complete_request(kPartBytes), std::nullopt);
    }
    expect_request(WriteOperation::kSync, 3 * kPartBytes, 0);
  }

  std::array<std::byte, 4 * kPartBytes> bytes_{};
  RecordingBackend* recorder_ = nullptr;
  std::unique_ptr<WriteBackend> backend_;
};

TEST_F(SplittingBackendTest, WriteCompletesOnlyAfterTheSyncThatFollowsItsLastPart) {
  start_write(3 * kPartBytes, kLongTimeoutNs);
  complete_three_parts();
  EXPECT_EQ(complete_request(0), 3 * kPartBytes);
}

TEST_F(SplittingBackendTest, SmallOrUrgentWriteIsOneDurableRequest) {
  start_write(2 * kPartBytes, kLongTimeoutNs);
  expect_request(WriteOperation::kDurableWrite, 0, 2 * kPartBytes);
  EXPECT_EQ(complete_request(2 * kPartBytes), 2 * kPartBytes);
  start_write(4 * kPartBytes, 0);
  expect_request(WriteOperation::kDurableWrite, 0, 4 * kPartBytes);
}

TEST_F(SplittingBackendTest, WriteInAnotherSlotOvertakesASplitWrite) {
  start_write(3 * kPartBytes, kLongTimeoutNs);
  start_write(kPartBytes, 0, 1);
  EXPECT_EQ(complete_request(kPartBytes, 1), kPartBytes);
  recorder_->requests.pop_back();
  complete_three_parts();
}

TEST_F(SplittingBackendTest, RemainderIsOnePartAfterTheTimeout) {
  start_write(4 * kPartBytes, 1);
  // The timeout may have expired before the first part.
  std::size_t written_bytes = 0;
  if (recorder_->requests.at(0).bytes.size() == kPartBytes) {
    written_bytes = kPartBytes;
    recorder_->requests.clear();
    for (const Nanoseconds start_ns = read_monotonic_ns(); read_monotonic_ns() == start_ns;) {
    }
    EXPECT_EQ(complete_request(kPartBytes), std::nullopt);
  }
  const std::size_t remaining_bytes = bytes_.size() - written_bytes;
  expect_request(WriteOperation::kVolatileWrite, written_bytes, remaining_bytes);
  EXPECT_EQ(complete_request(static_cast<std::int64_t>(remaining_bytes)), std::nullopt);
  expect_request(WriteOperation::kSync, bytes_.size(), 0);
}

TEST_F(SplittingBackendTest, FailedPartFailsTheWriteAndFreesItsSlot) {
  start_write(3 * kPartBytes, kLongTimeoutNs);
  EXPECT_EQ(complete_request(-EIO), -EIO);
  start_write(kPartBytes, 0);
  EXPECT_EQ(complete_request(kPartBytes), kPartBytes);
}

TEST_F(SplittingBackendTest, ShortPartShortensTheWrite) {
  start_write(3 * kPartBytes, kLongTimeoutNs);
  EXPECT_EQ(complete_request(kPartBytes), std::nullopt);
  EXPECT_EQ(complete_request(512), kPartBytes + 512);
}

TEST_F(SplittingBackendTest, FailedSyncFailsTheWrite) {
  start_write(3 * kPartBytes, kLongTimeoutNs);
  complete_three_parts();
  EXPECT_EQ(complete_request(-EIO), -EIO);
}

}  // namespace
}  // namespace flatlog
