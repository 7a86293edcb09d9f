#pragma once

#include <liburing.h>

#include <optional>

namespace flatlog {

// Keeps the kernel from migrating the private, writable pages outside the arena that are resident at construction:
// static data, heaps and stacks. Compaction migrates locked pages too, unless vm.compact_unevictable_allowed is 0, and
// a thread that touches one meanwhile faults and sleeps. It skips huge pages, and the buffers of an io_uring instance,
// which these pages become. Pins nothing if io_uring is not allowed. See journal/hot-thread-faults.md.
class PagePins {
 public:
  // Precondition: lock_program_memory has succeeded, since all rings of a user share a finite RLIMIT_MEMLOCK.
  PagePins();
  ~PagePins();
  PagePins(const PagePins&) = delete;
  PagePins& operator=(const PagePins&) = delete;

 private:
  std::optional<io_uring> ring_;
};

}  // namespace flatlog
