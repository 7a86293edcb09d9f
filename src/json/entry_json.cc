#include "json/entry_json.h"

#include "json/card_json.h"

namespace flatlog {
namespace {

namespace card = ledger::card;
using ledger::Operation;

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

std::optional<card::Request> decode_card_command(Bytes payload) {
  const std::optional<card::Request> request = card::decode_request(payload);
  return request && is_command(request->operation) ? request : std::nullopt;
}

// Starts a line with the fields from which a reader continues after this entry.
void append_entry_start(fmt::memory_buffer& output, Index index, std::uint64_t checksum) {
  const std::size_t start = output.size();
  append_json_field(output, "index", index);
  output[start] = '{';
  fmt::format_to(fmt::appender(output), FMT_COMPILE(R"(,"checksum":"{:016x}")"), checksum);
}

}  // namespace

void append_hex_field(fmt::memory_buffer& output, std::string_view name, Bytes bytes) {
  fmt::format_to(fmt::appender(output), FMT_COMPILE(",\"{}\":\""), name);
  append_hex(output, bytes);
  output.push_back('"');
}

void append_command_start(fmt::memory_buffer& output, const CommandContext& context, std::uint64_t checksum) {
  append_entry_start(output, context.index, checksum);
  append_json_field(output, "session_id", context.session_id);
  append_json_field(output, "sequence", context.sequence);
  append_json_field(output, "timestamp_ns", context.timestamp_ns);
}

void append_payload(fmt::memory_buffer& output, Bytes payload, bool is_ledger_command) {
  if (!is_ledger_command) return append_hex_field(output, "payload_hex", payload);
  Bytes user_data;
  if (const auto request = ledger::decode_request(payload); request && request->operation <= Operation::kSettle) {
    append_ledger_fields(output, *request);
    user_data = payload.subspan(ledger::kRequestBytes);
  } else if (const auto command = decode_card_command(payload)) {
    append_card_request(output, *command);
    user_data = payload.subspan(card::kRequestBytes);
  } else {
    append_hex_field(output, "payload_hex", payload);
  }
  if (!user_data.empty()) append_hex_field(output, "user_data_hex", user_data);
}

void append_result(fmt::memory_buffer& output, Bytes payload, Bytes result_bytes) {
  if (decode_card_command(payload)) return append_card_result(output, card::decode_result(result_bytes).value());
  const ledger::Result result = ledger::decode_result(result_bytes).value();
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

void append_expiry(fmt::memory_buffer& output, const CommandContext& context, std::uint64_t checksum,
                   const ledger::Expiry& expiry) {
  append_entry_start(output, context.index, checksum);
  append_json_field(output, "timestamp_ns", context.timestamp_ns);
  output.append(std::string_view(R"(,"operation":"expiry")"));
  append_hold_fields(output, expiry.hold);
  append_balance(output, expiry);
  if (expiry.credit_limit != 0) append_json_field(output, "credit_limit", expiry.credit_limit);
}

}  // namespace flatlog
