#pragma once

#include <memory>
#include <span>
#include <vector>

#include "stream/local_state.h"
#include "stream/log_stream.h"

namespace flatlog {

// Precondition: `entry` is a command.
inline CommittedCommand make_committed_command(const Entry& entry) {
  const EntryHeader& header = entry.header;
  return {header.get_command_context(), entry.payload, header.checksum, header.term};
}

// The part of Subscriber that is independent of the network and the clock. Its methods have the same contracts.
class CommandReader {
 public:
  // `config` is used only with `type`, which may be null. For kLatest and kTime, `stream` is already at `start`.
  CommandReader(std::unique_ptr<LogStream> stream, const Config& config, const StateMachineType* type,
                const StartPoint& start = {});

  std::span<const CommittedCommand> read_commands(Nanoseconds timeout_ns);
  void seek_to_index(Index index);
  Index load_snapshot();
  [[nodiscard]] const StateMachine& get_state_machine() const;
  [[nodiscard]] ReadPosition get_position() const {
    const EntryId previous = last_delivered_id_.value_or(stream_->get_status().previous);
    return {previous.index + 1, previous.checksum};
  }
  [[nodiscard]] Index get_next_index() const { return get_position().next_index; }
  // Whether it has read an entry from the start time on, or has been moved.
  [[nodiscard]] bool has_reached_start() const { return has_reached_start_; }
  [[nodiscard]] Index get_commit_index() const { return stream_->get_status().commit_index; }
  [[nodiscard]] bool is_finished() const { return !last_delivered_id_ && stream_->get_status().is_finished; }

 private:
  // Returns nullopt after it has passed indexes that the reader does not need.
  std::optional<Bytes> read_entries(Nanoseconds timeout_ns);
  // Continues at `first_available_index` and returns true, if that omits nothing that was asked for.
  bool try_pass_gap(Index first_available_index);
  void check_state_is_complete() const;

  std::unique_ptr<LogStream> stream_;
  Nanoseconds min_timestamp_ns_;
  bool may_skip_entries_;  // With kEarliest, until the first entry.
  bool has_reached_start_ = false;
  std::unique_ptr<LocalState> local_state_;
  bool is_state_incomplete_ = false;          // An exception interrupted a change of local_state_.
  std::optional<EntryId> last_delivered_id_;  // Set if an exception interrupted the batch after it.
  std::vector<CommittedCommand> commands_;
};

}  // namespace flatlog
