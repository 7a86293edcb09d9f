#pragma once

#include <cstdint>

#include "protocol/entry.h"
#include "session/before_image_log.h"
#include "session/replicated_state.h"

namespace flatlog {

// Lets the simulator compare everything that is read through before-images with a second instance.
class SnapshotOracle {
 public:
  virtual ~SnapshotOracle() = default;

  virtual void record_load(const ReplicatedState& serving_state) = 0;
  virtual void record_entry(const Entry& entry) = 0;
  // A view was opened after the last entry.
  virtual void record_view(ViewPurpose purpose) = 0;
  // `checksum` is that of the snapshot's content, or the state checksum.
  virtual void check_view(ViewPurpose purpose, Index index, std::uint64_t checksum) = 0;
};

}  // namespace flatlog
