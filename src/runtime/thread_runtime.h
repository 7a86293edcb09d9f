#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <thread>
#include <vector>

#include "os/linux_clock.h"
#include "provision/cpu_map.h"
#include "runtime/polling_thread.h"

namespace flatlog {

struct AgentCounts {
  std::size_t client_agent_count = 1;
  std::size_t peer_agent_count = 1;
};

// Divides the leader's CPUs between peer and client agents.
AgentCounts get_agent_counts(const Config& config, const CpuMap& cpu_map);

// Runs a recovered replica's agents and tasks on threads, from construction to destruction. An
// exception on one of them ends the process with exit status 1.
class ThreadRuntime {
 public:
  ThreadRuntime(const Config& config, const CpuMap& cpu_map, const Replica& replica, LinuxClock& clock,
                ProcessStatistics& statistics);
  ~ThreadRuntime();
  ThreadRuntime(const ThreadRuntime&) = delete;
  ThreadRuntime& operator=(const ThreadRuntime&) = delete;

 private:
  std::vector<Duty> create_duties(const std::vector<Agent*>& agents);
  PollingThread& add_poller(ThreadPlan plan);
  void plan_dedicated(const CpuMap& cpu_map);
  void plan_workers(std::span<const int> cpus, PollingThread& main, SharedAgent& sequencer);
  void plan_compact();
  void keep_cpu_awake() const;
  void start_thread(const std::string& name, const CpuList& cpus, std::function<void()> body);

  const Config& config_;
  const Replica& replica_;
  LinuxClock& clock_;
  ProcessStatistics& statistics_;
  std::deque<SharedAgent> shared_agents_;
  std::deque<PollingThread> pollers_;
  std::atomic<bool> is_stop_requested_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace flatlog
