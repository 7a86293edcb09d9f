#include "stream/command_reader.h"

#include "session/snapshot_buffer.h"

namespace flatlog {

CommandReader::CommandReader(EntryStream stream, const Config& config, const StateMachineType* type)
    : stream_(std::move(stream)) {
  if (type == nullptr) return;
  if (stream_.get_next_index() != 1) {
    throw_error("first_index={} cannot be used with state_machine_type; start at 1, or call load_snapshot",
                stream_.get_next_index());
  }
  local_state_ = std::make_unique<LocalState>(config, *type);
}

std::span<const CommittedCommand> CommandReader::read_commands(Nanoseconds timeout_ns) {
  check_state_is_complete();
  if (last_delivered_id_) stream_.seek_after_entry(*last_delivered_id_);
  last_delivered_id_.reset();
  commands_.clear();
  const Nanoseconds start_time_ns = stream_.get_clock().get_monotonic_ns();
  while (commands_.empty()) {
    const Nanoseconds elapsed_ns = stream_.get_clock().get_monotonic_ns() - start_time_ns;
    const EntryId previous = stream_.get_previous_id();
    Bytes entries = stream_.read_entries(std::max(timeout_ns, elapsed_ns) - elapsed_ns).entries;
    if (entries.empty()) break;
    last_delivered_id_ = previous;
    is_state_incomplete_ = local_state_ != nullptr;
    while (const std::optional<Entry> entry = take_entry(entries)) {
      if (local_state_) local_state_->state.apply_entry(*entry);
      if (entry->header.type == EntryType::kCommand) commands_.push_back(make_committed_command(*entry));
    }
    is_state_incomplete_ = false;
    last_delivered_id_.reset();
  }
  return commands_;
}

void CommandReader::seek_to_index(Index index) {
  if (local_state_) throw_error("seek_to_index({}) would leave a gap in the state machine; use load_snapshot", index);
  stream_.seek_to_index(index);
  last_delivered_id_.reset();
}

Index CommandReader::load_snapshot() {
  if (!local_state_) throw_error("load_snapshot needs SubscriberOptions::state_machine_type");
  const auto info = stream_.download_snapshot([&](Term /*term*/, const SnapshotInfo& snapshot, SnapshotInput& input) {
    is_state_incomplete_ = true;
    SnapshotBuffer buffer(input, snapshot.size_bytes);
    local_state_->state.load_snapshot(buffer);
    is_state_incomplete_ = false;
  });
  if (!info) {
    throw_error("no node has a snapshot between index {} and last_index; use read_commands", stream_.get_next_index());
  }
  last_delivered_id_.reset();
  return info->last_id.index;
}

const StateMachine& CommandReader::get_state_machine() const {
  if (!local_state_) throw_error("get_state_machine needs SubscriberOptions::state_machine_type");
  check_state_is_complete();
  return local_state_->state.get_state_machine();
}

void CommandReader::check_state_is_complete() const {
  if (is_state_incomplete_) throw_error("an earlier error left the state machine incomplete; call load_snapshot");
}

}  // namespace flatlog
