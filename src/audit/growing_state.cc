#include "audit/growing_state.h"

#include <algorithm>

#include "audit/discarding_view.h"
#include "protocol/capacities.h"
#include "session/snapshot_buffer.h"

namespace flatlog {
namespace {

// Too small for any cluster's sessions, so that the first settings always size the tables.
constexpr ClusterSettings kInitialCapacities{.max_sessions = 1, .max_window_slots = 64};

// Lets the start of a snapshot, up to the settings that `state` loads from it, be read a second time.
class RewindableInput final : public SnapshotInput {
 public:
  RewindableInput(SnapshotInput& input, const ReplicatedState& state) : input_(input), recording_state_(&state) {}

  void read_bytes(MutableBytes bytes) override {
    const bool is_rewound = recording_state_ == nullptr;
    const bool is_recorded = !is_rewound && recording_state_->get_settings().state_machine_id == 0;
    const std::size_t replayed_bytes = is_rewound ? std::min<std::size_t>(bytes.size(), start_.get_unread_bytes()) : 0;
    start_.read_bytes(bytes.first(replayed_bytes));
    if (replayed_bytes < bytes.size()) input_.read_bytes(bytes.subspan(replayed_bytes));
    if (is_recorded) start_.write_bytes(bytes);
  }

  // Precondition: nothing after the settings was read.
  void rewind_input() { recording_state_ = nullptr; }

 private:
  SnapshotInput& input_;
  SnapshotBuffer start_;
  const ReplicatedState* recording_state_;
};

// Returns the keys of `options` that `type` has, and whose values the log's settings do not supply.
StateMachineOptions select_unnamed_options(const StateMachineType& type, StateMachineOptions options) {
  std::erase_if(options, [&](const auto& option) {
    return !type.default_options.contains(option.first) || std::ranges::count(type.capacity_names, option.first) > 0 ||
           std::ranges::count(type.parameter_names, option.first) > 0;
  });
  return options;
}

// A capacity of 0 keeps the type's default.
StateMachineOptions make_options(const StateMachineType& type, StateMachineOptions options,
                                 const StateMachineSettings& settings) {
  for (std::size_t index = 0; index < type.capacity_names.size(); ++index) {
    const std::string& name = type.capacity_names[index];
    if (!name.empty() && settings.capacities[index] != 0) options[name] = settings.capacities[index];
  }
  if (type.has_extra_capacity) options[type.parameter_names.back()] = settings.get_extra_capacity();
  return options;
}

bool has_capacity_for(const ReplicatedState& state, const ClusterSettings& settings) {
  ClusterSettings needed = state.get_local_settings();
  combine_capacities(needed, settings, state.get_type().has_extra_capacity, std::ranges::max);
  return needed == state.get_local_settings();
}

}  // namespace

GrowingState::Instance::Instance(const StateMachineType& type, const StateMachineOptions& options,
                                 const ClusterSettings& capacities, PageSize page_size,
                                 const std::vector<SessionCommandId>& skipped_commands)
    : state(type, make_options(type, options, capacities.state_machine),
            {capacities.max_sessions, capacities.max_window_slots}, arena, skipped_commands) {
  state.throw_on_divergence();
  arena.shrink_address_space();
  if (page_size == PageSize::kHuge) arena.request_huge_pages();
}

GrowingState::GrowingState(const StateMachineType& type, PageSize page_size, const Config& config)
    : type_(type),
      options_(select_unnamed_options(type, config.state_machine_options)),
      skipped_commands_(config.skipped_commands),
      page_size_(page_size),
      instance_(create_instance(kInitialCapacities)) {}

void GrowingState::load_snapshot(SnapshotInput& input) {
  instance_ = create_instance(kInitialCapacities);
  auto loaded = create_instance(kInitialCapacities);
  RewindableInput rewindable(input, loaded->state);
  try {
    loaded->state.load_snapshot(rewindable);
  } catch (const Error&) {
    // A load that fails for a capacity has already read the snapshot's settings.
    const ClusterSettings settings = loaded->state.get_settings();
    if (has_capacity_for(loaded->state, settings)) throw;
    rewindable.rewind_input();
    loaded = create_instance(settings);
    loaded->state.load_snapshot(rewindable);
  }
  instance_ = std::move(loaded);
}

void GrowingState::apply_entry(const Entry& entry) {
  if (entry.header.type == EntryType::kSettings) {
    const auto settings = load_struct<ClusterSettings>(entry.payload);
    if (!has_capacity_for(instance_->state, settings)) {
      SnapshotBuffer snapshot;
      DiscardingView view;
      instance_->state.save_view(view, snapshot);
      instance_ = create_instance(settings);
      instance_->state.load_snapshot(snapshot);
    }
  }
  instance_->state.apply_entry(entry);
}

}  // namespace flatlog
