#include "runtime/polling_thread.h"

#include <gtest/gtest.h>

#include <deque>
#include <thread>

#include "os/write_submission_scope.h"
#include "support/io_test_support.h"

namespace flatlog {
namespace {

struct HookedAgent final : Agent {
  std::size_t poll(Nanoseconds /*now_ns*/) override {
    if (hook) hook();
    ++poll_count;
    std::this_thread::yield();
    return work_count;
  }
  [[nodiscard]] bool has_queued_input() const override { return has_input; }

  std::function<void()> hook;
  std::size_t work_count = 0;
  std::atomic<bool> has_input = false;
  std::atomic<std::size_t> poll_count = 0;
  SharedAgent shared{*this};
};

class PollingThreadTest : public testing::Test {
 protected:
  static constexpr std::size_t kSleepCount = 200;

  void TearDown() override { stop_threads(); }

  PollingThread& add_thread(ThreadPlan plan) {
    return pollers_.emplace_back(std::move(plan), [this] { return state_.load(); }, statistics_);
  }

  void start_threads() {
    for (PollingThread& poller : pollers_) threads_.emplace_back([&poller] { poller.run_loop(); });
  }

  void stop_threads() {
    is_stall_requested_ = false;
    for (PollingThread& poller : pollers_) poller.request_stop();
    threads_.clear();
  }

  static void sleep_for_millisecond() { std::this_thread::sleep_for(std::chrono::milliseconds(1)); }

  std::uint64_t count_blocking_switches(std::function<void()> hook) {
    main_agent_.hook = std::move(hook);
    add_thread({.duties = {{&main_agent_.shared}}});
    start_threads();
    EXPECT_TRUE(wait_until([this] { return main_agent_.poll_count >= kSleepCount; }));
    stop_threads();
    return statistics_.hot_path_blocking_switches;
  }

  std::atomic<Activation> state_ = Activation::kWhileLeader;
  std::atomic<bool> is_stall_requested_ = false;
  std::atomic<std::size_t> stall_duration_ms_ = 0;
  HookedAgent main_agent_;
  HookedAgent worker_agent_;
  ProcessStatistics statistics_;
  std::deque<PollingThread> pollers_;
  std::vector<std::jthread> threads_;
};

TEST_F(PollingThreadTest, WorkerIsWokenAfterTwoRoleChangesWithinOneStall) {
  main_agent_.hook = [this] {
    for (; is_stall_requested_; ++stall_duration_ms_) sleep_for_millisecond();
  };
  PollingThread& main = add_thread({.duties = {{&main_agent_.shared}}});
  main.wake_after_role_change(
      add_thread({.duties = {{&worker_agent_.shared}}, .activation = Activation::kWhileLeader, .keeps_locks = true}));
  start_threads();
  ASSERT_TRUE(wait_until([this] { return main_agent_.poll_count > 1 && worker_agent_.poll_count > 0; }));
  is_stall_requested_ = true;
  ASSERT_TRUE(wait_until([this] { return stall_duration_ms_ > 0; }));

  state_ = Activation::kWhileUnloadedFollower;
  ASSERT_TRUE(wait_until([this] { return worker_agent_.shared.try_lock(); }));
  worker_agent_.shared.unlock();
  std::this_thread::sleep_for(std::chrono::milliseconds(50));  // The worker enters ppoll.
  const std::size_t poll_count = worker_agent_.poll_count;
  const auto start_time = std::chrono::steady_clock::now();
  state_ = Activation::kWhileLeader;
  is_stall_requested_ = false;
  EXPECT_TRUE(wait_until([&] { return worker_agent_.poll_count > poll_count; }));
  EXPECT_LT(std::chrono::steady_clock::now() - start_time, std::chrono::seconds(8));  // Its ppoll ends after 10 s.
}

TEST_F(PollingThreadTest, OnlyTheSelectedThreadsCountTheirLongLoops) {
  constexpr std::size_t kStallCount = 5;
  const auto sleep_in_poll = [] { std::this_thread::sleep_for(std::chrono::milliseconds(2)); };
  main_agent_.hook = worker_agent_.hook = sleep_in_poll;
  add_thread({.duties = {{&main_agent_.shared}}, .counts_stalls = true});
  add_thread({.duties = {{&worker_agent_.shared}}});
  start_threads();
  ASSERT_TRUE(
      wait_until([&] { return main_agent_.poll_count > kStallCount && worker_agent_.poll_count > kStallCount; }));
  stop_threads();
  EXPECT_GE(statistics_.thread_stall_count, kStallCount);
  EXPECT_LE(statistics_.thread_stall_count, main_agent_.poll_count);
}

TEST_F(PollingThreadTest, SleepingThreadIsWokenOnlyForQueuedInput) {
  main_agent_.work_count = 1;
  PollingThread& main = add_thread({.duties = {{&main_agent_.shared}}});
  main.wake_after_work(add_thread({.duties = {{&worker_agent_.shared}}, .idle_timeout_ns = 3600 * kSecond}));
  start_threads();
  // It polls twice before each sleep.
  ASSERT_TRUE(wait_until([this] { return worker_agent_.poll_count >= 2; }));
  const std::size_t main_poll_count = main_agent_.poll_count;
  ASSERT_TRUE(wait_until([&] { return main_agent_.poll_count > main_poll_count + 100; }));
  EXPECT_EQ(worker_agent_.poll_count, 2);

  worker_agent_.has_input = true;
  EXPECT_TRUE(wait_until([this] { return worker_agent_.poll_count > 2; }));
}

TEST_F(PollingThreadTest, YieldingAgentIsStillPolledBesideABusyOne) {
  main_agent_.work_count = 1;
  add_thread({.duties = {{&main_agent_.shared}, {.agent = &worker_agent_.shared, .yields_when_idle = true}}});
  start_threads();
  EXPECT_TRUE(wait_until([this] { return worker_agent_.poll_count > 20; }));
}

TEST_F(PollingThreadTest, BlockingIsCountedOutsideAWriteSubmission) {
  EXPECT_GT(count_blocking_switches([] {
              {
                const WriteSubmissionScope scope;
              }
              sleep_for_millisecond();
            }),
            kSleepCount / 2);
}

TEST_F(PollingThreadTest, BlockingIsNotCountedInsideAWriteSubmission) {
  EXPECT_LT(count_blocking_switches([] {
              const WriteSubmissionScope scope;
              sleep_for_millisecond();
            }),
            kSleepCount / 2);
}

}  // namespace
}  // namespace flatlog
