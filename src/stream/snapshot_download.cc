#include "stream/snapshot_download.h"

#include <algorithm>

namespace flatlog {

SnapshotDownload::SnapshotDownload(StreamConnection& connection, Index min_index) : connection_(connection) {
  const StreamFrame frame = connection_.wait_for_frame(StreamFrameType::kSnapshotInfo);
  const bool has_history = connection.get_request().includes_node_state != 0 &&
                           frame.payload.size() == sizeof(SnapshotInfo) + sizeof(CodeHistory);
  if (has_history || frame.payload.size() == sizeof(SnapshotInfo)) info_ = load_struct<SnapshotInfo>(frame.payload);
  if (has_history) code_history_ = load_struct<CodeHistory>(frame.payload.subspan(sizeof(SnapshotInfo)));
  const Index max_index =
      connection.get_request().salvages_snapshot != 0 ? connection.get_request().last_index : frame.header.commit_index;
  if (info_.last_id.index < min_index || info_.last_id.index > max_index || info_.size_bytes == 0) {
    connection_.throw_failure(DisconnectReason::kCorrupt, "invalid snapshot info frame");
  }
  term_ = frame.header.term;
  remaining_bytes_ = info_.size_bytes;
  XXH3_64bits_reset(&checksum_state_);
}

void SnapshotDownload::read_bytes(MutableBytes bytes) {
  if (bytes.size() > remaining_bytes_) {
    connection_.throw_failure(DisconnectReason::kCorrupt,
                              fmt::format("the snapshot ends early, after {} bytes", info_.size_bytes));
  }
  for (MutableBytes output = bytes; !output.empty();) {
    if (chunk_.empty()) chunk_ = connection_.wait_for_frame(StreamFrameType::kSnapshotData).payload;
    const std::size_t size_bytes = std::min(output.size(), chunk_.size());
    copy_bytes(output, chunk_.first(size_bytes));
    output = output.subspan(size_bytes);
    chunk_ = chunk_.subspan(size_bytes);
  }
  XXH3_64bits_update(&checksum_state_, bytes.data(), bytes.size());
  remaining_bytes_ -= bytes.size();
  if (remaining_bytes_ == 0 && XXH3_64bits_digest(&checksum_state_) != info_.checksum) {
    connection_.throw_failure(DisconnectReason::kCorrupt,
                              fmt::format("the snapshot at index {} has a wrong checksum", info_.last_id.index));
  }
}

}  // namespace flatlog
