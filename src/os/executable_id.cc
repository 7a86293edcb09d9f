#include "os/executable_id.h"

#include <link.h>
#include <unistd.h>

#include <algorithm>
#include <random>
#include <span>
#include <vector>

#include "base/checksum.h"
#include "base/logging.h"
#include "os/small_file.h"

namespace flatlog {
namespace {

constexpr const char* kExecutablePath = "/proc/self/exe";

// Stops at the first object, which is the executable. Debug information follows the segments.
int find_segments_end(dl_phdr_info* object, std::size_t /*size_bytes*/, void* result) {
  auto& end_offset = *static_cast<std::size_t*>(result);
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type == PT_LOAD) end_offset = std::max<std::size_t>(end_offset, segment.p_offset + segment.p_filesz);
  }
  return 1;
}

std::uint64_t draw_random_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

}  // namespace

std::uint64_t compute_executable_id(bool is_embedded) {
  if (is_embedded) return draw_random_id();
  if (eaccess(kExecutablePath, R_OK) != 0) {
    log_message(LogLevel::kWarning,
                "cannot read {} for the build id, so this replica's replies take one more round trip; give its user "
                "read permission",
                kExecutablePath);
    return draw_random_id();
  }
  std::size_t size_bytes = 0;
  dl_iterate_phdr(find_segments_end, &size_bytes);
  // In memory, the data has relocated addresses. Stripping changes the file header.
  std::vector<std::byte> content(size_bytes);
  read_file_prefix(kExecutablePath, content);
  return compute_checksum(Bytes(content).subspan(sizeof(ElfW(Ehdr))), 0);
}

}  // namespace flatlog
