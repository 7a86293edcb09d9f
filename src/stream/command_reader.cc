#include "stream/command_reader.h"

#include "session/snapshot_buffer.h"
#include "stream/restored_index.h"

namespace flatlog {

CommandReader::CommandReader(std::unique_ptr<LogStream> stream, const Config& config, const StateMachineType* type,
                             const StartPoint& start)
    : stream_(std::move(stream)),
      min_timestamp_ns_(start.get_min_timestamp_ns()),
      may_skip_entries_(start.mode == StartMode::kEarliest && stream_->get_status().previous == EntryId()) {
  if (type == nullptr) return;
  CHECK(start.mode == StartMode::kPosition);
  if (get_next_index() != 1) {
    throw_error("first_index={} cannot be used with state_machine_type; start at 1, or call load_snapshot",
                get_next_index());
  }
  local_state_ = std::make_unique<LocalState>(config, *type);
}

std::span<const CommittedCommand> CommandReader::read_commands(Nanoseconds timeout_ns) {
  check_state_is_complete();
  if (last_delivered_id_) stream_->seek_after_entry(*last_delivered_id_);
  last_delivered_id_.reset();
  commands_.clear();
  const Nanoseconds start_time_ns = stream_->get_monotonic_ns();
  while (commands_.empty()) {
    const Nanoseconds elapsed_ns = stream_->get_monotonic_ns() - start_time_ns;
    const EntryId previous = stream_->get_status().previous;
    std::optional<Bytes> entries = read_entries(std::max(timeout_ns, elapsed_ns) - elapsed_ns);
    if (!entries) continue;
    if (entries->empty()) break;
    may_skip_entries_ = false;
    last_delivered_id_ = previous;
    is_state_incomplete_ = local_state_ != nullptr;
    Nanoseconds last_timestamp_ns = 0;
    while (const std::optional<Entry> entry = take_entry(*entries)) {
      last_timestamp_ns = entry->header.timestamp_ns;
      if (local_state_) local_state_->state.apply_entry(*entry);
      if (entry->header.type == EntryType::kCommand && entry->header.timestamp_ns >= min_timestamp_ns_) {
        commands_.push_back(make_committed_command(*entry));
      }
    }
    has_reached_start_ |= last_timestamp_ns >= min_timestamp_ns_;
    is_state_incomplete_ = false;
    last_delivered_id_.reset();
  }
  return commands_;
}

std::optional<Bytes> CommandReader::read_entries(Nanoseconds timeout_ns) {
  const auto find_archived_index = [&] {
    const ArchiveReader* archive = stream_->get_archive();
    return archive == nullptr ? kMaxIndex : archive->find_entry_above(get_next_index());
  };
  try {
    return stream_->read_entries(timeout_ns);
  } catch (const IndexNotRetained& error) {
    const Index index = std::min(error.get_first_available_index(), find_archived_index());
    if (try_pass_gap(index)) return std::nullopt;
    if (index == error.get_first_available_index()) throw;
    throw IndexNotRetained(get_next_index(), index, error.get_unanswered_node_ids());
  } catch (const ArchiveGap& error) {
    const Index index = find_archived_index();
    if (index == kMaxIndex) throw;
    if (try_pass_gap(index)) return std::nullopt;
    throw IndexNotRetained(error.what(), index);
  }
}

bool CommandReader::try_pass_gap(Index first_available_index) {
  const EntryId previous = stream_->get_status().previous;
  const ArchiveReader* archive = stream_->get_archive();
  if (archive != nullptr &&
      first_available_index == compute_restored_first_index(previous.index + 1, archive->get_cluster_id())) {
    stream_->seek_after_entry({first_available_index - 1, previous.term, previous.checksum});
    return true;
  }
  if (may_skip_entries_) stream_->seek_after_entry({.index = first_available_index - 1});
  return may_skip_entries_;
}

void CommandReader::seek_to_index(Index index) {
  if (local_state_) throw_error("seek_to_index({}) would leave a gap in the state machine; use load_snapshot", index);
  check_first_index(index);
  stream_->seek_after_entry({.index = index - 1});
  last_delivered_id_.reset();
  may_skip_entries_ = false;
  has_reached_start_ = true;
  min_timestamp_ns_ = StartPoint().get_min_timestamp_ns();
}

Index CommandReader::load_snapshot() {
  if (!local_state_) throw_error("load_snapshot needs SubscriberOptions::state_machine_type");
  const auto info = stream_->download_snapshot([&](Term /*term*/, const SnapshotInfo& snapshot, SnapshotInput& input) {
    is_state_incomplete_ = true;
    SnapshotBuffer buffer(input, snapshot.size_bytes);
    local_state_->state.load_snapshot(buffer);
    is_state_incomplete_ = false;
  });
  if (!info) {
    throw_error("no node has a snapshot between index {} and last_index; use read_commands", get_next_index());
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
