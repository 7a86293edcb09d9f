#include "cli/command_json.h"

#include <fmt/compile.h>

#include "base/units.h"
#include "cli/card_json.h"
#include "cli/json_integer.h"
#include "cli/standard_output.h"
#include "cli/text_encoding.h"

namespace flatlog {
namespace {

namespace card = ledger::card;
using ledger::Operation;

constexpr std::size_t kFlushSizeBytes = 64 * kKibibyte;

void append_hex_field(fmt::memory_buffer& output, std::string_view name, Bytes bytes) {
  fmt::format_to(fmt::appender(output), FMT_COMPILE(",\"{}\":\""), name);
  append_hex(output, bytes);
  output.push_back('"');
}

void append_ledger_fields(fmt::memory_buffer& output, const ledger::Request& request) {
  const Operation operation = request.operation;
  append_json_name(output, "operation", operation);
  if (operation <= Operation::kHold || request.account_id != 0)
    append_json_field(output, "account", request.account_id);
  if (operation != Operation::kDeposit || request.hold_id != ledger::HoldId{}) {
    append_json_field(output, operation == Operation::kDeposit ? "id" : "hold_id", request.hold_id);
  }
  if (operation != Operation::kRelease || request.amount != 0) append_json_field(output, "amount", request.amount);
  if (operation == Operation::kHold) append_json_field(output, "timeout_ms", request.timeout_ms);
}

template <typename Record>
void append_balance(fmt::memory_buffer& output, const Record& record) {
  append_json_field(output, "available", ledger::get_available_balance(record));
  append_json_field(output, "held", record.held);
}

std::optional<card::Request> decode_card_command(Bytes payload) {
  const std::optional<card::Request> request = card::decode_request(payload);
  return request && is_command(request->operation) ? request : std::nullopt;
}

void append_result(fmt::memory_buffer& output, const AuditEvent& event) {
  if (decode_card_command(event.payload)) return append_card_result(output, card::decode_result(event.result).value());
  const ledger::Result result = ledger::decode_result(event.result).value();
  append_json_name(output, "result", result.code);
  append_json_field(output, "available", ledger::Amount{result.available});
  append_json_field(output, "held", ledger::Amount{result.held});
}

void append_hold_fields(fmt::memory_buffer& output, const ledger::HoldRecord& hold) {
  append_json_field(output, "account", hold.account_id);
  append_json_field(output, "hold_id", hold.hold_id);
  append_json_field(output, "amount", hold.amount);
  append_json_field(output, "deadline_ns", hold.deadline_ns);
  if (!hold.is_card_hold) return;
  append_json_field(output, "captured", hold.captured);
  output.append(std::string_view(R"(,"is_card_hold":true)"));
}

// Starts a line with the fields from which a reader continues after this entry.
void append_entry_start(fmt::memory_buffer& output, Index index, std::uint64_t checksum) {
  const std::size_t start = output.size();
  append_json_field(output, "index", index);
  output[start] = '{';
  fmt::format_to(fmt::appender(output), FMT_COMPILE(R"(,"checksum":"{:016x}")"), checksum);
}

void append_expiry(fmt::memory_buffer& output, const AuditEvent& event, bool is_last_of_index) {
  append_entry_start(output, event.context.index, event.checksum);
  append_json_field(output, "timestamp_ns", event.context.timestamp_ns);
  output.append(std::string_view(R"(,"operation":"expiry")"));
  append_hold_fields(output, event.expiry.hold);
  append_balance(output, event.expiry);
  if (event.expiry.credit_limit != 0) append_json_field(output, "credit_limit", event.expiry.credit_limit);
  fmt::format_to(fmt::appender(output), FMT_COMPILE(R"(,"last_of_index":{})"), is_last_of_index);
}

}  // namespace

CommandPrinter::CommandPrinter(std::string_view state_machine) : is_ledger_(state_machine == get_ledger_type().name) {}

void CommandPrinter::print_command(const CommittedCommand& command) {
  start_line(command.context, command.checksum);
  append_payload(command.payload, is_ledger_);
  finish_line();
}

void CommandPrinter::print_entry(const Entry& entry) {
  constexpr std::array kTypeNames = {"command",          "no_op",         "membership", "settings",
                                     "register_session", "close_session", "checkpoint"};
  const EntryHeader& header = entry.header;
  start_line({header.index, header.timestamp_ns, header.session_id, header.sequence}, header.checksum);
  append_json_field(buffer_, "term", header.term);
  fmt::format_to(fmt::appender(buffer_), R"(,"type":"{}")", kTypeNames.at(static_cast<std::size_t>(header.type) - 1));
  append_payload(entry.payload, is_ledger_ && header.type == EntryType::kCommand);
  finish_line();
}

void CommandPrinter::print_events(std::span<const AuditEvent> events) {
  for (std::size_t position = 0; position < events.size(); ++position) {
    const AuditEvent& event = events[position];
    if (event.type == AuditEventType::kCommand) {
      start_line(event.context, event.checksum);
      append_payload(event.payload, true);
      append_result(buffer_, event);
    } else {
      const bool is_last = position + 1 == events.size() || events[position + 1].context.index != event.context.index;
      append_expiry(buffer_, event, is_last);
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

void CommandPrinter::start_line(const CommandContext& context, std::uint64_t checksum) {
  append_entry_start(buffer_, context.index, checksum);
  append_json_field(buffer_, "session_id", context.session_id);
  append_json_field(buffer_, "sequence", context.sequence);
  append_json_field(buffer_, "timestamp_ns", context.timestamp_ns);
}

void CommandPrinter::append_payload(Bytes payload, bool is_ledger_command) {
  if (!is_ledger_command) return append_hex_field(buffer_, "payload_hex", payload);
  Bytes user_data;
  if (const auto request = ledger::decode_request(payload); request && request->operation <= Operation::kSettle) {
    append_ledger_fields(buffer_, *request);
    user_data = payload.subspan(ledger::kRequestBytes);
  } else if (const auto command = decode_card_command(payload)) {
    append_card_request(buffer_, *command);
    user_data = payload.subspan(card::kRequestBytes);
  } else {
    append_hex_field(buffer_, "payload_hex", payload);
  }
  if (!user_data.empty()) append_hex_field(buffer_, "user_data_hex", user_data);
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
