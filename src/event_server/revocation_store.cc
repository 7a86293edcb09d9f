#include "event_server/revocation_store.h"

#include "base/bytes.h"
#include "base/checksum.h"
#include "os/small_file.h"

namespace flatlog::events {
namespace {

// Followed by the revocations.
struct FileHeader {
  std::uint64_t checksum = 0;  // Of the revocations, seeded with the index.
  Index index = 0;
};

}  // namespace

RevocationStore::RevocationStore(const std::filesystem::path& directory, service::Transport& transport)
    : path_(directory / "revocations"), transport_(transport) {
  if (!std::filesystem::exists(path_)) return;
  std::vector<std::byte> file(std::max<std::size_t>(std::filesystem::file_size(path_), sizeof(FileHeader)));
  read_file_prefix(path_, file);
  const auto header = load_struct<FileHeader>(file);
  const Bytes content = Bytes(file).subspan(sizeof(header));
  if (header.checksum != compute_checksum(content, header.index)) {
    throw_error("{} is damaged; delete it to take the revocations from the cluster", path_.native());
  }
  std::vector<CertificateStamp> revocations(content.size() / sizeof(CertificateStamp));
  copy_bytes(std::as_writable_bytes(std::span(revocations)), content);
  transport_.set_revocations(std::move(revocations));
  index_ = header.index;
}

void RevocationStore::update_revocations(const OperatorRecords& records, bool is_current) {
  const Index index = records.get_revocation_index();
  if (index_ ? index <= *index_ : !is_current) return;
  const std::span revocations = records.get_revocations();
  const Bytes content = std::as_bytes(revocations);
  std::vector<std::byte> file(sizeof(FileHeader));
  store_struct(file, FileHeader{compute_checksum(content, index), index});
  file.insert(file.end(), content.begin(), content.end());
  replace_file(path_, file);
  transport_.set_revocations({revocations.begin(), revocations.end()});
  index_ = index;
}

}  // namespace flatlog::events
