#include "cli/time_parser.h"

#include <gtest/gtest.h>

namespace flatlog {
namespace {

TEST(TimeParserTest, ReadsFractionsAndOffsets) {
  EXPECT_EQ(parse_time("1970-01-01T00:00:00Z"), 0);
  EXPECT_EQ(parse_time("2027-01-10T02:00:00Z"), 1'799'546'400'000'000'000);
  EXPECT_EQ(parse_time("2027-01-10T03:30:00.5+01:30"), 1'799'546'400'500'000'000);
  EXPECT_EQ(parse_time("2027-01-09T21:00:00.000000007-05:00"), 1'799'546'400'000'000'007);
}

TEST(TimeParserTest, RefusesAnAmbiguousOrImpossibleTime) {
  for (const char* text :
       {"", "17", "2027-01-10", "2027-01-10T02:00:00", "2027-02-30T02:00:00Z", "2027-01-10T02:00:00.Z",
        "2027-01-10T02:00:00.0123456789Z", "2027-01-10T02:00:00Zx", "9999-01-10T02:00:00Z"}) {
    EXPECT_EQ(parse_time(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace flatlog
