#include "os/descriptor_limit.h"

#include <sys/resource.h>

#include "base/check.h"
#include "os/file_descriptor.h"

namespace flatlog {

std::size_t raise_descriptor_limit(std::size_t descriptor_count, std::string_view key) {
  rlimit limit{};
  CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  if (descriptor_count > limit.rlim_max) {
    throw_error(
        "{} file descriptors are needed, but the hard limit is {}; raise it (ulimit -Hn, or LimitNOFILE in "
        "systemd){}{}",
        descriptor_count, limit.rlim_max, key.empty() ? "" : " or lower ", key);
  }
  limit.rlim_cur = limit.rlim_max;
  if (setrlimit(RLIMIT_NOFILE, &limit) != 0) throw_system_error("cannot raise RLIMIT_NOFILE to {}", limit.rlim_max);
  return limit.rlim_max;
}

}  // namespace flatlog
