#include "cli/inherited_directories.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <map>
#include <sstream>

namespace flatlog {
namespace {

// Pairs the new nodes from `first_id` to `last_id` with the tables of `old_nodes`.
std::map<std::size_t, const toml::table*> match_nodes(const toml::array& old_nodes, std::size_t first_id,
                                                      std::size_t last_id, const std::vector<std::string>& hosts) {
  std::vector<const toml::table*> unmatched_tables;
  for (const toml::node& node : old_nodes) unmatched_tables.push_back(node.as_table());
  std::map<std::size_t, const toml::table*> tables;
  for (const bool needs_same_host : {true, false}) {
    for (std::size_t id = first_id; id <= last_id; ++id) {
      const auto table = std::ranges::find_if(unmatched_tables, [&](const toml::table* old_table) {
        return !needs_same_host || (*old_table)["host"] == hosts[(id - 1) % hosts.size()];
      });
      if (table != unmatched_tables.end() && tables.emplace(id, *table).second) unmatched_tables.erase(table);
    }
  }
  return tables;
}

}  // namespace

std::vector<std::string> get_inherited_directories(const std::filesystem::path& old_config_path,
                                                   const ClusterInitOptions& options) {
  std::vector<std::string> settings;
  if (options.hosts.empty()) return settings;
  // load_config would resolve relative paths against this host's directory.
  const toml::table root = toml::parse_file(old_config_path.string());
  const auto add_settings = [&](std::string_view kind, std::size_t first_id, std::size_t count) {
    const toml::array* old_nodes = root[kind].as_array();
    if (old_nodes == nullptr) return;
    for (const auto& [id, table] : match_nodes(*old_nodes, first_id, first_id + count - 1, options.hosts)) {
      for (const char* key : {"data_directory", "snapshot_directory"}) {
        const toml::node_view value = (*table)[key];
        if (!value || value == fmt::format("replica-{}", (*table)["id"].value_or(0))) continue;
        settings.push_back(fmt::format("{}.{}.{}={}", kind, id, key, (std::ostringstream() << value).str()));
      }
    }
  };
  add_settings("replica", 1, options.replica_count);
  add_settings("observer", options.replica_count + 1, options.observer_count);
  return settings;
}

}  // namespace flatlog
