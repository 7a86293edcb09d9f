#include "json/text_encoding.h"

#include <gtest/gtest.h>

namespace flatlog {
namespace {

TEST(TextEncodingTest, HoldIdsRoundTripAtEveryPowerOfTen) {
  for (std::size_t zero_count = 0; zero_count <= 38; ++zero_count) {
    for (const std::string& text : {"1" + std::string(zero_count, '0'), "2" + std::string(zero_count, '9')}) {
      fmt::memory_buffer output;
      append_hold_id(output, parse_hold_id(text).value());
      EXPECT_EQ(fmt::to_string(output), text);
    }
  }
  EXPECT_EQ(parse_hold_id("18446744073709551618"), (ledger::HoldId{.low = 2, .high = 1}));
  EXPECT_EQ(parse_hold_id(""), std::nullopt);
}

TEST(TextEncodingTest, HexRoundTripsEveryByteValueAndLength) {
  std::string bytes;
  std::string expected;
  for (int value = 0; value < 256; ++value) {
    bytes += static_cast<char>(value);
    expected += fmt::format("{:02x}", value);
    fmt::memory_buffer output;
    output.push_back('"');
    append_hex(output, std::as_bytes(std::span(bytes)));
    ASSERT_EQ(fmt::to_string(output), '"' + expected);
    ASSERT_EQ(parse_hex(expected), bytes);
  }
  for (const char* text : {"0", "0x", "-1", " 1"}) EXPECT_EQ(parse_hex(text), std::nullopt) << text;
}

}  // namespace
}  // namespace flatlog
