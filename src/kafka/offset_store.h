// The committed offsets of all groups.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <map>
#include <mutex>

#include "kafka/wire.h"

namespace flatlog::kafka {

inline constexpr std::int64_t kNoOffset = -1;
inline constexpr std::size_t kMaxOffsetMetadataBytes = 4096;
inline constexpr std::size_t kMaxOffsetStoreBytes = 8 * kMebibyte;

struct CommittedOffset {
  std::string group_id;
  std::int32_t partition = 0;
  std::int64_t offset = kNoOffset;  // kNoOffset records a deletion.
  std::string metadata;
  Nanoseconds version = 0;  // The commit's wall time, raised above the version that it replaced. The highest wins.
};

void write_offsets(Writer& writer, const std::vector<CommittedOffset>& offsets);
std::vector<CommittedOffset> read_offsets(Reader& reader);

// Each change has a sequence number, which starts again in each process. Thread-safe.
class OffsetStore {
 public:
  // Loads the file in `directory`, if there is one. Throws Error if it is damaged.
  explicit OffsetStore(const std::filesystem::path& directory);

  // Sets their versions. Returns false, and changes nothing, if they could exceed kMaxOffsetStoreBytes.
  [[nodiscard]] bool commit_offsets(std::vector<CommittedOffset> offsets);
  // Keeps those that have a higher version than the stored one.
  void merge_offsets(const std::vector<CommittedOffset>& offsets);
  // Makes all earlier changes durable, and returns their highest sequence number. Concurrent calls share a write.
  std::uint64_t sync_offsets();

  // Returns the offsets of one group or of all, without deletions.
  [[nodiscard]] std::vector<CommittedOffset> list_offsets(std::optional<std::string_view> group_id = {}) const;
  // Waits up to `timeout_ns` for changes above `sequence`, returns them, and advances `sequence`.
  [[nodiscard]] std::vector<CommittedOffset> wait_for_changes(std::uint64_t& sequence, Nanoseconds timeout_ns) const;
  [[nodiscard]] std::size_t get_size_bytes() const;

 private:
  struct Record {
    CommittedOffset offset;
    std::uint64_t sequence = 0;
  };

  // Precondition: mutex_ is locked.
  void store_offset(const CommittedOffset& offset);

  std::filesystem::path path_;
  mutable std::mutex mutex_;
  mutable std::condition_variable change_condition_;
  std::map<std::pair<std::string, std::int32_t>, Record> records_;
  std::uint64_t sequence_ = 0;
  std::size_t size_bytes_ = 0;
  std::mutex file_mutex_;
  std::uint64_t synced_sequence_ = 0;  // Under file_mutex_.
};

}  // namespace flatlog::kafka
