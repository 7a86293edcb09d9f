#pragma once

#include <compare>
#include <utility>

#include "protocol/entry.h"

namespace flatlog {

// Orders the uncommitted tails that continue one committed entry, so that the highest has every acknowledged command
// that any of them has.
//
// Raft's comparison of the last entries does that only among a majority of logs: in a minority, the no-op of a leader
// that committed nothing can outrank commands that a later leader committed. A leader admits no command before its
// first entry commits, so of two tails that diverge, only one has commands after that point. The last command decides.
struct TailRank {
  std::pair<Term, Index> last_command;
  std::pair<Term, Index> last_entry;

  void add_entry(const EntryHeader& header) {
    last_entry = {header.term, header.index};
    if (header.type == EntryType::kCommand) last_command = last_entry;
  }

  auto operator<=>(const TailRank&) const = default;
};

}  // namespace flatlog
