#pragma once

#include <memory>

#include "base/arena.h"
#include "base/progress_log.h"
#include "flatlog/table.h"
#include "protocol/entry_ring.h"
#include "protocol/incarnation_table.h"
#include "protocol/membership.h"
#include "protocol/operator_records.h"
#include "protocol/session_command_id.h"
#include "protocol/term_starts.h"
#include "session/result_checker.h"
#include "session/session_table.h"

namespace flatlog {

struct StateLimits {
  std::size_t max_sessions = 0;
  std::size_t max_window_slots = 0;
};

struct ResultHeader {
  std::uint16_t size_bytes = 0;  // 0 after a failure.
  CommandFailure failure = CommandFailure::kNone;
};

// What the state machine returned for one entry.
struct ExecutionResult {
  alignas(std::uint64_t) ResultHeader header;
  alignas(std::uint64_t) std::array<std::byte, kMaxResultBytes> bytes{};
};

struct CommandResult {
  std::array<std::byte, kMaxResultBytes> bytes{};
  WindowSlot::Outcome outcome;
  Nanoseconds timestamp_ns = 0;  // Of the command's entry.
  const Session* session = nullptr;
  const WindowSlot* slot = nullptr;

  void set_header(ResultHeader header) {
    outcome.result_size_bytes = header.size_bytes;
    outcome.failure = header.failure;
  }
  [[nodiscard]] bool has_failed() const { return outcome.failure != CommandFailure::kNone; }
  [[nodiscard]] std::size_t get_size_bytes() const { return outcome.result_size_bytes; }
  [[nodiscard]] Bytes get_bytes() const { return Bytes(bytes).first(get_size_bytes()); }
};

// Everything that is a function of the committed log, and therefore the content of a snapshot.
class ReplicatedState {
 public:
  // The lines of a larger group do not stay in the level 1 cache until they are used.
  static constexpr std::size_t kPrefetchGroupSize = 32;
  static_assert(kPrefetchGroupSize <= kMaxPrefetchCommands);

  // `options` overrides type.default_options. Throws Error for an unknown key.
  ReplicatedState(const StateMachineType& type, const StateMachineOptions& options, const StateLimits& limits,
                  Arena& arena, std::vector<SessionCommandId> skipped_commands = {});

  // Applies the next committed entry. Returns the new session's id for a registration, and 0 otherwise.
  // Throws Error if the entry sets a capacity or a version that this instance lacks, or names another state machine,
  // and if the state machine throws.
  SessionId apply_entry(const Entry& entry);
  // As apply_entry for the next `max_count` entries of `ring`, and faster, but it stops before one that is not a
  // command. The results are valid until the next entry is applied. Precondition: max_count <= kPrefetchGroupSize.
  std::span<const CommandResult> apply_commands(const EntryRing& ring, std::size_t max_count);

  // ---- Applying in two steps, which may run on two threads at once ----

  // While it is set, the state machine is ahead of the rest of the state, and only execute_entry and prefetch_commands
  // may use it. Precondition: every executed entry is recorded.
  void set_offloaded(bool is_offloaded) { is_offloaded_ = is_offloaded; }
  [[nodiscard]] bool is_offloaded() const { return is_offloaded_; }
  // Returns false for an entry that needs the whole state at its index, and so apply_entry.
  static bool can_offload(const EntryHeader& header) {
    return header.type == EntryType::kCommand || can_offload_control_entry(header);
  }
  // The first step: the calls of the state machine. `header` is in the ring. Throws as apply_entry does.
  void execute_entry(const EntryHeader& header, ExecutionResult& result);
  // The second step, as apply_commands and apply_entry. Precondition of record_entry: `entry` is not a command.
  std::span<const CommandResult> record_commands(const EntryRing& ring, std::span<const ExecutionResult> results);
  SessionId record_entry(const Entry& entry);

  // ---- Queries, prefetches and snapshots ----

  // Like the state machine's method, but an exception counts as the earliest deadline that any query can have.
  [[nodiscard]] Nanoseconds get_query_deadline(Bytes query) const;
  // Returns the part of `buffer` that holds the result. Throws Error if the state machine throws, or exceeds `buffer`.
  [[nodiscard]] Bytes execute_query(Bytes query, MutableBytes buffer) const;

