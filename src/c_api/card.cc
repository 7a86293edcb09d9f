#include <bit>

#include "flatlog/flatlog.h"
#include "flatlog/ledger_card.h"

namespace card = flatlog::ledger::card;

static_assert(sizeof(flatlog_card_request) == 88);

namespace {

flatlog::Bytes view_input(const void* bytes, size_t size_bytes) {
  return {static_cast<const std::byte*>(bytes), size_bytes};
}

// The C and C++ structs have the same field names.
template <typename Target, typename Source>
Target convert_request(const Source& source) {
  Target target{};
  const auto copy_field = []<typename Field>(Field& field, auto value) { field = std::bit_cast<Field>(value); };
  copy_field(target.operation, source.operation);
  copy_field(target.flags, source.flags);
  copy_field(target.id, source.id);
  copy_field(target.origin_time_s, source.origin_time_s);
  copy_field(target.account_id, source.account_id);
  copy_field(target.counterparty_id, source.counterparty_id);
  copy_field(target.hold_id, source.hold_id);
  copy_field(target.amount, source.amount);
  copy_field(target.currency, source.currency);
  copy_field(target.timeout_s, source.timeout_s);
  copy_field(target.version, source.version);
  copy_field(target.credit_limit, source.credit_limit);
  copy_field(target.status, source.status);
  return target;
}

template <typename ResultType, typename Output>
bool decode_result(const void* bytes, size_t size_bytes, Output* output) {
  const std::optional<ResultType> result = card::decode_result<ResultType>(view_input(bytes, size_bytes));
  if (result) *output = std::bit_cast<Output>(*result);
  return result.has_value();
}

}  // namespace

flatlog_ledger_id flatlog_card_derive_id(const void* key, size_t size_bytes) {
  return std::bit_cast<flatlog_ledger_id>(card::derive_id(view_input(key, size_bytes)));
}

flatlog_ledger_id flatlog_card_make_row_id(flatlog_ledger_id batch_id, uint32_t row_number) {
  return std::bit_cast<flatlog_ledger_id>(card::make_row_id(std::bit_cast<card::Id>(batch_id), row_number));
}

const char* flatlog_card_get_request_error(flatlog_card_request request) {
  return card::get_request_error(convert_request<card::Request>(request));
}

flatlog_card_payload flatlog_card_encode_request(flatlog_card_request request) {
  const auto fields = convert_request<card::Request>(request);
  if (card::get_request_error(fields) != nullptr) return {};
  return std::bit_cast<flatlog_card_payload>(card::encode_request(fields));
}

flatlog_card_request flatlog_card_decode_request(const void* bytes, size_t size_bytes) {
  return convert_request<flatlog_card_request>(
      card::decode_request(view_input(bytes, size_bytes)).value_or(card::Request{}));
}

bool flatlog_card_decode_result(const void* bytes, size_t size_bytes, flatlog_card_result* result) {
  return decode_result<card::Result>(bytes, size_bytes, result);
}

bool flatlog_card_decode_account(const void* bytes, size_t size_bytes, flatlog_card_account* account) {
  return decode_result<card::AccountResult>(bytes, size_bytes, account);
}

bool flatlog_card_decode_hold(const void* bytes, size_t size_bytes, flatlog_card_hold* hold) {
  return decode_result<card::HoldResult>(bytes, size_bytes, hold);
}

bool flatlog_card_decode_outcome(const void* bytes, size_t size_bytes, flatlog_card_outcome* outcome) {
  return decode_result<card::OutcomeResult>(bytes, size_bytes, outcome);
}

bool flatlog_card_decode_batch(const void* bytes, size_t size_bytes, flatlog_card_batch* batch) {
  return decode_result<card::BatchResult>(bytes, size_bytes, batch);
}
