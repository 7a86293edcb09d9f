// Validation and decoding of card requests. Inline, for the hot path.
#pragma once

#include <limits>

#include "base/bytes.h"
#include "flatlog/ledger_card.h"

namespace flatlog::ledger::card {

inline constexpr const char* kUnusedFieldError = "a field that the operation does not use is not 0";

constexpr const char* find_message_error(const EncodedRequest& request) {
  const auto has_flags = [&](unsigned flags) { return (request.flags & flags) == flags; };
  if (request.operation == Operation::kPost) {
    if (request.flags > (kForce | kPartial | kFinal | kReverse | kBatch)) return "flags has an unknown bit";
    if (request.argument == request.account_id) return "counterparty_id equals account_id";
  } else {
    const unsigned valid_flags = kForce | kBatch | (request.operation == Operation::kHold ? kPartial | kReverse : 0);
    if ((request.flags & ~valid_flags) != 0) return "flags has a bit that the operation does not support";
    if (request.hold_id == Id{}) return "hold_id is 0";
    if (request.argument > std::numeric_limits<std::uint32_t>::max()) return "timeout_s is above 2^32 - 1";
  }
  if (has_flags(kForce | kPartial)) return "flags has both force and partial";
  if (!has_flags(kBatch)) return request.id == Id{} ? "id is 0" : nullptr;
  if (has_flags(kReverse)) return "flags has both reverse and batch";
  if (get_batch_id(request.id) == Id{}) return "the batch id is 0, or make_row_id got one whose low 32 bits are not 0";
  return get_row_number(request.id) - 1 >= kMaxRowNumber ? "the row number is not from 1 to 1000000000" : nullptr;
}

constexpr const char* find_encoding_error(const EncodedRequest& request) {
  if (request.currency > kMaxCurrency) return "currency is above 999";
  if (request.amount_or_credit_limit > kMaxBalance) return "amount or credit_limit is above 2^63 - 1";
  if (is_message(request.operation)) return find_message_error(request);
  EncodedRequest used_fields{.operation = request.operation};
  switch (request.operation) {
    case Operation::kSetAccount:
      if (request.argument > static_cast<unsigned>(AccountStatus::kClosed)) return "status is unknown";
      return request.flags != 0 || request.id.low >> 32 != 0 || request.id.high != 0 || request.hold_id != Id{}
                 ? kUnusedFieldError
                 : nullptr;
    case Operation::kGetHold:
      used_fields.hold_id = request.hold_id;
      [[fallthrough]];
    case Operation::kGetAccount:
      used_fields.account_id = request.account_id;
      break;
    case Operation::kGetOutcome:
      used_fields.origin_time_or_version = request.origin_time_or_version;
      [[fallthrough]];
    case Operation::kGetBatch:
      used_fields.id = request.id;
      break;
    default:
      return "operation is unknown";
  }
  return used_fields == request ? nullptr : kUnusedFieldError;
}

inline bool has_request_size(Bytes bytes) { return bytes.size() >= kRequestBytes && bytes.size() <= kMaxRequestBytes; }

// Loads field by field, so that the request stays in registers. Precondition: has_request_size(bytes).
inline EncodedRequest load_request(Bytes bytes) {
  const auto load_word = [&](std::size_t index) { return load_struct<std::uint64_t>(bytes.subspan(8 * index, 8)); };
  const std::uint64_t header = load_word(0);
  return {.operation = static_cast<Operation>(header & 0xFF),
          .flags = static_cast<std::uint8_t>(header >> 8),
          .currency = static_cast<Currency>(header >> 16),
          .origin_time_or_version = static_cast<std::uint32_t>(header >> 32),
          .account_id = load_word(1),
          .hold_id = {load_word(2), load_word(3)},
          .amount_or_credit_limit = load_word(4),
          .id = {load_word(5), load_word(6)},
          .argument = load_word(7)};
}

// The inverse of encode_request. Precondition: `encoded` is valid.
constexpr Request expand_request(const EncodedRequest& encoded) {
  if (encoded.operation == Operation::kSetAccount) {
    return {.operation = encoded.operation,
            .account_id = encoded.account_id,
            .currency = encoded.currency,
            .version = encoded.origin_time_or_version,
            .credit_limit = encoded.amount_or_credit_limit,
            .status = static_cast<AccountStatus>(encoded.argument),
            .expected_next_version = static_cast<std::uint32_t>(encoded.id.low)};
  }
  const bool is_post = encoded.operation == Operation::kPost;
  return {.operation = encoded.operation,
          .flags = encoded.flags,
          .id = {encoded.id.low, encoded.id.high},
          .origin_time_s = encoded.origin_time_or_version,
          .account_id = encoded.account_id,
          .counterparty_id = is_post ? encoded.argument : 0,
          .hold_id = {encoded.hold_id.low, encoded.hold_id.high},
          .amount = encoded.amount_or_credit_limit,
          .currency = encoded.currency,
          .timeout_s = is_post ? 0 : static_cast<std::uint32_t>(encoded.argument)};
}

}  // namespace flatlog::ledger::card
