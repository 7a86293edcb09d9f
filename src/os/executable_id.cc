#include "os/executable_id.h"

#include <link.h>
#include <unistd.h>

#include <algorithm>
#include <random>
#include <span>
#include <string>
#include <vector>

#include "base/checksum.h"
#include "base/logging.h"
#include "os/small_file.h"

namespace flatlog {
namespace {

constexpr const char* kExecutablePath = "/proc/self/exe";

struct LoadedObject {
  std::string path;
  std::size_t size_bytes = 0;  // Up to the end of its segments. Debug information follows them.
};

int append_object(dl_phdr_info* object, std::size_t /*size_bytes*/, void* result) {
  auto& objects = *static_cast<std::vector<LoadedObject>*>(result);
  LoadedObject loaded{.path = objects.empty() ? kExecutablePath : object->dlpi_name};
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD) continue;
    loaded.size_bytes = std::max<std::size_t>(loaded.size_bytes, segment.p_offset + segment.p_filesz);
  }
  objects.push_back(std::move(loaded));
  return 0;
}

// The first is the executable.
std::vector<LoadedObject> list_loaded_objects() {
  std::vector<LoadedObject> objects;
  dl_iterate_phdr(append_object, &objects);
  return objects;
}

// In memory, the data has relocated addresses. Stripping changes the file header.
std::uint64_t compute_object_checksum(const LoadedObject& object, std::uint64_t seed) {
  std::vector<std::byte> content(object.size_bytes);
  read_file_prefix(object.path, content);
  return compute_checksum(Bytes(content).subspan(sizeof(ElfW(Ehdr))), seed);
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
  return compute_executable_checksum();
}

std::uint64_t compute_executable_checksum() {
  if (eaccess(kExecutablePath, R_OK) == 0) return compute_object_checksum(list_loaded_objects().front(), 0);
  log_message(
      LogLevel::kWarning,
      "cannot read {}, so this node cannot recognize a rollback of its executable; give its user read permission",
      kExecutablePath);
  return 0;
}

std::uint64_t compute_library_checksum() {
  const std::vector<LoadedObject> objects = list_loaded_objects();
  std::uint64_t checksum = 0;
  // The vDSO has no file.
  for (const LoadedObject& object : std::span(objects).subspan(1)) {
    if (eaccess(object.path.c_str(), R_OK) == 0) checksum = compute_object_checksum(object, checksum);
  }
  return checksum;
}

}  // namespace flatlog
