// Expected failures: tests of open bugs. Their names start with "KnownIssue".
#pragma once

#include <gtest/gtest.h>

#include <string_view>

namespace flatlog {

// The last statement of such a test. Reports the test as skipped, with `symptom`, unless `is_correct` is true.
inline void check_known_issue(bool is_correct, std::string_view symptom) {
  if (!is_correct) GTEST_SKIP() << "Expected failure: " << symptom;
}

}  // namespace flatlog
