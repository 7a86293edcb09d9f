#include "operations/replica_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include "base/logging.h"
#include "config/config_file.h"
#include "config/config_keys.h"
#include "operations/config_differences.h"
#include "operations/voter_exchange.h"
#include "os/private_directory.h"
#include "os/small_file.h"
#include "stream/local_state.h"
#include "tls/certificates.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;

// Unlike load_config, it leaves relative paths as they are.
toml::table find_replica_table(const toml::table& root, ReplicaId id) {
  for (const toml::node& node : *root["replica"].as_array()) {
    if ((*node.as_table())["id"] == id) return *node.as_table();
  }
  return {};
}

std::string format_table(const toml::table& table) {
  return fmt::format("\n[[replica]]\n{}\n", (std::ostringstream() << table).str());
}

// Sets the keys that must differ from those of the replica whose `table` it was.
toml::table adapt_table(toml::table table, const Member& member) {
  if (table["host"] != member.address.get_host()) {
    if (table["port"] != member.address.port) table.erase("metrics_port");
  } else {
    for (const char* key : {"metrics_port", "data_directory", "snapshot_directory", "cpus"}) table.erase(key);
  }
  if (!table.contains("data_directory") ||
      table["data_directory"] == fmt::format("replica-{}", table["id"].value_or(0))) {
    table.insert_or_assign("data_directory", fmt::format("replica-{}", member.id));
  }
  table.insert_or_assign("id", member.id);
  table.insert_or_assign("host", member.address.get_host());
  table.insert_or_assign("port", member.address.port);
  table.insert_or_assign("founding_member", false);
  return table;
}

// Only its own file has a member's directories, so a table that is made up here would not let it start.
void check_tables(const fs::path& config_path, const Config& config, const ClusterView& view,
                  const Member& replacement) {
  for (const Member& member : list_unconfigured_members(view, config)) {
    if (member.id == replacement.id) continue;
    throw_error(
        "{} has no [[replica]] table for member {} (host {}, port {}); append the one from that replica's cluster.toml",
        config_path.string(), member.id, member.address.get_host(), member.address.port);
  }
  for (const NodeConfig& node : config.nodes) {
    if (node.id == replacement.id || node.address != replacement.address) continue;
    throw_error("removed replica {} has that address in {}; delete its table", node.id, config_path.string());
  }
}

// The comments are kept unless a setting changes.
std::string make_config_text(const fs::path& config_path, const Config& config,
                             const std::optional<Config>& leader_config, const StateMachineType* type,
                             const ClusterView& view, ReplicaId old_id, const Member& replacement) {
  check_tables(config_path, config, view, replacement);
  std::string text = (std::ostringstream() << std::ifstream(config_path).rdbuf()).str();
  toml::table root = toml::parse(text);
  std::optional<StateMachineSettings> local_settings;
  if (type != nullptr) local_settings = LocalState(config, *type).state.get_local_settings().state_machine;
  const std::vector<OutdatedSetting> settings =
      list_outdated_settings(view, config, leader_config, type, local_settings);
  log_outdated_settings(config_path, settings);
  for (const OutdatedSetting& setting : settings) {
    toml::table& table = find_cluster_key(setting.key) != nullptr
                             ? root
                             : *root.emplace<toml::table>(config.state_machine).first->second.as_table();
    table.erase(setting.key);
    if (!setting.cluster_value.empty())
      table.insert(setting.key, toml::parse("value = " + setting.cluster_value).at("value"));
  }
  if (!settings.empty()) text = (std::ostringstream() << root << '\n').str();
  if (!find_replica_table(root, replacement.id).empty()) return text;
  const toml::table old_table = find_replica_table(root, old_id);
  if (old_table.empty())
    throw_error("{} has a table neither for replica {} nor for {}", config_path.string(), old_id, replacement.id);
  return text + format_table(adapt_table(old_table, replacement));
}

void write_certificate(const Config& config, ReplicaId id, const fs::path& output_directory) {
  const std::string name = get_node_certificate_name(id);
  issue_certificate(config.tls.directory, {config.cluster_id, CertificateRole::kPeer, name});
  create_private_directory(output_directory);
  const TlsFiles files = get_tls_files(config.tls.directory, name);
  for (const fs::path& path : {files.ca_path, files.certificate_path, files.key_path})
    fs::copy_file(path, output_directory / path.filename(), fs::copy_options::overwrite_existing);
}

