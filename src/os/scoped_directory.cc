#include "os/scoped_directory.h"

#include <cstdlib>

#include "os/file_descriptor.h"

namespace flatlog {

std::filesystem::path create_unique_directory(const std::filesystem::path& parent, std::string_view name_prefix) {
  std::string path = std::filesystem::absolute(parent / fmt::format("{}-XXXXXX", name_prefix));
  if (mkdtemp(path.data()) == nullptr) throw_system_error("cannot create a directory in {}", parent.string());
  return path;
}

ScopedDirectory::~ScopedDirectory() {
  std::error_code error;
  std::filesystem::remove_all(path_, error);
}

}  // namespace flatlog
