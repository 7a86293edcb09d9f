#include "kafka/offset_store.h"

#include "base/checksum.h"
#include "base/logging.h"
#include "events/event_block.h"
#include "os/linux_clock.h"
#include "os/small_file.h"

namespace flatlog::kafka {
namespace {

constexpr std::string_view kFileName = "offsets";
constexpr std::uint64_t kFormatVersion = 1;  // It seeds the checksum.
// An instance that is away for longer can bring a deleted group back.
constexpr Nanoseconds kDeletionRetentionNs = Nanoseconds{24} * 3600 * kSecond;
constexpr auto kWriteRetryDelay = std::chrono::seconds(1);

std::size_t get_encoded_size(const CommittedOffset& offset) {
  constexpr std::size_t kFixedBytes = 24;
  return kFixedBytes + offset.group_id.size() + offset.metadata.size();
}

// Returns its part of OffsetStore::get_size_bytes.
std::size_t get_counted_size(const CommittedOffset& offset) {
  return offset.offset == kNoOffset ? 0 : get_encoded_size(offset);
}

std::int64_t compute_file_checksum(std::string_view content) {
  return static_cast<std::int64_t>(compute_checksum(events::view_text(content), kFormatVersion));
}

std::vector<CommittedOffset> read_offset_file(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return {};
  std::string file(std::filesystem::file_size(path), '\0');
  read_file_prefix(path, std::as_writable_bytes(std::span(file)));
  Reader reader(file, file.size());
  if (file.size() < sizeof(std::int64_t) ||
      reader.read_int64() != compute_file_checksum(file.substr(sizeof(std::int64_t)))) {
    throw_error("{} is damaged; delete it to take the committed offsets from a running peer, or to give them up",
                path.native());
  }
  return read_offsets(reader);
}

bool is_later_commit(const CommittedOffset& left, const CommittedOffset& right) {
  if (left.log_index == 0 || right.log_index == 0) return left.version > right.version;
  return std::tie(left.log_index, left.rewind_count, left.version) >
         std::tie(right.log_index, right.rewind_count, right.version);
}

void order_after_commit(CommittedOffset& offset, const CommittedOffset& previous) {
  offset.version = std::max(offset.version, previous.version + 1);
  offset.log_index = std::max(offset.log_index, previous.log_index);
  offset.rewind_count = offset.log_index == previous.log_index ? previous.rewind_count : 0;
  if (offset.offset < previous.offset && offset.rewind_count < std::numeric_limits<std::int32_t>::max()) {
    ++offset.rewind_count;
  }
}

}  // namespace

void write_offsets(Writer& writer, const std::vector<CommittedOffset>& offsets) {
  writer.set_size_limit(kMaxEncodedOffsetBytes);
  writer.write_array(offsets, [&](const CommittedOffset& offset) {
    writer.write_string(offset.group_id);
    writer.write_int32(offset.partition);
    writer.write_int64(offset.offset);
    writer.write_string(offset.metadata);
    writer.write_int64(offset.version);
  });
  writer.write_array(offsets, [&](const CommittedOffset& offset) {
    writer.write_int64(static_cast<std::int64_t>(offset.log_index));
    writer.write_int32(offset.rewind_count);
    writer.write_int64(static_cast<std::int64_t>(offset.owner.name_hash));
    writer.write_int8(offset.owner.is_member ? 1 : 0);
  });
}

std::vector<CommittedOffset> read_offsets(Reader& reader) {
  std::vector<CommittedOffset> offsets = reader.read_array([&] {
    return CommittedOffset{std::string(reader.read_string()), reader.read_int32(), reader.read_int64(),
                           std::string(reader.read_string()), reader.read_int64()};
  });
  if (reader.is_at_end()) return offsets;
  if (reader.read_int32() != std::ssize(offsets)) throw ProtocolError("the two arrays of offsets differ in length");
  for (CommittedOffset& offset : offsets) {
    offset.log_index = static_cast<Index>(reader.read_int64());
    offset.rewind_count = reader.read_int32();
    offset.owner = {static_cast<std::uint64_t>(reader.read_int64()), reader.read_int8() != 0};
  }
  return offsets;
}

OffsetStore::OffsetStore(const std::filesystem::path& directory) : path_(directory / kFileName) {
  // The temporary files of interrupted writes.
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().stem() == kFileName && entry.path().has_extension()) std::filesystem::remove(entry.path());
  }
  for (const CommittedOffset& offset : read_offset_file(path_)) store_offset(offset);
  durable_sequence_ = sequence_;
  writer_ = std::jthread([this](const std::stop_token& stop_token) { run_writer(stop_token); });
}

bool OffsetStore::commit_offsets(std::vector<CommittedOffset> offsets, Index log_index) {
  const Nanoseconds now_ns = LinuxClock().get_wall_ns();
  const std::scoped_lock lock(mutex_);
  std::size_t added_bytes = 0;
  for (CommittedOffset& offset : offsets) {
    offset.version = now_ns;
    offset.log_index = std::max<Index>(log_index, 1);
    std::size_t replaced_bytes = 0;
    if (const auto record = records_.find({offset.group_id, offset.partition}); record != records_.end()) {
      const CommittedOffset& previous = record->second.offset;
      order_after_commit(offset, previous);
      replaced_bytes = get_counted_size(previous);
    }
    added_bytes += std::max(get_counted_size(offset), replaced_bytes) - replaced_bytes;
  }
  if (added_bytes != 0 && size_bytes_ + added_bytes > kMaxOffsetStoreBytes) return false;
  const std::uint64_t previous_sequence = sequence_;
  for (const CommittedOffset& offset : offsets) store_offset(offset);
  if (size_bytes_ + deletion_bytes_ > kMaxOffsetStoreBytes) discard_deletions(kNoDeadline, previous_sequence);
  return true;
}