void check_writable(const fs::path& directory) {
  if (access(directory.c_str(), W_OK) != 0) throw_system_error("cannot write to {}", directory.string());
}

// Throws Error if `output_path` exists, and is not the file of `replacement`.
bool has_replica_files(const fs::path& output_path, const Config& config, const Member& replacement) {
  if (!fs::exists(output_path)) return false;
  const Config existing = load_config(output_path);
  const auto is_replacement = [&](const NodeConfig& node) {
    return node.id == replacement.id && node.address == replacement.address;
  };
  if (existing.cluster_id == config.cluster_id && std::ranges::any_of(existing.nodes, is_replacement)) return true;
  throw_error("{} exists, and has no table for replica {}; select another --output", output_path.string(),
              replacement.id);
}

// In place, so that the file keeps its owner, its mode and its lock.
void append_table(const fs::path& config_path, const fs::path& output_path, ReplicaId id) {
  const std::string text = format_table(find_replica_table(toml::parse_file(output_path.string()), id));
  const FileDescriptor file(open(config_path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  const off_t size_bytes = file.is_open() ? lseek(file.get(), 0, SEEK_END) : -1;
  if (size_bytes >= 0) errno = ENOSPC;  // The cause of a short write, which sets none.
  if (size_bytes >= 0 && write(file.get(), text.data(), text.size()) == std::ssize(text) && fsync(file.get()) == 0)
    return log_message(LogLevel::kInfo, "appended the table of replica {} to {}", id, config_path.string());
  log_message(LogLevel::kWarning, "cannot append the table of replica {} to {}: {}; copy it from {}", id,
              config_path.string(), describe_errno(errno), output_path.string());
  std::ignore = ftruncate(file.get(), size_bytes);
}

// Returns nullopt if another command has just taken the id.
std::optional<Member> try_add_replacement(ClusterOperator& cluster, const ClusterView& view,
                                          const fs::path& config_path, const StateMachineType* type, ReplicaId old_id,
                                          const NewHost& host) {
  const Config config = load_config(config_path);
  const Member replacement = select_replacement(view, config, host.address);
  check_replacement(view, old_id, replacement, host.has_started_with_two_voters);
  const fs::path output_path = host.output_directory / kConfigFileName;
  const bool has_files = has_replica_files(output_path, config, replacement);
  std::string text;
  if (!has_files) {
    const std::optional<Config> leader_config =
        fetch_leader_config(cluster.get_client(), view, config, cluster.get_remaining_ns());
    if (!leader_config) {
      log_message(LogLevel::kWarning, "replica {} does not report all its keys; compare its cluster.toml with {}",
                  view.get_leader().id, output_path.string());
    }
    text = make_config_text(config_path, config, leader_config, type, view, old_id, replacement);
    try {
      std::ignore = parse_config(text, output_path);
    } catch (const Error& error) {
      throw_error("the new replica's file would be invalid, so correct the options or {}: {}", config_path.string(),
                  error.what());
    }
    if (config.tls.is_enabled) {
      check_authority(config.tls.directory);
      check_writable(config.tls.directory);
    }
    create_private_directory(host.output_directory);
    check_writable(host.output_directory);
  }
  // The leader's membership may be uncommitted. A repeated request commits an entry after it.
  if (!view.get_membership().has_voter(replacement.id) && !add_learner(cluster, view, replacement)) return std::nullopt;
  if (!has_files) {
    if (config.tls.is_enabled) write_certificate(config, replacement.id, host.output_directory / "tls");
    // It is the last file, so it shows that all are complete.
    replace_file(output_path, std::as_bytes(std::span(text)), fs::perms{0644});
  }
  if (std::ranges::count(config.nodes, replacement.id, &NodeConfig::id) == 0)
    append_table(config_path, output_path, replacement.id);
  return replacement;
}

}  // namespace

Member add_replacement(ClusterOperator& cluster, const fs::path& config_path, const StateMachineType* type,
                       ReplicaId old_id, const NewHost& host) {
  // The leader decides who gets an id. The lock only lets a concurrent command find this one's table.
  const FileDescriptor lock(open(config_path.c_str(), O_RDONLY | O_CLOEXEC));
  flock(lock.get(), LOCK_EX);
  std::optional<Member> replacement;
  cluster.run_steps([&](const ClusterView& view) {
    replacement = try_add_replacement(cluster, view, config_path, type, old_id, host);
    return replacement.has_value();
  });
  return *replacement;
}

}  // namespace flatlog
