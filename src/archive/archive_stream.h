// The committed entries of archives that may still grow, in the batches of a stream.
#pragma once

#include "archive/archive_reader.h"

namespace flatlog {

// The position of the first entry whose timestamp is at least a given time, as far as one source can tell.
struct TimeBound {
  // If is_proven, this entry is before that time. Otherwise the source lacks it, and it has only an index.
  EntryId previous;
  bool is_proven = true;
  bool is_final = false;  // The next entry exists, and is not before that time.
};

class ArchiveStream {
 public:
  // Throws as ArchiveReader does.
  explicit ArchiveStream(std::vector<std::filesystem::path> directories)
      : directories_(std::move(directories)), reader_(directories_) {}

  // Returns verified entries from the successor of `previous` up to `last_index`, valid until the next call, or none at
  // the end of the files. A call that does not continue the previous one lists the files again. Throws ArchiveGap,
  // Error for damage, and LogConflict if `previous` has no term, as a ReadPosition, and is of another history.
  Bytes read_entries(const EntryId& previous, Index last_index);
  // Of the last batch that was not empty.
  [[nodiscard]] const EntryId& get_last_id() const { return last_id_; }

  // Throws Error if the files end before `previous`, and LogConflict if they end with another entry at its index.
  void check_position(const EntryId& previous) const;
  // Reads the first entries of a few files, and then at most one whole file of each directory.
  TimeBound find_time(Nanoseconds timestamp_ns);

  [[nodiscard]] const ArchiveReader& get_reader() const { return reader_; }

 private:
  void open_cursor(const EntryId& previous);
  bool starts_before(Index base_index, Nanoseconds timestamp_ns) const;

  std::vector<std::filesystem::path> directories_;
  ArchiveReader reader_;
  std::optional<ArchiveCursor> cursor_;  // If set, it is after last_id_.
  EntryId last_id_;
  std::vector<std::byte> entries_;
};

}  // namespace flatlog
