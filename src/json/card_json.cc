#include "json/card_json.h"

#include <utility>

#include "json/json_integer.h"

namespace flatlog {
namespace {

namespace card = ledger::card;

template <typename ResultType>
void append_balances(fmt::memory_buffer& output, const ResultType& result) {
  append_json_field(output, "posted", result.posted);
  append_json_field(output, "held", result.held);
  append_json_field(output, "available", result.available);
}

void append_flags(fmt::memory_buffer& output, const card::Request& request) {
  output.append(std::string_view(R"(,"flags":[)"));
  const char* separator = "";
  for (const auto& [flag, name] : kCardFlagNames) {
    if (request.has_flag(flag))
      fmt::format_to(fmt::appender(output), FMT_COMPILE(R"({}"{}")"), std::exchange(separator, ","), name);
  }
  output.push_back(']');
}

}  // namespace

void append_account_settings(fmt::memory_buffer& output, std::uint32_t version, ledger::Currency currency,
                             ledger::Amount credit_limit, ledger::AccountStatus status) {
  append_json_field(output, "version", version);
  append_json_field(output, "currency", currency);
  append_json_field(output, "credit_limit", credit_limit);
  append_json_name(output, "account_status", status);
}

void append_card_request(fmt::memory_buffer& output, const card::Request& request) {
  append_json_name(output, "operation", request.operation);
  append_json_field(output, "account", request.account_id);
  if (request.operation == card::Operation::kSetAccount) {
    append_account_settings(output, request.version, request.currency, request.credit_limit, request.status);
    if (request.expected_next_version != 0)
      append_json_field(output, "expected_next_version", request.expected_next_version);
    return;
  }
  const bool is_post = request.operation == card::Operation::kPost;
  if (is_post) append_json_field(output, "counterparty", request.counterparty_id);
  append_json_field(output, "id", request.id);
  if (request.has_flag(card::kBatch)) append_json_field(output, "row", card::get_row_number(request.id));
  append_json_field(output, "origin_time_s", request.origin_time_s);
  if (request.hold_id != card::Id{}) append_json_field(output, "hold_id", request.hold_id);
  append_json_field(output, "amount", request.amount);
  append_json_field(output, "currency", request.currency);
  if (!is_post) append_json_field(output, "timeout_s", request.timeout_s);
  append_flags(output, request);
}

void append_card_result(fmt::memory_buffer& output, const card::Result& result) {
  append_json_name(output, "result", result.code);
  fmt::format_to(fmt::appender(output), FMT_COMPILE(R"(,"is_repeat":{},"hold_was_open":{})"),
                 result.has_flag(card::kIsRepeat), result.has_flag(card::kHoldWasOpen));
  append_json_field(output, "applied_amount", result.applied_amount);
  if (result.has_flag(card::kHasBalances)) append_balances(output, result);
  append_json_field(output, "hold_remaining", result.hold_remaining);
  append_json_field(output, "original_index", result.original_index);
}

void append_card_result(fmt::memory_buffer& output, const card::AccountResult& result) {
  append_json_name(output, "result", result.code);
  if (result.code != ledger::ResultCode::kOk) return;
  append_balances(output, result);
  append_account_settings(output, result.version, result.currency, result.credit_limit, result.status);
}

void append_card_result(fmt::memory_buffer& output, const card::HoldResult& result) {
  append_json_name(output, "result", result.code);
  if (result.code != ledger::ResultCode::kOk) return;
  append_json_field(output, "remaining", result.remaining);
  append_json_field(output, "captured", result.captured);
  append_json_field(output, "deadline_s", result.deadline_s);
}

void append_card_result(fmt::memory_buffer& output, const card::OutcomeResult& result) {
  append_json_name(output, "result", result.code);
  if (result.code != ledger::ResultCode::kOk) return;
  append_json_name(output, "outcome", result.outcome_code);
  append_json_field(output, "applied_amount", result.applied_amount);
  append_json_field(output, "original_index", result.original_index);
}

void append_card_result(fmt::memory_buffer& output, const card::BatchResult& result) {
  append_json_name(output, "result", result.code);
  if (result.code != ledger::ResultCode::kOk) return;
  append_json_field(output, "next_row", result.next_row);
  append_json_field(output, "applied_count", result.applied_count);
  append_json_field(output, "applied_sum", result.applied_sum);
  append_json_field(output, "declined_count", result.declined_count);
  append_json_field(output, "declined_sum", result.declined_sum);
}

}  // namespace flatlog
