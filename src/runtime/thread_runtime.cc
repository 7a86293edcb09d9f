#include "runtime/thread_runtime.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <ranges>

#include "base/logging.h"
#include "os/cpu_set.h"
#include "runtime/log_queue.h"

namespace flatlog {
namespace {

constexpr std::size_t kMaxThreadNameBytes = 15;
// This many polls of the sequencer admit and apply what one poll of a client agent can read. With too few,
// an overloaded thread spends its time on refusals, and the request queue never drains.
constexpr std::size_t kMaxCompactSequencerPollCount = 64;
constexpr std::size_t kManyConnectionCount = 1024;
constexpr std::size_t kPipelinedWorkerCount = 3;
constexpr int kBatchNiceValue = 5;

Activation get_state(const Replica& replica) {
  if (replica.is_leader()) return Activation::kWhileLeader;
  return replica.is_loaded_follower() ? Activation::kWhileLoadedFollower : Activation::kWhileUnloadedFollower;
}

void append_duties(std::vector<Duty>& duties, const std::vector<Duty>& more) {
  duties.insert(duties.end(), more.begin(), more.end());
}

}  // namespace

AgentCounts get_agent_counts(const Config& config, const CpuMap& cpu_map) {
  if (!cpu_map.is_dedicated) return {};
  const std::size_t cpu_count = cpu_map.leader_cpus.size();
  const std::size_t follower_count = config.count_replicas() - 1;
  // One peer agent per follower, if that leaves enough workers. Few connections need few, because their requests batch.
  std::size_t worker_count = cpu_count - cpu_count * 2 / 5;
  if (config.max_connections <= kManyConnectionCount) worker_count = std::min(worker_count, kPipelinedWorkerCount);
  const std::size_t peer_agent_count = std::max<std::size_t>(std::min(follower_count, cpu_count - worker_count), 1);
  return {cpu_count - peer_agent_count, peer_agent_count};
}

ThreadRuntime::ThreadRuntime(const Config& config, const CpuMap& cpu_map, const Replica& replica, LinuxClock& clock,
                             ProcessStatistics& statistics)
    : config_(config), replica_(replica), clock_(clock), statistics_(statistics) {
  if (cpu_map.is_dedicated) {
    plan_dedicated(cpu_map);
  } else {
    plan_compact();
  }
  for (const NamedTask& named : replica.get_agents().tasks) {
    start_thread(named.name, {}, [this, named] {
      if (named.is_batch) setpriority(PRIO_PROCESS, 0, kBatchNiceValue);
      while (!is_stop_requested_) {
        named.task->run_step();
        if (named.has_sequencer_input && named.has_sequencer_input()) pollers_.front().wake_up();
      }
    });
  }
  for (const int cpu : cpu_map.disk_cpus) start_thread("keep-awake", {cpu}, [this] { keep_cpu_awake(); });
  // The sequencer's thread is last, so that the others are ready when it starts.
  for (PollingThread& thread : std::views::reverse(pollers_)) {
    const ThreadPlan& plan = thread.get_plan();
    start_thread(plan.name, plan.is_leader_only() ? CpuList{} : plan.cpus, [&thread] { thread.run_loop(); });
  }
}

ThreadRuntime::~ThreadRuntime() {
  is_stop_requested_ = true;
  clock_.request_stop();
  for (PollingThread& poller : pollers_) poller.request_stop();
}

std::vector<Duty> ThreadRuntime::create_duties(const std::vector<Agent*>& agents) {
  std::vector<Duty> duties;
  duties.reserve(agents.size());
  for (Agent* agent : agents) duties.push_back({&shared_agents_.emplace_back(*agent)});
  return duties;
}

PollingThread& ThreadRuntime::add_poller(ThreadPlan plan) {
  return pollers_.emplace_back(std::move(plan), [&replica = replica_] { return get_state(replica); }, statistics_);
}

// A follower spins on its own two CPUs, and a background thread redirects its clients. One thread does the peer I/O.
// The other runs the sequencer between its writes, so that an entry is written, and then acknowledged, without waiting
// for a send or a receive. A leader runs the sequencer alone on the first thread, and adds one spinning thread per peer
// agent, and the workers. A loaded follower also gives the first thread to the sequencer, and does all I/O on the
// other.
void ThreadRuntime::plan_dedicated(const CpuMap& cpu_map) {
  const ReplicaAgents& agents = replica_.get_agents();
  const std::vector<Duty> peers = create_duties(agents.peer_agents);
  SharedAgent* sequencer = create_duties({agents.sequencer}).front().agent;
  PollingThread& main = add_poller({.name = "hot-sequencer", .cpus = {cpu_map.own_cpus[0]}, .checks_for_work = true});
  PollingThread& writer =
      add_poller({.name = "disk-log", .cpus = {cpu_map.own_cpus[1]}, .duties = create_duties({agents.log_writer})});
  for (const Duty& peer : peers) {
    main.add_duty({peer.agent, Activation::kUnlessLoadedFollower});
    writer.add_duty({peer.agent, Activation::kWhileLoadedFollower});
  }
  main.add_duty({sequencer, Activation::kUnlessUnloadedFollower});
  main.add_duty({sequencer, Activation::kWhileUnloadedFollower, &writer.get_heartbeat()});
  writer.add_duty({sequencer, Activation::kWhileUnloadedFollower});
  for (std::size_t index = 0; index < peers.size(); ++index) {
    writer.add_rotating_duty({peers[index].agent, Activation::kWhileUnloadedFollower, &main.get_heartbeat()});
    add_poller({.name = fmt::format("hot-peer-{}", index),
                .cpus = {cpu_map.leader_cpus[index]},
                .duties = {peers[index]},
                .activation = Activation::kWhileLeader,
                .keeps_locks = true});
  }
  plan_workers(std::span(cpu_map.leader_cpus).subspan(peers.size()), main, *sequencer);
  for (PollingThread& thread : pollers_) {
    if (thread.get_plan().activation == Activation::kAlways) continue;
    main.wake_after_role_change(thread);
    writer.wake_after_role_change(thread);
  }
}

// Each worker thread has one datagram worker and one client agent. It stands by for the sequencer and for the other
// client agents.
void ThreadRuntime::plan_workers(std::span<const int> cpus, PollingThread& main, SharedAgent& sequencer) {
  const std::vector<Duty> workers = create_duties(replica_.get_agents().datagram_workers);
  std::vector<Duty> clients = create_duties(replica_.get_agents().client_agents);
  std::vector<PollingThread*> threads;
  for (std::size_t index = 0; index < clients.size(); ++index) {
    std::vector<Duty> duties = {clients[index]};
    if (!workers.empty()) duties.push_back(workers[index]);
    threads.push_back(&add_poller({.name = fmt::format("hot-client-{}", index),
                                   .cpus = {cpus[index]},
                                   .duties = duties,
                                   .activation = Activation::kWhileLeader,
                                   .checks_for_work = true}));
  }
  for (std::size_t index = 0; index < threads.size(); ++index) {
    threads[index]->add_duty({&sequencer, Activation::kAlways, &main.get_heartbeat()});
    for (std::size_t step = 1; step < threads.size(); ++step) {
      const std::size_t other_index = (index + step) % threads.size();
      threads[index]->add_rotating_duty(
          {clients[other_index].agent, Activation::kAlways, &threads[other_index]->get_heartbeat()});
    }
  }
  append_duties(clients, workers);
  add_poller({.name = "standby-client",
              .duties = clients,
              .activation = Activation::kWhileNotLeader,
              .idle_timeout_ns = config_.heartbeat_interval_ns,
              .is_hot_path = false});
}

// The log writer has a thread of its own even here, so that heartbeats never wait for the disk.
void ThreadRuntime::plan_compact() {
  const ReplicaAgents& agents = replica_.get_agents();
  std::vector<Duty> main_duties = create_duties(agents.peer_agents);
  append_duties(main_duties, create_duties(agents.client_agents));
  append_duties(main_duties, create_duties(agents.datagram_workers));
  append_duties(main_duties, create_duties({agents.sequencer}));
  main_duties.back().max_poll_count = kMaxCompactSequencerPollCount;
  const Nanoseconds heartbeat_ns = config_.heartbeat_interval_ns;
  PollingThread& main = add_poller({.name = "hot-main", .duties = main_duties, .idle_timeout_ns = heartbeat_ns / 4});
  PollingThread& writer = add_poller(
      {.name = "disk-log", .duties = create_duties({agents.log_writer}), .idle_timeout_ns = 2 * heartbeat_ns});
  main.wake_after_work(writer);
  writer.wake_after_work(main);
}

// Each write completes through the CPU of the disk's interrupt, and a halted CPU is slow to wake, above
// all in a virtual machine. Anything else that becomes runnable there preempts this thread at once.
void ThreadRuntime::keep_cpu_awake() const {
  if (!set_idle_priority()) return;
  while (!is_stop_requested_) sched_yield();
}

void ThreadRuntime::start_thread(const std::string& name, const CpuList& cpus, std::function<void()> body) {
  auto run_body = [name, cpus, body = std::move(body)] {
    try {
      pthread_setname_np(pthread_self(), name.substr(0, kMaxThreadNameBytes).c_str());
      set_thread_affinity(cpus);
      body();
    } catch (const TaskStopped&) {
      return;
    } catch (const std::exception& error) {
      LogQueue::exit_with_error(error.what());
    }
  };
  try {
    threads_.emplace_back(std::move(run_body));
  } catch (const std::system_error& error) {
    // An exception would leave the constructor, and wait forever for the threads that already run.
    LogQueue::exit_with_error(
        fmt::format("cannot start thread {}: {}; raise the limit of tasks (ulimit -u, or TasksMax in systemd)", name,
                    error.what()));
  }
}

}  // namespace flatlog
