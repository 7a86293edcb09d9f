#pragma once

#include "io/disk.h"
#include "node/replica_view.h"
#include "protocol/status_details.h"
#include "raft/raft.h"
#include "storage/identity/marker.h"

namespace flatlog {

// Keeps log time across process restarts, and reports when the wall clocks disagree with it. The anchors are in the
// marker page, which ends with the boot, as the monotonic clock does.
class ClockAnchorStore {
 public:
  ClockAnchorStore(const ReplicaView& replica, MarkerPage& page)
      : replica_(replica), record_(page), legacy_record_(page), legacy_namespace_record_(page) {}

  ClockAnchors recover_anchors();
  void save_anchors(const ClockAnchors& anchors);
  // Also logs when a disagreement starts and ends.
  void fill_details(const Raft& raft, StatusDetails& details);

 private:
  struct NamespaceState {
    Nanoseconds offset_ns = 0;  // Of the process that stored the anchors.
    // A higher store count of legacy_record_ shows that an earlier version has run since.
    std::uint64_t legacy_store_count = 0;
  };
  struct State {
    ClockAnchors anchors;
    NamespaceState time_namespace;
  };

  const ReplicaView replica_;
  MarkerRecord<State, (MarkerPage::kSizeBytes / 2) + 512> record_;
  // The two records of version 0.3, for an upgrade from it and a return to it.
  MarkerRecord<ClockAnchor, MarkerPage::kSizeBytes / 2> legacy_record_;
  MarkerRecord<NamespaceState, (MarkerPage::kSizeBytes / 2) + 256> legacy_namespace_record_;
  Nanoseconds namespace_offset_ns_ = 0;  // Of this process.
  bool is_disagreeing_ = false;
  Nanoseconds last_steady_ns_ = 0;  // The running time at which is_disagreeing_ was last accurate.
};

}  // namespace flatlog
