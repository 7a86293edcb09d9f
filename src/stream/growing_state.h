#pragma once

#include <memory>

#include "config/config.h"
#include "session/replicated_state.h"

namespace flatlog {

// A copy of the replicas' state that takes its capacities from the log, and so needs no configuration.
class GrowingState {
 public:
  // `type` outlives it.
  explicit GrowingState(const StateMachineType& type);
  // Starts with the capacities and options of `config`.
  GrowingState(const StateMachineType& type, const Config& config);

  // Both invalidate the result of get_state() if a capacity must grow. After an exception the state is incomplete.
  void load_snapshot(SnapshotInput& input);
  void apply_entry(const Entry& entry);
  // Replaces the state with an empty one.
  void clear_state();

  [[nodiscard]] const ReplicatedState& get_state() const { return instance_->state; }

 private:
  struct Instance {
    Instance(const StateMachineType& type, const StateMachineOptions& options, const ClusterSettings& capacities);

    Arena arena;
    ReplicatedState state;
  };

  const StateMachineType& type_;
  StateMachineOptions options_;
  std::unique_ptr<Instance> instance_;
};

}  // namespace flatlog
