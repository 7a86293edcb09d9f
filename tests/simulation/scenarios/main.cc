// Runs the scenarios. The argument --mutation=NAME activates a deliberate bug, which must fail one.
#include <gtest/gtest.h>

#include <span>

#include "base/mutation.h"

int main(int argument_count, char** arguments) {
  testing::InitGoogleTest(&argument_count, arguments);
  constexpr std::string_view kPrefix = "--mutation=";
  for (const std::string_view argument : std::span(arguments, argument_count)) {
    if (argument.starts_with(kPrefix)) flatlog::active_mutation = argument.substr(kPrefix.size());
  }
  return RUN_ALL_TESTS();
}