bool OffsetStore::merge_offsets(const std::vector<CommittedOffset>& offsets) {
  const std::scoped_lock lock(mutex_);
  bool is_complete = true;
  for (const CommittedOffset& offset : offsets) {
    const auto record = records_.find({offset.group_id, offset.partition});
    if (record != records_.end() && !is_later_commit(offset, record->second.offset)) continue;
    const std::size_t replaced_bytes = record != records_.end() ? get_counted_size(record->second.offset) : 0;
    if (get_counted_size(offset) > replaced_bytes &&
        size_bytes_ - replaced_bytes + get_counted_size(offset) > kMaxMergedOffsetBytes) {
      is_complete = false;
      continue;
    }
    store_offset(offset);
    if (offset.offset != kNoOffset) {
      merged_group_ids_.insert(offset.group_id);
    } else {
      merged_group_ids_.erase(offset.group_id);  // Otherwise the set would grow on an instance that gets no requests.
    }
  }
  if (size_bytes_ + deletion_bytes_ > kMaxOffsetStoreBytes) discard_deletions(kNoDeadline, sequence_);
  return is_complete;
}

std::set<std::string> OffsetStore::take_merged_group_ids() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(merged_group_ids_, {});
}

void OffsetStore::store_offset(const CommittedOffset& offset) {
  const auto select_size = [&](const CommittedOffset& item) -> std::size_t& {
    return item.offset == kNoOffset ? deletion_bytes_ : size_bytes_;
  };
  const auto [record, is_new] = records_.try_emplace({offset.group_id, offset.partition});
  if (!is_new) select_size(record->second.offset) -= get_encoded_size(record->second.offset);
  select_size(offset) += get_encoded_size(offset);
  record->second = {offset, ++sequence_};
  change_condition_.notify_all();
}

void OffsetStore::discard_deletions(Nanoseconds min_version, std::uint64_t max_sequence) {
  std::erase_if(records_, [&](const auto& item) {
    const auto& [offset, sequence] = item.second;
    const bool is_discarded = offset.offset == kNoOffset && offset.version < min_version && sequence <= max_sequence;
    if (is_discarded) deletion_bytes_ -= get_encoded_size(offset);
    return is_discarded;
  });
}

void OffsetStore::run_writer(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "offset-writer");
  std::unique_lock lock(mutex_);
  while (change_condition_.wait(lock, stop_token, [&] { return sequence_ > durable_sequence_; })) {
    if (write_start_time_ns_ == 0) write_start_time_ns_ = read_monotonic_ns();
    discard_deletions(LinuxClock().get_wall_ns() - kDeletionRetentionNs, durable_sequence_);
    lock.unlock();
    try {
      const std::uint64_t sequence = write_file();
      lock.lock();
      durable_sequence_ = sequence;
      write_start_time_ns_ = 0;
      has_write_failure_ = false;
      write_condition_.notify_all();
    } catch (const std::exception& error) {
      lock.lock();
      if (!std::exchange(has_write_failure_, true))
        log_message(LogLevel::kError, "cannot store committed offsets: {}", error.what());
      change_condition_.wait_for(lock, stop_token, kWriteRetryDelay, [] { return false; });
    }
    if (stop_token.stop_requested()) return;
  }
}

std::uint64_t OffsetStore::write_file() const {
  std::uint64_t sequence = 0;
  Writer writer;
  write_offsets(writer, wait_for_changes(sequence, 0));
  std::string file;
  append_integer(file, compute_file_checksum(writer.get_message()), sizeof(std::int64_t));
  replace_file(path_, events::view_text(file.append(writer.get_message())));
  return sequence;
}

std::uint64_t OffsetStore::get_sequence() const {
  const std::scoped_lock lock(mutex_);
  return sequence_;
}

bool OffsetStore::wait_until_durable(std::uint64_t sequence, Nanoseconds timeout_ns) const {
  std::unique_lock lock(mutex_);
  return write_condition_.wait_for(lock, std::chrono::nanoseconds(timeout_ns),
                                   [&] { return durable_sequence_ >= sequence; });
}

bool OffsetStore::has_write_failure() const {
  const std::scoped_lock lock(mutex_);
  return has_write_failure_;
}

Nanoseconds OffsetStore::get_write_duration_ns() const {
  const std::scoped_lock lock(mutex_);
  return write_start_time_ns_ == 0 ? 0 : read_monotonic_ns() - write_start_time_ns_;
}

std::vector<CommittedOffset> OffsetStore::list_offsets(std::optional<std::string_view> group_id) const {
  const std::scoped_lock lock(mutex_);
  std::vector<CommittedOffset> offsets;
  for (auto record = records_.lower_bound({std::string(group_id.value_or("")), 0});
       record != records_.end() && (!group_id || record->first.first == *group_id); ++record) {
    if (record->second.offset.offset != kNoOffset) offsets.push_back(record->second.offset);
  }
  return offsets;
}

std::vector<CommittedOffset> OffsetStore::wait_for_changes(std::uint64_t& sequence, Nanoseconds timeout_ns) const {
  std::unique_lock lock(mutex_);
  std::vector<CommittedOffset> changes;
  if (!change_condition_.wait_for(lock, std::chrono::nanoseconds(timeout_ns), [&] { return sequence_ > sequence; })) {
    return changes;
  }
  for (const auto& [key, record] : records_) {
    if (record.sequence > sequence) changes.push_back(record.offset);
  }
  sequence = sequence_;
  return changes;
}

std::size_t OffsetStore::get_size_bytes() const {
  const std::scoped_lock lock(mutex_);
  return size_bytes_;
}

}  // namespace flatlog::kafka
