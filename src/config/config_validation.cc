#include "config/config_validation.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <map>
#include <set>

#include "config/config_file.h"
#include "os/socket.h"
#include "protocol/peer_messages.h"

namespace flatlog {
namespace {

struct KeyLocation {
  std::string_view key;
  std::optional<std::size_t> node_index;
};

template <typename... Args>
[[noreturn]] void refuse_key(const KeyLocation& location, fmt::format_string<Args...> format, Args&&... args) {
  throw InvalidConfig(fmt::format(format, std::forward<Args>(args)...), location.key, location.node_index);
}

void check_power_of_two(std::string_view key, std::size_t value) {
  if (std::has_single_bit(value)) return;
  refuse_key({key}, "{} = {} is not a power of two; use {} or {}", key, value, std::bit_floor(value),
             std::bit_ceil(value));
}

void check_sizes(const Config& config) {
  check_power_of_two("ring_size_mib", config.ring_size_bytes / kMebibyte);
  check_power_of_two("queue_size_kib", config.queue_size_bytes / kKibibyte);
  check_power_of_two("transfer_size_kib", config.transfer_size_bytes / kKibibyte);
  if (config.transfer_size_bytes > config.ring_size_bytes / 4) {
    refuse_key({"transfer_size_kib"}, "transfer_size_kib = {} exceeds a quarter of ring_size_mib = {}; lower it",
               config.transfer_size_bytes / kKibibyte, config.ring_size_bytes / kMebibyte);
  }
}

void check_timeouts(const Config& config) {
  if (config.election_timeout_ns < 3 * config.heartbeat_interval_ns) {
    refuse_key({"election_timeout_ms"},
               "election_timeout_ms = {} is below 3 times heartbeat_interval_ms = {}; raise it to at least {}",
               config.election_timeout_ns / kMillisecond, config.heartbeat_interval_ns / kMillisecond,
               3 * config.heartbeat_interval_ns / kMillisecond);
  }
  if (config.recovery_timeout_ns < config.election_timeout_ns) {
    refuse_key({"recovery_timeout_ms"}, "recovery_timeout_ms = {} is below election_timeout_ms = {}; raise it",
               config.recovery_timeout_ns / kMillisecond, config.election_timeout_ns / kMillisecond);
  }
  const Nanoseconds max_handover_timeout_ns = config.election_timeout_ns / 4;
  if (config.handover_timeout_ns != 0 &&
      (config.handover_timeout_ns < kMinHandoverTimeoutNs || config.handover_timeout_ns > max_handover_timeout_ns)) {
    refuse_key({"handover_timeout_us"},
               "handover_timeout_us = {} must be 0, or from {} to {}, a quarter of election_timeout_ms = {}",
               config.handover_timeout_ns / kMicrosecond, kMinHandoverTimeoutNs / kMicrosecond,
               max_handover_timeout_ns / kMicrosecond, config.election_timeout_ns / kMillisecond);
  }
  if (config.emulated_site_round_trip_ns > 0 && !config.fault_injection) {
    refuse_key({"emulated_site_round_trip_us"},
               "emulated_site_round_trip_us = {} is for benchmarks; set it to 0, or fault_injection = true",
               config.emulated_site_round_trip_ns / kMicrosecond);
  }
  if (config.emulated_write_latency_ns > 0 && !config.allow_volatile_storage) {
    refuse_key(
        {"emulated_write_latency_us"},
        "emulated_write_latency_us = {} is for benchmarks on tmpfs; set it to 0, or allow_volatile_storage = true",
        config.emulated_write_latency_ns / kMicrosecond);
  }
}

void check_address(const Config& config, std::size_t index) {
  const NodeConfig& node = config.nodes[index];
  const std::string_view host = node.address.get_host();
  if (node.id == 0) refuse_key({"id", index}, "this node has no id; add one, such as id = {}", index + 1);
  if (host.empty()) refuse_key({"host", index}, "node {} has no host; add one, such as host = \"127.0.0.1\"", node.id);
  if (node.address.port == 0) refuse_key({"port", index}, "node {} has no port; add one", node.id);
  if (!is_loopback_host(host) && !config.tls.is_enabled && !config.insecure) {
    refuse_key({"host", index},
               "host = \"{}\" of node {} is not loopback, and tls = false; set tls = true (`flatlog init --hosts` "
               "creates the certificates), or insecure = true to allow plaintext",
               host, node.id);
  }
}

void check_observer_keys(const Config& config, std::size_t index) {
  const NodeConfig& node = config.nodes[index];
  if (node.is_observer && node.leader_priority != kDefaultLeaderPriority) {
    refuse_key({"leader_priority", index}, "observer {} has a leader_priority, but never leads; remove it", node.id);
  }
  if (!node.is_observer && !node.parents.empty()) {
    refuse_key({"parents", index}, "replica {} has parents, which only an observer can have; remove them", node.id);
  }
  if (!node.is_observer && node.max_source_age_ns != NodeConfig().max_source_age_ns) {
    refuse_key({"max_source_age_ms", index},
               "replica {} has max_source_age_ms, which only an observer can have; remove it", node.id);
  }
  for (const ReplicaId parent : node.parents) {
    if (parent == node.id || std::ranges::count(config.nodes, parent, &NodeConfig::id) == 0) {
      refuse_key({"parents", index}, "parent {} of observer {} is not another configured node; remove it", parent,
                 node.id);
    }
  }
}

void check_cpus(const Config& config, std::size_t index) {
  const NodeConfig& node = config.nodes[index];
  if (node.cpus.empty()) return;
  if (node.cpus.size() != 2) {
    refuse_key({"cpus", index}, "cpus of node {} has {} elements; list two CPUs or none", node.id, node.cpus.size());
  }
  if (config.threads.leader_cpus.size() < 2 || config.threads.background_cpus.empty()) {
    refuse_key({"cpus", index},
               "cpus of node {} needs at least two leader_cpus and one of background_cpus; list "
               "them, or remove cpus",
               node.id);
  }
}

// Records who uses each port, directory and CPU of a host.
class HostResources {
 public:
  explicit HostResources(const ThreadConfig& threads) {
    // A packet number, which is the nonce, has 8 bits for the worker.
    if (threads.leader_cpus.size() > 256) {
      refuse_key({"leader_cpus"}, "leader_cpus has {} elements; list at most 256", threads.leader_cpus.size());
    }
    claim_cpus(threads.leader_cpus, {"leader_cpus"}, "leader_cpus");
    claim_cpus(threads.background_cpus, {"background_cpus"}, "background_cpus");
    claim_cpus(threads.generator_cpus, {"generator_cpus"}, "generator_cpus");
  }

