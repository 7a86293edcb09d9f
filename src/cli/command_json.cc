#include "cli/command_json.h"

#include <fmt/compile.h>

#include "base/units.h"
#include "cli/standard_output.h"
#include "json/card_json.h"
#include "json/entry_json.h"
#include "json/json_integer.h"

namespace flatlog {
namespace {

constexpr std::size_t kFlushSizeBytes = 64 * kKibibyte;

}  // namespace

CommandPrinter::CommandPrinter(std::string_view state_machine) : is_ledger_(state_machine == get_ledger_type().name) {}

void CommandPrinter::print_command(const CommittedCommand& command) {
  append_command_start(buffer_, command.context, command.checksum);
  append_payload(buffer_, command.payload, is_ledger_);
  finish_line();
}

void CommandPrinter::print_entry(const Entry& entry) {
  constexpr std::array kTypeNames = {"command",          "no_op",         "membership", "settings",
                                     "register_session", "close_session", "checkpoint"};
  const EntryHeader& header = entry.header;
  append_command_start(buffer_, header.get_command_context(), header.checksum);
  append_json_field(buffer_, "term", header.term);
  fmt::format_to(fmt::appender(buffer_), R"(,"type":"{}")", kTypeNames.at(static_cast<std::size_t>(header.type) - 1));
  append_payload(buffer_, entry.payload, is_ledger_ && header.type == EntryType::kCommand);
  finish_line();
}

void CommandPrinter::print_events(std::span<const AuditEvent> events) {
  for (std::size_t position = 0; position < events.size(); ++position) {
    const AuditEvent& event = events[position];
    if (event.type == AuditEventType::kCommand) {
      append_command_start(buffer_, event.context, event.checksum);
      append_payload(buffer_, event.payload, true);
      append_result(buffer_, event.payload, event.result);
    } else {
      const bool is_last = position + 1 == events.size() || events[position + 1].context.index != event.context.index;
      append_expiry(buffer_, event.context, event.checksum, event.expiry);
      fmt::format_to(fmt::appender(buffer_), FMT_COMPILE(R"(,"last_of_index":{})"), is_last);
    }
    finish_line();
  }
}

void CommandPrinter::print_account(const ledger::AccountRecord& account) {
  buffer_.append(std::string_view(R"({"type":"account")"));
  append_json_field(buffer_, "account", account.account_id);
  append_balance(buffer_, account);
  if (account.version != 0) {
    append_json_field(buffer_, "posted", account.posted);
    append_account_settings(buffer_, account.version, account.currency, account.credit_limit, account.status);
  }
  finish_line();
}

void CommandPrinter::print_hold(const ledger::HoldRecord& hold) {
  buffer_.append(std::string_view(R"({"type":"hold")"));
  append_hold_fields(buffer_, hold);
  finish_line();
}

void CommandPrinter::finish_line() {
  buffer_.append(std::string_view("}\n"));
  if (buffer_.size() >= kFlushSizeBytes) flush_output();
}

void CommandPrinter::flush_output() {
  write_standard_output({buffer_.data(), buffer_.size()});
  buffer_.clear();
}

}  // namespace flatlog
