// One replica or observer, without threads. The server and the simulator both run this.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/agent.h"
#include "base/arena.h"
#include "base/counter.h"
#include "base/seqlock.h"
#include "config/config.h"
#include "flatlog/state_machine.h"
#include "io/faults.h"
#include "node/frontend/reply_counters.h"
#include "node/replica_view.h"
#include "node/snapshot/snapshot_oracle.h"
#include "protocol/admin_messages.h"
#include "protocol/status_details.h"
#include "storage/storage.h"

namespace flatlog {

// Process-level values of the status, which the runtime updates.
struct ProcessStatistics {
  std::uint32_t process_id = 0;
  std::atomic<std::uint64_t> hot_path_allocations = 0;
  std::atomic<std::uint64_t> hot_path_page_faults = 0;
  std::atomic<std::uint64_t> hot_path_blocking_switches = 0;
  std::atomic<std::uint64_t> thread_stall_count = 0;  // See ThreadPlan::counts_stalls.
  Seqlock<HostStatus> host;
};

// In which roles a thread polls the executor at a high rate.
enum class ExecutorUse : std::uint8_t { kNever, kAsFollower, kInAnyRole };

// All referenced objects outlive the Replica.
struct ReplicaEnvironment {
  Arena& arena;
  StorageDevices devices;
  Network& network;
  PublishedState& published;  // Newly constructed. The disk reads its injected faults.
  TaskState& tasks;
  const ProcessStatistics& process;
  std::uint64_t random_seed = 0;
  std::size_t client_agent_count = 1;
  std::size_t peer_agent_count = 1;
  ExecutorUse executor_use = ExecutorUse::kNever;
  bool is_alone_on_host = false;
  bool is_spinning = false;         // The threads that poll the peer agents never sleep.
  std::uint64_t executable_id = 0;  // Differs if the code of the state machine may differ.
  bool is_embedded = false;         // The state machine is not built in, so only a second execution confirms a result.
  CodeId code_id;                   // Of an embedded state machine. Unlike its executable_id, it repeats.
  ConfigLoader load_changed_config;
  // For the simulator: the first is used instead of before-images, and the others with them.
  bool forces_second_instance = false;
  BeforeImageLimits before_image_limits;
  SnapshotOracle* snapshot_oracle = nullptr;
};

// Totals over all agents since the process started.
struct ReplicaMetrics {
  ReplicaStatus status;
  StatusDetails details;
  const LatencyCounters* commit_latency = nullptr;
  const StorageStatistics* storage = nullptr;
  const StallLog* stalls = nullptr;
  RequestCounts request_counts;
  ReplyCounts reply_counts{};
  std::uint64_t connection_count = 0;
  std::uint64_t subscriber_count = 0;
};

struct NamedTask {
  std::string name;
  Task* task = nullptr;
  bool is_batch = false;                      // Nothing waits for it in the short term, so other threads go first.
  std::function<bool()> has_sequencer_input;  // If set and true after a step, a sleeping sequencer needs a wake-up.
};

struct ReplicaAgents {
  Agent* sequencer = nullptr;
  Agent* log_writer = nullptr;
  Agent* executor = nullptr;  // Null with ExecutorUse::kNever.
  std::vector<Agent*> client_agents;
  std::vector<Agent*> datagram_workers;  // As many as client_agents, or none.
  std::vector<Agent*> peer_agents;
  std::vector<NamedTask> tasks;
};

StorageOptions get_storage_options(const Config& config, ReplicaId id, std::uint64_t random_seed);

class Replica {
 public:
  // Reserves all memory from the arena, and does no I/O. `config` and `type` outlive the Replica.
  Replica(const Config& config, ReplicaId id, const StateMachineType& type, const ReplicaEnvironment& environment);
  ~Replica();

  // Blocks while it reads the disk, and then starts listening. Call once, before any agent or task runs.
  void recover();

  // Passes new revocations to the Network. The thread that called recover repeats it every few milliseconds.
  void enforce_revocations();

  // Leaves the files ready for the next start, or logs why it cannot. Blocks. Call once, after all threads have ended.
  void finish_run();

  [[nodiscard]] const ReplicaAgents& get_agents() const;
  // The heap memory that the before-images of a save can take.
  [[nodiscard]] std::size_t get_max_image_bytes() const;

  // ---- Any thread ----

  // True from winning an election until stepping down.
  [[nodiscard]] bool is_leader() const;
  // True on a leader, unless it shares its host and may already have been replaced.
  [[nodiscard]] bool needs_leader_cpus() const;
  // Returns whether the leader sends so many entries that the sequencer needs a whole thread.
  [[nodiscard]] bool is_loaded_follower() const;
  [[nodiscard]] ReplicaStatus get_status() const;
  [[nodiscard]] StatusDetails get_details() const;
  [[nodiscard]] ReplicaMetrics get_metrics() const;

  // Transfers leadership, if this replica has it, and stops campaigning.
  void request_shutdown();
  // True once the transfer has finished or failed, and the last replies have been sent.
  [[nodiscard]] bool is_ready_to_exit() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace flatlog
