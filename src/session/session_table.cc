#include "session/session_table.h"

#include <algorithm>
#include <bit>

#include "base/bytes.h"

namespace flatlog {
namespace {

constexpr std::size_t kBitsPerWord = 64;

template <FixedLayout T>
T read_struct(SnapshotInput& input) {
  T value{};
  input.read_bytes(view_mutable_bytes(value));
  return value;
}

void assign_bit(std::span<std::uint64_t> bitmap, std::size_t index, bool value) {
  const std::uint64_t bit = std::uint64_t{1} << (index % kBitsPerWord);
  std::uint64_t& word = bitmap[index / kBitsPerWord];
  word = value ? word | bit : word & ~bit;
}

}  // namespace

SessionTable::SessionTable(TableSet& tables, Arena& arena, std::size_t max_sessions, std::size_t max_window_slots)
    : sessions_(max_sessions, tables),
      page_tables_(max_sessions, tables),
      used_bitmap_(arena.allocate_array<std::uint64_t>(max_sessions / kBitsPerWord + 1)),
      full_bitmap_(arena.allocate_array<std::uint64_t>(used_bitmap_.size() / kBitsPerWord + 1)),
      window_slots_(max_window_slots, tables),
      free_pages_(arena.allocate_array<std::uint32_t>(max_window_slots / kPageSlotCount)) {
  CHECK(max_sessions <= std::size_t{1} << kSessionSlotBits);
  tables.add_value(session_count_);
}

std::uint64_t SessionTable::round_window_size(std::uint64_t requested_size) {
  return std::bit_ceil(std::max<std::uint64_t>(requested_size, kPageSlotCount));
}

// Reads at most 258 words.
std::size_t SessionTable::find_lowest_free_slot() const {
  const auto full_word = std::ranges::find_if(full_bitmap_, [](std::uint64_t bits) { return ~bits != 0; });
  const std::size_t word_index = (full_word - full_bitmap_.begin()) * kBitsPerWord + std::countr_one(*full_word);
  return word_index * kBitsPerWord + std::countr_one(used_bitmap_[word_index]);
}

void SessionTable::set_slot_used(std::size_t slot_index, bool is_used) {
  const std::size_t word_index = slot_index / kBitsPerWord;
  assign_bit(used_bitmap_, slot_index, is_used);
  assign_bit(full_bitmap_, word_index, ~used_bitmap_[word_index] == 0);
}

SessionId SessionTable::register_session(Index index, std::uint64_t number, const SessionRegistration& registration) {
  const std::size_t slot_index = find_lowest_free_slot();  // It is the same on every replica, whatever its capacity.
  const SessionId id = make_session_id(number, slot_index ^ (registration.uses_counter != 0 ? kSessionCounterBit : 0));
  insert_session({id, index, registration.identity, registration.window_size, 1});
  return id;
}

const Session& SessionTable::insert_session(const Session::Replicated& replicated) {
  const std::size_t slot_index = get_session_slot_index(replicated.id, replicated.registration_index);
  const std::uint64_t window_size = replicated.window_size;
  if (replicated.id == 0 || slot_index >= sessions_.get_capacity() || sessions_[slot_index].replicated.id != 0 ||
      window_size > kMaxWindowSize || window_size != round_window_size(window_size) ||
      window_slot_count_ + window_size > window_slots_.get_capacity()) {
    throw_error("session {} with window_size={} does not fit max_sessions={} and max_window_slots={}", replicated.id,
                window_size, sessions_.get_capacity(), window_slots_.get_capacity());
  }
  for (std::uint32_t& page : std::span(page_tables_.edit_row(slot_index)).first(window_size / kPageSlotCount)) {
    page = free_page_count_ > 0 ? free_pages_[--free_page_count_] : next_unused_page_++;
  }
  set_slot_used(slot_index, true);
  end_slot_index_ = std::max(end_slot_index_, slot_index + 1);
  ++session_count_;
  window_slot_count_ += window_size;
  return sessions_.edit_row(slot_index) = Session{.replicated = replicated, .command_mark = replicated.mark};
}

void SessionTable::close_session(const Session& session) {
  const std::size_t slot_index = get_slot_index(session);
  const std::uint64_t window_size = session.replicated.window_size;
  for (const std::uint32_t page : std::span(page_tables_[slot_index]).first(window_size / kPageSlotCount)) {
    free_pages_[free_page_count_++] = page;
  }
  set_slot_used(slot_index, false);
  --session_count_;
  window_slot_count_ -= window_size;
  sessions_.edit_row(slot_index) = Session{};
}

void SessionTable::save_snapshot(SnapshotView& view, StateContent content, SnapshotOutput& output) const {
  std::uint64_t remaining_count = view.read_value(session_count_);
  output.write_bytes(view_bytes(remaining_count));
  RowScanner scanner(view, sessions_);
  for (std::size_t slot_index = 0; remaining_count > 0; ++slot_index) {
    CHECK_LT(slot_index, sessions_.get_capacity());
    const Session& session = scanner.read_row();
    if (session.replicated.id == 0) continue;
    save_session(view, session, slot_index, content, output);
    --remaining_count;
  }
  view.release_table(sessions_);
  view.release_table(page_tables_);
  view.release_table(window_slots_);
}

// Writes the session, each result at or above its command_mark, and an Outcome with index 0 as the terminator. The
// terminator's sequence, which version 0.4 ignores, is the higher mark of a mark record, or 0.
void SessionTable::save_session(SnapshotView& view, const Session& row, std::size_t slot_index, StateContent content,
                                SnapshotOutput& output) const {
  Session::Replicated session = row.replicated;
  session.mark = row.command_mark;
  output.write_bytes(view_bytes(session));
  PageTable pages{};
  view.read_rows(page_tables_, slot_index, std::span(&pages, 1));
  std::array<WindowSlot, kPageSlotCount> page;
  for (Sequence sequence = session.mark; sequence < row.end_sequence; ++sequence) {
    const std::size_t position = sequence & (session.window_size - 1);
    if (sequence == session.mark || position % kPageSlotCount == 0) {
      view.read_rows(window_slots_, pages[position / kPageSlotCount] * kPageSlotCount, std::span<WindowSlot>(page));
    }
    const WindowSlot& slot = page[position % kPageSlotCount];
    if (!has_result(slot, session, sequence)) continue;
    output.write_bytes(view_bytes(slot.outcome));
    output.write_bytes(slot.get_result());
  }
  const bool has_recorded_mark = content == StateContent::kSnapshot && row.replicated.mark > row.command_mark;
  output.write_bytes(view_bytes(WindowSlot::Outcome{.sequence = has_recorded_mark ? row.replicated.mark : 0}));
}

void SessionTable::load_snapshot(SnapshotInput& input) {
  for (const Session& session : sessions_.get_rows()) {
    if (session.replicated.id != 0) close_session(session);
  }
  std::ranges::fill(window_slots_.edit_rows(0, next_unused_page_ * kPageSlotCount), WindowSlot{});
  free_page_count_ = 0;
  next_unused_page_ = 0;
  for (auto remaining = read_struct<std::uint64_t>(input); remaining > 0; --remaining) load_session(input);
}

void SessionTable::load_session(SnapshotInput& input) {
  const Session& session = insert_session(read_struct<Session::Replicated>(input));
  for (;;) {
    const auto outcome = read_struct<WindowSlot::Outcome>(input);
    if (outcome.index == 0) return advance_mark(session, outcome.sequence);
    if (outcome.failure > CommandFailure::kSkipped) {
      throw_error("snapshot has a result with failure={}; upgrade flatlog", static_cast<int>(outcome.failure));
    }
    if (outcome.result_size_bytes > kMaxResultBytes) {
      throw_error("snapshot has result_size_bytes={}, above the limit of {}", outcome.result_size_bytes,
                  kMaxResultBytes);
    }
    if (outcome.sequence - session.replicated.mark >= session.replicated.window_size) {
      throw_error("snapshot has a result with sequence={}, outside the window of session {}", outcome.sequence,
                  session.replicated.id);
    }
    advance_window(session, session.replicated.mark, outcome.sequence);
    WindowSlot& slot = edit_window_slot(get_window_slot(session, outcome.sequence));
    slot.outcome = outcome;
    input.read_bytes(std::span(slot.result).first(outcome.result_size_bytes));
  }
}

}  // namespace flatlog
