#include "config/config_file.h"

#include <fmt/format.h>

#include <fstream>
#include <iterator>
#include <system_error>
#include <vector>

#include "base/check.h"
#include "config/config_keys.h"
#include "config/config_validation.h"
#include "os/socket.h"

namespace flatlog {
namespace {

class ConfigParser {
 public:
  ConfigParser(const toml::table& root, std::filesystem::path path) : root_(root), path_(std::move(path)) {}

  Config parse_tables(std::span<const StateMachineType> types) {
    // The state machine's name says which table is its own, so it is read first.
    if (const toml::node* name = root_.get("state_machine")) {
      call_at(*name, [&] { set_cluster_key(config_, "state_machine", *name); });
    }
    read_keys(root_, [&](std::string_view name, const toml::node& value) {
      if (name == "replica" || name == "observer" || name == config_.state_machine) return;
      if (value.is_table()) {
        throw_error(
            R"(unknown table [{0}]; with state_machine = "{1}", the tables are [{1}], [[replica]] and [[observer]])"
            ". Check the spelling of the table and of state_machine",
            name, config_.state_machine);
      }
      set_cluster_key(config_, name, value);
    });
    read_state_machine_table(find_state_machine_type(config_, types));
    read_nodes("replica");
    read_nodes("observer");
    try {
      return finalize_config(config_, std::filesystem::absolute(path_).parent_path());
    } catch (const InvalidConfig& error) {
      const auto node_index = error.get_node_index();
      const toml::table& table = node_index ? *node_tables_[*node_index] : root_;
      const toml::node* value = table.get(error.get_key());
      throw_at(value != nullptr ? *value : table, error.what());
    }
  }

 private:
  [[noreturn]] void throw_at(const toml::node& node, std::string_view message) const {
    throw_error("{}, line {}: {}", path_.string(), node.source().begin.line, message);
  }

  void call_at(const toml::node& node, const std::function<void()>& function) const {
    try {
      function();
    } catch (const Error& error) {
      throw_at(node, error.what());
    }
  }

  void read_keys(const toml::table& table, const std::function<void(std::string_view, const toml::node&)>& read_key) {
    for (const auto& entry : table) call_at(entry.second, [&] { read_key(entry.first.str(), entry.second); });
  }

  void read_state_machine_table(const StateMachineType* type) {
    const toml::node* table = root_.get(config_.state_machine);
    if (table == nullptr) return;
    if (!table->is_table()) throw_at(*table, fmt::format("{0} must be a table; write [{0}]", config_.state_machine));
    read_keys(*table->as_table(), [&](std::string_view name, const toml::node& value) {
      set_state_machine_key(config_, type, name, value);
    });
  }

  void read_nodes(std::string_view kind) {
    const toml::node* tables = root_.get(kind);
    if (tables == nullptr) return;
    if (!tables->is_array_of_tables())
      throw_at(*tables, fmt::format("{0} must be an array of tables; write [[{0}]]", kind));
    for (const toml::node& table : *tables->as_array()) {
      NodeConfig& node = config_.nodes.emplace_back(NodeConfig{.is_observer = kind == "observer"});
      node_tables_.push_back(table.as_table());
      read_keys(*table.as_table(),
                [&](std::string_view name, const toml::node& value) { set_node_key(node, name, value); });
    }
  }

  const toml::table& root_;
  std::filesystem::path path_;
  Config config_;
  std::vector<const toml::table*> node_tables_;  // In the order of config_.nodes.
};

}  // namespace

Config load_config(const std::filesystem::path& path, std::span<const StateMachineType> types) {
  if (std::filesystem::is_directory(path)) {
    throw_error("{} is a directory; name the file, such as {}", path.string(), (path / kConfigFileName).string());
  }
  std::ifstream file(path, std::ios::binary);
  if (!file) {
    throw_error("cannot read {}: {}; check the path, or create the file with `flatlog init`", path.string(),
                std::generic_category().message(errno));
  }
  return parse_config(std::string(std::istreambuf_iterator<char>(file), {}), path, types);
}

Config parse_config(std::string_view text, const std::filesystem::path& path, std::span<const StateMachineType> types) {
  try {
    const toml::table root = toml::parse(text);
    return ConfigParser(root, path).parse_tables(types);
  } catch (const toml::parse_error& error) {
    throw_error("{}, line {}: {}; the file must be TOML in UTF-8", path.string(), error.source().begin.line,
                error.description());
  }
}

StateMachineOptions get_state_machine_options(const Config& config, const StateMachineType& type) {
  if (config.state_machine != type.name) {
    throw_error(R"(the configuration has state_machine = "{}", but this program runs "{}"; change one of them)",
                config.state_machine, type.name);
  }
  StateMachineOptions options = type.default_options;
  for (const auto& [name, value] : config.state_machine_options) {
    check_state_machine_key(type, name);
    options[name] = value;
  }
  return options;
}

std::string_view get_canonical_host(const NodeConfig& node) {
  const std::string_view host = node.address.get_host();
  return is_loopback_host(host) ? "localhost" : host;
}

}  // namespace flatlog
