// Where the log of a restored cluster starts. See journal/restored-indexes.md.
#pragma once

#include "base/bytes.h"
#include "base/checksum.h"

namespace flatlog {

// More entries than the old cluster can have committed after the restored one: 42 days at 300,000 a second.
inline constexpr Index kMinRestoreDistance = Index{1} << 40;

// Returns the first index of the cluster `cluster_id` if it was restored up to `next_index` - 1. The indexes that the
// old cluster used after that are never used again, so a consumer that read them gets IndexNotRetained. The hash
// separates two restores of one backup, and lets a consumer at `next_index` recognize that it has missed nothing.
inline Index compute_restored_first_index(Index next_index, ClusterId cluster_id) {
  constexpr Index kHashRange = Index{1} << 44;
  return next_index + kMinRestoreDistance + (compute_checksum(view_bytes(next_index), cluster_id) % kHashRange);
}

}  // namespace flatlog
