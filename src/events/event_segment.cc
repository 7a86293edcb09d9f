#include "events/event_segment.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/logging.h"
#include "os/private_directory.h"

namespace flatlog::events {
namespace {

// No write touches a device block that holds an earlier block's bytes.
constexpr std::size_t kBlockAlignmentBytes = 4096;
constexpr std::string_view kExtension = ".events";

// Followed by the slices, the events of each slice, and zeros up to the alignment.
struct StoredHeader {
  std::uint64_t checksum = 0;  // Of the rest of this struct and the slices.
  EntryPosition previous;
  EntryPosition last;
};

std::uint64_t compute_header_checksum(Bytes header, const StoreIdentity& identity) {
  return compute_checksum(header.subspan(sizeof(StoredHeader::checksum)), identity.store_id);
}

}  // namespace

bool EventSegment::is_segment_path(const std::filesystem::path& path) { return path.extension() == kExtension; }

std::shared_ptr<EventSegment> EventSegment::create_segment(const std::filesystem::path& directory,
                                                           const StoreIdentity& identity, const BlockHeader& header) {
  auto segment =
      std::make_shared<EventSegment>(directory / fmt::format("{:020}{}", header.last.index + 1, kExtension), identity);
  segment->output_ = FileDescriptor(open(segment->path_.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!segment->output_.is_open()) throw_system_error("cannot create {}", segment->path_.native());
  segment->first_header_ = header;
  segment->write_block(header, {});
  sync_directory_entries(directory);
  return segment;
}

std::shared_ptr<EventSegment> EventSegment::open_segment(const std::filesystem::path& path,
                                                         const StoreIdentity& identity) {
  auto segment = std::make_shared<EventSegment>(path, identity);
  const std::optional<BlockHeader> header = segment->read_header(segment->open_file(O_RDONLY), 0);
  if (!header) segment->throw_corruption(0);
  segment->first_header_ = *header;
  segment->size_bytes_ = std::filesystem::file_size(path);
  return segment;
}

// Each block is synced before the next is written, so only the last can be incomplete.
std::shared_ptr<EventSegment> EventSegment::recover_segment(const std::filesystem::path& path,
                                                            const StoreIdentity& identity) {
  auto segment = std::make_shared<EventSegment>(path, identity);
  const FileDescriptor& file = segment->output_ = segment->open_file(O_RDWR);
  std::vector<BlockLocation>& locations = segment->locations_;
  segment->load_locations(file);
  const auto read_last_header = [&] { return segment->read_header(file, locations.back().file_position).value(); };
  std::uint64_t size_bytes =
      locations.empty() ? 0 : locations.back().file_position + segment->get_block_size_bytes(read_last_header());
  const std::uint64_t file_size_bytes = std::filesystem::file_size(path);
  for (std::uint64_t position = size_bytes; position < file_size_bytes; position += kBlockAlignmentBytes) {
    if (segment->read_header(file, position)) segment->throw_corruption(size_bytes);
  }
  if (!locations.empty() && (size_bytes > file_size_bytes ||
                             !segment->has_intact_events(file, locations.back().file_position, read_last_header()))) {
    size_bytes = locations.back().file_position;
    locations.pop_back();
  }
  if (size_bytes != file_size_bytes) {
    log_message(LogLevel::kInfo, "removing an incomplete block at byte {} of {}; its events will be computed again",
                size_bytes, path.native());
  }
  if (locations.empty()) {
    std::filesystem::remove(path);
    return nullptr;
  }
  // A killed process may have left its last block unsynced.
  if (ftruncate(file.get(), static_cast<off_t>(size_bytes)) != 0 || fsync(file.get()) != 0) {
    throw_system_error("cannot truncate and sync {}", path.native());
  }
  segment->first_header_ = segment->read_header(file, 0).value();
  segment->last_header_ = read_last_header();
  segment->size_bytes_ = size_bytes;
  return segment;
}

void EventSegment::append_blocks(std::span<const std::shared_ptr<const EventBlock>> blocks) {
  BlockHeader header = blocks.front()->header;
  CHECK(header.previous == last_header_.last);
  const BlockHeader& last_header = blocks.back()->header;
  header.last = last_header.last;
  for (std::size_t partition = 0; partition < header.slices.size(); ++partition) {
    const Slice& last_slice = last_header.slices[partition];
    Slice& slice = header.slices[partition];
    slice.end_offset = last_slice.end_offset;
    slice.size_bytes = last_slice.start_position + last_slice.size_bytes - slice.start_position;
  }
  write_block(header, blocks);
}

void EventSegment::write_block(const BlockHeader& header, std::span<const std::shared_ptr<const EventBlock>> blocks) {
  thread_local std::vector<std::byte> buffer;  // Its pages stay mapped.
  const auto append_bytes = [](Bytes bytes) { buffer.insert(buffer.end(), bytes.begin(), bytes.end()); };
  buffer.clear();
  append_bytes(view_bytes(StoredHeader{0, header.previous, header.last}));
  append_bytes(std::as_bytes(std::span(header.slices)));
  store_struct(buffer, compute_header_checksum(buffer, identity_));
  for (PartitionIndex partition = 0; partition < header.slices.size(); ++partition) {
    for (const std::shared_ptr<const EventBlock>& block : blocks) {
      append_bytes(block->get_events(partition));
      store_event_checksums(std::span(buffer).last(block->get_events(partition).size()));
    }
  }
  CHECK_EQ(buffer.size(), get_header_size_bytes() + header.count_bytes());
  buffer.resize(get_block_size_bytes(header));

  for (std::size_t position = 0; position < buffer.size();) {
    const ssize_t result =
        pwrite(output_.get(), &buffer[position], buffer.size() - position, static_cast<off_t>(size_bytes_ + position));
    if (result < 0) throw_system_error("cannot write {}", path_.native());
    position += static_cast<std::size_t>(result);
  }
  if (fdatasync(output_.get()) != 0) throw_system_error("cannot sync {}", path_.native());
  const std::scoped_lock lock(mutex_);
  locations_.push_back({size_bytes_, header.last.index, header.last.timestamp_ns});
  last_header_ = header;
  size_bytes_ += buffer.size();
}

std::optional<StoredSlice> EventSegment::find_slice(PartitionIndex partition, Offset offset) {
  FileDescriptor file = open_file(O_RDONLY);
  if (!file.is_open()) return std::nullopt;
  for (Index index = offset / kMaxEventsPerEntry;;) {
    std::unique_lock lock(mutex_);
    load_locations(file);
    const auto next = std::ranges::lower_bound(locations_, index, {}, &BlockLocation::last_index);
    if (next == locations_.end()) {
      throw CorruptEvents(
          fmt::format("{} is damaged or incomplete at index {}, or the next file is missing", path_.native(), index));
    }
    const BlockLocation location = *next;
    lock.unlock();
    const std::optional<BlockHeader> header = read_header(file, location.file_position);
    if (!header) throw_corruption(location.file_position);
    if (const Slice& slice = header->slices[partition]; slice.end_offset > offset) {
      CHECK_LE(slice.start_offset, offset);
      return StoredSlice{std::move(file),
                         location.file_position + get_header_size_bytes() + header->count_bytes(partition), slice};
    }
    index = location.last_index + 1;
  }
}

Index EventSegment::find_index_before(Nanoseconds timestamp_ns) {
  const FileDescriptor file = open_file(O_RDONLY);
  const std::scoped_lock lock(mutex_);
  if (file.is_open()) load_locations(file);
  const auto next = std::ranges::lower_bound(locations_, timestamp_ns, {}, &BlockLocation::last_timestamp_ns);
  return next == locations_.begin() ? first_header_.previous.index : std::prev(next)->last_index;
}

void EventSegment::read_slice(const StoredSlice& slice, std::uint64_t position, MutableBytes bytes) const {
  if (!read_bytes(slice.file, slice.file_position + position, bytes)) throw_corruption(slice.file_position + position);
}

std::size_t EventSegment::get_header_size_bytes() const {
  return sizeof(StoredHeader) + (identity_.partition_count * sizeof(Slice));
}

std::uint64_t EventSegment::get_block_size_bytes(const BlockHeader& header) const {
  return round_up(get_header_size_bytes() + header.count_bytes(), kBlockAlignmentBytes);
}

FileDescriptor EventSegment::open_file(int flags) const {
  FileDescriptor file(open(path_.c_str(), flags | O_CLOEXEC));
  if (!file.is_open() && errno != ENOENT) throw_system_error("cannot open {}", path_.native());
  return file;
}

bool EventSegment::read_bytes(const FileDescriptor& file, std::uint64_t position, MutableBytes bytes) const {
  const ssize_t result = pread(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(position));
  if (result < 0) throw_system_error("cannot read {}", path_.native());
  return result == std::ssize(bytes);
}

std::optional<BlockHeader> EventSegment::read_header(const FileDescriptor& file, std::uint64_t position) const {
  std::vector<std::byte> bytes(get_header_size_bytes());
  if (!read_bytes(file, position, bytes)) return std::nullopt;
  const auto stored = load_struct<StoredHeader>(bytes);
  if (stored.checksum != compute_header_checksum(bytes, identity_)) return std::nullopt;
  BlockHeader header{stored.previous, stored.last, std::vector<Slice>(identity_.partition_count)};
  copy_bytes(std::as_writable_bytes(std::span(header.slices)), Bytes(bytes).subspan(sizeof(stored)));
  return header;
}

bool EventSegment::has_intact_events(const FileDescriptor& file, std::uint64_t position,
                                     const BlockHeader& header) const {
  std::vector<std::byte> buffer(header.count_bytes());
  if (!read_bytes(file, position + get_header_size_bytes(), buffer)) return false;
  for (Bytes bytes = buffer; !bytes.empty();) {
    if (!take_stored_event(bytes)) return false;
  }
  return true;
}

void EventSegment::load_locations(const FileDescriptor& file) {
  if (!locations_.empty()) return;
  std::vector<BlockLocation> locations;
  std::uint64_t position = 0;
  while (const std::optional<BlockHeader> header = read_header(file, position)) {
    if (!locations.empty() && header->previous.index != locations.back().last_index) break;
    locations.push_back({position, header->last.index, header->last.timestamp_ns});
    position += get_block_size_bytes(*header);
  }
  locations_ = std::move(locations);
}

void EventSegment::throw_corruption(std::uint64_t position) const {
  throw CorruptEvents(
      fmt::format("{} is damaged at byte {}; delete it and all later files of its directory to compute their events "
                  "again, or it and all earlier ones to give them up",
                  path_.native(), position));
}

}  // namespace flatlog::events
