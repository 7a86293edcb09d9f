#include "provision/cluster_init.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <fstream>
#include <limits>
#include <map>
#include <memory>
#include <ranges>
#include <system_error>

#include "base/arena.h"
#include "base/check.h"
#include "base/random.h"
#include "config/config_file.h"
#include "config/config_keys.h"
#include "config/config_validation.h"
#include "os/private_directory.h"
#include "os/socket.h"
#include "provision/config_writer.h"
#include "provision/cpu_map.h"
#include "tls/certificates.h"

namespace flatlog {
namespace {

constexpr std::size_t kMaxNodesPerHost = kClusterPortCount / 2;
constexpr std::uint32_t kPreferredLeaderPriority = 100;
// JSON readers that use doubles keep ids up to this value exact.
constexpr ClusterId kMaxGeneratedClusterId = (ClusterId{1} << 53) - 1;

// The parsed --set arguments.
using Overrides = toml::table;

// The nodes listen only after init_cluster returns, so the thread keeps its latest claim.
std::uint16_t select_base_port(const ClusterInitOptions& options) {
  if (options.base_port != 0) return options.base_port;
  thread_local PortRange range;
  range = claim_port_range();
  return range.base_port;
}

void check_options(const ClusterInitOptions& options) {
  if (options.replica_count < 1 || options.replica_count > kMaxVoters) {
    throw_error("--replicas {} is out of range; use 1 to {}, and observers for more copies", options.replica_count,
                kMaxVoters);
  }
  if (options.base_port + kClusterPortCount - 1 > std::numeric_limits<std::uint16_t>::max()) {
    throw_error("--base-port {} leaves fewer than {} ports; use a lower one", options.base_port, kClusterPortCount);
  }
  if (options.hosts.size() > options.replica_count + options.observer_count) {
    throw_error("--hosts names {} hosts for {} nodes; remove hosts, or raise --replicas or --observers",
                options.hosts.size(), options.replica_count + options.observer_count);
  }
  if (options.sites.size() > options.replica_count + options.observer_count) {
    throw_error("--sites names {} sites for {} nodes; remove sites, or raise --replicas or --observers",
                options.sites.size(), options.replica_count + options.observer_count);
  }
  if (options.observer_fan_out == 0) throw_error("--fan-out is 0; use at least 1");
}

Overrides parse_overrides(const ClusterInitOptions& options) {
  Overrides overrides;
  for (const std::string& argument : options.overrides) {
    const std::size_t separator = argument.find('=');
    if (separator == std::string::npos) throw_error("--set {} has no value; write --set KEY=VALUE", argument);
    const std::string name = argument.substr(0, separator);
    const std::string value = argument.substr(separator + 1);
    // Text that is not one TOML value is a string, which therefore needs no quotes.
    overrides.insert_or_assign(name, value);
    try {
      const toml::table table = toml::parse("value = " + value);
      if (table.size() == 1) overrides.insert_or_assign(name, table.at("value"));
    } catch (const toml::parse_error&) {
      continue;
    }
  }
  return overrides;
}

struct TreeEdge {
  std::size_t parent_index = 0;
  std::size_t sibling_index = 0;  // The child's position among the parent's children.
};

// Observers form a tree under the replicas, in which each node feeds up to observer_fan_out of them.
TreeEdge get_tree_edge(const ClusterInitOptions& options, std::size_t observer_index) {
  const std::size_t index = observer_index - options.replica_count;
  const std::size_t first_level_count = options.replica_count * options.observer_fan_out;
  if (index < first_level_count) return {index % options.replica_count, index / options.replica_count};
  return {options.replica_count + ((index - first_level_count) / options.observer_fan_out),
          (index - first_level_count) % options.observer_fan_out};
}

// Returns each ancestor of the observer, followed by an alternative to it. Siblings get different
// alternatives, so that the children of a failed node, or of the leader, do not all move to one node.
// All parents have lower ids than the observer, which excludes a cycle.
std::vector<ReplicaId> select_parents(const ClusterInitOptions& options, std::size_t observer_index) {
  std::vector<ReplicaId> parents;
  const auto add_parent = [&](std::size_t node_index) {
    const auto id = static_cast<ReplicaId>(node_index + 1);
    if (node_index < observer_index && std::ranges::count(parents, id) == 0) parents.push_back(id);
  };
  TreeEdge edge = get_tree_edge(options, observer_index);
  for (; edge.parent_index >= options.replica_count; edge = get_tree_edge(options, edge.parent_index)) {
    add_parent(edge.parent_index);
    add_parent(edge.parent_index + 1 + edge.sibling_index);
  }
  add_parent(edge.parent_index);
  const std::size_t alternative_count = options.replica_count - 1;
  for (std::size_t offset = 0; offset < alternative_count; ++offset) {
    add_parent((edge.parent_index + 1 + ((edge.sibling_index + offset) % alternative_count)) % options.replica_count);
  }
  return parents;
}

// Returns the node's index if that is in range, and otherwise the lowest offset that its host has left.
std::size_t claim_port_offset(std::array<bool, kMaxNodesPerHost>& is_used, std::size_t node_index) {
  const auto offset = node_index < kMaxNodesPerHost
                          ? node_index
                          : static_cast<std::size_t>(std::ranges::find(is_used, false) - is_used.begin());
  if (offset == kMaxNodesPerHost) {
    throw_error("node {} exceeds the limit of {} nodes on one host; add --hosts, or lower --observers", node_index + 1,
                kMaxNodesPerHost);
  }
  is_used[offset] = true;
  return offset;
}

void assign_site(const ClusterInitOptions& options, const std::vector<NodeConfig>& earlier_nodes, NodeConfig& node) {
  set_node_key(node, "site", toml::value(options.sites[earlier_nodes.size() % options.sites.size()]));
  if (!node.is_observer && node.site == options.sites.front()) node.leader_priority = kPreferredLeaderPriority;
  // Deeper observers keep their order, which limits the fan-out of the replicas.
  if (node.parents.empty() || node.parents.front() > options.replica_count) return;
  std::ranges::stable_partition(node.parents, [&](ReplicaId id) { return earlier_nodes[id - 1].site == node.site; });
}

std::vector<NodeConfig> make_nodes(const ClusterInitOptions& options) {
  const std::uint16_t base_port = select_base_port(options);
  std::vector<NodeConfig> nodes;
  std::map<std::string, std::array<bool, kMaxNodesPerHost>> used_offsets;
  for (std::size_t index = 0; index < options.replica_count + options.observer_count; ++index) {
    NodeConfig node{.id = static_cast<ReplicaId>(index + 1), .is_observer = index >= options.replica_count};
    const std::string host = options.hosts.empty() ? "127.0.0.1" : options.hosts[index % options.hosts.size()];
    set_node_key(node, "host", toml::value(host));
    node.address.port = base_port + claim_port_offset(used_offsets[std::string(get_canonical_host(node))], index);
    node.metrics_port = node.address.port + kMaxNodesPerHost;
    if (node.is_observer) node.parents = select_parents(options, index);
    if (!options.sites.empty()) assign_site(options, nodes, node);
    nodes.push_back(node);
  }
  return nodes;
}

void assign_cpus(Config& config, std::size_t replica_count) {
  const auto is_local = [](const NodeConfig& node) { return is_loopback_host(node.address.get_host()); };
  if (!std::ranges::all_of(config.nodes, is_local)) return;
  const std::optional<HostCpuPlan> plan = plan_shared_host(detect_host_cpus(), replica_count);
  if (!plan) return;
  config.threads = plan->threads;
  for (std::size_t index = 0; index < replica_count; ++index) config.nodes[index].cpus = plan->replica_cpus[index];
}

void apply_override(Config& config, const StateMachineType* type, std::string_view name, const toml::node& value) {
  for (NodeConfig& node : config.nodes) {
    const std::string prefix = fmt::format("{}.{}.", node.is_observer ? "observer" : "replica", node.id);
    if (name.starts_with(prefix)) {
      set_node_key(node, name.substr(prefix.size()), value);
      return;
    }
  }
  if (name.starts_with(config.state_machine + ".")) {
    set_state_machine_key(config, type, name.substr(config.state_machine.size() + 1), value);
  } else if (type != nullptr && type->default_options.contains(std::string(name))) {
    set_state_machine_key(config, type, name, value);
  } else {
    set_cluster_key(config, name, value);
  }
}

// Returns the configuration as it is written, with relative paths.
Config make_config(const ClusterInitOptions& options, const Overrides& overrides) {
  Random random = create_random();
  Config config{.cluster_id = draw_uniform<ClusterId>(random, 1, kMaxGeneratedClusterId), .nodes = make_nodes(options)};
  config.tls.is_enabled = options.use_tls || (!options.hosts.empty() && !overrides["insecure"].value_or(false));
  if (overrides["thread_mode"] != "compact") assign_cpus(config, options.replica_count);

  if (const toml::node* name = overrides.get("state_machine")) set_cluster_key(config, "state_machine", *name);
  const StateMachineType* type = find_state_machine_type(config, options.state_machine_types);
  if (type != nullptr) config.state_machine_options = type->default_options;
  const auto apply_overrides = [&] {
    // In argument order, because a key of the state machine has two spellings.
    for (const std::string& argument : options.overrides) {
      const std::string name = argument.substr(0, argument.find('='));
      apply_override(config, type, name, overrides.at(name));
    }
  };
  const ExpectedLoad load = complete_load(options.load);
  if (load.peak_rate > 0) size_tables(config, load);
  apply_overrides();
  if (load.peak_rate > 0) size_card_records(config, load);
  apply_overrides();
  // The state machine validates its options when it is created. The arena's memory stays untouched.
  Arena arena;
  if (type != nullptr) type->create(config.state_machine_options, arena);
  if (load.peak_rate > 0 && !overrides.contains("segment_count")) {
    size_log(config, load.peak_rate, arena.get_used_bytes());
  }
  return config;
}

void create_certificates(const Config& config) {
  create_certificate_authority(config.tls.directory, config.cluster_id);
  for (const NodeConfig& node : config.nodes) {
    issue_certificate(config.tls.directory, {.cluster_id = config.cluster_id,
                                             .role = CertificateRole::kPeer,
                                             .name = get_node_certificate_name(node.id),
                                             .is_observer = node.is_observer});
  }
  for (const auto role : {CertificateRole::kClient, CertificateRole::kSubscriber, CertificateRole::kAdmin}) {
    issue_certificate(config.tls.directory, {config.cluster_id, role, get_name(role)});
  }
}

// Returns false, with errno set, if `new_path` exists. Some network filesystems do not support that check.
bool rename_to_new_path(const std::filesystem::path& old_path, const std::filesystem::path& new_path) {
  return renameat2(AT_FDCWD, old_path.c_str(), AT_FDCWD, new_path.c_str(), RENAME_NOREPLACE) == 0 ||
         (errno == EINVAL && std::rename(old_path.c_str(), new_path.c_str()) == 0);
}

// A concurrent reader sees the whole file or none.
void write_new_file(const std::filesystem::path& path, std::string_view text) {
  const std::filesystem::path temporary_path = fmt::format("{}.{}.tmp", path.string(), getpid());
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::fopen(temporary_path.c_str(), "wxe"), std::fclose);
  if (!file || std::fwrite(text.data(), 1, text.size(), file.get()) != text.size() || std::fflush(file.get()) != 0 ||
      fsync(fileno(file.get())) != 0 || !rename_to_new_path(temporary_path, path)) {
    const std::string cause = std::generic_category().message(errno);
    if (file) std::filesystem::remove(temporary_path);
    throw_error("cannot write {}: {}; check the directory's permissions and free space", path.string(), cause);
  }
}

}  // namespace

std::filesystem::path init_cluster(const ClusterInitOptions& options) {
  std::filesystem::path path = options.directory / kConfigFileName;
  if (std::filesystem::exists(path)) {
    throw_error("{} already exists, and is never overwritten; edit it, or use another --directory", path.string());
  }
  check_options(options);
  const Overrides overrides = parse_overrides(options);
  const Config config = make_config(options, overrides);
  const Config resolved = finalize_config(config, std::filesystem::absolute(path).parent_path());

  try {
    create_directories_durably(options.directory);
  } catch (const Error& error) {
    throw_error("{}; use another --directory", error.what());
  }
  // A tls_directory of the user's choice holds the user's own certificates.
  if (resolved.tls.is_enabled && !overrides.contains("tls_directory")) create_certificates(resolved);
  write_new_file(path, format_config(config, find_state_machine_type(config, options.state_machine_types)));
  sync_directory_entries(options.directory);
  return path;
}

}  // namespace flatlog
