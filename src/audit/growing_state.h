#pragma once

#include <memory>

#include "config/config.h"
#include "session/replicated_state.h"

namespace flatlog {

// Huge pages apply commands faster, but make a sparse table resident at once.
enum class PageSize : std::uint8_t { kNormal, kHuge };

// A copy of the replicas' state that takes its capacities from the log.
class GrowingState {
 public:
  // `type` outlives it. `config` supplies the skipped commands, and the options that are neither a named capacity nor a
  // parameter of `type`.
  explicit GrowingState(const StateMachineType& type, PageSize page_size = PageSize::kNormal,
                        const Config& config = {});

  // Replaces the state. After an exception from `input`, the state is empty.
  void load_snapshot(SnapshotInput& input);
  void apply_entry(const Entry& entry);

  [[nodiscard]] const ReplicatedState& get_state() const { return instance_->state; }
  [[nodiscard]] ReplicatedState& get_mutable_state() { return instance_->state; }

 private:
  struct Instance {
    Instance(const StateMachineType& type, const StateMachineOptions& options, const ClusterSettings& capacities,
             PageSize page_size, const std::vector<SessionCommandId>& skipped_commands);

    Arena arena;
    ReplicatedState state;
  };

  [[nodiscard]] std::unique_ptr<Instance> create_instance(const ClusterSettings& capacities) const {
    return std::make_unique<Instance>(type_, options_, capacities, page_size_, skipped_commands_);
  }

  const StateMachineType& type_;
  StateMachineOptions options_;
  std::vector<SessionCommandId> skipped_commands_;
  PageSize page_size_;
  std::unique_ptr<Instance> instance_;
};

}  // namespace flatlog
