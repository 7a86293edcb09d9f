#pragma once

#include <vector>

#include "stream/entry_stream.h"
#include "stream/log_end.h"

namespace flatlog {

// Finds the membership in the snapshot and the entries of nodes that report none, as those before version 0.3.
class MembershipScan {
 public:
  // Reads at least up to the committed `index`, from where the last call ended. Throws ClusterUnavailable.
  void advance_to_index(EntryStream stream, Index index,
                        Nanoseconds entry_timeout_ns = EntryStreamOptions().unavailable_timeout_ns);
  // Returns the last committed membership, if there is one, and the later ones in `log_ends`.
  [[nodiscard]] std::vector<Membership> list_memberships(const std::vector<LogEnd>& log_ends) const;

 private:
  // Continues after a snapshot, if a node has one at or above `min_index`.
  void skip_to_snapshot(EntryStream& stream, Index min_index);

  Index last_index_ = 0;
  Membership membership_;  // At last_index_.
};

}  // namespace flatlog
