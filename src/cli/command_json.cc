#include "cli/command_json.h"

#include <fmt/compile.h>

#include "base/units.h"
#include "cli/standard_output.h"
#include "cli/text_encoding.h"

namespace flatlog {
namespace {

using ledger::Operation;

constexpr std::size_t kFlushSizeBytes = 64 * kKibibyte;

void append_hex_field(fmt::memory_buffer& output, std::string_view name, Bytes bytes) {
  fmt::format_to(fmt::appender(output), FMT_COMPILE(",\"{}\":\""), name);
  append_hex(output, bytes);
  output.push_back('"');
}

void append_ledger_fields(fmt::memory_buffer& output, const ledger::Request& request, Bytes user_data) {
  const fmt::appender appender(output);
  const Operation operation = request.operation;
  fmt::format_to(appender, FMT_COMPILE(",\"operation\":\"{}\""), get_name(operation));
  if (operation == Operation::kDeposit || operation == Operation::kHold) {
    fmt::format_to(appender, FMT_COMPILE(",\"account\":{}"), request.account_id);
  }
  if (operation != Operation::kDeposit) {
    output.append(std::string_view(",\"hold_id\":"));
    append_hold_id(output, request.hold_id);
  }
  if (operation != Operation::kRelease) fmt::format_to(appender, FMT_COMPILE(",\"amount\":{}"), request.amount);
  if (operation == Operation::kHold) fmt::format_to(appender, FMT_COMPILE(",\"timeout_ms\":{}"), request.timeout_ms);
  if (!user_data.empty()) append_hex_field(output, "user_data_hex", user_data);
}

}  // namespace

CommandPrinter::CommandPrinter(std::string_view state_machine) : is_ledger_(state_machine == get_ledger_type().name) {}

void CommandPrinter::print_command(const CommittedCommand& command) {
  start_line(command.context);
  finish_line(command.payload, is_ledger_);
}

void CommandPrinter::print_entry(const Entry& entry) {
  constexpr std::array kTypeNames = {"command",          "no_op",         "membership", "settings",
                                     "register_session", "close_session", "checkpoint"};
  const EntryHeader& header = entry.header;
  start_line({header.index, header.timestamp_ns, header.session_id, header.sequence});
  fmt::format_to(fmt::appender(buffer_), R"(,"term":{},"type":"{}")", header.term,
                 kTypeNames.at(static_cast<std::size_t>(header.type) - 1));
  finish_line(entry.payload, is_ledger_ && header.type == EntryType::kCommand);
}

void CommandPrinter::start_line(const CommandContext& context) {
  fmt::format_to(fmt::appender(buffer_), FMT_COMPILE(R"({{"index":{},"session_id":{},"sequence":{},"timestamp_ns":{})"),
                 context.index, context.session_id, context.sequence, context.timestamp_ns);
}

void CommandPrinter::finish_line(Bytes payload, bool is_ledger_command) {
  const auto request = is_ledger_command ? ledger::decode_request(payload) : std::nullopt;
  if (request && request->operation <= Operation::kSettle) {
    append_ledger_fields(buffer_, *request, payload.subspan(ledger::kRequestBytes));
  } else {
    append_hex_field(buffer_, "payload_hex", payload);
  }
  buffer_.append(std::string_view("}\n"));
  if (buffer_.size() >= kFlushSizeBytes) flush_output();
}

void CommandPrinter::flush_output() {
  write_standard_output({buffer_.data(), buffer_.size()});
  buffer_.clear();
}

}  // namespace flatlog
