// The two snapshot files, which are overwritten alternately.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <optional>
#include <string>

#include "base/seqlock.h"
#include "storage/disk_format.h"

namespace flatlog {

inline constexpr std::size_t kSnapshotSlotCount = 2;

std::string get_snapshot_name(std::size_t slot);

class SnapshotSlots final : public SnapshotStore {
 public:
  // `statistics` may be null.
  SnapshotSlots(const StorageOptions& options, Disk& disk, StorageStatistics* statistics = nullptr)
      : options_(options), disk_(disk), statistics_(statistics) {}

  // ---- Startup ----

  // Opens the existing files and reads their headers. Writes nothing. Throws Error for a snapshot of
  // another cluster or replica.
  void load_headers();
  // The header that load_headers found. Its sequence is 0 if the slot has no intact one.
  [[nodiscard]] const SnapshotHeader& get_header(std::size_t slot) const { return headers_.at(slot); }
  [[nodiscard]] bool has_any_file() const { return files_[0] != nullptr || files_[1] != nullptr; }
  // Gets the content of a snapshot that is being verified, and must let SnapshotUnreadable propagate.
  using ContentHandler = std::function<void(SnapshotReader&)>;
  // Reads all chunks. Returns why the slot is unreadable, or an empty string.
  [[nodiscard]] std::string verify_slot(std::size_t slot, const ContentHandler& handle_content = {}) const;
  // Makes the newest snapshot whose content is intact the newest one.
  void select_intact_snapshot(const ContentHandler& handle_content = {});
  // Returns 0 if there is no snapshot.
  [[nodiscard]] std::uint64_t get_newest_sequence() const { return newest_.load().header.sequence; }
  // Of the last writer, whose snapshot may be unfinished.
  [[nodiscard]] std::uint64_t get_last_sequence() const { return last_sequence_; }
  [[nodiscard]] std::size_t get_newest_slot() const { return newest_.load().slot; }
  [[nodiscard]] std::string get_path(std::size_t slot) const;
  // Reads all of the newest snapshot, or the header of the other one. Returns whether the next start can use the file.
  [[nodiscard]] bool verify_file(std::size_t slot, const PaceCallback& pace = {}) const;
  // Makes the existing files durable.
  void sync_files();
  // Durably creates the missing files.
  void create_files();
  // Durably discards both snapshots.
  void clear_slots();
  // Ignores the other snapshot, or both, and writes nothing. Precondition: the content of `slot` is verified.
  void select_only_slot(std::optional<std::size_t> slot);
  // As create_writer, but the snapshot is published even at a lower index than the newest one.
  std::unique_ptr<SnapshotWriter> create_replacement_writer();

  // As Storage::find_deleted_file.
  [[nodiscard]] std::string find_deleted_file() const;
  // Requests a snapshot that repairs a corrupt file, unless one is being written. The caller repeats its check.
  void request_repair() const;

  // ---- SnapshotStore ----

  [[nodiscard]] SnapshotInfo get_newest_info() const override { return newest_.load().header.info; }
  [[nodiscard]] SnapshotInfo get_previous_info() const override { return previous_.load().header.info; }
  std::unique_ptr<SnapshotReader> open_newest() override { return open_slot(newest_.load()); }
  std::unique_ptr<SnapshotReader> open_previous() override { return open_slot(previous_.load()); }
  std::unique_ptr<SnapshotReader> open_last_written() override { return open_slot(last_written_.load()); }
  std::unique_ptr<SnapshotReader> open_for_salvage(Index max_index) override;
  std::unique_ptr<SnapshotWriter> create_writer(std::function<void(std::size_t)> before_write) override;
  bool restore_deleted_files() override;
  void discard_replaced_snapshots() override;
  [[nodiscard]] CodeHistory load_start_history() const override;
  void save_start_history(const CodeHistory& history) override;

 private:
  class SlotWriter;

  struct SlotContents {
    std::size_t slot = 1;
    SnapshotHeader header;
    std::uint64_t file_size_bytes = 0;  // When it became the newest.
  };

  [[nodiscard]] std::optional<SnapshotHeader> read_header(std::size_t slot) const;
  // Durably invalidates the slot's snapshot.
  void clear_header(std::size_t slot);
  [[nodiscard]] bool is_foreign(const SnapshotHeader& header) const {
    return header.cluster_id != options_.cluster_id || header.replica_id != options_.replica_id;
  }
  [[nodiscard]] std::size_t get_chunk_size_bytes() const;
  // Returns why the content is unreadable, or an empty string.
  [[nodiscard]] std::string verify_chunks(const SlotContents& contents, const VerifyOptions& options) const;
  [[nodiscard]] bool is_newest_truncated() const;
  // Reads only the header.
  [[nodiscard]] bool is_newest_overwritten() const;
  [[nodiscard]] bool is_newest_lost() const { return is_newest_truncated() || is_newest_overwritten(); }
  std::unique_ptr<SnapshotReader> open_slot(const SlotContents& contents);
  // Whether the newest snapshot is corrupt, so that the next start would load the previous one. May read all of it.
  [[nodiscard]] bool is_previous_needed() const;
  std::unique_ptr<SlotWriter> create_slot_writer(std::function<void(std::size_t)> before_write);

  StorageOptions options_;
  Disk& disk_;
  StorageStatistics* statistics_;
  std::array<std::unique_ptr<File>, kSnapshotSlotCount> files_;
  std::array<SnapshotHeader, kSnapshotSlotCount> headers_;
  // Set by select_only_slot. This slot is cleared last, so that a crash leaves its snapshot or the intended result.
  std::optional<std::size_t> last_replaced_slot_;
  Seqlock<SlotContents> newest_;
  Seqlock<SlotContents> previous_;
  Seqlock<SlotContents> last_written_;
  std::atomic<std::uint64_t> last_sequence_ = 0;
  bool has_created_writer_ = false;
  std::atomic<std::size_t> writer_count_ = 0;
  mutable std::atomic<std::uint64_t> suspect_sequence_ = 0;  // Of the last newest snapshot that failed a read.
};

}  // namespace flatlog
