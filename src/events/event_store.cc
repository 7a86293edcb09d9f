#include "events/event_store.h"

#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <random>

#include "base/checksum.h"
#include "os/linux_clock.h"
#include "os/private_directory.h"
#include "os/small_file.h"

namespace flatlog::events {
namespace {

constexpr std::string_view kIdentityFileName = "identity";
constexpr std::uint64_t kFormatVersion = 1;
constexpr PartitionIndex kDefaultPartitionCount = 16;
constexpr std::uint64_t kMinBlockBytes = 4 * kMebibyte;  // Unless flush_interval_ns passes first.
constexpr std::uint64_t kMaxBlockBytes = 16 * kMebibyte;
constexpr std::uint64_t kMaxMergedBlockBytes = 64 * kKibibyte;     // A read scans its slice from the start.
constexpr std::uint64_t kMaxPendingMemoryBytes = 232 * kMebibyte;  // The builder and the writer have further buffers.
constexpr std::size_t kReadSizeBytes = 64 * kKibibyte;
constexpr std::uint64_t kMaxSegmentBytes = 256 * kMebibyte;
constexpr Nanoseconds kMaxSegmentAgeNs = 3600 * kSecond;
constexpr int kMinSegmentsPerRetention = 8;
constexpr Nanoseconds kIndexCheckIntervalNs = 100 * kMillisecond;
constexpr Nanoseconds kMaxCurrentAgeNs = 10 * kSecond;

struct IdentityFile {
  std::uint64_t format_version = kFormatVersion;
  StoreIdentity identity;
  std::uint64_t checksum = 0;

  [[nodiscard]] std::uint64_t compute_file_checksum() const {
    return compute_checksum(view_bytes(identity), format_version);
  }
};

std::vector<std::filesystem::path> list_segment_paths(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (EventSegment::is_segment_path(entry.path())) paths.push_back(entry.path());
  }
  std::ranges::sort(paths);
  return paths;
}

// Omits files on another volume, and those that are deleted meanwhile.
std::uint64_t count_index_bytes(const std::filesystem::path& directory) {
  struct stat directory_status{};
  stat(directory.c_str(), &directory_status);
  std::uint64_t size_bytes = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory / kIndexDirectoryName, error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    struct stat status{};
    if (stat(entry->path().c_str(), &status) == 0 && status.st_dev == directory_status.st_dev) {
      size_bytes += static_cast<std::uint64_t>(status.st_size);
    }
  }
  return size_bytes;
}

// Log time lags after an outage or a restore, so an old timestamp alone does not prove that an event is old.
bool was_written_before(const EventSegment& segment, Nanoseconds wall_time_ns) {
  std::error_code error;
  const std::filesystem::file_time_type time = std::filesystem::last_write_time(segment.get_path(), error);
  return error || std::chrono::file_clock::to_sys(time).time_since_epoch() < std::chrono::nanoseconds(wall_time_ns);
}

}  // namespace

// The slice with a partition's next event, in memory or in a file. It has neither at the partition's end.
struct EventStore::SliceSource {
  Slice slice;
  std::shared_ptr<const EventBlock> block;
  std::shared_ptr<EventSegment> segment;
  std::optional<StoredSlice> stored;

