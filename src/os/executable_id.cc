#include "os/executable_id.h"

#include <link.h>
#include <sys/auxv.h>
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

int append_object(dl_phdr_info* object, std::size_t /*size_bytes*/, void* objects) {
  static_cast<std::vector<dl_phdr_info>*>(objects)->push_back(*object);
  return 0;
}

}  // namespace

std::uint64_t compute_executable_id(bool includes_libraries) {
  std::vector<dl_phdr_info> objects;
  dl_iterate_phdr(append_object, &objects);
  std::uint64_t checksum = 0;
  for (const dl_phdr_info& object : objects) {
    const bool is_executable = &object == objects.data();
    const bool is_vdso = object.dlpi_addr == getauxval(AT_SYSINFO_EHDR);
    if (!is_executable && (!includes_libraries || is_vdso)) continue;
    std::size_t size_bytes = 0;  // Debug information follows the segments.
    for (const ElfW(Phdr) & segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
      if (segment.p_type != PT_LOAD) continue;
      size_bytes = std::max<std::size_t>(size_bytes, segment.p_offset + segment.p_filesz);
    }
    const char* path = is_executable ? "/proc/self/exe" : object.dlpi_name;
    if (eaccess(path, R_OK) != 0) {
      log_message(LogLevel::kWarning,
                  "cannot read {} for the build id, so this replica's replies take one more round trip; give its user "
                  "read permission",
                  path);
      std::random_device device;
      return std::uniform_int_distribution<std::uint64_t>()(device);
    }
    // In memory, the data has relocated addresses. Stripping changes the file header.
    std::vector<std::byte> content(size_bytes);
    read_file_prefix(path, content);
    checksum = compute_checksum(Bytes(content).subspan(sizeof(ElfW(Ehdr))), checksum);
  }
  return checksum;
}

}  // namespace flatlog
