// The keys of cluster.toml. These tables drive parsing, `--set` and the file that `init` writes.
#pragma once

#include <toml++/toml.h>

#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "config/config.h"

namespace flatlog {

template <typename Target>
struct KeyCodec {
  // Throws Error with the end of a sentence that starts with the key: "must be true or false".
  std::function<void(Target& target, const toml::node& value)> read_value;
  // Returns TOML text.
  std::function<std::string(const Target& target)> format_value;
};

template <typename Target>
struct Key {
  std::string_view name;
  KeyCodec<Target> codec;
  std::string_view comment;
  // The previous release refuses it, so `init` writes its default as a comment, and older clients can read the file.
  bool is_new = false;
};

std::span<const Key<Config>> get_cluster_keys();
// The keys of a [[replica]] or [[observer]] table.
std::span<const Key<NodeConfig>> get_node_keys();

// Returns null if there is no such key.
const Key<Config>* find_cluster_key(std::string_view name);

// Each throws Error, naming the key and the remedy, for an unknown key or an invalid value.
void set_cluster_key(Config& config, std::string_view name, const toml::node& value);
void set_node_key(NodeConfig& node, std::string_view name, const toml::node& value);
// Accepts any key if `type` is null.
void set_state_machine_key(Config& config, const StateMachineType* type, std::string_view name,
                           const toml::node& value);

// Throws Error, listing the valid keys, if `name` is not one of them.
void check_state_machine_key(const StateMachineType& type, std::string_view name);

// Returns the type that `config` selects, or null.
const StateMachineType* find_state_machine_type(const Config& config, std::span<const StateMachineType> types);

}  // namespace flatlog
