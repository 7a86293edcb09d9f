// The text forms of hold ids and opaque bytes.
#pragma once

#include <fmt/format.h>

#include <optional>
#include <string_view>

#include "flatlog/ledger.h"

namespace flatlog {

using Unsigned128 = __uint128_t;

// Returns nullopt unless `text` is a decimal integer below 2^128.
std::optional<ledger::HoldId> parse_hold_id(std::string_view text);

void append_hold_id(fmt::memory_buffer& output, const ledger::HoldId& id);

// Appends two lowercase digits for each byte.
void append_hex(fmt::memory_buffer& output, Bytes bytes);

// Returns nullopt unless `text` is an even number of hexadecimal digits.
std::optional<std::string> parse_hex(std::string_view text);

}  // namespace flatlog