  void claim_node_resources(const NodeConfig& node, std::size_t index) {
    const auto claim_for_key = [&](std::string_view key, const std::string& resource) {
      claim_resource(resource, {key, index}, fmt::format("{} of node {}", key, node.id));
    };
    claim_for_key("port", fmt::format("port {}", node.address.port));
    if (node.metrics_port != 0) claim_for_key("metrics_port", fmt::format("port {}", node.metrics_port));
    claim_for_key("data_directory", node.data_directory);
    if (node.snapshot_directory != node.data_directory) claim_for_key("snapshot_directory", node.snapshot_directory);
    claim_cpus(node.cpus, {"cpus", index}, fmt::format("cpus of node {}", node.id));
  }

 private:
  void claim_cpus(const CpuList& cpus, const KeyLocation& location, const std::string& owner) {
    for (const int cpu : cpus) claim_resource(fmt::format("CPU {}", cpu), location, owner);
  }

  void claim_resource(const std::string& resource, const KeyLocation& location, const std::string& owner) {
    const auto [entry, is_new] = owners_.emplace(resource, owner);
    if (!is_new) refuse_key(location, "{} and {} both use {} on one host; change one", entry->second, owner, resource);
  }

  std::map<std::string, std::string> owners_;
};

void check_nodes(const Config& config) {
  std::set<ReplicaId> ids;
  std::map<std::string_view, HostResources> hosts;
  std::size_t founder_count = 0;
  for (std::size_t index = 0; index < config.nodes.size(); ++index) {
    const NodeConfig& node = config.nodes[index];
    check_address(config, index);
    if (!ids.insert(node.id).second)
      refuse_key({"id", index}, "id = {} is used twice; give each node its own", node.id);
    check_observer_keys(config, index);
    check_cpus(config, index);
    hosts.try_emplace(get_canonical_host(node), config.threads).first->second.claim_node_resources(node, index);
    if (!node.is_observer && node.is_founding_member) ++founder_count;
  }
  if (config.count_replicas() == 0) refuse_key({"replica"}, "there is no replica; add a [[replica]] table");
  // Version 0.1 could create a cluster of kMaxMembers voters.
  if (founder_count > kMaxMembers) {
    refuse_key({"replica"}, "there are {} founding members; use at most {}, and observers for more copies",
               founder_count, kMaxVoters);
  }
}

std::filesystem::path resolve_directory(const std::filesystem::path& base, const std::filesystem::path& path) {
  // The trailing separator makes "a", "a/" and "a/." equal.
  return (base / path / "").lexically_normal().parent_path();
}

}  // namespace

Config finalize_config(Config config, const std::filesystem::path& directory) {
  if (config.cluster_id == 0) refuse_key({"cluster_id"}, "cluster_id is missing; create the file with `flatlog init`");
  config.marker_directory = resolve_directory(directory, config.marker_directory);
  config.tls.directory = resolve_directory(directory, config.tls.directory);
  config.max_write_bytes = std::min(config.max_write_bytes, config.segment_size_bytes / 2);
  for (NodeConfig& node : config.nodes) {
    if (node.data_directory.empty()) node.data_directory = fmt::format("replica-{}", node.id);
    if (node.snapshot_directory.empty()) node.snapshot_directory = node.data_directory;
    node.data_directory = resolve_directory(directory, node.data_directory);
    node.snapshot_directory = resolve_directory(directory, node.snapshot_directory);
  }
  check_sizes(config);
  check_timeouts(config);
  check_nodes(config);
  return config;
}

}  // namespace flatlog
