#include "session/replicated_state.h"

#include <fmt/format.h>

#include <exception>

#include "base/bytes.h"
#include "protocol/lag_record.h"
#include "protocol/mark_record.h"
#include "protocol/state_machine_id.h"
#include "session/checksum_output.h"
#include "session/parallel_input.h"
#include "session/snapshot_buffer.h"
#include "session/state_machine_options.h"

namespace flatlog {
namespace {

// A snapshot has the base format, which 0.1.x reads, while its extension is all zeros.
constexpr std::uint64_t kBaseStateFormatVersion = 1;
constexpr std::uint64_t kExtendedStateFormatVersion = 2;
// Adds the OperatorRecords, and is used only while there are any.
constexpr std::uint64_t kStateFormatVersion = 3;

void check_version(const StateMachineType& type, StateMachineVersion version, Index index) {
  if (version >= type.min_version && version <= type.max_version) return;
  throw_error(
      "state machine \"{}\" has version {} at index {}, but this executable implements versions {} to {}; run one that "
      "implements version {}{}",
      type.name, version, index, type.min_version, type.max_version, version,
      version < type.min_version ? " until the cluster has a later version, and then run `flatlog admin snapshot`"
                                 : "");
}

void check_capacity(std::string_view name, std::uint64_t logged_value, std::uint64_t local_value) {
  if (logged_value <= local_value) return;
  throw_error("the cluster uses {0}={1}, but this replica has {0}={2}; set it to at least {1} and start again", name,
              logged_value, local_value);
}

std::string describe_current_exception() {
  try {
    throw;
  } catch (const std::exception& error) {
    return error.what();
  } catch (...) {
    return "it threw an object that is not a std::exception";
  }
}

}  // namespace

ReplicatedState::ReplicatedState(const StateMachineType& type, const StateMachineOptions& options,
                                 const StateLimits& limits, Arena& arena,
                                 std::vector<SessionCommandId> skipped_commands)
    : type_(type),
      state_machine_(type.create(merge_options(type, options), arena)),
      table_machine_(dynamic_cast<TableStateMachine*>(state_machine_.get())),
      skipped_commands_(std::move(skipped_commands)),
      tables_(arena),
      sessions_(tables_, arena, limits.max_sessions, limits.max_window_slots),
      operator_records_(tables_),
      local_settings_{compute_name_id(type.name), limits.max_sessions, limits.max_window_slots,
                      state_machine_->get_local_settings()} {
  if (type.min_version == 0 || type.min_version > type.max_version) {
    throw_error("state machine \"{}\" has min_version={} and max_version={}; expected 1 <= min_version <= max_version",
                type.name, type.min_version, type.max_version);
  }
  if (type.max_query_result_bytes < kMaxResultBytes || type.max_query_result_bytes > kMaxQueryResultBytes) {
    throw_error("state machine \"{}\" has max_query_result_bytes={}; expected {} to {}", type.name,
                type.max_query_result_bytes, kMaxResultBytes, kMaxQueryResultBytes);
  }
  tables_.add_value(progress_);
  tables_.add_value(membership_);
  tables_.add_value(extension_);
  tables_.add_value(term_starts_);
}

inline void ReplicatedState::advance_time(const EntryHeader& header) {
  try {
    if (version_ != 0) state_machine_->advance_time(header.timestamp_ns);
  } catch (...) {
    throw_timer_failure(header);
  }
}

inline ResultHeader ReplicatedState::execute_command(const EntryHeader& header, Bytes command, ResultBuffer result) {
  advance_time(header);
  if (is_skipped(header)) [[unlikely]]
    return {.failure = CommandFailure::kSkipped};
  try {
    const std::size_t size_bytes = state_machine_->apply_command(header.get_command_context(), command, result);
    if (size_bytes > kMaxResultBytes) [[unlikely]]
      return {.failure = CommandFailure::kResultTooLarge};
    return {static_cast<std::uint16_t>(size_bytes)};
  } catch (...) {
    throw_command_failure(header);
  }
}

bool ReplicatedState::can_offload_control_entry(const EntryHeader& header) {
  if (header.type == EntryType::kNoOp) return !decode_lag_record(header);
  return header.type != EntryType::kSettings && header.type != EntryType::kCheckpoint;
}

[[gnu::flatten]] void ReplicatedState::execute_entry(const EntryHeader& header, ExecutionResult& result) {
  if (header.type != EntryType::kCommand) return advance_time(header);
  result.header = execute_command(header, EntryRing::get_payload(header), result.bytes);
}

inline void ReplicatedState::begin_entry(const EntryHeader& header) {
  const EntryId id{header.index, header.term, header.checksum};
  CHECK(header.index == progress_.applied_id.index + 1 && header.timestamp_ns >= progress_.timestamp_ns);
  if (header.term != progress_.applied_id.term) [[unlikely]] {
    term_starts_.add_start({id, progress_.applied_id.term});
  }
  progress_.applied_id = id;
  progress_.timestamp_ns = header.timestamp_ns;
}

inline void ReplicatedState::begin_command(const EntryHeader& header, CommandResult& result) {
  begin_entry(header);
  // Admission guarantees that the session is open and that the number is new and within its window.
  const Session* session = sessions_.find_session(header.session_id);
  CHECK(session != nullptr && header.mark_distance < session->replicated.window_size);
  // The mark itself can be lower than the applied one, since a leader of version 0.4 ignores mark records.
  CHECK(header.sequence + session->replicated.window_size >= session->end_sequence);
  result.session = session;
  result.slot = &sessions_.get_window_slot(*session, header.sequence);
  prefetch_for_write(result.slot);
  sessions_.advance_window(*session, header.sequence - header.mark_distance, header.sequence);
  result.timestamp_ns = header.timestamp_ns;
  result.outcome = {header.sequence, header.index, header.payload_checksum, 0};
}

[[gnu::flatten]] SessionId ReplicatedState::apply_entry(const Entry& entry) {
  CHECK(!is_offloaded_);
  if (entry.header.type != EntryType::kCommand) {
    advance_time(entry.header);
    return record_entry(entry);
  }
  CommandResult& result = results_.front();
  begin_command(entry.header, result);
  result.set_header(execute_command(entry.header, entry.payload, result.bytes));
  store_result(result);
  return 0;
}

[[gnu::noinline]] SessionId ReplicatedState::record_entry(const Entry& entry) {
  const EntryHeader& header = entry.header;
  CHECK(header.type != EntryType::kCommand && (!is_offloaded_ || can_offload(header)));
  begin_entry(header);
  switch (header.type) {
    case EntryType::kMembership:
      membership_ = load_struct<Membership>(entry.payload);
      break;
    case EntryType::kSettings: {
      const StateMachineVersion previous_version = version_;
      apply_settings(load_struct<ClusterSettings>(entry.payload));
      if (version_ != previous_version) state_machine_->apply_version_secret(header.sequence);
      break;
    }
    case EntryType::kRegisterSession:
      return apply_registration(entry);
    case EntryType::kCloseSession: {
      Session* session = sessions_.find_session(header.session_id);
      CHECK(session != nullptr);
      sessions_.close_session(*session);
      break;
    }
    case EntryType::kNoOp:
      if (const auto record = decode_incarnation_record(header))
        extension_.incarnations.store_record(*record, membership_);
      operator_records_.apply_no_op(header, membership_);
      if (const auto lag_ns = decode_lag_record(header)) state_machine_->apply_wall_clock_lag(*lag_ns);
      if (const auto mark = decode_mark_record(header)) {
        const Session* session = sessions_.find_session(header.session_id);
        CHECK(session != nullptr);
        sessions_.advance_mark(*session, *mark);
      }
      check_results(header);
      break;
    case EntryType::kCommand:
    case EntryType::kCheckpoint:
      break;
  }
  return 0;
}

// Reading a result right after the state machine has stored its fields would wait for all earlier stores, and those
// miss the cache. So a second loop reads them.
template <typename Function>
std::span<const CommandResult> ReplicatedState::apply_group(const EntryRing& ring, std::size_t max_count,
                                                            Function get_result) {
  CHECK_LE(max_count, results_.size());
  const Index first_index = progress_.applied_id.index + 1;
  std::size_t count = 0;
  for (; count < max_count; ++count) {
    const EntryHeader& header = ring.get_header(first_index + count);
    if (header.type != EntryType::kCommand) break;
    CommandResult& result = results_[count];
    begin_command(header, result);
    result.set_header(get_result(header, result.bytes));
  }
  const std::span<const CommandResult> results = std::span(results_).first(count);
  for (const CommandResult& result : results) store_result(result);
  return results;
}

[[gnu::flatten]] std::span<const CommandResult> ReplicatedState::apply_commands(const EntryRing& ring,
                                                                                std::size_t max_count) {
  CHECK(!is_offloaded_);
  return apply_group(ring, max_count, [&](const EntryHeader& header, ResultBuffer output) {
    ring.prefetch_entry(header.index + (2 * kPrefetchGroupSize));
    return execute_command(header, EntryRing::get_payload(header), output);
  });
}

[[gnu::flatten]] std::span<const CommandResult> ReplicatedState::record_commands(
    const EntryRing& ring, std::span<const ExecutionResult> results) {
  const std::size_t max_count = std::min(results.size(), kPrefetchGroupSize);
  return apply_group(ring, max_count, [&](const EntryHeader& header, ResultBuffer output) {
    ring.prefetch_entry(header.index + kPrefetchGroupSize);
    if (results.size() > kPrefetchGroupSize) prefetch_for_read(&results[kPrefetchGroupSize]);
    const ExecutionResult& result = results.front();
    results = results.subspan(1);
    store_struct(output, result.bytes);
    return result.header;
  });
}

inline void ReplicatedState::store_result(const CommandResult& result) {
  CHECK(!SessionTable::has_result(*result.slot, result.session->replicated, result.outcome.sequence));
  WindowSlot& slot = sessions_.edit_window_slot(*result.slot);
  slot.outcome = result.outcome;
  // Copies of constant size, of which the first fills the slot's first cache line.
  constexpr std::size_t kHalfBytes = kMaxResultBytes / 2;
  std::memcpy(slot.result.data(), result.bytes.data(), kHalfBytes);
  if (result.get_size_bytes() > kHalfBytes)
    std::memcpy(&slot.result[kHalfBytes], &result.bytes[kHalfBytes], kHalfBytes);
  progress_.result_checksum = compute_checksum(result.get_bytes(), progress_.result_checksum);
  // Complemented, so that it differs from the checksum of any result.
  if (result.has_failed()) [[unlikely]]
    progress_.result_checksum = ~compute_checksum(view_bytes(result.outcome.failure), progress_.result_checksum);
  last_result_slot_ = &slot;
}

[[gnu::noinline, gnu::cold]] void ReplicatedState::throw_timer_failure(const EntryHeader& header) const {
  std::throw_with_nested(Error(fmt::format(
      "advance_time of state machine \"{}\" failed at index {}: {}; the entry is committed, so run an executable that "
      "handles it",
      type_.name, header.index, describe_current_exception())));
}

// The state may be partly changed, and other instances may not fail, so this one must stop.
[[gnu::noinline, gnu::cold]] void ReplicatedState::throw_command_failure(const EntryHeader& header) const {
  std::throw_with_nested(Error(fmt::format(
      "apply_command of state machine \"{0}\" failed at index {1} (session_id={2} sequence={3}): {4}; the entry is "
      "committed, so run an executable that handles it, or, only if every replica fails there, `flatlog admin "
      "skip-command --config FILE --session-id {2} --sequence {3}`",
      type_.name, header.index, header.session_id, header.sequence, describe_current_exception())));
}

Nanoseconds ReplicatedState::get_query_deadline(Bytes query) const {
  CHECK(!is_offloaded_);
  try {
    return state_machine_->get_query_deadline(query);
  } catch (...) {
    return state_machine_->get_next_deadline();
  }
}

Bytes ReplicatedState::execute_query(Bytes query, MutableBytes buffer) const {
  CHECK(!is_offloaded_ && type_.max_query_result_bytes <= buffer.size());
  try {
    const std::size_t max_bytes = type_.max_query_result_bytes;
    const std::size_t size_bytes = max_bytes > kMaxResultBytes
                                       ? state_machine_->execute_long_query(query, buffer.first(max_bytes))
                                       : state_machine_->execute_query(query, buffer.first<kMaxResultBytes>());
    if (size_bytes > max_bytes) {
      throw_error("it returned a result size of {} bytes, above max_query_result_bytes={}", size_bytes, max_bytes);
    }
    return buffer.first(size_bytes);
  } catch (...) {
    throw_error("execute_query of state machine \"{}\" failed at index {}: {}", type_.name, get_applied_id().index,
                describe_current_exception());
  }
}

// The entry selects the kind of id, so all versions that accept it compute the same one.
SessionId ReplicatedState::apply_registration(const Entry& entry) {
  auto registration = load_struct<SessionRegistration>(entry.payload);
  if ((registration.window_size & kSessionSkipFlag) != 0) {
    registration.window_size &= ~kSessionSkipFlag;
    extension_.session_counter.skip_numbers(registration.uses_counter + entry.header.sequence,
                                            entry.header.timestamp_ns);
    if (entry.header.sequence != 0) extension_.needs_restore_skip = 0;
  }
  const Index index = entry.header.index;
  const std::uint64_t number =
      registration.uses_counter != 0 ? extension_.session_counter.take_number(index, entry.header.timestamp_ns) : index;
  return sessions_.register_session(index, number, registration);
}

[[gnu::noinline]] void ReplicatedState::check_results(const EntryHeader& header) {
  const std::optional<ResultRecord> record = decode_result_record(header);
  if (!record) return;
  result_checker_.check_record(*record, header.index, progress_.result_checksum);
  if (const auto& divergence = result_checker_.get_divergence(); divergence && throws_on_divergence_) {
    throw_error(
        "a command between index {} and {} has another result than the cluster recorded, so this executable's version "
        "{} of state machine \"{}\" differs from the cluster's; use the executable that the cluster ran",
        divergence->last_matching_index, divergence->expected.index, version_, type_.name);
  }
}

void ReplicatedState::check_unapplied_entry(const EntryHeader& header) {
  if (header.type != EntryType::kNoOp) return;
  if (const auto record = decode_result_record(header)) result_checker_.check_probe(record->confirmed);
}

std::size_t ReplicatedState::prefetch_entries(Bytes& entries) const {
  std::size_t entry_count = 0;
  std::size_t command_count = 0;
  for (; entry_count < kPrefetchGroupSize; ++entry_count) {
    const std::optional<Entry> entry = take_entry(entries);
    if (!entry) break;
    if (entry->header.type != EntryType::kCommand) continue;
    sessions_.prefetch_window_slot(entry->header.session_id, entry->header.sequence);
    prefetch_group_[command_count++] = {entry->payload.data(), entry->payload.size()};
  }
  prefetch_group(command_count);
  return entry_count;
}

// The positions of the entries are known, so the misses of their headers overlap.
void ReplicatedState::prefetch_commands(const EntryRing& ring, Index first_index, std::size_t count) const {
  CHECK_LE(count, prefetch_group_.size());
  std::size_t command_count = 0;
  for (Index index = first_index; index < first_index + count; ++index) {
    const EntryHeader& header = ring.preload_header(index);
    if (header.type == EntryType::kCommand) prefetch_group_[command_count++] = EntryRing::get_payload(header);
  }
  prefetch_group(command_count);
}

void ReplicatedState::prefetch_group(std::size_t command_count) const {
  if (version_ == 0) return;
  state_machine_->prefetch_commands(std::span(prefetch_group_).first(command_count));
}

[[gnu::noinline]] void ReplicatedState::apply_settings(const ClusterSettings& settings) {
  const std::optional<StateMachineVersion> version =
      decode_version(local_settings_.state_machine_id, settings.state_machine_id);
  if (!version) {
    throw_error("the log belongs to a state machine other than \"{}\"; run the one that the cluster was created with",
                type_.name);
  }
  check_version(type_, *version, progress_.applied_id.index);
  check_capacity("max_sessions", settings.max_sessions, local_settings_.max_sessions);
  check_capacity("max_window_slots", settings.max_window_slots, local_settings_.max_window_slots);
  for (std::size_t index = 0; index < type_.capacity_names.size(); ++index) {
    check_capacity(type_.capacity_names[index], settings.state_machine.capacities[index],
                   local_settings_.state_machine.capacities[index]);
  }
  if (type_.has_extra_capacity) {
    check_capacity(type_.parameter_names.back(), settings.state_machine.get_extra_capacity(),
                   local_settings_.state_machine.get_extra_capacity());
  }
  if (std::exchange(version_, *version) != *version) state_machine_->apply_version(*version);
  progress_.settings = settings;
  state_machine_->apply_settings(settings.state_machine);
}

void ReplicatedState::save_snapshot(SnapshotOutput& output) const {
  SnapshotView view;
  save_view(view, output);
}

void ReplicatedState::save_view(SnapshotView& view, SnapshotOutput& output) const {
  const SnapshotExtension extension = view.read_value(extension_);
  std::uint64_t version = extension != SnapshotExtension() ? kExtendedStateFormatVersion : kBaseStateFormatVersion;
  if (!operator_records_.is_empty(view)) version = kStateFormatVersion;
  output.write_bytes(view_bytes(version));
  output.write_bytes(view_bytes(view.read_value(membership_)));
  if (version >= kExtendedStateFormatVersion) {
    // Version 0.2 reads only the incarnations, and version 0.4 also the session counter.
    std::uint64_t size_bytes = sizeof(IncarnationTable);
    if (extension.session_counter.has_started()) size_bytes += sizeof(SessionCounter);
    if (extension.needs_restore_skip != 0) size_bytes = sizeof(extension);
    output.write_bytes(view_bytes(size_bytes));
    output.write_bytes(view_bytes(extension).first(size_bytes));
  }
  if (version == kStateFormatVersion) operator_records_.save_view(view, output);
  save_state(view.read_value(progress_), view, StateContent::kSnapshot, output);
}

void ReplicatedState::save_state(const Progress& progress, SnapshotView& view, StateContent content,
                                 SnapshotOutput& output) const {
  output.write_bytes(view_bytes(progress));
  sessions_.save_snapshot(view, content, output);
  if (progress.settings.state_machine_id == 0) return;
  if (has_tables()) return table_machine_->save_view(view, output);
  state_machine_->save_snapshot(output);
}

std::function<void()> ReplicatedState::prepare_reset() {
  CHECK_EQ(version_, 0);
  SnapshotBuffer empty_state;
  save_snapshot(empty_state);
  state_machine_->save_snapshot(empty_state);
  return [this, empty_state]() mutable {
    load_snapshot(empty_state);
    state_machine_->apply_version(type_.min_version);
    state_machine_->load_snapshot(empty_state);
  };
}

void ReplicatedState::load_snapshot(SnapshotInput& content, const TermStarts& term_starts, ProgressLog progress) {
  CHECK(!is_offloaded_);
  ParallelInput input(content, progress);
  std::uint64_t version = 0;
  input.read_bytes(view_mutable_bytes(version));
  if (version < kBaseStateFormatVersion || version > kStateFormatVersion) {
    throw_error("the snapshot has state format version {}, and this build reads up to version {}; upgrade flatlog",
                version, kStateFormatVersion);
  }
  input.read_bytes(view_mutable_bytes(membership_));
  extension_ = {};
  if (version >= kExtendedStateFormatVersion) load_extension(input);
  operator_records_.clear_records();
  if (version == kStateFormatVersion) operator_records_.load_snapshot(input);
  input.read_bytes(view_mutable_bytes(progress_));
  term_starts_ = term_starts;
  term_starts_.end_at_entry(progress_.applied_id);
  const bool has_settings = progress_.settings.state_machine_id != 0;
  result_checker_ = {};
  version_ = 0;
  if (has_settings) apply_settings(progress_.settings);
  sessions_.load_snapshot(input);
  if (has_settings) state_machine_->load_snapshot(input);
}

void ReplicatedState::load_extension(SnapshotInput& input) {
  std::uint64_t size_bytes = 0;
  input.read_bytes(view_mutable_bytes(size_bytes));
  if (size_bytes > sizeof(extension_)) {
    throw_error("the snapshot has extension_size_bytes={}, and this build reads up to {}; upgrade flatlog", size_bytes,
                sizeof(extension_));
  }
  input.read_bytes(view_mutable_bytes(extension_).first(size_bytes));
}

std::uint64_t ReplicatedState::compute_unskipped_checksum(Index index) const {
  Progress progress = progress_;
  progress.applied_id.index = index;
  SnapshotView view;
  ChecksumOutput output;
  save_state(progress, view, StateContent::kChecksumInput, output);
  return output.get_checksum();
}

std::uint64_t ReplicatedState::compute_state_checksum() const {
  SnapshotView view;
  return compute_state_checksum(view);
}

std::uint64_t ReplicatedState::compute_state_checksum(SnapshotView& view) const {
  ChecksumOutput output;
  save_state(view.read_value(progress_), view, StateContent::kChecksumInput, output);
  return output.get_checksum();
}

}  // namespace flatlog
