#include <gtest/gtest.h>

#include <array>

#include "flatlog/ledger.h"

namespace flatlog::ledger {
namespace {

TEST(RequestEncodingTest, RefusesAHoldIdOfZero) {
  std::array<std::byte, kRequestBytes> output{};
  for (const Request& request : {make_hold({}, 1, 100), make_release({}), make_settle({}, 1, 100)}) {
    EXPECT_THROW(get_bytes(request), Error);
    EXPECT_THROW(encode_request(request, output), Error);
  }
  encode_request(make_deposit({}, 1, 100), output);
  EXPECT_EQ(decode_request(output), make_deposit({}, 1, 100));
}

}  // namespace
}  // namespace flatlog::ledger
