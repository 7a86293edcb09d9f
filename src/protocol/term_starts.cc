#include "protocol/term_starts.h"

namespace flatlog {
namespace {

// The terms of one log never decrease.
bool are_conflicting(const TermStart& left, const TermStart& right) {
  if (left.id.term == 0 || right.id.term == 0) return false;
  if (left.id.index == right.id.index) return left.id != right.id;
  return left.id.index < right.id.index ? left.id.term > right.max_previous_term
                                        : right.id.term > left.max_previous_term;
}

bool is_resume_point(const TermStart& start) { return start.id.term == 0 && start.max_previous_term != 0; }

}  // namespace

[[gnu::noinline]] void TermStarts::add_start(const TermStart& start) {
  if (is_resume_point(start) ? get_last_term() != 0 : start.id.term <= get_last_term()) return;
  if (count_ == kCapacity) remove_shortest_old_term();
  starts_[count_++] = start;
}

// A series of elections must not displace the terms that cover most indexes.
void TermStarts::remove_shortest_old_term() {
  const auto count_entries = [&](std::size_t position) {
    return starts_[position + 1].id.index - starts_[position].id.index;
  };
  std::size_t shortest_position = 0;
  for (std::size_t position = 1; position < kCapacity / 2; ++position) {
    if (count_entries(position) < count_entries(shortest_position)) shortest_position = position;
  }
  const std::span<TermStart> later_starts = std::span(starts_).subspan(shortest_position);
  std::shift_left(later_starts.begin(), later_starts.end(), 1);
  --count_;
}

void TermStarts::end_at_entry(const EntryId& last_id) {
  while (count_ > 0 && get_starts().back().id.index > last_id.index) --count_;
  add_start({last_id, last_id.term});
}

TermStart TermStarts::find_start(Term term) const {
  for (const TermStart& start : get_starts()) {
    if (start.id.term == term && !is_resume_point(start)) return start;
  }
  return {};
}

std::optional<Index> TermStarts::find_resume_index(const EntryId& id) const {
  for (const TermStart& start : get_starts()) {
    if (is_resume_point(start) && start.id.index == id.index &&
        (id.checksum == 0 || id.checksum == start.id.checksum)) {
      return start.max_previous_term;
    }
  }
  return std::nullopt;
}

bool TermStarts::has_conflict(const EntryId& id, const TermStart& term_start) const {
  return std::ranges::any_of(get_starts(), [&](const TermStart& start) {
    return are_conflicting(start, {id, id.term}) || are_conflicting(start, term_start);
  });
}

}  // namespace flatlog
