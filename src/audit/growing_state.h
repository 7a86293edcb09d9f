#pragma once

#include <memory>

#include "session/replicated_state.h"

namespace flatlog {

// Huge pages apply commands faster, but make a sparse table resident at once.
enum class PageSize : std::uint8_t { kNormal, kHuge };

// A copy of the replicas' state that takes its capacities from the log, and so needs no configuration.
class GrowingState {
 public:
  // `type` outlives it.
  explicit GrowingState(const StateMachineType& type, PageSize page_size = PageSize::kNormal);

  // Replaces the state. After an exception from `input`, the state is empty.
  void load_snapshot(SnapshotInput& input);
  void apply_entry(const Entry& entry);

  [[nodiscard]] const ReplicatedState& get_state() const { return instance_->state; }

 private:
  struct Instance {
    Instance(const StateMachineType& type, const ClusterSettings& capacities, PageSize page_size);

    Arena arena;
    ReplicatedState state;
  };

  [[nodiscard]] std::unique_ptr<Instance> create_instance(const ClusterSettings& capacities) const {
    return std::make_unique<Instance>(type_, capacities, page_size_);
  }

  const StateMachineType& type_;
  PageSize page_size_;
  std::unique_ptr<Instance> instance_;
};

}  // namespace flatlog