  // Compares the results so far with a later entry, if that is a result record. It need not be committed: it states
  // what a majority computed for entries that are.
  void check_unapplied_entry(const EntryHeader& header);

  // Prefetches for the first kPrefetchGroupSize of `entries`, and removes them. Returns their count.
  std::size_t prefetch_entries(Bytes& entries) const;
  // The same for apply_commands, and `count` entries of `ring`. Precondition: count <= kPrefetchGroupSize.
  void prefetch_commands(const EntryRing& ring, Index first_index, std::size_t count) const;

  void save_snapshot(SnapshotOutput& output) const;
  // If has_tables, the methods that take a view may run on any thread, at the same time as all but load_snapshot.
  void save_view(SnapshotView& view, SnapshotOutput& output) const;
  [[nodiscard]] std::uint64_t compute_state_checksum(SnapshotView& view) const;
  [[nodiscard]] EntryId read_applied_id(SnapshotView& view) const { return view.read_value(progress_.applied_id); }
  [[nodiscard]] std::uint64_t read_result_checksum(SnapshotView& view) const {
    return view.read_value(progress_.result_checksum);
  }
  [[nodiscard]] TermStarts read_term_starts(SnapshotView& view) const { return view.read_value(term_starts_); }
  [[nodiscard]] bool has_tables() const { return table_machine_ != nullptr; }
  // Returns everything that those methods read. Precondition: has_tables.
  [[nodiscard]] std::vector<TableSet*> list_table_sets() { return {&tables_, &table_machine_->get_tables()}; }

  // `term_starts` are not part of the content, because version 0.2 could not read that.
  void load_snapshot(SnapshotInput& content, const TermStarts& term_starts = {},
                     ProgressLog progress = ProgressLog("loading the snapshot"));
  // Returns a function that makes this new instance empty again after a failed load. Precondition: the state machine
  // can be saved before its first settings, and loaded after a failed load, as the built-in ones can.
  [[nodiscard]] std::function<void()> prepare_reset();
  // Returns the checksum of the bytes that save_snapshot writes, without the membership and the records, so
  // that a restored cluster has the checksum of its origin.
  [[nodiscard]] std::uint64_t compute_state_checksum() const;

  // After skip_to_index, returns the state checksum from before, when the applied index was `index`.
  [[nodiscard]] std::uint64_t compute_unskipped_checksum(Index index) const;

  // From now on, apply_entry throws Error for a result checksum in the log that this instance did not reproduce.
  void throw_on_divergence() { throws_on_divergence_ = true; }

  // For restoring a backup as a new cluster.
  void replace_membership(const Membership& membership) {
    membership_ = membership;
    extension_.incarnations = {};
    operator_records_.clear_records();
  }

  // For a restored cluster, whose first entry is `index`, and continues the checksum chain.
  void skip_to_index(Index index) {
    progress_.applied_id.index = index - 1;
    extension_.session_counter.skip_lost_numbers(index, progress_.timestamp_ns);
    extension_.needs_restore_skip = 1;
  }

