#pragma once

#include "io/disk.h"
#include "node/replica_view.h"
#include "protocol/status_details.h"
#include "raft/raft.h"
#include "storage/identity/marker.h"

namespace flatlog {

// Keeps log time across process restarts, and reports when the wall clocks disagree with it. The anchor is in the
// marker page, which ends with the boot, as the monotonic clock does.
class ClockKeeper {
 public:
  ClockKeeper(const ReplicaView& replica, MarkerPage& page)
      : replica_(replica), page_(page), record_(page), namespace_record_(page) {}

  // Call before the storage recovers, which writes to the page.
  ClockAnchor recover_anchor();
  void save_anchor(const ClockAnchor& anchor);
  // Also logs when a disagreement starts and ends.
  void fill_details(const Raft& raft, StatusDetails& details);

 private:
  struct NamespaceState {
    Nanoseconds offset_ns = 0;
    // Version 0.2 stores anchors without this state, so it does not apply to those with a higher store count.
    std::uint64_t anchor_store_count = 0;
  };

  const ReplicaView replica_;
  MarkerPage& page_;
  MarkerRecord<ClockAnchor, MarkerPage::kSizeBytes / 2> record_;
  // Of the process that stored the anchor.
  MarkerRecord<NamespaceState, (MarkerPage::kSizeBytes / 2) + 256> namespace_record_;
  Nanoseconds namespace_offset_ns_ = 0;  // Of this process.
  bool is_disagreeing_ = false;
  Nanoseconds last_steady_ns_ = 0;  // The running time at which is_disagreeing_ was last accurate.
};

}  // namespace flatlog
