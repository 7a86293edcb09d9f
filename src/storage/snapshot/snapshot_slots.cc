#include "storage/snapshot/snapshot_slots.h"

#include <algorithm>
#include <utility>

#include "base/progress_log.h"
#include "storage/files.h"
#include "storage/identity/directory.h"
#include "storage/snapshot/snapshot_chunks.h"

namespace flatlog {
namespace {

constexpr std::size_t kMaxChunkSizeBytes = 64 * kMebibyte;
constexpr std::uint64_t kMaxSequenceStep = std::uint64_t{1} << 32;
constexpr const char* kStartHistoryFileName = "snapshot-executables";  // Version 0.3 accepts this prefix.

bool has_valid_chunk_size(const SnapshotHeader& header, std::size_t slot_size_bytes) {
  return header.chunk_size_bytes > 0 && header.chunk_size_bytes <= kMaxChunkSizeBytes &&
         header.chunk_size_bytes % slot_size_bytes == 0;
}

class FileOwningReader final : public SnapshotReader {
 public:
  FileOwningReader(std::unique_ptr<File> file, std::size_t start_offset, const SnapshotHeader& header)
      : file_(std::move(file)), chunks_(*file_, start_offset, header) {}

  [[nodiscard]] const SnapshotInfo& get_info() const override { return chunks_.get_info(); }
  void read_bytes(MutableBytes bytes) override { chunks_.read_bytes(bytes); }

 private:
  std::unique_ptr<File> file_;
  ChunkReader chunks_;
};

}  // namespace

class SnapshotSlots::SlotWriter final : public SnapshotWriter {
 public:
  SlotWriter(SnapshotSlots& slots, const SlotContents& contents, std::function<void(std::size_t)> before_write)
      : chunks_(*slots.files_.at(contents.slot), get_slot_size_bytes(slots.disk_), contents.header,
                std::move(before_write)),
        slots_(slots),
        contents_(contents),
        header_slot_(get_slot_size_bytes(slots.disk_)) {
    ++slots_.writer_count_;
  }
  ~SlotWriter() override { --slots_.writer_count_; }
  SlotWriter(const SlotWriter&) = delete;
  SlotWriter& operator=(const SlotWriter&) = delete;

  void write_bytes(Bytes bytes) override { chunks_.write_bytes(bytes); }

  void allow_lower_index() { allows_lower_index_ = true; }

  void write_term_starts(const TermStarts& term_starts) override {
    write_slot_record(TermStartsRecord{.term_starts = term_starts});
  }

  void write_code_history(const CodeHistory& history) override {
    if (!history.get_ids().empty()) write_slot_record(CodeHistoryRecord{.history = history});
  }

  SnapshotInfo finish_content(const EntryId& last_id) override {
    CHECK(!is_finished_);
    contents_.header.info = chunks_.finish_content(last_id);
    is_finished_ = true;
    slots_.last_written_.store(contents_);
    return contents_.header.info;
  }

  [[nodiscard]] std::string find_external_damage(const VerifyOptions& options) const override {
    CHECK(is_finished_);
    return slots_.verify_chunks(contents_, options);
  }

  void publish_snapshot() override {
    CHECK(is_finished_);
    // There is one writer at a time.
    CHECK_EQ(contents_.header.sequence, slots_.last_sequence_.load());
    // The log before the newest snapshot may already be recycled.
    if (!allows_lower_index_ && contents_.header.info.last_id.index < slots_.get_newest_info().last_id.index) return;
    File& file = *slots_.files_.at(contents_.slot);
    encode_record(contents_.header, 0, header_slot_.get_bytes());
    file.write_at(0, header_slot_.get_bytes());
    file.sync_data();
    // The file may have been truncated since find_external_damage.
    contents_.file_size_bytes = std::max(file.get_size_bytes(), chunks_.get_end_offset());
    if (contents_.slot != slots_.get_newest_slot()) slots_.previous_.store(slots_.newest_.load());
    slots_.newest_.store(contents_);
  }

 private:
  // finish_content syncs it, so a torn write of the header's slot cannot publish the snapshot without it.
  template <typename Record>
  void write_slot_record(Record record) {
    CHECK(!is_finished_);
    encode_record(record, contents_.header.sequence, header_slot_.get_bytes().subspan(Record::kOffset));
    slots_.files_.at(contents_.slot)->write_at(0, header_slot_.get_bytes());
  }

