#include "simulation/second_instance.h"

#include "session/checksum_output.h"
#include "session/snapshot_buffer.h"
#include "simulation/history.h"

namespace flatlog {

void SecondInstance::record_load(const ReplicatedState& serving_state) {
  SnapshotBuffer buffer;
  serving_state.save_snapshot(buffer);
  state_.load_snapshot(buffer, serving_state.get_term_starts());
}

void SecondInstance::record_view(ViewPurpose purpose) {
  ChecksumOutput content;
  if (purpose == ViewPurpose::kSnapshot) state_.save_snapshot(content);
  expected_checksums_[{purpose, state_.get_applied_id().index}] =
      purpose == ViewPurpose::kSnapshot ? content.get_checksum() : state_.compute_state_checksum();
}

void SecondInstance::check_view(ViewPurpose purpose, Index index, std::uint64_t checksum) {
  require_property(expected_checksums_.at({purpose, index}) == checksum,
                   "the {} at index {} differs from the second instance's",
                   purpose == ViewPurpose::kSnapshot ? "snapshot" : "state checksum", index);
}

}  // namespace flatlog
