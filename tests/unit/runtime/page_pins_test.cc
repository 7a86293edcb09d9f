#include "runtime/page_pins.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <bit>
#include <csignal>

#include "os/file_descriptor.h"
#include "support/memory_lock.h"

namespace flatlog {
namespace {

// A fork copies a pinned page at once, and shares any other until the next write.
bool is_pinned(const volatile void* address) {
  constexpr int kExclusiveBit = 56;
  const FileDescriptor pagemap(open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
  const pid_t child_id = fork();
  CHECK(child_id >= 0);
  if (child_id == 0) _exit(pause());
  std::uint64_t entry = 0;
  const auto offset = static_cast<off_t>(std::bit_cast<std::uintptr_t>(address) / getpagesize() * sizeof(entry));
  CHECK(pread(pagemap.get(), &entry, sizeof(entry), offset) == sizeof(entry));
  CHECK(kill(child_id, SIGKILL) == 0 && waitpid(child_id, nullptr, 0) == child_id);
  return (entry >> kExclusiveBit & 1U) != 0;
}

// Nothing else writes its page.
struct alignas(64 * kKibibyte) Page {
  volatile int value = 0;
};

TEST(PagePinsTest, StaticDataHeapAndStackArePinned) {
  if (!can_lock_all_memory()) GTEST_SKIP() << "RLIMIT_MEMLOCK is limited, or a sanitizer replaces mlockall";
  if (syscall(SYS_io_uring_setup, 0, nullptr) < 0 && errno != EFAULT) GTEST_SKIP() << "io_uring is not allowed";
  static Page static_page;
  Page stack_page;
  const auto heap_page = std::make_unique<Page>();
  const std::array pages{&static_page, &stack_page, heap_page.get()};
  for (Page* page : pages) {
    page->value = 1;
    EXPECT_FALSE(is_pinned(page));
  }
  const PagePins pins;
  for (const Page* page : pages) EXPECT_TRUE(is_pinned(page));
}

}  // namespace
}  // namespace flatlog
