// A cluster of real replicas in simulated time. The History checks every safety property as it runs,
// so any call that lets time pass may throw Violation.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "base/logging.h"
#include "client/admin_client.h"
#include "simulation/recording_state_machine.h"
#include "simulation/simulated_client.h"
#include "simulation/simulated_node.h"

namespace flatlog {

using ReplicaIds = std::vector<ReplicaId>;

// Returns a configuration without nodes, whose buffers and log fill within a few hundred commands.
Config get_small_config();

struct ClusterOptions {
  std::uint64_t seed = 1;
  // Ids start at 1: the founding members, then the spares, then the observers.
  std::size_t replica_count = 5;
  std::size_t spare_count = 0;  // Not started; they join as learners.
  std::size_t observer_count = 0;
  Config config = get_small_config();
  std::optional<StateMachineType> state_machine_type;  // Replaces the result of the next field.
  std::function<StateMachineType(History&)> create_state_machine_type = create_recording_type;
  NodeOptions node;
  NetworkConditions network;
  bool prints_log = false;  // Also if the environment variable FLATLOG_SIMULATION_LOG is set.
  // By id, from 1. The other nodes have the defaults.
  std::vector<std::string> sites;
  std::vector<std::uint32_t> leader_priorities;
};

class SimulatedCluster {
 public:
  static constexpr Nanoseconds kDefaultTimeoutNs = 10 * kSecond;

  // Formats and starts the founding members and the observers. One cluster exists at a time.
  explicit SimulatedCluster(const ClusterOptions& options);
  ~SimulatedCluster();
  SimulatedCluster(const SimulatedCluster&) = delete;
  SimulatedCluster& operator=(const SimulatedCluster&) = delete;

  Scheduler& get_scheduler() { return scheduler_; }
  SimulatedNetwork& get_network() { return network_; }
  History& get_history() { return history_; }
  // Changes take effect at each node's next start.
  Config& get_config() { return config_; }
  StateMachineType& get_state_machine_type() { return type_; }
  SimulatedNode& get_node(ReplicaId id) { return nodes_.at(id - 1); }
  std::deque<SimulatedNode>& get_nodes() { return nodes_; }
  // Its calls block, on a Fiber or on the test's own stack.
  AdminClient create_admin_client() { return {config_, admin_endpoint_, admin_clock_}; }
  Network& get_admin_network() { return admin_endpoint_; }
  Clock& get_admin_clock() { return admin_clock_; }
  SimulatedClient& add_client(const SimulatedClientOptions& options = {});
  SimulatedSubscriber& add_subscriber();

  void advance_time(Nanoseconds duration_ns) { scheduler_.sleep_for(duration_ns); }
  // Evaluates `condition` once per simulated millisecond. Returns false on timeout.
  bool wait_until(const std::function<bool()>& condition, Nanoseconds timeout_ns = kDefaultTimeoutNs);

  // Blocks the links in both directions between `ids` and all other nodes. Clients still reach all.
  void partition_nodes(const ReplicaIds& ids);

  // Returns the serving leader of the highest term, or 0.
  [[nodiscard]] ReplicaId find_leader() const;
  // True if a leader serves, and each of its members and each observer is running, is verified (members
  // only) and has applied up to `index`.
  [[nodiscard]] bool is_converged(Index index) const;
  // One line per node.
  [[nodiscard]] std::string describe_nodes() const;

 private:
  static void print_log_line(LogLevel level, std::string_view message);

  ClusterOptions options_;
  LogSink previous_log_sink_;
  Config config_;
  Scheduler scheduler_;
  History history_;
  StateMachineType type_;
  SimulatedNetwork network_;
  SimulatedClock admin_clock_;
  SimulatedEndpoint admin_endpoint_;
  std::deque<SimulatedNode> nodes_;
  std::deque<SimulatedClient> clients_;
  std::deque<SimulatedSubscriber> subscribers_;
};

}  // namespace flatlog
