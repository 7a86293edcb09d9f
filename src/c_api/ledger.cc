#include "flatlog/ledger.h"

#include <bit>

#include "flatlog/flatlog.h"

namespace ledger = flatlog::ledger;

static_assert(sizeof(flatlog_ledger_result) == 48);

flatlog_ledger_id flatlog_ledger_generate_id() { return std::bit_cast<flatlog_ledger_id>(ledger::generate_id()); }

flatlog_ledger_request flatlog_ledger_make_request(uint8_t operation, flatlog_ledger_id id, uint64_t account_id,
                                                   uint64_t amount) {
  ledger::Request request{.operation = static_cast<ledger::Operation>(operation),
                          .account_id = account_id,
                          .hold_id = std::bit_cast<ledger::HoldId>(id),
                          .amount = amount};
  if (ledger::lacks_hold_id(request)) return {};
  request.flags = ledger::get_flags(request.operation, request.hold_id);
  return std::bit_cast<flatlog_ledger_request>(request);
}

bool flatlog_ledger_decode_result(const void* bytes, size_t size_bytes, flatlog_ledger_result* result) {
  const flatlog::Bytes input(static_cast<const std::byte*>(bytes), size_bytes);
  const std::optional<ledger::Result> decoded = ledger::decode_result(input);
  if (!decoded || size_bytes == sizeof(flatlog_card_result)) return false;
  *result = {.available = decoded->available, .held = decoded->held, .code = static_cast<uint8_t>(decoded->code)};
  if (const std::optional<ledger::HoldDetails> details = ledger::decode_hold_details(input)) {
    result->hold_state = static_cast<uint8_t>(details->state);
    result->hold_account_id = details->account_id;
    result->hold_amount = details->amount;
    result->hold_deadline_ns = details->deadline_ns;
  }
  return true;
}

bool flatlog_ledger_was_applied(uint8_t operation, uint8_t code) {
  return flatlog_ledger_was_attempt_applied(operation, code, false);
}

bool flatlog_ledger_was_attempt_applied(uint8_t operation, uint8_t code, bool is_first_attempt) {
  return ledger::was_applied(static_cast<ledger::Operation>(operation), static_cast<ledger::ResultCode>(code),
                             is_first_attempt);
}

const char* flatlog_ledger_get_code_name(uint8_t code) { return get_name(static_cast<ledger::ResultCode>(code)); }
