#include "disk/linux_write_queue.h"

#include <sys/timerfd.h>

#include <algorithm>
#include <vector>

#include "base/logging.h"
#include "base/units.h"
#include "disk/linux_file.h"
#include "disk/write_backend.h"
#include "os/linux_clock.h"

namespace flatlog {
namespace {

// A descriptor that is readable when the back end has a completion or a deadline has passed.
class CompletionWaiter {
 public:
  explicit CompletionWaiter(int backend_descriptor)
      : timer_(adopt_descriptor(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK), "timerfd_create")) {
    epoll_.add_descriptor(timer_.get(), EPOLLIN, nullptr);
    if (backend_descriptor >= 0) epoll_.add_descriptor(backend_descriptor, EPOLLIN, nullptr);
  }

  // Replaces the deadline. 0 removes it.
  void set_deadline(Nanoseconds deadline_ns) {
    if (std::exchange(deadline_ns_, deadline_ns) == deadline_ns) return;
    const itimerspec setting{.it_value = {.tv_sec = deadline_ns / kSecond, .tv_nsec = deadline_ns % kSecond}};
    CHECK(timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
  }

  [[nodiscard]] int get_descriptor() const { return epoll_.get_descriptor(); }

 private:
  Epoll epoll_;
  FileDescriptor timer_;
  Nanoseconds deadline_ns_ = 0;
};

std::unique_ptr<WriteBackend> create_backend(const LinuxDiskOptions& options, std::size_t depth) {
  if (options.backend == DiskBackend::kBlocking) return create_blocking_backend();
  if (options.backend == DiskBackend::kIoUring) return create_io_uring_backend(depth, options.worker_cpus);
  if (options.backend == DiskBackend::kAuto) {
    try {
      return create_io_uring_backend(depth, options.worker_cpus);
    } catch (const Error& error) {
      log_message(LogLevel::kWarning, "the log writer uses Linux AIO, because {}", error.what());
    }
  }
  return create_aio_backend(depth,
                            options.uses_wait_descriptor ? CompletionSignal::kDescriptor : CompletionSignal::kNone);
}

// Adds emulated latency, injected faults and result checks to a back end.
class LinuxWriteQueue final : public WriteQueue {
 public:
  LinuxWriteQueue(const LinuxDiskOptions& options, std::size_t depth)
      : emulated_latency_ns_(options.emulated_write_latency_ns),
        slots_(depth),
        backend_(create_retrying_backend(create_backend(options, depth), depth)) {
    if (options.background_part_size_bytes != 0) {
      const std::size_t part_size_bytes = round_up(options.background_part_size_bytes, kDiskBufferAlignment);
      backend_ = create_splitting_backend(std::move(backend_), depth, part_size_bytes);
    }
    if (options.uses_wait_descriptor) waiter_.emplace(backend_->get_wait_descriptor());
  }

  void submit_write(File& file, std::uint64_t offset, Bytes bytes, std::uint64_t token,
                    Nanoseconds yield_timeout_ns) override {
    const auto slot = std::ranges::find(slots_, nullptr, &Slot::file);
    CHECK(slot != slots_.end());
    const auto& linux_file = dynamic_cast<LinuxFile&>(file);
    const FaultSettings faults = linux_file.load_faults();
    const Nanoseconds delay_ns = emulated_latency_ns_ + std::clamp<Nanoseconds>(faults.disk_delay_ns, 0, kMaxDelayNs);
    *slot = {&linux_file, offset, bytes.size(), token, read_monotonic_ns() + delay_ns};
    if (faults.disk_error_number != 0) {
      slot->result = -static_cast<std::int64_t>(faults.disk_error_number);
    } else {
      const auto slot_index = static_cast<std::size_t>(slot - slots_.begin());
      slot->result = backend_->start_write({linux_file.get_descriptor(), offset, bytes, slot_index, yield_timeout_ns});
    }
    update_waiter();
  }

  std::optional<std::uint64_t> poll_completion() override {
    while (const auto completion = backend_->reap_completion()) {
      slots_[completion->slot_index].result = completion->result;
    }
    Slot* slot = find_earliest_finished_slot();
    const bool is_due = slot != nullptr && slot->due_ns <= read_monotonic_ns();
    const Slot finished = is_due ? std::exchange(*slot, {}) : Slot{};
    update_waiter();
    if (!finished.result) return std::nullopt;
    if (std::cmp_not_equal(*finished.result, finished.size_bytes)) {
      finished.file->throw_write_error(finished.offset, finished.size_bytes, *finished.result);
    }
    return finished.token;
  }

  [[nodiscard]] int get_wait_descriptor() const override { return waiter_ ? waiter_->get_descriptor() : -1; }

 private:
  static constexpr Nanoseconds kMaxDelayNs = 1'000'000 * kSecond;  // Keeps due_ns from overflowing.

  struct Slot {
    const LinuxFile* file = nullptr;  // Null if the slot is free.
    std::uint64_t offset = 0;
    std::size_t size_bytes = 0;
    std::uint64_t token = 0;
    Nanoseconds due_ns = 0;
    std::optional<std::int64_t> result;  // Set once the kernel has finished.
  };

  Slot* find_earliest_finished_slot() {
    Slot* earliest = nullptr;
    for (Slot& slot : slots_) {
      if (slot.result && (earliest == nullptr || slot.due_ns < earliest->due_ns)) earliest = &slot;
    }
    return earliest;
  }

  void update_waiter() {
    if (!waiter_) return;
    const Slot* slot = find_earliest_finished_slot();
    waiter_->set_deadline(slot == nullptr ? 0 : slot->due_ns);
  }

  Nanoseconds emulated_latency_ns_;
  std::vector<Slot> slots_;
  std::unique_ptr<WriteBackend> backend_;
  std::optional<CompletionWaiter> waiter_;
};

}  // namespace

std::unique_ptr<WriteQueue> create_linux_write_queue(const LinuxDiskOptions& options, std::size_t depth) {
  return std::make_unique<LinuxWriteQueue>(options, depth);
}

}  // namespace flatlog
