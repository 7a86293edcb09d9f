#include "events/stream_origin.h"

#include <random>

#include "base/checksum.h"
#include "base/logging.h"
#include "os/small_file.h"

namespace flatlog::events {
namespace {

constexpr std::string_view kFileName = "origin";

struct OriginFile {
  std::uint64_t checksum = 0;
  StreamOrigin origin;
};

}  // namespace

StreamOrigin create_origin(const std::filesystem::path& directory) {
  std::random_device random;
  const StreamOrigin origin{.stream_id = std::uniform_int_distribution<std::uint64_t>(1)(random)};
  save_origin(directory, origin);
  return origin;
}

StreamOrigin load_origin(const std::filesystem::path& directory) {
  OriginFile file;
  if (!read_file_prefix(directory / kFileName, view_mutable_bytes(file))) return {};
  if (file.checksum == compute_checksum(view_bytes(file.origin))) return file.origin;
  log_message(LogLevel::kWarning, "replacing the damaged file {}", (directory / kFileName).native());
  return create_origin(directory);
}

void save_origin(const std::filesystem::path& directory, const StreamOrigin& origin) {
  replace_file(directory / kFileName, view_bytes(OriginFile{compute_checksum(view_bytes(origin)), origin}));
}

}  // namespace flatlog::events
