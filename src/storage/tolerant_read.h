// A block that the device cannot read is corrupt data like any other.
#pragma once

#include "io/disk.h"

namespace flatlog {

// As File::read_at, but returns zeros for each unreadable block, which fail the checksum of whatever it held.
std::size_t read_or_fill_zeros(File& file, std::uint64_t offset, MutableBytes buffer);

}  // namespace flatlog
