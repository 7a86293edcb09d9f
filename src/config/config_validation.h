// Checks of combinations of keys. The range of each single key is in config_keys.cc.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <utility>

#include "config/config.h"

namespace flatlog {

// Says which key to change, so that the caller can report its line.
class InvalidConfig : public Error {
 public:
  InvalidConfig(const std::string& message, std::string_view key, std::optional<std::size_t> node_index)
      : Error(message), key_(key), node_index_(node_index) {}

  [[nodiscard]] std::string_view get_key() const { return key_; }
  // The index in Config::nodes, for a key of a node.
  [[nodiscard]] std::optional<std::size_t> get_node_index() const { return node_index_; }

 private:
  std::string_view key_;  // A string literal.
  std::optional<std::size_t> node_index_;
};

// Fills in the defaults that depend on other keys, resolves paths against the absolute `directory`, and
// validates the result. Throws InvalidConfig.
Config finalize_config(Config config, const std::filesystem::path& directory);

}  // namespace flatlog
