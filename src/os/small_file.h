// Files that are read and written whole.
#pragma once

#include <filesystem>

#include "flatlog/types.h"

namespace flatlog {

// Fills `buffer` from the start of `path`, as far as the file reaches. Returns false if it does not exist.
bool read_file_prefix(const std::filesystem::path& path, MutableBytes buffer);

// Creates or replaces `path` atomically and durably. If root calls it, the file keeps its owner, so that a service can
// still read it.
void replace_file(const std::filesystem::path& path, Bytes content,
                  std::filesystem::perms mode = std::filesystem::perms{0600});

// Durably overwrites `path` in place, which needs no free space, and is atomic for up to 512 bytes. Returns false
// unless `path` is a writable regular file with the size of `content`, and the write succeeds.
[[nodiscard]] bool overwrite_file(const std::filesystem::path& path, Bytes content);

}  // namespace flatlog
