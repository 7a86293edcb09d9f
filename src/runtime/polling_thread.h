#pragma once

#include <poll.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/agent.h"
#include "config/config.h"
#include "node/replica.h"
#include "os/file_descriptor.h"
#include "runtime/shared_agent.h"

namespace flatlog {

// A bit mask of the replica's three states.
enum class Activation : std::uint8_t {
  kWhileLeader = 1,
  kWhileUnloadedFollower = 2,
  kWhileLoadedFollower = 4,  // Replica::is_loaded_follower.
  kUnlessUnloadedFollower = kWhileLeader | kWhileLoadedFollower,
  kWhileNotLeader = kWhileUnloadedFollower | kWhileLoadedFollower,
  kAlways = kWhileLeader | kWhileNotLeader,
};

// An agent in the loop of one thread.
struct Duty {
  SharedAgent* agent = nullptr;
  Activation activation = Activation::kAlways;
  const Heartbeat* owner = nullptr;  // If set, the thread is a standby, and polls only while this has expired.
  std::size_t max_poll_count = 1;    // In a row, while the agent has work.
  bool yields_when_idle = false;     // Without recent work, it is polled less often while other duties have some.
};

struct ThreadPlan {
  [[nodiscard]] bool moves_with_role() const { return activation == Activation::kWhileLeader && !cpus.empty(); }

  std::string name;
  // Empty: inherited. A kWhileLeader thread has its inherited CPUs while it is inactive, because another
  // replica may lead on these, and the last thread of a killed process frees all of its memory.
  CpuList cpus;
  // Polled in this order. Each is locked for one poll, and skipped while another thread has it.
  std::vector<Duty> duties;
  std::vector<Duty> rotating_duties;  // One of these in each loop.
  Activation activation = Activation::kAlways;
  bool keeps_locks = false;         // Locks its agents for as long as it is active.
  bool checks_for_work = false;     // Locks an agent only if it has work, because other threads stand by for it.
  Nanoseconds idle_timeout_ns = 0;  // The longest sleep without work. 0: the thread spins.
  bool is_hot_path = true;          // Its allocations and page faults are counted.
  bool counts_stalls = false;  // Each loop of over 1 ms adds to thread_stall_count. It must neither sleep nor block.
};

// Runs one ThreadPlan.
class PollingThread {
 public:
  // `get_state` returns the replica's state, on any thread.
  PollingThread(ThreadPlan plan, std::function<Activation()> get_state, ProcessStatistics& statistics);

  // `other` sleeps, and needs a wake-up when this thread's work has given input to one of its agents.
  void wake_after_work(PollingThread& other) { work_consumers_.push_back(&other); }
  // `other` needs a wake-up when this thread finds it inactive in a state in which it should run.
  void wake_after_role_change(PollingThread& other) { role_consumers_.push_back(&other); }

  // Before the thread starts.
  void add_duty(const Duty& duty) { plan_.duties.push_back(duty); }
  void add_rotating_duty(const Duty& duty) { plan_.rotating_duties.push_back(duty); }
  [[nodiscard]] const Heartbeat& get_heartbeat() const { return heartbeat_; }

  [[nodiscard]] const ThreadPlan& get_plan() const { return plan_; }
  // Returns after request_stop.
  void run_loop();
  // Returns once run_loop has touched all memory that it allocates.
  void wait_until_started() const { thread_id_.wait(0); }
  void request_stop();
  // Any thread. Makes a system call only if the thread sleeps.
  void wake_up();

 private:
  struct Usage {
    std::uint64_t page_faults = 0;
    std::uint64_t blocking_switches = 0;
  };

  struct SelectedDuty : Duty {
    Nanoseconds last_poll_ns = 0;
    Nanoseconds last_work_ns = 0;
  };

  [[nodiscard]] bool is_active() const;
  [[nodiscard]] bool is_yielding(const SelectedDuty& duty) const;
  void run_active_period();
  void select_duties(Activation state);
  std::size_t poll_agents();
  std::size_t run_duty(const Duty& duty);
  Nanoseconds read_clock();
  void sleep_until_woken(std::span<pollfd> descriptors, Nanoseconds timeout_ns);
  void wake_for_queued_input(Activation state);
  void activate_if_needed(Activation state);
  static Usage read_usage();
  void record_usage();

  ThreadPlan plan_;
  std::function<Activation()> get_state_;
  ProcessStatistics& statistics_;
  std::vector<PollingThread*> work_consumers_;
  std::vector<PollingThread*> role_consumers_;
  std::size_t rotation_count_ = 0;
  EventSemaphore wake_semaphore_;
  Activation state_ = Activation::kAlways;  // For which the next three were selected; at first, none.
  std::vector<SelectedDuty> duties_;
  std::vector<Duty> rotating_duties_;
  std::vector<pollfd> descriptors_;  // The semaphore's, then the agents'.
  Usage usage_;
  Nanoseconds now_ns_ = 0;
  Nanoseconds last_work_ns_ = 0;
  std::atomic<pid_t> thread_id_ = 0;
  std::atomic<bool> is_stop_requested_ = false;
  alignas(kCacheLineBytes) std::atomic<bool> is_sleeping_ = false;
  std::atomic<bool> is_inactive_ = false;  // It waits for another state of the replica.
  Heartbeat heartbeat_;
};

}  // namespace flatlog
