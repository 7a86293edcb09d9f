#include "operations/replica_files.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <fstream>
#include <sstream>

#include "base/check.h"
#include "config/config_file.h"
#include "os/private_directory.h"
#include "os/small_file.h"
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

// Sets the keys that must differ from those of the replica whose `table` it was.
std::string format_table(toml::table table, const Member& member) {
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
  return fmt::format("\n[[replica]]\n{}\n", (std::ostringstream() << table).str());
}

std::string make_config_text(const fs::path& config_path, const ClusterView& view, ReplicaId old_id,
                             const Member& replacement) {
  std::string text = (std::ostringstream() << std::ifstream(config_path).rdbuf()).str();
  const toml::table root = toml::parse(text);
  const auto make_placement_table = [&](ReplicaId id) {
    const Placement placement = find_placement(view.get_leader_details().placements, id);
    return placement.get_site().empty() ? toml::table() : toml::table{{"site", placement.get_site()}};
  };
  for (const Member& member : view.get_membership().get_members()) {
    if (member.id != replacement.id && find_replica_table(root, member.id).empty())
      text += format_table(make_placement_table(member.id), member);
  }
  if (!find_replica_table(root, replacement.id).empty()) return text;
  const toml::table old_table = find_replica_table(root, old_id);
  return text + format_table(old_table.empty() ? make_placement_table(old_id) : old_table, replacement);
}

void write_certificate(const Config& config, ReplicaId id, const fs::path& output_directory) {
  const std::string name = get_node_certificate_name(id);
  issue_certificate(config.tls.directory, {config.cluster_id, CertificateRole::kPeer, name});
  create_private_directory(output_directory);
  const TlsFiles files = get_tls_files(config.tls.directory, name);
  for (const fs::path& path : {files.ca_path, files.certificate_path, files.key_path})
    fs::copy_file(path, output_directory / path.filename(), fs::copy_options::overwrite_existing);
}

}  // namespace

void write_replica_files(const fs::path& config_path, const ClusterView& view, ReplicaId old_id,
                         const Member& replacement, const fs::path& output_directory) {
  const Config config = load_config(config_path);
  const fs::path output_path = output_directory / kConfigFileName;
  if (fs::exists(output_path)) {
    const Config existing = load_config(output_path);
    const auto is_replacement = [&](const NodeConfig& node) {
      return node.id == replacement.id && node.address == replacement.address;
    };
    if (existing.cluster_id == config.cluster_id && std::ranges::any_of(existing.nodes, is_replacement)) return;
    throw_error("{} exists, and has no table for replica {}; select another --output", output_path.string(),
                replacement.id);
  }
  const std::string text = make_config_text(config_path, view, old_id, replacement);
  std::ignore = parse_config(text, output_path);
  create_private_directory(output_directory);
  if (config.tls.is_enabled) write_certificate(config, replacement.id, output_directory / "tls");
  // It is the last file, so it shows that all are complete.
  replace_file(output_path, std::as_bytes(std::span(text)), fs::perms{0644});
}

}  // namespace flatlog
