#pragma once

#include <map>
#include <utility>

#include "config/config.h"
#include "node/snapshot/snapshot_oracle.h"

namespace flatlog {

// Applies the serving instance's entries to an instance without before-images, and requires that every snapshot and
// state checksum of the former equals that of the latter.
class SecondInstance final : public SnapshotOracle {
 public:
  SecondInstance(const Config& config, const StateMachineType& type, Arena& arena)
      : state_(type, config.state_machine_options, {config.max_sessions, config.max_window_slots}, arena) {}

  void record_load(const ReplicatedState& serving_state) override;
  void record_entry(const Entry& entry) override { state_.apply_entry(entry); }
  void record_view(ViewPurpose purpose) override;
  void check_view(ViewPurpose purpose, Index index, std::uint64_t checksum) override;

 private:
  ReplicatedState state_;
  std::map<std::pair<ViewPurpose, Index>, std::uint64_t> expected_checksums_;
};

}  // namespace flatlog
