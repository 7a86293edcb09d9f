#pragma once

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>
#include <cstdlib>

namespace flatlog {

// Checks a RapidCheck property with a fixed seed. The RC_PARAMS environment variable overrides it.
template <typename Property>
void expect_property(Property property) {
  setenv("RC_PARAMS", "seed=1 max_success=200 max_size=400", /*overwrite=*/0);
  EXPECT_TRUE(rc::check(property));
}

// Inside a property: returns a value in [minimum, maximum], whatever the size of the test case.
template <typename T>
T generate_uniform(T minimum, T maximum) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<T>(minimum, maximum + 1));
}

}  // namespace flatlog
