#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <utility>

#include "disk/write_backend.h"
#include "os/file_descriptor.h"

namespace flatlog {
namespace {

// Completes each request with `result`, and writes nothing.
class FailingBackend final : public WriteBackend {
 public:
  explicit FailingBackend(std::int64_t result) : result_(result) {}
  std::optional<std::int64_t> start_write(const WriteRequest& /*request*/) override { return std::nullopt; }
  std::optional<WriteCompletion> reap_completion() override { return WriteCompletion{.result = result_}; }
  [[nodiscard]] int get_wait_descriptor() const override { return -1; }

 private:
  std::int64_t result_;
};

constexpr std::int64_t kSizeBytes = 100;
using ResultAndFileSize = std::pair<std::int64_t, std::int64_t>;

ResultAndFileSize write_after_result(std::int64_t first_result) {
  const FileDescriptor file = adopt_descriptor(memfd_create("segment", MFD_CLOEXEC), "memfd_create");
  const std::array<std::byte, kSizeBytes> bytes{};
  const auto backend = create_retrying_backend(std::make_unique<FailingBackend>(first_result), 1);
  EXPECT_EQ(backend->start_write({.descriptor = file.get(), .bytes = bytes}), std::nullopt);
  const std::int64_t result = backend->reap_completion().value_or(WriteCompletion{}).result;
  return {result, lseek(file.get(), 0, SEEK_END)};
}

TEST(RetryingBackendTest, RepeatsARequestThatTheKernelDidNotFinish) {
  for (const int first_result : {-ECANCELED, -EAGAIN, -EINTR, 10}) {
    EXPECT_EQ(write_after_result(first_result), ResultAndFileSize(kSizeBytes, kSizeBytes)) << first_result;
  }
}

TEST(RetryingBackendTest, DoesNotRepeatADeviceError) {
  EXPECT_EQ(write_after_result(-EIO), ResultAndFileSize(-EIO, 0));
}

}  // namespace
}  // namespace flatlog
