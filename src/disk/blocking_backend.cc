#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>

#include "disk/write_backend.h"
#include "os/write_submission_scope.h"

namespace flatlog {
namespace {

class BlockingBackend final : public WriteBackend {
 public:
  std::optional<std::int64_t> start_write(const WriteRequest& request) override {
    const WriteSubmissionScope scope;
    if (request.operation == WriteOperation::kSync) return fdatasync(request.descriptor) == 0 ? 0 : -errno;
    const int flags = request.operation == WriteOperation::kDurableWrite ? RWF_DSYNC : 0;
    const iovec vector{const_cast<std::byte*>(request.bytes.data()), request.bytes.size()};
    const ssize_t result = pwritev2(request.descriptor, &vector, 1, static_cast<off_t>(request.offset), flags);
    return result < 0 ? -errno : result;
  }

  std::optional<WriteCompletion> reap_completion() override { return std::nullopt; }
  [[nodiscard]] int get_wait_descriptor() const override { return -1; }
};

}  // namespace

std::unique_ptr<WriteBackend> create_blocking_backend() { return std::make_unique<BlockingBackend>(); }

}  // namespace flatlog
