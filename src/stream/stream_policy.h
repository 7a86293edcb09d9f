// How long a stream waits for nodes, and what it may conclude without them.
#pragma once

#include "flatlog/types.h"

namespace flatlog {

enum class ReaderRole : std::uint8_t {
  kTool,  // It chose its position in this log.
  // The same, and it knows that the next entry is committed.
  kCommittedRangeReader,
  // Its position was saved by an application, possibly from an earlier cluster, and it may skip entries after a gap.
  kSubscriber,
  // A subscriber that accepts every gap. It must not wait for a full node while the others recycle further entries.
  kSkippingSubscriber,
  // These two continue a node's log, and install a snapshot after a gap.
  kFollower,
  kObserver,
};

struct StreamPolicy {
  // It waits for stopped nodes before it reports a gap, and continues from a restored index to the new log's start.
  [[nodiscard]] bool is_subscriber() const {
    return role == ReaderRole::kSubscriber || role == ReaderRole::kSkippingSubscriber;
  }
  // It prefers IndexNotRetained, and so a snapshot, to unverifiable entries from a source that is not current.
  [[nodiscard]] bool is_node() const { return role == ReaderRole::kFollower || role == ReaderRole::kObserver; }
  // The stream throws IndexBeyondLog and LogConflict.
  [[nodiscard]] bool verifies_position() const { return is_subscriber() || is_node(); }
  // A source that stays without the next entry is stale.
  [[nodiscard]] bool expects_entries() const {
    return role == ReaderRole::kCommittedRangeReader || role == ReaderRole::kFollower;
  }
  // A full node that may have the next entry counts as stopped. Otherwise it is awaited without a limit.
  [[nodiscard]] bool skips_full_nodes() const {
    return role == ReaderRole::kSkippingSubscriber || role == ReaderRole::kObserver;
  }

  ReaderRole role = ReaderRole::kTool;
  // See EntryStreamOptions.
  Nanoseconds unavailable_timeout_ns = 0;
  Nanoseconds retention_timeout_ns = 0;
  bool needs_only_commands = false;
};

}  // namespace flatlog
