#include "base/arena.h"

#include <sys/mman.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "base/bytes.h"
#include "base/check.h"
#include "base/parallel.h"
#include "base/thread_allocations.h"

namespace flatlog {
namespace {

constexpr std::size_t kHugePageBytes = 2 * kMebibyte;
constexpr std::size_t kMinHalvedBytes = 64 * kGibibyte;
#ifdef __SANITIZE_THREAD__
constexpr std::size_t kMaxAddressSpaceBytes = 64 * kGibibyte;  // ThreadSanitizer leaves only 1.5 TiB for mappings.
#else
constexpr std::size_t kMaxAddressSpaceBytes = SIZE_MAX;
#endif

[[noreturn]] void throw_memory_error(const char* operation, std::size_t size_bytes) {
  throw_error("cannot {} {} MiB of memory: {}; lower the capacities in the configuration or raise the memory limit",
              operation, size_bytes / kMebibyte, std::generic_category().message(errno));
}

}  // namespace

Arena::Arena(std::size_t address_space_bytes)
    : address_space_bytes_(round_up(std::min(address_space_bytes, kMaxAddressSpaceBytes), kHugePageBytes)) {
  void* mapping = nullptr;
  // Arenas that were shrunk leave holes just below their original size.
  for (;; address_space_bytes_ = round_up(address_space_bytes_ / 2, kHugePageBytes)) {
    mapping = mmap(nullptr, address_space_bytes_, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (mapping != MAP_FAILED || address_space_bytes_ <= kMinHalvedBytes) break;
  }
  if (mapping == MAP_FAILED) {
    throw_error("cannot reserve {} GiB of address space, which uses no memory: {}; remove the limit of `ulimit -v`",
                address_space_bytes_ / kGibibyte, std::generic_category().message(errno));
  }
  base_ = static_cast<std::byte*>(mapping);
}

Arena::~Arena() { munmap(base_, address_space_bytes_); }

void Arena::request_huge_pages() { madvise(base_, address_space_bytes_, MADV_HUGEPAGE); }

void Arena::shrink_address_space() {
  constexpr std::size_t kSpareBytes = 16 * kGibibyte;
  const std::size_t size_bytes = accessible_bytes_ + kSpareBytes;
  if (size_bytes < address_space_bytes_ && munmap(base_ + size_bytes, address_space_bytes_ - size_bytes) == 0) {
    address_space_bytes_ = size_bytes;
  }
}

bool Arena::commit_memory() {
  constexpr std::size_t kPartBytes = 256 * kMebibyte;
  run_in_parallel((accessible_bytes_ + kPartBytes - 1) / kPartBytes, [&](std::size_t part) {
    const std::size_t offset = part * kPartBytes;
    if (madvise(base_ + offset, std::min(kPartBytes, accessible_bytes_ - offset), MADV_POPULATE_WRITE) == 0) return;
    if (errno == EINVAL) throw_error("the kernel lacks MADV_POPULATE_WRITE; a node needs Linux 5.14 or later");
    throw_memory_error("pre-touch", accessible_bytes_);
  });
  // The pages keep their sizes. khugepaged would unmap small ones while it copies them into a huge page.
  madvise(base_, accessible_bytes_, MADV_NOHUGEPAGE);
  // A fork would write-protect every page in the parent.
  madvise(base_, address_space_bytes_, MADV_DONTFORK);
  return mlock(base_, accessible_bytes_) == 0;
}

void* Arena::do_allocate(std::size_t size_bytes, std::size_t alignment) {
  record_allocation();
  const std::scoped_lock lock(allocation_mutex_);
  const std::size_t offset = round_up(used_bytes_, alignment);
  if (offset > address_space_bytes_ || size_bytes > address_space_bytes_ - offset) {
    throw_error("{} needs {} MiB, above the arena's limit of {} MiB; lower its capacity in the configuration",
                category_, size_bytes / kMebibyte, address_space_bytes_ / kMebibyte);
  }
  budget_[category_] += offset + size_bytes - used_bytes_;
  used_bytes_ = offset + size_bytes;
  if (used_bytes_ > accessible_bytes_) {
    accessible_bytes_ = round_up(used_bytes_, kHugePageBytes);
    if (mprotect(base_, accessible_bytes_, PROT_READ | PROT_WRITE) != 0) throw_memory_error("reserve", used_bytes_);
  }
  return base_ + offset;
}

}  // namespace flatlog
