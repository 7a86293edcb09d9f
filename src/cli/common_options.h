// Options and output that several subcommands share.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/logging.h"
#include "config/config.h"

namespace flatlog {

using Json = nlohmann::ordered_json;

// Adds the required --config.
void add_config_option(CLI::App& command, std::filesystem::path& config_path);
void add_json_flag(CLI::App& command, bool& is_json);
// Adds the repeatable --set KEY=VALUE.
void add_set_option(CLI::App& command, std::vector<std::string>& overrides);

// Returns a transform that accepts only decimal digits with a value in [minimum, maximum]. CLI11 alone
// would read "010" as octal and "-1" as the largest value.
CLI::Validator make_decimal_validator(std::uint64_t minimum, std::uint64_t maximum);

template <std::integral T>
CLI::Option* add_decimal_option(CLI::App& command, const std::string& name, T& value, const std::string& description,
                                std::uint64_t minimum = 0, std::uint64_t maximum = std::numeric_limits<T>::max()) {
  return command.add_option(name, value, description)->transform(make_decimal_validator(minimum, maximum));
}

// Adds --replica.
CLI::Option* add_replica_option(CLI::App& command, ReplicaId& id, const std::string& description);

// The options of a command that sends requests to a running cluster.
struct RequestArguments {
  std::filesystem::path config_path;
  std::uint32_t timeout_ms = 5000;
  std::string certificate_name = "client";
  bool is_json = false;

  [[nodiscard]] Nanoseconds get_timeout_ns() const { return timeout_ms * kMillisecond; }
};

// Adds --config, --timeout-ms, --certificate and --json, with the current values as the defaults.
void add_request_options(CLI::App& command, RequestArguments& arguments);

// Returns "host:port".
std::string format_address(const Address& address);

// Returns the fields of `object` that are not null, as NAME=VALUE.
std::string format_fields(const Json& object);

// Returns one line without its newline, with integers as json_integer.h specifies.
std::string format_json(Json value);

// Prints one line on standard output.
void print_json(const Json& value);
// The LogSink of a server with --json.
void print_json_log_message(LogLevel level, std::string_view message);

inline CLI::Option* add_replica_list_option(CLI::App& command, const std::string& name, std::vector<ReplicaId>& ids,
                                            const std::string& description) {
  return command.add_option(name, ids, description)
      ->delimiter(',')
      ->transform(make_decimal_validator(1, std::numeric_limits<ReplicaId>::max()))
      ->type_name("ID,ID");
}

inline void add_lost_replicas_option(CLI::App& command, std::vector<ReplicaId>& ids) {
  add_replica_list_option(command, "--lost-replicas", ids,
                          "Accept the loss of the commands that only these replicas hold");
}

inline void add_unconfirmed_state_flag(CLI::App& command, bool& allows_unconfirmed_state) {
  command.add_flag("--allow-unconfirmed-state", allows_unconfirmed_state,
                   "Where no node can read an entry, accept a later state that no majority has confirmed");
}

}  // namespace flatlog
