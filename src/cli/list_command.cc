// flatlog ledger list.
#include <map>

#include "base/check.h"
#include "cli/audit_output.h"
#include "cli/command_json.h"
#include "cli/commands.h"
#include "cli/standard_output.h"
#include "json/json_integer.h"
#include "json/text_encoding.h"

namespace flatlog {
namespace {

struct ListArguments {
  AuditSource source;
  Index index = kMaxIndex;
  bool is_json = false;
};

// The two sum to 0.
struct CurrencyTotal {
  __int128_t posted = 0;
  __int128_t external = 0;
};

void append_currencies(fmt::memory_buffer& output, const std::map<ledger::Currency, CurrencyTotal>& totals) {
  output.append(std::string_view(R"(,"currencies":[)"));
  const char* separator = "";
  for (const auto& [currency, total] : totals) {
    fmt::format_to(fmt::appender(output), R"({}{{"currency":{})", std::exchange(separator, ","), currency);
    append_json_field(output, "posted", total.posted);
    append_json_field(output, "external", total.external);
    output.push_back('}');
  }
  output.push_back(']');
}

void print_listing(const ListArguments& arguments) {
  CommandPrinter printer(get_ledger_type().name);
  std::uint64_t account_count = 0;
  std::uint64_t hold_count = 0;
  __int128_t available = 0;
  Unsigned128 held = 0;
  std::map<ledger::Currency, CurrencyTotal> currencies;
  const auto print_account = [&](const ledger::AccountRecord& account) {
    ++account_count;
    available += get_available_balance(account);
    held += account.held;
    currencies[account.currency].posted += account.posted;
    printer.print_account(account);
  };
  const auto print_hold = [&](const ledger::HoldRecord& hold) {
    ++hold_count;
    printer.print_hold(hold);
  };
  const ListingPosition position = list_ledger(arguments.source, arguments.index, print_account, print_hold);
  printer.flush_output();
  fmt::memory_buffer total;
  total.append(std::string_view(R"({"type":"total")"));
  append_json_field(total, "index", position.index);
  fmt::format_to(fmt::appender(total), R"(,"checksum":"{:016x}")", position.checksum);
  append_json_field(total, "timestamp_ns", position.timestamp_ns);
  append_json_field(total, "account_count", account_count);
  append_json_field(total, "hold_count", hold_count);
  append_json_field(total, "available", available);
  append_json_field(total, "held", held);
  for (const auto& [currency, posted] : position.external_balances) currencies[currency].external = posted;
  append_currencies(total, currencies);
  write_standard_output(fmt::to_string(total) + "}\n");
}

void run_list(const ListArguments& arguments) {
  if (arguments.source.config_path.empty() && arguments.source.archive_directories.empty()) {
    throw_error("pass --config F to list a running cluster, --archive D to list an archive or backup, or both");
  }
  exit_on_stop_signal(StopOutcome::kIncomplete);
  report_index_errors("--index", arguments.is_json, [&] { print_listing(arguments); });
}

}  // namespace

void add_list_command(CLI::App& ledger_command) {
  auto arguments = std::make_shared<ListArguments>();
  AuditSource& source = arguments->source;
  CLI::App* command =
      ledger_command.add_subcommand("list", "Print all accounts and open holds at an index, one JSON object per line");
  CLI::Option* config = command->add_option("--config", source.config_path, "The cluster's cluster.toml");
  config->type_name("FILE");
  add_archive_option(*command, source);
  add_decimal_option(*command, "--index", arguments->index, "List the state after this entry; without it, the latest",
                     1, kMaxIndex - 1);
  add_replica_option(*command, source.node_id, "Read from this node only")->needs(config);
  add_json_flag(*command, arguments->is_json);
  command->callback([arguments] { run_list(*arguments); });
}

}  // namespace flatlog
