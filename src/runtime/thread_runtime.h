#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <thread>
#include <vector>

#include "os/linux_clock.h"
#include "runtime/polling_thread.h"
#include "runtime/thread_layout.h"

namespace flatlog {

// Runs a recovered replica's agents and tasks on threads, from construction to destruction. An
// exception on one of them ends the process with exit status 1.
class ThreadRuntime {
 public:
  ThreadRuntime(const Config& config, const CpuMap& cpu_map, const ThreadLayout& layout, Replica& replica,
                LinuxClock& clock, ProcessStatistics& statistics);
  // Also calls Replica::finish_run.
  ~ThreadRuntime();
  ThreadRuntime(const ThreadRuntime&) = delete;
  ThreadRuntime& operator=(const ThreadRuntime&) = delete;

 private:
  SharedAgent* share_agent(Agent* agent) { return &shared_agents_.emplace_back(*agent); }
  std::vector<SharedAgent*> share_agents(const std::vector<Agent*>& agents);
  // Adds a thread that spins on `cpus[cpu_index]` in dedicated mode, and sleeps when idle in compact mode.
  PollingThread& add_hot_thread(ThreadPlan plan, const CpuList& cpus, std::size_t cpu_index);
  PollingThread& add_poller(ThreadPlan plan);
  void assign_peer_agents(PollingThread& main, PollingThread& writer);
  void assign_client_agents(PollingThread& main, PollingThread& writer, SharedAgent& sequencer);
  void assign_sequencer(PollingThread& main, PollingThread& writer, SharedAgent& sequencer) const;
  void assign_executor(PollingThread& writer);
  void connect_wake_ups(PollingThread& main, PollingThread& writer);
  void keep_cpu_awake() const;
  void start_thread(const std::string& name, const CpuList& cpus, std::function<void()> body);

  const Config& config_;
  const CpuMap& cpu_map_;
  const ThreadLayout layout_;
  Replica& replica_;
  LinuxClock& clock_;
  ProcessStatistics& statistics_;
  std::deque<SharedAgent> shared_agents_;
  std::deque<PollingThread> pollers_;
  std::atomic<bool> is_stop_requested_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace flatlog