  ChunkWriter chunks_;
  SnapshotSlots& slots_;
  SlotContents contents_;
  AlignedBuffer header_slot_;
  bool is_finished_ = false;
  bool allows_lower_index_ = false;
};

std::string get_snapshot_name(std::size_t slot) { return fmt::format("snapshot-{}", slot); }

std::optional<SnapshotHeader> SnapshotSlots::read_header(std::size_t slot) const {
  const AlignedBuffer buffer(get_slot_size_bytes(disk_));
  const auto header = decode_record<SnapshotHeader>(buffer.read_file(*files_.at(slot), 0), 0);
  return header && has_valid_chunk_size(*header, get_slot_size_bytes(disk_)) ? header : std::nullopt;
}

void SnapshotSlots::load_headers() {
  for (std::size_t slot = 0; slot < kSnapshotSlotCount; ++slot) {
    files_[slot] = open_existing_file(disk_, get_snapshot_name(slot));
    if (!files_[slot]) continue;
    const auto header = read_header(slot);
    if (!header) continue;
    if (is_foreign(*header)) {
      throw_error("{}/{} belongs to replica {} of cluster {}, not to replica {} of cluster {}; use another directory",
                  disk_.get_path(), get_snapshot_name(slot), header->replica_id, header->cluster_id,
                  options_.replica_id, options_.cluster_id);
    }
    headers_[slot] = *header;
    last_sequence_ = std::max(last_sequence_.load(), header->sequence);
  }
}

std::string SnapshotSlots::get_path(std::size_t slot) const {
  return fmt::format("{}/{}", disk_.get_path(), get_snapshot_name(slot));
}

std::string SnapshotSlots::verify_slot(std::size_t slot, const ContentHandler& handle_content) const {
  ProgressLog progress("verifying " + get_path(slot), headers_.at(slot).info.size_bytes);
  return verify_chunks({slot, headers_.at(slot)},
                       {std::bind_front(&ProgressLog::add_bytes, &progress), true, handle_content});
}

bool SnapshotSlots::verify_file(std::size_t slot, const PaceCallback& pace) const {
  const SlotContents newest = newest_.load();
  if (slot != newest.slot || newest.header.sequence == 0) {
    const auto header = read_header(slot);
    return !header || !is_foreign(*header);
  }
  // The slot may have been reused during the read.
  return (!is_newest_lost() && verify_chunks(newest, {pace}).empty()) ||
         get_newest_sequence() != newest.header.sequence;
}

std::string SnapshotSlots::verify_chunks(const SlotContents& contents, const VerifyOptions& options) const {
  try {
    ChunkReader reader(*files_.at(contents.slot), get_slot_size_bytes(disk_), contents.header);
    if (options.reads_ahead) reader.enable_read_ahead();
    if (options.handle_content) options.handle_content(reader);
    reader.verify_chunks(options.pace);
    return {};
  } catch (const SnapshotUnreadable& error) {
    if (contents.header.sequence == get_newest_sequence()) suspect_sequence_ = contents.header.sequence;
    return error.what();
  }
}

void SnapshotSlots::select_intact_snapshot(const ContentHandler& handle_content) {
  // The sequence numbers restart after a start at which neither header was readable.
  const auto get_order = [](const SnapshotHeader& header) {
    return std::pair(header.info.last_id.index, header.sequence);
  };
  const std::size_t newer_slot = get_order(headers_[0]) > get_order(headers_[1]) ? 0 : 1;
  for (const std::size_t slot : {newer_slot, 1 - newer_slot}) {
    if (headers_[slot].sequence == 0) continue;
    const std::string failure = verify_slot(slot, handle_content);
    if (failure.empty()) {
      newest_.store({slot, headers_[slot], files_[slot]->get_size_bytes()});
      if (slot == newer_slot) previous_.store({1 - slot, headers_[1 - slot]});
      return;
    }
    log_message(LogLevel::kWarning, "ignoring {}/{}: {}", disk_.get_path(), get_snapshot_name(slot), failure);
  }
}

void SnapshotSlots::sync_files() {
  for (const auto& file : files_) {
    if (file) file->sync_data();
  }
}

void SnapshotSlots::create_files() {
  for (std::size_t slot = 0; slot < kSnapshotSlotCount; ++slot) {
    if (files_[slot]) continue;
    files_[slot] = disk_.open_file(get_snapshot_name(slot));
    files_[slot]->sync_data();
  }
  disk_.sync_directory();
}

void SnapshotSlots::clear_slots() {
  CHECK_EQ(get_newest_sequence(), 0);
  select_only_slot(std::nullopt);
  discard_replaced_snapshots();
}

void SnapshotSlots::select_only_slot(std::optional<std::size_t> slot) {
  SlotContents selected;
  if (slot) {
    selected = *slot == get_newest_slot() ? newest_.load() : previous_.load();
    CHECK(selected.slot == *slot && selected.header.sequence != 0);
    selected.file_size_bytes = files_.at(selected.slot)->get_size_bytes();
  }
  last_replaced_slot_ = slot ? 1 - *slot : get_newest_slot();
  newest_.store(selected);
  previous_.store({});
}

void SnapshotSlots::discard_replaced_snapshots() {
  const std::optional<std::size_t> last_slot = std::exchange(last_replaced_slot_, std::nullopt);
  if (!last_slot) return;
  create_files();
  const SlotContents selected = newest_.load();
  for (const std::size_t slot : {1 - *last_slot, *last_slot}) {
    const bool is_selected = selected.header.sequence != 0 && slot == selected.slot;
    headers_.at(slot) = is_selected ? selected.header : SnapshotHeader{};
    if (!is_selected) clear_header(slot);
  }
}

// The other records of the slot stay, because a torn write could erase them and leave the header.
void SnapshotSlots::clear_header(std::size_t slot) {
  File& file = *files_.at(slot);
  if (file.get_size_bytes() == 0) return;
  const AlignedBuffer buffer(get_slot_size_bytes(disk_));
  buffer.read_file(file, 0);
  SnapshotHeader header;
  encode_record(header, 0, buffer.get_bytes());
  file.write_at(0, buffer.get_bytes());
  file.sync_data();
}

CodeHistory SnapshotSlots::load_start_history() const {
  const auto record = read_record_file<CodeHistoryRecord>(disk_, kStartHistoryFileName, options_.cluster_id);
  return record ? record->history : CodeHistory();
}

void SnapshotSlots::save_start_history(const CodeHistory& history) {
  check_directory_path(disk_);
  write_record(*disk_.open_file(kStartHistoryFileName), 0, get_slot_size_bytes(disk_),
               CodeHistoryRecord{.history = history}, options_.cluster_id);
  disk_.sync_directory();
}

std::string SnapshotSlots::find_deleted_file() const {
  for (std::size_t slot = 0; slot < kSnapshotSlotCount; ++slot) {
    const std::string name = get_snapshot_name(slot);
    if (!disk_.find_file_size(name, *files_[slot]) || (slot == newest_.load().slot && is_newest_lost())) {
      return get_path(slot);
    }
  }
  return {};
}

void SnapshotSlots::request_repair() const {
  if (statistics_ != nullptr && writer_count_ == 0) ++statistics_->corrupt_read_count;
}

bool SnapshotSlots::is_newest_truncated() const {
  const SlotContents newest = newest_.load();
  return files_.at(newest.slot)->get_size_bytes() < newest.file_size_bytes;
}

bool SnapshotSlots::is_newest_overwritten() const {
  const SlotContents newest = newest_.load();
  if (newest.header.sequence == 0) return false;
  const auto header = read_header(newest.slot);
  const bool is_unchanged = header && !is_foreign(*header) && header->sequence == newest.header.sequence &&
                            header->info.checksum == newest.header.info.checksum;
  // The slot may have been reused during the read.
  return !is_unchanged && get_newest_sequence() == newest.header.sequence;
}

bool SnapshotSlots::restore_deleted_files() {
  // Only a new snapshot can replace a truncated or overwritten one.
  if (is_newest_lost()) request_repair();
  const AlignedBuffer buffer(get_chunk_size_bytes());
  bool has_restored_file = false;
  for (const std::size_t slot : {newest_.load().slot, 1 - newest_.load().slot}) {
    const std::string name = get_snapshot_name(slot);
    File& file = *files_.at(slot);
    if (disk_.find_file_size(name, file)) continue;
    check_directory_path(disk_);
    const std::unique_ptr<File> copy = disk_.open_file(name);
    const std::size_t chunk_size_bytes = buffer.get_bytes().size();
    for (std::size_t chunk = 0; chunk * chunk_size_bytes < file.get_size_bytes(); ++chunk) {
      copy->write_at(chunk * chunk_size_bytes, buffer.read_file(file, chunk * chunk_size_bytes));
      if ((chunk + 1) % kTransfersPerSync == 0) copy->sync_data();
    }
    copy->sync_data();
    disk_.sync_directory();
    file.redirect_to(*copy);
    log_message(LogLevel::kWarning, "restored {}/{}, which was deleted while in use", disk_.get_path(), name);
    has_restored_file = true;
  }
  return has_restored_file;
}

std::size_t SnapshotSlots::get_chunk_size_bytes() const {
  return round_up(std::min(options_.transfer_size_bytes, kMaxChunkSizeBytes), get_slot_size_bytes(disk_));
}

std::unique_ptr<SnapshotReader> SnapshotSlots::open_slot(const SlotContents& contents) {
  if (contents.header.sequence == 0) return nullptr;
  const auto count_corrupt_read = [this, sequence = contents.header.sequence] {
    // Only an older snapshot is overwritten.
    if (get_newest_sequence() != sequence) return;
    suspect_sequence_ = sequence;
    if (statistics_ != nullptr) ++statistics_->corrupt_read_count;
  };
  return std::make_unique<ChunkReader>(*files_.at(contents.slot), get_slot_size_bytes(disk_), contents.header,
                                       count_corrupt_read);
}

// It opens the files again, because a repair on another thread changes files_ and headers_.
std::unique_ptr<SnapshotReader> SnapshotSlots::open_for_salvage(Index max_index) {
  SnapshotSlots slots(options_, disk_);
  slots.load_headers();
  const auto get_index = [&](std::size_t slot) {
    const Index index = slots.headers_.at(slot).info.last_id.index;
    return index <= max_index ? index : 0;
  };
  const std::size_t slot = get_index(0) > get_index(1) ? 0 : 1;
  if (get_index(slot) == 0) return nullptr;
  return std::make_unique<FileOwningReader>(std::move(slots.files_.at(slot)), get_slot_size_bytes(disk_),
                                            slots.headers_.at(slot));
}

std::unique_ptr<SnapshotWriter> SnapshotSlots::create_writer(std::function<void(std::size_t)> before_write) {
  return create_slot_writer(std::move(before_write));
}

std::unique_ptr<SnapshotWriter> SnapshotSlots::create_replacement_writer() {
  std::unique_ptr<SlotWriter> writer = create_slot_writer({});
  writer->allow_lower_index();
  return writer;
}

// A read error may have been transient, and the log after the previous snapshot may be recycled. So the newest one is
// given up only if it fails again.
bool SnapshotSlots::is_previous_needed() const {
  const SlotContents newest = newest_.load();
  const SlotContents previous = previous_.load();
  if (previous.header.sequence == 0) return false;
  if (suspect_sequence_ != newest.header.sequence && !is_newest_lost()) return false;
  if (!is_newest_overwritten() && verify_chunks(newest, {.reads_ahead = true}).empty()) return false;
  const auto header = read_header(previous.slot);
  return header && !is_foreign(*header);
}

std::unique_ptr<SnapshotSlots::SlotWriter> SnapshotSlots::create_slot_writer(
    std::function<void(std::size_t)> before_write) {
  // An earlier process may have left chunks and records of an unpublished save, whose sequence no header shows.
  last_sequence_ += std::exchange(has_created_writer_, true)
                        ? 1
                        : 1 + (derive_random_id(options_, last_sequence_) % kMaxSequenceStep);
  const SnapshotHeader header{.cluster_id = options_.cluster_id,
                              .replica_id = options_.replica_id,
                              .chunk_size_bytes = static_cast<std::uint32_t>(get_chunk_size_bytes()),
                              .sequence = last_sequence_};
  const bool keeps_previous = is_previous_needed();
  const std::size_t slot = keeps_previous ? get_newest_slot() : 1 - get_newest_slot();
  if (!keeps_previous) previous_.store({});
  last_written_.store({});
  // A snapshot without its code history would pass the review of a rollback.
  if (options_.review_snapshot) clear_header(slot);
  // Allocates the header's block, so that publish_snapshot needs no free space.
  files_.at(slot)->write_at(0, AlignedBuffer(get_slot_size_bytes(disk_)).get_bytes());
  return std::make_unique<SlotWriter>(*this, SlotContents{slot, header}, std::move(before_write));
}

}  // namespace flatlog
