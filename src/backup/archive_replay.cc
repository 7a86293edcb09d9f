#include "backup/archive_replay.h"

#include "base/logging.h"
#include "protocol/state_machine_id.h"
#include "session/replay_check.h"

namespace flatlog {
namespace {

constexpr std::size_t kMaxTrailingIdCount = 32;

// Ends the load of a snapshot once `state` has its settings.
class SettingsInput final : public SnapshotInput {
 public:
  SettingsInput(SnapshotInput& input, const ReplicatedState& state) : input_(input), state_(state) {}

  void read_bytes(MutableBytes bytes) override {
    if (state_.get_settings().state_machine_id != 0) throw Error("the settings were read");
    input_.read_bytes(bytes);
  }

 private:
  SnapshotInput& input_;
  const ReplicatedState& state_;
};

void report_mismatch(const ReplayCheck::Mismatch& mismatch, Index snapshot_index, bool is_allowed) {
  const std::string cause = fmt::format(
      "the state at index {} differs from the one that a majority recorded (state_checksum={:016x}, expected {:016x}), "
      "so the snapshot at index {} or this executable has diverged",
      mismatch.index, mismatch.own_checksum, mismatch.expected_checksum, snapshot_index);
  if (is_allowed) return log_message(LogLevel::kWarning, "{}", cause);
  throw_error(
      "{}. Restore another backup with the later entries, or accept that state with --allow-unconfirmed-state "
      "(RestoreOptions::allows_unconfirmed_state), and reconcile it",
      cause);
}

}  // namespace

std::vector<EntryId> replay_archive(const ArchiveReader& reader, Index last_index, ReplicatedState& state,
                                    bool allows_refuted_state) {
  std::optional<CorruptSnapshot> corruption;  // Of the newest snapshot.
  std::optional<EntryId> base_id;
  for (Index max_index = last_index; !base_id;) {
    try {
      base_id = reader.load_snapshot(max_index, [&](SnapshotInput& input) { state.load_snapshot(input); });
    } catch (const CorruptSnapshot& error) {
      log_message(LogLevel::kWarning, "{}", error.what());
      if (!corruption) corruption = error;
      max_index = error.get_last_index();
    }
  }
  const auto check_corruption_is_passed = [&] {
    if (corruption && state.get_applied_id().index <= corruption->get_last_index()) throw CorruptSnapshot(*corruption);
  };
  std::vector trailing_ids{*base_id};
  ProgressLog progress("replaying the entries");
  ReplayCheck replay_check;
  try {
    reader.read_entries(base_id->index + 1, last_index, base_id, [&](const Entry& entry) {
      state.apply_entry(entry);
      if (entry.header.type == EntryType::kCheckpoint) replay_check.record_checkpoint(entry, state);
      replay_check.compare_record(entry.header);
      if (entry.header.type == EntryType::kCommand) trailing_ids.clear();
      if (trailing_ids.size() < kMaxTrailingIdCount) trailing_ids.push_back(entry.get_id());
      progress.add_bytes(get_entry_size(entry.payload.size()));
    });
  } catch (const IncompleteArchive&) {
    check_corruption_is_passed();
    throw;
  }
  check_corruption_is_passed();
  if (state.get_applied_id().index == 0) throw_error("there is no entry to restore; the first entry has index 1");
  if (const auto& mismatch = replay_check.get_mismatch())
    report_mismatch(*mismatch, base_id->index, allows_refuted_state);
  return trailing_ids;
}

LoggedConfiguration read_last_configuration(const ArchiveReader& reader, ReplicatedState& state) {
  const EntryId base_id = reader.load_snapshot(kMaxIndex, [&](SnapshotInput& input) {
    SettingsInput settings_input(input, state);
    try {
      state.load_snapshot(settings_input);
    } catch (const Error&) {
      if (state.get_settings().state_machine_id == 0) throw;
    }
  });
  LoggedConfiguration logged{state.get_settings(), state.get_membership()};
  reader.read_entries(base_id.index + 1, kMaxIndex, base_id, [&](const Entry& entry) {
    if (entry.header.type == EntryType::kSettings) logged.settings = load_struct<ClusterSettings>(entry.payload);
    if (entry.header.type == EntryType::kMembership) logged.membership = load_struct<Membership>(entry.payload);
  });
  return logged;
}

std::map<std::string, std::uint64_t> list_changed_parameters(const ClusterSettings& logged,
                                                             const ReplicatedState& state) {
  const StateMachineType& type = state.get_type();
  const ClusterSettings& local = state.get_local_settings();
  const std::optional<StateMachineVersion> version = decode_version(local.state_machine_id, logged.state_machine_id);
  std::map<std::string, std::uint64_t> values;
  if (!version) return values;
  for (std::size_t index = 0; index < type.parameter_names.size() - (type.has_extra_capacity ? 1 : 0); ++index) {
    const std::uint64_t value = logged.state_machine.parameters[index];
    // An earlier version logs 0 for a parameter that it lacks.
    if (value == local.state_machine.parameters[index] || (value == 0 && *version < type.max_version)) continue;
    const std::string& name = type.parameter_names[index];
    values[name.empty() ? fmt::format("parameters[{}]", index) : name] = value;
  }
  return values;
}

}  // namespace flatlog
