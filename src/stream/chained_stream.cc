#include "stream/chained_stream.h"

#include "os/linux_clock.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kMaxLiveReadTimeoutNs = 20 * kMillisecond;
constexpr Nanoseconds kSearchIntervalNs = kSecond;

}  // namespace

ChainedStream::ChainedStream(EntryStream live, ArchiveStream* archive)
    : live_(std::move(live)),
      archive_(archive),
      previous_(live_->get_previous_id()),
      last_index_(live_->get_last_index()),
      is_reading_archive_(false) {}

ChainedStream::ChainedStream(ArchiveStream& archive, const ReadPosition& position, Index last_index)
    : archive_(&archive),
      previous_{.index = position.next_index - 1, .checksum = position.previous_checksum},
      last_index_(last_index),
      is_reading_archive_(true) {
  check_first_index(position.next_index);
}

Nanoseconds ChainedStream::get_monotonic_ns() const {
  return live_ ? live_->get_clock().get_monotonic_ns() : read_monotonic_ns();
}

LogStreamStatus ChainedStream::get_status() const {
  if (!live_) return {previous_, is_finished()};
  return {previous_,
          is_finished(),
          is_reading_archive_ || live_->has_healthy_source(),
          live_->get_commit_index(),
          live_->get_up_to_date_time_ns(),
          live_->get_first_available_index(),
          live_->get_source_id()};
}

Bytes ChainedStream::read_entries(Nanoseconds timeout_ns) {
  if (!live_) return is_finished() ? Bytes() : read_only_archive();
  if (is_reading_archive_) {
    if (const Bytes entries = read_archive_until_error(); !entries.empty()) return entries;
    seek_after_entry(previous_);
  }
  if (archive_ == nullptr) return read_live_entries(timeout_ns);

  const Nanoseconds start_time_ns = get_monotonic_ns();
  for (Nanoseconds remaining_ns = timeout_ns;;) {
    Bytes entries;
    try {
      entries = read_live_entries(std::min(remaining_ns, kMaxLiveReadTimeoutNs));
    } catch (const IndexNotRetained&) {
      entries = read_archive_until_gap();
      if (entries.empty()) throw;
    } catch (const SubscriberRejected&) {
      throw;
    } catch (const ClusterUnavailable&) {
      entries = read_archive_until_gap();
      if (entries.empty()) throw;
    }
    // The live stream waits for a node that is full or does not answer. The archives skip nothing, and need not.
    if (entries.empty() && live_->get_first_available_index() && get_monotonic_ns() >= search_time_ns_) {
      entries = read_archive_until_error();
      if (entries.empty()) search_time_ns_ = get_monotonic_ns() + kSearchIntervalNs;
    }
    remaining_ns = timeout_ns - (get_monotonic_ns() - start_time_ns);
    if (!entries.empty() || remaining_ns <= 0 || is_finished()) return entries;
  }
}

Bytes ChainedStream::read_live_entries(Nanoseconds timeout_ns) {
  // A stream also advances without entries, to the first index of a restored cluster, and may throw after that.
  try {
    const Bytes entries = live_->read_entries(timeout_ns).entries;
    previous_ = live_->get_previous_id();
    return entries;
  } catch (const Error&) {
    previous_ = live_->get_previous_id();
    throw;
  }
}

Bytes ChainedStream::read_only_archive() {
  const Bytes entries = read_archive();
  if (!entries.empty()) return entries;
  archive_->check_position(previous_);
  if (last_index_ != kMaxIndex) {
    throw_error("index {} was requested, but the files end before index {}", last_index_, previous_.index + 1);
  }
  is_archive_exhausted_ = true;
  return {};
}

Bytes ChainedStream::read_archive() {
  const Bytes entries = archive_->read_entries(previous_, last_index_);
  if (entries.empty()) return {};
  CHECK(archive_->get_last_id().index > previous_.index && archive_->get_last_id().index <= last_index_);
  previous_ = archive_->get_last_id();
  // This closes the connections to the nodes.
  if (!std::exchange(is_reading_archive_, true)) live_->seek_after_entry(previous_);
  return entries;
}

Bytes ChainedStream::read_archive_until_gap() {
  try {
    return read_archive();
  } catch (const ArchiveGap&) {
    return {};
  }
}

Bytes ChainedStream::read_archive_until_error() {
  try {
    return read_archive();
  } catch (const Error&) {
    return {};  // If no node has the entry, read_archive_until_gap repeats the error.
  }
}

void ChainedStream::seek_after_entry(const EntryId& previous) {
  previous_ = previous;
  is_archive_exhausted_ = false;
  search_time_ns_ = 0;
  if (!live_) return;
  is_reading_archive_ = false;
  live_->seek_after_entry(previous);
}

std::optional<SnapshotInfo> ChainedStream::download_snapshot(const SnapshotHandler& handle_snapshot) {
  if (!live_) throw_error("a snapshot download needs config_path");
  if (is_reading_archive_) seek_after_entry(previous_);
  const std::optional<SnapshotInfo> info = live_->download_snapshot(handle_snapshot);
  previous_ = live_->get_previous_id();
  return info;
}

}  // namespace flatlog
