#include "protocol/type_names.h"

#include <gmock/gmock.h>

namespace flatlog {
namespace {

TEST(TypeNamesTest, OversizedNameIsShortenedAndTheOthersStayWhole) {
  const StateMachineType type{.capacity_names = {"", std::string(5000, 'x')},
                              .result_names = {"ok", "", "items_full"},
                              .parameter_names = {"item_timeout_ms"}};
  const StateMachineType decoded = decode_names(encode_names(type));
  EXPECT_THAT(decoded.capacity_names, testing::ElementsAre("", testing::StartsWith("xxx"), "", "", "", ""));
  EXPECT_EQ(decoded.parameter_names, type.parameter_names);
  EXPECT_EQ(decoded.result_names, type.result_names);
}

}  // namespace
}  // namespace flatlog
