#include <liburing.h>
#include <sys/resource.h>

#include <array>

#include "disk/write_backend.h"
#include "os/cpu_set.h"
#include "os/file_descriptor.h"
#include "os/write_submission_scope.h"

namespace flatlog {
namespace {

// A completion sets a flag, which io_uring_peek_cqe polls, instead of interrupting the writer's CPU. Sending that
// interrupt delays the other completions of the device. See journal/write-depth.md.
constexpr unsigned kSetupFlags = IORING_SETUP_COOP_TASKRUN | IORING_SETUP_TASKRUN_FLAG;

[[noreturn]] void throw_setup_error(int error_number, std::size_t depth) {
  std::string cause = "the kernel is older than Linux 5.19, lacks io_uring or rejects the depth";
  if (error_number == EPERM) cause = "a seccomp profile or kernel.io_uring_disabled forbids io_uring";
  if (rlimit limit{}; error_number == ENOMEM && getrlimit(RLIMIT_MEMLOCK, &limit) == 0) {
    cause = fmt::format("all rings of this user share RLIMIT_MEMLOCK={} bytes", limit.rlim_cur);
  }
  throw_error("io_uring_setup failed for write_depth={}: {} ({}); set disk_backend = \"aio\", which is equally durable",
              depth, describe_errno(error_number), cause);
}

// The completion queue has twice `depth` entries, so it cannot overflow.
class IoUringBackend final : public WriteBackend {
 public:
  IoUringBackend(std::size_t depth, std::span<const int> worker_cpus)
      : depth_(static_cast<unsigned>(depth)), worker_cpus_(make_cpu_set(worker_cpus)) {
    if (const int result = io_uring_queue_init(depth_, &ring_, kSetupFlags); result < 0) {
      throw_setup_error(-result, depth);
    }
  }
  ~IoUringBackend() override {
    while (in_flight_count_ > 0) wait_completion();
    io_uring_queue_exit(&ring_);
  }
  IoUringBackend(const IoUringBackend&) = delete;
  IoUringBackend& operator=(const IoUringBackend&) = delete;

  std::optional<std::int64_t> start_write(const WriteRequest& request) override {
    if (!std::exchange(are_workers_configured_, true)) configure_workers();
    io_uring_sqe* entry = acquire_entry();
    if (request.operation == WriteOperation::kSync) {
      io_uring_prep_fsync(entry, request.descriptor, IORING_FSYNC_DATASYNC);
    } else {
      io_uring_prep_write(entry, request.descriptor, request.bytes.data(), static_cast<unsigned>(request.bytes.size()),
                          request.offset);
      entry->rw_flags = request.operation == WriteOperation::kDurableWrite ? RWF_DSYNC : 0;
    }
    entry->user_data = request.slot_index;
    submit_entry();
    return std::nullopt;
  }

  std::optional<WriteCompletion> reap_completion() override {
    io_uring_cqe* entry = nullptr;
    if (io_uring_peek_cqe(&ring_, &entry) != 0) return std::nullopt;
    const WriteCompletion completion{.slot_index = entry->user_data, .result = entry->res};
    io_uring_cqe_seen(&ring_, entry);
    --in_flight_count_;
    return completion;
  }

  [[nodiscard]] int get_wait_descriptor() const override { return ring_.ring_fd; }

 private:
  io_uring_sqe* acquire_entry() {
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    CHECK(entry != nullptr);
    return entry;
  }

  void submit_entry() {
    const WriteSubmissionScope scope;
    int result = io_uring_submit(&ring_);
    // The entry stays queued while the kernel lacks memory for it, which counts as a stalled disk.
    while (result == -EAGAIN || result == -EINTR) result = io_uring_submit(&ring_);
    if (result != 1) throw_error("io_uring_enter failed: {}", describe_errno(-result));
    ++in_flight_count_;
  }

  void wait_completion() {
    io_uring_cqe* entry = nullptr;
    while (io_uring_wait_cqe(&ring_, &entry) == -EINTR) {
    }
    CHECK(reap_completion().has_value());
  }

  // Workers belong to the submitting thread, which has a worker pool only after its first submission.
  void configure_workers() {
    io_uring_prep_nop(acquire_entry());
    submit_entry();
    wait_completion();
    std::array<unsigned, 2> max_worker_counts{depth_, 0};
    io_uring_register_iowq_max_workers(&ring_, max_worker_counts.data());
    if (CPU_COUNT(&worker_cpus_) > 0) io_uring_register_iowq_aff(&ring_, sizeof(worker_cpus_), &worker_cpus_);
  }

  unsigned depth_;
  cpu_set_t worker_cpus_;
  io_uring ring_{};
  std::size_t in_flight_count_ = 0;
  bool are_workers_configured_ = false;
};

}  // namespace

std::unique_ptr<WriteBackend> create_io_uring_backend(std::size_t depth, std::span<const int> worker_cpus) {
  return std::make_unique<IoUringBackend>(depth, worker_cpus);
}

}  // namespace flatlog
