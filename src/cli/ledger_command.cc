#include "base/check.h"
#include "cli/built_in_types.h"
#include "cli/commands.h"
#include "cli/completion_output.h"
#include "cli/text_encoding.h"

namespace flatlog {
namespace {

using ledger::Operation;

struct LedgerArguments {
  RequestArguments request;
  ledger::Request fields;
};

struct LedgerSubcommand {
  const char* name;
  Operation operation;
  bool has_account;
  bool has_hold_id;
  bool has_amount;
  const char* description;
};

constexpr std::array<LedgerSubcommand, 6> kSubcommands = {{
    {"deposit", Operation::kDeposit, true, false, true, "Add funds to an account, creating it if needed"},
    {"hold", Operation::kHold, true, true, true, "Reserve funds"},
    {"release", Operation::kRelease, false, true, false, "Return a hold's funds"},
    {"settle", Operation::kSettle, false, true, true, "Debit up to a hold's amount, and release the remainder"},
    {"balance", Operation::kBalance, true, false, false, "Read an account's available and held amounts"},
    {"get-hold", Operation::kGetHold, false, true, false, "Read a hold's state"},
}};

void add_hold_details(Json& report, const ledger::HoldDetails& details) {
  report["hold_state"] = get_name(details.state);
  if (details.state != ledger::HoldState::kOpen) return;
  // The casts copy the fields of the packed struct.
  report["account"] = ledger::AccountId{details.account_id};
  report["amount"] = ledger::Amount{details.amount};
  report["deadline_ns"] = Nanoseconds{details.deadline_ns};
}

void run_ledger(const LedgerArguments& arguments) {
  const RequestArguments& request = arguments.request;
  const Config config = load_checked_config(request.config_path);
  if (config.state_machine != get_ledger_type().name) {
    throw_error(R"(this cluster has state_machine = "{}", not "ledger"; use `flatlog submit`)", config.state_machine);
  }
  BlockingClient client(request.config_path, {request.certificate_name});
  const Bytes bytes = get_bytes(arguments.fields);
  const Completion completion = arguments.fields.operation >= Operation::kBalance
                                    ? client.execute_query(bytes, request.get_timeout_ns())
                                    : client.execute_command(bytes, request.get_timeout_ns());
  const std::optional<ledger::Result> result = ledger::decode_result(completion.get_result());
  Json report = make_completion_json(completion);
  report["result"] = result ? Json(get_name(result->code)) : Json();
  report["available"] = result ? Json(ledger::Amount{result->available}) : Json();
  report["held"] = result ? Json(ledger::Amount{result->held}) : Json();
  if (const auto details = ledger::decode_hold_details(completion.get_result())) add_hold_details(report, *details);
  report_completion(request, report, completion, client);
  if (!result) throw_error("the reply is not a ledger result; check state_machine in the replicas' configuration");
  if (result->code != ledger::ResultCode::kOk) {
    throw_error("the ledger declined the request with {}; docs/ledger.md explains each decline",
                get_name(result->code));
  }
}

void add_hold_id_option(CLI::App& command, ledger::HoldId& hold_id) {
  const auto read_hold_id = [&hold_id](const std::string& text) {
    const std::optional<ledger::HoldId> parsed = parse_hold_id(text);
    if (!parsed) {
      throw CLI::ValidationError(
          "--hold-id", fmt::format("'{}' is not valid; use a decimal integer from 0 to {}", text, ~Unsigned128{0}));
    }
    hold_id = *parsed;
  };
  command.add_option_function<std::string>("--hold-id", read_hold_id, "The hold, a 128-bit integer")
      ->required()
      ->type_name("UINT");
}

void add_ledger_subcommand(CLI::App& parent, const LedgerSubcommand& subcommand) {
  auto arguments = std::make_shared<LedgerArguments>();
  ledger::Request& fields = arguments->fields;
  fields.operation = subcommand.operation;
  CLI::App* command = parent.add_subcommand(subcommand.name, subcommand.description);
  if (subcommand.has_account) add_decimal_option(*command, "--account", fields.account_id, "The account")->required();
  if (subcommand.has_hold_id) add_hold_id_option(*command, fields.hold_id);
  if (subcommand.has_amount) add_decimal_option(*command, "--amount", fields.amount, "In minor units")->required();
  if (subcommand.operation == Operation::kHold) {
    add_decimal_option(*command, "--hold-timeout-ms", fields.timeout_ms,
                       "Until the hold expires; the default is default_hold_timeout_ms", 1);
  }
  add_request_options(*command, arguments->request);
  command->callback([arguments] { run_ledger(*arguments); });
}

}  // namespace

void add_ledger_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("ledger", "Send one command or query to the ledger")->require_subcommand(1);
  for (const LedgerSubcommand& subcommand : kSubcommands) add_ledger_subcommand(*command, subcommand);
}

}  // namespace flatlog
