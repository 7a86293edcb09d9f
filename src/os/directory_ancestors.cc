#include "os/directory_ancestors.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>

namespace flatlog {

namespace fs = std::filesystem;

DirectoryAncestors::DirectoryAncestors(const fs::path& path, const FileDescriptor& directory)
    : descriptor_(directory.get()), link_path_("/proc/self/fd/" + std::to_string(descriptor_)) {
  fs::path ancestor = (fs::absolute(path).lexically_normal() / "").parent_path();
  if (std::error_code error; fs::canonical(path, error) != ancestor) return;
  for (fs::path upward_path; ancestor.has_relative_path(); ancestor = ancestor.parent_path(), upward_path /= "..") {
    components_.push_back({ancestor, upward_path.empty() ? ".." / ancestor.filename() : upward_path,
                           read_inode_status(AT_FDCWD, ancestor.c_str()).value_or(InodeStatus{}).id});
  }
}

bool DirectoryAncestors::is_path_unchanged() const {
  std::array<char, PATH_MAX + 1> path{};
  if (components_.empty() || readlink(link_path_.c_str(), path.data(), PATH_MAX) < 0) return false;
  if (components_.front().absolute_path != path.data()) return false;
  return std::ranges::all_of(components_, [&](const Component& component) {
    std::optional<InodeStatus> status = read_inode_status(AT_FDCWD, component.absolute_path.c_str());
    if (!status) status = read_inode_status(descriptor_, component.relative_path.c_str());
    return status && status->id == component.id;
  });
}

}  // namespace flatlog
