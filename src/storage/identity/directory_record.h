// What a host remembers, outside the replica's volumes and across reboots, about the directory that it last ran on.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "storage/disk_format.h"

namespace flatlog {

struct DirectoryRecord {
  static constexpr std::uint32_t kMagic = 0x52444c46;  // "FLDR"

  RecordPrefix prefix;
  std::uint64_t salt_hash = 0;       // Equal in all copies of a directory. A rebuild from an empty one changes it.
  std::uint64_t directory_hash = 0;  // Differs in each copy. Version 0.3 stored a hash of the mount point.
  std::uint64_t write_generation = 0;
  LogPosition log_position = 0;  // The durable end of the log while an open file had lost its path, else 0.
};

// The directory of the last rebuild, in a location that does not depend on the configuration's. It remains if the
// DirectoryRecord is hidden by a volume, temporary or removed.
struct RebuildRecord {
  static constexpr std::uint32_t kMagic = 0x42524c46;  // "FLRB"

  RecordPrefix prefix;
  std::uint64_t salt_hash = 0;
  std::uint64_t sequence = 0;  // Of several records, the highest counts.
  std::uint64_t id = 0;        // Random, and not 0.
};

inline std::uint64_t compute_text_checksum(const std::string& text) {
  return compute_checksum(std::as_bytes(std::span(text)));
}

inline std::uint64_t compute_salt_hash(const DirectoryIdentity& identity) {
  return compute_checksum(view_bytes(identity.salt));
}

// All methods may block.
class DirectoryRecordStore {
 public:
  virtual ~DirectoryRecordStore() = default;
  // For messages.
  [[nodiscard]] virtual std::string get_path() const = 0;
  // Identifies the data directory itself, as it was at startup.
  [[nodiscard]] virtual std::uint64_t get_directory_hash() const = 0;
  // The same without the filesystem's id, which a reboot can change.
  [[nodiscard]] virtual std::uint64_t get_inode_hash() const = 0;
  // The same for the directory that holds the record.
  [[nodiscard]] virtual std::uint64_t get_state_inode_hash() const = 0;
  // Returns nullopt if none was saved, and a record that matches no directory if it is corrupt.
  [[nodiscard]] virtual std::optional<DirectoryRecord> load_record() const = 0;
  // Replaces the record atomically and durably. Throws Error.
  virtual void save_record(const DirectoryRecord& record) = 0;

  // For messages.
  [[nodiscard]] virtual std::string get_rebuild_path() const = 0;
  // Returns nullopt if there is no valid one.
  [[nodiscard]] virtual std::optional<RebuildRecord> load_rebuild_record() const = 0;
  // Throws Error if the data directory may be below an unmounted volume, so that it must not replace the last one.
  virtual void check_rebuild_location(bool is_new_member) const = 0;
  // The same for a separate snapshot directory, before any repair.
  virtual void check_snapshot_location(bool has_snapshot_file, bool is_new_member) const = 0;
  // Follows save_record. Logs a failure.
  virtual void save_rebuilt_salt_hash(std::uint64_t salt_hash) = 0;
};

}  // namespace flatlog
