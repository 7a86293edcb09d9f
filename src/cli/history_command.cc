#include "base/check.h"
#include "cli/audit_output.h"
#include "cli/built_in_types.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/standard_output.h"
#include "json/text_encoding.h"
#include "service/http.h"

namespace flatlog {
namespace {

constexpr std::uint64_t kMaxPageSize = 1000;

struct HistoryArguments {
  RequestArguments request{.timeout_ms = 10'000, .certificate_name = "subscriber"};
  std::string server_address;
  std::string id;
  std::map<std::string, std::uint64_t> parameters;
  std::uint64_t limit = ~std::uint64_t{0};
  bool is_descending = false;
};

// Prints one line for each event, and then one with the range that they cover.
void print_history(std::string_view resource, HistoryArguments arguments) {
  const Address address = service::parse_address(arguments.server_address, "--server");
  const service::Transport transport(load_config(arguments.request.config_path), arguments.request.certificate_name);
  Json first_index;  // Of the first page, since a later ascending one claims only its cursor's index.
  for (;;) {
    std::string target = fmt::format("/{}/{}?order={}&limit={}", resource, arguments.id,
                                     arguments.is_descending ? "desc" : "asc", std::min(arguments.limit, kMaxPageSize));
    for (const auto& [name, value] : arguments.parameters) target += fmt::format("&{}={}", name, value);
    // One connection for each page, since the output may block for longer than the server waits.
    const auto connection = transport.dial_server(address, arguments.request.get_timeout_ns());
    const service::HttpResponse response = fetch_http(*connection, arguments.server_address, target);
    Json page = Json::parse(response.body, nullptr, false);
    if (!page.is_object())
      throw_error("--server {} is not the --http-address of an instance", arguments.server_address);
    if (response.status != 200) {
      exit_with_error(page, response.status == 410 ? kNotRetainedExitCode : 1, arguments.request.is_json);
    }
    std::string lines;
    for (const Json& event : page.at("events")) lines += event.dump() + "\n";
    write_standard_output(lines);
    arguments.limit -= page.at("events").size();
    if (first_index.is_null() || arguments.is_descending) first_index = page.at("first_index");
    if (page.at("next_cursor").is_null() || arguments.limit == 0) {
      page.erase("events");
      page["first_index"] = first_index;
      return print_json(page);
    }
    arguments.parameters["cursor"] = std::stoull(page.at("next_cursor").get<std::string>());
    // The last line must hold for all pages, and later pages of a descending order lack newer events.
    const Json& complete_index = page.at("complete_index");
    const Index index =
        complete_index.is_string() ? std::stoull(complete_index.get<std::string>()) : complete_index.get<Index>();
    Index& to_index = arguments.parameters.try_emplace("to_index", index).first->second;
    to_index = std::min(to_index, index);
    Index& min_index = arguments.parameters["min_index"];
    min_index = std::max(min_index, to_index);
  }
}

void add_resource_command(CLI::App& history, const std::string& name, const std::string& description) {
  auto arguments = std::make_shared<HistoryArguments>();
  CLI::App* command = history.add_subcommand(name, description);
  command->add_option("id", arguments->id, "A decimal integer")->required()->check([](const std::string& text) {
    return parse_hold_id(text) ? "" : fmt::format("'{}' is not valid; use a decimal integer below 2^128", text);
  });
  add_request_options(*command, arguments->request);
  command->add_option("--server", arguments->server_address, "The --http-address of `flatlog events`")
      ->required()
      ->type_name("HOST:PORT");
  const auto add_parameter = [&](std::string option, const std::string& parameter, const std::string& help) {
    command
        ->add_option_function<std::uint64_t>(
            std::move(option), [=](std::uint64_t value) { arguments->parameters[parameter] = value; }, help)
        ->transform(make_decimal_validator(0, ~std::uint64_t{0}));
  };
  add_parameter("--from", "from_index", "The first index; fails if it is not retained");
  add_parameter("--to", "to_index", "The last index");
  add_parameter("--min-index", "min_index", "Fail unless the answer is complete up to this index");
  add_parameter("--cursor", "cursor", "Continue at the next_cursor of an earlier answer");
  if (name == "account") {
    add_parameter("--from-time-ns", "from_time_ns", "The first log time; fails if it is not retained");
    add_parameter("--to-time-ns", "to_time_ns", "The last log time");
  } else {
    add_parameter("--account", "account", "Only the events of this account");
  }
  add_decimal_option(*command, "--limit", arguments->limit, "Print at most this many events", 1);
  command->add_flag("--newest-first", arguments->is_descending, "Print in descending order");
  command->callback([=] { print_history(name + "s", *arguments); });
}

}  // namespace

void add_history_command(CLI::App& app) {
  CLI::App* history = app.add_subcommand("history", "Look up past events of the ledger")->require_subcommand(1);
  add_resource_command(*history, "account", "Print an account's statement");
  add_resource_command(*history, "message", "Print each attempt of a message, a batch row or a deposit");
  add_resource_command(*history, "hold", "Print the commands and the expiry of a hold");
}

}  // namespace flatlog
