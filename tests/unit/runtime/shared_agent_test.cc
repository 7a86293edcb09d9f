#include "runtime/shared_agent.h"

#include <gtest/gtest.h>

#include <functional>
#include <thread>

#include "os/linux_clock.h"

namespace flatlog {
namespace {

// Its state is not atomic, so overlapping polls lose counts, and ThreadSanitizer reports them.
struct CountingAgent final : Agent {
  std::size_t poll(Nanoseconds now_ns) override {
    EXPECT_GE(now_ns, std::exchange(last_poll_ns, now_ns));
    return ++poll_count;
  }
  [[nodiscard]] bool has_work(Nanoseconds /*now_ns*/) const override {
    if (work_check_hook) work_check_hook();
    return is_work_waiting;
  }

  std::function<void()> work_check_hook;
  bool is_work_waiting = true;
  std::size_t poll_count = 0;
  Nanoseconds last_poll_ns = 0;
};

class SharedAgentTest : public testing::Test {
 protected:
  static constexpr Nanoseconds kExpiryNs = kSecond + Heartbeat::kTimeoutNs + 1;

  SharedAgentTest() { owner_.record_progress(kSecond); }

  CountingAgent agent_;
  SharedAgent shared_{agent_};
  Heartbeat owner_;
};

TEST_F(SharedAgentTest, TakeoverNeedsWorkAndAnExpiredHeartbeat) {
  EXPECT_FALSE(shared_.try_take_over(owner_, kExpiryNs - 1));
  agent_.is_work_waiting = false;
  EXPECT_FALSE(shared_.try_take_over(owner_, kExpiryNs));
  agent_.is_work_waiting = true;
  EXPECT_TRUE(shared_.try_take_over(owner_, kExpiryNs));
  EXPECT_FALSE(shared_.try_lock());
}

TEST_F(SharedAgentTest, LockIsNeverTakenFromItsHolder) {
  ASSERT_TRUE(shared_.try_lock());
  EXPECT_FALSE(shared_.try_take_over(owner_, 1000 * kSecond));
  shared_.unlock();
  EXPECT_TRUE(shared_.try_take_over(owner_, 1000 * kSecond));
}

TEST_F(SharedAgentTest, TakeoverIsCancelledIfTheOwnerResumes) {
  agent_.work_check_hook = [this] { owner_.record_progress(kExpiryNs); };
  EXPECT_FALSE(shared_.try_take_over(owner_, kExpiryNs));
  EXPECT_TRUE(shared_.try_lock());
}

TEST_F(SharedAgentTest, HeartbeatOfARunningThreadDoesNotExpire) {
  for (Nanoseconds now_ns = kSecond; now_ns < kSecond + kMillisecond; now_ns += kMicrosecond) {
    owner_.record_progress(now_ns);
    ASSERT_FALSE(owner_.has_expired(now_ns + Heartbeat::kTimeoutNs / 2));
  }
}

TEST_F(SharedAgentTest, ConcurrentStandbyThreadsPollWhileTheOwnerStallsAndNeverOverlap) {
  std::atomic<std::size_t> standby_poll_count = 0;
  std::size_t owner_poll_count = 0;
  const auto stand_by = [&](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); std::this_thread::yield()) {
      if (!shared_.try_take_over(owner_, read_monotonic_ns())) continue;
      agent_.poll(read_monotonic_ns());
      shared_.unlock();
      standby_poll_count.fetch_add(1, std::memory_order_relaxed);
    }
  };
  {
    const std::array threads{std::jthread(stand_by), std::jthread(stand_by)};
    for (int stall_count = 0; stall_count < 200; ++stall_count) {
      const std::size_t previous_count = standby_poll_count.load(std::memory_order_relaxed);
      while (standby_poll_count.load(std::memory_order_relaxed) == previous_count) std::this_thread::yield();
      for (int count = 0; count < 100; ++count) {
        owner_.record_progress(read_monotonic_ns());
        if (!shared_.try_lock()) continue;
        agent_.poll(read_monotonic_ns());
        shared_.unlock();
        ++owner_poll_count;
      }
    }
  }
  EXPECT_GT(owner_poll_count, 0);
  EXPECT_EQ(agent_.poll_count, owner_poll_count + standby_poll_count);
}

}  // namespace
}  // namespace flatlog
