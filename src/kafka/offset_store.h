// The committed offsets of all groups.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "kafka/wire.h"

namespace flatlog::kafka {

inline constexpr std::int64_t kNoOffset = -1;
inline constexpr std::size_t kMaxOffsetMetadataBytes = 4096;
inline constexpr std::size_t kMaxOffsetStoreBytes = 8 * kMebibyte;
// Instances that cannot reach each other each accept kMaxOffsetStoreBytes, and a merge keeps the union, since a group
// without its offset would skip events.
inline constexpr std::size_t kMaxMergedOffsetBytes = 4 * kMaxOffsetStoreBytes;
// Of the file and of an answer to a peer.
inline constexpr std::size_t kMaxEncodedOffsetBytes = 128 * kMebibyte;

// The certificate that made a commit.
struct OffsetOwner {
  std::uint64_t name_hash = 0;  // 0 without TLS.
  bool is_member = false;       // It has committed as a member of the group.
};

struct CommittedOffset {
  std::string group_id;
  std::int32_t partition = 0;
  std::int64_t offset = kNoOffset;  // kNoOffset records a deletion.
  std::string metadata;
  // Of two commits, the one with the higher (log_index, rewind_count, version) wins, and each is raised above the
  // commit that it replaces. So a wall clock decides only between concurrent commits that the log cannot order.
  Nanoseconds version = 0;        // The commit's wall time.
  Index log_index = 0;            // The instance's last index. It is 0 from version 0.4, where only `version` counts.
  std::int32_t rewind_count = 0;  // The commits at log_index that have lowered the offset.
  OffsetOwner owner;
};

// The fields that version 0.4 lacks follow in a second array, which it ignores.
void write_offsets(Writer& writer, const std::vector<CommittedOffset>& offsets);
std::vector<CommittedOffset> read_offsets(Reader& reader);

// Each change has a sequence number, which starts again in each process. A thread makes the changes durable, so that
// a stalled disk blocks no caller. Thread-safe.
class OffsetStore {
 public:
  // Loads the file in `directory`, if there is one. Throws Error if it is damaged.
  explicit OffsetStore(const std::filesystem::path& directory);

  // Orders them at `log_index`. Returns false, and changes nothing, if they could exceed kMaxOffsetStoreBytes.
  [[nodiscard]] bool commit_offsets(std::vector<CommittedOffset> offsets, Index log_index);
  // Keeps those that win over the stored one. Returns false if it omits some that would exceed kMaxMergedOffsetBytes.
  bool merge_offsets(const std::vector<CommittedOffset>& offsets);
  // Returns the groups that merge_offsets has changed since the last call.
  [[nodiscard]] std::set<std::string> take_merged_group_ids();

  // Returns the sequence number of the last change.
  [[nodiscard]] std::uint64_t get_sequence() const;
  // Returns whether the changes up to `sequence` are durable within `timeout_ns`.
  [[nodiscard]] bool wait_until_durable(std::uint64_t sequence, Nanoseconds timeout_ns) const;
  // Whether the last write has failed. It is repeated until it succeeds.
  [[nodiscard]] bool has_write_failure() const;
  // Returns for how long the thread has been trying to write the present file, or 0.
  [[nodiscard]] Nanoseconds get_write_duration_ns() const;

  // Returns the offsets of one group or of all, without deletions.
  [[nodiscard]] std::vector<CommittedOffset> list_offsets(std::optional<std::string_view> group_id = {}) const;
  // Waits up to `timeout_ns` for changes above `sequence`, returns them, and advances `sequence`.
  [[nodiscard]] std::vector<CommittedOffset> wait_for_changes(std::uint64_t& sequence, Nanoseconds timeout_ns) const;
  // Without deletions, which are kept only while there is space.
  [[nodiscard]] std::size_t get_size_bytes() const;

 private:
  struct Record {
    CommittedOffset offset;
    std::uint64_t sequence = 0;
  };

  // Precondition for both: mutex_ is locked.
  void store_offset(const CommittedOffset& offset);
  void discard_deletions(Nanoseconds min_version, std::uint64_t max_sequence);
  void run_writer(const std::stop_token& stop_token);
  // Returns the highest sequence number in the file.
  std::uint64_t write_file() const;

  std::filesystem::path path_;
  mutable std::mutex mutex_;
  mutable std::condition_variable_any change_condition_;
  mutable std::condition_variable write_condition_;
  std::map<std::pair<std::string, std::int32_t>, Record> records_;
  std::set<std::string> merged_group_ids_;
  std::uint64_t sequence_ = 0;
  std::uint64_t durable_sequence_ = 0;
  std::size_t size_bytes_ = 0;
  std::size_t deletion_bytes_ = 0;
  Nanoseconds write_start_time_ns_ = 0;
  bool has_write_failure_ = false;
  std::jthread writer_;
};

}  // namespace flatlog::kafka
