// Files that are read and written whole.
#pragma once

#include <filesystem>

#include "flatlog/types.h"

namespace flatlog {

// Fills `buffer` from the start of `path`, as far as the file reaches. Returns false if it does not exist.
bool read_file_prefix(const std::filesystem::path& path, MutableBytes buffer);

// Creates or replaces `path` atomically and durably, with mode 0600. If root calls it, the file keeps its owner, so
// that a service can still read it.
void replace_file(const std::filesystem::path& path, Bytes content);

}  // namespace flatlog
