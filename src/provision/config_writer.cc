#include "provision/config_writer.h"

#include <fmt/format.h>

#include "config/config_keys.h"

namespace flatlog {
namespace {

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

std::string format_config(const Config& config) {
  std::string text =
      "# A flatlog cluster. Give each node and client a copy of this file.\n"
      "# Relative paths start at this file's directory. A node reads the file when it starts.\n";
  for (const Key<Config>& key : get_cluster_keys()) {
    const std::string value = key.codec.format_value(config);
    const bool is_omitted = key.is_new && value == key.codec.format_value(Config());
    text += fmt::format("\n# {}\n{}{} = {}\n", key.comment, is_omitted ? "# " : "", key.name, value);
  }

  text +=
      fmt::format("\n# The state machine's options take effect through the log, once all members have them.\n[{}]\n",
                  config.state_machine);
  for (const auto& [name, value] : config.state_machine_options) text += fmt::format("{} = {}\n", name, value);

  text += "\n# One [[replica]] or [[observer]] table for each node, with these keys:\n";
  for (const Key<NodeConfig>& key : get_node_keys()) text += fmt::format("#   {:<20}{}\n", key.name, key.comment);
  for (const NodeConfig& node : config.nodes) text += format_node(node);
  return text;
}

}  // namespace flatlog
