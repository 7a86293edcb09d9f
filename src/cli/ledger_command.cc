#include "base/check.h"
#include "cli/commands.h"
#include "cli/completion_output.h"
#include "cli/ledger_options.h"

namespace flatlog {
namespace {

using ledger::Operation;

struct LedgerArguments {
  RequestArguments request;
  ledger::Request fields;
  const CLI::Option* deposit_id_option = nullptr;
};

constexpr const char* kVersion2Group = "Subcommands of ledger version 2, for existing programs";

enum class Presence : std::uint8_t { kAbsent, kOptional, kRequired };
using enum Presence;

struct LedgerSubcommand {
  const char* name;
  Operation operation;
  Presence account;
  Presence id;
  Presence amount;
  const char* description;
};

constexpr std::array<LedgerSubcommand, 6> kSubcommands = {{
    {"deposit", Operation::kDeposit, kRequired, kOptional, kRequired, "Add funds to an account, creating it if needed"},
    {"hold", Operation::kHold, kRequired, kRequired, kRequired, "Reserve funds"},
    {"release", Operation::kRelease, kOptional, kRequired, kOptional, "Return all of a hold's funds"},
    {"settle", Operation::kSettle, kOptional, kRequired, kRequired,
     "Debit up to a hold's amount, and release the remainder"},
    {"balance", Operation::kBalance, kRequired, kAbsent, kAbsent, "Read an account's available and held amounts"},
    {"get-hold", Operation::kGetHold, kAbsent, kRequired, kAbsent, "Read a hold's state"},
}};

const char* explain_decline(const ledger::Request& request, ledger::ResultCode code) {
  if (ledger::was_applied(request.operation, code)) return "an earlier command with this id was applied";
  if (code == ledger::ResultCode::kIdTooOld) return "the outcome of an earlier command with this id is unknown";
  if (code == ledger::ResultCode::kMalformedRequest && request.flags != 0) {
    return request.operation == Operation::kDeposit
               ? "deposit ids need ledger version 2, so upgrade every member first, or pass --id 0 for a deposit that "
                 "is not safe to retry"
               : "time-ordered ids need ledger version 2, so upgrade every member first";
  }
  return "docs/guide/ledger.md explains each decline";
}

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
  if (ledger::lacks_hold_id(arguments.fields)) {
    throw_error("--hold-id 0 is not valid; get an id from `flatlog ledger generate-id`");
  }
  load_ledger_config(request.config_path);
  BlockingClient client(request.config_path, {request.certificate_name});
  ledger::Request fields = arguments.fields;
  const bool is_deposit = fields.operation == Operation::kDeposit;
  if (is_deposit && arguments.deposit_id_option->count() == 0) {
    fields.hold_id = ledger::generate_id();
    // Before the deposit is sent, so that the id is known however this process ends.
    fmt::print(stderr, "To retry this deposit without applying it twice, add --id {}\n", format_id(fields.hold_id));
  }
  fields.flags = ledger::get_flags(fields.operation, fields.hold_id);
  const Completion completion = fields.operation >= Operation::kBalance
                                    ? client.execute_query(get_bytes(fields), request.get_timeout_ns())
                                    : client.execute_command(get_bytes(fields), request.get_timeout_ns());
  const std::optional<ledger::Result> result = ledger::decode_result(completion.get_result());
  Json report = make_completion_json(completion);
  report["result"] = result ? Json(get_name(result->code)) : Json();
  report["available"] = result ? Json(ledger::Amount{result->available}) : Json();
  report["held"] = result ? Json(ledger::Amount{result->held}) : Json();
  if (const auto details = ledger::decode_hold_details(completion.get_result())) add_hold_details(report, *details);
  if (is_deposit && ledger::HoldId{fields.hold_id} != ledger::HoldId{}) report["id"] = format_id(fields.hold_id);
  report_completion(request, report, completion, client);
  if (!result) throw_error("the reply is not a ledger result; check state_machine in the replicas' configuration");
  if (result->code != ledger::ResultCode::kOk) {
    throw_error("the ledger declined the request with {}; {}", get_name(result->code),
                explain_decline(fields, result->code));
  }
}

void add_ledger_subcommand(CLI::App& parent, const LedgerSubcommand& subcommand) {
  auto arguments = std::make_shared<LedgerArguments>();
  ledger::Request& fields = arguments->fields;
  fields.operation = subcommand.operation;
  CLI::App* command = parent.add_subcommand(subcommand.name, subcommand.description)->group(kVersion2Group);
  if (subcommand.account != kAbsent) {
    const bool is_required = subcommand.account == kRequired;
    add_decimal_option(*command, "--account", fields.account_id,
                       is_required ? "The account" : "Decline unless the hold has this account")
        ->required(is_required);
  }
  if (subcommand.id == kRequired) {
    add_id_option(*command, "--hold-id", fields.hold_id,
                  "The hold, a 128-bit integer from `flatlog ledger generate-id`")
        ->required();
  } else if (subcommand.id == kOptional) {
    arguments->deposit_id_option = add_id_option(
        *command, "--id", fields.hold_id, "A repeat with the same nonzero id is not applied; the default is a new id");
  }
  if (subcommand.amount != kAbsent) {
    const bool is_required = subcommand.amount == kRequired;
    add_decimal_option(*command, "--amount", fields.amount,
                       is_required ? "In minor units" : "Decline unless the hold has this amount")
        ->required(is_required);
  }
  if (subcommand.operation == Operation::kHold) {
    add_decimal_option(*command, "--hold-timeout-ms", fields.timeout_ms,
                       "Until the hold expires; the default is default_hold_timeout_ms", 1);
  }
  add_request_options(*command, arguments->request);
  command->callback([arguments] { run_ledger(*arguments); });
}

void add_generate_id_subcommand(CLI::App& parent) {
  CLI::App* command =
      parent.add_subcommand("generate-id", "Print a new time-ordered id for a hold or deposit")->group(kVersion2Group);
  const CLI::Option* json_flag = command->add_flag("--json")->description("Print JSON");
  command->callback([json_flag] { print_id(ledger::generate_id(), json_flag->count() != 0); });
}

}  // namespace

void add_ledger_command(CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("ledger", "Book card payments, load clearing files, and read accounts")->require_subcommand(1);
  add_card_commands(*command);
  add_load_command(*command);
  for (const LedgerSubcommand& subcommand : kSubcommands) add_ledger_subcommand(*command, subcommand);
  add_generate_id_subcommand(*command);
}

}  // namespace flatlog
