#pragma once

#include <algorithm>
#include <array>

#include "flatlog/types.h"

namespace flatlog {

// Where the latest committed terms start, as far as this process has seen them. It outlasts the entries, so it can show
// that an entry which is no longer retained belongs to another history.
class TermStarts {
 public:
  // Precondition: `term` exceeds get_last_term(), and entry `index` has it.
  void add_term(Term term, Index index) {
    std::shift_right(starts_.begin(), starts_.end(), 1);
    starts_.front() = {term, index};
  }

  [[nodiscard]] Term get_last_term() const { return starts_.front().term; }
  // Returns a lower bound of the term of the committed entry `index`.
  [[nodiscard]] Term get_min_term(Index index) const {
    for (const Start& start : starts_) {
      if (start.index <= index) return start.term;
    }
    return 0;
  }

 private:
  struct Start {
    Term term = 0;
    Index index = 0;
  };

  std::array<Start, 256> starts_{};  // The latest first.
};

}  // namespace flatlog
