#include "kafka/offset_store.h"

#include "base/checksum.h"
#include "events/event_block.h"
#include "os/linux_clock.h"
#include "os/small_file.h"

namespace flatlog::kafka {
namespace {

constexpr std::string_view kFileName = "offsets";
constexpr std::uint64_t kFormatVersion = 1;  // It seeds the checksum.
// An instance that is away for longer can bring a deleted group back.
constexpr Nanoseconds kDeletionRetentionNs = Nanoseconds{24} * 3600 * kSecond;

std::size_t get_encoded_size(const CommittedOffset& offset) {
  constexpr std::size_t kFixedBytes = 24;
  return kFixedBytes + offset.group_id.size() + offset.metadata.size();
}

std::int64_t compute_file_checksum(std::string_view content) {
  return static_cast<std::int64_t>(compute_checksum(events::view_text(content), kFormatVersion));
}

}  // namespace

void write_offsets(Writer& writer, const std::vector<CommittedOffset>& offsets) {
  writer.write_array(offsets, [&](const CommittedOffset& offset) {
    writer.write_string(offset.group_id);
    writer.write_int32(offset.partition);
    writer.write_int64(offset.offset);
    writer.write_string(offset.metadata);
    writer.write_int64(offset.version);
  });
}

std::vector<CommittedOffset> read_offsets(Reader& reader) {
  return reader.read_array([&] {
    return CommittedOffset{std::string(reader.read_string()), reader.read_int32(), reader.read_int64(),
                           std::string(reader.read_string()), reader.read_int64()};
  });
}

OffsetStore::OffsetStore(const std::filesystem::path& directory) : path_(directory / kFileName) {
  // The temporary files of interrupted writes.
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().stem() == kFileName && entry.path().has_extension()) std::filesystem::remove(entry.path());
  }
  if (!std::filesystem::exists(path_)) return;
  std::string file(std::filesystem::file_size(path_), '\0');
  read_file_prefix(path_, std::as_writable_bytes(std::span(file)));
  Reader reader(file, file.size());
  if (file.size() < sizeof(std::int64_t) ||
      reader.read_int64() != compute_file_checksum(file.substr(sizeof(std::int64_t)))) {
    throw_error("{} is damaged; delete it to take the committed offsets from a running peer, or to give them up",
                path_.native());
  }
  merge_offsets(read_offsets(reader));
  synced_sequence_ = sequence_;
}

bool OffsetStore::commit_offsets(std::vector<CommittedOffset> offsets) {
  const Nanoseconds now_ns = LinuxClock().get_wall_ns();
  const std::scoped_lock lock(mutex_);
  std::size_t added_bytes = 0;
  for (CommittedOffset& offset : offsets) {
    const auto record = records_.find({offset.group_id, offset.partition});
    const bool is_new = record == records_.end();
    const std::size_t size_bytes = get_encoded_size(offset);
    added_bytes += size_bytes - (is_new ? 0 : std::min(size_bytes, get_encoded_size(record->second.offset)));
    offset.version = is_new ? now_ns : std::max(now_ns, record->second.offset.version + 1);
  }
  if (added_bytes != 0 && size_bytes_ + added_bytes > kMaxOffsetStoreBytes) return false;
  for (const CommittedOffset& offset : offsets) store_offset(offset);
  return true;
}

void OffsetStore::merge_offsets(const std::vector<CommittedOffset>& offsets) {
  const std::scoped_lock lock(mutex_);
  for (const CommittedOffset& offset : offsets) {
    const auto record = records_.find({offset.group_id, offset.partition});
    if (record == records_.end() || record->second.offset.version < offset.version) store_offset(offset);
  }
}

void OffsetStore::store_offset(const CommittedOffset& offset) {
  const auto [record, is_new] = records_.try_emplace({offset.group_id, offset.partition});
  size_bytes_ += get_encoded_size(offset) - (is_new ? 0 : get_encoded_size(record->second.offset));
  record->second = {offset, ++sequence_};
  change_condition_.notify_all();
}

std::uint64_t OffsetStore::sync_offsets() {
  std::unique_lock lock(mutex_);
  const std::uint64_t required_sequence = sequence_;
  lock.unlock();
  const std::scoped_lock file_lock(file_mutex_);
  if (synced_sequence_ >= required_sequence) return required_sequence;

  const Nanoseconds min_deletion_version = LinuxClock().get_wall_ns() - kDeletionRetentionNs;
  lock.lock();
  std::erase_if(records_, [&](const auto& item) {
    const CommittedOffset& offset = item.second.offset;
    const bool is_expired = offset.offset == kNoOffset && offset.version < min_deletion_version;
    if (is_expired) size_bytes_ -= get_encoded_size(offset);
    return is_expired;
  });
  lock.unlock();
  std::uint64_t sequence = 0;
  Writer writer;
  write_offsets(writer, wait_for_changes(sequence, 0));
  std::string file;
  append_integer(file, compute_file_checksum(writer.get_message()), sizeof(std::int64_t));
  replace_file(path_, events::view_text(file.append(writer.get_message())));
  synced_sequence_ = sequence;
  return required_sequence;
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
