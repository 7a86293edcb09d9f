#include "storage/snapshot/snapshot_chunks.h"

#include <algorithm>
#include <array>
#include <utility>

#include "storage/files.h"

namespace flatlog {
namespace {

constexpr std::size_t kChecksumBytes = sizeof(std::uint64_t);

// The sequence and number exclude a chunk of another snapshot, or from another offset.
std::uint64_t compute_chunk_checksum(Bytes content, std::uint64_t sequence, std::uint64_t chunk_number) {
  const std::array fields = {compute_checksum(content), sequence, chunk_number};
  return compute_checksum(view_bytes(fields));
}

}  // namespace

ChunkReader::ChunkReader(File& file, std::size_t start_offset, const SnapshotHeader& header,
                         std::function<void()> on_invalid_chunk)
    : file_(file),
      start_offset_(start_offset),
      header_(header),
      on_invalid_chunk_(std::move(on_invalid_chunk)),
      buffer_(header.chunk_size_bytes),
      unloaded_bytes_(header.info.size_bytes) {
  XXH3_64bits_reset(&content_hash_);
}

template <typename Record>
Record ChunkReader::read_slot_record() const {
  const AlignedBuffer buffer(start_offset_);
  const Bytes slot = buffer.read_file(file_, 0);
  const Bytes record = slot.subspan(std::min(slot.size(), Record::kOffset));
  return decode_record<Record>(record, header_.sequence).value_or(Record());
}

TermStarts ChunkReader::read_term_starts() const { return read_slot_record<TermStartsRecord>().term_starts; }

CodeHistory ChunkReader::read_code_history() const { return read_slot_record<CodeHistoryRecord>().history; }

void ChunkReader::read_bytes(MutableBytes bytes) {
  while (bytes.size() > unread_bytes_.size()) {
    copy_bytes(bytes, unread_bytes_);
    bytes = bytes.subspan(unread_bytes_.size());
    load_chunk();
  }
  copy_bytes(bytes, unread_bytes_.first(bytes.size()));
  unread_bytes_ = unread_bytes_.subspan(bytes.size());
}

void ChunkReader::enable_read_ahead() {
  if (prefetcher_ || unloaded_bytes_ <= ChunkPrefetcher::kGroupBytes) return;
  prefetcher_.emplace(file_, get_chunk_offset(), header_.chunk_size_bytes);
}

void ChunkReader::verify_chunks(const PaceCallback& pace) {
  while (unloaded_bytes_ > 0) {
    load_chunk();
    if (pace) pace(header_.chunk_size_bytes);
  }
}

void ChunkReader::load_chunk() {
  unread_bytes_ = {};
  if (unloaded_bytes_ == 0) {
    throw SnapshotUnreadable(fmt::format("read past the end of the snapshot of index {}, which has size_bytes={}",
                                         header_.info.last_id.index, header_.info.size_bytes));
  }
  const std::size_t content_bytes = std::min(header_.chunk_size_bytes - kChecksumBytes, unloaded_bytes_);
  const Bytes chunk = prefetcher_ ? prefetcher_->read_chunk() : buffer_.read_file(file_, get_chunk_offset());
  if (chunk.size() < kChecksumBytes + content_bytes ||
      load_struct<std::uint64_t>(chunk) !=
          compute_chunk_checksum(chunk.subspan(kChecksumBytes, content_bytes), header_.sequence, chunk_number_)) {
    throw_corruption(fmt::format("chunk {} of the snapshot of index {} is corrupt or was overwritten", chunk_number_,
                                 header_.info.last_id.index));
  }
  const Bytes content = chunk.subspan(kChecksumBytes, content_bytes);
  XXH3_64bits_update(&content_hash_, content.data(), content.size());
  // Before version 0.5, a save reused the sequence of an interrupted one, whose chunks pass the check above.
  if (content_bytes == unloaded_bytes_ && XXH3_64bits_digest(&content_hash_) != header_.info.checksum) {
    throw_corruption(fmt::format("the content of the snapshot of index {} does not have the checksum in its header",
                                 header_.info.last_id.index));
  }
  unread_bytes_ = content;
  unloaded_bytes_ -= content_bytes;
  ++chunk_number_;
}

void ChunkReader::throw_corruption(const std::string& message) const {
  if (on_invalid_chunk_) on_invalid_chunk_();
  throw SnapshotUnreadable(message);
}

ChunkWriter::ChunkWriter(File& file, std::size_t start_offset, const SnapshotHeader& header,
                         std::function<void(std::size_t)> before_write)
    : file_(file),
      start_offset_(start_offset),
      sequence_(header.sequence),
      before_write_(std::move(before_write)),
      buffer_(header.chunk_size_bytes),
      free_space_(buffer_.get_bytes().subspan(kChecksumBytes)) {
  CHECK_EQ(header.chunk_size_bytes % start_offset, 0);
  XXH3_64bits_reset(&content_hash_);
}

void ChunkWriter::write_bytes(Bytes bytes) {
  while (bytes.size() > free_space_.size()) {
    copy_bytes(free_space_, bytes.first(free_space_.size()));
    bytes = bytes.subspan(free_space_.size());
    free_space_ = {};
    write_chunk();
  }
  copy_bytes(free_space_, bytes);
  free_space_ = free_space_.subspan(bytes.size());
}

SnapshotInfo ChunkWriter::finish_content(const EntryId& last_id) {
  write_chunk();
  file_.sync_data();
  return {last_id, content_bytes_, XXH3_64bits_digest(&content_hash_)};
}

void ChunkWriter::write_chunk() {
  const MutableBytes chunk = buffer_.get_bytes();
  const Bytes content = chunk.subspan(kChecksumBytes, chunk.size() - kChecksumBytes - free_space_.size());
  std::ranges::fill(free_space_, std::byte{0});
  store_struct(chunk, compute_chunk_checksum(content, sequence_, chunk_number_));
  XXH3_64bits_update(&content_hash_, content.data(), content.size());
  content_bytes_ += content.size();

  const Bytes used_part = chunk.first(round_up(kChecksumBytes + content.size(), start_offset_));
  if (before_write_) before_write_(used_part.size());
  const std::uint64_t offset = start_offset_ + (chunk_number_ * chunk.size());
  file_.write_at(offset, used_part);
  end_offset_ = offset + used_part.size();
  if (++chunk_number_ % kTransfersPerSync == 0) file_.sync_data();
  free_space_ = chunk.subspan(kChecksumBytes);
}

}  // namespace flatlog
