#pragma once

#include "io/disk.h"
#include "protocol/status_details.h"
#include "raft/raft.h"
#include "replica/replica_view.h"
#include "storage/marker.h"

namespace flatlog {

// Keeps log time across process restarts, and reports when the wall clocks disagree with it. The anchor is in the
// marker page, which ends with the boot, as the monotonic clock does.
class ClockKeeper {
 public:
  ClockKeeper(const ReplicaView& replica, MarkerPage& page)
      : replica_(replica), page_(page), record_(page), namespace_offset_record_(page) {}

  // Call before the storage recovers, which writes to the page.
  ClockAnchor recover_anchor();
  void save_anchor(const ClockAnchor& anchor) { record_.store_state(anchor); }
  // Also logs when a disagreement starts and ends.
  void fill_details(const Raft& raft, StatusDetails& details);

 private:
  const ReplicaView replica_;
  MarkerPage& page_;
  MarkerRecord<ClockAnchor, MarkerPage::kSizeBytes / 2> record_;
  // Of the process that stored the anchor.
  MarkerRecord<Nanoseconds, (MarkerPage::kSizeBytes / 2) + 256> namespace_offset_record_;
  bool is_disagreeing_ = false;
  Nanoseconds last_steady_ns_ = 0;  // The running time at which is_disagreeing_ was last accurate.
};

}  // namespace flatlog
