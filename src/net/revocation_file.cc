#include "net/revocation_file.h"

#include <fstream>
#include <sstream>
#include <utility>

#include "base/bytes.h"
#include "base/check.h"
#include "base/checksum.h"
#include "os/file_descriptor.h"
#include "os/small_file.h"

namespace flatlog {
namespace {

// Followed by the revocations.
struct FileHeader {
  std::uint64_t checksum = 0;  // Of the revocations, seeded with the sum of the other fields.
  Index index = 0;
  ClusterId cluster_id = 0;
};

}  // namespace

bool merge_revocations(std::vector<CertificateStamp>& revocations, std::span<const CertificateStamp> additions) {
  bool has_changed = false;
  for (const CertificateStamp& addition : additions) {
    const auto position = std::ranges::lower_bound(revocations, addition.name_hash, {}, &CertificateStamp::name_hash);
    if (position == revocations.end() || position->name_hash != addition.name_hash) {
      revocations.insert(position, addition);
    } else if (position->covers(addition)) {
      continue;
    } else {
      *position = addition;
    }
    has_changed = true;
  }
  return has_changed;
}

RevocationFile::RevocationFile(std::filesystem::path path, ClusterId cluster_id)
    : path_(std::move(path)), marker_path_(path_.native() + ".outdated"), cluster_id_(cluster_id) {
  std::error_code error;
  is_outdated_ = std::filesystem::exists(marker_path_, error);
  std::ifstream input(path_, std::ios::binary);
  if (!input && errno == ENOENT) return;
  if (!input) throw_system_error("cannot read {}", path_.native());
  std::ostringstream text;
  text << input.rdbuf();
  const Bytes file = std::as_bytes(std::span(text.view()));
  const auto header = load_extended_struct<FileHeader>(file);
  const Bytes content = file.subspan(std::min(file.size(), sizeof(header)));
  if (header.checksum != compute_checksum(content, header.index + header.cluster_id) ||
      content.size() % sizeof(CertificateStamp) != 0) {
    throw_error("{} is damaged; delete it to take the revocations from the cluster", path_.native());
  }
  if (header.cluster_id != cluster_id_) return;
  std::vector<CertificateStamp> revocations(content.size() / sizeof(CertificateStamp));
  copy_bytes(std::as_writable_bytes(std::span(revocations)), content);
  merge_revocations(revocations_, revocations);
  index_ = header.index;
  is_stored_ = true;
}

void RevocationFile::add_revocations(std::span<const CertificateStamp> revocations, Index index) {
  if (!merge_revocations(revocations_, revocations) && is_stored_) return;
  is_stored_ = false;
  index_ = std::max(index_, index);
  const Bytes content = std::as_bytes(std::span(revocations_));
  std::vector<std::byte> file(sizeof(FileHeader));
  store_struct(file, FileHeader{compute_checksum(content, index_ + cluster_id_), index_, cluster_id_});
  file.insert(file.end(), content.begin(), content.end());
  // It has no secret, and a service must be able to read what root writes.
  replace_file(path_, file, std::filesystem::perms{0644});
  is_stored_ = true;
}

void RevocationFile::set_outdated(bool is_outdated) {
  if (std::exchange(is_outdated_, is_outdated) == is_outdated) return;
  if (is_outdated) return replace_file(marker_path_, {});
  std::error_code error;
  std::filesystem::remove(marker_path_, error);
  if (error) throw_error("cannot delete {}: {}", marker_path_.native(), error.message());
}

}  // namespace flatlog
