#pragma once

#include <bit>

#include "base/check.h"
#include "session/before_image_log.h"
#include "session/checksum_output.h"

namespace flatlog::ledger {

// Requires that a save through before-images equals the snapshot at its index, so that each test of the ledger also
// finds a write that bypasses Table::edit_row. The views last twice as many entries each, which bounds the cost.
class ViewChecker {
 public:
  explicit ViewChecker(StateMachine& machine)
      : machine_(dynamic_cast<TableStateMachine&>(machine)),
        images_(std::array{&machine_.get_tables()}, arena_, {.queue_bytes = 256 * kKibibyte, .heap_bytes = kGibibyte}) {
  }
  ~ViewChecker() { check_view(); }
  ViewChecker(const ViewChecker&) = delete;
  ViewChecker& operator=(const ViewChecker&) = delete;

  // Call before each entry.
  void record_entry() {
    images_.collect_images();
    ++entry_count_;
    if (entry_count_ < 2 || !std::has_single_bit(entry_count_)) return;
    check_view();
    ChecksumOutput expected;
    machine_.save_snapshot(expected);
    expected_checksum_ = expected.get_checksum();
    images_.open_view(ViewPurpose::kSnapshot);
  }

  // Call before a load.
  void check_view() {
    if (const auto view = images_.take_view(ViewPurpose::kSnapshot)) {
      ChecksumOutput actual;
      machine_.save_view(*view, actual);
      CHECK_EQ(actual.get_checksum(), expected_checksum_);
    }
    images_.abort_views();
  }

 private:
  TableStateMachine& machine_;
  Arena arena_{16 * kMebibyte};
  BeforeImageLog images_;
  std::uint64_t entry_count_ = 0;
  std::uint64_t expected_checksum_ = 0;
};

}  // namespace flatlog::ledger
