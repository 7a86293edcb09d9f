#include "stream/growing_state.h"

#include <algorithm>
#include <vector>

#include "config/config_file.h"

namespace flatlog {
namespace {

// Too small for any cluster's sessions, so that the first settings always size the tables.
constexpr ClusterSettings kInitialCapacities{.max_sessions = 1, .max_window_slots = 64};
// A snapshot's settings are within this many bytes of its start.
constexpr std::size_t kMaxRecordedBytes = 64 * kKibibyte;

class MemorySnapshot final : public SnapshotOutput, public SnapshotInput {
 public:
  void write_bytes(Bytes bytes) override { bytes_.insert(bytes_.end(), bytes.begin(), bytes.end()); }

  void read_bytes(MutableBytes bytes) override {
    CHECK(bytes.size() <= get_unread_bytes());
    copy_bytes(bytes, Bytes(bytes_).subspan(offset_, bytes.size()));
    offset_ += bytes.size();
  }

  [[nodiscard]] std::size_t get_unread_bytes() const { return bytes_.size() - offset_; }

 private:
  std::vector<std::byte> bytes_;
  std::size_t offset_ = 0;
};

// Lets the start of a snapshot be read a second time.
class RewindableInput final : public SnapshotInput {
 public:
  explicit RewindableInput(SnapshotInput& input) : input_(input) {}

  void read_bytes(MutableBytes bytes) override {
    const std::size_t replayed_bytes = is_rewound_ ? std::min(bytes.size(), start_.get_unread_bytes()) : 0;
    start_.read_bytes(bytes.first(replayed_bytes));
    if (replayed_bytes < bytes.size()) input_.read_bytes(bytes.subspan(replayed_bytes));
    read_bytes_ += bytes.size();
    if (!is_rewound_ && read_bytes_ <= kMaxRecordedBytes) start_.write_bytes(bytes);
  }

  void rewind_input() {
    CHECK(read_bytes_ <= kMaxRecordedBytes);
    is_rewound_ = true;
  }

 private:
  SnapshotInput& input_;
  MemorySnapshot start_;
  std::size_t read_bytes_ = 0;
  bool is_rewound_ = false;
};

// A capacity of 0 keeps the value of `options`, or the type's default.
StateMachineOptions make_options(const StateMachineType& type, StateMachineOptions options,
                                 const StateMachineSettings& settings) {
  for (std::size_t index = 0; index < type.capacity_names.size(); ++index) {
    const std::string& name = type.capacity_names[index];
    if (!name.empty() && settings.capacities[index] != 0) options[name] = settings.capacities[index];
  }
  return options;
}

bool has_capacity_for(const ReplicatedState& state, const ClusterSettings& settings) {
  const ClusterSettings& local = state.get_local_settings();
  return settings.max_sessions <= local.max_sessions && settings.max_window_slots <= local.max_window_slots &&
         std::ranges::equal(settings.state_machine.capacities, local.state_machine.capacities, std::less_equal());
}

}  // namespace

GrowingState::Instance::Instance(const StateMachineType& type, const StateMachineOptions& options,
                                 const ClusterSettings& capacities)
    : state(type, make_options(type, options, capacities.state_machine),
            {capacities.max_sessions, capacities.max_window_slots}, arena) {
  state.throw_on_divergence();
  arena.shrink_address_space();
}

GrowingState::GrowingState(const StateMachineType& type) : type_(type) { clear_state(); }

GrowingState::GrowingState(const StateMachineType& type, const Config& config)
    : type_(type),
      options_(get_state_machine_options(config, type)),
      instance_(std::make_unique<Instance>(
          type, options_,
          ClusterSettings{.max_sessions = config.max_sessions, .max_window_slots = config.max_window_slots})) {}

void GrowingState::clear_state() { instance_ = std::make_unique<Instance>(type_, options_, kInitialCapacities); }

void GrowingState::load_snapshot(SnapshotInput& input) {
  RewindableInput rewindable(input);
  try {
    instance_->state.load_snapshot(rewindable);
  } catch (const Error&) {
    // A load that fails for a capacity has already read the snapshot's settings.
    const ClusterSettings settings = instance_->state.get_settings();
    if (has_capacity_for(instance_->state, settings)) throw;
    instance_ = std::make_unique<Instance>(type_, options_, settings);
    rewindable.rewind_input();
    instance_->state.load_snapshot(rewindable);
  }
}

void GrowingState::apply_entry(const Entry& entry) {
  if (entry.header.type == EntryType::kSettings) {
    const auto settings = load_struct<ClusterSettings>(entry.payload);
    if (!has_capacity_for(instance_->state, settings)) {
      MemorySnapshot snapshot;
      instance_->state.save_snapshot(snapshot);
      instance_ = std::make_unique<Instance>(type_, options_, settings);
      instance_->state.load_snapshot(snapshot);
    }
  }
  instance_->state.apply_entry(entry);
}

}  // namespace flatlog
