// How JSON output spells integers. jq and JavaScript read every number as a double, so an integer is a number only
// while a double holds it and its neighbors exactly, and otherwise a decimal string. A 128-bit id is always a string.
#pragma once

#include <fmt/compile.h>

#include <cstdint>

#include "json/text_encoding.h"

namespace flatlog {

template <typename Integer>
constexpr bool is_exact_json_number(Integer value) {
  constexpr Unsigned128 kMaxMagnitude = (Unsigned128{1} << 53) - 1;
  return (value > 0 ? static_cast<Unsigned128>(value) : -static_cast<Unsigned128>(value)) <= kMaxMagnitude;
}

// Appends `,"NAME":` and the value.
template <typename Integer>
void append_json_field(fmt::memory_buffer& output, std::string_view name, Integer value) {
  if (is_exact_json_number(value)) {
    fmt::format_to(fmt::appender(output), FMT_COMPILE(R"(,"{}":{})"), name, value);
  } else {
    fmt::format_to(fmt::appender(output), FMT_COMPILE(R"(,"{}":"{}")"), name, value);
  }
}

inline void append_json_field(fmt::memory_buffer& output, std::string_view name, ledger::HoldId id) {
  fmt::format_to(fmt::appender(output), FMT_COMPILE(R"(,"{}":")"), name);
  append_hold_id(output, id);
  output.push_back('"');
}

// Appends `,"NAME":` and the name of an enumerator.
template <typename Enum>
void append_json_name(fmt::memory_buffer& output, std::string_view name, Enum value) {
  fmt::format_to(fmt::appender(output), FMT_COMPILE(R"(,"{}":"{}")"), name, get_name(value));
}

}  // namespace flatlog
