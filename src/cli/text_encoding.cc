#include "cli/text_encoding.h"

#include <charconv>
#include <cstring>

namespace flatlog {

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

void append_hex(fmt::memory_buffer& output, Bytes bytes) {
  static constexpr auto kDigitPairs = [] {
    constexpr std::string_view kDigits = "0123456789abcdef";
    std::array<std::array<char, 2>, 256> pairs{};
    for (std::size_t value = 0; value < pairs.size(); ++value)
      pairs[value] = {kDigits[value / 16], kDigits[value % 16]};
    return pairs;
  }();
  const std::size_t offset = output.size();
  output.resize(offset + (2 * bytes.size()));
  char* position = output.data() + offset;
  for (const std::byte byte : bytes) {
    std::memcpy(position, kDigitPairs[std::to_integer<std::size_t>(byte)].data(), 2);
    position += 2;
  }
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
