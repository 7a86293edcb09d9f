// One host of a simulated cluster: its clock, disk and marker, and the replica process while it runs.
#pragma once

#include <functional>
#include <memory>

#include "node/replica.h"
#include "simulation/history.h"
#include "support/simulated_clock.h"
#include "support/simulated_disk.h"
#include "support/simulated_network.h"

namespace flatlog {

struct NodeOptions {
  std::size_t client_agent_count = 1;
  std::size_t peer_agent_count = 1;
  ExecutorUse executor_use = ExecutorUse::kNever;
  Nanoseconds max_poll_delay_ns = 20 * kMicrosecond;  // From new work to the next round of polls.
  double poll_skip_probability = 0;                   // That an agent sits out a round.
  double worker_preemption_probability = 0;           // That a datagram worker stops at a step inside its poll.
  Nanoseconds max_timer_slack_ns = kMillisecond;      // Added to the sleeps of tasks.
  bool is_alone_on_host = false;
  // Without them, the state directories are as old as the disks, and only the other recovery rules apply.
  bool keeps_membership_records = false;
  bool is_embedded = false;  // As ReplicaEnvironment::is_embedded. Each process then has a random executable id.
  bool forces_second_instance = false;  // Saves a TableStateMachine like any other.
  BeforeImageLimits before_image_limits;
  bool is_restored = false;  // A founding member starts from the snapshot of a cluster without commands.
  SimulatedDiskOptions disk{.min_latency_ns = 50 * kMicrosecond, .max_latency_ns = 300 * kMicrosecond};
};

// What all nodes of a cluster share. It outlives them.
struct NodeEnvironment {
  const Config& config;  // Read at each start.
  const NodeOptions& options;
  const StateMachineType& type;
  SimulatedNetwork& network;
  History& history;
};

// What a host keeps, without a reboot, while its replica runs elsewhere.
struct HostImage {
  DiskImage disk;
  SimulatedMarkerPage marker;
  Nanoseconds monotonic_offset_ns = 0;
  Index min_verified_index = 0;
  HostIdentity identity;
  MembershipRecord membership_record;
  SealGeneration seal_generation = 0;
};

class SimulatedNode {
 public:
  // Formats the disk of a founding member. The process is not running.
  SimulatedNode(ReplicaId id, const NodeEnvironment& environment);
  ~SimulatedNode();
  SimulatedNode(const SimulatedNode&) = delete;
  SimulatedNode& operator=(const SimulatedNode&) = delete;

  // ---- The process. Each of these does nothing if the process is not in a suitable state. ----

  void start_process();
  void crash_process();
  // Also loses unsynced writes and the marker. The host is silent until start_process.
  void lose_power();
  // The process exits once it has handed over leadership.
  void request_shutdown();
  void pause_process(Nanoseconds duration_ns);
  // Pauses one agent or task, chosen at random.
  void pause_random_thread(Nanoseconds duration_ns);
  void pause_sequencer(Nanoseconds duration_ns) { pause_agent(&ReplicaAgents::sequencer, duration_ns); }
  void pause_agent(Agent* ReplicaAgents::* agent, Nanoseconds duration_ns);
  void pause_agents(std::vector<Agent*> ReplicaAgents::* group, Nanoseconds duration_ns);
  // Pauses the task that has `name` in ReplicaAgents::tasks. A `duration_ns` of 0 resumes it.
  void pause_task(std::string_view name, Nanoseconds duration_ns);
  // Replaces the executable from the next start on. `type` outlives this node.
  void set_state_machine_type(const StateMachineType& type) { type_ = &type; }
  void set_executable_id(std::uint64_t id) { executable_id_ = id; }
  // From the next start, this node's ring is `factor` times as large as the configured one.
  void set_ring_size_factor(std::size_t factor) { ring_size_factor_ = factor; }
  // From the next start, this node's cluster.toml lacks the tables of `ids`.
  void omit_config_tables(std::vector<ReplicaId> ids) { omitted_ids_ = std::move(ids); }
  // Runs after the process exits by itself: after a shutdown, a disk error or a SimulatedCrash.
  void set_exit_callback(std::function<void()> callback) { exit_callback_ = std::move(callback); }

