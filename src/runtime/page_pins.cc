#include "runtime/page_pins.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

#include "base/units.h"
#include "runtime/process_memory.h"

namespace flatlog {
namespace {

// The size of a thread's heap in glibc. Larger anonymous mappings are the arena and sanitizer shadows.
constexpr std::size_t kMaxAnonymousBytes = 64 * kMebibyte;
constexpr std::size_t kMaxBufferCount = 16'384;  // The kernel's limit.

std::vector<iovec> list_resident_ranges() {
  const auto page_size_bytes = static_cast<std::size_t>(getpagesize());
  const auto is_resident = [](unsigned char flags) { return (flags & 1U) != 0; };
  std::vector<iovec> ranges;
  for (const WritableMapping& mapping : list_writable_mappings(kMaxAnonymousBytes)) {
    if (mapping.is_shared) continue;
    std::vector<unsigned char> pages(mapping.bytes.size() / page_size_bytes);
    if (mincore(mapping.bytes.data(), mapping.bytes.size(), pages.data()) != 0) continue;
    for (auto first = pages.begin(); (first = std::find_if(first, pages.end(), is_resident)) != pages.end();) {
      const auto last = std::find_if_not(first, pages.end(), is_resident);
      ranges.push_back({&mapping.bytes[(first - pages.begin()) * page_size_bytes], (last - first) * page_size_bytes});
      first = last;
    }
  }
  return ranges;
}

}  // namespace

PagePins::PagePins() {
  std::vector<iovec> ranges = list_resident_ranges();
  ranges.resize(std::min(ranges.size(), kMaxBufferCount));
  if (io_uring_queue_init(1, &ring_.emplace(), 0) != 0) {
    ring_.reset();
    return;
  }
  io_uring_register_buffers_sparse(&*ring_, ranges.size());
  // One call each, because another thread may have unmapped a range meanwhile.
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    io_uring_register_buffers_update_tag(&*ring_, index, &ranges[index], nullptr, 1);
  }
}

PagePins::~PagePins() {
  if (ring_) io_uring_queue_exit(&*ring_);
}

}  // namespace flatlog
