// The subcommands of `flatlog ledger` that send one card command or query.
#include <map>

#include "base/check.h"
#include "cli/completion_output.h"
#include "cli/ledger_options.h"
#include "json/card_json.h"
#include "os/linux_clock.h"

namespace flatlog {
namespace {

namespace card = ledger::card;
using card::Operation;

struct CardArguments {
  RequestArguments request;
  card::Request fields;
  CLI::App* command = nullptr;

  [[nodiscard]] bool has_option(const char* name) const { return command->count(name) != 0; }
};

Completion send_request(BlockingClient& client, const card::Request& request, Nanoseconds timeout_ns) {
  if (const char* error = card::get_request_error(request)) throw_error("the request is not valid: {}", error);
  const card::EncodedRequest encoded = card::encode_request(request);
  return is_command(request.operation) ? client.execute_command(get_bytes(encoded), timeout_ns)
                                       : client.execute_query(get_bytes(encoded), timeout_ns);
}

// Prints the reply, and throws Error unless it is ok.
template <typename ResultType>
void report_result(const CardArguments& arguments, const Completion& completion, const BlockingClient& client) {
  const std::optional<ResultType> result = card::decode_result<ResultType>(completion.get_result());
  Json report = make_completion_json(completion);
  report["result"] = Json();
  if (result) {
    fmt::memory_buffer fields;
    append_card_result(fields, *result);
    report.update(Json::parse("{" + fmt::to_string(fields).substr(1) + "}"));
  }
  if (is_message(arguments.fields.operation)) {
    report["id"] = format_id(arguments.fields.id);
    report["origin_time_s"] = arguments.fields.origin_time_s;
  }
  report_completion(arguments.request, report, completion, client);
  if (!result) throw_error("the reply is not a ledger result; check state_machine in the replicas' configuration");
  if (result->code != ledger::ResultCode::kOk) {
    throw_error("the ledger declined the request with {}; {}", get_name(result->code),
                explain_card_decline(result->code));
  }
}

// set_account replaces all settings, so those without an option are read first. A change between gets
// stale_version.
void complete_account_settings(CardArguments& arguments, BlockingClient& client) {
  card::Request& fields = arguments.fields;
  const Completion completion =
      send_request(client, {.operation = Operation::kGetAccount, .account_id = fields.account_id},
                   arguments.request.get_timeout_ns());
  const auto account = card::decode_result<card::AccountResult>(completion.get_result());
  if (!account || account->code == ledger::ResultCode::kMalformedRequest) {
    return report_result<card::AccountResult>(arguments, completion, client);
  }
  if (!arguments.has_option("--currency")) {
    if (account->version == 0) throw_error("account {} has no currency yet; pass --currency", fields.account_id);
    fields.currency = account->currency;
  }
  if (!arguments.has_option("--credit-limit")) fields.credit_limit = account->credit_limit;
  if (!arguments.has_option("--status")) fields.status = account->status;
  if (!arguments.has_option("--version")) {
    const bool is_repeat = account->version != 0 && fields.currency == account->currency &&
                           fields.credit_limit == account->credit_limit && fields.status == account->status;
    fields.version = account->version + (is_repeat ? 0 : 1);
  }
  const bool copies_setting = !arguments.has_option("--credit-limit") || !arguments.has_option("--status");
  const bool skips_version = fields.version > std::uint64_t{account->version} + 1;
  fields.expected_next_version = copies_setting && skips_version ? account->version + 1 : 0;
}

// Reads the account again after a concurrent change whose version is below this one's.
Completion send_set_account(CardArguments& arguments, BlockingClient& client) {
  while (true) {
    complete_account_settings(arguments, client);
    const Completion completion = send_request(client, arguments.fields, arguments.request.get_timeout_ns());
    const auto result = card::decode_result(completion.get_result());
    if (!result || arguments.fields.expected_next_version == 0) return completion;
    if (result->code == ledger::ResultCode::kMalformedRequest) {
      throw_error(
          "--version {} skips a version of account {}; until every member is upgraded, that needs both --credit-limit "
          "and --status",
          arguments.fields.version, arguments.fields.account_id);
    }
    if (result->code != ledger::ResultCode::kStaleVersion) return completion;
  }
}

void generate_message_id(card::Request& fields) {
  fields.id = ledger::generate_id();
  fields.origin_time_s = static_cast<std::uint32_t>(LinuxClock().get_wall_ns() / kSecond);
  // Before the message is sent, so that its id is known however this process ends.
  fmt::print(stderr, "To retry this message without applying it twice, add --id {} --origin-time {}\n",
             format_id(fields.id), fields.origin_time_s);
}

template <typename ResultType>
void run_card_request(CardArguments arguments) {
  card::Request& fields = arguments.fields;
  load_ledger_config(arguments.request.config_path);
  BlockingClient client(arguments.request.config_path, {arguments.request.certificate_name});
  if (fields.operation == Operation::kSetAccount)
    return report_result<ResultType>(arguments, send_set_account(arguments, client), client);
  if (is_message(fields.operation) && !arguments.has_option("--id") && !arguments.has_option("--key")) {
    if (fields.has_flag(card::kReverse) || arguments.has_option("--origin-time")) {
      throw_error("--reverse and --origin-time need the message's --key or --id");
    }
    generate_message_id(fields);
  }
  report_result<ResultType>(arguments, send_request(client, fields, arguments.request.get_timeout_ns()), client);
}

template <typename ResultType>
CardArguments& add_card_command(CLI::App& parent, const char* name, Operation operation, const char* description) {
  auto arguments = std::make_shared<CardArguments>();
  arguments->fields.operation = operation;
  arguments->command = parent.add_subcommand(name, description);
  add_request_options(*arguments->command, arguments->request);
  arguments->command->callback([arguments] { run_card_request<ResultType>(*arguments); });
  if (operation <= Operation::kGetHold) {
    add_decimal_option(*arguments->command, "--account", arguments->fields.account_id,
                       operation == Operation::kPost ? "The account that is debited" : "The account")
        ->required();
  }
  return *arguments;
}

// An empty key, such as that of an unset shell variable, would give every message the same id.
const CLI::Validator& get_key_validator() {
  static const CLI::Validator validator([](const std::string& key) { return key.empty() ? "the key is empty" : ""; },
                                        "");
  return validator;
}

// Adds --PREFIXkey and --PREFIXid, which exclude each other.
CLI::App* add_key_options(CLI::App& command, const std::string& subject, const std::string& prefix, card::Id& id,
                          bool is_required) {
  CLI::App* group = command.add_option_group(subject)->require_option(is_required ? 1 : 0, 1);
  const auto derive_id = [&id](const std::string& key) { id = card::derive_id(key); };
  group->add_option_function<std::string>("--" + prefix + "key", derive_id, "Text from which the id is derived")
      ->check(get_key_validator());
  add_id_option(*group, "--" + prefix + "id", id, "The 128-bit id");
  return group;
}

void add_message_id_options(CardArguments& arguments, bool is_required) {
  CLI::App* group = add_key_options(*arguments.command, "Message", "", arguments.fields.id, is_required);
  // The current time as a default would make each retry a new message.
  CLI::Option* origin_time =
      add_decimal_option(*arguments.command, "--origin-time", arguments.fields.origin_time_s,
                         "The message's time in seconds since the Unix epoch, equal in every repeat");
  for (const char* name : {"--key", "--id"}) group->get_option(name)->needs(origin_time);
}

CLI::Option* add_currency_option(CardArguments& arguments) {
  return add_decimal_option(*arguments.command, "--currency", arguments.fields.currency,
                            "The ISO 4217 number, such as 840 for USD", 0, ledger::kMaxCurrency);
}

void add_message_command(CLI::App& parent, const char* name, Operation operation, const char* description) {
  CardArguments& arguments = add_card_command<card::Result>(parent, name, operation, description);
  CLI::App& command = *arguments.command;
  card::Request& fields = arguments.fields;
  const auto add_flag = [&](const char* option, std::uint8_t flag, const char* meaning) {
    command.add_flag_callback(option, [&fields, flag] { fields.flags |= flag; }, meaning);
  };
  const bool is_post = operation == Operation::kPost;
  const bool is_adjust = operation == Operation::kAdjust;
  if (is_post)
    add_decimal_option(command, "--counterparty", fields.counterparty_id, "The account that is credited")->required();
  add_decimal_option(command, is_adjust ? "--total" : "--amount", fields.amount, "In minor units", 0,
                     ledger::kMaxBalance)
      ->required();
  add_currency_option(arguments)->required();
  add_message_id_options(arguments, false);
  add_key_options(command, "Hold", "hold-", fields.hold_id, !is_post);
  if (!is_post) add_decimal_option(command, "--hold-timeout-s", fields.timeout_s, "Until the hold expires", 1);
  add_flag("--force", card::kForce, "Skip the status and funds checks");
  if (is_post) add_flag("--final", card::kFinal, "Also free the rest of the hold");
  if (is_adjust) return;
  add_flag("--partial", card::kPartial, "Apply as much as the funds allow");
  add_flag("--reverse", card::kReverse, "Undo the message that has this id and these fields");
}

void add_set_account_command(CLI::App& parent) {
  using ledger::AccountStatus;
  CardArguments& arguments = add_card_command<card::Result>(parent, "set-account", Operation::kSetAccount,
                                                            "Create an account, or change the given settings");
  card::Request& fields = arguments.fields;
  add_currency_option(arguments);
  add_decimal_option(*arguments.command, "--credit-limit", fields.credit_limit, "In minor units", 0,
                     ledger::kMaxBalance);
  std::map<std::string, AccountStatus> statuses;
  for (const AccountStatus status : {AccountStatus::kActive, AccountStatus::kFrozen, AccountStatus::kClosed}) {
    statuses[get_name(status)] = status;
  }
  const auto read_status = [&fields, statuses](const std::string& name) { fields.status = statuses.at(name); };
  arguments.command->add_option_function<std::string>("--status", read_status, "A new account is active")
      ->check(CLI::IsMember(statuses));
  add_decimal_option(*arguments.command, "--version", fields.version, "Orders the changes; the default is the next one",
                     1);
}

void add_derive_id_command(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand("derive-id", "Print the id of a message or hold key");
  const CLI::Option* key =
      command->add_option("--key")->description("The key")->type_name("TEXT")->required()->check(get_key_validator());
  const CLI::Option* json_flag = command->add_flag("--json")->description("Print JSON");
  command->callback([=] { print_id(card::derive_id(key->as<std::string>()), json_flag->count() != 0); });
}

}  // namespace

void add_card_commands(CLI::App& ledger_command) {
  add_set_account_command(ledger_command);
  add_message_command(ledger_command, "card-hold", Operation::kHold, "Add to a hold, creating it if needed");
  add_message_command(ledger_command, "adjust", Operation::kAdjust, "Set a hold's total; 0 releases it");
  add_message_command(ledger_command, "post", Operation::kPost,
                      "Move money between two accounts, and capture it from a hold");
  add_card_command<card::AccountResult>(ledger_command, "get-account", Operation::kGetAccount,
                                        "Read an account's balances and settings");
  CardArguments& hold =
      add_card_command<card::HoldResult>(ledger_command, "get-card-hold", Operation::kGetHold, "Read an open hold");
  add_key_options(*hold.command, "Hold", "hold-", hold.fields.hold_id, true);
  add_message_id_options(add_card_command<card::OutcomeResult>(ledger_command, "get-outcome", Operation::kGetOutcome,
                                                               "Read a message's recorded outcome"),
                         true);
  CardArguments& batch = add_card_command<card::BatchResult>(ledger_command, "get-batch", Operation::kGetBatch,
                                                             "Read a batch's next row and totals");
  add_key_options(*batch.command, "Batch", "", batch.fields.id, true);
  add_derive_id_command(ledger_command);
}

}  // namespace flatlog