  [[nodiscard]] const EntryId& get_applied_id() const { return progress_.applied_id; }
  [[nodiscard]] Nanoseconds get_timestamp_ns() const { return progress_.timestamp_ns; }
  [[nodiscard]] std::uint64_t get_result_checksum() const { return progress_.result_checksum; }
  [[nodiscard]] ResultProbe get_applied_results() const { return {get_applied_id().index, get_result_checksum()}; }
  [[nodiscard]] const ResultChecker& get_result_checker() const { return result_checker_; }
  [[nodiscard]] const StateMachineType& get_type() const { return type_; }
  // The version in force, or 0 before the first settings entry.
  [[nodiscard]] StateMachineVersion get_version() const { return version_; }
  // Returns whether the entry is a command that is passed to the state machine.
  [[nodiscard]] bool executes_command(const EntryHeader& header) const {
    return header.type == EntryType::kCommand && !is_skipped(header);
  }
  // Precondition: the last applied entry is a command.
  [[nodiscard]] const WindowSlot& get_last_result() const { return *last_result_slot_; }
  [[nodiscard]] const ClusterSettings& get_settings() const { return progress_.settings; }
  [[nodiscard]] const ClusterSettings& get_local_settings() const { return local_settings_; }
  [[nodiscard]] const Membership& get_membership() const { return membership_; }
  [[nodiscard]] const TermStarts& get_term_starts() const { return term_starts_; }
  [[nodiscard]] const IncarnationTable& get_incarnations() const { return extension_.incarnations; }
  [[nodiscard]] const OperatorRecords& get_operator_records() const { return operator_records_; }
  [[nodiscard]] const StateMachine& get_state_machine() const {
    CHECK(!is_offloaded_);
    return *state_machine_;
  }
  [[nodiscard]] const SessionCounter& get_session_counter() const { return extension_.session_counter; }
  // Whether the session counter may still return numbers of the cluster that this one was restored from.
  [[nodiscard]] bool needs_restore_skip() const { return extension_.needs_restore_skip != 0; }
  [[nodiscard]] SessionTable& get_sessions() { return sessions_; }
  [[nodiscard]] const SessionTable& get_sessions() const { return sessions_; }

 private:
  struct Progress {
    EntryId applied_id;
    Nanoseconds timestamp_ns = 0;
    std::uint64_t result_checksum = 0;
    ClusterSettings settings;
  };

  // The fields that state format 2 adds. New ones go at the end, and are zero in an earlier snapshot.
  struct SnapshotExtension {
    IncarnationTable incarnations;
    SessionCounter session_counter;
    // Affects no session id, but only what a leader logs: replicas that version 0.4 restored lack it.
    std::uint64_t needs_restore_skip = 0;

    bool operator==(const SnapshotExtension&) const = default;
  };

  static bool can_offload_control_entry(const EntryHeader& header);
  [[nodiscard]] bool is_skipped(const EntryHeader& header) const {
    return std::ranges::count(skipped_commands_, SessionCommandId{header.session_id, header.sequence}) != 0;
  }
  void advance_time(const EntryHeader& header);
  ResultHeader execute_command(const EntryHeader& header, Bytes command, ResultBuffer result);
  // `get_result` has the header and a ResultBuffer as arguments, and returns a ResultHeader.
  template <typename Function>
  std::span<const CommandResult> apply_group(const EntryRing& ring, std::size_t max_count, Function get_result);
  void begin_entry(const EntryHeader& header);
  // Sets all of `result` but its bytes and their ResultHeader.
  void begin_command(const EntryHeader& header, CommandResult& result);
  void store_result(const CommandResult& result);
  void prefetch_group(std::size_t command_count) const;
  // Precondition: an exception is being handled.
  [[noreturn]] void throw_timer_failure(const EntryHeader& header) const;
  [[noreturn]] void throw_command_failure(const EntryHeader& header) const;
  SessionId apply_registration(const Entry& entry);
  void check_results(const EntryHeader& header);
  void apply_settings(const ClusterSettings& settings);
  void load_extension(SnapshotInput& input);
  void save_state(const Progress& progress, SnapshotView& view, StateContent content, SnapshotOutput& output) const;

  // All that the first step uses, on cache lines of their own.
  const StateMachineType& type_;
  std::unique_ptr<StateMachine> state_machine_;
  TableStateMachine* table_machine_;  // The same, or null.
  StateMachineVersion version_ = 0;
  std::vector<SessionCommandId> skipped_commands_;
  mutable std::array<Bytes, kPrefetchGroupSize> prefetch_group_;  // Scratch space of the prefetches.

  alignas(kCacheLineBytes) TableSet tables_;
  SessionTable sessions_;
  OperatorRecords operator_records_;
  ClusterSettings local_settings_;
  Progress progress_;
  const WindowSlot* last_result_slot_ = nullptr;
  ResultChecker result_checker_;
  bool is_offloaded_ = false;
  bool throws_on_divergence_ = false;
  Membership membership_;
  SnapshotExtension extension_;
  std::array<CommandResult, kPrefetchGroupSize> results_;
  TermStarts term_starts_;
};

}  // namespace flatlog
