#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "flatlog/types.h"
#include "protocol/certificate_stamp.h"

namespace flatlog {

// Adds `additions` to `revocations`, which has one stamp for each name and is ordered by name_hash. Returns whether it
// has changed.
bool merge_revocations(std::vector<CertificateStamp>& revocations, std::span<const CertificateStamp> additions);

// The list that `admin revoke` writes for the processes that use `tls_directory`.
inline std::filesystem::path get_revocation_path(const std::filesystem::path& tls_directory) {
  return tls_directory / "revocations";
}

// A stored list of revocations, which only grows. Its methods throw Error.
class RevocationFile {
 public:
  // A missing file is an empty list, and so is that of another `cluster_id`, which may be 0 in a directory that belongs
  // to one cluster.
  explicit RevocationFile(std::filesystem::path path, ClusterId cluster_id = 0);

  [[nodiscard]] bool is_stored() const { return is_stored_; }
  [[nodiscard]] const std::vector<CertificateStamp>& get_revocations() const { return revocations_; }
  // `index` is that of the last revocation's entry. Writes the file durably unless it has all of them.
  void add_revocations(std::span<const CertificateStamp> revocations, Index index);

  // Whether the owner has recorded that revocations may be missing. It then withholds its data, also after a restart.
  [[nodiscard]] bool is_outdated() const { return is_outdated_; }
  // The new value holds for this process even if it cannot be stored.
  void set_outdated(bool is_outdated);

 private:
  std::filesystem::path path_;
  std::filesystem::path marker_path_;  // An empty file, which exists while is_outdated_.
  ClusterId cluster_id_;
  std::vector<CertificateStamp> revocations_;
  Index index_ = 0;
  bool is_stored_ = false;
  bool is_outdated_ = false;
};

}  // namespace flatlog
