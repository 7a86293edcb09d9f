#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "base/arena.h"
#include "base/optimistic_read.h"
#include "base/prefetch.h"
#include "flatlog/table.h"
#include "protocol/entry.h"
#include "session/session_id.h"

namespace flatlog {

// Why a command has no result, or kNone.
enum class CommandFailure : std::uint16_t { kNone, kResultTooLarge, kSkipped };

// One sequence number of a session's window. With a result of up to 32 bytes it uses one cache line.
struct alignas(kCacheLineBytes) WindowSlot {
  // Where this replica last appended a command of this slot as the leader, unless that was inside a run of commands.
  // Not part of the replicated state.
  Index admitted_index = 0;

  struct Outcome {
    Sequence sequence = 0;
    Index index = 0;
    std::uint32_t payload_checksum = 0;
    std::uint16_t result_size_bytes = 0;
    // Version 0.4 reads it as the upper half of the size, and so refuses a snapshot with a failure.
    CommandFailure failure = CommandFailure::kNone;
  } outcome;
  std::array<std::byte, kMaxResultBytes> result{};

  [[nodiscard]] Bytes get_result() const { return Bytes(result).first(outcome.result_size_bytes); }
};

struct alignas(kCacheLineBytes) Session {
  struct Replicated {
    SessionId id = 0;  // 0 if the table slot is free.
    Index registration_index = 0;
    std::uint64_t identity = 0;
    std::uint64_t window_size = 0;  // A power of two.
    Sequence mark = 0;              // The lowest unfinished number.
  } replicated;
  Sequence end_sequence = 0;  // No command from this number on is applied. It follows from the results.
  // The mark of the last command. It replaces replicated.mark in the state checksum, because a node that ran version
  // 0.4 has ignored the mark records.
  Sequence command_mark = 0;

  // The leader's view, which includes entries in flight. Valid only if admission_term is its term.
  Term admission_term = 0;
  Sequence admitted_mark = 0;  // kClosingMark once a close entry is appended.
  Sequence admitted_end_sequence = 0;
  Sequence unapplied_sequence = 0;  // Every number from replicated.mark up to this one, exclusive, is applied.
  Nanoseconds last_request_ns = 0;

  // This process's connections that registered the session or carried its requests, the latest first, or 0.
  std::array<std::uint64_t, 2> connection_tokens{};
  Nanoseconds disconnect_time_ns = 0;  // The latest close of a connection that is no longer in connection_tokens.

  static constexpr Sequence kClosingMark = ~Sequence{0};
};

enum class StateContent : std::uint8_t {
  kSnapshot,
  kChecksumInput,  // Omits the marks of mark records.
};

// The registered sessions and their cached results. Windows consist of pages from one pool. The fields that are not
// replicated may be written through any reference that it returns, and the others only through its methods.
class SessionTable {
 public:
  static constexpr std::size_t kPageSlotCount = 64;

  SessionTable(TableSet& tables, Arena& arena, std::size_t max_sessions, std::size_t max_window_slots);

  // Returns the window size that a request for `requested_size` gets.
  static std::uint64_t round_window_size(std::uint64_t requested_size);

  // Precondition: the table and the pool have room, and the window size is rounded.
  // `number` is from the SessionCounter if registration.uses_counter is set, and otherwise `index`.
  SessionId register_session(Index index, std::uint64_t number, const SessionRegistration& registration);
  void close_session(const Session& session);

  [[nodiscard]] Session* find_session(SessionId id) const {
    if (id == 0) return nullptr;
    const std::size_t slot_index = get_likely_slot_index(id);
    Session* session = find_in_slot(id, slot_index);
    return session != nullptr ? session : find_in_slot(id, slot_index | kSessionCounterBit);
  }

  [[nodiscard]] WindowSlot& get_window_slot(const Session& session, Sequence sequence) const {
    return get_unrecorded_row(window_slots_, get_window_index(session, sequence));
  }
  // For a result.
  [[nodiscard]] WindowSlot& edit_window_slot(const WindowSlot& slot) {
    return window_slots_.edit_row(&slot - window_slots_.get_rows().data());
  }
  // For an applied command.
  void advance_window(const Session& session, Sequence mark, Sequence sequence) {
    Session& row = sessions_.edit_row(get_slot_index(session));
    row.replicated.mark = std::max(row.replicated.mark, mark);
    row.command_mark = mark;
    row.end_sequence = std::max(row.end_sequence, sequence + 1);
  }
  // For a mark record.
  void advance_mark(const Session& session, Sequence mark) {
    Sequence& row_mark = sessions_.edit_row(get_slot_index(session)).replicated.mark;
    row_mark = std::max(row_mark, mark);
  }

