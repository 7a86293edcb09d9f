#include <algorithm>
#include <utility>
#include <vector>

#include "disk/write_backend.h"
#include "os/linux_clock.h"

namespace flatlog {
namespace {

class SplittingBackend final : public WriteBackend {
 public:
  SplittingBackend(std::unique_ptr<WriteBackend> backend, std::size_t depth, std::size_t part_size_bytes)
      : backend_(std::move(backend)), part_size_bytes_(part_size_bytes), writes_(depth) {}

  std::optional<std::int64_t> start_write(const WriteRequest& request) override {
    if (request.yield_timeout_ns == 0 || request.bytes.size() <= 2 * part_size_bytes_) {
      return backend_->start_write(request);
    }
    SplitWrite& write = writes_[request.slot_index].emplace(SplitWrite{request, read_monotonic_ns()});
    return continue_write(write, start_step(write));
  }

  std::optional<WriteCompletion> reap_completion() override {
    while (const std::optional<WriteCompletion> completion = backend_->reap_completion()) {
      std::optional<SplitWrite>& write = writes_[completion->slot_index];
      if (!write) return completion;
      if (const auto result = continue_write(*write, completion->result)) return {{completion->slot_index, *result}};
    }
    return std::nullopt;
  }

  [[nodiscard]] int get_wait_descriptor() const override { return backend_->get_wait_descriptor(); }

 private:
  struct SplitWrite {
    WriteRequest request;
    Nanoseconds start_time_ns = 0;
    std::size_t written_bytes = 0;
    std::size_t step_size_bytes = 0;  // 0 during the sync.
  };

  std::optional<std::int64_t> start_step(SplitWrite& write) {
    WriteRequest step = write.request;
    step.offset += write.written_bytes;
    step.bytes = step.bytes.subspan(write.written_bytes);
    if (read_monotonic_ns() - write.start_time_ns < step.yield_timeout_ns) {
      step.bytes = step.bytes.first(std::min(part_size_bytes_, step.bytes.size()));
    }
    step.operation = step.bytes.empty() ? WriteOperation::kSync : WriteOperation::kVolatileWrite;
    write.step_size_bytes = step.bytes.size();
    return backend_->start_write(step);
  }

  // Takes the result of the current step. Returns that of the whole write, or nullopt while a step is in flight.
  std::optional<std::int64_t> continue_write(SplitWrite& write, std::optional<std::int64_t> result) {
    for (; result; result = start_step(write)) {
      if (write.step_size_bytes == 0 || std::cmp_not_equal(*result, write.step_size_bytes)) {
        if (*result >= 0) *result += static_cast<std::int64_t>(write.written_bytes);
        writes_[write.request.slot_index].reset();
        break;
      }
      write.written_bytes += write.step_size_bytes;
    }
    return result;
  }

  std::unique_ptr<WriteBackend> backend_;
  std::size_t part_size_bytes_;
  std::vector<std::optional<SplitWrite>> writes_;  // By slot index.
};

}  // namespace

std::unique_ptr<WriteBackend> create_splitting_backend(std::unique_ptr<WriteBackend> backend, std::size_t depth,
                                                       std::size_t part_size_bytes) {
  return std::make_unique<SplittingBackend>(std::move(backend), depth, part_size_bytes);
}

}  // namespace flatlog
