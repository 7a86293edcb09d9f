// Hexadecimal text, as used in tests/vectors.
#pragma once

#include <fmt/core.h>

#include <string>
#include <vector>

#include "flatlog/types.h"

namespace flatlog {

inline std::string encode_hex(Bytes bytes) {
  std::string text;
  for (const std::byte value : bytes) text += fmt::format("{:02x}", static_cast<unsigned>(value));
  return text;
}

inline std::vector<std::byte> decode_hex(const std::string& text) {
  std::vector<std::byte> bytes;
  for (std::size_t offset = 0; offset < text.size(); offset += 2) {
    bytes.push_back(static_cast<std::byte>(std::stoi(text.substr(offset, 2), nullptr, 16)));
  }
  return bytes;
}

}  // namespace flatlog
