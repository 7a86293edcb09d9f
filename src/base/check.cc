#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace flatlog {

void fail_check(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: CHECK failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace flatlog
