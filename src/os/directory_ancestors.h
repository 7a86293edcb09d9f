#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "os/inode_status.h"

namespace flatlog {

// Verifies the path of an open directory after this process has lost the permission to search one of its ancestors.
// EACCES alone proves nothing, because a volume that is mounted over an ancestor can cause it too.
class DirectoryAncestors {
 public:
  // `directory` was opened as `path`, and must outlive this object.
  DirectoryAncestors(const std::filesystem::path& path, const FileDescriptor& directory);

  // Returns whether no component was renamed, deleted or mounted over. Returns false if that cannot be verified: the
  // path has a symbolic link, or the parent or several ancestors cannot be searched. Does not allocate.
  [[nodiscard]] bool is_path_unchanged() const;

 private:
  struct Component {
    std::string absolute_path;
    std::string relative_path;  // From the directory. Its last step crosses a mount, as ".." does and "." does not.
    InodeId id;
  };

  int descriptor_;
  std::string link_path_;
  std::vector<Component> components_;  // From the directory upward.
};

}  // namespace flatlog
