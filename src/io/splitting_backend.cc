#include <algorithm>
#include <utility>
#include <vector>

#include "io/write_backend.h"

namespace flatlog {
namespace {

class SplittingBackend final : public WriteBackend {
 public:
  SplittingBackend(std::unique_ptr<WriteBackend> backend, std::size_t depth, std::size_t part_size_bytes)
      : backend_(std::move(backend)), part_size_bytes_(part_size_bytes), writes_(depth) {}

  std::optional<std::int64_t> start_write(const WriteRequest& request) override {
    if (!request.is_background || request.bytes.size() <= 2 * part_size_bytes_) return backend_->start_write(request);
    SplitWrite& write = writes_[request.slot_index].emplace(request);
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
    std::size_t written_bytes = 0;
  };

  [[nodiscard]] Bytes get_next_part(const SplitWrite& write) const {
    const Bytes remainder = write.request.bytes.subspan(write.written_bytes);
    return remainder.first(std::min(part_size_bytes_, remainder.size()));
  }

  std::optional<std::int64_t> start_step(SplitWrite& write) {
    WriteRequest step = write.request;
    step.offset += write.written_bytes;
    step.bytes = get_next_part(write);
    step.operation = step.bytes.empty() ? WriteOperation::kSync : WriteOperation::kVolatileWrite;
    return backend_->start_write(step);
  }

  // Takes the result of the current step. Returns that of the whole write, or nullopt while a step is in flight.
  std::optional<std::int64_t> continue_write(SplitWrite& write, std::optional<std::int64_t> result) {
    for (; result; result = start_step(write)) {
      const std::size_t expected_bytes = get_next_part(write).size();
      if (expected_bytes == 0 || std::cmp_not_equal(*result, expected_bytes)) {
        if (*result >= 0) *result += static_cast<std::int64_t>(write.written_bytes);
        writes_[write.request.slot_index].reset();
        break;
      }
      write.written_bytes += expected_bytes;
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
