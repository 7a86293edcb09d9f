#include <linux/aio_abi.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <bit>

#include "disk/write_backend.h"
#include "os/file_descriptor.h"
#include "os/write_submission_scope.h"

namespace flatlog {
namespace {

// The header of the completion ring, which the kernel maps at the address that io_setup returns.
struct AioRingHeader {
  static constexpr std::uint32_t kMagic = 0xa10a10a1;

  std::uint32_t id;
  std::uint32_t event_count;
  std::atomic<std::uint32_t> head;
  std::atomic<std::uint32_t> tail;
  std::uint32_t magic;
  std::uint32_t compatible_features;
  std::uint32_t incompatible_features;
  std::uint32_t header_size_bytes;
};

class AioBackend final : public WriteBackend {
 public:
  AioBackend(std::size_t depth, CompletionSignal signal) {
    if (signal == CompletionSignal::kDescriptor) semaphore_.emplace();
    if (syscall(SYS_io_setup, depth, &context_) != 0) {
      throw_error("io_setup failed for write_depth={}: {}; raise fs.aio-max-nr or set disk_backend = \"blocking\"",
                  depth, describe_errno(errno));
    }
    ring_ = std::bit_cast<AioRingHeader*>(context_);
    CHECK(ring_->magic == AioRingHeader::kMagic && ring_->incompatible_features == 0);
    events_ = {reinterpret_cast<const io_event*>(ring_ + 1), ring_->event_count};
    madvise(ring_, sizeof(AioRingHeader) + events_.size_bytes(), MADV_POPULATE_WRITE);
  }
  ~AioBackend() override { syscall(SYS_io_destroy, context_); }
  AioBackend(const AioBackend&) = delete;
  AioBackend& operator=(const AioBackend&) = delete;

  std::optional<std::int64_t> start_write(const WriteRequest& request) override {
    iocb control_block{};
    control_block.aio_data = request.slot_index;
    control_block.aio_fildes = static_cast<std::uint32_t>(request.descriptor);
    if (request.operation == WriteOperation::kSync) {
      control_block.aio_lio_opcode = IOCB_CMD_FDSYNC;
    } else {
      control_block.aio_lio_opcode = IOCB_CMD_PWRITE;
      control_block.aio_rw_flags = request.operation == WriteOperation::kDurableWrite ? RWF_DSYNC : 0;
      control_block.aio_buf = std::bit_cast<std::uint64_t>(request.bytes.data());
      control_block.aio_nbytes = request.bytes.size();
      control_block.aio_offset = static_cast<std::int64_t>(request.offset);
    }
    if (semaphore_) {
      control_block.aio_flags = IOCB_FLAG_RESFD;
      control_block.aio_resfd = static_cast<std::uint32_t>(semaphore_->get_descriptor());
    }
    iocb* control_blocks = &control_block;
    const WriteSubmissionScope scope;
    if (syscall(SYS_io_submit, context_, 1, &control_blocks) != 1) return -errno;
    return std::nullopt;
  }

  std::optional<WriteCompletion> reap_completion() override {
    // The kernel increments the semaphore after it publishes an event, so the decrement may have to be repeated.
    while (semaphore_ && pending_decrement_count_ > 0 && semaphore_->try_decrement()) --pending_decrement_count_;
    const std::uint32_t head = ring_->head.load(std::memory_order_relaxed);
    if (head == ring_->tail.load(std::memory_order_acquire)) return std::nullopt;
    const WriteCompletion completion{.slot_index = events_[head].data, .result = events_[head].res};
    ring_->head.store((head + 1) % ring_->event_count, std::memory_order_release);
    ++pending_decrement_count_;
    return completion;
  }

  [[nodiscard]] int get_wait_descriptor() const override { return semaphore_ ? semaphore_->get_descriptor() : -1; }

 private:
  std::optional<EventSemaphore> semaphore_;
  std::uint64_t pending_decrement_count_ = 0;
  aio_context_t context_ = 0;
  AioRingHeader* ring_ = nullptr;
  std::span<const io_event> events_;
};

}  // namespace

std::unique_ptr<WriteBackend> create_aio_backend(std::size_t depth, CompletionSignal signal) {
  return std::make_unique<AioBackend>(depth, signal);
}

}  // namespace flatlog
