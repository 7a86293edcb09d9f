#include "os/thread_stall.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <future>
#include <latch>
#include <thread>

#include "base/units.h"
#include "os/linux_clock.h"

namespace flatlog {
namespace {

TEST(ThreadStallTest, StalledThreadResumesAfterTheDuration) {
  install_thread_stall_handler();
  const Nanoseconds start_ns = read_monotonic_ns();
  stall_thread(getpid(), gettid(), 20 * kMillisecond);
  EXPECT_GE(read_monotonic_ns() - start_ns, 20 * kMillisecond);
}

TEST(ThreadStallTest, FindsSleepingHotThreadsOnlyIfNoneIsRunnable) {
  std::latch test_end(1);
  std::promise<pid_t> sleeper_id;
  const std::jthread sleeper([&] {
    pthread_setname_np(pthread_self(), "disk-sleeper");
    sleeper_id.set_value(gettid());
    test_end.wait();
  });
  const pid_t expected_id = sleeper_id.get_future().get();
  EXPECT_THAT(find_spinning_threads(getpid()), testing::ElementsAre(expected_id));
  std::jthread([] {
    pthread_setname_np(pthread_self(), "hot-spinner");
    const Nanoseconds deadline_ns = read_monotonic_ns() + (30 * kSecond);
    while (find_spinning_threads(getpid()).size() > 1 && read_monotonic_ns() < deadline_ns) std::this_thread::yield();
    EXPECT_THAT(find_spinning_threads(getpid()), testing::ElementsAre(gettid()));
  }).join();
  test_end.count_down();
}

}  // namespace
}  // namespace flatlog
