#include "base/check.h"

#include <cstdio>
#include <cstdlib>

#include "base/exit_deadline.h"

namespace flatlog {

void fail_check(const char* condition, const char* file, int line) {
  arm_exit_deadline([](int /*signal_number*/) { std::abort(); });
  static_cast<void>(std::fprintf(stderr, "%s:%d: CHECK failed: %s\n", file, line, condition));
  std::abort();
}

}  // namespace flatlog
