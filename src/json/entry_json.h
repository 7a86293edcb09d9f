// The JSON fields of committed commands, their results and expiries. The caller closes the object.
#pragma once

#include "flatlog/ledger.h"
#include "json/json_integer.h"

namespace flatlog {

// These two open the object.
void append_command_start(fmt::memory_buffer& output, const CommandContext& context, std::uint64_t checksum);
void append_expiry(fmt::memory_buffer& output, const CommandContext& context, std::uint64_t checksum,
                   const ledger::Expiry& expiry);

// Decodes a valid command of the ledger if `is_ledger_command`, and otherwise appends `payload_hex`.
void append_payload(fmt::memory_buffer& output, Bytes payload, bool is_ledger_command);
// `result_bytes` is the ledger's result of `payload`.
void append_result(fmt::memory_buffer& output, Bytes payload, Bytes result_bytes);
void append_hold_fields(fmt::memory_buffer& output, const ledger::HoldRecord& hold);
void append_hex_field(fmt::memory_buffer& output, std::string_view name, Bytes bytes);

template <typename Record>
void append_balance(fmt::memory_buffer& output, const Record& record) {
  append_json_field(output, "available", ledger::get_available_balance(record));
  append_json_field(output, "held", record.held);
}

}  // namespace flatlog