  // The index excludes a result that an earlier owner of the page left.
  static bool has_result(const WindowSlot& slot, const Session::Replicated& session, Sequence sequence) {
    return slot.outcome.sequence == sequence && slot.outcome.index > session.registration_index;
  }
  // Returns the slot of `sequence` if it holds that command's result, and otherwise null.
  [[nodiscard]] const WindowSlot* find_result(const Session& session, Sequence sequence) const {
    const WindowSlot& slot = get_window_slot(session, sequence);
    return has_result(slot, session.replicated, sequence) ? &slot : nullptr;
  }

  void prefetch_window_slot(SessionId id, Sequence sequence) const {
    const Session* session = find_session(id);
    if (session == nullptr) return;
    prefetch_for_read(&session->connection_tokens);
    prefetch_for_write(&get_window_slot(*session, sequence));
  }

  // Any thread. Loads the session and the window slot of `sequence` into the cache, whether or not `id` exists.
  void preload_window_slot(SessionId id, Sequence sequence) const {
    const std::size_t slot_index = get_likely_slot_index(id);
    if (slot_index >= sessions_.get_capacity()) return;
    prefetch_for_read(&page_tables_[slot_index]);
    const auto window_size = load_optimistically<std::uint64_t>(&sessions_[slot_index].replicated.window_size);
    const std::size_t position = sequence & (window_size - 1) & (kMaxWindowSize - 1);
    const std::size_t page = load_optimistically<std::uint32_t>(&page_tables_[slot_index][position / kPageSlotCount]);
    const std::size_t index = page * kPageSlotCount + position % kPageSlotCount;
    if (index < window_slots_.get_capacity()) load_optimistically<Index>(&window_slots_[index]);
  }

  // The table slots up to the highest one that was ever used, free ones included. Their number never shrinks.
  [[nodiscard]] std::span<Session> get_table_slots() const {
    return {&get_unrecorded_row(sessions_, 0), end_slot_index_};
  }
  [[nodiscard]] std::size_t get_session_count() const { return session_count_; }
  [[nodiscard]] std::size_t get_window_slot_count() const { return window_slot_count_; }

  void save_snapshot(SnapshotView& view, StateContent content, SnapshotOutput& output) const;
  void load_snapshot(SnapshotInput& input);

 private:
  using PageTable = std::array<std::uint32_t, kMaxWindowSize / kPageSlotCount>;

  // The lower of the two slots that can hold `id`.
  static std::size_t get_likely_slot_index(SessionId id) { return id & (kSessionCounterBit - 1); }
  [[nodiscard]] std::size_t get_slot_index(const Session& session) const {
    return &session - sessions_.get_rows().data();
  }
  [[nodiscard]] std::size_t get_window_index(const Session& session, Sequence sequence) const {
    const std::size_t position = sequence & (session.replicated.window_size - 1);
    return page_tables_[get_slot_index(session)][position / kPageSlotCount] * kPageSlotCount +
           position % kPageSlotCount;
  }
  // For the fields that no snapshot has.
  template <typename Row>
  static Row& get_unrecorded_row(const Table<Row>& table, std::size_t index) {
    return const_cast<Row&>(table[index]);  // NOLINT(cppcoreguidelines-pro-type-const-cast)
  }
  [[nodiscard]] Session* find_in_slot(SessionId id, std::size_t slot_index) const {
    return slot_index < sessions_.get_capacity() && sessions_[slot_index].replicated.id == id
               ? &get_unrecorded_row(sessions_, slot_index)
               : nullptr;
  }
  [[nodiscard]] std::size_t find_lowest_free_slot() const;
  void set_slot_used(std::size_t slot_index, bool is_used);
  const Session& insert_session(const Session::Replicated& replicated);
  void save_session(SnapshotView& view, const Session& row, std::size_t slot_index, StateContent content,
                    SnapshotOutput& output) const;
  void load_session(SnapshotInput& input);

  Table<Session> sessions_;
  Table<PageTable> page_tables_;
  std::span<std::uint64_t> used_bitmap_;  // One bit per table slot.
  std::span<std::uint64_t> full_bitmap_;  // One bit per word of used_bitmap_, set if all of its bits are.
  std::size_t end_slot_index_ = 0;
  Table<WindowSlot> window_slots_;
  std::span<std::uint32_t> free_pages_;  // Pages that closed sessions returned.
  std::size_t free_page_count_ = 0;
  std::uint32_t next_unused_page_ = 0;
  std::size_t session_count_ = 0;
  std::size_t window_slot_count_ = 0;
};

}  // namespace flatlog
