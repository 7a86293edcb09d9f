#include "sync_recorder.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <liburing.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>

#include <bit>
#include <filesystem>
#include <utility>

namespace flatlog {
namespace {

thread_local std::vector<std::string> disk_requests;
// Only this test records, because others in the same process count allocations.
thread_local const testing::TestInfo* recording_test = nullptr;

void record_request(std::string_view operation, int descriptor) {
  if (recording_test == nullptr || recording_test != testing::UnitTest::GetInstance()->current_test_info()) return;
  const std::filesystem::path path = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor));
  // A Disk opens each file through a link that it removes.
  const std::string name = path.filename();
  disk_requests.push_back(fmt::format("{} {}", operation, name.substr(0, name.rfind(".open (deleted)"))));
}

void record_write(int descriptor, int flags) {
  record_request((flags & RWF_DSYNC) != 0 ? "durable_write" : "write", descriptor);
}

}  // namespace

std::vector<std::string> take_disk_requests() {
  recording_test = testing::UnitTest::GetInstance()->current_test_info();
  return std::exchange(disk_requests, {});
}

int call_fsync(int descriptor) asm("__real_fsync");
int record_fsync(int descriptor) asm("__wrap_fsync");
int record_fsync(int descriptor) {
  record_request("sync", descriptor);
  return call_fsync(descriptor);
}

int call_fdatasync(int descriptor) asm("__real_fdatasync");
int record_fdatasync(int descriptor) asm("__wrap_fdatasync");
int record_fdatasync(int descriptor) {
  record_request("sync", descriptor);
  return call_fdatasync(descriptor);
}

ssize_t call_pwritev2(int descriptor, const iovec* vectors, int count, off_t offset, int flags) asm("__real_pwritev2");
ssize_t record_pwritev2(int descriptor, const iovec* vectors, int count, off_t offset,
                        int flags) asm("__wrap_pwritev2");
ssize_t record_pwritev2(int descriptor, const iovec* vectors, int count, off_t offset, int flags) {
  record_write(descriptor, flags);
  return call_pwritev2(descriptor, vectors, count, offset, flags);
}

// On x86-64 and AArch64, variadic integer arguments are passed like named ones.
long call_syscall(long number, ...) asm("__real_syscall");
long record_syscall(long number, long first, long second, long third, long fourth, long fifth,
                    long sixth) asm("__wrap_syscall");
long record_syscall(long number, long first, long second, long third, long fourth, long fifth, long sixth) {
  if (number == SYS_io_submit) {
    const iocb& request = **std::bit_cast<iocb**>(third);
    const auto descriptor = static_cast<int>(request.aio_fildes);
    if (request.aio_lio_opcode == IOCB_CMD_FDSYNC) record_request("sync", descriptor);
    if (request.aio_lio_opcode == IOCB_CMD_PWRITE) record_write(descriptor, request.aio_rw_flags);
  }
  return call_syscall(number, first, second, third, fourth, fifth, sixth);
}

int call_io_uring_submit(io_uring* ring) asm("__real_io_uring_submit");
int record_io_uring_submit(io_uring* ring) asm("__wrap_io_uring_submit");
int record_io_uring_submit(io_uring* ring) {
  for (unsigned index = ring->sq.sqe_head; index != ring->sq.sqe_tail; ++index) {
    const io_uring_sqe& request = ring->sq.sqes[index & *ring->sq.kring_mask];
    if (request.opcode == IORING_OP_FSYNC) record_request("sync", request.fd);
    if (request.opcode == IORING_OP_WRITE) record_write(request.fd, request.rw_flags);
  }
  return call_io_uring_submit(ring);
}

}  // namespace flatlog
