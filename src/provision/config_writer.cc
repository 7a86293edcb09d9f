#include "provision/config_writer.h"

#include <fmt/format.h>

#include "config/config_keys.h"

namespace flatlog {
namespace {

// The equivalent of Key::is_new for the options of a built-in state machine.
bool is_new_option(const StateMachineType& type, std::string_view name) {
  return type.name == "ledger" &&
         (name == "id_retention_s" || name == "max_card_records" || name == "max_packed_holds");
}

std::string format_assignment(std::string_view name, const auto& value, bool is_comment) {
  return fmt::format("{}{} = {}\n", is_comment ? "# " : "", name, value);
}

// Writes the keys whose values differ from the defaults.
std::string format_node(const NodeConfig& node) {
  std::string text = node.is_observer ? "\n[[observer]]\n" : "\n[[replica]]\n";
  for (const Key<NodeConfig>& key : get_node_keys()) {
    const std::string value = key.codec.format_value(node);
    if (value != key.codec.format_value(NodeConfig())) text += fmt::format("{} = {}\n", key.name, value);
  }
  return text;
}

}  // namespace

std::string format_config(const Config& config, const StateMachineType* type) {
  std::string text =
      "# A flatlog cluster. Give each node and client a copy of this file.\n"
      "# Relative paths start at this file's directory. A node reads the file when it starts.\n";
  for (const Key<Config>& key : get_cluster_keys()) {
    const std::string value = key.codec.format_value(config);
    const bool is_omitted = key.is_new && value == key.codec.format_value(Config());
    text += fmt::format("\n# {}\n{}", key.comment, format_assignment(key.name, value, is_omitted));
  }

  text +=
      fmt::format("\n# The state machine's options take effect through the log, once all members have them.\n[{}]\n",
                  config.state_machine);
  for (const auto& [name, value] : config.state_machine_options) {
    const bool is_omitted = type != nullptr && is_new_option(*type, name) && value == type->default_options.at(name);
    text += format_assignment(name, value, is_omitted);
  }

  text += "\n# One [[replica]] or [[observer]] table for each node, with these keys:\n";
  for (const Key<NodeConfig>& key : get_node_keys()) text += fmt::format("#   {:<20}{}\n", key.name, key.comment);
  for (const NodeConfig& node : config.nodes) text += format_node(node);
  return text;
}

}  // namespace flatlog
