#include "json/text_encoding.h"

#include <fmt/compile.h>

#include <charconv>
#include <cstring>

#include "base/bytes.h"

namespace flatlog {
namespace {

using ByteVector [[gnu::vector_size(16)]] = std::uint8_t;

ByteVector convert_to_digits(ByteVector nibbles) { return nibbles > 9 ? nibbles + ('a' - 10) : nibbles + '0'; }

// fmt would do a 128-bit division for every two digits.
void append_decimal(fmt::memory_buffer& output, Unsigned128 value) {
  constexpr std::uint64_t kTenToThe19 = 10'000'000'000'000'000'000U;
  if (value < kTenToThe19) {
    fmt::format_to(fmt::appender(output), FMT_COMPILE("{}"), static_cast<std::uint64_t>(value));
    return;
  }
  append_decimal(output, value / kTenToThe19);
  fmt::format_to(fmt::appender(output), FMT_COMPILE("{:019}"), static_cast<std::uint64_t>(value % kTenToThe19));
}

}  // namespace

std::optional<ledger::HoldId> parse_hold_id(std::string_view text) {
  if (text.empty()) return std::nullopt;
  Unsigned128 value = 0;
  for (const char digit : text) {
    if (digit < '0' || digit > '9' || __builtin_mul_overflow(value, 10, &value) ||
        __builtin_add_overflow(value, digit - '0', &value)) {
      return std::nullopt;
    }
  }
  return ledger::HoldId{static_cast<std::uint64_t>(value), static_cast<std::uint64_t>(value >> 64)};
}

void append_hold_id(fmt::memory_buffer& output, const ledger::HoldId& id) {
  append_decimal(output, (Unsigned128{id.high} << 64) | id.low);
}

void append_hex(fmt::memory_buffer& output, Bytes bytes) {
  const std::size_t start = output.size();
  output.resize(start + (2 * round_up(bytes.size(), sizeof(ByteVector))));
  for (std::size_t offset = 0; offset < bytes.size(); offset += sizeof(ByteVector)) {
    ByteVector input{};
    if (bytes.size() - offset >= sizeof(input)) {
      std::memcpy(&input, &bytes[offset], sizeof(input));
    } else {
      std::memcpy(&input, &bytes[offset], bytes.size() - offset);
    }
    const ByteVector high = convert_to_digits(input >> 4);
    const ByteVector low = convert_to_digits(input & 15);
    const ByteVector first = __builtin_shufflevector(high, low, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    const ByteVector second =
        __builtin_shufflevector(high, low, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
    std::memcpy(&output[start + (2 * offset)], &first, sizeof(first));
    std::memcpy(&output[start + (2 * offset) + sizeof(first)], &second, sizeof(second));
  }
  output.resize(start + (2 * bytes.size()));
}

std::optional<std::string> parse_hex(std::string_view text) {
  if (text.size() % 2 != 0) return std::nullopt;
  std::string bytes;
  for (std::size_t offset = 0; offset < text.size(); offset += 2) {
    unsigned char value = 0;
    const char* start = &text[offset];
    if (std::from_chars(start, start + 2, value, 16).ptr != start + 2) return std::nullopt;
    bytes += static_cast<char>(value);
  }
  return bytes;
}

}  // namespace flatlog
