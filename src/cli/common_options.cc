#include "cli/common_options.h"

#include <fmt/format.h>

#include <charconv>

#include "cli/standard_output.h"
#include "json/json_integer.h"
#include "os/linux_clock.h"

namespace flatlog {
namespace {

void quote_inexact_integers(Json& value) {
  if (value.is_structured()) {
    for (Json& child : value) quote_inexact_integers(child);
  } else if (value.is_number_unsigned()
                 ? !is_exact_json_number(value.get<std::uint64_t>())
                 : value.is_number_integer() && !is_exact_json_number(value.get<std::int64_t>())) {
    value = value.dump();
  }
}

}  // namespace

void add_config_option(CLI::App& command, std::filesystem::path& config_path) {
  command.add_option("--config", config_path, "The cluster's cluster.toml")->required()->type_name("FILE");
}

void add_json_flag(CLI::App& command, bool& is_json) { command.add_flag("--json", is_json, "Print JSON"); }

void add_set_option(CLI::App& command, std::vector<std::string>& overrides) {
  command.add_option("--set", overrides, "Set a key of cluster.toml; repeatable")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
}

CLI::Validator make_decimal_validator(std::uint64_t minimum, std::uint64_t maximum) {
  const auto normalize_decimal = [minimum, maximum](std::string& text) -> std::string {
    std::uint64_t value = 0;
    const char* end = text.data() + text.size();
    const auto result = std::from_chars(text.data(), end, value);
    if (result.ec != std::errc() || result.ptr != end || value < minimum || value > maximum) {
      return fmt::format("'{}' is not valid; use a decimal integer from {} to {}", text, minimum, maximum);
    }
    text = std::to_string(value);
    return {};
  };
  return {normalize_decimal, ""};
}

CLI::Option* add_replica_option(CLI::App& command, ReplicaId& id, const std::string& description) {
  return add_decimal_option(command, "--replica", id, description, 1)->type_name("ID");
}

void add_request_options(CLI::App& command, RequestArguments& arguments) {
  add_config_option(command, arguments.config_path);
  add_decimal_option(command, "--timeout-ms", arguments.timeout_ms, "Includes all retries", 1)->capture_default_str();
  command.add_option("--certificate", arguments.certificate_name, "With TLS, present NAME.pem from tls_directory")
      ->type_name("NAME")
      ->capture_default_str();
  add_json_flag(command, arguments.is_json);
}

std::string format_address(const Address& address) {
  const std::string_view host = address.get_host();
  return host.find(':') == std::string_view::npos ? fmt::format("{}:{}", host, address.port)
                                                  : fmt::format("[{}]:{}", host, address.port);
}

std::string format_fields(const Json& object) {
  std::vector<std::string> fields;
  for (const auto& item : object.items()) {
    const Json& value = item.value();
    if (!value.is_null())
      fields.push_back(fmt::format("{}={}", item.key(), value.is_string() ? value.get<std::string>() : value.dump()));
  }
  return fmt::to_string(fmt::join(fields, " "));
}

std::string format_json(Json value) {
  quote_inexact_integers(value);
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

void print_json(const Json& value) {
  fmt::print("{}\n", format_json(value));
  flush_standard_output();
}

void print_json_log_message(LogLevel level, std::string_view message) {
  constexpr std::array kLevelNames = {"info", "warning", "error"};
  print_json({{"time_ns", LinuxClock().get_wall_ns()},
              {"level", kLevelNames.at(static_cast<std::size_t>(level))},
              {"message", message}});
}

}  // namespace flatlog