  // Visits the events from `offset` on in `size_bytes` from `position` of the slice. Returns whether to continue.
  [[nodiscard]] bool visit_events(Offset offset, EventLocation location, const Visitor& visit_event) const {
    const std::uint64_t end_position = location.position + location.size_bytes;
    std::unique_ptr<std::byte[]> buffer;  // NOLINT(*-avoid-c-arrays): a vector would write the bytes twice.
    Bytes bytes;
    if (block) {
      bytes =
          block->get_events(location.partition).subspan(location.position - slice.start_position, location.size_bytes);
    }
    for (; location.position < end_position; location.position += location.size_bytes) {
      // A slice can have megabytes, and a thousand connections can read at once.
      const auto needs_read = [&] {
        return bytes.size() < std::min(get_event_size_bytes(bytes), end_position - location.position);
      };
      while (needs_read()) {
        const std::size_t size_bytes =
            std::min(std::max(get_event_size_bytes(bytes), kReadSizeBytes), end_position - location.position);
        buffer = std::make_unique_for_overwrite<std::byte[]>(size_bytes);  // NOLINT(*-avoid-c-arrays)
        segment->read_slice(*stored, location.position - slice.start_position, {buffer.get(), size_bytes});
        bytes = {buffer.get(), size_bytes};
      }
      const std::size_t remaining_bytes = bytes.size();
      const std::optional<Event> event = block ? take_event(bytes) : take_stored_event(bytes);
      if (!event) {
        throw CorruptEvents(fmt::format("an event of partition {} from offset {} to {} is damaged in {}",
                                        location.partition, slice.start_offset, slice.end_offset - 1,
                                        segment ? segment->get_path().native() : "memory"));
      }
      location.size_bytes = static_cast<std::uint32_t>(remaining_bytes - bytes.size());
      if (event->offset >= offset && !visit_event(*event, location)) return false;
    }
    return true;
  }

  // The same for the whole slice.
  [[nodiscard]] bool visit_slice(PartitionIndex partition, Offset offset, const Visitor& visit_event) const {
    return visit_events(offset, {slice.start_position, static_cast<std::uint32_t>(slice.size_bytes), partition},
                        visit_event);
  }
};

