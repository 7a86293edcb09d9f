#include <cerrno>
#include <utility>
#include <vector>

#include "disk/write_backend.h"

namespace flatlog {
namespace {

class RetryingBackend final : public WriteBackend {
 public:
  RetryingBackend(std::unique_ptr<WriteBackend> backend, std::size_t depth)
      : backend_(std::move(backend)), requests_(depth) {}

  std::optional<std::int64_t> start_write(const WriteRequest& request) override {
    requests_[request.slot_index] = request;
    const std::optional<std::int64_t> result = backend_->start_write(request);
    return result ? retry_if_incomplete(request, *result) : result;
  }

  std::optional<WriteCompletion> reap_completion() override {
    std::optional<WriteCompletion> completion = backend_->reap_completion();
    if (completion) completion->result = retry_if_incomplete(requests_[completion->slot_index], completion->result);
    return completion;
  }

  [[nodiscard]] int get_wait_descriptor() const override { return backend_->get_wait_descriptor(); }

 private:
  // A device error is never retried, because a second sync can succeed without the data.
  std::int64_t retry_if_incomplete(const WriteRequest& request, std::int64_t result) {
    const bool is_short = result >= 0 && std::cmp_less(result, request.bytes.size());
    if (!is_short && result != -ECANCELED && result != -EAGAIN && result != -EINTR) return result;
    return blocking_backend_->start_write(request).value_or(result);
  }

  std::unique_ptr<WriteBackend> backend_;
  std::unique_ptr<WriteBackend> blocking_backend_ = create_blocking_backend();
  std::vector<WriteRequest> requests_;  // By slot index.
};

}  // namespace

std::unique_ptr<WriteBackend> create_retrying_backend(std::unique_ptr<WriteBackend> backend, std::size_t depth) {
  return std::make_unique<RetryingBackend>(std::move(backend), depth);
}

}  // namespace flatlog
