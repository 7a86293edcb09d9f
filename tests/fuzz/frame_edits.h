// Turns a fuzzer's input into small edits of valid frames, which reach deeper than arbitrary bytes do.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/bytes.h"

namespace flatlog {

// Removes a T from the start of `input`, and pads it with zeros if `input` is shorter.
template <FixedLayout T>
T take_value(Bytes& input) {
  T value{};
  const std::size_t size_bytes = std::min(input.size(), sizeof(T));
  copy_bytes(view_mutable_bytes(value), input.first(size_bytes));
  input = input.subspan(size_bytes);
  return value;
}

inline void append_bytes(std::vector<std::byte>& frame, Bytes bytes) {
  frame.insert(frame.end(), bytes.begin(), bytes.end());
}

// Overwrites up to 7 runs of up to 8 bytes, and sometimes changes the size of `frame`.
inline void edit_frame(std::vector<std::byte>& frame, Bytes& input) {
  const auto choice = take_value<std::uint8_t>(input);
  for (int count = choice % 8; count > 0 && !frame.empty(); --count) {
    const std::size_t offset = take_value<std::uint16_t>(input) % frame.size();
    const std::size_t size_bytes = 1 + take_value<std::uint8_t>(input) % 8;
    for (std::byte& byte : MutableBytes(frame).subspan(offset, std::min(size_bytes, frame.size() - offset))) {
      byte = take_value<std::byte>(input);
    }
  }
  if (choice >= 224) frame.resize(take_value<std::uint16_t>(input) % (2 * frame.size() + 2));
}

}  // namespace flatlog
