// The records that have a file of their own beside `metadata`. Earlier versions ignore such a file, so a node can
// return to them; see journal/identity-records.md. An invalid record counts as absent.
#pragma once

#include "storage/files.h"
#include "storage/identity/marker.h"

namespace flatlog {

// Exists only in a directory that a restore created, and never changes.
struct RestoreRecord {
  static constexpr const char* kFileName = "metadata.restore";
  static constexpr std::uint32_t kMagic = 0x53524c46;  // "FLRS"

  RecordPrefix prefix;
  EntryId restored_id;  // The last_id of the initial snapshot.
};

// Shows that a directory is newer than the external records that its last start found.
struct StartRecord {
  static constexpr const char* kFileName = "metadata.start";
  static constexpr std::uint32_t kMagic = 0x54534c46;  // "FLST"

  RecordPrefix prefix;
  std::uint64_t write_generation = 0;     // Of that start. A version before 0.3 leaves an obsolete record.
  std::uint64_t recorded_generation = 0;  // Of the DirectoryRecord that it found, or 0.
  std::uint64_t rebuild_id = 0;           // Of the RebuildRecord that it found, or 0.
  Index last_index = 0;                   // Of the batch that ended at its generation_position, or 0 if unknown.
};

// Tells a copy that was made during a run from the directory itself, and from a copy that was made after a clean stop.
struct RunRecord {
  static constexpr const char* kFileName = "metadata.run";
  static constexpr std::uint32_t kMagic = 0x4e524c46;  // "FLRN"

  RecordPrefix prefix;
  std::uint64_t write_generation = 0;  // Of that run. A version before 0.5 leaves an obsolete record.
  std::uint64_t inode_hash = 0;        // DirectoryRecordStore::get_inode_hash in that run.
  std::uint64_t state_inode_hash = 0;  // DirectoryRecordStore::get_state_inode_hash in that run.
  MarkerState final_marker;            // At its clean stop. Until then the incarnation id is 0.
};

// Names the host on which the directory last ran. Only HostRecordFile knows its salt.
struct HostRecord {
  static constexpr const char* kFileName = "metadata.host";
  static constexpr std::uint32_t kMagic = 0x53484c46;  // "FLHS"

  RecordPrefix prefix;
  HostIdentity host;
};

// Of the last process that wrote the log. Its ring bounds the uncommitted entries.
struct RingRecord {
  static constexpr const char* kFileName = "metadata.ring";
  static constexpr std::uint32_t kMagic = 0x47524c46;  // "FLRG"

  RecordPrefix prefix;
  std::uint64_t write_generation = 0;  // Of that process. A version before 0.3 leaves an obsolete record.
  std::uint64_t ring_size_bytes = 0;
};

// The smallest ring of all members, as the last leader knew it. It affects only availability.
struct MinRingRecord {
  static constexpr const char* kFileName = "metadata.min_ring";
  static constexpr std::uint32_t kMagic = 0x524d4c46;  // "FLMR"

  RecordPrefix prefix;
  std::uint64_t ring_size_bytes = 0;
};

// Of the last start as an observer. The directory may have been a replica's before or after that run.
struct ObserverRecord {
  static constexpr const char* kFileName = "metadata.observer";
  static constexpr std::uint32_t kMagic = 0x424f4c46;  // "FLOB"

  RecordPrefix prefix;
  std::uint64_t write_generation = 0;  // Batches of this generation have only committed entries.
  EntryId committed_id;                // The last entry at that start if it was proven to be committed, else zeros.
};

// Exists once an archiver has reported to the replica. It serves only monitoring.
struct ArchiveRecord {
  static constexpr const char* kFileName = "metadata.archive";
  static constexpr std::uint32_t kMagic = 0x52414c46;  // "FLAR"

  RecordPrefix prefix;
  ArchiveReport report;
};

// Exists once an archiver has stopped reporting. It counts only beside an ArchiveRecord with the same index.
struct ArchiveSilenceRecord {
  static constexpr const char* kFileName = "metadata.archive_silence";
  static constexpr std::uint32_t kMagic = 0x53414c46;  // "FLAS"

  RecordPrefix prefix;
  ArchiveSilence silence;
};

// Returns zeros if there is no valid record. A rebuilt directory has a new salt, which invalidates all of them.
template <FixedLayout Record>
Record read_side_record(Disk& log_disk, const DirectoryIdentity& identity) {
  return read_record_file<Record>(log_disk, Record::kFileName, identity.salt).value_or(Record());
}

template <FixedLayout Record>
void save_side_record(Disk& log_disk, const DirectoryIdentity& identity, const Record& record) {
  write_record(*log_disk.open_file(Record::kFileName), 0, get_slot_size_bytes(log_disk), record, identity.salt);
  log_disk.sync_directory();
}

// Syncs the files that a running node writes.
inline void sync_side_files(Disk& log_disk) {
  constexpr std::array kFileNames = {StartRecord::kFileName,   HostRecord::kFileName,          RingRecord::kFileName,
                                     MinRingRecord::kFileName, ObserverRecord::kFileName,      ArchiveRecord::kFileName,
                                     RunRecord::kFileName,     ArchiveSilenceRecord::kFileName};
  for (const std::string& name : log_disk.list_files()) {
    if (std::ranges::count(kFileNames, name) > 0) log_disk.open_file(name)->sync_data();
  }
}

}  // namespace flatlog
