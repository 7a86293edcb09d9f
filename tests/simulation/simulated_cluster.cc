#include "simulation/simulated_cluster.h"

#include <algorithm>
#include <cstdlib>

#include "base/parallel.h"

namespace flatlog {
namespace {

constexpr HostId kAdminHostId = 99;
constexpr HostId kFirstClientHostId = 100;
constexpr HostId kFirstSubscriberHostId = 200;

const SimulatedCluster* logging_cluster = nullptr;

Config create_cluster_config(const ClusterOptions& options) {
  Config config = options.config;
  const std::size_t replica_count = options.replica_count + options.spare_count;
  for (ReplicaId id = 1; id <= replica_count + options.observer_count; ++id) {
    NodeConfig node{.id = id,
                    .address = make_address(fmt::format("node-{}", id), 7000),
                    .is_observer = id > replica_count,
                    .is_founding_member = id <= options.replica_count};
    if (id > replica_count + 1) node.parents = {id - 1};
    if (id <= options.sites.size()) node.site = options.sites[id - 1];
    if (id <= options.leader_priorities.size()) node.leader_priority = options.leader_priorities[id - 1];
    config.nodes.push_back(node);
  }
  return config;
}

}  // namespace

Config get_small_config() {
  Config config;
  config.cluster_id = 1;
  config.state_machine = "recording";
  config.max_connections = 32;
  config.max_subscribers = 8;
  config.max_sessions = 16;
  config.max_window_slots = 1024;
  config.heartbeat_interval_ns = 10 * kMillisecond;
  config.election_timeout_ns = 100 * kMillisecond;
  config.recovery_timeout_ns = 400 * kMillisecond;
  config.disk_stall_timeout_ns = 200 * kMillisecond;
  config.subscriber_timeout_ns = 500 * kMillisecond;
  config.ring_size_bytes = 64 * kKibibyte;
  config.queue_size_bytes = 32 * kKibibyte;
  config.segment_size_bytes = 32 * kKibibyte;
  config.segment_count = 6;
  config.max_write_bytes = 8 * kKibibyte;
  config.transfer_size_bytes = 8 * kKibibyte;
  config.scrub_bytes_per_s = 0;  // Most scenarios need corruption to stay hidden until a certain read.
  return config;
}

SimulatedCluster::SimulatedCluster(const ClusterOptions& options)
    : options_(options),
      previous_log_sink_(get_log_sink()),
      config_(create_cluster_config(options)),
      scheduler_(options.seed),
      history_(scheduler_, options.replica_count / 2 + 1),
      type_(options.state_machine_type.value_or(options.create_state_machine_type(history_))),
      network_(scheduler_, options.network),
      admin_clock_(scheduler_),
      admin_endpoint_(network_, {.host_id = kAdminHostId}) {
  set_parallel_cpus(
      std::array{0});  // A snapshot loads on one thread, because only this one may wait for simulated time.
  const bool prints_log = options.prints_log || secure_getenv("FLATLOG_SIMULATION_LOG") != nullptr;
  logging_cluster = prints_log ? this : nullptr;
  set_log_sink(print_log_line);
  for (const NodeConfig& node : config_.nodes) {
    nodes_.emplace_back(node.id, NodeEnvironment{config_, options_.node, type_, network_, history_});
    if (node.is_founding_member || node.is_observer) nodes_.back().start_process();
  }
}

SimulatedCluster::~SimulatedCluster() {
  logging_cluster = nullptr;
  subscribers_.clear();
  clients_.clear();
  for (SimulatedNode& node : nodes_) node.crash_process();
  set_log_sink(previous_log_sink_);
}

void SimulatedCluster::print_log_line(LogLevel /*level*/, std::string_view message) {
  if (logging_cluster == nullptr) return;
  const auto node = std::ranges::find_if(logging_cluster->nodes_, &SimulatedNode::is_executing);
  const std::string source = node == logging_cluster->nodes_.end() ? "------" : fmt::format("node {}", node->get_id());
  fmt::print("{:10.6f} {} {}\n", static_cast<double>(logging_cluster->scheduler_.get_now_ns()) / kSecond, source,
             message);
}

SimulatedClient& SimulatedCluster::add_client(const SimulatedClientOptions& options) {
  return clients_.emplace_back(kFirstClientHostId + clients_.size(), config_, network_, history_, options);
}

SimulatedSubscriber& SimulatedCluster::add_subscriber() {
  return subscribers_.emplace_back(kFirstSubscriberHostId + subscribers_.size(), config_, network_, history_);
}

bool SimulatedCluster::wait_until(const std::function<bool()>& condition, Nanoseconds timeout_ns) {
  for (const Nanoseconds deadline_ns = scheduler_.get_now_ns() + timeout_ns; !condition(); advance_time(kMillisecond)) {
    if (scheduler_.get_now_ns() >= deadline_ns) return false;
  }
  return true;
}

void SimulatedCluster::partition_nodes(const ReplicaIds& ids) {
  for (const ReplicaId id : ids) {
    for (const SimulatedNode& other : nodes_) {
      if (std::ranges::count(ids, other.get_id()) > 0) continue;
      network_.block_link(id, other.get_id());
      network_.block_link(other.get_id(), id);
    }
  }
}

ReplicaId SimulatedCluster::find_leader() const {
  std::pair<Term, ReplicaId> leader;
  for (const SimulatedNode& node : nodes_) {
    if (!node.is_leader()) continue;
    const ReplicaStatus status = node.get_status();
    if (status.is_serving != 0) leader = std::max(leader, {status.term, status.id});
  }
  return leader.second;
}

bool SimulatedCluster::is_converged(Index index) const {
  const ReplicaId leader_id = find_leader();
  if (leader_id == 0) return false;
  const Membership membership = nodes_[leader_id - 1].get_status().membership;
  return std::ranges::all_of(config_.nodes, [&](const NodeConfig& node) {
    if (!node.is_observer && membership.find_member(node.id) == nullptr) return true;
    const ReplicaStatus status = nodes_[node.id - 1].get_status();
    return status.id != 0 && status.applied_index >= index &&
           (node.is_observer || status.recovery_state == RecoveryState::kVerified);
  });
}

std::string SimulatedCluster::describe_nodes() const {
  std::string text;
  for (const SimulatedNode& node : nodes_) {
    const ReplicaStatus status = node.get_status();
    text += fmt::format("\n  node {}: ", node.get_id());
    if (status.id == 0) {
      text += node.is_running() ? "recovering" : "down";
      continue;
    }
    text += fmt::format(
        "{} {} serving={} leader={} term={} last={} durable={} commit={} applied={} snapshot={} checkpoint={} "
        "retained={} ring_used={} log_free={} sessions={} wait={} members=",
        get_name(status.role), get_name(status.recovery_state), status.is_serving, status.leader_id, status.term,
        status.last_index, status.durable_index, status.commit_index, status.applied_index, status.snapshot_index,
        status.state_checksum_index, status.first_retained_index, status.ring_used_bytes, status.log_free_bytes,
        status.session_count, get_name(status.wait_reason));
    for (const Member& member : status.membership.get_members()) {
      text += fmt::format("{}{} ", member.id, member.is_voter != 0 ? "" : "(learner)");
    }
  }
  return text;
}

}  // namespace flatlog
