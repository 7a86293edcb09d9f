#pragma once

#include <memory>

#include "session/replicated_state.h"

namespace flatlog {

// A copy of the replicas' state that takes its capacities from the log, and so needs no configuration.
class GrowingState {
 public:
  // `type` outlives it.
  explicit GrowingState(const StateMachineType& type);

  // Replaces the state. After an exception from `input`, the state is empty.
  void load_snapshot(SnapshotInput& input);
  void apply_entry(const Entry& entry);

  [[nodiscard]] const ReplicatedState& get_state() const { return instance_->state; }

 private:
  struct Instance {
    Instance(const StateMachineType& type, const ClusterSettings& capacities);

    Arena arena;
    ReplicatedState state;
  };

  const StateMachineType& type_;
  std::unique_ptr<Instance> instance_;
};

}  // namespace flatlog
