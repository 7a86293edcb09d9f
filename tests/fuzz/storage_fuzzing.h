// The common part of the segment and snapshot fuzzers.
#pragma once

#include <algorithm>
#include <functional>

#include "base/logging.h"
#include "storage/inspect.h"
#include "support/storage_harness.h"

namespace flatlog {

// The input is a sequence of these. Each changes one byte of a file.
struct ByteEdit {
  std::uint16_t offset = 0;
  std::uint8_t file_number = 0;
  std::uint8_t mask = 0;
};

// Returns a directory with two snapshots, a truncation and a rollover.
inline DiskImage make_fuzzing_image() {
  set_log_sink([](LogLevel /*level*/, std::string_view /*message*/) {});
  StorageHarness harness;
  harness.start_verified();
  harness.commit_batches(30, 700);
  harness.save_snapshot(harness.appended_ids[10]);
  harness.save_snapshot(harness.appended_ids[20]);
  harness.append_entries(8);
  harness.drain_writer();
  harness.truncate_log(34);
  harness.commit_batches(5);
  return harness.disk.copy_image();
}

// Applies the edits in `input` to the files whose names start with `prefix`. Then calls `reseal` for
// each of those files if the input has an odd size, so that the edits get past the checksums.
inline void apply_edits(DiskImage& image, std::string_view prefix, Bytes input,
                        const std::function<void(MutableBytes)>& reseal) {
  std::vector<MutableBytes> files;
  for (auto& [name, content] : image) {
    if (name.starts_with(prefix)) files.emplace_back(content);
  }
  for (; input.size() >= sizeof(ByteEdit); input = input.subspan(sizeof(ByteEdit))) {
    const auto edit = load_struct<ByteEdit>(input);
    const MutableBytes file = files[edit.file_number % files.size()];
    file[edit.offset % file.size()] ^= std::byte{edit.mask};
  }
  if (input.size() % 2 == 1) std::ranges::for_each(files, reseal);
}

// Inspection and recovery must agree, and the harness checks that the replayed entries form a chain.
inline void check_recovery(StorageHarness& harness, const DiskImage& image) {
  harness.disk.restore_image(image);
  const DirectoryReport report = inspect_directory(harness.disk, harness.disk);
  CHECK(harness.start_process() == report.hard_state.recovery_state);
  CHECK(harness.ring->get_last_id() == report.last_id);
}

}  // namespace flatlog
