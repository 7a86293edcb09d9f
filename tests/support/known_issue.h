// Expected failures: tests of open bugs. Their names start with "KnownIssue".
#pragma once

#include <gtest/gtest.h>

#include <string_view>

namespace flatlog {

// The last statement of such a test, if its outcome can vary between runs. Reports the test as skipped, with
// `symptom`, unless `is_correct` is true.
inline void check_intermittent_issue(bool is_correct, std::string_view symptom) {
  if (!is_correct) GTEST_SKIP() << "Expected failure: " << symptom;
}

// The same for a deterministic test, which fails if `is_correct` is true.
inline void check_known_issue(bool is_correct, std::string_view symptom) {
  EXPECT_FALSE(is_correct) << "The known issue \"" << symptom << "\" no longer occurs. Replace check_known_issue with "
                           << "an assertion, and remove \"KnownIssue\" from the test's name.";
  check_intermittent_issue(is_correct, symptom);
}

}  // namespace flatlog