EventStore::EventStore(EventStoreOptions options) : options_(std::move(options)) {
  if (options_.partition_count > kMaxPartitionCount) {
    throw_error("partition_count={} is above the limit of {}", options_.partition_count, kMaxPartitionCount);
  }
  create_or_restrict_directory(options_.directory);
  directory_lock_ = open_directory(options_.directory);
  if (flock(directory_lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    throw_system_error("cannot lock directory {}, which another instance may be using", options_.directory.native());
  }
  if (options_.retention_bytes == 0) {
    const std::uint64_t volume_bytes = std::filesystem::space(options_.directory).capacity;
    options_.retention_bytes = volume_bytes / 2;
    max_bytes_with_index_ = volume_bytes / 8 * 7;
  }
  max_stored_bytes_ = options_.retention_bytes;
  load_identity();
  load_segments();
  origin_ = segments_.empty() ? create_origin(options_.directory) : load_origin(options_.directory);
  stream_id_ = origin_.stream_id;
  writer_ = std::jthread([this](const std::stop_token& stop_token) { run_writer(stop_token); });
}

void EventStore::load_identity() {
  const std::filesystem::path path = options_.directory / kIdentityFileName;
  IdentityFile file;
  if (!read_file_prefix(path, view_mutable_bytes(file))) {
    for (const auto& entry : std::filesystem::directory_iterator(options_.directory)) {
      const std::string name = entry.path().filename();
      if (name == "lost+found" || name.starts_with(kIdentityFileName)) continue;
      throw_error("{} has the file {} but no event store; use an empty directory", options_.directory.native(), name);
    }
    std::random_device random;
    file.identity = {options_.cluster_id,
                     options_.partition_count != 0 ? options_.partition_count : kDefaultPartitionCount,
                     std::uniform_int_distribution<std::uint64_t>()(random)};
    file.checksum = file.compute_file_checksum();
    replace_file(path, view_bytes(file));
  }
  identity_ = file.identity;
  if (file.checksum != file.compute_file_checksum() || file.format_version != kFormatVersion) {
    throw_error("{} is damaged, or has format_version={} where this build reads {}; upgrade, or use a new directory",
                path.native(), file.format_version, kFormatVersion);
  }
  if (identity_.cluster_id != options_.cluster_id) {
    throw_error("{} has the events of cluster_id={}, not of {}; another or a restored cluster needs a new directory",
                options_.directory.native(), identity_.cluster_id, options_.cluster_id);
  }
  if (options_.partition_count != 0 && options_.partition_count != identity_.partition_count) {
    throw_error("{} has partition_count={}, not {}; another count needs a new directory", options_.directory.native(),
                identity_.partition_count, options_.partition_count);
  }
}

void EventStore::load_segments() {
  std::vector<std::filesystem::path> paths = list_segment_paths(options_.directory);
  std::shared_ptr<EventSegment> newest;
  for (; !newest && !paths.empty(); paths.pop_back()) newest = EventSegment::recover_segment(paths.back(), identity_);
  sync_directory_entries(options_.directory);
  if (!newest) return;
  for (const std::filesystem::path& path : paths) segments_.push_back(EventSegment::open_segment(path, identity_));
  segments_.push_back(newest);
  for (const std::shared_ptr<EventSegment>& segment : segments_) stored_bytes_ += segment->get_size_bytes();
  durable_header_ = newest->get_last_header();
  segment_start_time_ns_ = read_monotonic_ns();
}

void EventStore::start_stream(const EntryPosition& position) {
  CHECK(!get_status().has_started);
  add_segment(make_origin_header(position, get_partition_count()));
  append_condition_.notify_all();
}

void EventStore::add_segment(const BlockHeader& header) {
  std::shared_ptr<EventSegment> segment = EventSegment::create_segment(options_.directory, identity_, header);
  segment_start_time_ns_ = read_monotonic_ns();
  const std::scoped_lock lock(mutex_);
  stored_bytes_ += segment->get_size_bytes();
  durable_header_ = header;
  segments_.push_back(std::move(segment));
}

void EventStore::append_block(EventBlock block, EntryBatch entries) {
  std::unique_lock lock(mutex_);
  progress_condition_.wait(lock, [&] { return pending_memory_bytes_ < kMaxPendingMemoryBytes || writer_failure_; });
  if (writer_failure_) std::rethrow_exception(writer_failure_);
  pending_bytes_ += block.header.count_bytes();
  appended_event_count_ += block.event_count;
  // A block's header can be a hundred times as large as its events.
  if (pending_blocks_.size() > writing_block_count_ &&
      pending_blocks_.back()->header.count_bytes() < kMaxMergedBlockBytes &&
      block.try_prepend_block(*pending_blocks_.back())) {
    pending_memory_bytes_ -= pending_blocks_.back()->get_memory_bytes();
    pending_blocks_.pop_back();
  }
  pending_memory_bytes_ += block.get_memory_bytes() + entries.get_memory_bytes();
  if (!entries.bytes.empty()) pending_batches_.push_back(std::move(entries));
  pending_blocks_.push_back(std::make_shared<const EventBlock>(std::move(block)));
  const bool is_block_full = pending_bytes_ >= kMinBlockBytes;
  lock.unlock();
  append_condition_.notify_all();
  if (is_block_full) writer_condition_.notify_one();
}

void EventStore::flush_blocks() {
  std::unique_lock lock(mutex_);
  const std::uint64_t flush_count = ++requested_flush_count_;
  writer_condition_.notify_one();
  progress_condition_.wait(lock, [&] { return finished_flush_count_ >= flush_count || writer_failure_; });
  if (writer_failure_) std::rethrow_exception(writer_failure_);
}

void EventStore::check_writer() const {
  const std::scoped_lock lock(mutex_);
  if (writer_failure_) std::rethrow_exception(writer_failure_);
}

void EventStore::run_writer(const std::stop_token& stop_token) try {
  pthread_setname_np(pthread_self(), "event-writer");
  std::unique_lock lock(mutex_);
  for (;;) {
    writer_condition_.wait_for(lock, stop_token, std::chrono::nanoseconds(options_.flush_interval_ns), [&] {
      return pending_bytes_ >= kMinBlockBytes || requested_flush_count_ > finished_flush_count_;
    });
    if (stop_token.stop_requested()) return;
    const std::uint64_t flush_count = requested_flush_count_;
    const bool has_started = !segments_.empty();
    const auto origin = std::exchange(is_origin_unsaved_, false) ? std::optional(origin_) : std::nullopt;
    lock.unlock();
    if (origin) save_origin(options_.directory, *origin);
    if (has_started) {
      apply_retention();  // First, since a full volume would stop the write.
      write_pending_blocks();
      apply_retention();
    }
    lock.lock();
    if (pending_blocks_.empty()) finished_flush_count_ = flush_count;
    progress_condition_.notify_all();
  }
} catch (const std::exception&) {
  const std::scoped_lock lock(mutex_);
  writer_failure_ = std::current_exception();
  progress_condition_.notify_all();
}

// Only this thread changes segments_ once the stream has started, so it reads them without the lock.
void EventStore::write_pending_blocks() {
  std::vector<std::shared_ptr<const EventBlock>> blocks;
  std::uint64_t size_bytes = 0;
  std::uint64_t memory_bytes = 0;
  std::unique_lock lock(mutex_);
  for (auto block = pending_blocks_.begin(); block != pending_blocks_.end() && size_bytes < kMaxBlockBytes; ++block) {
    blocks.push_back(*block);
    size_bytes += (*block)->header.count_bytes();
    memory_bytes += (*block)->get_memory_bytes();
  }
  writing_block_count_ = blocks.size();
  std::vector<EntryBatch> batches = std::exchange(pending_batches_, {});
  lock.unlock();
  if (blocks.empty()) return;
  entry_writer_.write_batches(batches);
  for (const EntryBatch& batch : batches) memory_bytes += batch.get_memory_bytes();
  batches.clear();
  EventSegment& segment = *segments_.back();
  const std::uint64_t previous_size_bytes = segment.get_size_bytes();
  segment.append_blocks(blocks);
  lock.lock();
  pending_blocks_.erase(pending_blocks_.begin(), pending_blocks_.begin() + std::ssize(blocks));
  writing_block_count_ = 0;
  pending_bytes_ -= size_bytes;
  pending_memory_bytes_ -= memory_bytes;
  stored_bytes_ += segment.get_size_bytes() - previous_size_bytes;
  durable_header_ = segment.get_last_header();
  lock.unlock();
}

// The index keeps the keys of deleted events until a compaction, whose output needs further space.
void EventStore::update_size_limit() {
  if (max_bytes_with_index_ == 0 || read_monotonic_ns() < next_index_check_time_ns_) return;
  next_index_check_time_ns_ = read_monotonic_ns() + kIndexCheckIntervalNs;
  const std::uint64_t index_bytes = std::min(count_index_bytes(options_.directory), max_bytes_with_index_);
  max_stored_bytes_ = std::min(options_.retention_bytes, max_bytes_with_index_ - index_bytes);
}

void EventStore::apply_retention() {
  update_size_limit();
  EventSegment& newest = *segments_.back();
  const bool is_full =
      newest.get_size_bytes() >= std::min(kMaxSegmentBytes, options_.retention_bytes / kMinSegmentsPerRetention) ||
      read_monotonic_ns() - segment_start_time_ns_ >=
          std::min(kMaxSegmentAgeNs, options_.retention_ns / kMinSegmentsPerRetention);
  const auto delete_expired_segments = [&] {
    const Nanoseconds min_timestamp_ns = LinuxClock().get_wall_ns() - options_.retention_ns;
    while (segments_.size() > 1 && (stored_bytes_ > max_stored_bytes_ ||
                                    (segments_[1]->get_first_header().previous.timestamp_ns < min_timestamp_ns &&
                                     was_written_before(*segments_.front(), min_timestamp_ns)))) {
      std::unique_lock lock(mutex_);
      const std::shared_ptr<EventSegment> oldest = std::move(segments_.front());
      segments_.pop_front();
      stored_bytes_ -= oldest->get_size_bytes();
      lock.unlock();
      std::filesystem::remove(oldest->get_path());
      sync_directory_entries(options_.directory);  // So that a power loss leaves no hole.
    }
  };
  delete_expired_segments();
  if (!is_full || newest.get_last_header().last == newest.get_first_header().previous) return;
  newest.close_output();
  add_segment(newest.get_last_header().make_successor());
  delete_expired_segments();
}

StoreStatus EventStore::get_status() const {
  const std::scoped_lock lock(mutex_);
  if (segments_.empty()) return {};
  return {.has_started = true,
          .first = segments_.front()->get_first_header().previous,
          .last = get_newest_header().last,
          .durable_index = durable_header_.last.index,
          .size_bytes = stored_bytes_,
          .max_size_bytes = max_stored_bytes_,
          .appended_event_count = appended_event_count_};
}

bool EventStore::is_current() const {
  const Nanoseconds time_ns = up_to_date_time_ns_;
  return time_ns != 0 && read_monotonic_ns() - time_ns <= kMaxCurrentAgeNs;
}

void EventStore::wait_for_entry_after(Index index, Nanoseconds timeout_ns) const {
  std::unique_lock lock(mutex_);
  append_condition_.wait_for(lock, std::chrono::nanoseconds(timeout_ns),
                             [&] { return get_newest_header().last.index > index; });
}

BlockHeader EventStore::get_last_header() const {
  const std::scoped_lock lock(mutex_);
  return get_newest_header();
}

PartitionRange EventStore::get_range(PartitionIndex partition) const {
  const std::scoped_lock lock(mutex_);
  CHECK(!segments_.empty());
  const Offset start_offset = get_start_offset(partition);
  const Offset end_offset = get_newest_header().slices[partition].end_offset;
  // A partition without an event since the origin ends where it ended on the peer.
  return {start_offset, end_offset == origin_.first_offset ? start_offset : end_offset};
}

Offset EventStore::get_start_offset(PartitionIndex partition) const {
  const Offset offset = segments_.front()->get_first_header().slices.at(partition).start_offset;
  return offset == origin_.first_offset ? std::min(offset, origin_.start_offsets[partition]) : offset;
}

Index EventStore::find_origin_index() const {
  const std::scoped_lock lock(mutex_);
  if (segments_.empty()) return 0;
  // A deleted event raises the start offset, so the origin is the lowest.
  const Offset offset =
      std::ranges::min(segments_.front()->get_first_header().slices, {}, &Slice::start_offset).start_offset;
  return offset != 0 && offset % kMaxEventsPerEntry == 0 ? (offset / kMaxEventsPerEntry) - 1 : 0;
}

void EventStore::lower_start_offsets(Index index, std::span<const Offset> end_offsets) {
  CHECK_EQ(end_offsets.size(), get_partition_count());
  const std::scoped_lock lock(mutex_);
  const StreamOrigin previous = origin_;
  if (std::exchange(origin_.first_offset, get_offset_after(index)) != get_offset_after(index)) {
    origin_.start_offsets.fill(origin_.first_offset);
  }
  std::ranges::transform(end_offsets, origin_.start_offsets, origin_.start_offsets.begin(), std::ranges::min);
  is_origin_unsaved_ |= origin_ != previous;
}

std::vector<Offset> EventStore::find_end_offsets(Index index) const {
  const Offset limit = get_offset_after(index);
  std::vector<Offset> end_offsets;
  for (PartitionIndex partition = 0; partition < get_partition_count(); ++partition) {
    const PartitionRange range = get_range(partition);
    Offset& end_offset = end_offsets.emplace_back(std::min(range.end_offset, limit));
    const auto source = range.end_offset > limit ? find_slice(partition, limit) : std::nullopt;
    if (source && source->slice.size_bytes != 0) {
      end_offset = source->slice.start_offset;
      std::ignore = source->visit_slice(partition, 0, [&](const Event& event, const EventLocation& /*location*/) {
        if (event.offset < limit) end_offset = event.offset + 1;
        return event.offset < limit;
      });
    }
    // This store may itself know the end from a peer.
    const std::scoped_lock lock(mutex_);
    if (end_offset <= origin_.first_offset) end_offset = std::min(end_offset, origin_.start_offsets[partition]);
    end_offset = std::min(end_offset, limit);
  }
  return end_offsets;
}

std::optional<EventStore::SliceSource> EventStore::find_slice(PartitionIndex partition, Offset offset) const {
  std::unique_lock lock(mutex_);
  if (offset < get_start_offset(partition)) return std::nullopt;
  offset = std::max(offset, segments_.front()->get_first_header().slices[partition].start_offset);
  if (offset >= durable_header_.slices[partition].end_offset) {
    const auto block = std::ranges::partition_point(
        pending_blocks_, [&](const auto& pending) { return pending->header.slices[partition].end_offset <= offset; });
    if (block == pending_blocks_.end()) return SliceSource{};
    return SliceSource{.slice = (*block)->header.slices[partition], .block = *block};
  }
  const auto next = std::ranges::partition_point(segments_, [&](const auto& segment) {
    return segment->get_first_header().slices[partition].start_offset <= offset;
  });
  SliceSource source{.segment = *std::prev(next)};
  lock.unlock();
  source.stored = source.segment->find_slice(partition, offset);
  if (!source.stored) {
    // The retention removes a segment from segments_ before it deletes the file.
    lock.lock();
    if (std::ranges::find(segments_, source.segment) == segments_.end()) return std::nullopt;
    throw CorruptEvents(fmt::format("{} is missing", source.segment->get_path().native()));
  }
  source.slice = source.stored->slice;
  return source;
}

bool EventStore::read_events(PartitionIndex partition, Offset offset, const Visitor& visit_event) const {
  while (const std::optional<SliceSource> source = find_slice(partition, offset)) {
    const Slice& slice = source->slice;
    if (slice.size_bytes == 0 || !source->visit_slice(partition, offset, visit_event)) return true;
    offset = slice.end_offset;
  }
  return false;
}

bool EventStore::read_event(Offset offset, const EventLocation& location, const Visitor& visit_event) const {
  const std::optional<SliceSource> source = find_slice(location.partition, offset);
  if (!source || source->slice.size_bytes == 0) return false;
  const Slice& slice = source->slice;
  bool is_found = false;
  if (location.position >= slice.start_position &&
      location.position + location.size_bytes <= slice.start_position + slice.size_bytes) {
    std::ignore = source->visit_events(offset, location, [&](const Event& event, const EventLocation& /*location*/) {
      is_found = event.offset == offset;
      return is_found && visit_event(event, location);
    });
  }
  if (is_found) return true;
  throw CorruptEvents(fmt::format("partition {} has no event with offset {} at position {}; rebuild the history index",
                                  location.partition, offset, location.position));
}

std::optional<Event> EventStore::find_event_by_time(PartitionIndex partition, Nanoseconds timestamp_ns) const {
  std::optional<Event> result;
  const auto visit_event = [&](const Event& event, const EventLocation& /*location*/) {
    if (event.timestamp_ns >= timestamp_ns) result = Event{event.offset, event.timestamp_ns};
    return !result;
  };
  // The retention can delete the segment during the search.
  for (;;) {
    std::unique_lock lock(mutex_);
    const auto next = std::partition_point(segments_.begin() + 1, segments_.end(), [&](const auto& segment) {
      return segment->get_first_header().previous.timestamp_ns < timestamp_ns;
    });
    const std::shared_ptr<EventSegment> segment = *std::prev(next);
    lock.unlock();
    const Offset offset = get_offset_after(segment->find_index_before(timestamp_ns));
    if (read_events(partition, offset, visit_event)) return result;
  }
}

}  // namespace flatlog::events
