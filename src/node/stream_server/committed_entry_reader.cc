#include "node/stream_server/committed_entry_reader.h"

#include "base/logging.h"

namespace flatlog {
namespace {

[[noreturn]] void throw_corrupt_log(Index index) {
  throw_error(
      "the log is corrupt at index {}, which no other node retains; start the replica again, and a leader repairs it "
      "from a snapshot",
      index);
}

}  // namespace

CommittedEntryReader::CommittedEntryReader(const ReplicaView& replica)
    : replica_(replica), buffer_(std::max(replica.config.transfer_size_bytes, kMaxEntryBytes)) {}

Bytes CommittedEntryReader::read_entries(const EntryId& previous_id, Index last_index) {
  const Index first_index = previous_id.index + 1;
  CHECK_LE(first_index, last_index);
  if (stream_ && (stream_->is_finished() || stream_->get_next_index() != first_index)) stream_.reset();
  if (stream_) return read_stream();
  const std::size_t size_bytes = replica_.ring.copy_entries(first_index, last_index, buffer_).size_bytes;
  if (size_bytes > 0) return Bytes(buffer_).first(size_bytes);

  if (log_reader_ == nullptr) log_reader_ = replica_.storage.create_log_reader(ReadMode::kSynchronous);
  const LogReader::Result result = log_reader_->read_entries(first_index, last_index);
  if (result.status == ReadStatus::kCorrupt) open_stream(previous_id, last_index);
  return result.entries;
}

void CommittedEntryReader::open_stream(const EntryId& previous_id, Index last_index) {
  SourceList sources =
      get_fetcher_sources(replica_.config, replica_.id, replica_.published.leader_notice.load().membership);
  if (sources.empty()) throw_corrupt_log(previous_id.index + 1);
  log_message(LogLevel::kWarning, "replica {} finds its log corrupt at index {}, and reads up to index {} from others",
              replica_.id, previous_id.index + 1, last_index);
  stream_.emplace(replica_.config, replica_.network, replica_.clock,
                  EntryStreamOptions{.sources = std::move(sources),
                                     .last_index = last_index,
                                     .max_batch_bytes = buffer_.size(),
                                     .retention_timeout_ns = 0,
                                     .role = ReaderRole::kCommittedRangeReader,
                                     .local_id = replica_.id});
  stream_->seek_after_entry(previous_id);
}

Bytes CommittedEntryReader::read_stream() {
  if (!stream_ || replica_.published.faults.load().is_partitioned != 0) return {};
  try {
    return stream_->read_entries(replica_.config.heartbeat_interval_ns).entries;
  } catch (const IndexNotRetained&) {
    // A member that is paused or down may retain the entry, and the cluster may need this replica until it returns.
    const Membership membership = replica_.published.leader_notice.load().membership;
    stream_->add_members(membership);
    for (const Member& member : membership.get_members()) {
      if (member.id != replica_.id && !stream_->lacks_next_entry(member.id)) return {};
    }
    throw_corrupt_log(stream_->get_next_index());
  } catch (const ClusterUnavailable&) {
    stream_.reset();  // The next call tries the log again, and the current members.
    return {};
  }
}

}  // namespace flatlog