  // ---- The disk ----

  SimulatedDisk& get_disk() { return disk_; }
  MarkerPage& get_marker() { return marker_; }
  void stall_disk(Nanoseconds duration_ns);
  // From now on, the saves of the seal and of the membership record fail.
  void make_state_directory_read_only() { is_state_directory_read_only_ = true; }
  // The next write fails, and all writes until the process exits.
  void fail_disk_writes();
  // Crashes the process, and does what `format` or `restore` does for a founding member.
  void format_disk();
  // Crashes the process, and replaces all files.
  void replace_disk(const DiskImage& image);
  // Crashes the process, and returns what its host keeps.
  HostImage leave_host();
  // Crashes the process, and moves the replica to a new host with `disk`. Returns the host that it leaves.
  HostImage move_to_new_host(const DiskImage& disk);
  // Crashes the process, and moves the replica back.
  void return_to_host(const HostImage& host);
  // Lets the current process, or else the next one, exit with an Error whose message contains `text`.
  // Any other Error is a Violation.
  void allow_error_exit(std::string text = {}) { allowed_error_texts_.push_back(std::move(text)); }
  [[nodiscard]] const std::string& get_last_error() const { return last_error_; }

  // ---- Observation ----

  [[nodiscard]] ReplicaId get_id() const { return id_; }
  SimulatedClock& get_clock() { return clock_; }
  [[nodiscard]] bool is_running() const { return process_ != nullptr; }
  [[nodiscard]] std::uint64_t get_start_count() const { return start_count_; }
  // How often the location id of its incarnation has changed.
  [[nodiscard]] std::uint64_t get_move_count() const { return move_count_; }
  // False while the process is down or recovers.
  [[nodiscard]] bool is_leader() const;
  // Default-initialized while the process is down or recovers.
  [[nodiscard]] ReplicaStatus get_status() const;
  [[nodiscard]] StatusDetails get_details() const;
  // While the process is down or recovers, returns that of the last process that had recovered.
  [[nodiscard]] Index get_last_index() const;
  // True during a call into this node's agents or tasks.
  [[nodiscard]] bool is_executing() const;

 private:
  struct Process;

  [[nodiscard]] Config get_local_config() const;
  void start_threads();
  void run_task(Task& task);
  void start_preemptible_worker(Agent& worker);
  // Calls `work`, and schedules the process's exit if it throws an Error or a SimulatedCrash.
  template <typename Work>
  bool run_guarded(const Work& work);
  void request_poll();
  void run_poll_round();
  bool poll_agents();
  void schedule_idle_poll();
  void record_status();
  void save_state_records();
  void record_disk_content();
  void handle_exit();

  ReplicaId id_;
  NodeEnvironment environment_;
  const StateMachineType* type_ = &environment_.type;
  Scheduler& scheduler_;
  SimulatedClock clock_;
  SimulatedClock disk_clock_;  // Has no timer slack.
  SimulatedDisk disk_;
  SimulatedMarkerPage marker_;
  HostIdentity host_identity_;
  Timer poll_timer_;
  Timer exit_timer_;
  std::function<void()> exit_callback_;
  std::uint64_t start_count_ = 0;
  std::uint64_t incarnation_id_ = 0;  // The last one in its marker.
  std::uint64_t move_count_ = 0;
  std::size_t ring_size_factor_ = 1;
  bool is_state_directory_read_only_ = false;
  std::vector<ReplicaId> omitted_ids_;
  std::uint64_t executable_id_ = 0;
  MembershipRecord membership_record_;  // In the state directory of the current host.
  SealGeneration seal_generation_ = 0;  // The same.
  Index min_verified_index_ = 0;        // A replica that rebooted is verified only by an entry created afterwards.
  Index last_index_at_exit_ = 0;
  bool is_polling_ = false;
  std::vector<std::string> allowed_error_texts_;
  std::string last_error_;
  std::unique_ptr<Process> process_;
};

}  // namespace flatlog
