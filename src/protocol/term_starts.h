// Identifies a history of committed entries after the entries themselves are recycled.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <span>

#include "protocol/entry.h"

namespace flatlog {

// The first known committed entry of a term. Its checksum tells apart two leaders that a rollback gave the same term.
// Zeros if none is known.
struct TermStart {
  EntryId id;
  Term max_previous_term = 0;  // Of the entry before it. Equals id.term if the term may start earlier.
};
static_assert(sizeof(TermStart) == 32);

// Returns a resume point: the statement that no command lies between `id`, which precedes a restore, and `first_index`,
// at which the restored log starts. Its term is 0, so it conflicts with nothing, and version 0.4 ignores it.
constexpr TermStart make_resume_point(const EntryId& id, Index first_index) {
  return {{.index = id.index, .checksum = id.checksum}, first_index};
}

// Where the committed terms of one log start. Any of them may be unknown. Resume points precede them.
class TermStarts {
 public:
  // With the leader notice, they fit in the smallest frame that a consumer may request.
  static constexpr std::size_t kCapacity = 90;

  // Does nothing unless the term exceeds get_last_term(), or `start` is a resume point that follows no term. Does not
  // allocate.
  void add_start(const TermStart& start);
  // Makes this the table of the log that ends with `last_id`.
  void end_at_entry(const EntryId& last_id);

  [[nodiscard]] std::span<const TermStart> get_starts() const { return std::span(starts_).first(count_); }
  [[nodiscard]] Term get_last_term() const { return count_ == 0 ? 0 : get_starts().back().id.term; }
  // Returns zeros if the start of `term` is unknown.
  [[nodiscard]] TermStart find_start(Term term) const;
  // Returns the first index of the resume point at `id`, whose checksum is 0 if it is unknown.
  [[nodiscard]] std::optional<Index> find_resume_index(const EntryId& id) const;
  // Returns whether this log provably differs from one that has committed `id` and `term_start`. Either may be unknown,
  // which is term 0.
  [[nodiscard]] bool has_conflict(const EntryId& id, const TermStart& term_start) const;

 private:
  void remove_shortest_old_term();

  std::uint64_t count_ = 0;
  std::array<TermStart, kCapacity> starts_{};  // By index.
};

}  // namespace flatlog
